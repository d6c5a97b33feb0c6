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
// A fragment leaves the window after two round trips and this much, since its target may be dead or paused.
constexpr Duration kAckTimeoutMargin = 200ms;
// A window holds this many fragments, unless they have the minimum size.
constexpr int kWindowFragmentCount = 4;
// Fragments leave this much faster than the window's rate, so that the acknowledgements set the pace. A
// window below the size of a fragment acts only through that rate.
constexpr double kPacingFactor = 1.25;
constexpr CongestionWindow::Options kWindowOptions{.probe_share = 0.8, .max_bytes = 1 << 27};
constexpr Duration kTargetDelay = 250us;
constexpr double kMinWindowBytes = 16;
// An idle window returns to the size of one fragment.
constexpr Duration kIdleTimeout = 1s;

double convert_to_seconds(Duration duration) { return duration / 1.0s; }

}  // namespace

FragmentSender::FragmentSender(Runtime& runtime, Transport& transport)
    : runtime_(runtime), transport_(transport), congestion_window_(kWindowOptions) {
  congestion_window_.restart(kMinFragmentBytes);
}

void FragmentSender::adapt_window(std::optional<WindowInputs> inputs) {
  runtime_.post([this, inputs] {
    window_inputs_ = inputs;
    window_rate_ = inputs ? std::min(rate_.load(), congestion_window_.get_rate()) : rate_.load();
    if (!inputs) return;
    // The bulk threads have a low priority. A queue that covered their pauses would delay counters, which do
    // not share those.
    congestion_window_.set_conditions({.target_delay = kTargetDelay,
                                       .min_bytes = kMinWindowBytes,
                                       .min_rate = inputs->min_rate,
                                       .mean_rate = inputs->mean_rate,
                                       .max_jitter = inputs->heartbeat_jitter / 2});
  });
}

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
  std::optional<SentFragment> last;
  for (; !unacknowledged_.empty() && unacknowledged_.front().sequence <= sequence;
       unacknowledged_.pop_front())
    last = unacknowledged_.front();
  if (!last) return;
  const Time now = runtime_.now();
  const uint64_t bytes = last->sequence - std::exchange(acknowledged_bytes_, last->sequence);
  ack_delay_ = std::min(ack_delay_.load(), now - last->send_time);
  if (!window_inputs_) return;
  congestion_window_.handle_ack({.bytes = bytes,
                                 .send_time = last->send_time,
                                 .round_trip = now - last->send_time + last->missing_send_time,
                                 .cluster_time = now + window_inputs_->cluster_time_offset},
                                now);
}

std::optional<Duration> FragmentSender::take_ack_delay() {
  const Duration delay = ack_delay_.exchange(Duration::max());
  return delay == Duration::max() ? std::nullopt : std::optional(delay);
}

FragmentSender::Limits FragmentSender::get_limits() const {
  Limits limits{.rate = rate_, .round_trip = window_};
  if (window_inputs_) {
    limits.window_bytes = static_cast<double>(congestion_window_.get_bytes());
    limits.round_trip = congestion_window_.get_base_delay();
    const double window_rate =
        limits.window_bytes / convert_to_seconds(congestion_window_.get_recent_round_trip());
    limits.rate = std::min(limits.rate, std::max(kPacingFactor * window_rate, window_inputs_->min_rate));
  } else if (limits.round_trip != 0ns) {
    limits.window_bytes = limits.rate * convert_to_seconds(limits.round_trip);
  }
  const double fragment_bytes = std::min(limits.rate * convert_to_seconds(kFragmentInterval),
                                         limits.window_bytes / kWindowFragmentCount);
  limits.fragment_bytes =
      static_cast<size_t>(std::clamp<double>(fragment_bytes + 1, kMinFragmentBytes, kMaxUnsentBytes));
  return limits;
}

bool FragmentSender::has_room(const Limits& limits) const {
  const uint64_t bytes = sent_bytes_ - acknowledged_bytes_ + (limits.fragment_bytes / 2);
  return credit_bytes_ > 0 && (unacknowledged_.empty() || static_cast<double>(bytes) < limits.window_bytes);
}

bool FragmentSender::can_send(const Transfer& transfer) const {
  return transfer.offset < transfer.bytes.size() &&
         transport_.get_queued_bytes(transfer.target, Lane::kBulk) < kMaxUnsentBytes;
}

FragmentSender::Transfer* FragmentSender::find_next_transfer() {
  auto first = std::ranges::find_if(transfers_, [&](const auto& entry) { return can_send(entry.second); });
  if (first == transfers_.end()) return nullptr;
  // With two targets in flight, the acknowledgements of one keep the window moving while the other is paused
  // or waits for a retransmission.
  for (auto& [priority, transfer] :
       std::ranges::subrange(first, transfers_.upper_bound(first->first | UINT32_MAX))) {
    if (std::ranges::count(unacknowledged_, transfer.target, &SentFragment::target) <
            kWindowFragmentCount / 2 &&
        can_send(transfer))
      return &transfer;
  }
  return &first->second;
}

void FragmentSender::send_fragments() {
  const Time now = runtime_.now();
  if (congestion_window_.is_idle_since(now - kIdleTimeout)) congestion_window_.restart(kMinFragmentBytes);
  const Limits limits = get_limits();
  while (!unacknowledged_.empty() &&
         now - unacknowledged_.front().send_time > 2 * limits.round_trip + kAckTimeoutMargin)
    remove_fragments(unacknowledged_.front().sequence);
  credit_bytes_ =
      std::min(credit_bytes_ + limits.rate * convert_to_seconds(now - std::exchange(credit_time_, now)),
               limits.rate * convert_to_seconds(kMaxBurstFragmentCount * kFragmentInterval));
  while (Transfer* transfer = has_room(limits) ? find_next_transfer() : nullptr)
    send_fragment(*transfer, limits.fragment_bytes, limits.round_trip);
  for (auto& [priority, transfer] : transfers_) {
    if (now - transfer.service_time >= kProgressInterval && can_send(transfer))
      send_fragment(transfer, 0, 0ns);
  }
  remove_transfers([&](const Transfer& transfer) {
    return transfer.offset == transfer.bytes.size() || now - transfer.service_time > kFetchTimeout;
  });
  congestion_window_.finish_sending(!transfers_.empty() && !has_room(limits) && limits.rate < rate_);
  if (transfers_.empty() || std::exchange(is_timer_set_, true)) return;
  runtime_.schedule(kFragmentInterval, [this] {
    is_timer_set_ = false;
    send_fragments();
  });
}

void FragmentSender::send_fragment(Transfer& transfer, size_t max_bytes, Duration round_trip) {
  const size_t size = std::min(max_bytes, transfer.bytes.size() - transfer.offset);
  wire::PeerMessage message;
  wire::FetchReply::Fragment& fragment = *(*message.mutable_fetch_reply() = transfer.head).mutable_fragment();
  fragment.set_offset(transfer.offset);
  fragment.set_total_bytes(transfer.bytes.size());
  fragment.set_data(transfer.bytes.data() + transfer.offset, size);
  sent_bytes_ += size;
  if (size != 0 && round_trip != 0ns) {
    fragment.set_sequence(sent_bytes_);
    unacknowledged_.push_back({fragment.sequence(), transfer.target, runtime_.now(),
                               round_trip / kWindowFragmentCount * (max_bytes - size) / max_bytes});
  }
  transport_.send(transfer.target, Lane::kBulk, message);
  transfer.offset += size;
  transfer.service_time = runtime_.now();
  credit_bytes_ -= static_cast<double>(size);
  queued_bytes_ -= size;
}

}  // namespace twinstore
