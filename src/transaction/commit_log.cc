#include "transaction/commit_log.h"

#include "common/stored_message.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 1s;

}  // namespace

CommitLog::Delivery::Delivery(const wire::CommitRecord& record)
    : timestamp(record.timestamp()),
      attempt{record.attempt_id()},
      charge{estimate_record_bytes(record), record.is_deferrable()},
      max_durability(record.outcome().response().durability()),
      is_failure(record.outcome().response().outcome() != v1::OUTCOME_COMMITTED),
      has_results(!record.outcome().response().results().empty()) {
  for (const wire::CommitRecord::Part& part : record.parts()) {
    parts.push_back({.volume = part.volume(),
                     .vote_epoch = part.vote_epoch(),
                     .stores_outcome = part.stores_outcome(),
                     .is_written = part.stores_outcome() || !part.mutations().empty()});
  }
}

CommitLog::CommitLog(const NodeContext& node, HybridClock& clock, VolumeId id, Mirror& mirror,
                     CommitLogState& state, CommitCallback on_commit)
    : node_(node),
      clock_(clock),
      id_(id),
      mirror_(mirror),
      state_(state),
      on_commit_(std::move(on_commit)),
      commands_(node.runtime, mirror, std::bind_front(&CommitLog::propose_entry, this)) {
  state_.set_observer(this);
  clock.observe(state_.get_max_version());
  for (const auto& [timestamp, serialized] : state_.get_records()) {
    TWINSTORE_PROBE("commit_log.inherit_record");
    Delivery& delivery = start_delivery(Delivery(parse_stored<wire::CommitRecord>(serialized)));
    track_record(delivery);
    add_child_parts(delivery);
    std::optional<CommittedOutcome> outcome;
    for (const DeliveredPart& part : delivery.parts) send_decision(delivery, part, outcome);
  }
}

CommitLog::~CommitLog() { state_.set_observer(nullptr); }

void CommitLog::track_record(const Delivery& delivery) {
  space_.add_bytes(delivery.charge.bytes);
  for (const DeliveredPart& part : delivery.parts) {
    space_.charge_volume(part.volume, delivery.charge);
    unapplied_[part.volume].push_back(delivery.timestamp);
  }
}

void CommitLog::add_child_parts(Delivery& delivery) {
  for (size_t index = 0; index < delivery.parts.size(); ++index) {
    for (const VolumeId child : node_.map.get_splits().get_children(delivery.parts[index].volume)) {
      DeliveredPart part = delivery.parts[index];
      if (!node_.map.get_splits().has_inherited_epoch(child, part.volume, part.vote_epoch) ||
          std::ranges::count(delivery.parts, child, &DeliveredPart::volume) > 0)
        continue;
      TWINSTORE_PROBE("split.deliver_record_to_child");
      part.volume = child;
      delivery.parts.push_back(part);
      if (part.is_applied) continue;
      space_.charge_volume(child, delivery.charge);
      unapplied_[child].push_back(delivery.timestamp);
    }
  }
}

void CommitLog::follow_splits() {
  for (Delivery& delivery : deliveries_) add_child_parts(delivery);
  for (UncommittedRecord& record : uncommitted_) add_child_parts(record.delivery);
}

void CommitLog::append(wire::CommitRecord& record, std::optional<ObservedCall> call) {
  UncommittedRecord& added = uncommitted_.emplace_back(
      UncommittedRecord{.delivery = Delivery(record), .outcome_cell_count = count_outcome_cells(record)});
  track_record(added.delivery);
  // The reply to a failure may need records that the outcome lacks.
  if (call && !added.delivery.is_failure)
    observed_.push_back({*call, {added.delivery, record.outcome(), added.outcome_cell_count}});
  commands_.add_command(CommandKind::kRecord, record);
  commands_.flush_soon();
  added.outcome.Swap(record.mutable_outcome());
}

void CommitLog::propose_entry(std::string commands) {
  // In any other epoch, acknowledgements would not prove the record's label (D1).
  if (mirror_.get_durability() != v1::DURABILITY_TWO_SITES) observed_.clear();
  std::vector<NodeId> observers;
  for (const ObservedRecord& observed : observed_) {
    if (std::ranges::count(observers, observed.call.node) == 0) observers.push_back(observed.call.node);
  }
  const LogIndex index = mirror_.propose(std::move(commands), observers);
  for (ObservedRecord& observed : observed_) send_pending_result(std::move(observed), index);
  observed_.clear();
}

void CommitLog::send_pending_result(ObservedRecord observed, LogIndex index) {
  const wire::VolumeConfig& config = mirror_.get_config();
  wire::PeerMessage message;
  message.set_required_revision(config.revision());
  wire::PendingResult& result = *message.mutable_pending_result();
  result.set_call_id(observed.call.call_id);
  *result.mutable_lock_timing() = observed.call.lock_timing;
  result.set_log(id_);
  result.set_epoch(config.epoch());
  result.set_index(index);
  *result.mutable_members() = config.members();
  std::optional<CommittedOutcome> outcome(std::in_place, std::move(observed.record.outcome),
                                          observed.record.outcome_cell_count, v1::DURABILITY_TWO_SITES);
  for (const DeliveredPart& part : observed.record.delivery.parts) {
    if (!node_.map.are_in_different_sites(node_.map.find_owner_node(part.volume), observed.call.node))
      fill_decision(observed.record.delivery, part, outcome, *result.add_decisions());
  }
  result.mutable_response()->Swap(outcome->get_whole().mutable_response());
  node_.transport.send(observed.call.node, Lane::kData, message);
}

void CommitLog::commit_next_record() {
  TWINSTORE_CHECK(!uncommitted_.empty());
  UncommittedRecord& record = uncommitted_.front();
  durability_.record_commit(record.delivery.timestamp);
  const Delivery& delivery = start_delivery(std::move(record.delivery));
  std::optional<CommittedOutcome> outcome(std::in_place, std::move(record.outcome), record.outcome_cell_count,
                                          delivery.log_durability);
  uncommitted_.pop_front();
  for (const DeliveredPart& part : delivery.parts) send_decision(delivery, part, outcome);
  for (; !barriers_.empty() && barriers_.front().timestamp <= delivery.timestamp; barriers_.pop_front())
    answer_barrier(barriers_.front().sender, barriers_.front().request);
  on_commit_(delivery.attempt, outcome->get_whole());
}

CommitLog::Delivery& CommitLog::start_delivery(Delivery delivery) {
  TWINSTORE_CHECK(deliveries_.empty() || deliveries_.back().timestamp < delivery.timestamp);
  // A former owner may have known more, so this is a lower bound (D1).
  delivery.log_durability = durability_.get_durability(delivery.timestamp);
  delivery.resend_time = node_.runtime.get_task_time() + kResendInterval;
  return deliveries_.emplace_back(std::move(delivery));
}

CommittedRecord CommitLog::read_record(const Delivery& delivery) const {
  return {state_.get_records().at(delivery.timestamp), delivery.log_durability};
}

void CommitLog::fill_decision(const Delivery& delivery, const DeliveredPart& part,
                              std::optional<CommittedOutcome>& outcome, wire::Decision& decision) {
  decision.set_volume(part.volume);
  decision.set_attempt_id(static_cast<uint64_t>(delivery.attempt));
  decision.set_log(id_);
  decision.set_timestamp(delivery.timestamp);
  decision.set_is_failure(delivery.is_failure);
  if (const std::deque<Timestamp>& unapplied = unapplied_[part.volume]; !unapplied.empty())
    decision.set_floor(unapplied.front());
  if (part.stores_outcome && !part.is_applied) {
    if (!outcome) outcome.emplace(read_record(delivery).outcome);
    outcome->serialize_part(node_.map, part.volume, *decision.mutable_outcome());
  }
}

void CommitLog::send_decision(const Delivery& delivery, const DeliveredPart& part,
                              std::optional<CommittedOutcome>& outcome) {
  // The previous owner's map may have had a keyspace that a rolled-back map lacks.
  if (node_.map.find_volume(part.volume) == nullptr) return;
  // A decision with results can be large.
  const bool has_results = part.stores_outcome && delivery.has_results;
  InFlightMessages::Id message_id{.kind = wire::PeerMessage::kDecision,
                                  .volume = part.volume,
                                  .call_id = static_cast<uint64_t>(delivery.attempt)};
  if (has_results) {
    message_id.receiver = node_.map.find_owner_node(part.volume);
    if (message_id.receiver == 0 || node_.in_flight.contains(message_id)) return;
  }
  wire::PeerMessage& message = node_.reset_message(wire::PeerMessage::kDecision);
  fill_decision(delivery, part, outcome, *message.mutable_decision());
  message.set_required_revision(mirror_.get_config().revision());
  if (has_results) {
    message.set_required_revision(
        std::max(message.required_revision(), node_.map.get_volume(part.volume).config().revision()));
    return node_.in_flight.send_once(message_id, Lane::kData, message);
  }
  node_.send_to_owner(part.volume, message);
}

bool CommitLog::repeat_decision(AttemptId attempt, VolumeId volume) {
  const auto delivery = std::ranges::find(deliveries_, attempt, &Delivery::attempt);
  if (delivery == deliveries_.end()) {
    return std::ranges::any_of(uncommitted_,
                               [&](const auto& record) { return record.delivery.attempt == attempt; });
  }
  const auto* part = std::ranges::find(delivery->parts, volume, &DeliveredPart::volume);
  std::optional<CommittedOutcome> outcome;
  if (part != delivery->parts.end()) send_decision(*delivery, *part, outcome);
  return true;
}

// A record that any owner may report as in two sites stays until its volumes hold it in both (D2).
bool CommitLog::retain_record(Delivery& delivery, const DeliveredPart& part) {
  // A volume that only checked conditions had no say in the reply, and may be in one site for hours.
  if (delivery.max_durability != v1::DURABILITY_TWO_SITES || !part.is_written) return false;
  if (!std::exchange(delivery.is_retained, true)) space_.add_retained_bytes(delivery.charge.bytes);
  return true;
}

void CommitLog::handle_applied(const wire::Applied& applied) {
  for (int index = 0; index < applied.volumes_size(); ++index) {
    const Timestamp timestamp = applied.timestamps(index);
    const auto delivery = std::ranges::lower_bound(deliveries_, timestamp, {}, &Delivery::timestamp);
    if (delivery == deliveries_.end() || delivery->timestamp != timestamp) continue;
    auto* const part = std::ranges::find(delivery->parts, applied.volumes(index), &DeliveredPart::volume);
    if (part == delivery->parts.end()) continue;
    if (!std::exchange(part->is_applied, true)) {
      std::deque<Timestamp>& unapplied = unapplied_[part->volume];
      unapplied.erase(unapplied.front() == timestamp ? unapplied.begin()
                                                     : std::ranges::lower_bound(unapplied, timestamp));
      space_.refund_volume(part->volume, delivery->charge);
    }
    if (!applied.is_in_both_sites(index) && retain_record(*delivery, *part)) {
      TWINSTORE_PROBE("commit_log.retain_for_both_sites");
      continue;
    }
    part->is_durable = true;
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
  barriers_.push_back({sender, std::move(request), uncommitted_.back().delivery.timestamp});
}

void CommitLog::answer_barrier(NodeId sender, const wire::BarrierRequest& request) const {
  const InFlightMessages::Id reply_id{sender, wire::PeerMessage::kBarrierReply, id_, request.call_id()};
  if (node_.in_flight.contains(reply_id)) return;
  wire::PeerMessage message;
  wire::BarrierReply& reply = *message.mutable_barrier_reply();
  reply.set_log(id_);
  reply.set_call_id(request.call_id());
  reply.set_max_version(clock_.generate_timestamp());
  const auto is_requested = [&](VolumeId volume) {
    return std::ranges::binary_search(request.volumes(), volume);
  };
  std::map<VolumeId, std::vector<wire::Commit>> commits;
  for (const Delivery& delivery : deliveries_) {
    if (std::ranges::none_of(delivery.parts, is_requested, &DeliveredPart::volume)) continue;
    const CommittedRecord committed = read_record(delivery);
    for (const DeliveredPart& part : delivery.parts) {
      if (!is_requested(part.volume)) continue;
      commits[part.volume].push_back(
          committed.make_commit(node_.map, id_, *find_record_part(node_.map, committed.record, part.volume)));
    }
  }
  // One volume's parts always fit. Several may not, because a split gives each part to both volumes.
  size_t reply_bytes = 0;
  for (auto& [volume, volume_commits] : commits) {
    for (const wire::Commit& commit : volume_commits) reply_bytes += commit.ByteSizeLong();
    if (request.accepts_omissions() && !reply.commits().empty() &&
        reply_bytes > node_.commit_limits.counter.log_bytes) {
      reply.add_omitted_volumes(volume);
      continue;
    }
    for (wire::Commit& commit : volume_commits) {
      reply.add_volumes(volume);
      *reply.add_commits() = std::move(commit);
    }
  }
  node_.in_flight.send_once(reply_id, Lane::kData, std::move(message));
}

void CommitLog::tick() {
  const Time now = node_.runtime.now();
  for (Delivery& delivery : deliveries_) {
    if (now < delivery.resend_time) continue;
    delivery.resend_time = now + kResendInterval;
    std::optional<CommittedOutcome> outcome;
    for (const DeliveredPart& part : delivery.parts) {
      if (!part.is_durable) send_decision(delivery, part, outcome);
    }
  }
  wire::Release release;
  std::erase_if(deliveries_, [&](const Delivery& delivery) {
    if (!std::ranges::all_of(delivery.parts, &DeliveredPart::is_durable)) return false;
    release.add_timestamps(delivery.timestamp);
    space_.remove_bytes(delivery.charge.bytes);
    if (delivery.is_retained) space_.remove_retained_bytes(delivery.charge.bytes);
    return true;
  });
  if (!release.timestamps().empty()) commands_.add_command(CommandKind::kRelease, release);
  commands_.tick();
}

}  // namespace twinstore
