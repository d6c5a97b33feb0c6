#pragma once

#include <map>

#include "cluster/map_follower.h"
#include "common/timing.h"
#include "replication/context.h"

namespace twinstore {

// A node's disks: opens them once a map says what they must hold, closes those that fail, and retries. A disk
// is handed to the listener only once the map names its incarnation, since only then is the map known to be
// recent enough to act on it.
class DiskSet {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;
    virtual void attach_disk(LocalDisk disk, std::vector<StoredVolume> volumes) = 0;
    // The disk's store is destroyed next.
    virtual void detach_disk(DiskId disk) = 0;
  };

  // It uses only those of `disks` that the map assigns to `node`.
  DiskSet(NodeId node, const std::vector<DiskId>& disks, const Timing& timing, Runtime& runtime,
          const ClusterMap& map, DiskOpener& opener);

  // The disks get it with the next map.
  void set_scrub_interval(Duration interval) { scrub_interval_ = interval; }
  // Call after each map change, before any volume applies it. Each disk thus stores the outline of `follower`
  // before any entry of a new configuration.
  void attach_registered_disks(Listener& listener, MapFollower& follower);
  // Returns true if the controllers need a report now: a disk has failed or has begun to stall.
  bool tick(Listener& listener);
  void fill_report(wire::NodeReport& report) const;
  // Omits the disks that the node's file still lists, although another node has taken them over.
  void remove_foreign_disks(wire::NodeReport& report) const;
  void fill_heartbeat(wire::Heartbeat& heartbeat) const;
  // Adds DiskReport.usage to the disks that fill_report() listed.
  void add_usage(wire::NodeReport& report) const;
  // Of the attached disks.
  [[nodiscard]] std::map<DiskId, DiskHealth> get_healths() const;

 private:
  struct Slot {
    OpenedDisk opened;
    Incarnation incarnation = 0;
    uint64_t write_counter_at_open = 0;
    // Of the map outline that the attached disk stores.
    uint64_t outline_digest = 0;
    bool is_opening = false;
    bool is_attached = false;
    // See LocalDisk.
    std::shared_ptr<const bool> has_diverged_copy;
    std::string error;
    // `error` is about the data that the directory holds, not about the device.
    bool is_refused = false;
    Time reopen_time{};
    Duration reopen_delay{};
    Time open_time{};
  };

  void open_disk_if_due(DiskId id, Slot& slot);
  void store_outline(const MapFollower& follower);
  void fail_disk(DiskId id, Slot& slot, Error error);
  [[nodiscard]] std::optional<Error> find_error(DiskId id, const Slot& slot) const;

  const NodeId node_;
  const Timing& timing_;
  Duration scrub_interval_{};
  Runtime& runtime_;
  const ClusterMap& map_;
  DiskOpener& opener_;
  std::map<DiskId, Slot> slots_;
  Lifetime lifetime_;
};

}  // namespace twinstore
