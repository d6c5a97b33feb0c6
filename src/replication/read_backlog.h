#pragma once

#include <array>
#include <memory>

#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

// The counters' reads that wait for one disk. A hard disk serves about 100 a second, so a node can accept in
// a moment what takes it many seconds. The excess is refused, before it makes every read time out. Create it
// with make_shared.
class ReadBacklog : public std::enable_shared_from_this<ReadBacklog> {
 public:
  // One read that the store has been given. It is in the backlog until the entry is destroyed.
  class Entry {
   public:
    Entry(ReadBacklog& backlog, const Runtime& runtime);
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { --backlog_->read_count_; }

    // Call when the disk has served the read, and then destroy the entry.
    void record_completion();

   private:
    const std::shared_ptr<ReadBacklog> backlog_;
    const Runtime& runtime_;
  };

  static Error make_refusal(VolumeId volume);

  // Whether a further read would wait too long for a request that has `remaining_time`, if the disk
  // must serve its backlog `round_count` times before it.
  [[nodiscard]] bool is_too_long(Duration remaining_time, double round_count) const;
  // How long a further read would take.
  [[nodiscard]] Duration estimate_read_time() const { return (read_count_ + 1) * time_per_read_; }

 private:
  static constexpr size_t kSampleCount = 32;

  int64_t read_count_ = 0;
  // The last completion, or the start of a read that found the backlog empty.
  Time progress_time_{};
  // The latest times from `progress_time_` to a completion. They include the disk's other work.
  std::array<Duration, kSampleCount> intervals_{};
  size_t completion_count_ = 0;
  Duration time_per_read_{};
};

}  // namespace twinstore
