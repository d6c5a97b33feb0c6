#pragma once

#include <rocksdb/listener.h>

#include <atomic>
#include <thread>

namespace twinstore {

// Tells when RocksDB's mutex may be held by a thread of low priority, or across disk I/O. A read takes that
// mutex after every ingestion and compaction, so the event loop would wait for the holder. A compaction
// takes it only before and after it writes its tables. Thread-safe.
class MutexMonitor final : public rocksdb::EventListener {
 public:
  // Runs `read` and returns true, unless the mutex may be held. No thread becomes a holder meanwhile.
  template <typename Read>
  bool try_run_as_reader(const Read& read) {
    ++reader_count_;
    const bool is_free = holder_count_ == 0;
    if (is_free) read();
    --reader_count_;
    return is_free;
  }

  // Runs `work`, which may take the mutex. Calls must not be nested.
  template <typename Work>
  void run_as_holder(const Work& work) {
    role = Role::kOutside;
    set_role(Role::kHolder);
    work();
    set_role(Role::kOutside);
    role = Role::kNone;
  }

  void OnSubcompactionBegin(const rocksdb::SubcompactionJobInfo&) override { set_role(Role::kOutside); }
  void OnSubcompactionCompleted(const rocksdb::SubcompactionJobInfo&) override { set_role(Role::kHolder); }

 private:
  // kNone outside run_as_holder().
  enum class Role : uint8_t { kNone, kOutside, kHolder };

  void set_role(Role next) {
    if (role == Role::kNone || role == next) return;
    role = next;
    holder_count_ += next == Role::kHolder ? 1 : -1;
    // Later readers see the holder, so this waits for one read in memory.
    while (next == Role::kHolder && reader_count_ != 0) std::this_thread::yield();
  }

  static inline thread_local Role role = Role::kNone;
  std::atomic<int> holder_count_ = 0;
  std::atomic<int> reader_count_ = 0;
};

}  // namespace twinstore
