#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "cluster/repair_priority.h"
#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// Where the data of a resynchronization comes from.
enum class ResyncPath : uint8_t { kLink, kSite, kOwnLog };
inline constexpr int kResyncPathCount = 3;

// A replica's request to fetch one piece of its gap, or to replay its own log.
struct ResyncDemand {
  VolumeId volume = 0;
  DiskId target = 0;
  ResyncPath path = ResyncPath::kSite;
  // The volume's risk: fewer in-sync copies go first, then fewer sites that hold one.
  int full_copy_count = 0;
  int full_site_count = 0;
  RepairPriority priority = RepairPriority::kNormal;
  // The target is in the volume's home site, and the owner is not.
  bool awaits_failback = false;
  // The length of the gap. Empty if the replica needs the cells of a snapshot, and 0 for its state alone.
  std::optional<LogIndex> missing_entry_count;
  // An estimate of the whole gap; 0 before a snapshot's size is known.
  uint64_t remaining_bytes = 0;
  // Of the whole snapshot, if the replica needs its cells.
  uint64_t total_bytes = 0;
};

// Permission for one fetch or replay. Destroying it ends that, successful or not.
class ResyncPermit {
 public:
  virtual ~ResyncPermit() = default;
  // A reply of `reply_bytes` has lowered ResyncDemand::remaining_bytes by `progress_bytes`.
  virtual void record_progress(size_t reply_bytes, int64_t progress_bytes) = 0;
  // Whether a snapshot may continue on a target disk with this usage. If not, the holder must not fetch.
  [[nodiscard]] virtual bool check_space(uint64_t used_bytes, uint64_t capacity_bytes) = 0;
};

// Decides when this node's replicas may fetch, and paces its replies to others. It outlives its permits.
class ResyncPacer {
 public:
  using Grant = std::function<void(std::unique_ptr<ResyncPermit>)>;

  virtual ~ResyncPacer() = default;
  // `grant` runs later on the event loop, never inline.
  virtual void request_permit(ResyncDemand demand, Grant grant) = 0;
  // How long `source` would now take to read a reply to this node and to send its queue.
  [[nodiscard]] virtual Duration get_source_delay(NodeId source) const = 0;
  // A fetch has waited `delay` for this node to read its data. The read need not have ended.
  virtual void record_read_delay(Duration delay) = 0;
  // Sends `reply`, which answers `fetch`, as fast as the path to `target` allows.
  virtual void send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) = 0;
};

}  // namespace twinstore
