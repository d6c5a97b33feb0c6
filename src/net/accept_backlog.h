#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <set>

#include "common/runtime.h"

namespace twinstore {

// Orders the accepted connections that wait for a TLS handshake. It does no I/O.
//
// Before the handshake only the source address is known. A transaction takes several requests, so under
// overload a choice at random completes few transactions. The order is therefore
// (journal/decisions/admission-control.md):
// 1. light sources, which keep their connections or open less than their share, oldest connection first;
// 2. recent connections, by a rank of their source that all nodes compute alike, and that rotates;
// 3. the others, whose clients have probably retried by now, newest first.
class AcceptBacklog {
 public:
  static constexpr Duration kMaxRecentWait = 200ms;
  // In this period each source has each rank once.
  static constexpr Duration kRotationPeriod = 120s;

  explicit AcceptBacklog(const Runtime& runtime) : runtime_(runtime) {}

  // `source_hash` is a uniform hash of the source address. `is_abandoned` says that
  // its client has closed the connection.
  void push_task(uint32_t source_hash, Task task, std::function<bool()> is_abandoned);
  void drop_abandoned_tasks();
  // Drops the oldest ranked task, if its source has lately abandoned others. Such a source retries anyway.
  void drop_ranked_task();
  // Call when an accepted connection ends.
  void record_close(uint32_t source_hash);
  // Runs the first task, if any, unless it is abandoned.
  void run_next_task();
  [[nodiscard]] bool has_light_task() const { return !light_entries_.empty(); }
  [[nodiscard]] size_t get_size() const { return light_entries_.size() + ranked_entries_.size(); }
  [[nodiscard]] bool is_empty() const { return get_size() == 0; }

 private:
  struct Entry {
    Time arrival_time;
    uint32_t source_hash;
    Task task;
    std::function<bool()> is_abandoned;
  };
  struct SourceCounts {
    double arrival_count = 0;
    double handshake_count = 0;
    double close_count = 0;
    double abandoned_count = 0;
  };
  // By a number that grows in order of arrival.
  using Entries = std::map<uint64_t, Entry>;

  [[nodiscard]] bool is_light(uint32_t source_hash) const;
  void add_ranked_entry(uint64_t number, Entry entry);
  Entry take_entry(Entries& entries, Entries::iterator position);
  void record_abandonment(uint32_t source_hash);
  void decay_counts(Time now);
  Entries::iterator select_ranked_entry(Time now);

  const Runtime& runtime_;
  uint64_t entry_count_ = 0;
  Entries light_entries_;
  Entries ranked_entries_;
  // The source hashes and numbers of the ranked entries that may still be recent.
  std::set<std::pair<uint32_t, uint64_t>> recent_entries_;
  // These counts halve periodically. The key is the source hash.
  absl::flat_hash_map<uint32_t, SourceCounts> sources_;
  double handshake_count_ = 0;
  Time decay_time_{};
};

}  // namespace twinstore
