#include "scan/snapshot_reader.h"

#include <algorithm>

#include "common/check.h"
#include "common/request_trace.h"
#include "scan/owner_scan_round.h"
#include "transaction/owner_call.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

constexpr Duration kReadTimeout = 1s;
// A copy may not have applied the pin when it was first asked.
constexpr size_t kMissingRepliesPerCopy = 2;

Lane get_lane(const wire::ScanRead& read) {
  return choose_bulk_lane(static_cast<WorkClass>(read.priority()));
}

tl::unexpected<Error> make_lost_snapshot_error(VolumeId volume) {
  return make_error(ErrorCode::kAborted,
                    "the scan's snapshot has expired, or volume {} has lost it; start the scan again",
                    volume);
}

}  // namespace

SnapshotReader::SnapshotReader(const NodeContext& context, const SnapshotAddress& address,
                               const ScanPlan& plan)
    : context_(context),
      snapshot_(address.snapshot),
      owner_instance_(address.owner_instance),
      map_revision_(address.map_revision),
      owners_(address.owners),
      next_call_id_(uint64_t{address.cursor_id} << 32) {
  sources_.reserve(plan.volumes.size());
  for (const VolumeId volume : plan.volumes)
    sources_.push_back(
        {.volume = volume, .share = context.map.get_key_share(volume, plan.get_last_volume())});
}

void SnapshotReader::set_request(const RequestContext& request) {
  office_hash_ = hash_office(request.trace);
  timeout_ = request.deadline - context_.runtime.now();
}

void SnapshotReader::start_read(size_t source_index, std::optional<int> record_index, wire::ScanRead read) {
  read.set_volume(sources_[source_index].volume);
  if (const wire::KeyShare& share = sources_[source_index].share; share.split_count() != 0)
    *read.mutable_share() = share;
  read.set_call_id(++next_call_id_);
  read.set_snapshot_id(snapshot_);
  read.set_priority(static_cast<uint32_t>(priority_));
  send_call(calls_[next_call_id_] = {source_index, record_index, std::move(read)});
}

std::vector<DiskId> SnapshotReader::get_candidates(VolumeId volume) const {
  const ClusterMap& map = context_.map;
  const wire::VolumeConfig& config = map.get_volume(volume).config();
  std::vector<std::pair<std::tuple<bool, bool, bool, bool>, DiskId>> ranked;
  for (const wire::Member& member : config.members()) {
    const DiskId disk = member.disk();
    ranked.push_back(
        {{context_.leases.get_unreachable_duration(map.get_disk(disk).node()) > 0ns, !member.is_in_sync(),
          map.get_disk_site(disk) != map.get_node(context_.node).site(), disk == config.owner()},
         disk});
  }
  std::ranges::sort(ranked);
  std::vector<DiskId> disks;
  disks.reserve(ranked.size());
  for (const auto& [rank, disk] : ranked) disks.push_back(disk);
  return disks;
}

size_t SnapshotReader::count_reachable_copies(VolumeId volume) const {
  return std::ranges::count_if(get_candidates(volume), [&](DiskId disk) {
    return context_.leases.get_unreachable_duration(context_.map.get_disk(disk).node()) == 0ns;
  });
}

OwnerHistory::NodeList SnapshotReader::select_owner_nodes(const Call& call) {
  // Only the owner can open a snapshot.
  OwnerHistory::NodeList nodes = owners_.list_snapshot_nodes(
      call.read.volume(), owner_instance_ == 0 ? context_.map.get_revision() : map_revision_);
  nodes.erase(
      std::ranges::remove_if(nodes, [&](NodeId node) { return call.missing_nodes.contains(node); }).begin(),
      nodes.end());
  if (status_ && nodes.empty()) status_ = make_lost_snapshot_error(call.read.volume());
  return nodes;
}

void SnapshotReader::send_owner_reads() {
  if (unsent_call_ids_.empty()) return;
  wire::OwnerScanRequest header;
  header.set_kind(wire::OwnerScanRequest::KIND_READ);
  header.set_snapshot_id(snapshot_);
  header.set_instance(owner_instance_.value_or(0));
  header.set_is_background(priority_ != WorkClass::kCounter || sources_.size() > 1);
  OwnerScanRound round(context_, std::move(header));
  const Time resend_time = context_.runtime.now() + (sources_.size() == 1 ? kOwnerScanTimeout : kReadTimeout);
  for (const uint64_t call_id : std::exchange(unsent_call_ids_, {})) {
    Call& call = calls_.at(call_id);
    call.resend_time = resend_time;
    if (status_) status_ = check_volume_available(context_, call.read.volume(), false);
    for (const NodeId node : select_owner_nodes(call)) round.add_read(node, call.read);
  }
  if (status_) round.send_requests();
}

void SnapshotReader::send_call(Call& call) {
  // A read ahead may outlast its page.
  LinkScheduler::set_caller(call.read, office_hash_, timeout_);
  if (owner_instance_) return unsent_call_ids_.push_back(call.read.call_id());
  const Source& source = sources_[call.source_index];
  const std::vector<DiskId> candidates = get_candidates(source.volume);
  call.resend_time = context_.runtime.now() + kReadTimeout;
  if (candidates.empty()) return;
  call.read.set_disk(candidates[source.copy_index % candidates.size()]);
  call.asked_disks[context_.map.get_disk(call.read.disk()).node()] = call.read.disk();
  wire::PeerMessage message;
  *message.mutable_scan_read() = call.read;
  context_.send_to_disk(call.read.disk(), get_lane(call.read), std::move(message));
}

void SnapshotReader::handle_owner_reply(NodeId sender, wire::OwnerScanReply& reply) {
  if (status_ && reply.is_busy() && owner_instance_ == 0)
    status_ = make_scan_busy_error("the volume's owner has too many scan reads or replies queued");
  exceeds_memory_limit_ |= reply.exceeds_memory_limit();
  for (wire::ScanReadReply& read_reply : *reply.mutable_reads()) {
    if (read_reply.status() != wire::ScanReadReply::STATUS_MISSING) {
      apply_reply(read_reply);
    } else if (const auto entry = calls_.find(read_reply.call_id()); entry != calls_.end()) {
      entry->second.missing_nodes.insert(sender);
      select_owner_nodes(entry->second);
    }
  }
  send_owner_reads();
}

void SnapshotReader::handle_reply(NodeId sender, wire::ScanReadReply& reply) {
  const auto entry = calls_.find(reply.call_id());
  if (entry != calls_.end() && reply.status() == wire::ScanReadReply::STATUS_MISSING) {
    Call& call = entry->second;
    ++call.missing_count;
    if (const auto asked = call.asked_disks.find(sender); asked != call.asked_disks.end())
      ++sources_[call.source_index].missing_counts[asked->second];
  }
  apply_reply(reply);
}

void SnapshotReader::apply_reply(wire::ScanReadReply& reply) {
  const auto entry = calls_.find(reply.call_id());
  if (!status_ || entry == calls_.end()) return;
  if (reply.status() != wire::ScanReadReply::STATUS_OK) return handle_refusal(entry->second, reply.status());
  if (owner_instance_ == 0) owner_instance_ = reply.instance();
  const Call call = std::move(calls_.extract(entry).mapped());
  sources_[call.source_index].missing_counts.clear();
  handle_records(call, reply);
}

// A working copy that has not refused may be reading or sending the page.
bool SnapshotReader::is_snapshot_missing(const Call& call) const {
  const Source& source = sources_[call.source_index];
  const std::vector<DiskId> candidates = get_candidates(source.volume);
  const auto may_send_page = [&](DiskId disk) {
    const wire::DiskInfo& info = context_.map.get_disk(disk);
    const auto count = source.missing_counts.find(disk);
    return info.state() == wire::DISK_STATE_UP &&
           context_.leases.get_unreachable_duration(info.node()) == 0ns &&
           (count == source.missing_counts.end() || count->second < kMissingRepliesPerCopy);
  };
  return call.missing_count >= kMissingRepliesPerCopy * candidates.size() &&
         std::ranges::none_of(candidates, may_send_page);
}

void SnapshotReader::handle_refusal(Call& call, wire::ScanReadReply::Status status) {
  const Source& source = sources_[call.source_index];
  TWINSTORE_PROBE("scan.try_another_copy");
  if (status == wire::ScanReadReply::STATUS_MISSING && is_snapshot_missing(call))
    status_ = make_lost_snapshot_error(source.volume);
  // Another copy's snapshot may have a value that was overwritten before it could be repaired.
  if (status == wire::ScanReadReply::STATUS_DAMAGED &&
      (owner_instance_ || call.failure_count + 1 >= count_reachable_copies(source.volume)))
    status_ = make_damaged_value_error(call.read.start_key());
  call.resend_time = {};
}

bool SnapshotReader::should_await_reply(const Call& call) const {
  const bool is_refused = call.resend_time == Time{};
  if (owner_instance_ || is_refused) return false;
  const std::vector<DiskId> candidates = get_candidates(call.read.volume());
  const size_t next_index = sources_[call.source_index].copy_index + 1;
  return !candidates.empty() &&
         context_.should_await_bulk_reply(call.read.disk(), candidates[next_index % candidates.size()],
                                          get_lane(call.read));
}

void SnapshotReader::tick() {
  const Time now = context_.runtime.now();
  for (auto& [id, call] : calls_) {
    if (!status_ || now < call.resend_time || should_await_reply(call)) continue;
    ++call.failure_count;
    // Another node may reach the other copies, so the client must not wait for this one.
    if (!owner_instance_ && call.failure_count >= count_reachable_copies(call.read.volume()))
      status_ = check_volume_available(context_, call.read.volume(), false);
    if (!status_) return;
    ++sources_[call.source_index].copy_index;
    send_call(call);
  }
  send_owner_reads();
}

}  // namespace twinstore
