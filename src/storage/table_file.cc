#include "storage/table_file.h"

#include "disk/rocksdb_env.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// A direct file has a buffer of its own.
constexpr size_t kDirectBufferBytes = size_t{64} << 10;

}  // namespace

TableWriter::~TableWriter() {
  writer_.reset();
  // A file that remains after an error is deleted when the disk is next opened.
  if (!is_empty()) std::ignore = context_.disk.remove_file(file_.path);
}

Result<> TableWriter::add_row(const Row& row) {
  if (!writer_) {
    rocksdb::EnvOptions file_options;
    file_options.use_direct_writes = is_direct_;
    file_options.bytes_per_sync = options_.bytes_per_sync;
    if (is_direct_) file_options.writable_file_max_buffer_size = kDirectBufferBytes;
    writer_.emplace(file_options, options_, nullptr, false);
    file_.path = context_.reserve_temporary_path();
    disable_perf_counters();
    TWINSTORE_TRY_IO(convert_status(writer_->Open(file_.path)));
  }
  const rocksdb::Status status = row.value ? writer_->Put(row.key, *row.value) : writer_->Delete(row.key);
  return status.ok() ? Result<>() : convert_status(status);
}

Result<> TableWriter::finish() {
  if (!writer_) return {};
  rocksdb::ExternalSstFileInfo info;
  TWINSTORE_TRY_IO(convert_status(writer_->Finish(&info)));
  writer_.reset();
  file_.size = info.file_size;
  file_.checksum = info.file_checksum;
  return {};
}

IteratorCursor::IteratorCursor(EncodedKeyRange range) : range_(std::move(range)) {
  read_options_.fill_cache = false;
  // While it applies range tombstones, an iterator of RocksDB 7.8 drops an error in the first block of a
  // level's next table, and omits the rest of that level (journal/measurements/code-audit.md).
  read_options_.ignore_range_deletions = true;
  read_options_.iterate_upper_bound = &upper_bound_;
}

void IteratorCursor::seek_start(rocksdb::Iterator* iterator) {
  iterator_.reset(iterator);
  iterator_->Seek(range_.start);
  load_row();
}

void IteratorCursor::advance() {
  iterator_->Next();
  load_row();
}

void IteratorCursor::load_row() {
  if (!iterator_->Valid()) return finish(convert_status(iterator_->status()));
  decode_row(iterator_->key().ToStringView(), iterator_->value().ToStringView());
}

}  // namespace twinstore
