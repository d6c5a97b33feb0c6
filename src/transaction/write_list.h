#pragma once

#include <absl/container/inlined_vector.h>

#include "common/ids.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

struct RecordWrite {
  std::string_view key;
  Timestamp version = 0;
  // In the encoding of append_value(). Empty deletes the record.
  std::string_view value;
  // The commit's own outcome, which is not among its mutations.
  bool is_outcome = false;
};

// The records that a commit writes, its stored outcome included. They refer to the list and to the commit.
class WriteList {
 public:
  explicit WriteList(const wire::Commit& commit);
  WriteList(const WriteList&) = delete;
  WriteList& operator=(const WriteList&) = delete;

  [[nodiscard]] auto begin() const { return writes_.begin(); }
  [[nodiscard]] auto end() const { return writes_.end(); }

 private:
  absl::InlinedVector<RecordWrite, 2> writes_;
  // The keys and values that the commit does not hold.
  std::string generated_bytes_;
};

}  // namespace twinstore
