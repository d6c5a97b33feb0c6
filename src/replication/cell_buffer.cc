#include "replication/cell_buffer.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr int kMaxActiveReadCount = 16;

}  // namespace

const CellList::Write* CellBuffer::IndexedList::find_write(std::string_view key) const {
  for (; indexed_count < cells->size(); ++indexed_count)
    index[cells->begin()[indexed_count].key] = indexed_count;
  const auto found = index.find(key);
  return found == index.end() ? nullptr : &cells->begin()[found->second];
}

const CellList::Write* CellBuffer::find_recent_write(std::string_view key) const {
  const CellList::Write* write = buffered_.find_write(key);
  for (auto batch = writing_.rbegin(); write == nullptr && batch != writing_.rend(); ++batch)
    write = batch->find_write(key);
  return write;
}

bool CellBuffer::try_read(std::string_view key, CellValue& value) {
  const CellList::Write* recent = find_recent_write(key);
  if (recent == nullptr) return store_.try_read(space_, key, value);
  value = recent->value;
  return true;
}

bool CellBuffer::try_read_head(std::string_view key, std::optional<CellHead>& head) {
  const CellList::Write* recent = find_recent_write(key);
  if (recent == nullptr) return store_.try_read_head(space_, key, head);
  head = find_cell_head(recent->value);
  return true;
}

// The disk serves the active reads of all its volumes in turn, so a volume with few does not wait for the
// queue of another.
bool CellBuffer::is_disk_busy(Duration remaining_time) const {
  return backlog_->is_too_long(remaining_time,
                               1 + (static_cast<double>(waiting_counter_count_) / kMaxActiveReadCount));
}

void CellBuffer::enqueue_read(WorkClass work_class, WaitingRead read) {
  // Bounds the queue of a class while none of its reads starts.
  auto oldest = waiting_reads_.lower_bound(work_class);
  for (; oldest != waiting_reads_.end() && oldest->second.cancellation.is_cancelled();
       oldest = waiting_reads_.erase(oldest))
    waiting_counter_count_ -= oldest->first == WorkClass::kCounter ? 1 : 0;
  waiting_reads_.emplace(work_class, std::move(read));
  waiting_counter_count_ += work_class == WorkClass::kCounter ? 1 : 0;
  start_reads();
}

void CellBuffer::start_reads() {
  while (active_read_count_ < kMaxActiveReadCount && !waiting_reads_.empty()) {
    auto item = waiting_reads_.extract(waiting_reads_.begin());
    WaitingRead& read = item.mapped();
    const bool is_counter = item.key() == WorkClass::kCounter;
    waiting_counter_count_ -= is_counter ? 1 : 0;
    if (read.cancellation.is_cancelled()) continue;
    ++active_read_count_;
    const auto bind_completion = [&](auto& done) {
      auto entry = is_counter ? std::make_shared<ReadBacklog::Entry>(*backlog_, runtime_) : nullptr;
      return lifetime_.bind([this, entry = std::move(entry), done = std::move(done)](auto result) mutable {
        if (entry) std::exchange(entry, nullptr)->record_completion();
        --active_read_count_;
        start_reads();
        done(std::move(result));
      });
    };
    if (auto* done = std::get_if<ValueCallback>(&read.done)) {
      store_.read(space_, std::move(read.key), item.key(), bind_completion(*done));
    } else {
      store_.read_head(space_, std::move(read.key), item.key(),
                       bind_completion(std::get<HeadCallback>(read.done)));
    }
  }
}

void CellBuffer::write_to_store(std::string header, LogIndex applied_index, Task on_visible) {
  const IndexedList& batch = writing_.emplace_back(std::exchange(buffered_, {}));
  const std::shared_ptr<CellList> cells = batch.cells;
  buffered_.cells->reserve(cells->size());
  buffered_.index.reserve(batch.index.size());
  store_.write({.space = space_, .cells = cells, .header = std::move(header), .applied_index = applied_index},
               lifetime_.bind([this, cells, on_visible = std::move(on_visible)] {
                 // Batches become visible in order, so this one covers all earlier ones.
                 const auto found = std::ranges::find(writing_, cells, &IndexedList::cells);
                 if (found != writing_.end()) writing_.erase(writing_.begin(), found + 1);
                 if (on_visible) on_visible();
               }));
}

void CellBuffer::reset(uint32_t generation) {
  space_.generation = generation;
  buffered_ = {};
  writing_.clear();
}

}  // namespace twinstore
