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

// A cursor's call ids are unique across its volumes.
InFlightMessages::Id make_reply_id(NodeId sender, uint64_t call_id) {
  return {.receiver = sender, .kind = wire::PeerMessage::kOwnerScanReply, .call_id = call_id};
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
    if (owner != nullptr) owner->snapshots.set_lease(request.snapshot_id(), request.lease_ms() * 1ms);
    return;
  }
  if (owner == nullptr) return finish_part(*round);
  const auto finish_step = [this, round, volume, owner](Timestamp timestamp) {
    round->reply.set_durable_timestamp(
        std::max(round->reply.durable_timestamp(), owner->get_durable_timestamp()));
    round->reply.add_volumes(volume);
    round->reply.set_max_timestamp(std::max(round->reply.max_timestamp(), timestamp));
    if (timestamp == 0) round->reply.set_is_lost(true);
    finish_part(*round);
  };
  if (request.kind() == Request::KIND_CLOSE)
    return owner->snapshots.close(request.snapshot_id(), request.instance(), finish_step);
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
  OwnerContext* owner = find_owner_(read.volume());
  const uint64_t instance = round->request.instance();
  if (owner == nullptr) {
    return finish_read(
        *round, read,
        instance == 0 ? wire::ScanReadReply::STATUS_NOT_READY : wire::ScanReadReply::STATUS_MISSING);
  }
  if (instance != 0) return read_records(round, read, *owner, instance);
  if (!owner->snapshots.can_open(round->request.snapshot_id(), round->request.is_background())) {
    round->reply.set_is_busy(true);
    return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
  }
  const auto open_if_current = [this, round, &read, owner](bool is_current) {
    if (!is_current) {
      round->reply.set_blocked_volume(owner->volume);
      return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
    }
    owner->snapshots.open(round->request.snapshot_id(), read.start_key(), read.end_key(),
                          [this, round, &read, owner](uint64_t opened_instance) {
                            read_records(round, read, *owner, opened_instance);
                          });
  };
  owner->confirm_records ? owner->confirm_records(open_if_current) : open_if_current(true);
}

std::shared_ptr<bool> OwnerScanServer::take_counter_read_token(const Round& round,
                                                               const OwnerContext& owner) {
  if (round.caller_priority != WorkClass::kCounter || !round.request.is_background()) return nullptr;
  std::shared_ptr<bool>& token = counter_read_tokens_[owner.mirror.get_config().owner()];
  if (!token) token = std::make_shared<bool>();
  return token.use_count() <= kMaxCounterReadCount ? token : nullptr;
}

void OwnerScanServer::read_records(const RoundPointer& round, const wire::ScanRead& read, OwnerContext& owner,
                                   uint64_t instance) {
  RecordSnapshot* records = owner.snapshots.find_records(round->request.snapshot_id(), instance);
  if (records == nullptr) return finish_read(*round, read, wire::ScanReadReply::STATUS_MISSING);
  if (records->is_reading(round->sender, read)) return finish_part(*round);
  std::shared_ptr<bool> counter_token = take_counter_read_token(*round, owner);
  wire::ScanRead disk_read = read;
  if (counter_token) disk_read.set_priority(static_cast<uint32_t>(WorkClass::kCounter));
  records->read(round->sender, disk_read,
                [this, round, &read, &owner, instance, counter_token = std::move(counter_token),
                 token = owner.snapshots.make_read_token()](wire::ScanReadReply reply) {
                  // The lease shows that no successor gave out a timestamp before every volume had closed the
                  // snapshot.
                  if (!context_.leases.has_leases(owner.mirror.get_config()))
                    return finish_read(*round, read, wire::ScanReadReply::STATUS_NOT_READY);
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
  message.set_required_revision(context_.map.get_splits().get_revision());
  *message.mutable_owner_scan_reply() = std::move(round.reply);
  LinkScheduler::Route route{round.sender, lane, round.caller_priority};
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
