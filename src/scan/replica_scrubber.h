#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "scan/snapshot_opener.h"
#include "scan/unrecorded_scrubs.h"
#include "transaction/owner_context.h"

namespace twinstore {

// Compares the in-sync copies of each volume that this node owns, once per interval and one volume at a
// time. Every copy digests the same snapshot, so writes continue and only digests cross the network.
// It finds what checksums cannot: copies that are each intact but hold different records or outcomes.
//
// A split's child also needs a fork check, which is a scrub that looks for foreign records. Release 0.3.0
// could fork a child again from the purged parent, on a disk whose log was damaged, and rebuilds spread such
// a copy.
class ReplicaScrubber {
 public:
  // Returns null unless this node serves the volume.
  using OwnerFinder = std::function<OwnerContext*(VolumeId)>;

  ReplicaScrubber(const NodeContext& context, Duration interval, UnrecordedScrubs& results,
                  const std::set<VolumeId>& owned_volumes, OwnerFinder find_owner);
  void set_interval(Duration interval) { interval_ = interval; }

  // These ignore replies to other callers.
  void handle_step_reply(const wire::SnapshotStepReply& reply);
  void handle_read_reply(const wire::ScanReadReply& reply);
  void tick();
  void fill_report(wire::NodeReport& report) const { results_.fill_report(report); }
  void fill_heartbeat(wire::Heartbeat& heartbeat) const { results_.fill_heartbeat(heartbeat); }

 private:
  struct Copy {
    [[nodiscard]] bool is_at_outcomes() const { return next_key < kFirstRecordKey; }

    // Empty once the whole volume is digested.
    std::string next_key{kFirstOutcomeKey};
    uint64_t digest = 0;
    uint64_t outcome_digest = 0;
    bool has_foreign_record = false;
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
    const Timestamp min_outcome_version;
    SnapshotOpener opener;
    std::map<DiskId, Copy> copies;
    Time lease_renewal_time{};
    // Cleared when a copy's node is too old to answer.
    bool checks_fork = false;
    // Likewise, and when a compared outcome may have expired.
    bool compares_outcomes = true;
    // If not, it runs only for its fork check.
    bool is_due = false;
  };

  [[nodiscard]] bool is_due(const wire::VolumeInfo& volume) const;
  // Whether `volume` is a split's child that has deleted its foreign records.
  [[nodiscard]] bool can_check_fork(const wire::VolumeInfo& volume) const;
  void start_next_scrub();
  // Returns false if the scrub cannot finish.
  bool advance_scrub();
  void request_page(DiskId disk, Copy& copy);
  void send_leases(Duration duration);
  // Marks the copies that have foreign records in `result`, and returns the disks whose digests count as
  // votes.
  std::vector<DiskId> select_voters(wire::ScrubResult& result) const;
  void record_result();

  const NodeContext& context_;
  Duration interval_;
  UnrecordedScrubs& results_;
  const std::set<VolumeId>& owned_volumes_;
  const OwnerFinder find_owner_;
  const uint64_t start_seconds_;
  std::optional<Scrub> scrub_;
  Time next_search_time_{};
  // When each volume may be tried again.
  std::map<VolumeId, Time> retry_times_;
};

}  // namespace twinstore
