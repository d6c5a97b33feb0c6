#include "cluster/restore_history.h"

#include <algorithm>
#include <array>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

bool is_own_restore(const v1::Restore& restore) { return restore.cluster_id().empty(); }

bool is_running(const v1::Restore& restore) {
  return restore.updates_outcomes() && restore.end_version() == 0;
}

// Whether a restore of some of `keys` has begun after `earlier`, which is in `restores`. The map summarizes
// no such restore while `earlier` is running.
bool has_later_restore(const RestoreList& restores, const v1::Restore& earlier, const KeyRange& keys) {
  for (auto later = restores.rbegin(); &*later != &earlier; ++later) {
    if (!KeyRange::from_bounds(*later).intersect(keys).is_empty()) return true;
  }
  return false;
}

Result<> check_sender(const RestoreList& restores, const v1::Restore& sender, std::string_view key) {
  const KeyRange keys = key < kFirstRecordKey ? KeyRange::from_bounds(sender) : KeyRange::from_key(key);
  if (!is_running(sender))
    return make_error(ErrorCode::kFailedPrecondition, "restore {} has ended", sender.id());
  if (!has_later_restore(restores, sender, keys)) return {};
  return make_error(ErrorCode::kFailedPrecondition, "a later restore of {} has replaced this one",
                    key < kFirstRecordKey ? "some of its keys" : quote_text(key));
}

// The least valid UTF-8 text that is not below `bound`, which is such text or the end of a prefix's range.
std::string round_up_to_text(std::string bound) {
  // Each character whose successor differs in more than an incremented last byte and its carry.
  constexpr auto kSuccessors = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"\x7f", "\u0080"}, {"\u07ff", "\u0800"}, {"\ud7ff", "\ue000"}, {"\uffff", "\U00010000"}});
  constexpr std::string_view kLastCharacter = "\U0010ffff";
  if (!bound.ends_with('\xff')) return bound;
  bound.pop_back();
  while (bound.ends_with(kLastCharacter)) bound.resize(bound.size() - kLastCharacter.size());
  if (bound.empty()) return "\xff";
  for (const auto& [character, successor] : kSuccessors) {
    if (bound.ends_with(character)) return bound.substr(0, bound.size() - character.size()).append(successor);
  }
  auto byte = bound.rbegin();
  for (; *byte == '\xbf'; ++byte) *byte = '\x80';
  ++*byte;
  return bound;
}

}  // namespace

ClusterIdentity get_cluster_identity(const wire::ClusterSettings& settings) {
  return {settings.cluster_id(), settings.creation_micros()};
}

v1::ListRestoresResponse list_restores(const ClusterMap& map) {
  const wire::ClusterSettings& settings = map.get_settings();
  v1::ListRestoresResponse response;
  *response.mutable_restores() = settings.restores();
  response.set_creation_micros(settings.creation_micros());
  for (const wire::KeyspaceInfo& keyspace : settings.keyspaces()) {
    v1::ListRestoresResponse::Keyspace& entry = *response.add_keyspaces();
    entry.set_name(keyspace.name());
    const std::vector<VolumeId> volumes = map.list_keyspace_volumes(keyspace);
    entry.set_volume_count(volumes.size());
    entry.set_initial_volume_count(keyspace.volume_count());
    constexpr size_t kMaxListedSplitCount = 256;
    for (size_t index = keyspace.volume_count();
         index < std::min(volumes.size(), keyspace.volume_count() + kMaxListedSplitCount); ++index) {
      entry.add_split_indexes(map.get_splits().get_root(volumes[index]) - keyspace.first_volume() +
                              (keyspace.volume_count() * map.get_splits().get_bits(volumes[index])));
    }
  }
  return response;
}

std::vector<RestoreEntry> decode_restores(const RestoreList& restores, const ClusterIdentity& cluster) {
  std::vector<RestoreEntry> entries;
  for (const v1::Restore& restore : restores) {
    if (is_own_restore(restore))
      entries.push_back(
          {restore, cluster, get_source_cluster(restore, cluster), KeyRange::from_bounds(restore)});
  }
  return entries;
}

KeyRange make_text_range(KeyRange range) {
  return {std::move(range.start), round_up_to_text(std::move(range.end))};
}

bool subtract_range(std::vector<KeyRange>& ranges, const KeyRange& removed) {
  const auto overlaps = [&](const KeyRange& range) {
    return range.start < removed.end && removed.start < range.end;
  };
  if (removed.is_empty() || std::ranges::none_of(ranges, overlaps)) return false;
  for (const KeyRange& range : std::exchange(ranges, {})) {
    for (KeyRange part : {range.intersect({"", removed.start}), range.intersect({removed.end, range.end})}) {
      if (!part.is_empty()) ranges.push_back(std::move(part));
    }
  }
  return true;
}

RestoreRemainder find_remainder(std::span<const RestoreEntry> entries) {
  const v1::Restore& restore = entries.front().restore;
  if (restore.end_version() != 0) return {.end_version = restore.end_version()};
  std::vector<KeyRange> ranges{make_text_range(entries.front().range)};
  Timestamp end_version = 1;
  for (const RestoreEntry& later : entries.subspan(1)) {
    const bool is_same_job = !restore.job_id().empty() && later.restore.job_id() == restore.job_id();
    if ((later.restore.end_version() == 0 && !is_same_job) ||
        !subtract_range(ranges, make_text_range(later.range)))
      continue;
    end_version = std::max({end_version, later.restore.begin_version(), later.restore.end_version()});
    if (ranges.empty()) return {.end_version = end_version};
  }
  return {.ranges = std::move(ranges)};
}

std::vector<const v1::Restore*> list_blocking_restores(const RestoreList& restores) {
  std::vector<KeyRange> ranges;
  for (const v1::Restore& restore : restores)
    ranges.push_back(make_text_range(KeyRange::from_bounds(restore)));
  std::vector<const v1::Restore*> blocking;
  for (int index = 0; index < restores.size(); ++index) {
    if (!is_running(restores[index]) || ranges[index].is_empty()) continue;
    std::vector<KeyRange> uncovered{ranges[index]};
    for (const KeyRange& later : std::span(ranges).subspan(index + 1)) subtract_range(uncovered, later);
    if (!uncovered.empty()) blocking.push_back(&restores[index]);
  }
  return blocking;
}

bool may_restore_forbid_write(const RestoreList& restores, std::string_view transaction_id) {
  return transaction_id.starts_with(kRestoreIdPrefix) || std::ranges::any_of(restores, is_running);
}

Result<> check_restore_allows_write(const RestoreList& restores, std::string_view transaction_id,
                                    std::string_view key) {
  for (const v1::Restore& restore : restores) {
    if (is_own_restore(restore) && restore.updates_outcomes() &&
        is_restore_transaction(restore, transaction_id))
      return check_sender(restores, restore, key);
  }
  if (has_generated_restore_id(transaction_id)) return make_dropped_restore_error();
  if (key < kFirstRecordKey) return {};
  const auto latest = std::find_if(restores.rbegin(), restores.rend(), [&](const v1::Restore& restore) {
    return is_own_restore(restore) && KeyRange::from_bounds(restore).contains(key);
  });
  if (latest == restores.rend() || !is_running(*latest)) return {};
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} is within an unfinished restore; wait for it, or run it again if it was interrupted",
                    quote_text(key));
}

tl::unexpected<Error> make_dropped_restore_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "a later restore has replaced this one, or a rollback has discarded it");
}

Result<> check_outcomes_match_records(const RestoreList& restores, const KeyRange& range,
                                      Timestamp records_version) {
  const auto has_later_records = [&](const v1::Restore& restore) {
    return restore.records_version() > records_version &&
           !KeyRange::from_bounds(restore).intersect(range).is_empty();
  };
  if (std::ranges::none_of(restores, has_later_records)) return {};
  return make_error(ErrorCode::kAborted, "a restore wrote its last records while the snapshots were opened");
}

}  // namespace twinstore
