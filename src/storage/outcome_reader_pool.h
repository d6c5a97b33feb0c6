#pragma once

#include <rocksdb/sst_file_reader.h>

#include <algorithm>
#include <list>
#include <mutex>

namespace twinstore {

class OutcomeFile;

// The open readers of the outcome files that a disk's latest lookups have used. A restore looks up every
// outcome, volume by volume, and opening the file costs several times as much as the lookup. Thread-safe.
class OutcomeReaderPool {
 public:
  struct Reader {
    Reader(const OutcomeFile* outcome_file, const rocksdb::Options& options)
        : file(outcome_file), table(options) {}

    const OutcomeFile* file;
    rocksdb::SstFileReader table;
    std::unique_ptr<rocksdb::Iterator> iterator;
  };

  // Null if `file` has no idle reader.
  std::unique_ptr<Reader> take_reader(const OutcomeFile* file) {
    const std::lock_guard lock(mutex_);
    const auto found = std::ranges::find(readers_, file, &Reader::file);
    if (found == readers_.end()) return nullptr;
    std::unique_ptr<Reader> reader = std::move(*found);
    readers_.erase(found);
    return reader;
  }

  void add_reader(std::unique_ptr<Reader> reader) {
    const std::lock_guard lock(mutex_);
    readers_.push_front(std::move(reader));
    if (readers_.size() > kMaxReaderCount) readers_.pop_back();
  }

 private:
  // Each holds its file's index and one block.
  static constexpr size_t kMaxReaderCount = 32;

  std::mutex mutex_;
  std::list<std::unique_ptr<Reader>> readers_;
};

}  // namespace twinstore
