#include "admission/link_sender.h"

#include <algorithm>
#include <cmath>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kMinDelayTarget = 1ms;
// The share that a sender keeps whatever the delay.
constexpr double kMinWindow = 2 << 10;
constexpr double kLastCopyWeight = 4;
constexpr double kMaxWindow = 16 << 20;
constexpr size_t kMaxFragmentBytes = 64 << 10;
constexpr int kFragmentsPerWindow = 8;
// The fractions by which the window changes per round trip; the decrease is per unit of log(window /
// minimum). For a window of 40 KiB they balance when a quarter of the delays are below the target.
constexpr double kIncrease = 0.09;
constexpr double kDecrease = 0.01;
constexpr size_t kMaxQueuedBytes = 256 << 20;
constexpr Duration kAckTimeout = 2s;

using Seconds = std::chrono::duration<double>;

}  // namespace

LinkSender::LinkSender(ControlOptions options, Runtime& runtime, Transport& transport)
    : options_(options),
      runtime_(runtime),
      transport_(transport),
      next_sequence_(runtime.generate_random() >> 1),
      window_(options.resync_pacing == ResyncPacing::kDelay ? kMinWindow : kMaxWindow) {}

void LinkSender::send_reply(NodeId target, const wire::FetchReply& reply, bool is_last_copy) {
  if (queued_bytes_ >= kMaxQueuedBytes) return;
  Transfer& transfer = transfers_.emplace_back(
      Transfer{.target = target, .bytes = reply.SerializeAsString(), .is_last_copy = is_last_copy});
  transfer.head.set_volume(reply.volume());
  transfer.head.set_target_disk(reply.target_disk());
  transfer.head.set_fetch_id(reply.fetch_id());
  queued_bytes_ += transfer.bytes.size();
  send_fragments();
}

bool LinkSender::has_room() const {
  return is_behind_burst_ ? in_flight_.empty() : static_cast<double>(in_flight_bytes_) < window_;
}

void LinkSender::send_fragments() {
  while (!transfers_.empty() && has_room() && !is_timer_set_) {
    if (const Duration wait = next_send_time_ - runtime_.now(); wait > 0ns) {
      is_timer_set_ = true;
      runtime_.schedule(wait, lifetime_.bind([this] {
        is_timer_set_ = false;
        send_fragments();
      }));
      return;
    }
    send_fragment();
  }
}

void LinkSender::send_fragment() {
  Transfer transfer = std::move(transfers_.front());
  transfers_.pop_front();
  const size_t bytes = std::min({transfer.bytes.size() - transfer.offset, kMaxFragmentBytes,
                                 static_cast<size_t>(std::max(kMinWindow, window_ / kFragmentsPerWindow))});
  wire::PeerMessage message;
  *message.mutable_fetch_reply() = transfer.head;
  wire::FetchReply::Fragment& fragment = *message.mutable_fetch_reply()->mutable_fragment();
  fragment.set_sequence(++next_sequence_);
  fragment.set_offset(transfer.offset);
  fragment.set_total_bytes(transfer.bytes.size());
  fragment.set_data(transfer.bytes.data() + transfer.offset, bytes);
  transport_.send(transfer.target, Lane::kBulk, std::move(message));

  const Time now = runtime_.now();
  in_flight_.push_back({next_sequence_, transfer.target, bytes, now});
  in_flight_bytes_ += bytes;
  queued_bytes_ -= bytes;
  sent_bytes_ += bytes;
  if (options_.resync_pacing == ResyncPacing::kFixedRate) {
    next_send_time_ =
        std::max(next_send_time_, now - 1ms) +
        std::chrono::ceil<Duration>(Seconds(static_cast<double>(bytes) / options_.resync_bytes_per_second));
  }
  transfer.offset += bytes;
  if (transfer.offset < transfer.bytes.size()) transfers_.push_back(std::move(transfer));
}

void LinkSender::handle_ack(NodeId sender, const wire::FragmentAck& ack) {
  const auto fragment = std::ranges::lower_bound(in_flight_, ack.sequence(), {}, &Fragment::sequence);
  if (fragment == in_flight_.end() || fragment->sequence != ack.sequence() || fragment->target != sender)
    return;
  const Time now = runtime_.now();
  if (options_.resync_pacing == ResyncPacing::kDelay)
    adjust_window(fragment->bytes, now - fragment->send_time, ack.loop_delay_us() * 1us);
  in_flight_bytes_ -= fragment->bytes;
  in_flight_.erase(fragment);
  send_fragments();
}

void LinkSender::adjust_window(size_t acked_bytes, Duration round_trip_time, Duration receiver_delay) {
  const Duration delay = round_trip_time_.add_sample(round_trip_time, runtime_.now());
  // Busy event loops lengthen the round trip too, and a smaller window would not shorten their queues.
  const Duration target = std::max(kMinDelayTarget, round_trip_time_.get_minimum() / 4) +
                          runtime_.get_load().queueing_delay + receiver_delay;
  const bool is_below_target = delay < target;
  is_behind_burst_ = delay > target + round_trip_time_.get_minimum();
  // A window that is not used proves nothing about a larger one.
  if (is_below_target && transfers_.empty()) return;
  // A larger window decreases faster, so senders converge on windows in the ratio of their minimums.
  const double min_window =
      kMinWindow * (std::ranges::any_of(transfers_, &Transfer::is_last_copy) ? kLastCopyWeight : 1);
  const double change = is_below_target ? kIncrease : -kDecrease * std::log(window_ / min_window);
  window_ = std::clamp(window_ + change * static_cast<double>(acked_bytes), kMinWindow, kMaxWindow);
}

void LinkSender::tick() {
  while (!in_flight_.empty() && runtime_.now() - in_flight_.front().send_time > kAckTimeout) {
    TWINSTORE_PROBE("link_sender.lose_fragment");
    const Fragment lost = in_flight_.front();
    in_flight_.pop_front();
    in_flight_bytes_ -= lost.bytes;
    // The target fetches again.
    std::erase_if(transfers_, [&](const Transfer& transfer) {
      if (transfer.target == lost.target) queued_bytes_ -= transfer.bytes.size() - transfer.offset;
      return transfer.target == lost.target;
    });
  }
  send_fragments();
}

}  // namespace twinstore
