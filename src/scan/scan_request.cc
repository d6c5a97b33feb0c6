#include "scan/scan_request.h"

#include <xxhash.h>

#include <algorithm>
#include <set>

#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"
#include "transaction/snapshot/record_snapshot.h"

namespace twinstore {
namespace {

constexpr uint32_t kBusyRetryMs = 500;
// Every page token of the snapshot has them.
constexpr size_t kMaxSnapshotPrefixBytes = 4 * kMaxKeyBytes;

std::vector<VolumeId> find_volumes(const ClusterMap& map, const std::string& prefix, const KeyRange& range) {
  if (range.is_empty()) return {};
  if (is_tagged_prefix(prefix)) return {map.find_key_volume(prefix)};
  std::vector<VolumeId> volumes;
  for (const wire::KeyspaceInfo& keyspace : map.get_settings().keyspaces()) {
    if (!range.overlaps_keyspace(keyspace.name())) continue;
    std::ranges::copy(map.list_keyspace_volumes(keyspace), std::back_inserter(volumes));
  }
  std::ranges::sort(volumes);
  return volumes;
}

std::vector<VolumeId> find_volumes(const ClusterMap& map, const ScanPlan& plan) {
  if (!plan.snapshot_prefixes.empty()) {
    std::set<VolumeId> volumes;
    for (const std::string& prefix : plan.snapshot_prefixes) {
      std::ranges::copy(find_volumes(map, prefix, KeyRange::from_prefix(prefix)),
                        std::inserter(volumes, volumes.end()));
    }
    return {volumes.begin(), volumes.end()};
  }
  const bool has_outcomes = plan.range_start_key < kFirstRecordKey;
  return find_volumes(
      map, plan.prefix,
      has_outcomes ? KeyRange::from_prefix(plan.prefix) : KeyRange{plan.range_start_key, plan.end_key});
}

// Replaces `volumes` by those that had their keys when the highest was `last_volume`.
void remove_later_volumes(const ClusterMap& map, VolumeId last_volume, std::vector<VolumeId>& volumes) {
  std::set<VolumeId> earlier_volumes;
  for (VolumeId volume : volumes) {
    while (volume > last_volume) volume = map.get_splits().get_parent(volume);
    if (volume != 0) earlier_volumes.insert(volume);
  }
  volumes.assign(earlier_volumes.begin(), earlier_volumes.end());
}

// The first volumes are dealt to the partitions in turn, and each later child joins its parent. A keyspace's
// partition therefore has the same keys in every snapshot, which a backup that resumes it relies on (S6).
void select_partition(const ClusterMap& map, const wire::ScanPosition& position, ScanPlan& plan) {
  std::map<VolumeId, uint32_t> partitions;
  size_t dealt_count = 0;
  for (const VolumeId volume : std::exchange(plan.volumes, {})) {
    const auto parent = partitions.find(map.get_splits().get_parent(volume));
    const bool is_dealt = parent == partitions.end() || dealt_count < position.partition_count();
    const uint32_t partition = is_dealt ? dealt_count++ % position.partition_count() : parent->second;
    partitions[volume] = partition;
    (partition == position.partition_index() ? plan.volumes : plan.other_volumes).push_back(volume);
  }
}

bool can_gain_keyspace(const ClusterMap& map, const KeyRange& range) {
  const std::string name(get_keyspace_name(range.start));
  // '0' follows '/'.
  return !range.is_empty() && (map.find_keyspace(name) == nullptr || range.end > name + '0');
}

uint64_t hash_range(const ScanPlan& plan) {
  return XXH64(plan.end_key.data(), plan.end_key.size(),
               XXH64(plan.start_key.data(), plan.start_key.size(), 0));
}

Result<> validate_fields(const ClusterMap& map, const v1::ScanRequest& request) {
  for (const auto& [field, text] :
       {std::pair("prefix", &request.prefix()), std::pair("startKey", &request.start_key()),
        std::pair("endKey", &request.end_key())}) {
    // A page's nextStartKey may be a key and U+0000.
    const size_t size = text->size() - (text->ends_with('\0') ? 1 : 0);
    if (size > kMaxKeyBytes && request.outcome_keyspace().empty()) {
      return make_error(ErrorCode::kInvalidArgument, "{} has {} bytes; the limit is {}", field, text->size(),
                        kMaxKeyBytes);
    }
  }
  if (request.limit() > kMaxScanLimit) {
    return make_error(ErrorCode::kInvalidArgument, "limit is {}; the maximum is {}", request.limit(),
                      kMaxScanLimit);
  }
  if (request.partition_count() > (request.page_token().empty() ? kMaxPartitionCount : 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "partitionCount is {}; the maximum is {}, and 0 with a pageToken",
                      request.partition_count(), kMaxPartitionCount);
  }
  if (request.single_page() && (request.partition_count() != 0 || !request.page_token().empty()))
    return make_error(ErrorCode::kInvalidArgument, "singlePage excludes pageToken and partitionCount");
  if (request.release_snapshot() && request.page_token().empty())
    return make_error(ErrorCode::kInvalidArgument, "releaseSnapshot needs a pageToken");
  if (request.renew_snapshot() && (request.page_token().empty() || request.release_snapshot()))
    return make_error(ErrorCode::kInvalidArgument,
                      "renewSnapshot needs a pageToken, and excludes releaseSnapshot");
  if (request.nearest_copy() && !(request.single_page() && is_tagged_prefix(request.prefix())))
    return make_error(ErrorCode::kInvalidArgument,
                      "nearestCopy needs singlePage, and a prefix with a whole {{tag}}");
  const bool has_other_mode =
      request.single_page() || request.partition_count() != 0 || !request.outcome_keyspace().empty();
  if (request.aggregate() && has_other_mode)
    return make_error(ErrorCode::kInvalidArgument,
                      "aggregate excludes singlePage, partitionCount and outcomeKeyspace");
  if (!request.snapshot_prefixes().empty() &&
      (has_other_mode || request.aggregate() || !request.page_token().empty() || !request.prefix().empty() ||
       !request.start_key().empty() || !request.end_key().empty())) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "snapshotPrefixes excludes a range, pageToken, aggregate, singlePage and partitionCount");
  }
  const std::string_view keyspace = get_keyspace_name(request.prefix());
  if (!keyspace.empty() && map.find_keyspace(keyspace) == nullptr) {
    return make_map_error(ErrorCode::kInvalidArgument, "prefix names keyspace \"{}\", which does not exist",
                          keyspace);
  }
  return {};
}

Result<ScanPlan> plan_shared_snapshot(const ClusterMap& map,
                                      const google::protobuf::RepeatedPtrField<std::string>& prefixes) {
  ScanPlan plan{.start_key = prefixes[0], .snapshot_prefixes = {prefixes.begin(), prefixes.end()}};
  size_t total_bytes = 0;
  for (const std::string& prefix : prefixes) {
    if (total_bytes += prefix.size(); total_bytes > kMaxSnapshotPrefixBytes) {
      return make_error(ErrorCode::kInvalidArgument, "snapshotPrefixes exceed the limit of {} bytes in all",
                        kMaxSnapshotPrefixBytes);
    }
    if (map.find_keyspace(get_keyspace_name(prefix)) == nullptr) {
      return make_map_error(
          ErrorCode::kInvalidArgument,
          "snapshotPrefixes has {}, which does not start with an existing keyspace and \"/\"",
          quote_text(prefix));
    }
    const KeyRange range = KeyRange::from_prefix(prefix);
    plan.start_key = std::min(plan.start_key, range.start);
    plan.end_key = std::max(plan.end_key, range.end);
  }
  plan.range_start_key = plan.start_key;
  plan.range_hash = hash_range(plan);
  plan.volumes = find_volumes(map, plan);
  return plan;
}

// Makes the token of a shared snapshot the first position of `plan`. To renew or release the snapshot, it
// replaces `plan` with that of the whole snapshot.
Result<> join_shared_snapshot(const ClusterMap& map, const v1::ScanRequest& request,
                              wire::ScanPosition& position, ScanPlan& plan) {
  Result<ScanPlan> whole = plan_shared_snapshot(map, position.snapshot_prefixes());
  if (!whole) return tl::unexpected(whole.error());
  if (position.last_volume() != 0) {
    for (ScanPlan* part : {&*whole, &plan}) remove_later_volumes(map, position.last_volume(), part->volumes);
  }
  const auto has_request_prefix = [&](const std::string& prefix) {
    return request.prefix().starts_with(prefix);
  };
  if (position.next_key().empty() && request.prefix().empty() &&
      (request.release_snapshot() || request.renew_snapshot())) {
    plan = std::move(*whole);
  } else if (std::ranges::any_of(position.snapshot_prefixes(), has_request_prefix)) {
    const std::set<VolumeId> volumes(plan.volumes.begin(), plan.volumes.end());
    std::ranges::set_difference(whole->volumes, volumes, std::back_inserter(plan.other_volumes));
  } else {
    return make_error(ErrorCode::kInvalidArgument,
                      "prefix {} is not within the snapshotPrefixes of pageToken",
                      quote_text(request.prefix()));
  }
  if (position.next_key().empty()) {
    position.set_next_key(plan.start_key);
    position.set_range_hash(plan.range_hash);
  }
  return {};
}

// A forged token must not read outside the range.
bool is_valid_progress(const wire::AggregateProgress& progress, const ScanPlan& plan) {
  const auto is_valid_cursor = [&](const wire::AggregateProgress::Cursor& cursor) {
    return cursor.volume_index() < progress.next_volume_index() && cursor.next_key() >= plan.start_key;
  };
  return plan.is_aggregate && progress.next_volume_index() <= plan.volumes.size() &&
         std::cmp_less_equal(progress.cursors_size(), kMaxAggregateCursorCount) &&
         std::ranges::all_of(progress.cursors(), is_valid_cursor);
}

}  // namespace

std::vector<KeyRange> list_scanned_ranges(const ScanPlan& plan) {
  if (plan.snapshot_prefixes.empty()) return {{plan.range_start_key, plan.end_key}};
  std::vector<KeyRange> ranges;
  std::ranges::transform(plan.snapshot_prefixes, std::back_inserter(ranges), KeyRange::from_prefix);
  return ranges;
}

void add_returned_page(wire::ReturnedRecords& returned, const v1::ScanResponse& page) {
  for (const v1::Record& record : page.records()) {
    returned.set_count(returned.count() + 1);
    returned.set_bytes(returned.bytes() + record.ByteSizeLong());
    const uint64_t seed = XXH64(record.key().data(), record.key().size(), returned.digest());
    const std::string version = std::to_string(record.version());
    returned.set_digest(XXH64(version.data(), version.size(), seed));
  }
}

tl::unexpected<Error> make_scan_busy_error(std::string message) {
  return tl::unexpected(Error{ErrorCode::kResourceExhausted, std::move(message), kBusyRetryMs});
}

tl::unexpected<Error> make_unconfirmed_map_error() {
  return make_error(ErrorCode::kUnavailable, "this node cannot confirm that its cluster map is current");
}

bool update_volumes(const ClusterMap& map, ScanPlan& plan) {
  std::vector<VolumeId> volumes = find_volumes(map, plan);
  return std::exchange(plan.volumes, volumes) != volumes;
}

bool has_new_keyspace(const ClusterMap& map, const ScanPlan& plan) {
  return std::ranges::any_of(find_volumes(map, plan), [&](VolumeId volume) {
    return map.get_splits().get_parent(volume) == 0 && !std::ranges::binary_search(plan.volumes, volume);
  });
}

Result<ScanPlan> plan_scan(const ClusterMap& map, const v1::ScanRequest& request) {
  if (auto valid = validate_fields(map, request); !valid) return tl::unexpected(valid.error());
  if (!request.snapshot_prefixes().empty()) {
    return plan_shared_snapshot(map, request.snapshot_prefixes()).map([&](ScanPlan plan) {
      plan.partition_count = 1;
      plan.needs_replicas = true;
      plan.allows_stale_pages = request.allow_stale_pages();
      return plan;
    });
  }
  ScanPlan plan{.prefix = request.prefix(),
                .start_key = std::max({request.prefix(), request.start_key(), std::string(kFirstRecordKey)}),
                .end_key = request.prefix() + std::string(kEndRecordKey),
                .limit = request.limit() == 0 && !request.aggregate() ? kDefaultScanLimit : request.limit()};
  if (!request.end_key().empty()) plan.end_key = std::min(plan.end_key, request.end_key());
  if (!request.outcome_keyspace().empty()) {
    if (!request.prefix().empty() || map.find_keyspace(request.outcome_keyspace()) == nullptr) {
      return make_map_error(ErrorCode::kInvalidArgument,
                            "outcomeKeyspace must name a keyspace, and excludes prefix");
    }
    plan.prefix = request.outcome_keyspace() + '/';
    plan.start_key = std::max(request.start_key(), std::string(kFirstOutcomeKey));
    plan.end_key = std::min(plan.end_key, std::string(kFirstRecordKey));
    if (plan.start_key >= plan.end_key) {
      return make_error(ErrorCode::kInvalidArgument,
                        "startKey is {}; with outcomeKeyspace it must be U+0001 and a transaction id",
                        quote_text(request.start_key()));
    }
  }
  plan.range_start_key = plan.start_key;
  plan.volumes = find_volumes(map, plan);
  plan.can_gain_volumes =
      request.outcome_keyspace().empty() && can_gain_keyspace(map, {plan.start_key, plan.end_key});
  plan.is_single_page = request.single_page();
  plan.allows_stale_pages = request.allow_stale_pages();
  plan.is_aggregate = request.aggregate();
  plan.needs_replicas = request.aggregate() || request.partition_count() != 0 ||
                        (!request.outcome_keyspace().empty() && !request.single_page());
  plan.range_hash = hash_range(plan);
  plan.partition_count = request.partition_count();
  if (request.page_token().empty()) return plan;

  auto position = parse_page_token(request.page_token());
  if (!position) return tl::unexpected(position.error());
  if (!position->snapshot_prefixes().empty()) {
    if (auto joined = join_shared_snapshot(map, request, *position, plan); !joined)
      return tl::unexpected(joined.error());
    if (plan.volumes.empty()) return plan;
  }
  if (position->range_hash() != plan.range_hash || position->next_key() < plan.start_key ||
      position->next_key() >= plan.end_key) {
    return make_error(ErrorCode::kInvalidArgument,
                      "pageToken belongs to a scan with another prefix, startKey or endKey");
  }
  if (const VolumeId last_volume = position->last_volume(); last_volume != 0) {
    if (map.find_volume(last_volume) == nullptr) {
      return make_map_error(ErrorCode::kAborted,
                            "pageToken has a keyspace that the cluster has lost; start the scan again");
    }
    remove_later_volumes(map, last_volume, plan.volumes);
  }
  if (position->partition_count() != 0) select_partition(map, *position, plan);
  plan.start_key = position->next_key();
  if (position->has_aggregate() && !is_valid_progress(position->aggregate(), plan))
    return make_error(ErrorCode::kInvalidArgument,
                      "pageToken belongs to an aggregate, and not to this request");
  plan.allows_stale_pages |= position->allow_stale_pages();
  plan.position = std::move(*position);
  return plan;
}

}  // namespace twinstore
