#include "transaction/staging/value_sender.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kMinTimeout = 1s;
constexpr int kTimeoutRoundTrips = 4;
constexpr int kPriorityShift = 56;

}  // namespace

size_t ValueSender::Transfer::get_min_received_bytes() const {
  size_t bytes = bytes_->size();
  for (const auto& [node, received_bytes] : recipients_) bytes = std::min(bytes, received_bytes);
  return bytes;
}

size_t ValueSender::Transfer::get_unacknowledged_bytes() const {
  return recipients_.empty() ? 0 : sent_bytes_ - std::min(sent_bytes_, recipients_.front().second);
}

void ValueSender::send_value(const Value& value, VolumeId volume, WorkClass priority,
                             const std::vector<NodeId>& nodes, const Task& on_progress,
                             Transfers& transfers) {
  Transfer* remote = nullptr;
  for (const NodeId node : nodes) {
    const bool crosses_link = context_.map.are_in_different_sites(context_.node, node);
    if (crosses_link && remote != nullptr) {
      remote->recipients_.emplace_back(node, 0);
      continue;
    }
    Transfer& transfer = *transfers.emplace_back(std::make_shared<Transfer>());
    if (crosses_link) remote = &transfer;
    transfer.bytes_ = value.bytes;
    transfer.recipients_ = {{node, 0}};
    transfer.is_required_ = node == nodes.front();
    transfer.crosses_link_ = crosses_link;
    transfer.on_progress_ = on_progress;
    wire::ValueFragment& head = transfer.head_;
    head.set_id(encode_value_id(value.id));
    head.set_volume(volume);
    head.set_origin(context_.node);
    head.set_priority(static_cast<uint32_t>(priority));
    head.set_transfer_id((uint64_t{head.priority()} << kPriorityShift) + ++next_sequence_);
    head.mutable_holders()->Add(nodes.begin(), nodes.end());
    transfers_[head.transfer_id()] = transfers.back();
  }
  send_fragments();
}

void ValueSender::send_fragments() {
  window_.start_sending(context_.runtime.now());
  std::erase_if(transfers_, [](const auto& entry) { return entry.second.expired(); });
  size_t link_bytes = 0;
  for (const auto& [id, pointer] : transfers_) {
    if (const auto transfer = pointer.lock(); transfer->crosses_link_)
      link_bytes += transfer->get_unacknowledged_bytes();
  }
  for (const auto& [id, pointer] : transfers_) {
    Transfer& transfer = *pointer.lock();
    while (!transfer.is_sent() && !transfer.crosses_link_)
      send_fragment(transfer, TransferWindow::kMaxFragmentBytes);
    while (!transfer.is_sent() && link_bytes < window_.get_bytes()) {
      const size_t offset = transfer.sent_bytes_;
      send_fragment(transfer, window_.get_fragment_bytes());
      link_bytes += transfer.sent_bytes_ - offset;
    }
  }
  window_.finish_sending(link_bytes, context_.runtime.now());
}

void ValueSender::send_fragment(Transfer& transfer, size_t max_bytes) {
  const Time now = context_.runtime.now();
  if (transfer.get_min_received_bytes() >= transfer.sent_bytes_) transfer.progress_time_ = now;
  wire::PeerMessage message;
  wire::ValueFragment& fragment = *message.mutable_value_fragment() = transfer.head_;
  fragment.set_offset(transfer.sent_bytes_);
  fragment.set_data(transfer.bytes_->substr(transfer.sent_bytes_, max_bytes));
  fragment.set_send_time(now.count());
  for (const auto& [node, received_bytes] : std::span(transfer.recipients_).subspan(1))
    fragment.add_forwarded_to(node);
  transfer.sent_bytes_ += fragment.data().size();
  const Lane lane = choose_bulk_lane(static_cast<WorkClass>(fragment.priority()));
  context_.transport.send(transfer.recipients_.front().first, lane, message);
  if (transfer.is_sent()) report_progress(transfer);
}

void ValueSender::report_progress(const Transfer& transfer) {
  context_.runtime.post(lifetime_.bind(transfer.on_progress_));
}

void ValueSender::handle_fragment(wire::PeerMessage& message) const {
  wire::ValueFragment& fragment = *message.mutable_value_fragment();
  google::protobuf::RepeatedField<NodeId> recipients;
  recipients.Swap(fragment.mutable_forwarded_to());
  for (const NodeId node : recipients)
    context_.transport.send(node, choose_bulk_lane(static_cast<WorkClass>(fragment.priority())), message);
  wire::PeerMessage reply;
  wire::ValueAck& ack = *reply.mutable_value_ack();
  ack.set_transfer_id(fragment.transfer_id());
  ack.set_send_time(fragment.send_time());
  ack.set_received_bytes(context_.values.add_fragment(fragment));
  ack.set_loop_delay_us(context_.runtime.get_load().queueing_delay / 1us);
  context_.transport.send(fragment.origin(), Lane::kData, reply);
}

void ValueSender::handle_ack(NodeId sender, const wire::ValueAck& ack) {
  const auto entry = transfers_.find(ack.transfer_id());
  const std::shared_ptr<Transfer> transfer = entry == transfers_.end() ? nullptr : entry->second.lock();
  if (!transfer) return;
  const auto recipient = std::ranges::find(transfer->recipients_, sender, &std::pair<NodeId, size_t>::first);
  if (recipient == transfer->recipients_.end()) return;
  const Time now = context_.runtime.now();
  const size_t unacknowledged_bytes = transfer->get_unacknowledged_bytes();
  const size_t min_received_bytes = transfer->get_min_received_bytes();
  // It falls if the recipient has restarted.
  recipient->second = std::min<size_t>(ack.received_bytes(), transfer->bytes_->size());
  if (transfer->crosses_link_ && transfer->get_unacknowledged_bytes() < unacknowledged_bytes) {
    window_.handle_ack({.bytes = unacknowledged_bytes - transfer->get_unacknowledged_bytes(),
                        .send_time = Time(ack.send_time()),
                        .loop_delay = ack.loop_delay_us() * 1us + context_.runtime.get_load().queueing_delay,
                        .cluster_time = context_.elapsed_clock.get_micros() * 1us,
                        .path = context_.link.describe_path(sender)},
                       now);
  }
  if (transfer->get_min_received_bytes() > min_received_bytes) {
    transfer->progress_time_ = now;
    // The recipients may have more from an earlier transfer.
    transfer->sent_bytes_ = std::max(transfer->sent_bytes_, transfer->get_min_received_bytes());
    if (transfer->is_finished()) report_progress(*transfer);
  }
  if (transfer->crosses_link_) send_fragments();
}

void ValueSender::tick() {
  if (transfers_.empty()) return;
  const Time now = context_.runtime.now();
  for (const auto& [id, pointer] : transfers_) {
    const std::shared_ptr<Transfer> transfer = pointer.lock();
    if (!transfer || transfer->get_min_received_bytes() >= transfer->sent_bytes_ ||
        now - transfer->progress_time_ <
            std::max(kMinTimeout, kTimeoutRoundTrips * window_.get_mean_round_trip()))
      continue;
    TWINSTORE_PROBE("values.transfer_timeout");
    // A member that lacks the value gets it from the owner, with the entry.
    transfer->recipients_.resize(transfer->is_required_ ? 1 : 0);
    transfer->sent_bytes_ = transfer->get_min_received_bytes();
    report_progress(*transfer);
  }
  send_fragments();
}

}  // namespace twinstore
