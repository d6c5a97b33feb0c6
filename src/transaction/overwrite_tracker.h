#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// One owner's recent overwrites: puts, deletes, and adds that return their sum. A record's version cannot
// show these, because plain adds raise it too and an absent record has none. It records nothing unless
// may_have_overwrite() was called within the last minutes.
class OverwriteTracker {
 public:
  static constexpr size_t kMaxKeyCount = 7000;
  static constexpr Duration kIdleTimeout = 10min;

  explicit OverwriteTracker(Runtime& runtime, const Timestamp& max_logged_timestamp)
      : runtime_(runtime), max_logged_timestamp_(max_logged_timestamp) {}

  // Call it for each commit that the owner logs, after it has raised `max_logged_timestamp`.
  void record_commit(std::string_view mutations, Timestamp timestamp) {
    if (floor_) record_overwrites(mutations, timestamp);
  }
  // False only if no logged commit above `version` has overwritten `key`.
  bool may_have_overwrite(std::string_view key, Timestamp version);

 private:
  void record_overwrites(std::string_view mutations, Timestamp timestamp);

  Runtime& runtime_;
  const Timestamp& max_logged_timestamp_;
  // `timestamps_` has every overwrite above it. Empty while nothing is recorded.
  std::optional<Timestamp> floor_;
  Time last_query_time_{};
  // By the hash of the key. A collision only causes a needless conflict.
  absl::flat_hash_map<uint64_t, Timestamp> timestamps_;
};

}  // namespace twinstore
