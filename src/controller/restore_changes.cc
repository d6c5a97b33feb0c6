#include "controller/restore_changes.h"

#include <algorithm>

#include "cluster/restore_history.h"
#include "common/key_range.h"
#include "common/text.h"
#include "controller/admin_checks.h"

namespace twinstore {
namespace {

// Of all restores in the map. One by prefix takes about 150 bytes.
constexpr size_t kMaxHistoryBytes = size_t{128} << 10;
// Far below the nesting that a protobuf parser accepts.
constexpr int kMaxSourceDepth = 16;

int get_source_depth(const v1::Restore& restore) {
  int depth = 0;
  for (const v1::Restore& source : restore.source_restores())
    depth = std::max(depth, get_source_depth(source));
  return depth + 1;
}

bool is_same_source(const v1::Restore& left, const v1::Restore& right) {
  return KeyRange::from_bounds(left) == KeyRange::from_bounds(right) &&
         left.source_cluster_id() == right.source_cluster_id() &&
         left.source_version() == right.source_version() && left.keeps_existing() == right.keeps_existing();
}

std::string describe_keys(const v1::Restore& restore) {
  std::string text = restore.prefix().empty() ? "all keys" : "prefix " + quote_text(restore.prefix());
  if (!restore.start_key().empty()) text += " from " + quote_text(restore.start_key());
  if (!restore.end_key().empty()) text += " before " + quote_text(restore.end_key());
  return text;
}

}  // namespace

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::BeginRestoreRequest& request) {
  v1::Restore restore = request.restore();
  restore.clear_end_version();
  if (auto valid = validate_name("restore.id", restore.id()); !valid) return tl::unexpected(valid.error());
  if (get_source_depth(restore) > kMaxSourceDepth) {
    return make_error(ErrorCode::kInvalidArgument, "restore.sourceRestores has more than {} levels",
                      kMaxSourceDepth);
  }
  AdminChange change{.event_code = "RESTORE_STARTED",
                     .description = fmt::format("Restore {} to version {} of {}, {} existing records",
                                                describe_keys(restore), restore.source_version(),
                                                restore.source_cluster_id().empty()
                                                    ? "another keyspace"
                                                    : "cluster " + quote_text(restore.source_cluster_id()),
                                                restore.keeps_existing() ? "keeping" : "replacing")};
  const wire::ClusterSettings& settings = map.get_settings();
  v1::ListRestoresResponse history;
  const auto add_restore = [&](const v1::Restore& earlier) {
    // This run continues an interrupted one.
    const bool is_superseded = earlier.end_version() == 0 && is_same_source(earlier, restore);
    if (!is_superseded && is_restore_relevant(settings, earlier)) *history.add_restores() = earlier;
  };
  if (restore.source_cluster_id() == settings.cluster_id()) {
    // A cluster that was created again under its old id has forgotten them.
    for (const v1::Restore& earlier : restore.source_restores()) {
      if (std::ranges::count(settings.restores(), earlier.id(), &v1::Restore::id) == 0) add_restore(earlier);
    }
    restore.clear_source_restores();
  }
  std::ranges::for_each(settings.restores(), add_restore);
  *history.add_restores() = std::move(restore);
  if (history.ByteSizeLong() > kMaxHistoryBytes) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the descriptions of the last day's {} restores would exceed the limit of {} bytes",
                      history.restores_size(), kMaxHistoryBytes);
  }
  (*change.update.mutable_settings() = settings).mutable_restores()->Swap(history.mutable_restores());
  return change;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView&,
                                const v1::FinishRestoreRequest& request) {
  AdminChange change{.event_code = "RESTORE_FINISHED"};
  auto& restores = *(*change.update.mutable_settings() = map.get_settings()).mutable_restores();
  const auto restore = std::ranges::find(restores, request.id(), &v1::Restore::id);
  if (restore == restores.end()) {
    return make_error(ErrorCode::kNotFound, "there is no restore with id {}; a later run has replaced it",
                      quote_text(request.id()));
  }
  restore->set_end_version(std::max({request.end_version(), restore->begin_version(), uint64_t{1}}));
  change.description = fmt::format("Finish the restore of {}: {} records changed", describe_keys(*restore),
                                   request.changed_record_count());
  return change;
}

}  // namespace twinstore
