#include "admission/link_sender.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr Duration kMinDelayTarget = 1ms;
// The share that a sender keeps whatever the delay.
constexpr double kMinWindow = 2 << 10;
// By priority, in bytes.
constexpr std::array<double, 4> kWeights = {2048, 128, 64, 4};
// A reply that has waited this long sends one fragment out of order, so that its fetch does not time out.
constexpr Duration kMaxTransferWait = 1s;
constexpr double kMaxWindow = 16 << 20;
constexpr size_t kMaxFragmentBytes = 64 << 10;
// Each fragment and its acknowledgement cost system calls at both ends, but a large one is itself a burst on
// the link. The site's windows together hold about one round trip.
constexpr int kFragmentsPerSiteWindow = 12;
constexpr int kMinFragmentsPerWindow = 3;
// The fractions by which the window changes per round trip; the decrease is per unit of log(window /
// weight). For a window of 40 KiB at the first priority, they balance when a quarter of the delays are below
// the target.
constexpr double kIncrease = 0.09;
constexpr double kDecrease = 0.01;
constexpr size_t kMaxQueuedBytes = 256 << 20;
constexpr Duration kAckTimeout = 2s;

// Fragments may catch up on this much lateness of the event loop.
constexpr Duration kPacingSlack = 500us;
// Windows include the standing queue, so they overstate the spare rate. Both factors favour live traffic.
constexpr double kForwardBurstFactor = 1.5;
constexpr double kReverseBurstFactor = 0.65;
constexpr Duration kMaxBurstDuration = 250ms;
// All senders pause together, by the wall clock. Otherwise their standing queue would enter the minimum round
// trip, and grow each time that the minimum expires.
constexpr Duration kDrainPeriod = 1min;
constexpr Duration kDrainDuration = 200ms;
// Two clocks drift apart by at most one part in this many.
constexpr int kClockDriftDivisor = 2000;

using Seconds = std::chrono::duration<double>;

}  // namespace

LinkSender::LinkSender(ControlOptions options, Runtime& runtime, Transport& transport)
    : options_(options),
      runtime_(runtime),
      transport_(transport),
      next_sequence_(runtime.generate_random() >> 1),
      window_(options.resync_pacing == ResyncPacing::kDelay ? kMinWindow : kMaxWindow) {}

void LinkSender::send_reply(NodeId target, const wire::FetchReply& reply, int priority) {
  if (queued_bytes_ >= kMaxQueuedBytes) return;
  Transfer& transfer = transfers_.emplace_back(Transfer{.target = target,
                                                        .bytes = reply.SerializeAsString(),
                                                        .priority = priority,
                                                        .service_time = runtime_.now()});
  transfer.head.set_volume(reply.volume());
  transfer.head.set_target_disk(reply.target_disk());
  transfer.head.set_fetch_id(reply.fetch_id());
  queued_bytes_ += transfer.bytes.size();
  send_fragments();
}

bool LinkSender::has_room() const {
  if (options_.resync_pacing == ResyncPacing::kDelay &&
      runtime_.get_wall_micros() % (kDrainPeriod / 1us) >= (kDrainPeriod - kDrainDuration) / 1us)
    return false;
  if (is_probing()) return in_flight_.empty();
  return static_cast<double>(in_flight_bytes_) < window_ || runtime_.now() < reverse_burst_end_time_;
}

bool LinkSender::is_probing() const { return is_behind_burst_ || runtime_.now() < forward_burst_end_time_; }

size_t LinkSender::get_active_window() const {
  return options_.resync_pacing == ResyncPacing::kDelay && is_limiting() ? static_cast<size_t>(window_) : 0;
}

Duration LinkSender::get_delay_target() const {
  return std::max(kMinDelayTarget, round_trip_time_.get_minimum() / 4);
}

Duration LinkSender::get_window_interval() const {
  return reverse_baselines_.empty() ? 0ns : round_trip_time_.get_minimum() + get_delay_target() / 2;
}

size_t LinkSender::get_fragment_bytes() const {
  if (is_probing()) return static_cast<size_t>(kMinWindow);
  const double bytes =
      std::min(std::max(site_window_, window_) / kFragmentsPerSiteWindow, window_ / kMinFragmentsPerWindow);
  return std::min(static_cast<size_t>(std::max(kMinWindow, bytes)), kMaxFragmentBytes);
}

void LinkSender::handle_burst(double window_count, bool is_forward) {
  if (get_active_window() == 0) return;
  const Time now = runtime_.now();
  const Seconds duration =
      get_window_interval() * window_count * (is_forward ? kForwardBurstFactor : kReverseBurstFactor);
  Time& end_time = is_forward ? forward_burst_end_time_ : reverse_burst_end_time_;
  end_time = now + std::chrono::ceil<Duration>(
                       std::min<Seconds>(std::max(end_time - now, 0ns) + duration, kMaxBurstDuration));
  if (is_forward) {
    forward_burst_start_time_ = now;
    runtime_.schedule(end_time - now, lifetime_.bind([this] { send_fragments(); }));
  }
  send_fragments();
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
  const Time now = runtime_.now();
  const auto get_rank = [](const Transfer& transfer) {
    return std::pair(transfer.priority, transfer.head.volume());
  };
  const auto next = now - transfers_.front().service_time >= kMaxTransferWait
                        ? transfers_.begin()
                        : std::ranges::min_element(transfers_, {}, get_rank);
  Transfer transfer = std::move(*next);
  transfers_.erase(next);
  const size_t bytes = std::min(transfer.bytes.size() - transfer.offset, get_fragment_bytes());
  wire::PeerMessage message;
  *message.mutable_fetch_reply() = transfer.head;
  wire::FetchReply::Fragment& fragment = *message.mutable_fetch_reply()->mutable_fragment();
  fragment.set_sequence(++next_sequence_);
  fragment.set_offset(transfer.offset);
  fragment.set_total_bytes(transfer.bytes.size());
  fragment.set_data(transfer.bytes.data() + transfer.offset, bytes);
  transport_.send(transfer.target, Lane::kBulk, std::move(message));

  in_flight_.push_back({next_sequence_, transfer.target, bytes, now});
  in_flight_bytes_ += bytes;
  queued_bytes_ -= bytes;
  sent_bytes_ += bytes;
  if (options_.resync_pacing != ResyncPacing::kOff) {
    const Seconds interval_per_byte = options_.resync_pacing == ResyncPacing::kDelay
                                          ? Seconds(get_window_interval()) / window_
                                          : Seconds(1.0 / options_.resync_bytes_per_second);
    next_send_time_ = std::max(next_send_time_, now - kPacingSlack) +
                      std::chrono::ceil<Duration>(interval_per_byte * bytes);
  }
  transfer.offset += bytes;
  transfer.service_time = now;
  if (transfer.offset < transfer.bytes.size()) transfers_.push_back(std::move(transfer));
}

void LinkSender::handle_ack(NodeId sender, const wire::FragmentAck& ack) {
  const auto fragment = std::ranges::lower_bound(in_flight_, ack.sequence(), {}, &Fragment::sequence);
  if (fragment == in_flight_.end() || fragment->sequence != ack.sequence() || fragment->target != sender)
    return;
  if (options_.resync_pacing == ResyncPacing::kDelay) adjust_window(*fragment, ack);
  in_flight_bytes_ -= fragment->bytes;
  in_flight_.erase(fragment);
  send_fragments();
}

Duration LinkSender::measure_forward_delay(const Fragment& fragment, const wire::FragmentAck& ack) {
  const Time now = runtime_.now();
  const Duration total_delay = round_trip_time_.add_sample(now - fragment.send_time, now);
  const Duration transit_time = now - Time(ack.receive_time());
  ReverseBaseline& baseline = reverse_baselines_[fragment.target];
  // The bounds also absorb a step of either clock.
  const Duration drift = (now - std::exchange(baseline.update_time, now)) / kClockDriftDivisor;
  baseline.transit_time = std::clamp(baseline.transit_time + drift, transit_time - total_delay, transit_time);
  return total_delay - (transit_time - baseline.transit_time);
}

void LinkSender::adjust_window(const Fragment& fragment, const wire::FragmentAck& ack) {
  const Duration delay = measure_forward_delay(fragment, ack);
  // Busy event loops lengthen the delay too, and a smaller window would not shorten their queues.
  const Duration target = get_delay_target() + runtime_.get_load().queueing_delay + ack.loop_delay_us() * 1us;
  const bool is_below_target = delay < target;
  // Windows that do not fill the link overestimate a burst's duration.
  if (is_below_target && fragment.send_time > forward_burst_start_time_) forward_burst_end_time_ = {};
  is_behind_burst_ =
      delay > target + round_trip_time_.get_minimum() && fragment.send_time >= forward_burst_end_time_;
  // A window that is not used proves nothing about a larger one.
  if (is_below_target && transfers_.empty()) return;
  // A larger window decreases faster, so senders converge on windows in the ratio of their weights.
  const int priority =
      transfers_.empty() ? 0 : std::ranges::min_element(transfers_, {}, &Transfer::priority)->priority;
  const double change = is_below_target ? kIncrease : -kDecrease * std::log(window_ / kWeights.at(priority));
  window_ = std::clamp(window_ + change * static_cast<double>(fragment.bytes), kMinWindow, kMaxWindow);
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
