#include "storage/cell_iterator.h"

namespace twinstore {

rocksdb::ReadOptions create_iterator_options() {
  rocksdb::ReadOptions options;
  options.fill_cache = false;
  options.ignore_range_deletions = true;
  return options;
}

CellIterator::CellIterator(rocksdb::DB& database, const MemtableTombstones& tombstones,
                           const rocksdb::Snapshot* snapshot, EncodedKeyRange range)
    : database_(database),
      range_(std::move(range)),
      // Before the iterator lists the tables, so that no flush hides a tombstone.
      has_range_tombstones_(tombstones.overlaps(range_)) {
  lookup_options_.snapshot = snapshot;
  rocksdb::ReadOptions options = create_iterator_options();
  options.snapshot = snapshot;
  options.iterate_upper_bound = &upper_bound_;
  // The iterator opens a table before it returns any key in that table's range.
  options.table_filter = [this](const rocksdb::TableProperties& table) {
    has_range_tombstones_ |= has_range_tombstone(table, range_);
    return true;
  };
  iterator_.reset(database.NewIterator(options));
  // A concurrent write may have added one.
  has_range_tombstones_ |= tombstones.overlaps(range_);
  iterator_->Seek(range_.start);
  skip_deleted_keys();
}

void CellIterator::advance() {
  iterator_->Next();
  skip_deleted_keys();
}

void CellIterator::skip_deleted_keys() {
  for (; has_range_tombstones_ && iterator_->Valid(); iterator_->Next()) {
    lookup_status_ = database_.Get(lookup_options_, iterator_->key(), &lookup_value_);
    if (!lookup_status_.IsNotFound()) return;
    lookup_status_ = rocksdb::Status::OK();
  }
}

}  // namespace twinstore
