#pragma once

#include <map>
#include <set>

#include "common/keys.h"
#include "replication/cell_buffer.h"
#include "transaction/record_operation.h"
#include "transaction/snapshot/record_totals.h"
#include "transaction/snapshot/scratch_cells.h"
#include "twinstore/wire/scan.pb.h"

namespace twinstore {

// A copy's records at the moment of construction, plus the changes that are added afterwards. It costs
// the copy's writes nothing: it is a snapshot of the store under the writes that were still buffered.
class RecordSnapshot {
 public:
  RecordSnapshot(const CellBuffer& cells, std::string_view start_key, std::string_view end_key);

  void write(std::string_view key, CellValue cell);
  void apply_mutation(const RecordOperation& mutation, Timestamp commit_timestamp);
  // Replaces records on the disk, in the scratch volume that the first call names. One with version 0 is
  // absent. Call it only before the first read.
  void store_records(VolumeId scratch_volume, const google::protobuf::RepeatedPtrField<v1::Record>& records,
                     Task done);

  struct KeyPage {
    std::vector<std::string> keys;
    // Absent if no key follows.
    std::optional<std::string> next_key;
  };
  // Lists, in order, about `max_count` keys. Together the pages have every record that has changed since the
  // construction.
  void list_changed_keys(const std::string& start_key, size_t max_count, WorkClass work_class,
                         std::function<void(KeyPage)> done);

  // `done` is not called if the snapshot is destroyed first, and it may destroy the snapshot.
  void read(NodeId sender, const wire::ScanRead& read, std::function<void(wire::ScanReadReply)> done);
  // Whether read() is in progress for this call. A repetition would lengthen the disk's backlog that delays
  // it.
  [[nodiscard]] bool is_reading(NodeId sender, const wire::ScanRead& read) const {
    return active_calls_.contains({sender, read.call_id()});
  }
  [[nodiscard]] bool has_active_reads() const { return !active_calls_.empty(); }
  // The size of the keys and cells that it holds in memory.
  [[nodiscard]] size_t count_copied_bytes() const;

 private:
  struct Change {
    // Absent if the stored cell still holds.
    std::optional<CellValue> cell;
    // Added to the cell, with wraparound: only the total is known to fit.
    uint64_t delta = 0;
    Timestamp add_version = 0;
  };

  // Reads up to `stored_count` cells from the store.
  void read_page(NodeId sender, const wire::ScanRead& read, size_t stored_count,
                 std::function<void(wire::ScanReadReply)> done);
  // Adds to `scan` a consumer of the stored cells that have no change, and returns its totals.
  std::shared_ptr<const RecordTotals> add_cell_consumer(const wire::KeyShare& share, CellScan& scan) const;
  [[nodiscard]] wire::ScanReadReply merge_page(const wire::ScanRead& read, CellPage page,
                                               RecordTotals totals) const;

  DiskStore& store_;
  const CellSpace space_;
  std::map<std::string, Change, std::less<>> changes_;
  std::shared_ptr<const StoreSnapshot> stored_;
  // They override `stored_`, and have no key of `changes_`.
  std::optional<ScratchCells> stored_changes_;
  // Reads that arrived before `stored_`.
  std::vector<Task> waiting_reads_;
  std::set<std::pair<NodeId, uint64_t>> active_calls_;
  Lifetime lifetime_;
};

}  // namespace twinstore
