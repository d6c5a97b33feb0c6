#include "scan/owner_scan_server.h"

#include "common/check.h"
#include "transaction/owner_call.h"

namespace twinstore {
namespace {

using Request = wire::OwnerScanRequest;

constexpr int kSlicePartCount = 16;
// Coordinators limit their scans, so only repeated requests can queue this many. New scans are then refused.
// As many again are reserved for counters.
constexpr size_t kMaxQueuedRoundCount = 256;

// Of counters' scans of several volumes, on one disk: about one scan of a large keyspace. More would delay
// the counters' other reads, and so have batch priority.
constexpr int kMaxCounterReadCount = 8;

// Of the copies of recent writes in this node's snapshots. Beyond it, a scan whose snapshot has more than
// kSmallCopyBytes of them continues on a replicated snapshot, which follows those writes in the log.
constexpr size_t kMaxCopiedBytes = size_t{64} << 20;
constexpr size_t kSmallCopyBytes = size_t{4} << 10;

// A cursor's call ids are unique across its volumes.
InFlightMessages::Id make_reply_id(NodeId sender, uint64_t call_id) {
  return {.receiver = sender, .kind = wire::PeerMessage::kOwnerScanReply, .call_id = call_id};
}

// Gives the snapshot to the owner's copy, and its instance to `done`.
OwnerSnapshotSet::OpenCallback make_open_callback(OwnerContext& owner, SnapshotId id,
                                                  std::function<void(uint64_t)> done) {
  return [&owner, id, done = std::move(done)](OpenOwnerSnapshots::Snapshot snapshot) {
    const uint64_t instance = snapshot.instance;
    owner.state.get_owner_snapshots().add_snapshot(id, std::move(snapshot), owner.node.runtime.now());
    done(instance);
  };
}

}  // namespace

void OwnerScanServer::handle_request(NodeId sender, wire::OwnerScanRequest request) {
  const auto round = std::make_shared<Round>(Round{.sender = sender, .request = std::move(request)});
  round->part_count = round->request.volumes_size() + round->request.reads_size();
  for (wire::ScanRead& read : *round->request.mutable_reads()) {
    round->caller_priority = static_cast<WorkClass>(read.priority());
    // The reads of many volumes would fill the disks' queues for counters.
    if (round->request.is_background())
      read.set_priority(static_cast<uint32_t>(std::max(round->caller_priority, WorkClass::kBatch)));
  }
  if (!round->request.is_background()) {
    while (round->started_count < round->part_count) start_next_part(round);
  } else if (round->request.kind() == Request::KIND_PIN &&
             background_rounds_.size() >= (round->request.is_for_counter() ? 2 : 1) * kMaxQueuedRoundCount) {
    round->reply.set_is_busy(true);
    send_reply(*round);
  } else if (round->part_count > 0) {
    if (background_rounds_.empty()) schedule_slice();
    background_rounds_.push_back(round);
  }
}

void OwnerScanServer::schedule_slice() {
  context_.runtime.post_background(WorkClass::kBatch, lifetime_.bind([this] { run_slice(); }));
}

void OwnerScanServer::run_slice() {
  for (int count = 0; count < kSlicePartCount && !background_rounds_.empty(); ++count) {
    const RoundPointer& round = background_rounds_.front();
    start_next_part(round);
    if (round->started_count == round->part_count) background_rounds_.pop_front();
  }
  if (!background_rounds_.empty()) schedule_slice();
}

void OwnerScanServer::start_next_part(const RoundPointer& round) {
  const int index = round->started_count++;
  if (round->request.kind() == Request::KIND_READ) return start_read(round, round->request.reads().at(index));
  start_step(round, round->request.volumes().at(index));
}

void OwnerScanServer::start_step(const RoundPointer& round, VolumeId volume) {
  const Request& request = round->request;
  OwnerContext* owner = find_owner_(volume);
  if (request.kind() == Request::KIND_LEASE) {
    if (owner != nullptr && request.lease_ms() == 0) owner->snapshots.cancel_snapshot(request.snapshot_id());
    for (const auto& [disk, snapshots] : list_copies_(volume))
      snapshots->set_lease(request.snapshot_id(), request.lease_ms() * 1ms, context_.runtime.now());
    return;
  }
  if (owner == nullptr) return finish_part(*round);
  const auto finish_step = [this, round, volume, owner](Timestamp timestamp) {
    round->reply.set_durable_timestamp(
        std::max(round->reply.durable_timestamp(), owner->get_durable_timestamp()));
    round->reply.add_volumes(volume);
    round->reply.set_max_timestamp(std::max(round->reply.max_timestamp(), timestamp));
    if (timestamp == 0) {
      round->reply.set_is_lost(true);
      require_volume_revision(*round, volume);
    }
    finish_part(*round);
  };
  if (const auto* open = owner->state.get_owner_snapshots().find_snapshot(request.snapshot_id()))
    return finish_step(open->instance);
  if (request.kind() == Request::KIND_CLOSE) {
    if (!owner->snapshots.try_close(request.snapshot_id(), request.instance(),
                                    make_open_callback(*owner, request.snapshot_id(), finish_step)))
      finish_step(0);
    return;
  }
  if (!owner->snapshots.can_open(request.snapshot_id(), !request.is_for_counter())) {
    round->reply.set_is_busy(true);
    return finish_part(*round);
  }
  const auto pin_if_current = [this, round, &request, owner, finish_step](bool is_current) {
    if (is_current)
      return owner->snapshots.pin(request.snapshot_id(), request.start_key(), request.end_key(), finish_step);
    round->reply.set_blocked_volume(owner->volume);
    finish_part(*round);
  };
  owner->confirm_records ? owner->confirm_records(pin_if_current) : pin_if_current(true);
}

void OwnerScanServer::start_read(const RoundPointer& round, const wire::ScanRead& read) {
  if (context_.in_flight.contains(make_reply_id(round->sender, read.call_id()))) return finish_part(*round);
  if (round->request.instance() != 0) return find_and_read_records(round, read, round->request.instance());
  OwnerContext* owner = find_owner_(read.volume());
  if (owner == nullptr) return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
  if (const auto* open = owner->state.get_owner_snapshots().find_snapshot(round->request.snapshot_id()))
    return find_and_read_records(round, read, open->instance);
  if (!owner->snapshots.can_open(round->request.snapshot_id(), round->request.is_background())) {
    round->reply.set_is_busy(true);
    return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
  }
  const auto open_if_current = [this, round, &read, owner](bool is_current) {
    if (!is_current) {
      round->reply.set_blocked_volume(owner->volume);
      return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
    }
    owner->snapshots.open(
        round->request.snapshot_id(), read.start_key(), read.end_key(),
        make_open_callback(*owner, round->request.snapshot_id(), [this, round, &read](uint64_t instance) {
          find_and_read_records(round, read, instance);
        }));
  };
  owner->confirm_records ? owner->confirm_records(open_if_current) : open_if_current(true);
}

std::shared_ptr<bool> OwnerScanServer::take_counter_read_token(const Round& round, DiskId disk) {
  if (round.caller_priority != WorkClass::kCounter || !round.request.is_background()) return nullptr;
  std::shared_ptr<bool>& token = counter_read_tokens_[disk];
  if (!token) token = std::make_shared<bool>();
  return token.use_count() <= kMaxCounterReadCount ? token : nullptr;
}

void OwnerScanServer::require_volume_revision(Round& round, VolumeId volume) const {
  if (const wire::VolumeInfo* row = context_.map.find_volume(volume))
    round.required_revision = std::max(round.required_revision, row->config().revision());
}

void OwnerScanServer::charge_memory(OpenOwnerSnapshots::Snapshot& snapshot) {
  const size_t bytes = snapshot.records->count_copied_bytes();
  *copied_bytes_ += bytes;
  snapshot.memory_charge = {copied_bytes_.get(),
                            [total = copied_bytes_, bytes](const void*) { *total -= bytes; }};
  snapshot.exceeds_memory_limit = bytes > kSmallCopyBytes && *copied_bytes_ > kMaxCopiedBytes;
}

void OwnerScanServer::find_and_read_records(const RoundPointer& round, const wire::ScanRead& read,
                                            uint64_t instance) {
  for (const auto& [disk, snapshots] : list_copies_(read.volume())) {
    OpenOwnerSnapshots::Snapshot* snapshot = snapshots->find_snapshot(round->request.snapshot_id());
    if (snapshot != nullptr && snapshot->instance == instance)
      return read_records(round, read, disk, *snapshot);
  }
  require_volume_revision(*round, read.volume());
  finish_read(*round, read, wire::ScanReadReply::STATUS_MISSING);
}

void OwnerScanServer::read_records(const RoundPointer& round, const wire::ScanRead& read, DiskId disk,
                                   OpenOwnerSnapshots::Snapshot& snapshot) {
  if (snapshot.records->is_reading(round->sender, read)) return finish_part(*round);
  const OwnerContext* owner = find_owner_(read.volume());
  // A read arrives only after every volume has closed the snapshot.
  if (snapshot.unconfirmed_tenure &&
      (owner == nullptr || !context_.leases.has_leases(owner->mirror.get_config())))
    return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
  // With one failure domain left, it may show commits that a salvage of a commit log discards.
  if (owner != nullptr && owner->can_log()) snapshot.unconfirmed_tenure.reset();
  if (!snapshot.memory_charge) charge_memory(snapshot);
  if (snapshot.exceeds_memory_limit) round->reply.set_exceeds_memory_limit(true);
  std::shared_ptr<bool> counter_token = take_counter_read_token(*round, disk);
  wire::ScanRead disk_read = read;
  if (counter_token) disk_read.set_priority(static_cast<uint32_t>(WorkClass::kCounter));
  snapshot.records->read(
      round->sender, disk_read,
      [this, round, &read, instance = snapshot.instance, counter_token = std::move(counter_token),
       token = owner == nullptr ? nullptr : owner->snapshots.make_read_token()](wire::ScanReadReply reply) {
        reply.set_instance(instance);
        const wire::ScanReadReply::Status status = reply.status();
        finish_read(*round, read, status, std::move(reply));
      });
}

void OwnerScanServer::finish_read(Round& round, const wire::ScanRead& read,
                                  wire::ScanReadReply::Status status, wire::ScanReadReply reply) {
  reply.set_call_id(read.call_id());
  reply.set_status(status);
  *round.reply.add_reads() = std::move(reply);
  finish_part(round);
}

void OwnerScanServer::finish_part(Round& round) {
  if (++round.finished_count == round.part_count) send_reply(round);
}

void OwnerScanServer::send_reply(Round& round) {
  const bool is_read = round.request.kind() == Request::KIND_READ;
  // A repeated round may have answered some reads while this one waited for a disk.
  auto& reads = *round.reply.mutable_reads();
  std::vector<InFlightMessages::Id> ids;
  for (int index = reads.size() - 1; index >= 0; --index) {
    const InFlightMessages::Id id = make_reply_id(round.sender, reads[index].call_id());
    if (context_.in_flight.contains(id)) {
      reads.DeleteSubrange(index, 1);
    } else if (reads[index].status() == wire::ScanReadReply::STATUS_OK) {
      ids.push_back(id);
    }
  }
  if (is_read && reads.empty()) return;
  const Lane lane =
      is_read && round.request.is_background()
          ? choose_bulk_lane(round.caller_priority)
          : choose_reply_lane(context_, round.sender, WorkClass::kCounter, round.reply.ByteSizeLong());
  round.reply.set_kind(round.request.kind());
  round.reply.set_snapshot_id(round.request.snapshot_id());
  if (round.request.kind() != Request::KIND_READ || round.request.instance() == 0)
    round.reply.set_clock_jump_age_ms(clock_.get_jump_age_ms());
  wire::PeerMessage message;
  message.set_required_revision(std::max(round.required_revision, context_.map.get_splits().get_revision()));
  *message.mutable_owner_scan_reply() = std::move(round.reply);
  LinkScheduler::Route route{round.sender, lane};
  if (is_read) route = context_.link.make_reply_route(round.sender, lane, round.request.reads(0));
  route.priority = round.caller_priority;
  // A scan that has begun is finished.
  if (is_read && round.request.instance() == 0 && !context_.link.has_room(route, message)) {
    TWINSTORE_PROBE("scan.refuse_for_link_backlog");
    message.mutable_owner_scan_reply()->clear_reads();
    message.mutable_owner_scan_reply()->set_is_busy(true);
    route.lane = Lane::kData;
    ids.clear();
  }
  context_.link.send_message(route, ids, message);
}

}  // namespace twinstore
