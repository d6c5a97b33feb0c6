#include "replication/link_scheduler.h"

#include <cmath>

#include "common/check.h"
#include "common/memory_budget.h"

namespace twinstore {
namespace {

// Smaller messages are bounded by the admission windows, like those of commits.
constexpr size_t kMinPacedBytes = size_t{8} << 10;
// A class has this many times the weight of the next lower one, which is therefore never starved.
constexpr double kClassWeightRatio = 8;
// A read is refused if it would wait for more than its remaining time divided by the first of these behind
// its own flow, or by the second in all. The first keeps a flood with the usual timeout within
// kTargetLatency, so that admission control does not take it for an overload.
constexpr int kFlowWaitDivisor = 12;
constexpr int kTotalWaitDivisor = 4;
// For a message without a deadline: the remaining time that is assumed, and when it is dropped.
constexpr Duration kUsualTimeout = 3s;
constexpr Duration kMaxTimeout = 60s;
// Beyond either, reads are refused. Messages that cannot be refused are dropped at twice as much.
constexpr size_t kMaxFlowBytes = size_t{32} << 20;
constexpr size_t kMaxQueuedBytes = size_t{128} << 20;
// A fragment is late after two round trips and this time.
constexpr Duration kLateFragmentMargin = 200ms;
// A fragment of this age that the transport no longer has is lost, or its acknowledgement is.
constexpr Duration kFragmentTimeout = 1s;
// A new window has reached the link's rate by the end of the first sample, unless the round trip is long.
constexpr Duration kRateSampleInterval = 200ms;
// One low sample may be a pause of either node.
constexpr double kRateDecreaseWeight = 0.25;
// The queue of a flood empties for moments. Without a rate, it would then accept every waiting client.
constexpr Duration kRateLifetime = 1s;

double get_weight(WorkClass priority) { return std::pow(kClassWeightRatio, -static_cast<int>(priority)); }

// The lower classes leave half of the memory to counters.
size_t get_max_queued_bytes(WorkClass priority) {
  return priority == WorkClass::kCounter ? kMaxQueuedBytes : kMaxQueuedBytes / 2;
}

}  // namespace

bool LinkScheduler::is_paced(NodeId receiver, const wire::PeerMessage& message) const {
  return fragment_receivers_.contains(receiver) && message.ByteSizeLong() >= kMinPacedBytes;
}

TransferWindow::Path LinkScheduler::describe_path(NodeId receiver) const {
  const Duration round_trip = leases_.get_round_trip_time(receiver);
  const auto site_node_count = std::ranges::count_if(
      map_.get_nodes(),
      [site = map_.get_node(node_).site()](const auto& entry) { return entry.second.site() == site; });
  return {round_trip, std::min(round_trip, min_round_trip_.get_minimum()),
          static_cast<size_t>(site_node_count), jitter_.get_jitter()};
}

void LinkScheduler::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  const bool is_remote = map_.are_in_different_sites(node_, sender);
  if (const Duration round_trip = leases_.get_round_trip_time(sender); is_remote && round_trip > 0ns) {
    min_round_trip_.add_sample(round_trip, runtime_.now());
    jitter_.add_sample(round_trip);
  }
  if (heartbeat.accepts_fragments() && is_remote) {
    fragment_receivers_.insert(sender);
  } else {
    fragment_receivers_.erase(sender);
  }
}

LinkScheduler::FlowId LinkScheduler::make_flow_id(const Route& route, size_t bytes) {
  return {route.priority, bytes > MemoryBudget::kSmallBytes, route.share_id};
}

double LinkScheduler::count_preceding_bytes(const FlowId& flow_id, size_t bytes) const {
  const auto own = flows_.find(flow_id);
  const auto own_bytes = static_cast<double>(bytes + (own == flows_.end() ? 0 : own->second.queued_bytes));
  double sum = 0;
  for (const auto& [id, flow] : flows_) {
    sum += std::min(static_cast<double>(flow.queued_bytes),
                    own_bytes * get_weight(id.priority) / get_weight(flow_id.priority));
  }
  return sum;
}

bool LinkScheduler::has_room(const Route& route, const wire::PeerMessage& message) const {
  if (flows_.empty() || !is_paced(route.receiver, message)) return true;
  const size_t bytes = message.GetCachedSize();
  const FlowId flow_id = make_flow_id(route, bytes);
  const auto flow = flows_.find(flow_id);
  if ((flow != flows_.end() && flow->second.queued_bytes > kMaxFlowBytes) ||
      (flow_id.is_large && queued_bytes_ > get_max_queued_bytes(route.priority)))
    return false;
  if (!rate_) return true;
  // The parts of one Get do not refuse each other, which would waste those that are accepted.
  const uint64_t read_id = message.has_read() ? message.read().read_id() : message.read_reply().read_id();
  const auto is_same_read = [&](const Message& other) {
    return read_id != 0 && !other.ids.empty() && other.ids.front().call_id == read_id;
  };
  if (flow != flows_.end() && std::ranges::any_of(flow->second.messages, is_same_read)) return true;
  const Duration timeout = route.deadline ? *route.deadline - runtime_.now() : kUsualTimeout;
  const double max_bytes = *rate_ * (timeout / 1.0s);
  return count_preceding_bytes(flow_id, 0) <= max_bytes / kFlowWaitDivisor &&
         count_preceding_bytes(flow_id, bytes) <= max_bytes / kTotalWaitDivisor;
}

Error LinkScheduler::make_refusal() {
  constexpr uint32_t kRetryDelayMs = 200;
  return {ErrorCode::kResourceExhausted, "too many large reads are waiting for the link between the sites",
          kRetryDelayMs};
}

void LinkScheduler::send_message(const Route& route, Ids ids, const wire::PeerMessage& message) {
  if (!is_paced(route.receiver, message))
    return in_flight_.send_message(route.receiver, ids, route.lane, message);
  if (queued_bytes_ > 2 * get_max_queued_bytes(route.priority)) return;
  const size_t bytes = message.GetCachedSize();
  const FlowId flow_id = make_flow_id(route, bytes);
  const Lane lane = flow_id.is_large ? choose_bulk_lane(route.priority) : route.lane;
  const Time now = runtime_.now();
  measure_rate(now);
  if (try_send_whole({route.receiver, lane}, ids, message)) return;
  Flow& flow = flows_.try_emplace(flow_id, Flow{.virtual_time = virtual_time_}).first->second;
  flow.messages.push_back({.id = ++next_id_,
                           .connection = {route.receiver, lane},
                           .deadline = route.deadline.value_or(now + kMaxTimeout),
                           .ids = {ids.begin(), ids.end()},
                           .bytes = message.SerializeAsString()});
  flow.queued_bytes += bytes;
  queued_bytes_ += bytes;
  queued_bytes_by_receiver_[route.receiver] += bytes;
  in_flight_.hold_ids(ids);
  send_fragments();
}

bool LinkScheduler::try_send_whole(Connection connection, Ids ids, const wire::PeerMessage& message) {
  const size_t bytes = message.GetCachedSize();
  window_.start_sending(runtime_.now());
  if (!flows_.empty() || window_bytes_ + bytes > window_.get_bytes() ||
      blocked_connections_.contains(connection))
    return false;
  in_flight_.send_message(connection.receiver, ids, connection.lane, message);
  wire::PeerMessage empty_fragment;
  transmit_fragment(connection, {}, empty_fragment, bytes);
  window_.finish_sending(window_bytes_, runtime_.now());
  return true;
}

void LinkScheduler::send_fragments() {
  window_.start_sending(runtime_.now());
  while (window_bytes_ < window_.get_bytes() && send_next_fragment()) {
  }
  window_.finish_sending(window_bytes_, runtime_.now());
}

bool LinkScheduler::send_next_fragment() {
  const auto find_message = [this](Flow& flow) {
    return std::ranges::find_if(flow.messages, [this](const Message& message) {
      return !blocked_connections_.contains(message.connection);
    });
  };
  auto next = flows_.end();
  for (auto entry = flows_.begin(); entry != flows_.end(); ++entry) {
    if ((next == flows_.end() || entry->second.virtual_time < next->second.virtual_time) &&
        find_message(entry->second) != entry->second.messages.end())
      next = entry;
  }
  if (next == flows_.end()) return false;
  auto& [flow_id, flow] = *next;
  const auto message = find_message(flow);
  const size_t bytes = std::min(window_.get_fragment_bytes(), message->bytes.size() - message->offset);
  // A flow earns no credit while it is blocked.
  virtual_time_ = std::max(virtual_time_, flow.virtual_time);
  flow.virtual_time = virtual_time_ + static_cast<double>(bytes) / get_weight(flow_id.priority);
  send_fragment(flow, *message, bytes);
  if (message->offset == message->bytes.size()) flow.messages.erase(message);
  if (flow.messages.empty()) flows_.erase(next);
  return true;
}

void LinkScheduler::send_fragment(Flow& flow, Message& message, size_t bytes) {
  dequeue_bytes(flow, message, bytes);
  wire::PeerMessage envelope;
  wire::MessageFragment& fragment = *envelope.mutable_message_fragment();
  fragment.set_message_id(message.id);
  fragment.set_offset(message.offset);
  fragment.set_total_bytes(message.bytes.size());
  fragment.set_data(message.bytes.data() + message.offset, bytes);
  fragment.set_has_more(queued_bytes_by_receiver_[message.connection.receiver] != 0);
  message.offset += bytes;
  const Ids finished_ids = message.offset == message.bytes.size() ? Ids(message.ids) : Ids();
  in_flight_.release_ids(finished_ids);
  transmit_fragment(message.connection, finished_ids, envelope, bytes);
}

void LinkScheduler::transmit_fragment(Connection connection, Ids ids, wire::PeerMessage& envelope,
                                      size_t bytes) {
  envelope.mutable_message_fragment()->set_sequence(++next_id_);
  in_flight_.send_message(connection.receiver, ids, connection.lane, envelope);
  unacknowledged_fragments_[next_id_] = {connection, bytes, runtime_.now(),
                                         transport_.get_accepted_bytes(connection.receiver, connection.lane)};
  window_bytes_ += bytes;
}

void LinkScheduler::dequeue_bytes(Flow& flow, const Message& message, size_t bytes) {
  flow.queued_bytes -= bytes;
  queued_bytes_ -= bytes;
  queued_bytes_by_receiver_[message.connection.receiver] -= bytes;
}

void LinkScheduler::handle_ack(const wire::MessageFragmentAck& ack) {
  const auto entry = unacknowledged_fragments_.find(ack.sequence());
  if (entry == unacknowledged_fragments_.end()) return;
  const Fragment& fragment = entry->second;
  window_.handle_ack({.bytes = fragment.bytes,
                      .send_time = fragment.send_time,
                      .loop_delay = ack.loop_delay_us() * 1us + runtime_.get_load().queueing_delay,
                      .cluster_time = elapsed_clock_.get_micros() * 1us,
                      .path = describe_path(fragment.connection.receiver)},
                     runtime_.now());
  sample_bytes_ += fragment.bytes;
  remove_fragment(entry);
  send_fragments();
}

void LinkScheduler::remove_fragment(FragmentMap::iterator entry) {
  const Fragment& fragment = entry->second;
  if (fragment.is_late) {
    blocked_connections_.erase(blocked_connections_.find(fragment.connection));
  } else {
    window_bytes_ -= fragment.bytes;
  }
  unacknowledged_fragments_.erase(entry);
}

void LinkScheduler::expire_fragments(Time now) {
  for (auto next = unacknowledged_fragments_.begin(); next != unacknowledged_fragments_.end();) {
    const auto entry = next++;
    Fragment& fragment = entry->second;
    const auto [receiver, lane] = fragment.connection;
    const Duration age = now - fragment.send_time;
    if (age >= kFragmentTimeout && transport_.get_unacknowledged_bytes(receiver, lane) <=
                                       transport_.get_accepted_bytes(receiver, lane) - fragment.end_offset) {
      remove_fragment(entry);
    } else if (!fragment.is_late && age >= 2 * window_.get_mean_round_trip() + kLateFragmentMargin) {
      TWINSTORE_PROBE("link.block_connection");
      fragment.is_late = true;
      window_bytes_ -= fragment.bytes;
      blocked_connections_.insert(fragment.connection);
    }
  }
}

void LinkScheduler::cancel_message(const InFlightMessages::Id& id) {
  drop_messages([&](const Message& message) { return std::ranges::count(message.ids, id) > 0; });
}

void LinkScheduler::drop_messages(absl::FunctionRef<bool(const Message&)> is_obsolete) {
  for (auto& [id, flow] : flows_) {
    for (const Message& message : flow.messages) {
      if (!is_obsolete(message)) continue;
      TWINSTORE_PROBE("link.drop_message");
      dequeue_bytes(flow, message, message.bytes.size() - message.offset);
      in_flight_.release_ids(message.ids);
    }
    std::erase_if(flow.messages, is_obsolete);
  }
  std::erase_if(flows_, [](const auto& entry) { return entry.second.messages.empty(); });
}

void LinkScheduler::measure_rate(Time now) {
  const Duration elapsed = now - sample_start_time_;
  if (flows_.empty() || window_bytes_ < window_.get_bytes()) {
    if (now >= rate_expiry_) rate_.reset();
  } else if (elapsed >= kRateSampleInterval) {
    const double rate = static_cast<double>(sample_bytes_) / (elapsed / 1.0s);
    rate_ = std::max(rate, std::lerp(rate_.value_or(rate), rate, kRateDecreaseWeight));
    rate_expiry_ = now + kRateLifetime;
  } else {
    return;
  }
  sample_start_time_ = now;
  sample_bytes_ = 0;
}

void LinkScheduler::tick() {
  if (flows_.empty() && unacknowledged_fragments_.empty()) return;
  const Time now = runtime_.now();
  expire_fragments(now);
  drop_messages([&](const Message& message) {
    return now >= message.deadline || is_unreachable(message.connection.receiver) ||
           !fragment_receivers_.contains(message.connection.receiver);
  });
  send_fragments();
  measure_rate(now);
}

}  // namespace twinstore
