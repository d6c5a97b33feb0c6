#pragma once

#include <rocksdb/db.h>

#include <set>

#include "storage/generation_state.h"
#include "storage/table_set.h"

namespace twinstore {

// The one RocksDB in which disk formats 2 to 4 kept all cells. It is never written again: each generation
// reads it as its BaseRows, and its files are deleted as those shrink. Thread-safe; all methods block.
class SharedDatabase : public std::enable_shared_from_this<SharedDatabase> {
 public:
  // Fails with kDataLoss if it ends below `min_sequence`.
  static Result<std::shared_ptr<SharedDatabase>> open(CellContext& context, CellOpenMode mode,
                                                      uint64_t min_sequence);

  [[nodiscard]] uint64_t get_sequence() const { return database_->GetLatestSequenceNumber(); }
  // Those that have a header.
  Result<std::set<VolumeId>> list_volumes();
  // Those that have cells, or else generation 0.
  Result<std::vector<CellSpace>> list_generations(VolumeId volume);
  // The table and blob files that may hold cells of `volume`.
  std::vector<std::string> list_file_names(VolumeId volume);
  Result<std::shared_ptr<const VolumeHeader>> read_header(VolumeId volume);
  // The rows of `space` from `start_key` on. They are kept while it exists.
  std::shared_ptr<const BaseRows> create_base(CellSpace space, const std::string& start_key);
  [[nodiscard]] size_t count_bases();

  // Calls of these three must not overlap.
  // Notes where the blob files of format 2 hold the cells in `range` of `space`, which are being moved.
  Result<> record_moved_blobs(CellSpace space, const EncodedKeyRange& range);
  // Frees the tables and blobs that no base needs. Returns false if there is no base.
  Result<bool> free_unneeded_files();
  // Requires that there is no base.
  void close() { database_.reset(); }

 private:
  class Base;

  explicit SharedDatabase(CellContext& context) : context_(context) {}

  Result<> punch_moved_blobs(const std::string& first_needed_key);

  CellContext& context_;
  std::unique_ptr<rocksdb::DB> database_;
  // By the stored key after the moved cells, and by file number: the end of the file's last moved blob.
  std::map<std::string, std::map<uint64_t, uint64_t>> moved_blob_ends_;

  std::mutex mutex_;
  // For each base, the range of its stored cell keys.
  std::multiset<std::pair<std::string, std::string>> needed_ranges_;
};

// These block. There are none if the cell directory has no such database.
Result<std::vector<std::string>> list_shared_file_names(CellContext& context);
Result<> delete_shared_files(CellContext& context);

}  // namespace twinstore
