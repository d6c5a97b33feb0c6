#pragma once

#include <map>
#include <set>

#include "replication/context.h"

namespace twinstore {

class IntactValueFinder;

// Fetches the damaged values of this node's disks from the other copies of their volumes, and answers the
// same requests of other nodes. A value's checksum covers its version, so any copy may supply it, even an
// outdated one. The other site is asked only if this one does not supply it.
class ValueRepairer {
 public:
  // Returns null if the disk has no copy of the volume.
  using FinderLookup = std::function<IntactValueFinder*(VolumeId, DiskId)>;

  // `disks` are the attached ones.
  ValueRepairer(const NodeContext& context, const std::map<DiskId, LocalDisk>& disks,
                FinderLookup lookup_finder)
      : context_(context), disks_(disks), lookup_finder_(std::move(lookup_finder)) {}

  void handle_message(NodeId sender, wire::ValueRepair repair);
  void tick();

 private:
  struct Fetch {
    // The disks whose replies are expected, and those that have replied without the value.
    std::set<DiskId> awaited_disks;
    std::set<DiskId> lacking_disks;
    // Those of the other site, which have not been asked yet.
    std::set<DiskId> remote_disks;
    Time expiry{};
  };

  void send_requests(DiskId disk, DiskStore& store);
  // Asks the reachable ones of `sources` for the value that `disk` lacks.
  void request_value(DiskId disk, const DamagedValue& value, const std::set<DiskId>& sources, Fetch& fetch);
  void request_remote_value(DiskId disk, const DamagedValue& value, Fetch& fetch);
  void handle_request(NodeId sender, wire::ValueRepair request);
  // Whether each copy of `volume` has replied to `fetch` without the value, or was declared lost. The reply
  // of a disk that was emptied or rolled back says nothing about its earlier data.
  [[nodiscard]] bool is_value_lost(VolumeId volume, const Fetch& fetch) const;
  void send_message(NodeId node, wire::ValueRepair repair) const;

  const NodeContext& context_;
  const std::map<DiskId, LocalDisk>& disks_;
  const FinderLookup lookup_finder_;
  // By the damaged disk.
  std::map<DiskId, std::map<DamagedValue, Fetch>> fetches_;
  Lifetime lifetime_;
};

}  // namespace twinstore
