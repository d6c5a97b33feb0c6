#pragma once

#include <deque>
#include <map>
#include <set>

#include "replication/context.h"
#include "scan/scan_request.h"
#include "transaction/snapshot/snapshot_set.h"

namespace twinstore {

// Merges a snapshot's volumes into pages in key order. It reads ahead, and its memory does not depend on
// the size of the values. It reads a replicated snapshot from copies in this site that are not owners where
// it can.
class ScanCursor {
 public:
  // A call's id is `cursor_id` in its upper 32 bits.
  // `owner_instance` is set for an owner snapshot; with 0, the first read opens that of a single volume.
  ScanCursor(const NodeContext& context, uint32_t cursor_id, SnapshotId snapshot,
             std::optional<uint64_t> owner_instance, const ScanPlan& plan);

  void start_page(uint32_t limit, WorkClass priority);
  // Adds no further record to the page, unless it is empty.
  void truncate_page() { is_page_full_ |= !page_.records().empty(); }
  void handle_reply(NodeId sender, wire::ScanReadReply& reply);
  void handle_owner_reply(wire::OwnerScanReply& reply);
  void tick();

  // Whether the page is complete, or why the scan cannot go on.
  [[nodiscard]] Result<bool> get_progress() const;
  v1::ScanResponse take_page() { return std::exchange(page_, {}); }
  [[nodiscard]] std::optional<uint64_t> get_owner_instance() const { return owner_instance_; }
  // After a complete page: where the next one starts; empty at the end of the range.
  [[nodiscard]] std::string get_next_key() const;

 private:
  struct Item {
    v1::Record record;
    size_t bytes = 0;
  };

  struct Source {
    VolumeId volume = 0;
    std::deque<Item> items;
    // Empty once the volume is exhausted.
    std::string next_key;
    // The next read starts when no more items than this are left.
    size_t refill_count = 0;
    bool is_reading = false;
    // Index into the volume's candidate copies.
    size_t copy_index = 0;
    // STATUS_MISSING replies since the last successful read.
    std::map<DiskId, size_t> missing_counts;
  };

  struct Call {
    size_t source_index = 0;
    // The record of the page whose large value it reads; absent for a read ahead.
    std::optional<int> record_index;
    wire::ScanRead read;
    Time resend_time{};
    // The last disk asked on each node. A reply does not name its disk.
    std::map<NodeId, DiskId> asked_disks;
    size_t missing_count = 0;
    // Refusals and timeouts.
    size_t failure_count = 0;
  };

  void fill_page();
  void read_ahead(size_t source_index);
  void start_call(Call call, const std::string& start_key, uint32_t max_count, size_t max_bytes);
  void send_call(Call& call);
  [[nodiscard]] size_t count_reachable_copies(VolumeId volume) const;
  [[nodiscard]] bool should_await_reply(const Call& call) const;
  void send_owner_reads();
  bool reserve_memory();
  [[nodiscard]] bool is_snapshot_missing(const Call& call) const;
  void apply_reply(wire::ScanReadReply& reply);
  void handle_refusal(Call& call, wire::ScanReadReply::Status status);
  void add_items(size_t source_index, wire::ScanReadReply& reply);
  [[nodiscard]] std::vector<DiskId> get_candidates(VolumeId volume) const;

  const NodeContext& context_;
  const SnapshotId snapshot_;
  std::optional<uint64_t> owner_instance_;
  const std::string end_key_;
  std::vector<Source> sources_;
  // The first key of each source that has items.
  std::set<std::pair<std::string_view, size_t>> heads_;
  // Sources without items that are not exhausted; the merge waits for them.
  size_t starved_count_;
  uint64_t next_call_id_;
  std::map<uint64_t, Call> calls_;
  // The calls that wait for send_owner_reads().
  std::vector<uint64_t> unsent_call_ids_;

  uint32_t limit_ = 0;
  WorkClass priority_ = WorkClass::kReport;
  v1::ScanResponse page_;
  size_t page_bytes_ = 0;
  // Of the items that have their values.
  size_t item_bytes_ = 0;
  MemoryBudget::Reservation memory_;
  bool is_page_full_ = true;
  int missing_value_count_ = 0;
  Result<> status_;
};

}  // namespace twinstore
