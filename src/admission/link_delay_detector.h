#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_map.h"
#include "common/timing.h"
#include "common/transport.h"

namespace twinstore {

// Tells a link whose queue delays the heartbeats from one that is cut: the former keeps delivering.
class LinkDelayDetector {
 public:
  LinkDelayDetector(NodeId node, const Timing& timing, const Runtime& runtime, const Transport& transport,
                    const ClusterMap& map)
      : node_(node), timing_(timing), runtime_(runtime), transport_(transport), map_(map) {}

  // `round_trip_time` is empty unless the heartbeat echoes one of this process.
  void handle_heartbeat(NodeId sender, std::optional<Duration> round_trip_time);
  // Call once per heartbeat interval. Returns whether, since the previous call, the other site's heartbeats
  // were all late, or were missing while its data arrived.
  bool detect_delay();

 private:
  const NodeId node_;
  const Timing& timing_;
  const Runtime& runtime_;
  const Transport& transport_;
  const ClusterMap& map_;
  // Of the other site's heartbeats: the latest arrival, and the shortest round trip since detect_delay().
  Time heartbeat_time_ = Time::max();
  std::optional<Duration> round_trip_time_;
  std::map<NodeId, uint64_t> received_bytes_;
};

}  // namespace twinstore
