#include "transaction/commit_log.h"

#include "common/stored_message.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 1s;

CommitLogSpace::Charge get_charge(const wire::CommitRecord& record) {
  return {estimate_record_bytes(record), record.is_deferrable()};
}

}  // namespace

CommitLog::CommitLog(const NodeContext& node, HybridClock& clock, VolumeId id, Mirror& mirror,
                     CommitLogState& state, CommitCallback on_commit)
    : node_(node),
      clock_(clock),
      id_(id),
      mirror_(mirror),
      state_(state),
      on_commit_(std::move(on_commit)),
      commands_(node.runtime, mirror) {
  state_.set_observer(this);
  clock.observe(state_.get_max_version());
  for (const auto& [timestamp, serialized] : state_.get_records()) {
    auto record = std::make_unique<const wire::CommitRecord>(parse_stored<wire::CommitRecord>(serialized));
    TWINSTORE_PROBE("commit_log.inherit_record");
    charge_record(*record);
    start_delivery(std::move(record));
  }
}

CommitLog::~CommitLog() { state_.set_observer(nullptr); }

void CommitLog::charge_record(const wire::CommitRecord& record) {
  const CommitLogSpace::Charge charge = get_charge(record);
  space_.add_bytes(charge.bytes);
  for (const wire::CommitRecord::Part& part : record.parts()) space_.charge_volume(part.volume(), charge);
}

void CommitLog::append(RecordPointer record) {
  charge_record(*record);
  commands_.add_command(CommandKind::kRecord, *record);
  commands_.flush_soon();
  uncommitted_.push_back(std::move(record));
}

void CommitLog::commit_next_record() {
  TWINSTORE_CHECK(!uncommitted_.empty());
  const wire::CommitRecord& record = *uncommitted_.front();
  durability_.record_commit(record.timestamp());
  wire::StoredOutcome outcome =
      start_delivery(std::move(uncommitted_.front())).make_outcome(record.outcome());
  uncommitted_.pop_front();
  for (; !barriers_.empty() && barriers_.front().timestamp <= record.timestamp(); barriers_.pop_front())
    answer_barrier(barriers_.front().sender, barriers_.front().request);
  on_commit_(AttemptId{record.attempt_id()}, std::move(outcome));
}

CommitLog::Delivery& CommitLog::start_delivery(RecordPointer record) {
  const Timestamp timestamp = record->timestamp();
  // A former owner may have known more, so this is a lower bound (D1).
  const v1::Durability durability = durability_.get_durability(timestamp);
  Delivery& delivery =
      deliveries_.try_emplace(deliveries_.end(), timestamp, std::move(record), durability)->second;
  delivery.charge = get_charge(*delivery.record);
  delivery.resend_time = node_.runtime.now() + kResendInterval;
  for (const wire::CommitRecord::Part& part : delivery.record->parts()) {
    delivery.waiting_volumes.push_back(part.volume());
    unapplied_.emplace(part.volume(), timestamp);
    send_decision(delivery, part);
  }
  return delivery;
}

void CommitLog::send_decision(const Delivery& delivery, const wire::CommitRecord::Part& part) const {
  // The previous owner's map may have had a keyspace that a rolled-back map lacks.
  if (node_.map.find_volume(part.volume()) == nullptr) return;
  const Timestamp timestamp = delivery.record->timestamp();
  // A decision with results can be large.
  const bool has_results = part.stores_outcome() && !delivery.record->outcome().response().results().empty();
  InFlightMessages::Id message_id{.kind = wire::PeerMessage::kDecision,
                                  .volume = part.volume(),
                                  .call_id = delivery.record->attempt_id()};
  if (has_results) {
    message_id.receiver = node_.map.find_owner_node(part.volume());
    if (message_id.receiver == 0 || node_.in_flight.contains(message_id)) return;
  }
  wire::PeerMessage message;
  wire::Decision& decision = *message.mutable_decision() = delivery.make_decision(id_, part.volume());
  if (const auto first = unapplied_.lower_bound({part.volume(), 0});
      first != unapplied_.end() && first->first == part.volume()) {
    decision.set_floor(first->second);
  }
  if (part.stores_outcome() && unapplied_.contains({part.volume(), timestamp}))
    decision.set_outcome(delivery.serialize_outcome(node_.map, part.volume()));
  message.set_required_revision(mirror_.get_config().revision());
  if (has_results) {
    message.set_required_revision(
        std::max(message.required_revision(), node_.map.get_volume(part.volume()).config().revision()));
    return node_.in_flight.send_once(message_id, Lane::kData, std::move(message));
  }
  node_.send_to_owner(part.volume(), std::move(message));
}

bool CommitLog::repeat_decision(AttemptId attempt, VolumeId volume) {
  for (const auto& [timestamp, delivery] : deliveries_) {
    if (AttemptId{delivery.record->attempt_id()} != attempt) continue;
    const auto part = std::ranges::find(delivery.record->parts(), volume, &wire::CommitRecord::Part::volume);
    if (part != delivery.record->parts().end()) send_decision(delivery, *part);
    return true;
  }
  return std::ranges::any_of(uncommitted_,
                             [&](const auto& record) { return AttemptId{record->attempt_id()} == attempt; });
}

// A record that any owner may report as in two sites stays until its volumes hold it in both (D2).
bool CommitLog::retain_record(Delivery& delivery, VolumeId volume) {
  const wire::CommitRecord& record = *delivery.record;
  const auto part = std::ranges::find(record.parts(), volume, &wire::CommitRecord::Part::volume);
  const v1::Durability max_durability = record.outcome().response().durability();
  // A volume that only checked conditions had no say in the reply, and may be in one site for hours.
  if (max_durability != v1::DURABILITY_TWO_SITES || part == record.parts().end() ||
      (part->mutations().empty() && !part->stores_outcome())) {
    return false;
  }
  if (!std::exchange(delivery.is_retained, true)) space_.add_retained_bytes(delivery.charge.bytes);
  return true;
}

void CommitLog::handle_applied(const wire::Applied& applied) {
  for (int index = 0; index < applied.volumes_size(); ++index) {
    const auto entry = deliveries_.find(applied.timestamps(index));
    if (entry == deliveries_.end()) continue;
    Delivery& delivery = entry->second;
    if (unapplied_.erase({applied.volumes(index), entry->first}) > 0)
      space_.refund_volume(applied.volumes(index), delivery.charge);
    if (!applied.is_in_both_sites(index) && retain_record(delivery, applied.volumes(index))) {
      TWINSTORE_PROBE("commit_log.retain_for_both_sites");
      continue;
    }
    auto& waiting = delivery.waiting_volumes;
    waiting.erase(std::ranges::remove(waiting, applied.volumes(index)).begin(), waiting.end());
  }
}

// This node's map already has the new owners, so it appends no further record with their predecessors' votes
// (L2). The reply waits for the records that it has appended (L1).
void CommitLog::handle_barrier(NodeId sender, wire::BarrierRequest request) {
  if (uncommitted_.empty()) return answer_barrier(sender, request);
  const bool is_repeated = std::ranges::any_of(barriers_, [&](const WaitingBarrier& waiting) {
    return waiting.sender == sender && waiting.request.call_id() == request.call_id();
  });
  if (is_repeated) return;
  TWINSTORE_PROBE("commit_log.barrier_waits");
  barriers_.push_back({sender, std::move(request), uncommitted_.back()->timestamp()});
}

void CommitLog::answer_barrier(NodeId sender, const wire::BarrierRequest& request) const {
  const InFlightMessages::Id reply_id{sender, wire::PeerMessage::kBarrierReply, id_, request.call_id()};
  if (node_.in_flight.contains(reply_id)) return;
  wire::PeerMessage message;
  wire::BarrierReply& reply = *message.mutable_barrier_reply();
  reply.set_log(id_);
  reply.set_call_id(request.call_id());
  reply.set_max_version(clock_.generate_timestamp());
  for (const auto& [timestamp, delivery] : deliveries_) {
    for (const wire::CommitRecord::Part& part : delivery.record->parts()) {
      if (!std::ranges::binary_search(request.volumes(), part.volume())) continue;
      reply.add_volumes(part.volume());
      *reply.add_commits() = delivery.make_commit(node_.map, id_, part);
    }
  }
  node_.in_flight.send_once(reply_id, Lane::kData, std::move(message));
}

void CommitLog::tick() {
  const Time now = node_.runtime.now();
  wire::Release release;
  for (auto& [timestamp, delivery] : deliveries_) {
    if (delivery.waiting_volumes.empty()) {
      release.add_timestamps(timestamp);
      space_.remove_bytes(delivery.charge.bytes);
      if (delivery.is_retained) space_.remove_retained_bytes(delivery.charge.bytes);
    }
    if (now < delivery.resend_time) continue;
    delivery.resend_time = now + kResendInterval;
    for (const wire::CommitRecord::Part& part : delivery.record->parts()) {
      if (std::ranges::count(delivery.waiting_volumes, part.volume()) > 0) send_decision(delivery, part);
    }
  }
  for (const Timestamp timestamp : release.timestamps()) deliveries_.erase(timestamp);
  if (!release.timestamps().empty()) commands_.add_command(CommandKind::kRelease, release);
  commands_.tick();
}

}  // namespace twinstore
