#include "replication/recovery_evidence.h"

#include <set>

#include "replication/lineage.h"
#include "replication/write_set.h"

namespace twinstore {
namespace {

enum class Evidence { kMissing, kSingleSurvivor, kSufficient };

LogPosition get_last_position(const wire::SealReply& reply) {
  return {reply.last_epoch(), reply.last_index()};
}

Evidence weigh_evidence(const ClusterMap& map, const wire::VolumeConfig& config,
                        const std::map<DiskId, wire::SealReply>& replies) {
  if (config.owner() == 0 || get_write_durability(map, config) == v1::DURABILITY_UNSPECIFIED) {
    return Evidence::kSufficient;  // It cannot have committed anything.
  }
  std::set<std::string> reopened_groups;
  bool is_any_awaited = false;
  for (const wire::Member& member : config.members()) {
    const wire::DiskInfo& disk = map.get_disk(member.disk());
    const auto reply = replies.find(member.disk());
    if (reply != replies.end() && reply->second.incarnation() == member.incarnation())
      return Evidence::kSufficient;
    if (disk.trusted_since_revision() > config.revision()) continue;
    // Only a registered incarnation has been compared with the disk's write checkpoint.
    if (reply != replies.end() && reply->second.incarnation() == disk.incarnation()) {
      reopened_groups.insert(disk.group());
    } else if (disk.state() != wire::DISK_STATE_FAILED) {
      is_any_awaited = true;
    }
  }
  if (reopened_groups.size() >= 2) return Evidence::kSufficient;
  return reopened_groups.empty() || is_any_awaited ? Evidence::kMissing : Evidence::kSingleSurvivor;
}

}  // namespace

RecoveryVerdict judge_recovery_evidence(const ClusterMap& map, const wire::VolumeInfo& volume,
                                        const std::map<DiskId, wire::SealReply>& replies) {
  RecoveryVerdict verdict;
  for (const auto& [disk, reply] : replies) {
    if (verdict.winner == nullptr || get_last_position(reply) > get_last_position(*verdict.winner)) {
      verdict.winner = &reply;
    }
  }
  if (verdict.winner == nullptr || verdict.winner->last_epoch() < volume.activated_epoch()) return {};
  for (const wire::VolumeConfig& config : volume.history()) {
    if (config.epoch() < verdict.winner->last_epoch()) continue;
    const Evidence evidence = weigh_evidence(map, config, replies);
    if (evidence == Evidence::kMissing) return {};
    verdict.uses_single_survivor |= evidence == Evidence::kSingleSurvivor;
  }
  return verdict;
}

}  // namespace twinstore
