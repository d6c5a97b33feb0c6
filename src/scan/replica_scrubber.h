#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "scan/snapshot_opener.h"

namespace twinstore {

// A result is reported after this long even if an outvoted copy has not confirmed it.
inline constexpr Duration kVerdictTimeout = 30s;
// A compared copy serves scans for this long after the owner last had no verdict on it. The difference from
// kVerdictTimeout covers the clocks' rates.
inline constexpr Duration kComparedCopyLease = kVerdictTimeout * 2 / 3;

// Compares the in-sync copies of each volume that this node owns, once per interval and one volume at a
// time. Every copy digests the same snapshot, so writes continue and only digests cross the network.
// It finds what checksums cannot: copies that are each intact but hold different records.
class ReplicaScrubber {
 public:
  // Called with true when a result outvotes the owner's own copy, and with false when the map has that result
  // or another node owns the volume.
  using OutvotedOwnerListener = std::function<void(VolumeId volume, bool is_result_pending)>;

  ReplicaScrubber(const NodeContext& context, Duration interval, OutvotedOwnerListener listener);
  void set_interval(Duration interval) { interval_ = interval; }

  // These ignore replies to other callers.
  void handle_step_reply(const wire::SnapshotStepReply& reply);
  void handle_read_reply(const wire::ScanReadReply& reply);
  void tick();
  // Adds the results that the map does not hold yet.
  void fill_report(wire::NodeReport& report);
  void fill_heartbeat(wire::Heartbeat& heartbeat) const;

 private:
  struct Copy {
    // Empty once the whole volume is digested.
    std::string next_key{kFirstRecordKey};
    uint64_t digest = 0;
    // Of the current page; 0 before its first request.
    uint64_t call_id = 0;
    Time send_time{};
    Time progress_time{};
  };

  struct Scrub {
    Scrub(const NodeContext& context, const wire::VolumeInfo& info);

    const VolumeId volume;
    const Epoch epoch;
    const SnapshotId snapshot;
    SnapshotOpener opener;
    std::map<DiskId, Copy> copies;
    Time lease_renewal_time{};
  };

  // A notice to a compared copy, other than an outvoted owner. The result is reported once each outvoted copy
  // has confirmed it, or at `expiry`.
  struct Verdict {
    VolumeId volume = 0;
    DiskId disk = 0;
    uint64_t call_id = 0;
    Time send_time{};
    Time expiry{};
    // 0 if the copy is outvoted.
    SnapshotId passed_snapshot = 0;
  };

  [[nodiscard]] bool is_due(const wire::VolumeInfo& volume) const;
  void start_next_scrub();
  // Returns false if the scrub cannot finish.
  bool advance_scrub();
  void request_page(DiskId disk, Copy& copy);
  void send_leases(Duration duration);
  void record_result();
  // `passed_snapshot` is 0 if the copy on `disk` is outvoted.
  void add_verdict(const wire::VolumeInfo& volume, DiskId disk, SnapshotId passed_snapshot);
  // A volume can be split before the map has its result. Its children's copies have the compared cells too.
  void copy_mismatches_to_children();
  void send_verdicts();

  const NodeContext& context_;
  Duration interval_;
  const OutvotedOwnerListener listener_;
  const uint64_t start_seconds_;
  std::optional<Scrub> scrub_;
  Time next_search_time_{};
  // When each volume may be tried again.
  std::map<VolumeId, Time> retry_times_;
  std::map<VolumeId, wire::ScrubResult> unrecorded_results_;
  std::vector<Verdict> unconfirmed_verdicts_;
};

}  // namespace twinstore
