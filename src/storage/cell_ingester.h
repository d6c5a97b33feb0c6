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
    kBaseDifferent,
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
  // Rows of the previous generation.
  struct BaseCells {
    // Each cell's key and what the tables hold for it, as sized bytes.
    std::string rows;
    // With the large values that are copied.
    uint64_t byte_count = 0;
    // Whether its large values stay in their files, which the new generation links.
    bool inherits_values = false;
  };

  [[nodiscard]] CellSpace get_base_space() const { return {space_.volume, space_.generation - 1}; }
  // Empty if the previous generation lacks one of the cells that `chunk` expects there.
  Result<std::optional<BaseCells>> read_base_cells(const ChunkReader& chunk);
  // Moves those of `rows` that precede `end_key` into the files, or all.
  // `values` is null if the large ones are inherited.
  Result<> add_base_cells(ByteReader& rows, std::optional<std::string_view> end_key, ValueReader* values);
  Result<> add_reference(std::string_view key, std::string_view stored, const ValueExtent& extent);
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
