#include "replication/recovery_evidence.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/evidence_tally.h"
#include "cluster/failure_domains.h"
#include "cluster/generation.h"
#include "replication/lineage.h"

namespace twinstore {
namespace {

// A configuration within one disk group committed nothing. But an owner that was serving when it began
// goes on reading, under leases from that group alone (C3), and so does a sole in-sync member.
bool may_still_serve_reads(const ClusterMap& map, const wire::VolumeConfig& config,
                           const std::map<DiskId, wire::SealReply>& replies) {
  const wire::DiskInfo& owner = map.get_disk(config.owner());
  return (config.owner_since_epoch() < config.epoch() || is_sole_in_sync_owner(config)) &&
         owner.state() != wire::DISK_STATE_FAILED &&
         owner.incarnation() == find_member(config, config.owner())->incarnation() &&
         std::ranges::none_of(config.members(),
                              [&](const wire::Member& member) { return replies.contains(member.disk()); });
}

// Whether the disk was emptied, damaged or rolled back after it wrote its last entry.
bool is_last_entry_untrusted(const ClusterMap& map, const wire::VolumeInfo& volume,
                             const wire::SealReply& reply) {
  const auto config = std::ranges::find(volume.history(), reply.last_epoch(), &wire::VolumeConfig::epoch);
  return config != volume.history().end() && !holds_data(map.get_disk(reply.disk()), *config);
}

Evidence weigh_evidence(const ClusterMap& map, const wire::VolumeConfig& config,
                        const std::map<DiskId, wire::SealReply>& replies) {
  if (config.owner() == 0) return Evidence::kSufficient;
  if (!can_commit(map, config))
    return may_still_serve_reads(map, config, replies) ? Evidence::kMissing : Evidence::kSufficient;
  const auto observe_member = [&](const wire::Member& member) {
    const wire::DiskInfo& disk = map.get_disk(member.disk());
    const auto reply = replies.find(member.disk());
    const Incarnation incarnation = reply == replies.end() ? 0 : reply->second.incarnation();
    // Only a registered incarnation has been compared with the disk's write checkpoint.
    const bool is_registered = incarnation == member.incarnation() || incarnation == disk.incarnation();
    return MemberObservation{locate_data(disk, config), is_registered ? incarnation : 0};
  };
  return tally_evidence(map, config, observe_member).evidence;
}

// A forced recovery loses the member lists of the latest configurations, so every copy has to reply.
bool has_evidence_for_lost_configs(const ClusterMap& map, const wire::VolumeInfo& volume,
                                   const std::map<DiskId, wire::SealReply>& replies) {
  if (volume.forced_recovery_revision() == 0) return true;
  const auto is_sealed_or_lost = [&](DiskId id) {
    const wire::DiskInfo& disk = map.get_disk(id);
    const auto reply = replies.find(id);
    return is_fenced(disk, disk.uuid()) ||
           (reply != replies.end() && reply->second.incarnation() == disk.incarnation() &&
            locate_data(disk, volume.forced_recovery_revision()) != DataLocation::kAbsent);
  };
  return std::ranges::all_of(get_copy_disks(volume), is_sealed_or_lost) &&
         list_disks_without_inventory(map, volume).empty();
}

// `epoch`, or if a forced recovery lost its configuration, the epoch of the latest one before it.
Epoch find_known_epoch(const wire::VolumeInfo& volume, Epoch epoch) {
  if (!is_of_earlier_generation(volume, epoch)) return epoch;
  Epoch known_epoch = 0;
  for (const wire::VolumeConfig& config : volume.history()) {
    if (config.epoch() <= epoch) known_epoch = config.epoch();
  }
  return known_epoch;
}

RecoveryVerdict judge_highest_reply(const ClusterMap& map, const wire::VolumeInfo& volume,
                                    const std::map<DiskId, wire::SealReply>& replies, bool allows_untrusted) {
  RecoveryVerdict verdict;
  for (const auto& [disk, reply] : replies) {
    if (!allows_untrusted && is_last_entry_untrusted(map, volume, reply)) continue;
    if (verdict.winner == nullptr || get_last_position(reply) > get_last_position(*verdict.winner)) {
      verdict.winner = &reply;
    }
  }
  const bool is_loss_accepted = volume.salvage_epoch() > volume.activated_epoch();
  if (verdict.winner == nullptr ||
      (verdict.winner->last_epoch() < volume.activated_epoch() && !is_loss_accepted))
    return {};
  const Epoch first_epoch = find_known_epoch(volume, verdict.winner->last_epoch());
  for (const wire::VolumeConfig& config : volume.history()) {
    if (config.epoch() < first_epoch) continue;
    const Evidence evidence = weigh_evidence(map, config, replies);
    if (evidence == Evidence::kMissing) return {};
    verdict.uses_single_survivor |= evidence == Evidence::kSingleSurvivor;
  }
  return verdict;
}

}  // namespace

LogPosition get_last_position(const wire::SealReply& reply) {
  return {reply.last_epoch(), reply.last_index()};
}

bool has_base_at(const wire::SealReply& reply, const wire::Lineage& lineage, LogIndex index) {
  return reply.applied_index() >= index &&
         get_epoch_at(lineage, reply.applied_index()) == reply.applied_epoch();
}

std::optional<LogRun> find_logged_run(const wire::SealReply& reply, const wire::Lineage& lineage,
                                      LogIndex index) {
  // The runs are ordered by epoch, so their parts in one lineage are ordered by index.
  for (const wire::EntryRun& stored : reply.runs()) {
    if (const auto run = clip_run(lineage, {stored.epoch(), std::max(stored.first(), index), stored.last()}))
      return run;
  }
  return std::nullopt;
}

RecoveryVerdict judge_recovery_evidence(const ClusterMap& map, const wire::VolumeInfo& volume,
                                        const std::map<DiskId, wire::SealReply>& replies) {
  if (!has_evidence_for_lost_configs(map, volume, replies)) return {};
  // A damaged log may end in uncommitted entries behind a hole that no other copy can fill.
  const RecoveryVerdict verdict = judge_highest_reply(map, volume, replies, false);
  return verdict.winner != nullptr ? verdict : judge_highest_reply(map, volume, replies, true);
}

}  // namespace twinstore
