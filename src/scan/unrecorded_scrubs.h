#pragma once

#include <map>

#include "replication/context.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// A result is reported after this long even if an outvoted copy has not confirmed it.
inline constexpr Duration kVerdictTimeout = 30s;
// A compared copy serves scans for this long after the owner last had no verdict on it. The difference from
// kVerdictTimeout covers the clocks' rates.
inline constexpr Duration kComparedCopyLease = kVerdictTimeout * 2 / 3;

// The scrub results that this node knows and the map lacks. It tells them to the volume's members, and
// reports those of the volumes that this node owns. Every member's node keeps a result with a mismatch, and
// repeats it to the current owner, so the result outlasts a change or a crash of the owner.
class UnrecordedScrubs {
 public:
  explicit UnrecordedScrubs(const NodeContext& context) : context_(context) {}

  // Does nothing if `volume` has a result already. `snapshot` is 0 unless this node has compared the copies.
  void add_result(VolumeId volume, const wire::UnrecordedScrub& scrub, SnapshotId snapshot = 0);
  // Call before the copies apply the map.
  void apply_map();
  // Ignores replies to other callers.
  void handle_reply(const wire::ScanReadReply& reply);
  void send_verdicts();
  void fill_report(wire::NodeReport& report) const;
  void fill_heartbeat(wire::Heartbeat& heartbeat) const;

  [[nodiscard]] bool has_result(VolumeId volume) const { return entries_.contains(volume); }
  [[nodiscard]] bool is_outvoted(VolumeId volume, DiskId disk) const;

 private:
  struct Recipient {
    uint64_t call_id = 0;
    bool has_confirmed = false;
  };

  struct Entry {
    wire::UnrecordedScrub scrub;
    SnapshotId snapshot = 0;
    Time report_deadline{};
    Time send_time{};
    std::map<DiskId, Recipient> recipients;
  };

  void add_entry(VolumeId volume, const wire::UnrecordedScrub& scrub, SnapshotId snapshot);
  // Returns the existing one, if any.
  Recipient& add_recipient(Entry& entry, DiskId disk) const;
  // The outvoted disks that have not confirmed the result.
  static std::vector<DiskId> list_awaited_disks(const Entry& entry);

  const NodeContext& context_;
  std::map<VolumeId, Entry> entries_;
};

}  // namespace twinstore
