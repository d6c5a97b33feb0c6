#include "replication/cell_buffer.h"

#include <algorithm>

namespace twinstore {

void CellBuffer::put(std::string key, CellValue value) {
  buffered_bytes_ += key.size() + (value ? value->size() : 0);
  buffered_.insert_or_assign(std::move(key), std::move(value));
}

bool CellBuffer::try_read(std::string_view key, CellValue& value) {
  const auto find_in = [&](const CellMap& cells) {
    const auto found = cells.find(absl::string_view(key.data(), key.size()));
    if (found != cells.end()) value = found->second;
    return found != cells.end();
  };
  if (find_in(buffered_)) return true;
  for (auto batch = writing_.rbegin(); batch != writing_.rend(); ++batch) {
    if (find_in(**batch)) return true;
  }
  return store_.try_read(space_, key, value);
}

void CellBuffer::start_reads() {
  constexpr int kMaxActiveReadCount = 16;
  for (; active_read_count_ < kMaxActiveReadCount && !waiting_reads_.empty(); ++active_read_count_) {
    auto read = waiting_reads_.extract(waiting_reads_.begin());
    store_.read(space_, std::move(read.mapped().first), read.key(),
                lifetime_.bind([this, done = std::move(read.mapped().second)](CellValue value) {
                  --active_read_count_;
                  start_reads();
                  done(std::move(value));
                }));
  }
}

void CellBuffer::write_to_store(std::string header, LogIndex applied_index, Task on_visible) {
  auto cells = std::make_shared<const CellMap>(std::exchange(buffered_, {}));
  buffered_.reserve(cells->size());
  buffered_bytes_ = 0;
  writing_.push_back(cells);
  store_.write({.space = space_, .cells = cells, .header = std::move(header), .applied_index = applied_index},
               lifetime_.bind([this, cells, on_visible = std::move(on_visible)] {
                 // Batches become visible in order, so this one covers all earlier ones.
                 const auto found = std::ranges::find(writing_, cells);
                 if (found != writing_.end()) writing_.erase(writing_.begin(), found + 1);
                 if (on_visible) on_visible();
               }));
}

void CellBuffer::reset(uint32_t generation) {
  space_.generation = generation;
  buffered_.clear();
  buffered_bytes_ = 0;
  writing_.clear();
}

}  // namespace twinstore
