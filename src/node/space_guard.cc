#include "node/space_guard.h"

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"
#include "transaction/outcome_location.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr uint32_t kRetryAfterMs = 10'000;
// By then a commit's volumes have logged it, and a heartbeat of each of their disks has arrived.
constexpr Duration kSettleTime = 300ms;
// A compaction or a burst of other nodes takes room for less than this. Only a longer lack makes a disk full.
constexpr Duration kPeakPeriod = 2s;
// A volume stores a write in its log and in its cells. A commit log stores it in its log, and in its old and
// its new header.
constexpr uint64_t kVolumeCopyCount = 2;
constexpr uint64_t kCommitLogCopyCount = 3;
// A version, and the sizes and checksums in a log entry and a table.
constexpr uint64_t kMutationOverheadBytes = 32;
constexpr uint64_t kOutcomeOverheadBytes = 128;

tl::unexpected<Error> make_refusal(std::string message) {
  return tl::unexpected(Error{.code = ErrorCode::kResourceExhausted,
                              .message = std::move(message),
                              .retry_after_ms = kRetryAfterMs,
                              .is_disk_full = true});
}

tl::unexpected<Error> make_full_log_refusal(VolumeId volume) {
  return make_refusal(
      fmt::format("volume {} has one full copy, and no disk has room for more of its log; "
                  "restore the missing disks or add disks",
                  volume));
}

}  // namespace

void SpaceGuard::apply_map(const wire::MapUpdate& update) {
  full_volumes_.apply_update(update);
  is_any_full_ =
      std::ranges::any_of(map_.get_disks(), [](const auto& entry) { return entry.second.is_full(); }) ||
      !full_volumes_.get_volumes().empty();
  // A node without its own log forwards its commits to any other.
  const auto is_local = [this](const auto& entry) {
    const DiskId owner = entry.second.config().owner();
    return entry.second.home_node() == node_ && owner != 0 && map_.get_disk(owner).node() == node_;
  };
  const bool has_local_log = std::ranges::any_of(map_.get_commit_logs(), is_local);
  log_disks_.clear();
  for (const auto& entry : map_.get_commit_logs()) {
    if (has_local_log && !is_local(entry)) continue;
    for (const wire::Member& member : entry.second.config().members()) log_disks_.insert(member.disk());
  }
}

void SpaceGuard::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  std::vector<DiskId>& disks = announced_disks_[sender];
  for (const DiskId disk : disks) {
    if (std::ranges::count(heartbeat.disk_rooms(), disk, &wire::Heartbeat::DiskRoom::disk) > 0) continue;
    // The disk may have moved to another node.
    if (const auto account = accounts_.find(disk);
        account != accounts_.end() && account->second.node == sender)
      accounts_.erase(account);
  }
  disks.clear();
  for (const wire::Heartbeat::DiskRoom& room : heartbeat.disk_rooms()) {
    disks.push_back(room.disk());
    const Time now = runtime_.now();
    Account& account = accounts_[room.disk()];
    account.node = sender;
    account.room = room;
    for (auto& ended = account.ended_charges; !ended.empty() && ended.front().first + kSettleTime <= now;
         ended.pop_front())
      account.pending_bytes -= std::min(account.pending_bytes, ended.front().second);
    auto& [peak, former_peak] = account.peak_rooms;
    if (now >= account.period_end) {
      former_peak = std::exchange(peak, room);
      account.period_end = now + kPeakPeriod;
    }
    peak.set_growth_bytes(std::max(peak.growth_bytes(), room.growth_bytes()));
    peak.set_deletion_bytes(std::max(peak.deletion_bytes(), room.deletion_bytes()));
  }
}

Result<> SpaceGuard::reserve_space(const RequestContext& caller, const v1::CommitRequest& request,
                                   Completion<v1::CommitResponse>& done) {
  if (Result<> allowed = check_map(caller, request);
      !allowed || accounts_.empty() || request.mutations().empty())
    return allowed;
  Reservation reservation = compute_charges(request);
  for (const Charge& charge : reservation) {
    if (Result<> fits = check_room(charge); !fits) return fits;
  }
  for (const Charge& charge : reservation) accounts_.at(charge.disk).pending_bytes += charge.bytes;
  done = [this, reservation = std::move(reservation),
          done = std::move(done)](Result<v1::CommitResponse> result) {
    release_space(reservation);
    done(std::move(result));
  };
  return {};
}

void SpaceGuard::release_space(const Reservation& reservation) {
  for (const Charge& charge : reservation) {
    if (const auto account = accounts_.find(charge.disk); account != accounts_.end())
      account->second.ended_charges.emplace_back(runtime_.now(), charge.bytes);
  }
}

SpaceGuard::Reservation SpaceGuard::compute_charges(const v1::CommitRequest& request) const {
  Reservation charges;
  const auto charge_disk = [&](DiskId disk, uint64_t bytes, bool is_growth) {
    if (!accounts_.contains(disk)) return;
    auto* charge = std::ranges::find(charges, disk, &Charge::disk);
    if (charge == charges.end()) charge = &charges.emplace_back(Charge{.disk = disk});
    charge->bytes += bytes;
    charge->growth_bytes += is_growth ? bytes : 0;
  };
  const auto charge_volume = [&](VolumeId id, uint64_t bytes, bool is_growth) {
    const wire::VolumeInfo* volume = map_.find_volume(id);
    if (volume == nullptr) return;
    for (const wire::Member& member : volume->config().members())
      charge_disk(member.disk(), bytes, is_growth);
  };
  uint64_t record_bytes = 0;
  uint64_t outcome_bytes = kOutcomeOverheadBytes + request.transaction_id().size();
  for (const v1::Mutation& mutation : request.mutations()) {
    const uint64_t bytes = kMutationOverheadBytes + mutation.ByteSizeLong();
    // The volume's log and cells share a staged value, and the commit log has only a reference.
    const bool is_staged = mutation.put().ByteSizeLong() >= min_staged_bytes_;
    charge_volume(map_.find_key_volume(mutation.key()), (is_staged ? 1 : kVolumeCopyCount) * bytes,
                  !mutation.has_delete_());
    record_bytes += is_staged ? kMutationOverheadBytes + mutation.key().size() : bytes;
    outcome_bytes += mutation.key().size();
  }
  const std::string name = request.outcome_key().empty()
                               ? fmt::format("{}/", get_keyspace_name(request.mutations(0).key()))
                               : request.outcome_key();
  charge_volume(find_outcome_volume(map_, make_name_cell(request.transaction_id(), name)),
                kVolumeCopyCount * outcome_bytes, false);
  for (const DiskId disk : log_disks_)
    charge_disk(disk, kCommitLogCopyCount * (record_bytes + outcome_bytes), false);
  return charges;
}

Result<> SpaceGuard::check_room(const Charge& charge) const {
  const Account& account = accounts_.at(charge.disk);
  const uint64_t node_count = map_.get_nodes().size();
  const auto fits = [&](const wire::Heartbeat::DiskRoom& room, uint64_t pending_bytes) {
    return pending_bytes + charge.bytes <= room.deletion_bytes() / node_count &&
           (charge.growth_bytes == 0 ||
            pending_bytes + charge.growth_bytes <= room.growth_bytes() / node_count);
  };
  if (fits(account.room, account.pending_bytes)) return {};
  const std::string& name = map_.get_disk(charge.disk).name();
  if (std::ranges::none_of(account.peak_rooms, [&](const auto& room) { return fits(room, 0); })) {
    return make_refusal(
        fmt::format("disk {} is full: it has no room for the {} bytes that this commit would write; delete "
                    "records in small "
                    "transactions, or add disks",
                    name, charge.bytes));
  }
  TWINSTORE_PROBE("node.refuse_commit_for_reserved_space");
  return tl::unexpected(
      Error{.code = ErrorCode::kResourceExhausted,
            .message = fmt::format("busy: other writes have reserved the free space of disk {}", name),
            .retry_after_ms = kSettleTime / 1ms});
}

Result<> SpaceGuard::check_map(const RequestContext& caller, const v1::CommitRequest& request) const {
  if (!is_any_full_ || std::ranges::all_of(request.mutations(), &v1::Mutation::has_delete_)) return {};
  for (const v1::Mutation& mutation : request.mutations()) {
    const wire::VolumeInfo* volume = map_.find_volume(map_.find_key_volume(mutation.key()));
    if (volume == nullptr || mutation.has_delete_()) continue;
    if (volume->size() == wire::VOLUME_SIZE_FULL) {
      return make_refusal(
          fmt::format("volume {}, which holds the key {:?}, is too large for its disks; split its keyspace, "
                      "spread the records over more tags, or delete some",
                      volume->id(), mutation.key()));
    }
    if (volume->size() >= wire::VOLUME_SIZE_LOG_FULL) return make_full_log_refusal(volume->id());
    for (const wire::Member& member : volume->config().members()) {
      const wire::DiskInfo& disk = map_.get_disk(member.disk());
      if (disk.is_full())
        return make_refusal(fmt::format("disk {} of volume {} is full; delete records or add disks",
                                        disk.name(), volume->id()));
    }
  }
  for (const std::string& name : list_transaction_names(caller, request)) {
    const wire::VolumeInfo* volume =
        map_.find_volume(find_outcome_volume(map_, make_name_cell(request.transaction_id(), name)));
    if (volume != nullptr && volume->size() == wire::VOLUME_SIZE_LOG_EXHAUSTED)
      return make_full_log_refusal(volume->id());
  }
  return {};
}

}  // namespace twinstore
