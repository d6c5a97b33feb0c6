#pragma once

#include <atomic>
#include <string>
#include <string_view>
#include <vector>

#include "common/runtime.h"

namespace twinstore {

// Makes the benchmark's values, and checks that each value read is intact, belongs to its key, and is not
// stale. Its memory is fixed. Thread-safe.
class ValueChecker {
 public:
  ValueChecker(uint32_t key_count, size_t value_bytes);

  // Returns the id of a write that is about to be sent.
  uint64_t begin_write();
  [[nodiscard]] std::string make_value(uint32_t key, uint64_t write_id) const;
  void acknowledge_write(uint64_t write_id, const std::vector<uint32_t>& keys, Time start, Time end);

  // The latest start among the acknowledged writes of `key`. Call before sending a read.
  [[nodiscard]] Time get_freshness_bound(uint32_t key) const { return freshness_bounds_[key]; }
  // A value is stale if its write was acknowledged before `freshness_bound`: a later write replaced it.
  [[nodiscard]] bool is_valid_value(uint32_t key, std::string_view value, Time freshness_bound) const;
  // Call when a write has committed on condition that `key` still held `value`. Returns false if the key's
  // previous such write replaced the same value, so that one of the two ignored its condition.
  [[nodiscard]] bool record_replacement(uint32_t key, std::string_view value);

 private:
  size_t value_bytes_;
  // Ids count up from a random number, which tells this process's writes from those of an earlier one.
  uint64_t first_write_id_;
  std::atomic<uint64_t> next_write_id_;
  // A ring, by write id. A slot that was reused holds a later time, which can hide an error but never invent
  // one.
  std::vector<std::atomic<Time>> write_ends_;
  std::vector<std::atomic<Time>> freshness_bounds_;
  std::vector<std::atomic<uint64_t>> replaced_write_ids_;
};

}  // namespace twinstore
