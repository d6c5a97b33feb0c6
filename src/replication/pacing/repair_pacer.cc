#include "replication/pacing/repair_pacer.h"

#include <algorithm>

#include "common/admission_times.h"
#include "common/moving_average.h"
#include "replication/pacing/reply_rank.h"

namespace twinstore {
namespace {

// In bytes per second. The link's rate is that of a whole site.
constexpr double kMinLinkRate = 125e3;
constexpr double kUnpacedRate = 1e12;
// After yielding, the maximum rate across the link grows by this factor in each interval.
constexpr double kRecoveryFactor = 1.15;
// At a fixed rate, the window covers the round trip and this much.
constexpr Duration kFixedRateWindowSlack = 40ms;
// The link is full if it delays every fragment of an interval by this much. That holds for kLinkFullPeriod.
constexpr Duration kFullLinkDelay = 20ms;
constexpr Duration kLinkFullPeriod = 500ms;
// Counters are slow if their mean latency exceeds two round trips of the link by this much.
constexpr Duration kSlowCounterLatency = 100ms;
// A shorter repair has not reached its rate, and needs no share.
constexpr Duration kLastingRepairDuration = 1s;
// A peer's figures count for this many heartbeat intervals.
constexpr int kRecentIntervalCount = 10;

}  // namespace

RepairPacer::RepairPacer(NodeId node, ControlOptions options, Duration heartbeat_interval, Runtime& runtime,
                         BulkServices bulk, const ClusterMap& map, const ElapsedClock& elapsed_clock)
    : node_(node),
      options_(options),
      heartbeat_interval_(heartbeat_interval),
      runtime_(runtime),
      map_(map),
      elapsed_clock_(elapsed_clock),
      link_{.sender{bulk.runtime, bulk.transport}},
      site_{.sender{bulk.runtime, bulk.transport}} {}

void RepairPacer::request_permit(ResyncDemand demand, Grant grant) {
  scheduler_.request_permit(demand, std::move(grant));
}

bool RepairPacer::is_recent(Time time) const {
  return runtime_.now() - time < kRecentIntervalCount * heartbeat_interval_;
}

Duration RepairPacer::get_source_delay(NodeId source) const {
  if (source == node_) return 0ns;
  const auto peer = peers_.find(source);
  if (peer == peers_.end() || !is_recent(peer->second.heartbeat_time)) return Duration::max();
  const wire::Heartbeat::Repair& repair = peer->second.repair;
  return (is_remote(source) ? repair.link_queue_ms() : repair.site_queue_ms()) * 1ms;
}

void RepairPacer::send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) {
  if (!map_.get_nodes().contains(target)) return;
  (is_remote(target) ? link_ : site_)
      .sender.queue_reply(target, map_.get_node(target).peer_address(), rank_reply(map_, fetch),
                          std::move(*reply.mutable_fetch_reply()));
}

void RepairPacer::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat,
                                   std::optional<Duration> round_trip_time) {
  if (!map_.get_nodes().contains(sender) || !map_.get_nodes().contains(node_)) return;
  Peer& peer = peers_[sender];
  peer.repair = heartbeat.repair();
  peer.heartbeat_time = runtime_.now();
  if (!round_trip_time) return;
  if (is_remote(sender)) link_jitter_.add_sample(*round_trip_time);
  // An echo that waited longer than an interval shows that the next heartbeat is late.
  const Duration sample =
      *round_trip_time + std::max<Duration>(0ns, heartbeat.echo_delay_us() * 1us - heartbeat_interval_);
  std::optional<Duration>& shortest = (is_remote(sender) ? link_ : site_).round_trip_time;
  shortest = std::min(sample, shortest.value_or(sample));
}

void RepairPacer::fill_heartbeat(wire::Heartbeat& heartbeat) const {
  const auto get_queue_ms = [](const Path& path, double rate) {
    const double seconds = static_cast<double>(path.sender.get_queued_bytes()) / std::max(rate, 1.0);
    return static_cast<uint32_t>(std::min(seconds * 1000, double{UINT32_MAX}));
  };
  if (link_.is_active) {
    heartbeat.mutable_repair()->set_link_bytes_per_second(
        static_cast<uint64_t>(link_.sender.get_window_rate()));
    heartbeat.mutable_repair()->set_link_queue_ms(get_queue_ms(link_, link_.sender.get_window_rate()));
  }
  if (site_.is_active)
    heartbeat.mutable_repair()->set_site_queue_ms(get_queue_ms(site_, site_rate_.get_rate()));
  read_delay_.add_to_heartbeat(heartbeat, runtime_.now());
}

void RepairPacer::fill_load(wire::NodeLoad& load) const {
  load.set_repair_bytes_per_second(static_cast<float>(sent_bytes_per_second_));
  // An operator's fixed rate says nothing about what other work takes.
  load.set_is_fetching(options_.resync_pacing == ResyncPacing::kDelay &&
                       runtime_.now() - idle_time_ > kLastingRepairDuration);
  load.set_is_repair_link_limited(link_.sender.get_queued_bytes() > 0);
}

bool RepairPacer::update_link_yielding(const LiveTraffic& live, std::optional<Duration> ack_delay) {
  const Time now = runtime_.now();
  if (link_.round_trip_time) link_round_trip_time_.add_sample(*link_.round_trip_time, now);
  const Duration round_trip_time = link_round_trip_time_.get_minimum();
  if (round_trip_time == Duration::max()) return false;
  if (live.has_link_backlog || (ack_delay && *ack_delay > round_trip_time + kFullLinkDelay))
    link_full_until_ = now + kLinkFullPeriod;
  return now < link_full_until_ &&
         (live.is_shed || live.mean_counter_latency > kSlowCounterLatency + 2 * round_trip_time);
}

void RepairPacer::adjust(const LiveTraffic& live) {
  if (!scheduler_.is_fetching()) idle_time_ = runtime_.now();
  scheduler_.adjust(options_.resync_pacing != ResyncPacing::kOff ? live : LiveTraffic());
  std::erase_if(peers_, [&](const auto& entry) { return !map_.get_nodes().contains(entry.first); });
  const uint64_t sent_bytes = adjust_link(live) + adjust_site();
  update_average(sent_bytes_per_second_, static_cast<double>(sent_bytes) / (heartbeat_interval_ / 1.0s),
                 heartbeat_interval_, kFastTimeConstant);
}

double RepairPacer::compute_mean_link_rate() const {
  double rate_sum = link_.sender.get_window_rate();
  int sender_count = 1;
  for (const auto& [id, peer] : peers_) {
    if (!is_recent(peer.heartbeat_time) || peer.repair.link_bytes_per_second() == 0 || is_remote(id))
      continue;
    rate_sum += static_cast<double>(peer.repair.link_bytes_per_second());
    ++sender_count;
  }
  return rate_sum / sender_count;
}

uint64_t RepairPacer::adjust_link(const LiveTraffic& live) {
  FragmentSender& sender = link_.sender;
  const bool must_yield = update_link_yielding(live, sender.take_ack_delay());
  const uint64_t sent_bytes = finish_interval(link_);
  if (options_.resync_pacing != ResyncPacing::kDelay) {
    const bool is_paced = options_.resync_pacing != ResyncPacing::kOff;
    sender.set_rate(is_paced ? static_cast<double>(options_.resync_bytes_per_second) : kUnpacedRate);
    sender.set_window(std::min(link_round_trip_time_.get_minimum(), link_.previous_round_trip_time) +
                      kFixedRateWindowSlack);
    sender.adapt_window(std::nullopt);
    return sent_bytes;
  }
  const double min_rate = kMinLinkRate / std::max(1.0, static_cast<double>(map_.get_nodes().size()) / 2);
  max_link_rate_ =
      must_yield ? std::min(max_link_rate_, sender.get_window_rate()) / 2 : max_link_rate_ * kRecoveryFactor;
  max_link_rate_ = std::clamp(max_link_rate_, min_rate, kUnpacedRate);
  sender.set_rate(max_link_rate_);
  sender.adapt_window({{.cluster_time_offset = elapsed_clock_.get_micros() * 1us - runtime_.now(),
                        .min_rate = min_rate,
                        .mean_rate = compute_mean_link_rate(),
                        .heartbeat_jitter = link_jitter_.get_jitter()}});
  return sent_bytes;
}

uint64_t RepairPacer::adjust_site() {
  const bool has_sample = site_.round_trip_time.has_value();
  const uint64_t sent_bytes = finish_interval(site_);
  const double allowed_bytes = site_rate_.get_rate() * (heartbeat_interval_ / 1.0s);
  site_rate_.add_sample({.interval = heartbeat_interval_,
                         .round_trip_time = site_.previous_round_trip_time,
                         .is_active = site_.is_active,
                         .is_limited = has_sample && site_.sender.get_queued_bytes() > 0 &&
                                       2 * static_cast<double>(sent_bytes) >= allowed_bytes});
  site_.sender.set_rate(options_.resync_pacing != ResyncPacing::kOff ? site_rate_.get_rate() : kUnpacedRate);
  return sent_bytes;
}

uint64_t RepairPacer::finish_interval(Path& path) const {
  const uint64_t total_bytes = path.sender.get_sent_bytes();
  const uint64_t sent_bytes = total_bytes - std::exchange(path.previous_sent_bytes, total_bytes);
  path.is_active = sent_bytes > 0 || path.sender.get_queued_bytes() > 0;
  // Silence is a round trip that is still growing.
  path.previous_round_trip_time = std::exchange(path.round_trip_time, std::nullopt)
                                      .value_or(path.previous_round_trip_time + heartbeat_interval_);
  return sent_bytes;
}

}  // namespace twinstore
