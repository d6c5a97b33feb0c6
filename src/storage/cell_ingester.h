#pragma once

#include "storage/cell_database.h"
#include "storage/ingest_progress.h"

namespace twinstore {

// Writes the chunks of one generation into tables, outcome files and value files, and adds those to the
// database. Its methods and its destructor block, and must not overlap. An error is the disk's, never the
// chunk's.
class CellIngester {
 public:
  enum class Outcome : uint8_t {
    kInvalid,
    kBuffered,
    kFilesReady,
    // Earlier writes must be flushed before the files are ingested.
    kFirstFilesReady,
  };

  CellIngester(CellDatabase& database, CellSpace space);
  // Deletes the files that were not ingested.
  ~CellIngester();

  // See DiskStore::ingest_cells(). Once files are ready, call ingest_files() before the next chunk.
  Result<Outcome> add_chunk(std::string_view chunk);
  // Call it in order with the database's writes.
  Result<IngestResult> ingest_files();

 private:
  struct Files;

  Result<> add_cell(const ChunkCell& cell);
  [[nodiscard]] bool has_full_files() const;
  Result<Outcome> finish_files();
  void discard_files();

  CellDatabase& database_;
  const CellSpace space_;
  IngestProgress progress_;
  std::unique_ptr<Files> files_;
  uint64_t ingested_bytes_ = 0;
};

}  // namespace twinstore
