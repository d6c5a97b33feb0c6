#include "tests/storage/database_fixture.h"

#include <fstream>

namespace twinstore {

std::pair<uint64_t, uint64_t> measure_transferred_bytes() {
  std::pair<uint64_t, uint64_t> bytes;
  std::string name;
  std::ifstream("/proc/self/io") >> name >> bytes.first >> name >> bytes.second;
  return bytes;
}

Result<std::set<VolumeId>> open_database(CellDatabase& database, CellChecks checks) {
  TWINSTORE_TRY_IO(format_cells(database));
  const Result<CellSurvey> survey = survey_cells(database, checks);
  TWINSTORE_TRY_IO(survey);
  if (survey->is_catalog_damaged) return make_error(ErrorCode::kDataLoss, "{}", survey->damage.at(0));
  return open_cells(database, *survey, database.get_context().disk.get_directory() / "quarantine").map([&] {
    return survey->damaged_volumes;
  });
}

void DatabaseFixture::reopen_database() {
  const auto damaged_volumes = open_database(database_);
  ASSERT_TRUE(damaged_volumes) << damaged_volumes.error().message;
  ASSERT_TRUE(damaged_volumes->empty());
}

void DatabaseFixture::write_mutation(const CellMutation& mutation) {
  const Result<> written = database_.write({&mutation, 1});
  ASSERT_TRUE(written) << written.error().message;
}

void DatabaseFixture::write_cells(CellSpace space, CellMap cells) {
  write_mutation(StoreBatch{.space = space, .cells = make_cell_list(cells), .header = "header"});
}

void DatabaseFixture::write_cells(int first_index, int count, size_t value_bytes) {
  CellMap cells;
  for (int index = first_index; index < first_index + count; ++index)
    cells[make_key(index)] = expected_[make_key(index)] = generate_bytes(++seed_, value_bytes);
  write_cells(kSpace, std::move(cells));
}

void DatabaseFixture::flush_cells(VolumeId volume) {
  const Result<> flushed = database_.flush(volume);
  ASSERT_TRUE(flushed) << flushed.error().message;
}

Result<bool> DatabaseFixture::compact_all_tables() {
  TWINSTORE_TRY_IO(database_.flush(kSpace.volume));
  TableSet& tables = *database_.get_generations().find_generation(kSpace)->get_view()->tables;
  CompactionStep step{.output_level = kLevelCount - 1};
  for (const CellFile& table : tables.list_tables()) step.table_numbers.push_back(table.number);
  return tables.run_compaction(step, 32 << 20);
}

void DatabaseFixture::run_background_work() {
  for (int step_count = 0;; ++step_count) {
    ASSERT_LT(step_count, 10'000) << "compactions do not end";
    const Result<bool> has_worked = compactor_.run_step();
    ASSERT_TRUE(has_worked) << has_worked.error().message;
    if (!*has_worked) break;
  }
  for (const auto& generation : database_.get_generations().list_generations())
    ASSERT_TRUE(generation->delete_obsolete_outcome_files());
  ASSERT_TRUE(database_.get_generations().delete_dropped_directories());
}

Result<OrderedCells> DatabaseFixture::scan_cells(CellSpace space, const CellSnapshot* snapshot) {
  return database_.scan({.space = space}, snapshot).map([](const CellPage& page) {
    return OrderedCells(page.cells.begin(), page.cells.end());
  });
}

}  // namespace twinstore
