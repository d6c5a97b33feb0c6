#pragma once

#include "scan/snapshot_reader.h"

namespace twinstore {

// Adds up the totals that the copies of a snapshot's volumes compute. It serves one page, and the page token
// carries all progress, so any node can continue.
class AggregateCursor final : public SnapshotReader {
 public:
  AggregateCursor(const NodeContext& context, const SnapshotAddress& address, const ScanPlan& plan);

  void start_page(uint32_t limit, WorkClass priority) override;
  void truncate_page() override { is_truncated_ |= has_progress_; }
  void save_position(wire::ScanPosition& position) const override;
  v1::ScanResponse take_page() override;

 private:
  [[nodiscard]] bool is_page_complete() const override { return is_truncated_ || !has_calls(); }
  [[nodiscard]] bool is_finished() const { return next_keys_.empty() && next_volume_index_ == volume_count_; }
  void handle_records(const Call& call, wire::ScanReadReply& reply) override;
  void read_volume(size_t index);
  void start_volumes();

  const KeyRange range_;
  const size_t volume_count_;
  RecordTotals totals_;
  size_t next_volume_index_ = 0;
  // By the index of each volume that is begun and unfinished.
  std::map<size_t, std::string> next_keys_;
  uint32_t limit_ = 0;
  // No read starts beyond either.
  uint64_t max_record_count_ = 0;
  Time end_time_{};
  bool has_progress_ = false;
  bool is_truncated_ = false;
};

v1::Totals format_totals(const RecordTotals& totals);

}  // namespace twinstore
