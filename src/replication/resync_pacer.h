#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/ids.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// A replica's request to fetch one piece of its gap.
struct ResyncDemand {
  VolumeId volume = 0;
  // Equal to `target` for a replay of the replica's own log.
  DiskId source = 0;
  DiskId target = 0;
  bool crosses_link = false;
  // The volume's risk: fewer in-sync copies go first, then fewer sites that hold one.
  int full_copy_count = 0;
  int full_site_count = 0;
  // The target is in the volume's home site.
  bool is_home_copy = false;
  // And the owner is not.
  bool awaits_failback = false;
  // The length of the gap. Empty if the replica needs the cells of a snapshot, and 0 for its state alone.
  std::optional<LogIndex> missing_entry_count;
  // An estimate of the whole gap; 0 before a snapshot's size is known.
  uint64_t remaining_bytes = 0;
};

// Permission for one fetch. Destroying it ends the fetch, successful or not.
class ResyncPermit {
 public:
  virtual ~ResyncPermit() = default;
  [[nodiscard]] virtual size_t get_max_bytes() const = 0;
  // The reply arrived. One large entry or cell may exceed get_max_bytes().
  virtual void record_reply(size_t bytes, Duration source_cpu_delay) = 0;
};

// Decides when this node's replicas may fetch, and paces its replies to others. It outlives its permits.
class ResyncPacer {
 public:
  using Grant = std::function<void(std::unique_ptr<ResyncPermit>)>;

  virtual ~ResyncPacer() = default;
  // `grant` runs later on the event loop, never inline.
  virtual void request_permit(ResyncDemand demand, Grant grant) = 0;
  // Sends `reply`, which answers `fetch`, as fast as the path to `target` allows.
  virtual void send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) = 0;
};

}  // namespace twinstore
