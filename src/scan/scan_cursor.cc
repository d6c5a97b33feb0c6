#include "scan/scan_cursor.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr size_t kReadAheadBytes = size_t{8} << 20;
constexpr size_t kMinReadBytes = size_t{4} << 10;
constexpr size_t kMaxReadBytes = size_t{1} << 20;
// A volume's share of one page may be a few records, and a read costs as much as hundreds. So each read of a
// volume doubles, up to this count and to the volume's share of these bytes.
constexpr size_t kMaxGrownReadCount = 256;
constexpr size_t kMaxGrownReadAheadBytes = size_t{48} << 20;

}  // namespace

ScanCursor::ScanCursor(const NodeContext& context, const SnapshotAddress& address, const ScanPlan& plan)
    : SnapshotReader(context, address, plan),
      end_key_(plan.end_key),
      streams_(plan.volumes.size(), {.next_key = plan.start_key}),
      starved_count_(plan.volumes.size()) {}

void ScanCursor::start_page(uint32_t limit, WorkClass priority) {
  limit_ = limit;
  memory_ = context_.memory.make_reservation(priority);
  priority_ = priority;
  page_bytes_ = 0;
  is_page_full_ = false;
  for (size_t index = 0; index < streams_.size(); ++index) read_ahead(index);
  fill_page();
  send_owner_reads();
}

void ScanCursor::fill_page() {
  while (!is_page_full_ && starved_count_ == 0) {
    if (heads_.empty()) {
      is_page_full_ = true;
      return;
    }
    const size_t source_index = heads_.begin()->second;
    Stream& stream = streams_[source_index];
    page_bytes_ += stream.items.front().bytes;
    is_page_full_ = page_.records_size() == static_cast<int>(limit_) ||
                    (page_bytes_ > kMaxPageBytes && !page_.records().empty());
    if (is_page_full_) return;
    if (stream.items.front().record.has_value()) item_bytes_ -= stream.items.front().bytes;
    if (!reserve_memory()) return;

    heads_.erase(heads_.begin());
    const v1::Record& record = *page_.add_records() = std::move(stream.items.front().record);
    stream.items.pop_front();
    if (!record.has_value()) {
      ++missing_value_count_;
      start_read(source_index, page_.records_size() - 1,
                 make_scan_read({record.key(), record.key() + '\0'}, 1, UINT32_MAX));
    }
    if (!stream.items.empty()) {
      heads_.emplace(stream.items.front().record.key(), source_index);
    } else if (!stream.next_key.empty()) {
      ++starved_count_;
    }
    read_ahead(source_index);
  }
}

void ScanCursor::save_position(wire::ScanPosition& position) const {
  std::string_view next_key = heads_.empty() ? end_key_ : heads_.begin()->first;
  // A truncated page may end while sources are starved.
  for (const Stream& stream : streams_) {
    if (stream.items.empty() && !stream.next_key.empty())
      next_key = std::min<std::string_view>(next_key, stream.next_key);
  }
  position.set_next_key(next_key == end_key_ ? std::string() : std::string(next_key));
}

bool ScanCursor::reserve_memory() {
  if (status_) status_ = memory_.try_resize(item_bytes_ + page_bytes_);
  return status_.has_value();
}

void ScanCursor::read_ahead(size_t source_index) {
  Stream& stream = streams_[source_index];
  if (stream.is_reading || stream.next_key.empty() || stream.items.size() > stream.refill_count) return;
  stream.is_reading = true;
  const size_t factor =
      std::exchange(stream.growth_factor, std::min(2 * stream.growth_factor, kMaxGrownReadCount));
  const size_t first_count = (2 * limit_ / streams_.size()) + 4;
  const size_t count = std::max(first_count, std::min(first_count * factor, kMaxGrownReadCount));
  const size_t total_bytes = std::min(kReadAheadBytes * count / first_count, kMaxGrownReadAheadBytes);
  start_read(source_index, std::nullopt,
             make_scan_read({stream.next_key, end_key_}, count,
                            std::clamp(total_bytes / streams_.size(), kMinReadBytes, kMaxReadBytes)));
}

void ScanCursor::handle_records(const Call& call, wire::ScanReadReply& reply) {
  if (!call.record_index) {
    add_items(call.source_index, reply);
    return fill_page();
  }
  // An outcome may have expired since the first read, or two copies may differ.
  if (reply.records_size() != 1) {
    status_ = make_error(ErrorCode::kAborted,
                         "volume {} no longer has a record of the scan's snapshot; start the scan again",
                         call.read.volume());
    return;
  }
  *page_.mutable_records(*call.record_index) = std::move(*reply.mutable_records(0));
  --missing_value_count_;
}

void ScanCursor::add_items(size_t source_index, wire::ScanReadReply& reply) {
  Stream& stream = streams_[source_index];
  const bool was_starved = stream.items.empty();
  for (int index = 0; index < reply.records_size(); ++index) {
    if (reply.records(index).has_value()) item_bytes_ += reply.sizes().at(index);
    stream.items.push_back({std::move(*reply.mutable_records(index)), reply.sizes().at(index)});
  }
  reserve_memory();
  stream.next_key = reply.next_key();
  stream.refill_count = reply.records_size() / 2;
  stream.is_reading = false;
  if (!was_starved) return;
  if (!stream.items.empty()) heads_.emplace(stream.items.front().record.key(), source_index);
  if (!stream.items.empty() || stream.next_key.empty()) {
    --starved_count_;
  } else {
    read_ahead(source_index);
  }
}

}  // namespace twinstore
