#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>

#include "common/key_range.h"
#include "common/result.h"
#include "twinstore/wire/backup_task.pb.h"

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
  // All changes of a key have one `group`.
  Result<> add_change(const v1::Change& change, uint8_t group = 0);
  // Of all groups.
  Result<> read_changes(const KeyRange& range, const ChangeHandler& handle_change) const;
  // A few megabytes of the changes of `group` from `cursor` on, and before `end_key`. Thread-safe.
  [[nodiscard]] Result<wire::ChangePage> read_page(uint8_t group, const std::string& cursor,
                                                   const std::string& end_key) const;
  // The position of the first change of `key`, or of a later key.
  static std::string make_cursor(const std::string& key);

 private:
  explicit ChangeIndex(std::filesystem::path directory);

  std::filesystem::path directory_;
  std::unique_ptr<rocksdb::DB> database_;
  uint64_t change_count_ = 0;
  std::set<uint8_t> groups_;
};

// Turns `record` into its state after `change`. Applied in order of commit version, adds need their deltas,
// because the sum in a change may include adds with higher versions.
void apply_change(const v1::Change& change, v1::Record& record);

}  // namespace twinstore
