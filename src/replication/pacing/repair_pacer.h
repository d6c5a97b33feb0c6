#pragma once

#include <array>
#include <limits>
#include <map>

#include "cluster/cluster_map.h"
#include "common/control_options.h"
#include "common/elapsed_clock.h"
#include "common/rolling_minimum.h"
#include "replication/pacing/fetch_scheduler.h"
#include "replication/pacing/fragment_sender.h"
#include "replication/pacing/live_traffic.h"
#include "replication/pacing/read_delay.h"
#include "replication/pacing/site_rate.h"

namespace twinstore {

// Paces a node's resynchronization. As a target it schedules the fetches. As a source it sends the replies
// from the bulk thread, within a window across the link and at a rate inside the site.
class RepairPacer final : public ResyncPacer {
 public:
  // The thread of `bulk` stops before the pacer is destroyed.
  RepairPacer(NodeId node, ControlOptions options, Duration heartbeat_interval, Runtime& runtime,
              BulkServices bulk, const ClusterMap& map, const ElapsedClock& elapsed_clock);
  void set_options(ControlOptions options, Duration heartbeat_interval) {
    options_ = options;
    heartbeat_interval_ = heartbeat_interval;
  }

  void request_permit(ResyncDemand demand, Grant grant) override;
  [[nodiscard]] Duration get_source_delay(NodeId source) const override;
  void record_read_delay(Duration delay) override { read_delay_.add_sample(delay, runtime_.now()); }
  void send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) override;

  // `round_trip_time` is empty unless `heartbeat` echoes one of this process.
  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat,
                        std::optional<Duration> round_trip_time);
  void fill_heartbeat(wire::Heartbeat& heartbeat) const;
  // Sets the fields by which batch work and reports leave repairs their share.
  void fill_load(wire::NodeLoad& load) const;
  // Call once per heartbeat interval.
  void adjust(const LiveTraffic& live);

  [[nodiscard]] const FetchScheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] FragmentSender& get_link_sender() { return link_.sender; }
  [[nodiscard]] const FragmentSender& get_link_sender() const { return link_.sender; }
  // Whether fetches are held back, or replies wait for this node's rate inside its site.
  [[nodiscard]] bool is_limited_by_load() const {
    return scheduler_.is_holding_back() || site_.sender.get_queued_bytes() > 0;
  }

 private:
  struct Path {
    FragmentSender sender;
    // The shortest of the current interval, and the sample of the previous one.
    std::optional<Duration> round_trip_time;
    Duration previous_round_trip_time{};
    uint64_t previous_sent_bytes = 0;
    bool is_active = false;
  };

  struct Peer {
    wire::Heartbeat::Repair repair;
    Time heartbeat_time{};
  };

  [[nodiscard]] bool is_remote(NodeId node) const { return map_.are_in_different_sites(node_, node); }
  [[nodiscard]] bool is_recent(Time time) const;
  // Whether the link is full while counters are slow or refused. `ack_delay` is the interval's shortest.
  bool update_link_yielding(const LiveTraffic& live, std::optional<Duration> ack_delay);
  // Of the active senders in this node's site.
  [[nodiscard]] double compute_mean_link_rate() const;
  // These return the bytes sent in the interval.
  uint64_t adjust_link(const LiveTraffic& live);
  uint64_t adjust_site();
  uint64_t finish_interval(Path& path) const;

  const NodeId node_;
  ControlOptions options_;
  Duration heartbeat_interval_;
  Runtime& runtime_;
  const ClusterMap& map_;
  const ElapsedClock& elapsed_clock_;
  FetchScheduler scheduler_{runtime_};
  Path link_;
  Path site_;
  // In bytes per second. It falls while the repairs yield the link.
  double max_link_rate_ = std::numeric_limits<double>::infinity();
  JitterMeter link_jitter_;
  SiteRate site_rate_;
  ReadDelay read_delay_;
  // On both paths.
  double sent_bytes_per_second_ = 0;
  // Unlike the base delay of a CongestionWindow, it does not adopt the queue of live traffic.
  RollingMinimum link_round_trip_time_;
  // The link counts as full until this time.
  Time link_full_until_ = Time::min();
  // When no fetch was last in progress.
  Time idle_time_ = runtime_.now();
  std::map<NodeId, Peer> peers_;
};

}  // namespace twinstore
