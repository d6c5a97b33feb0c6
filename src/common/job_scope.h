#pragma once

#include <optional>
#include <string>

#include "common/ids.h"

namespace twinstore {

// Some of one job's transactions. An undo's transaction id holds the scope that it reverted, so any later
// undo knows which writes are gone, whatever its own scope. Only a request with an undo_version may have such
// an id.
struct JobScope {
  std::string id_prefix;
  Timestamp after_version = 0;
  Timestamp last_version = 0;

  // Empty if `transaction_id` is not from format_undo_id().
  static std::optional<JobScope> parse_undo_id(const std::string& transaction_id);
  [[nodiscard]] std::string format_undo_id(uint64_t request_hash) const;
  [[nodiscard]] bool contains(const std::string& transaction_id, Timestamp version) const;
};

}  // namespace twinstore
