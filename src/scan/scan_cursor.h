#pragma once

#include <deque>
#include <set>

#include "scan/snapshot_reader.h"

namespace twinstore {

// Merges a snapshot's volumes into pages in key order. It reads ahead, and its memory does not depend on
// the size of the values.
class ScanCursor final : public SnapshotReader {
 public:
  ScanCursor(const NodeContext& context, const SnapshotAddress& address, const ScanPlan& plan);

  void start_page(uint32_t limit, WorkClass priority) override;
  void truncate_page() override { is_page_full_ |= !page_.records().empty(); }
  void save_position(wire::ScanPosition& position) const override;
  v1::ScanResponse take_page() override { return std::exchange(page_, {}); }

 private:
  struct Item {
    v1::Record record;
    size_t bytes = 0;
  };

  // The records of one volume.
  struct Stream {
    std::deque<Item> items = {};
    // Empty once the volume is exhausted.
    std::string next_key;
    // The next read starts when no more items than this are left.
    size_t refill_count = 0;
    // The limits of the next read are this multiple of the first one's.
    size_t growth_factor = 1;
    bool is_reading = false;
  };

  [[nodiscard]] bool is_page_complete() const override { return is_page_full_ && missing_value_count_ == 0; }
  void handle_records(const Call& call, wire::ScanReadReply& reply) override;
  void fill_page();
  void read_ahead(size_t source_index);
  bool reserve_memory();
  void add_items(size_t source_index, wire::ScanReadReply& reply);

  const std::string end_key_;
  std::vector<Stream> streams_;
  // The first key of each stream that has items.
  std::set<std::pair<std::string_view, size_t>> heads_;
  // Streams without items that are not exhausted; the merge waits for them.
  size_t starved_count_;

  uint32_t limit_ = 0;
  v1::ScanResponse page_;
  size_t page_bytes_ = 0;
  // Of the items that have their values.
  size_t item_bytes_ = 0;
  MemoryBudget::Reservation memory_;
  bool is_page_full_ = true;
  int missing_value_count_ = 0;
};

}  // namespace twinstore
