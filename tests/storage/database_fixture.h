#pragma once

#include "storage/cell_compactor.h"
#include "storage/cell_recovery.h"
#include "storage/generation_set.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {

using OrderedCells = std::map<std::string, std::string>;

// The bytes that this process has read and written so far.
std::pair<uint64_t, uint64_t> measure_transferred_bytes();

// Formats `database` if its directory is empty, and opens it. Returns the damaged volumes, which move to the
// disk's directory "quarantine".
Result<std::set<VolumeId>> open_database(CellDatabase& database, CellChecks checks = {});

// A CellDatabase without background work, except for flushes of a full buffer.
class DatabaseFixture : public testing::Test {
 protected:
  void SetUp() override { reopen_database(); }

  static std::string make_key(int index) { return fmt::format("r{:06}", index); }

  // Loses the unflushed writes, and expects no damage.
  void reopen_database();
  void write_mutation(const CellMutation& mutation);
  void write_cells(CellSpace space, CellMap cells);
  // To kSpace, with new values, which `expected_` receives too.
  void write_cells(int first_index, int count, size_t value_bytes);
  void flush_cells(VolumeId volume = kSpace.volume);
  // Flushes kSpace, and merges its tables into the last level.
  Result<bool> compact_all_tables();
  // Runs the compactor until it is idle, and deletes unused files.
  void run_background_work();
  Result<OrderedCells> scan_cells(CellSpace space = kSpace, const CellSnapshot* snapshot = nullptr);

  static constexpr CellSpace kSpace{1, 1};
  TemporaryDirectory directory_;
  Disk disk_{directory_.get_path(), DiskMode::kModelledSsd, true};
  const CellDatabaseOptions options_{
      .pool = std::make_shared<ThreadPool>(),
      .block_cache = create_block_cache(1 << 20),
      .write_buffer_bytes = 256 << 20,
      .on_background_error = [](const Error& error) { ADD_FAILURE() << error.message; }};
  CellDatabase database_{disk_, directory_.get_path() / "cells", options_};
  CellCompactor compactor_{database_};
  OrderedCells expected_;
  uint64_t seed_ = 0;
};

}  // namespace twinstore
