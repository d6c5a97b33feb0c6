#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "common/key_range.h"
#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace rocksdb {
class DB;
}

namespace twinstore {

// Sorts any number of changes by key and commit version, in a temporary directory.
class ChangeIndex {
 public:
  using ChangeHandler = std::function<Result<>(v1::Change&)>;

  static Result<std::unique_ptr<ChangeIndex>> create(const std::filesystem::path& parent_directory);
  ~ChangeIndex();

  // Call once for each change of one feed. Changes with an equal key and version keep their order.
  Result<> add_change(const v1::Change& change);
  Result<> read_changes(const KeyRange& range, const ChangeHandler& handle_change) const;

 private:
  explicit ChangeIndex(std::filesystem::path directory);

  std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> database_;
  uint64_t change_count_ = 0;
};

// Turns `record` into its state after `change`. Applied in order of commit version, adds need their deltas,
// because the sum in a change may include adds with higher versions.
void apply_change(const v1::Change& change, v1::Record& record);

}  // namespace twinstore
