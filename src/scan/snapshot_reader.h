#pragma once

#include <map>
#include <set>

#include "common/request_context.h"
#include "replication/context.h"
#include "scan/owner_history.h"
#include "scan/scan_request.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

struct SnapshotAddress {
  // The upper 32 bits of each call's id.
  uint32_t cursor_id = 0;
  SnapshotId snapshot = 0;
  // Set for an owner snapshot; with 0, the first read opens that of a single volume.
  std::optional<uint64_t> owner_instance;
  // See ScanPosition.map_revision.
  Revision map_revision = 0;
  const OwnerHistory& owners;
};

// Reads the volumes of a snapshot for a subclass, which makes pages of the replies. It reads a replicated
// snapshot from copies in this site that are not owners where it can, and fails over to the others.
class SnapshotReader {
 public:
  virtual ~SnapshotReader() = default;

  // Call before each page. The replies wait for the link no longer than the timeout of `request`.
  void set_request(const RequestContext& request);
  virtual void start_page(uint32_t limit, WorkClass priority) = 0;
  // Adds nothing further to the page, unless it is empty.
  virtual void truncate_page() = 0;
  void handle_reply(NodeId sender, wire::ScanReadReply& reply);
  void handle_owner_reply(NodeId sender, wire::OwnerScanReply& reply);
  void tick();

  // Whether the page is complete, or why the scan cannot go on.
  [[nodiscard]] Result<bool> get_progress() const {
    return status_.map([this] { return is_page_complete(); });
  }
  // After a complete page: sets where the next one starts. `next_key` becomes empty at the end of the range.
  virtual void save_position(wire::ScanPosition& position) const = 0;
  virtual v1::ScanResponse take_page() = 0;
  [[nodiscard]] std::optional<uint64_t> get_owner_instance() const { return owner_instance_; }
  // See OwnerScanReply.exceeds_memory_limit.
  [[nodiscard]] bool exceeds_memory_limit() const { return exceeds_memory_limit_; }

 protected:
  struct Call {
    // Index into the plan's volumes.
    size_t source_index = 0;
    // The record of the page whose large value it reads, if any.
    std::optional<int> record_index;
    wire::ScanRead read;
    Time resend_time{};
    // The last disk asked on each node. A reply does not name its disk.
    std::map<NodeId, DiskId> asked_disks = {};
    size_t missing_count = 0;
    // The nodes that lack the owner snapshot.
    std::set<NodeId> missing_nodes = {};
    // Refusals and timeouts.
    size_t failure_count = 0;
  };

  SnapshotReader(const NodeContext& context, const SnapshotAddress& address, const ScanPlan& plan);

  [[nodiscard]] virtual bool is_page_complete() const = 0;
  // Once for each read.
  virtual void handle_records(const Call& call, wire::ScanReadReply& reply) = 0;
  void start_read(size_t source_index, std::optional<int> record_index, wire::ScanRead read);
  // Call it after start_read(), except within handle_records().
  void send_owner_reads();
  [[nodiscard]] bool has_calls() const { return !calls_.empty(); }

  const NodeContext& context_;
  // Of further reads.
  WorkClass priority_ = WorkClass::kReport;
  Result<> status_;

 private:
  struct Source {
    VolumeId volume = 0;
    wire::KeyShare share;
    // Index into the volume's candidate copies.
    size_t copy_index = 0;
    // STATUS_MISSING replies since the last successful read.
    std::map<DiskId, size_t> missing_counts = {};
  };

  void send_call(Call& call);
  [[nodiscard]] size_t count_reachable_copies(VolumeId volume) const;
  [[nodiscard]] bool should_await_reply(const Call& call) const;
  [[nodiscard]] bool is_snapshot_missing(const Call& call) const;
  // Those that may have the owner snapshot. It fails the scan if there is none.
  OwnerHistory::NodeList select_owner_nodes(const Call& call);
  void apply_reply(wire::ScanReadReply& reply);
  void handle_refusal(Call& call, wire::ScanReadReply::Status status);
  [[nodiscard]] std::vector<DiskId> get_candidates(VolumeId volume) const;

  const SnapshotId snapshot_;
  std::optional<uint64_t> owner_instance_;
  const Revision map_revision_;
  const OwnerHistory& owners_;
  bool exceeds_memory_limit_ = false;
  std::vector<Source> sources_;
  uint32_t office_hash_ = 0;
  Duration timeout_{};
  uint64_t next_call_id_;
  std::map<uint64_t, Call> calls_;
  // The calls that wait for send_owner_reads().
  std::vector<uint64_t> unsent_call_ids_;
};

inline wire::ScanRead make_scan_read(KeyRange range, uint32_t max_count, size_t max_bytes) {
  wire::ScanRead read;
  read.set_start_key(std::move(range.start));
  read.set_end_key(std::move(range.end));
  read.set_max_count(max_count);
  read.set_max_bytes(max_bytes);
  return read;
}

}  // namespace twinstore
