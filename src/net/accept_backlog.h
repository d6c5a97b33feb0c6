#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "common/runtime.h"

namespace twinstore {

// Orders the accepted connections that wait for a TLS handshake. It does no I/O.
//
// Before the handshake only the source address is known. A transaction takes several requests, so under
// overload a choice at random completes few transactions. The order is therefore
// (journal/admission-control.md):
// 1. light sources, which keep their connections or close less than their share, oldest connection first;
// 2. recent connections, by a rank of their source that all nodes compute alike, and that rotates;
// 3. the others, whose clients have probably retried by now, newest first.
class AcceptBacklog {
 public:
  // Runs the handshake, or closes the connection if `is_expired`.
  using AcceptTask = std::function<void(bool is_expired)>;

  static constexpr Duration kMaxRecentWait = 100ms;
  static constexpr Duration kMaxWait = 3s;
  // In this period each source has each rank once.
  static constexpr Duration kRotationPeriod = 120s;

  explicit AcceptBacklog(const Runtime& runtime) : runtime_(runtime) {}

  // `source_hash` is a uniform hash of the source address.
  void push_task(uint32_t source_hash, AcceptTask task);
  // Call when an accepted connection ends.
  void record_close(uint32_t source_hash);
  // Expires the tasks that have waited for kMaxWait, and runs the first of the others, if any.
  void run_next_task();
  [[nodiscard]] bool has_light_task() const { return !light_entries_.empty(); }
  [[nodiscard]] bool is_empty() const { return light_entries_.empty() && ranked_entries_.empty(); }

 private:
  struct Entry {
    Time arrival_time;
    uint32_t source_hash;
    AcceptTask task;
  };

  [[nodiscard]] bool is_light(uint32_t source_hash) const;
  void demote_entries();
  void decay_counts(Time now);
  std::list<Entry>::iterator select_ranked_entry(Time now);

  const Runtime& runtime_;
  // Each in order of arrival.
  std::list<Entry> light_entries_;
  std::list<Entry> ranked_entries_;
  // These halve periodically. Closed connections are by source hash.
  absl::flat_hash_map<uint32_t, double> close_counts_;
  double handshake_count_ = 0;
  Time decay_time_{};
};

}  // namespace twinstore
