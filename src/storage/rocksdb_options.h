#pragma once

#include <rocksdb/options.h>

#include "storage/cell_database.h"

namespace twinstore {

// A checksum mismatch and a missing file are kDataLoss. A write that a ScopedWriteGate refuses is kAborted.
Result<> convert_status(const rocksdb::Status& status);

rocksdb::Options create_rocksdb_options(const CellDatabaseOptions& options);

}  // namespace twinstore
