#include "scan/replica_scrubber.h"

#include <algorithm>
#include <array>

#include "cluster/outvoted_copy.h"
#include "common/check.h"

namespace twinstore {
namespace {

// journal/decisions/scrubbing.md explains these values.
constexpr uint32_t kPageBytes = 256 << 10;
constexpr uint32_t kPageRecordCount = 1000;
constexpr uint64_t kBytesPerSecond = 16'000'000;
constexpr Duration kSearchInterval = 1s;
constexpr Duration kResendTimeout = 2s;
// A scrub is abandoned when one copy makes no progress for this long.
constexpr Duration kProgressTimeout = 30s;
static_assert(kLeaseRenewalInterval < kInitialSnapshotLease / 2);
constexpr Duration kMaxRetryDelay = 10min;

uint64_t get_wall_seconds(const Runtime& runtime) { return runtime.get_wall_micros() / 1'000'000; }

// Whether a scrub of `volume` would lack a marked copy, or a copy of a site's target.
bool has_absent_copy(const ClusterMap& map, const wire::VolumeInfo& volume) {
  std::array<uint32_t, 2> in_sync_counts{};
  for (const wire::Member& member : volume.config().members()) {
    if (!member.is_in_sync()) return true;
    ++in_sync_counts[map.get_disk_site(member.disk())];
  }
  const bool has_target = std::ranges::min(in_sync_counts) >= map.get_settings().copies_per_site();
  return std::ranges::any_of(volume.stale(), [&](const wire::StaleCopy& stale) {
    return !has_target || is_mismatched(volume, stale.disk());
  });
}

// Whether the outvoted copy on `disk` began to copy the volume after its verdict, and is in sync.
bool is_rebuilt(const wire::VolumeInfo& volume, DiskId disk) {
  const wire::Member* member = find_member(volume.config(), disk);
  return is_outvoted(volume, disk) && member != nullptr && member->is_in_sync() &&
         member->copy_start_epoch() > volume.last_scrub().epoch();
}

// Only a scrub makes such a copy usable again, so absent copies do not defer that scrub.
bool has_rebuilt_copy(const wire::VolumeInfo& volume) {
  return std::ranges::any_of(volume.last_scrub().mismatched_disks(),
                             [&](DiskId disk) { return is_rebuilt(volume, disk); });
}

// Adds the marks of `volume` that `result`, a comparison without the absent copies, cannot remove: all but
// those of rebuilt copies that match its majority.
void retain_verdicts(const wire::VolumeInfo& volume, wire::ScrubResult& result) {
  if (!result.has_majority()) result.clear_mismatched_disks();
  for (const DiskId disk : volume.last_scrub().mismatched_disks()) {
    const bool is_decided = result.has_majority() && is_rebuilt(volume, disk);
    if (!is_decided && std::ranges::count(result.mismatched_disks(), disk) == 0)
      result.add_mismatched_disks(disk);
  }
  result.set_has_majority(true);
}

}  // namespace

ReplicaScrubber::Scrub::Scrub(const NodeContext& context, const wire::VolumeInfo& info)
    : volume(info.id()),
      epoch(info.config().epoch()),
      snapshot(context.runtime.generate_random() | 1),
      opener(context, snapshot, {volume}, WorkClass::kScrub) {
  for (const wire::Member& member : info.config().members()) {
    if (member.is_in_sync()) copies[member.disk()].progress_time = context.runtime.now();
  }
}

ReplicaScrubber::ReplicaScrubber(const NodeContext& context, Duration interval,
                                 OutvotedOwnerListener listener)
    : context_(context),
      interval_(interval),
      listener_(std::move(listener)),
      start_seconds_(get_wall_seconds(context.runtime)) {}

// Each volume has a fixed offset in the interval, which spreads the work and survives a change of owner.
bool ReplicaScrubber::is_due(const wire::VolumeInfo& volume) const {
  const wire::ScrubResult& last = volume.last_scrub();
  // A comparison without the stale copies could clear the finding, or lose the majority.
  if (!last.mismatched_disks().empty() && has_absent_copy(context_.map, volume) && !has_rebuilt_copy(volume))
    return false;
  // The differing copy may have been replaced.
  if (!last.mismatched_disks().empty() && last.epoch() != volume.config().epoch()) return true;
  const uint64_t period = std::max<int64_t>(1, interval_ / 1s);
  const uint64_t offset = period * volume.id() / (context_.map.get_volumes().size() + 1);
  const uint64_t last_seconds = last.time_seconds() != 0 ? last.time_seconds() : start_seconds_;
  const uint64_t last_cycle = (last_seconds + offset) / period;
  const uint64_t cycle = (get_wall_seconds(context_.runtime) + offset) / period;
  // A result from the far future was taken with a wrong clock.
  return cycle > last_cycle || cycle + 1 < last_cycle;
}

void ReplicaScrubber::start_next_scrub() {
  const Time now = context_.runtime.now();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  const wire::VolumeInfo* oldest = nullptr;
  for (const auto& [id, volume] : context_.map.get_volumes()) {
    const wire::VolumeConfig& config = volume.config();
    if (context_.map.find_owner_node(id) != context_.node || retry_times_.contains(id) ||
        unrecorded_results_.contains(id) || !is_due(volume)) {
      continue;
    }
    const bool may_skip_log_only = has_rebuilt_copy(volume);
    // A rebuild comes first.
    const bool is_ready = volume.activated_epoch() == config.epoch() && config.members_size() >= 2 &&
                          std::ranges::all_of(config.members(), [&](const wire::Member& member) {
                            return member.is_in_sync() || (member.is_log_only() && may_skip_log_only);
                          });
    if (is_ready &&
        (oldest == nullptr || volume.last_scrub().time_seconds() < oldest->last_scrub().time_seconds()))
      oldest = &volume;
  }
  if (oldest != nullptr) {
    scrub_.emplace(context_, *oldest);
  } else {
    next_search_time_ = now + kSearchInterval;
  }
}

void ReplicaScrubber::tick() {
  const Time now = context_.runtime.now();
  copy_mismatches_to_children();
  send_verdicts();
  if (!scrub_) {
    if (now >= next_search_time_) start_next_scrub();
    return;
  }
  if (!advance_scrub()) {
    TWINSTORE_PROBE("scrub.abandon");
    retry_times_[scrub_->volume] = now + std::min(interval_ / 10, kMaxRetryDelay);
  } else if (std::ranges::all_of(scrub_->copies,
                                 [](const auto& entry) { return entry.second.next_key.empty(); })) {
    record_result();
  } else {
    return;
  }
  send_leases(0s);
  scrub_.reset();
}

bool ReplicaScrubber::advance_scrub() {
  const Time now = context_.runtime.now();
  if (context_.map.get_volume(scrub_->volume).config().epoch() != scrub_->epoch) return false;
  scrub_->opener.tick();
  const Result<bool> is_open = scrub_->opener.get_progress();
  if (!is_open) return false;
  if (*is_open && now >= scrub_->lease_renewal_time) {
    scrub_->lease_renewal_time = now + kLeaseRenewalInterval;
    send_leases(kInitialSnapshotLease);
  }
  for (auto& [disk, copy] : scrub_->copies) {
    if (copy.next_key.empty()) continue;
    if (now >= copy.progress_time + kProgressTimeout) return false;
    if (*is_open && now >= copy.send_time) request_page(disk, copy);
  }
  return true;
}

void ReplicaScrubber::request_page(DiskId disk, Copy& copy) {
  // A resent request keeps its id, so that a slow reply still counts.
  if (copy.call_id == 0) copy.call_id = context_.runtime.generate_random() | 1;
  copy.send_time = context_.runtime.now() + kResendTimeout;
  wire::PeerMessage message;
  // The copy must not take the previous scrub's result for this one's.
  message.set_required_revision(context_.map.get_revision());
  wire::ScanRead& read = *message.mutable_scan_read();
  read.set_volume(scrub_->volume);
  read.set_disk(disk);
  read.set_call_id(copy.call_id);
  read.set_snapshot_id(scrub_->snapshot);
  read.set_start_key(copy.next_key);
  read.set_end_key(std::string(kEndRecordKey));
  read.set_max_count(kPageRecordCount);
  read.set_max_bytes(kPageBytes);
  read.set_priority(static_cast<uint32_t>(WorkClass::kScrub));
  read.set_is_digest(true);
  context_.send_to_disk(disk, Lane::kData, std::move(message));
}

void ReplicaScrubber::handle_step_reply(const wire::SnapshotStepReply& reply) {
  if (scrub_ && reply.step().snapshot_id() == scrub_->snapshot) scrub_->opener.handle_reply(reply);
}

void ReplicaScrubber::handle_read_reply(const wire::ScanReadReply& reply) {
  std::erase_if(unconfirmed_verdicts_,
                [&](const Verdict& verdict) { return verdict.call_id == reply.call_id(); });
  if (!scrub_ || reply.call_id() == 0) return;
  const Time now = context_.runtime.now();
  for (auto& [disk, copy] : scrub_->copies) {
    if (copy.call_id != reply.call_id()) continue;
    if (reply.status() != wire::ScanReadReply::STATUS_OK) {
      // A member applies the snapshot's log entries after the owner does.
      copy.send_time = now + 5 * kTickInterval;
      return;
    }
    copy = {.next_key = reply.next_key(),
            .digest = copy.digest + reply.digest(),
            .send_time = now + Duration(1s) * static_cast<int64_t>(reply.digested_bytes()) /
                                   static_cast<int64_t>(kBytesPerSecond),
            .progress_time = now};
  }
}

void ReplicaScrubber::send_leases(Duration duration) {
  wire::PeerMessage message;
  wire::SnapshotLease& lease = *message.mutable_snapshot_lease();
  lease.set_snapshot_id(scrub_->snapshot);
  lease.set_scan_id(scrub_->snapshot);
  lease.set_duration_ms(duration / 1ms);
  for (const auto& [disk, copy] : scrub_->copies) context_.send_to_disk(disk, Lane::kData, message);
}

void ReplicaScrubber::record_result() {
  TWINSTORE_PROBE("scrub.finish");
  std::map<uint64_t, size_t> digest_counts;
  const wire::VolumeInfo& volume = context_.map.get_volume(scrub_->volume);
  size_t vote_count = 0;
  for (const auto& [disk, copy] : scrub_->copies) {
    // Together with a copy that was made from it before the verdict, it could cancel the majority.
    if (is_outvoted(volume, disk)) continue;
    ++digest_counts[copy.digest];
    ++vote_count;
  }
  wire::ScrubResult& result = unrecorded_results_[scrub_->volume];
  result.set_time_seconds(get_wall_seconds(context_.runtime));
  result.set_epoch(scrub_->epoch);
  for (const auto& [disk, copy] : scrub_->copies) {
    if (2 * digest_counts[copy.digest] > vote_count) {
      result.set_has_majority(true);
    } else {
      result.add_mismatched_disks(disk);
    }
  }
  if (has_rebuilt_copy(volume) && has_absent_copy(context_.map, volume)) retain_verdicts(volume, result);
  if (!result.has_majority()) return;
  for (const auto& [disk, copy] : scrub_->copies) {
    const bool has_passed = std::ranges::count(result.mismatched_disks(), disk) == 0;
    add_verdict(volume, disk, has_passed ? scrub_->snapshot : 0);
  }
}

void ReplicaScrubber::add_verdict(const wire::VolumeInfo& volume, DiskId disk, SnapshotId passed_snapshot) {
  if (passed_snapshot == 0 && disk == volume.config().owner()) return listener_(volume.id(), true);
  unconfirmed_verdicts_.push_back({.volume = volume.id(),
                                   .disk = disk,
                                   .call_id = context_.runtime.generate_random() | 1,
                                   .send_time = context_.runtime.now(),
                                   .expiry = context_.runtime.now() + kVerdictTimeout,
                                   .passed_snapshot = passed_snapshot});
}

// A child has a greater id than its parent, so the loop reaches the results that it adds.
void ReplicaScrubber::copy_mismatches_to_children() {
  const ClusterMap& map = context_.map;
  for (const auto& [parent, result] : unrecorded_results_) {
    if (result.mismatched_disks().empty()) continue;
    for (const VolumeId id : map.get_splits().get_children(parent)) {
      const wire::VolumeInfo* child = map.find_volume(id);
      if (child == nullptr || child->origin().epoch() <= result.epoch() ||
          child->last_scrub().epoch() > result.epoch() || is_same_scrub(child->last_scrub(), result) ||
          map.find_owner_node(id) != context_.node || !unrecorded_results_.try_emplace(id, result).second)
        continue;
      if (!result.has_majority()) continue;
      for (const DiskId disk : result.mismatched_disks()) add_verdict(*child, disk, 0);
    }
  }
}

void ReplicaScrubber::send_verdicts() {
  const Time now = context_.runtime.now();
  std::erase_if(unconfirmed_verdicts_,
                [&](const Verdict& verdict) { return !unrecorded_results_.contains(verdict.volume); });
  for (Verdict& verdict : unconfirmed_verdicts_) {
    if (now < verdict.send_time) continue;
    verdict.send_time = now + kResendTimeout;
    wire::PeerMessage message;
    // The next scrub result that the copy's node applies is then this one or a later one.
    message.set_required_revision(context_.map.get_revision());
    wire::ScanRead& read = *message.mutable_scan_read();
    read.set_volume(verdict.volume);
    read.set_disk(verdict.disk);
    read.set_call_id(verdict.call_id);
    read.set_is_outvoted(verdict.passed_snapshot == 0);
    read.set_passed_snapshot_id(verdict.passed_snapshot);
    context_.send_to_disk(verdict.disk, Lane::kData, std::move(message));
  }
}

void ReplicaScrubber::fill_heartbeat(wire::Heartbeat& heartbeat) const {
  for (const Verdict& verdict : unconfirmed_verdicts_) {
    if (verdict.passed_snapshot == 0)
      heartbeat.add_outvoted_nodes(context_.map.get_disk(verdict.disk).node());
  }
}

void ReplicaScrubber::fill_report(wire::NodeReport& report) {
  const ClusterMap& map = context_.map;
  copy_mismatches_to_children();
  std::erase_if(unrecorded_results_, [&](const auto& entry) {
    const auto& [volume, result] = entry;
    // A new owner finds the volume still due.
    const bool is_obsolete = map.find_owner_node(volume) != context_.node ||
                             is_same_scrub(result, map.get_volume(volume).last_scrub());
    if (is_obsolete) listener_(volume, false);
    return is_obsolete;
  });
  for (const auto& [id, result] : unrecorded_results_) {
    // An unreachable copy must not hide the finding.
    const auto is_awaited = [this, volume = id](const Verdict& verdict) {
      return verdict.volume == volume && verdict.passed_snapshot == 0 &&
             context_.runtime.now() < verdict.expiry;
    };
    if (std::ranges::any_of(unconfirmed_verdicts_, is_awaited)) continue;
    const auto existing = std::ranges::find(*report.mutable_volumes(), id, &wire::VolumeReport::id);
    const bool is_new = existing == report.mutable_volumes()->end();
    wire::VolumeReport& volume = is_new ? *report.add_volumes() : *existing;
    if (is_new) {
      volume.set_id(id);
      volume.set_epoch(map.get_volume(id).config().epoch());
    }
    *volume.mutable_scrub() = result;
  }
}

}  // namespace twinstore
