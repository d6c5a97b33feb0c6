#include "transaction/snapshot/scan_server.h"

#include <algorithm>

#include "cluster/timestamp_samples.h"

namespace twinstore {
namespace {

constexpr size_t kMaxWaitingStepCount = 256;

InFlightMessages::Id make_reply_id(NodeId sender, const wire::ScanRead& read) {
  return {sender, wire::PeerMessage::kScanReadReply, read.volume(), read.call_id()};
}

void send_scan_reply(const NodeContext& context, NodeId sender, const wire::ScanRead& read,
                     wire::ScanReadReply reply) {
  reply.set_call_id(read.call_id());
  wire::PeerMessage message;
  *message.mutable_scan_read_reply() = std::move(reply);
  const InFlightMessages::Id id = make_reply_id(sender, read);
  if (context.in_flight.contains(id)) return;
  const auto priority = static_cast<WorkClass>(read.priority());
  context.link.send_message(context.link.make_reply_route(sender, choose_bulk_lane(priority), read), {&id, 1},
                            message);
}

}  // namespace

void send_scan_status(const NodeContext& context, NodeId sender, const wire::ScanRead& read,
                      wire::ScanReadReply::Status status) {
  wire::ScanReadReply reply;
  reply.set_status(status);
  send_scan_reply(context, sender, read, std::move(reply));
}

void serve_snapshot_read(const NodeContext& context, VolumeState& state, NodeId sender,
                         const wire::ScanRead& read) {
  if (context.in_flight.contains(make_reply_id(sender, read))) return;
  const SnapshotSet::Snapshot* snapshot = state.get_snapshots().find_snapshot(read.snapshot_id());
  if (snapshot == nullptr)
    return send_scan_status(context, sender, read, wire::ScanReadReply::STATUS_MISSING);
  if (snapshot->timestamp == 0) {
    return send_scan_status(context, sender, read, wire::ScanReadReply::STATUS_NOT_READY);
  }
  if (snapshot->records->is_reading(sender, read)) return;
  snapshot->records->read(sender, read, [&context, sender, read](wire::ScanReadReply reply) {
    reply.set_has_all_digested_versions(read.min_digested_version() != 0 &&
                                        read.min_digested_version() >=
                                            get_expiry_timestamp(context.map.get_settings()));
    send_scan_reply(context, sender, read, std::move(reply));
  });
}

void ScanServer::handle_step(NodeId sender, wire::SnapshotStep step) {
  const bool is_repeated = std::ranges::any_of(steps_, [&](const WaitingStep& waiting) {
    return waiting.step.snapshot_id() == step.snapshot_id() && waiting.step.timestamp() == step.timestamp();
  });
  if (is_repeated) return;
  if (steps_.size() >= kMaxWaitingStepCount || owner_.mirror.is_backlogged() ||
      (step.timestamp() == 0 && owner_.state.get_snapshots().is_full(step))) {
    return send_step_reply(sender, step, true);
  }
  owner_.clock.observe(step.timestamp());
  step.set_log_timestamp(owner_.clock.generate_timestamp());
  steps_.push_back({sender, std::move(step)});
}

void ScanServer::advance_steps() {
  // Attempts that vote from now on commit above the step's timestamp (L12).
  for (; logged_count_ < steps_.size(); ++logged_count_) {
    wire::SnapshotStep& step = steps_[logged_count_].step;
    if (participant_.has_undecided(step.log_timestamp())) break;
    step.set_max_earlier_timestamp(owner_.max_logged_timestamp);
    // A scan waits for the entry, which the disks tell from its first byte.
    static_assert(static_cast<char>(CommandKind::kSnapshotStep) == kSnapshotStepEntryKind);
    if (step.snapshot_id() != 0) owner_.log.start_entry(CommandKind::kSnapshotStep);
    owner_.log.add_command(CommandKind::kSnapshotStep, step);
    owner_.log.flush_soon();
  }
  for (; answered_count_ < owner_.state.get_applied_step_count(); ++answered_count_, --logged_count_) {
    if (steps_.front().step.timestamp() != 0) owner_.mirror.announce_commit();
    send_step_reply(steps_.front().sender, steps_.front().step, false);
    steps_.pop_front();
  }
}

bool ScanServer::has_unclosed_snapshot() const {
  return std::ranges::any_of(steps_,
                             [](const WaitingStep& waiting) { return waiting.step.timestamp() == 0; }) ||
         owner_.state.get_snapshots().has_unclosed_snapshot();
}

void ScanServer::send_step_reply(NodeId sender, const wire::SnapshotStep& step, bool is_refused) {
  wire::PeerMessage message;
  message.set_required_revision(owner_.node.map.get_splits().get_revision());
  wire::SnapshotStepReply& reply = *message.mutable_snapshot_step_reply();
  *reply.mutable_step() = step;
  reply.set_max_timestamp(owner_.state.get_max_timestamp());
  reply.set_is_refused(is_refused);
  reply.set_clock_jump_age_ms(owner_.clock.get_jump_age_ms());
  owner_.node.transport.send(sender, Lane::kData, message);
}

}  // namespace twinstore
