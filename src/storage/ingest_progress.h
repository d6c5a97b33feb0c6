#pragma once

#include "storage/cell_chunk.h"
#include "storage/disk_store.h"

namespace twinstore {

// Which keys of one generation are durable, and which are only buffered.
class IngestProgress {
 public:
  // Returns false if a chunk with `range` would leave a gap. If it starts at get_durable_key() afterwards, it
  // replaces the buffered chunks.
  [[nodiscard]] bool add_range(const ChunkRange& range) {
    if (!buffered_ || range.start_key != buffered_->next_key) {
      if (buffered_ && range.start_key > buffered_->start_key) return false;
      buffered_ = range;
      is_restarted_ = true;
    }
    buffered_->next_key = range.next_key;
    buffered_->is_last = range.is_last;
    return true;
  }

  void discard_buffered() {
    if (buffered_) buffered_ = {.start_key = buffered_->start_key, .next_key = buffered_->start_key};
  }

  IngestResult mark_durable() {
    is_restarted_ = false;
    const ChunkRange range = std::exchange(buffered_, std::nullopt).value();
    if (range.is_last) return {.is_valid = true, .is_complete = true};
    buffered_ = {.start_key = range.next_key, .next_key = range.next_key};
    return {.is_valid = true, .durable_key = range.next_key};
  }

  // Requires an earlier add_range().
  [[nodiscard]] const std::string& get_durable_key() const { return buffered_.value().start_key; }
  // Whether cells from get_durable_key() on may be left from an earlier copy.
  [[nodiscard]] bool is_restarted() const { return is_restarted_; }

 private:
  std::optional<ChunkRange> buffered_;
  bool is_restarted_ = false;
};

}  // namespace twinstore
