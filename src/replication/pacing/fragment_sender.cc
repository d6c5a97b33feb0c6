#include "replication/pacing/fragment_sender.h"

#include <algorithm>

#include "replication/fetch_server.h"

namespace twinstore {
namespace {

// The period of the timer, and the time that a fragment takes at the current rate.
constexpr Duration kFragmentInterval = 2ms;
// A thread that wakes late makes up for at most this many intervals.
constexpr int kMaxBurstFragmentCount = 3;
// A target with this much unsent data is passed over.
constexpr size_t kMaxUnsentBytes = 1 << 20;
// A fragment leaves the window after twice its duration and this much, since its target may be dead or
// paused.
constexpr Duration kAckTimeoutMargin = 200ms;
// A window holds this many fragments, unless they have the minimum size.
constexpr int kWindowFragmentCount = 4;

double convert_to_seconds(Duration duration) { return duration / 1.0s; }

}  // namespace

void FragmentSender::queue_reply(NodeId target, std::string address, uint64_t priority,
                                 wire::FetchReply reply) {
  runtime_.post([this, target, address = std::move(address), priority, reply = std::move(reply)] {
    transport_.set_peer_address(target, address);
    remove_transfers([&](const Transfer& other) {
      return other.head.volume() == reply.volume() && other.head.target_disk() == reply.target_disk();
    });
    Transfer transfer{.target = target,
                      .head = copy_reply_head(reply),
                      .bytes = reply.SerializeAsString(),
                      .service_time = runtime_.now()};
    queued_bytes_ += transfer.bytes.size();
    transfers_.emplace(priority, std::move(transfer));
    if (!is_timer_set_) send_fragments();
  });
}

void FragmentSender::remove_transfers(const std::function<bool(const Transfer&)>& predicate) {
  std::erase_if(transfers_, [&](const auto& entry) {
    const Transfer& transfer = entry.second;
    if (!predicate(transfer)) return false;
    queued_bytes_ -= transfer.bytes.size() - transfer.offset;
    return true;
  });
}

void FragmentSender::handle_ack(uint64_t sequence) {
  remove_fragments(sequence);
  // The window is too short to wait for the timer.
  send_fragments();
}

void FragmentSender::remove_fragments(uint64_t sequence) {
  while (!unacknowledged_.empty() && unacknowledged_.front().sequence <= sequence) {
    acknowledged_bytes_ = unacknowledged_.front().sequence;
    ack_delay_ = std::min(ack_delay_.load(), runtime_.now() - unacknowledged_.front().send_time);
    unacknowledged_.pop_front();
  }
}

std::optional<Duration> FragmentSender::take_ack_delay() {
  const Duration delay = ack_delay_.exchange(Duration::max());
  return delay == Duration::max() ? std::nullopt : std::optional(delay);
}

void FragmentSender::send_fragments() {
  const Time now = runtime_.now();
  const double rate = rate_;
  const double interval_bytes = rate * convert_to_seconds(kFragmentInterval);
  credit_bytes_ = std::min(credit_bytes_ + rate * convert_to_seconds(now - std::exchange(credit_time_, now)),
                           kMaxBurstFragmentCount * interval_bytes);
  const Duration window = window_;
  const Duration fragment_duration =
      window == 0ns ? kFragmentInterval : std::min(kFragmentInterval, window / kWindowFragmentCount);
  const auto fragment_bytes = static_cast<size_t>(std::clamp<double>(
      rate * convert_to_seconds(fragment_duration) + 1, kMinFragmentBytes, kMaxUnsentBytes));
  while (!unacknowledged_.empty() && now - unacknowledged_.front().send_time > 2 * window + kAckTimeoutMargin)
    remove_fragments(unacknowledged_.front().sequence);
  const auto has_room = [&] {
    return credit_bytes_ > 0 &&
           (unacknowledged_.empty() ||
            static_cast<double>(sent_bytes_ - acknowledged_bytes_) < rate * convert_to_seconds(window));
  };
  for (auto& [priority, transfer] : transfers_) {
    const auto can_send = [&] {
      return transfer.offset < transfer.bytes.size() &&
             transport_.get_queued_bytes(transfer.target, Lane::kBulk) < kMaxUnsentBytes;
    };
    while (has_room() && can_send()) send_fragment(transfer, fragment_bytes);
    if (now - transfer.service_time >= kProgressInterval && can_send()) send_fragment(transfer, 0);
  }
  remove_transfers([&](const Transfer& transfer) {
    return transfer.offset == transfer.bytes.size() || now - transfer.service_time > kFetchTimeout;
  });
  if (transfers_.empty() || std::exchange(is_timer_set_, true)) return;
  runtime_.schedule(kFragmentInterval, [this] {
    is_timer_set_ = false;
    send_fragments();
  });
}

void FragmentSender::send_fragment(Transfer& transfer, size_t max_bytes) {
  const size_t size = std::min(max_bytes, transfer.bytes.size() - transfer.offset);
  wire::PeerMessage message;
  wire::FetchReply::Fragment& fragment = *(*message.mutable_fetch_reply() = transfer.head).mutable_fragment();
  fragment.set_offset(transfer.offset);
  fragment.set_total_bytes(transfer.bytes.size());
  fragment.set_data(transfer.bytes.data() + transfer.offset, size);
  sent_bytes_ += size;
  if (size != 0 && window_.load() != 0ns) {
    fragment.set_sequence(sent_bytes_);
    unacknowledged_.push_back({fragment.sequence(), runtime_.now()});
  }
  transport_.send(transfer.target, Lane::kBulk, message);
  transfer.offset += size;
  transfer.service_time = runtime_.now();
  credit_bytes_ -= static_cast<double>(size);
  queued_bytes_ -= size;
}

}  // namespace twinstore
