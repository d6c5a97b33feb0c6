#include "controller/split_planner.h"

#include <algorithm>
#include <bit>

#include "cluster/health_findings.h"
#include "cluster/map_outline.h"
#include "common/text.h"
#include "controller/revision_planner.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

// A scan opens its snapshot again if one of its volumes is split meanwhile, so all volumes serve for this
// long between two revisions with splits.
constexpr Duration kSplitInterval = 1s;
// A fork that takes longer does not hold up the splits on other disks.
constexpr Duration kMaxForkWait = 10s;
// A disk takes part in further splits only while those with foreign cells stay within both limits. That
// bounds the space of the tables that a purge rewrites.
constexpr int kMaxPurgingCopyCount = 8;
constexpr uint64_t kMaxPurgingBytes = uint64_t{1} << 30;
// The reported size of a volume lags its purge. It is believed again once it differs from the size at the
// split by this fraction: it has then halved, or the volume has gained that much.
constexpr double kMinSizeChange = 0.25;

// One of the two volumes may rewrite its half of a shared table before the other frees that table. Value
// files are never rewritten.
bool has_room_for_split(const wire::DiskReport& report, VolumeId volume, uint64_t volume_bytes) {
  const auto& volumes = report.usage().volumes();
  const auto measured = std::ranges::find(volumes, volume, &wire::VolumeBytes::volume);
  const uint64_t table_bytes =
      volume_bytes - (measured == volumes.end() ? 0 : std::min(volume_bytes, measured->value_bytes()));
  return static_cast<double>(report.used_bytes()) + (static_cast<double>(table_bytes) / 2) <=
         kMaxCopyFraction * static_cast<double>(report.capacity_bytes());
}

// The changes of one revision.
class SplitPlan {
 public:
  SplitPlan(const ClusterMap& map, const ClusterView& view, wire::MapUpdate& update)
      : map_(map), view_(view), update_(update), next_id_(map.get_next_volume_id()) {
    for (wire::VolumeInfo& row : *update.mutable_volumes()) changed_rows_[row.id()] = &row;
  }

  void record_purges() {
    for (const auto& [id, volume] : map_.get_volumes()) {
      if (volume.has_foreign_cells()) {
        if (volume.activated_epoch() < volume.config().owner_since_epoch()) add_forking_disks(volume);
        const bool is_purged = std::ranges::count(get_owner_report(volume).purged_volumes(), id) > 0;
        is_purged ? edit_row(id).clear_has_foreign_cells()
                  : add_purging_copies(volume, 1, volume.split_bytes());
      } else if (volume.split_bytes() != 0 && has_changed_size(volume)) {
        edit_row(id).clear_split_bytes();
      }
    }
  }

  // One huge tag makes a single volume large, and no split would shrink it. So most volumes must be.
  void double_large_keyspaces() {
    for (int index = 0; index < map_.get_settings().keyspaces_size(); ++index) {
      const wire::KeyspaceInfo& keyspace = map_.get_settings().keyspaces(index);
      const std::vector<VolumeId> volumes = map_.list_keyspace_volumes(keyspace);
      const auto is_large = [&](VolumeId id) {
        const wire::VolumeInfo* volume = map_.find_volume(id);
        return volume != nullptr && !volume->has_foreign_cells() && volume->split_bytes() == 0 &&
               exceeds_split_size(view_, *volume);
      };
      if (volumes.size() < get_target_volume_count(keyspace) ||
          2 * std::ranges::count_if(volumes, is_large) <= std::ssize(volumes) ||
          volumes.size() >
              count_available_volume_ids(update_.has_settings() ? update_.settings() : map_.get_settings()))
        continue;
      if (!update_.has_settings()) *update_.mutable_settings() = map_.get_settings();
      update_.mutable_settings()->mutable_keyspaces(index)->set_split_count(keyspace.split_count() + 1);
      add_event(update_, "KEYSPACE_SPLIT",
                fmt::format("Split keyspace {} into {} volumes, because most of its volumes are large",
                            keyspace.name(), 2 * volumes.size()));
    }
  }

  // Call after record_purges().
  [[nodiscard]] bool has_forks() const { return !forking_disks_.empty(); }

  // Returns whether it split any.
  bool split_volumes() {
    // The new tenures ask every commit log.
    if (!std::ranges::all_of(map_.get_commit_logs(),
                             [this](const auto& log) { return is_serving(log.second); }))
      return false;
    std::set<VolumeId> parents;
    for (const wire::KeyspaceInfo& keyspace : map_.get_settings().keyspaces()) {
      if (keyspace.split_count() == 0) continue;
      for (const VolumeId id : map_.list_keyspace_volumes(keyspace)) {
        if (map_.find_volume(id) == nullptr || !map_.is_split_pending(id) || !can_split(map_.get_volume(id)))
          continue;
        split_volume(id);
        parents.insert(id);
      }
    }
    if (parents.empty()) return false;
    add_event(update_, "VOLUMES_SPLIT",
              fmt::format("Volumes that were split ({}): {}", parents.size(), summarize_volumes(parents)));
    return true;
  }

 private:
  struct PurgingCopies {
    int count = 0;
    uint64_t bytes = 0;
  };

  wire::VolumeInfo& edit_row(VolumeId id) {
    wire::VolumeInfo*& row = changed_rows_[id];
    if (row == nullptr) *(row = update_.add_volumes()) = map_.get_volume(id);
    return *row;
  }

  // Empty unless it was made under the volume's configuration.
  [[nodiscard]] const wire::DiskReport& get_owner_report(const wire::VolumeInfo& volume) const {
    const DiskView& owner = view_.disks[volume.config().owner()];
    return owner.report != nullptr && owner.report_revision >= volume.config().revision()
               ? *owner.report
               : wire::DiskReport::default_instance();
  }

  void add_purging_copies(const wire::VolumeInfo& volume, int count, uint64_t bytes) {
    for (const wire::Member& member : volume.config().members()) {
      purging_copies_[member.disk()].count += count;
      purging_copies_[member.disk()].bytes += count * bytes;
    }
  }

  void add_forking_disks(const wire::VolumeInfo& volume) {
    for (const wire::Member& member : volume.config().members()) forking_disks_.insert(member.disk());
  }

  [[nodiscard]] bool has_changed_size(const wire::VolumeInfo& volume) const {
    const std::optional<uint64_t> bytes = find_volume_bytes(view_, volume);
    return bytes && std::abs((static_cast<double>(*bytes) / static_cast<double>(volume.split_bytes())) - 1) >=
                        kMinSizeChange;
  }

  [[nodiscard]] bool is_serving(const wire::VolumeInfo& log) const {
    const auto changed = changed_rows_.find(log.id());
    const wire::VolumeInfo& row = changed == changed_rows_.end() ? log : *changed->second;
    return row.activated_epoch() >= row.config().owner_since_epoch() &&
           view_.disks[row.config().owner()].condition == DiskCondition::kUp;
  }

  // The fork would be correct for any copy, but it is quick only for one that is in sync.
  [[nodiscard]] bool can_split(const wire::VolumeInfo& volume) {
    if (changed_rows_.contains(volume.id()) || volume.has_foreign_cells() || next_id_ > kMaxVolumeId ||
        volume.activated_epoch() != volume.config().epoch() || volume.degraded_since_seconds() != 0 ||
        !volume.last_scrub().mismatched_disks().empty() ||
        std::ranges::count(get_owner_report(volume).splittable_volumes(), volume.id()) == 0)
      return false;
    const uint64_t bytes = find_volume_bytes(view_, volume).value_or(0);
    return std::ranges::all_of(volume.config().members(), [&](const wire::Member& member) {
      const DiskView& disk = view_.disks[member.disk()];
      if (!member.is_in_sync() || member.is_leaving() || disk.condition != DiskCondition::kUp ||
          disk.is_slow || disk.report == nullptr || disk.report->incarnation() != member.incarnation() ||
          disk.report->is_migrating() || forking_disks_.contains(member.disk()))
        return false;
      const PurgingCopies& purging = purging_copies_[member.disk()];
      return has_room_for_split(*disk.report, volume.id(), bytes) &&
             (purging.count == 0 ||
              (purging.count + 2 <= kMaxPurgingCopyCount && purging.bytes + (2 * bytes) <= kMaxPurgingBytes));
    });
  }

  // The child has the parent's history, so recovery and leases treat it as the parent's successor (S2).
  void split_volume(VolumeId id) {
    wire::VolumeInfo& parent = edit_row(id);
    parent.set_has_foreign_cells(true);
    parent.set_split_bytes(find_volume_bytes(view_, parent).value_or(0));
    add_purging_copies(parent, 2, parent.split_bytes());
    add_forking_disks(parent);
    *parent.add_history() = parent.config();
    wire::VolumeConfig& config = *parent.mutable_config();
    config.set_epoch(config.epoch() + 1);
    config.set_revision(map_.get_revision() + 1);
    // Locks end with the tenure, and no commit log appends a vote of an earlier one (L2).
    config.set_owner_since_epoch(config.epoch());

    wire::VolumeInfo& child = *update_.add_volumes() = parent;
    child.set_id(next_id_++);
    child.mutable_origin()->set_parent(id);
    child.mutable_origin()->set_epoch(config.epoch());
    child.mutable_origin()->set_revision(config.revision());
  }

  const ClusterMap& map_;
  const ClusterView& view_;
  wire::MapUpdate& update_;
  VolumeId next_id_;
  std::map<VolumeId, wire::VolumeInfo*> changed_rows_;
  std::map<DiskId, PurgingCopies> purging_copies_;
  // Those of a split whose volumes do not both serve yet. A disk runs its forks in sequence, each with about
  // 75 reads and syncs, so a second one would only lengthen the pause.
  std::set<DiskId> forking_disks_;
};

}  // namespace

void SplitPlanner::add_changes(const ClusterMap& map, const ClusterView& view, const Settings& settings,
                               Time now, wire::MapUpdate& update) {
  // A node may know of splits, and so of ids, that a forced recovery has lost.
  if (find_disk_without_inventory(map) != nullptr) return;
  SplitPlan plan(map, view, update);
  plan.record_purges();
  if (plan.has_forks() && now < last_split_time_ + kMaxForkWait) next_split_time_ = now + kSplitInterval;
  if (now < next_split_time_) return;
  if (settings.splits_large_volumes) plan.double_large_keyspaces();
  if (!plan.split_volumes()) return;
  last_split_time_ = now;
  next_split_time_ = now + kSplitInterval;
}

uint32_t count_available_volume_ids(const wire::ClusterSettings& settings) {
  uint32_t count = kMaxVolumeId;
  for (const wire::KeyspaceInfo& keyspace : settings.keyspaces())
    count -= std::min(count, get_target_volume_count(keyspace));
  return count;
}

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& /*view*/,
                                const v1::SplitKeyspaceRequest& request) {
  const wire::KeyspaceInfo* keyspace = map.find_keyspace(request.name());
  if (keyspace == nullptr)
    return make_error(ErrorCode::kNotFound, "the cluster has no keyspace {}", quote_text(request.name()));
  const uint32_t count = get_target_volume_count(*keyspace);
  const uint32_t max_count =
      count * std::bit_floor(1 + (count_available_volume_ids(map.get_settings()) / count));
  const uint32_t factor = request.volume_count() / count;
  if (request.volume_count() % count != 0 || !std::has_single_bit(factor) ||
      request.volume_count() > max_count) {
    return make_error(ErrorCode::kInvalidArgument,
                      "volume_count is {}; expected the keyspace's {} times a power of two, up to {}",
                      request.volume_count(), count, max_count);
  }
  AdminChange change{.event_code = factor == 1 ? "" : "KEYSPACE_SPLIT",
                     .description = fmt::format("Split keyspace {} into {} volumes", request.name(),
                                                request.volume_count())};
  auto& keyspaces = *(*change.update.mutable_settings() = map.get_settings()).mutable_keyspaces();
  std::ranges::find(keyspaces, request.name(), &wire::KeyspaceInfo::name)
      ->set_split_count(keyspace->split_count() + std::countr_zero(factor));
  return change;
}

}  // namespace twinstore
