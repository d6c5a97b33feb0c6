#include "replication/pacing/reply_rank.h"

#include "cluster/repair_priority.h"

namespace twinstore {
namespace {

enum class ReplyKind : uint8_t { kEntries, kFailbackChunk, kChunk };
constexpr uint64_t kRanksPerPriority = 3;
constexpr uint64_t kRanksPerRisk = kRanksPerPriority * (get_repair_rank(RepairPriority::kLow) + 1);

ReplyKind get_reply_kind(const ClusterMap& map, const wire::Fetch& fetch) {
  if (!fetch.has_snapshot()) return ReplyKind::kEntries;
  return awaits_failback(map, fetch.volume(), fetch.target_disk()) ? ReplyKind::kFailbackChunk
                                                                   : ReplyKind::kChunk;
}

}  // namespace

bool awaits_failback(const ClusterMap& map, VolumeId volume, DiskId target) {
  const wire::VolumeInfo* row = map.find_volume(volume);
  if (row == nullptr || row->config().owner() == 0 || map.find_disk(target) == nullptr) return false;
  const SiteId home_site = map.get_home_site(volume);
  return map.get_disk_site(target) == home_site && map.get_disk_site(row->config().owner()) != home_site;
}

uint64_t rank_reply(const ClusterMap& map, const wire::Fetch& fetch) {
  constexpr int kVolumeBitCount = std::numeric_limits<VolumeId>::digits;
  if (fetch.is_urgent()) return 0;
  const uint64_t risk_rank = 1 + (fetch.is_last_copy() ? 0 : kRanksPerRisk);
  if (fetch.snapshot().needs_state()) return risk_rank << kVolumeBitCount;
  const ReplyKind kind = get_reply_kind(map, fetch);
  const uint64_t class_rank =
      risk_rank + (kRanksPerPriority * get_repair_rank(get_repair_priority(map, fetch.volume()))) +
      static_cast<uint64_t>(kind);
  return (class_rank << kVolumeBitCount) + (kind == ReplyKind::kEntries ? 0 : fetch.volume());
}

}  // namespace twinstore
