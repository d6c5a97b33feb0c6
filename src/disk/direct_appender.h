#pragma once

#include "disk/aligned_buffer.h"
#include "disk/disk.h"

namespace twinstore {

// Writes a new file past the page cache, which saves most of the CPU time and keeps other files cached. Each
// part has reached the device before the next is issued, so a log sync waits behind one at most.
class DirectAppender {
 public:
  // `file` is empty, has FileAccess::kCreateDirect, and outlives this object.
  explicit DirectAppender(DiskFile& file) : file_(&file) {}

  Result<> append(std::string_view data) {
    while (!data.empty()) {
      const size_t count = data.copy(buffer_.data() + buffered_bytes_, buffer_.size() - buffered_bytes_);
      data.remove_prefix(count);
      buffered_bytes_ += count;
      if (buffered_bytes_ < buffer_.size()) break;
      TWINSTORE_TRY_IO(file_->append({buffer_.data(), std::exchange(buffered_bytes_, 0)}));
    }
    return {};
  }

  // Writes the rest, without syncing it. No append may follow.
  Result<> finish() {
    const uint64_t size = get_size();
    std::ranges::fill(buffer_.get_span().first(align_up(buffered_bytes_)).subspan(buffered_bytes_), 0);
    TWINSTORE_TRY_IO(file_->append({buffer_.data(), align_up(std::exchange(buffered_bytes_, 0))}));
    return file_->truncate(size);
  }

  [[nodiscard]] uint64_t get_size() const { return file_->get_size() + buffered_bytes_; }

 private:
  DiskFile* file_;
  AlignedBuffer buffer_{TransferSizer::kMaxBytes};
  size_t buffered_bytes_ = 0;
};

}  // namespace twinstore
