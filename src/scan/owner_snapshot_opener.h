#pragma once

#include <set>

#include "replication/context.h"
#include "scan/scan_request.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Opens an owner snapshot of several volumes in two rounds, each of one message per node: pins it, then
// closes it at the highest timestamp that they report.
class OwnerSnapshotOpener {
 public:
  OwnerSnapshotOpener(const NodeContext& context, SnapshotId id, const ScanPlan& plan, WorkClass priority);

  void handle_reply(const wire::OwnerScanReply& reply);
  void tick();

  // Whether the snapshot is open, or why it cannot be opened; kAborted if an owner has lost it.
  [[nodiscard]] Result<bool> get_progress() const;
  [[nodiscard]] uint64_t get_instance() const { return header_.instance(); }
  // The snapshot holds exactly the commits up to this. No log has the instance, so after a restart a commit
  // could get a timestamp below that.
  [[nodiscard]] Timestamp get_version() const {
    return std::min<Timestamp>(get_instance(), durable_timestamp_);
  }

 private:
  void start_round();
  void send_requests();

  const NodeContext& context_;
  const std::vector<VolumeId> volumes_;
  wire::OwnerScanRequest header_;
  std::set<VolumeId> unanswered_volumes_;
  Timestamp max_timestamp_ = 0;
  Timestamp durable_timestamp_;
  // The requests of the last send_requests() that have no reply.
  int awaited_reply_count_ = 0;
  Duration timeout_{};
  Time resend_time_{};
  Result<> status_;
};

}  // namespace twinstore
