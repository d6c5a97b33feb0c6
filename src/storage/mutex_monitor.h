#pragma once

#include <rocksdb/listener.h>

#include <atomic>

namespace twinstore {

// Tells when a thread of low priority may hold RocksDB's mutex. A read takes that mutex after every flush
// and compaction, so the event loop would wait until the holder gets a core. A flush or compaction takes it
// only before and after it writes its tables. Thread-safe.
class MutexMonitor final : public rocksdb::EventListener {
 public:
  [[nodiscard]] bool may_be_held() const { return holder_count_ != 0; }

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
  void OnTableFileCreationStarted(const rocksdb::TableFileCreationBriefInfo& table) override {
    if (table.reason == rocksdb::TableFileCreationReason::kFlush) set_role(Role::kOutside);
  }
  void OnTableFileCreated(const rocksdb::TableFileCreationInfo& table) override {
    if (table.reason == rocksdb::TableFileCreationReason::kFlush) set_role(Role::kHolder);
  }

 private:
  // kNone outside run_as_holder().
  enum class Role : uint8_t { kNone, kOutside, kHolder };

  void set_role(Role next) {
    if (role == Role::kNone || role == next) return;
    role = next;
    holder_count_ += next == Role::kHolder ? 1 : -1;
  }

  static inline thread_local Role role = Role::kNone;
  std::atomic<int> holder_count_ = 0;
};

}  // namespace twinstore
