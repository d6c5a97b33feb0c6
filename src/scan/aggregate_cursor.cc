#include "scan/aggregate_cursor.h"

#include <algorithm>

namespace twinstore {
namespace {

// One read occupies a disk's thread for a few milliseconds if its records are cached.
constexpr uint32_t kMaxReadCount = 16384;
constexpr size_t kMaxReadBytes = size_t{2} << 20;
// Admission control decides between pages, so a long aggregate yields to counters within this time.
constexpr Duration kPageDuration = 250ms;

}  // namespace

v1::Totals format_totals(const RecordTotals& totals) {
  v1::Totals formatted;
  formatted.set_record_count(totals.record_count);
  formatted.set_integer_count(totals.integer_count);
  formatted.set_sum(fmt::to_string(static_cast<__int128>(totals.sum)));
  return formatted;
}

AggregateCursor::AggregateCursor(const NodeContext& context, const SnapshotAddress& address,
                                 const ScanPlan& plan)
    : SnapshotReader(context, address, plan),
      range_{plan.start_key, plan.end_key},
      volume_count_(plan.volumes.size()) {
  if (!plan.position) return;
  const wire::AggregateProgress& progress = plan.position->aggregate();
  totals_.add_totals(progress.totals());
  next_volume_index_ = progress.next_volume_index();
  for (const auto& cursor : progress.cursors()) next_keys_[cursor.volume_index()] = cursor.next_key();
}

void AggregateCursor::start_page(uint32_t limit, WorkClass priority) {
  priority_ = std::max(priority, WorkClass::kBatch);
  limit_ = limit;
  max_record_count_ = limit == 0 ? UINT64_MAX : totals_.record_count + limit;
  end_time_ = context_.runtime.now() + kPageDuration;
  for (const auto& [index, next_key] : next_keys_) read_volume(index);
  start_volumes();
  send_owner_reads();
}

void AggregateCursor::start_volumes() {
  while (next_keys_.size() < kMaxAggregateCursorCount && next_volume_index_ < volume_count_) {
    next_keys_[next_volume_index_] = range_.start;
    read_volume(next_volume_index_++);
  }
}

void AggregateCursor::read_volume(size_t index) {
  wire::ScanRead read =
      make_scan_read({next_keys_.at(index), range_.end}, limit_ == 0 ? kMaxReadCount : limit_, kMaxReadBytes);
  read.set_is_aggregate(true);
  start_read(index, std::nullopt, std::move(read));
}

void AggregateCursor::handle_records(const Call& call, wire::ScanReadReply& reply) {
  has_progress_ = true;
  totals_.add_totals(reply.totals());
  if (reply.next_key().empty()) {
    next_keys_.erase(call.source_index);
  } else {
    next_keys_[call.source_index] = reply.next_key();
  }
  if (totals_.record_count >= max_record_count_ || context_.runtime.now() >= end_time_) return;
  reply.next_key().empty() ? start_volumes() : read_volume(call.source_index);
}

void AggregateCursor::save_position(wire::ScanPosition& position) const {
  position.set_next_key(is_finished() ? "" : range_.start);
  wire::AggregateProgress& progress = *position.mutable_aggregate() = {};
  *progress.mutable_totals() = totals_.encode();
  progress.set_next_volume_index(next_volume_index_);
  for (const auto& [index, next_key] : next_keys_) {
    wire::AggregateProgress::Cursor& cursor = *progress.add_cursors();
    cursor.set_volume_index(index);
    cursor.set_next_key(next_key);
  }
}

v1::ScanResponse AggregateCursor::take_page() {
  v1::ScanResponse page;
  if (is_finished()) *page.mutable_totals() = format_totals(totals_);
  return page;
}

}  // namespace twinstore
