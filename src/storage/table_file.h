#pragma once

#include <rocksdb/iterator.h>
#include <rocksdb/sst_file_writer.h>

#include "storage/cell_context.h"
#include "storage/cell_file.h"
#include "storage/row_cursor.h"

// Writes and reads RocksDB's tables. Everything here blocks.

namespace twinstore {

// Writes a table to a temporary path. The file is created with its first row.
class TableWriter {
 public:
  // `options` belong to `context`. A direct file bypasses the page cache.
  TableWriter(CellContext& context, const rocksdb::Options& options, bool is_direct)
      : context_(context), options_(options), is_direct_(is_direct) {}
  TableWriter(const TableWriter&) = delete;
  TableWriter& operator=(const TableWriter&) = delete;
  // Deletes the file, unless it has been renamed.
  ~TableWriter();

  // Add the rows in ascending order.
  Result<> add_row(const Row& row);
  // Syncs the file, if there is one.
  Result<> finish();

  [[nodiscard]] bool is_empty() const { return file_.path.empty(); }
  // Its size and checksum are set by finish().
  [[nodiscard]] const CellFile& get_file() const { return file_; }

 private:
  CellContext& context_;
  const rocksdb::Options& options_;
  const bool is_direct_;
  CellFile file_;
  std::optional<rocksdb::SstFileWriter> writer_;
};

// The rows of a RocksDB iterator in a range. A subclass calls seek_start() in its constructor.
class IteratorCursor : public RowCursor {
 public:
  void advance() override;

 protected:
  explicit IteratorCursor(EncodedKeyRange range);

  // For the iterator that is passed to seek_start().
  [[nodiscard]] rocksdb::ReadOptions& get_read_options() { return read_options_; }
  [[nodiscard]] const EncodedKeyRange& get_range() const { return range_; }
  void seek_start(rocksdb::Iterator* iterator);
  // For a subclass whose members the iterator uses.
  void destroy_iterator() { iterator_.reset(); }
  // Calls set_row() or finish() for what the iterator has returned.
  virtual void decode_row(std::string_view key, std::string_view value) = 0;

 private:
  void load_row();

  const EncodedKeyRange range_;
  const rocksdb::Slice upper_bound_{range_.end};
  rocksdb::ReadOptions read_options_;
  std::unique_ptr<rocksdb::Iterator> iterator_;
};

}  // namespace twinstore
