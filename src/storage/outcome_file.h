#pragma once

#include <mutex>

#include "storage/key_filter.h"
#include "storage/table_file.h"
#include "storage/table_set.h"

// Expiring cells, which are transaction outcomes, stay outside RocksDB in tables of one period each. Their
// expiry therefore deletes files and rewrites nothing.

namespace twinstore {

struct OutcomeFileInfo {
  uint64_t number = 0;
  uint64_t size = 0;
  std::string checksum;
  uint64_t max_timestamp = 0;
};

// It is open only during reads, and in the OutcomeReaderPool. Thread-safe; all methods block, except the
// getters and may_contain().
class OutcomeFile {
 public:
  // Without `filter`, load_filter() reads it from the file.
  OutcomeFile(const CellContext& context, const std::string& directory, OutcomeFileInfo info,
              std::optional<KeyFilter> filter = std::nullopt);
  ~OutcomeFile();

  [[nodiscard]] const OutcomeFileInfo& get_info() const { return info_; }
  [[nodiscard]] const std::string& get_path() const { return path_; }
  // `hash` is the checksum of a cell's key, or of its group. True until the filter is loaded.
  [[nodiscard]] bool may_contain(uint64_t hash) const;
  Result<> load_filter() const;
  // Appends those of all keys and groups.
  Result<> read_hashes(std::vector<uint64_t>& hashes) const;
  // Sets `value` if the row is present.
  Result<RowState> find_row(std::string_view key, std::string& value) const;
  [[nodiscard]] std::unique_ptr<RowCursor> create_cursor(EncodedKeyRange range) const;

 private:
  const CellContext& context_;
  const OutcomeFileInfo info_;
  const std::string path_;
  mutable std::mutex load_mutex_;
  mutable KeyFilter filter_;
  mutable std::atomic<bool> has_filter_;
};

// From the oldest to the newest.
using OutcomeFiles = std::vector<std::shared_ptr<const OutcomeFile>>;

// A key's group is its part through the first zero byte: all outcomes of one transaction id. Returns the hash
// of the group that has all keys of `range`, if there is one.
std::optional<uint64_t> find_group_hash(const EncodedKeyRange& range);

// Its methods block.
class OutcomeWriter {
 public:
  OutcomeWriter(CellContext& context, bool is_direct)
      : context_(context), table_(context, context.outcome_options, is_direct) {}

  // Add the rows in ascending order.
  Result<> add_row(const Row& row);
  // Syncs the file, if there is one.
  Result<> finish();
  // Renames the finished file, but does not sync `directory`.
  Result<std::shared_ptr<const OutcomeFile>> move_file(const std::string& directory, uint64_t number);

  [[nodiscard]] bool is_empty() const { return table_.is_empty(); }

 private:
  CellContext& context_;
  TableWriter table_;
  std::vector<uint64_t> hashes_;
  uint64_t max_timestamp_ = 0;
  std::string stored_value_;
};

}  // namespace twinstore
