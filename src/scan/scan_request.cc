#include "scan/scan_request.h"

#include <xxhash.h>

#include <algorithm>

#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"
#include "transaction/snapshot/record_snapshot.h"

namespace twinstore {
namespace {

constexpr uint32_t kBusyRetryMs = 500;

std::vector<VolumeId> find_volumes(const ClusterMap& map, const std::string& prefix, const KeyRange& range) {
  if (range.is_empty()) return {};
  if (find_key_tag(prefix) && !get_keyspace_name(prefix).empty()) return {map.find_key_volume(prefix)};
  std::vector<VolumeId> volumes;
  for (const wire::KeyspaceInfo& keyspace : map.get_settings().keyspaces()) {
    if (!range.overlaps_keyspace(keyspace.name())) continue;
    for (uint32_t index = 0; index < keyspace.volume_count(); ++index)
      volumes.push_back(keyspace.first_volume() + index);
  }
  return volumes;
}

bool can_gain_keyspace(const ClusterMap& map, const KeyRange& range) {
  const std::string name(get_keyspace_name(range.start));
  // '0' follows '/'.
  return !range.is_empty() && (map.find_keyspace(name) == nullptr || range.end > name + '0');
}

}  // namespace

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
  if (!plan.can_gain_volumes) return false;
  std::vector<VolumeId> volumes = find_volumes(map, "", {plan.range_start_key, plan.end_key});
  return std::exchange(plan.volumes, volumes) != volumes;
}

Result<ScanPlan> plan_scan(const ClusterMap& map, const v1::ScanRequest& request) {
  for (const auto& [field, text] :
       {std::pair("prefix", &request.prefix()), std::pair("startKey", &request.start_key()),
        std::pair("endKey", &request.end_key())}) {
    if (text->size() > kMaxKeyBytes && request.outcome_keyspace().empty()) {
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
  const std::string_view keyspace = get_keyspace_name(request.prefix());
  if (!keyspace.empty() && map.find_keyspace(keyspace) == nullptr) {
    return make_map_error(ErrorCode::kInvalidArgument, "prefix names keyspace \"{}\", which does not exist",
                          keyspace);
  }

  ScanPlan plan{.start_key = std::max({request.prefix(), request.start_key(), std::string(kFirstRecordKey)}),
                .end_key = request.prefix() + std::string(kEndRecordKey),
                .limit = request.limit() == 0 ? kDefaultScanLimit : request.limit()};
  if (!request.end_key().empty()) plan.end_key = std::min(plan.end_key, request.end_key());
  plan.volumes = find_volumes(map, request.prefix(), {plan.start_key, plan.end_key});
  if (!request.outcome_keyspace().empty()) {
    if (!request.prefix().empty() || map.find_keyspace(request.outcome_keyspace()) == nullptr) {
      return make_map_error(ErrorCode::kInvalidArgument,
                            "outcomeKeyspace must name a keyspace, and excludes prefix");
    }
    const std::string prefix = request.outcome_keyspace() + '/';
    plan.volumes = find_volumes(map, prefix, KeyRange::from_prefix(prefix));
    plan.start_key = std::max(request.start_key(), std::string(kFirstOutcomeKey));
    plan.end_key = std::min(plan.end_key, std::string(kFirstRecordKey));
    if (plan.start_key >= plan.end_key) {
      return make_error(ErrorCode::kInvalidArgument,
                        "startKey is {}; with outcomeKeyspace it must be U+0001 and a transaction id",
                        quote_text(request.start_key()));
    }
  }
  plan.range_start_key = plan.start_key;
  plan.can_gain_volumes =
      request.outcome_keyspace().empty() && can_gain_keyspace(map, {plan.start_key, plan.end_key});
  plan.is_single_page = request.single_page();
  plan.allows_stale_pages = request.allow_stale_pages();
  plan.needs_replicas =
      request.partition_count() != 0 || (!request.outcome_keyspace().empty() && !request.single_page());
  plan.range_hash =
      XXH64(plan.end_key.data(), plan.end_key.size(), XXH64(plan.start_key.data(), plan.start_key.size(), 0));
  plan.partition_count = request.partition_count();
  if (request.page_token().empty()) return plan;

  auto position = parse_page_token(request.page_token());
  if (!position) return tl::unexpected(position.error());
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
    std::erase_if(plan.volumes, [&](VolumeId volume) { return volume > last_volume; });
  }
  if (position->partition_count() != 0) {
    std::vector<VolumeId> volumes;
    for (size_t index = 0; index < plan.volumes.size(); ++index) {
      const bool is_in_partition = index % position->partition_count() == position->partition_index();
      (is_in_partition ? volumes : plan.other_volumes).push_back(plan.volumes[index]);
    }
    plan.volumes = std::move(volumes);
  }
  plan.start_key = position->next_key();
  plan.allows_stale_pages |= position->allow_stale_pages();
  plan.position = std::move(*position);
  return plan;
}

}  // namespace twinstore
