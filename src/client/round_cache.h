#pragma once

#include <list>
#include <memory>
#include <string>

#include "twinstore/v1/record.pb.h"

namespace twinstore {

// A round of the transaction helper.
struct TransactionRound {
  // The N of its transaction id, "<id>.<N>".
  uint32_t number = 1;
  std::shared_ptr<const v1::GetResponse> records;
};

// The latest round that was sent under each recent transaction id. A rerun builds its mutations from that
// round's records, so an unchanged transaction repeats its request even after it has committed.
class RoundCache {
 public:
  void add_round(const std::string& id, TransactionRound round);
  // Null if the round was evicted, or never added.
  [[nodiscard]] const TransactionRound* find_round(const std::string& id) const;

 private:
  struct Entry {
    std::string id;
    TransactionRound round;
    size_t bytes = 0;
  };

  // Oldest first.
  std::list<Entry> entries_;
  size_t total_bytes_ = 0;
};

}  // namespace twinstore
