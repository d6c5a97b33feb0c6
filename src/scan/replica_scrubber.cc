#include "scan/replica_scrubber.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

#include "cluster/outvoted_copy.h"
#include "cluster/timestamp_samples.h"
#include "common/check.h"
#include "transaction/foreign_cell_purger.h"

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
// A rolling upgrade interrupts fork checks, and its older nodes do not answer them.
constexpr Duration kForkCheckRetryDelay = 20s;

uint64_t get_wall_seconds(const Runtime& runtime) { return runtime.get_wall_micros() / 1'000'000; }

// Each copy drops expired outcomes at its own time, so a scrub omits those of the retention's oldest quarter.
Timestamp get_min_outcome_version(const NodeContext& context) {
  const auto& samples = context.map.get_settings().timestamp_samples();
  // A forced recovery may have brought back outdated samples. A wrong clock only omits more outcomes.
  const uint64_t max_age_micros =
      std::max(samples.size(), kDaySampleCount) * kTimestampSampleInterval * 3 / 4 / 1us;
  const uint64_t wall_micros = context.runtime.get_wall_micros();
  return std::max({Timestamp{1}, wall_micros - std::min(wall_micros, max_age_micros),
                   samples.empty() ? 0 : samples[samples.size() / 4]});
}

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

// A rebuilt copy that was not empty is usable only after a scrub, so absent copies do not defer that scrub.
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
    if (!is_decided && is_misforked(volume, disk) && std::ranges::count(result.misforked_disks(), disk) == 0)
      result.add_misforked_disks(disk);
  }
  result.set_has_majority(true);
}

// Whether the last scrub of `volume` lacked a copy that is in sync now.
bool has_skipped_copy(const wire::VolumeInfo& volume) {
  return std::ranges::any_of(volume.last_scrub().absent_disks(), [&](DiskId disk) {
    const wire::Member* member = find_member(volume.config(), disk);
    return member != nullptr && member->is_in_sync();
  });
}

// Whether `volume` is a split's child with a member that no fork check has covered, or whose disk was damaged
// since.
bool needs_fork_check(const ClusterMap& map, const wire::VolumeInfo& volume) {
  const wire::ScrubResult& last = volume.last_scrub();
  const auto is_unchecked = [&](const wire::Member& member) {
    return last.fork_check_revision() == 0 ||
           (member.is_in_sync() &&
            map.get_disk(member.disk()).trusted_since_revision() > last.fork_check_revision());
  };
  return volume.has_origin() &&
         (has_skipped_copy(volume) || std::ranges::any_of(volume.config().members(), is_unchecked));
}

// A comparison without the stale copies could clear the finding, or lose the majority.
bool is_deferred(const ClusterMap& map, const wire::VolumeInfo& volume) {
  return !volume.last_scrub().mismatched_disks().empty() && has_absent_copy(map, volume) &&
         !has_rebuilt_copy(volume);
}

}  // namespace

ReplicaScrubber::Scrub::Scrub(const NodeContext& context, const wire::VolumeInfo& info)
    : volume(info.id()),
      epoch(info.config().epoch()),
      snapshot(context.runtime.generate_random() | 1),
      min_outcome_version(get_min_outcome_version(context)),
      opener(context, snapshot, {volume}, WorkClass::kScrub) {
  for (const wire::Member& member : info.config().members()) {
    if (member.is_in_sync()) copies[member.disk()].progress_time = context.runtime.now();
  }
}

ReplicaScrubber::ReplicaScrubber(const NodeContext& context, Duration interval, UnrecordedScrubs& results,
                                 const std::set<VolumeId>& owned_volumes, OwnerFinder find_owner)
    : context_(context),
      interval_(interval),
      results_(results),
      owned_volumes_(owned_volumes),
      find_owner_(std::move(find_owner)),
      start_seconds_(get_wall_seconds(context.runtime)) {}

// Each volume has a fixed offset in the interval, which spreads the work and survives a change of owner.
bool ReplicaScrubber::is_due(const wire::VolumeInfo& volume) const {
  const wire::ScrubResult& last = volume.last_scrub();
  // The differing copy may have been replaced.
  if (!last.mismatched_disks().empty() && last.epoch() != volume.config().epoch()) return true;
  if (has_skipped_copy(volume)) return true;
  const uint64_t period = std::max<int64_t>(1, interval_ / 1s);
  const uint64_t offset = period * volume.id() / (context_.map.get_volumes().size() + 1);
  // A volume's first scrub stays due if its owner restarts.
  const uint64_t creation_seconds = context_.map.get_settings().creation_micros() / 1'000'000;
  const uint64_t first_seconds =
      creation_seconds == 0 ? start_seconds_ : std::min(start_seconds_, creation_seconds);
  const uint64_t last_seconds = last.time_seconds() != 0 ? last.time_seconds() : first_seconds;
  const uint64_t last_cycle = (last_seconds + offset) / period;
  const uint64_t cycle = (get_wall_seconds(context_.runtime) + offset) / period;
  // A result from the far future was taken with a wrong clock.
  return cycle > last_cycle || cycle + 1 < last_cycle;
}

bool ReplicaScrubber::can_check_fork(const wire::VolumeInfo& volume) const {
  const OwnerContext* owner = volume.has_origin() ? find_owner_(volume.id()) : nullptr;
  return owner != nullptr &&
         is_purge_finished(owner->state.get_purge_progress(), context_.map.get_key_share(volume.id()));
}

void ReplicaScrubber::start_next_scrub() {
  const Time now = context_.runtime.now();
  std::erase_if(retry_times_, [&](const auto& entry) { return entry.second <= now; });
  const wire::VolumeInfo* oldest = nullptr;
  for (const VolumeId id : owned_volumes_) {
    const wire::VolumeInfo& volume = context_.map.get_volume(id);
    const wire::VolumeConfig& config = volume.config();
    if (is_commit_log(id) || retry_times_.contains(id) || results_.has_result(id) ||
        is_deferred(context_.map, volume) ||
        !(is_due(volume) || (needs_fork_check(context_.map, volume) && can_check_fork(volume)))) {
      continue;
    }
    // Three copies can outvote one, as a scrub that was lost with its owner may have.
    const bool may_skip_log_only =
        has_rebuilt_copy(volume) || std::ranges::count_if(config.members(), &wire::Member::is_in_sync) >= 3;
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
    scrub_->checks_fork = can_check_fork(*oldest);
    scrub_->is_due = is_due(*oldest);
  } else {
    next_search_time_ = now + kSearchInterval;
  }
}

void ReplicaScrubber::tick() {
  const Time now = context_.runtime.now();
  results_.send_verdicts();
  if (!scrub_) {
    if (now >= next_search_time_) start_next_scrub();
    return;
  }
  if (!advance_scrub()) {
    TWINSTORE_PROBE("scrub.abandon");
    retry_times_[scrub_->volume] =
        now + std::min(interval_ / 10, scrub_->is_due ? kMaxRetryDelay : kForkCheckRetryDelay);
  } else if (!scrub_->checks_fork && !scrub_->is_due) {
    retry_times_[scrub_->volume] = now + kForkCheckRetryDelay;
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
  if (context_.map.get_volume(scrub_->volume).config().epoch() != scrub_->epoch ||
      results_.has_result(scrub_->volume))
    return false;
  scrub_->opener.tick();
  const Result<bool> is_open = scrub_->opener.get_progress();
  if (!is_open) return false;
  if (*is_open && now >= scrub_->lease_renewal_time) {
    if (scrub_->lease_renewal_time == Time{})
      spdlog::info("comparing the copies of volume {}", scrub_->volume);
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
  read.set_end_key(std::string(copy.is_at_outcomes() ? kFirstRecordKey : kEndRecordKey));
  read.set_max_count(kPageRecordCount);
  read.set_max_bytes(kPageBytes);
  read.set_priority(static_cast<uint32_t>(WorkClass::kScrub));
  read.set_is_digest(true);
  if (copy.is_at_outcomes()) {
    read.set_min_digested_version(scrub_->min_outcome_version);
    // A split purges no outcomes.
    *read.mutable_share() = context_.map.get_key_share(scrub_->volume);
  } else if (scrub_->checks_fork) {
    *read.mutable_checked_share() = context_.map.get_key_share(scrub_->volume);
  }
  context_.send_to_disk(disk, Lane::kData, std::move(message));
}

void ReplicaScrubber::handle_step_reply(const wire::SnapshotStepReply& reply) {
  if (scrub_ && reply.step().snapshot_id() == scrub_->snapshot) scrub_->opener.handle_reply(reply);
}

void ReplicaScrubber::handle_read_reply(const wire::ScanReadReply& reply) {
  results_.handle_reply(reply);
  if (!scrub_ || reply.call_id() == 0) return;
  const Time now = context_.runtime.now();
  for (auto& [disk, copy] : scrub_->copies) {
    if (copy.call_id != reply.call_id()) continue;
    if (reply.status() != wire::ScanReadReply::STATUS_OK) {
      // A member applies the snapshot's log entries after the owner does.
      copy.send_time = now + 5 * kTickInterval;
      return;
    }
    if (copy.is_at_outcomes()) {
      scrub_->compares_outcomes &= reply.has_all_digested_versions();
      copy.outcome_digest += reply.digest();
      copy.next_key =
          reply.next_key().empty() || !scrub_->compares_outcomes ? kFirstRecordKey : reply.next_key();
    } else {
      scrub_->checks_fork &= reply.has_has_foreign_record();
      copy.digest += reply.digest();
      copy.has_foreign_record |= reply.has_foreign_record();
      copy.next_key = reply.next_key();
    }
    copy.call_id = 0;
    copy.send_time = now + Duration(1s) * static_cast<int64_t>(reply.digested_bytes()) /
                               static_cast<int64_t>(kBytesPerSecond);
    copy.progress_time = now;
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

std::vector<DiskId> ReplicaScrubber::select_voters(wire::ScrubResult& result) const {
  const wire::VolumeInfo& volume = context_.map.get_volume(scrub_->volume);
  std::vector<DiskId> voters;
  std::vector<DiskId> misforked;
  for (const auto& [disk, copy] : scrub_->copies)
    (scrub_->checks_fork && copy.has_foreign_record ? misforked : voters).push_back(disk);
  if (voters.empty()) {
    // A salvage may have skipped entries of the purge.
    result.set_are_all_misforked(volume.salvage_epoch() < volume.origin().epoch());
    std::swap(voters, misforked);
  }
  result.mutable_misforked_disks()->Assign(misforked.begin(), misforked.end());
  // Together with a copy that was made from it before the verdict, an outvoted copy could cancel the
  // majority. But misforked copies may have been the majority that outvoted all others.
  const auto is_outvoted_disk = [&](DiskId disk) { return is_outvoted(volume, disk); };
  if (misforked.empty() || !std::ranges::all_of(voters, is_outvoted_disk))
    std::erase_if(voters, is_outvoted_disk);
  return voters;
}

void ReplicaScrubber::record_result() {
  TWINSTORE_PROBE("scrub.finish");
  const wire::VolumeInfo& volume = context_.map.get_volume(scrub_->volume);
  wire::UnrecordedScrub scrub;
  *scrub.mutable_previous() = volume.last_scrub();
  wire::ScrubResult& result = *scrub.mutable_result();
  result.set_time_seconds(get_wall_seconds(context_.runtime));
  result.set_epoch(scrub_->epoch);
  result.set_sequence(volume.last_scrub().sequence() + 1);
  if (scrub_->checks_fork) result.set_fork_check_revision(volume.config().revision());
  for (const DiskId disk : get_copy_disks(volume)) {
    if (!scrub_->copies.contains(disk)) result.add_absent_disks(disk);
  }
  const std::vector<DiskId> voters = select_voters(result);
  const auto get_digest = [this](const Copy& copy) {
    return copy.digest + (scrub_->compares_outcomes ? copy.outcome_digest : 0);
  };
  std::map<uint64_t, size_t> digest_counts;
  for (const DiskId disk : voters) ++digest_counts[get_digest(scrub_->copies.at(disk))];
  for (const auto& [disk, copy] : scrub_->copies) {
    if (2 * digest_counts[get_digest(copy)] > voters.size()) {
      result.set_has_majority(true);
    } else {
      result.add_mismatched_disks(disk);
    }
  }
  if (has_rebuilt_copy(volume) && has_absent_copy(context_.map, volume)) retain_verdicts(volume, result);
  if (!result.mismatched_disks().empty()) {
    spdlog::error("the copies of volume {} differ on disks {}", scrub_->volume,
                  fmt::join(result.mismatched_disks(), ", "));
  }
  results_.add_result(scrub_->volume, scrub, scrub_->snapshot);
}

}  // namespace twinstore
