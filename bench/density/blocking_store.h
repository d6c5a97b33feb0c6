#pragma once

#include <set>
#include <stdexcept>

#include "net/event_loop.h"
#include "storage/directory_opener.h"

namespace twinstore {

// One disk on its own event loop, with blocking calls. They throw if the disk fails.
class BlockingStore {
 public:
  explicit BlockingStore(StorageOptions options) : options_(std::move(options)) { restart_process(); }

  // Closes the disk, drops all caches, and opens it again.
  void restart_process();
  // Returns once few earlier batches are unfinished, as a replica does.
  void write_batch(StoreBatch batch);
  void flush_writes();
  // As an owner reads: from memory if possible, and otherwise on a disk thread.
  CellValue read_cell(CellSpace space, const std::string& key);
  std::shared_ptr<const StoreSnapshot> create_snapshot(CellSpace space);
  CellPage scan_page(const CellScan& scan, WorkClass work_class);
  // Returns once no flush, compaction or other background work has run for a while.
  void wait_until_idle();

  [[nodiscard]] DiskStore& get_store() const { return *store_; }

 private:
  void wait_until(const std::function<bool()>& condition);

  template <typename T, typename Start>
  T wait_for_value(const Start& start) {
    std::optional<T> result;
    start([&](T value) { result = std::move(value); });
    wait_until([&] { return result.has_value(); });
    if (!result) throw std::logic_error("wait_until() returned early");
    return std::move(*result);
  }

  const StorageOptions options_;
  EventLoop loop_;
  std::unique_ptr<DirectoryOpener> opener_;
  std::unique_ptr<DiskStore> store_;
  int unfinished_batch_count_ = 0;
  std::set<VolumeId> written_volumes_;
};

}  // namespace twinstore
