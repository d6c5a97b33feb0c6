// Copies of a generation by export_cells() and ingest_cells(). Source and target are volumes of one disk.

#include <gmock/gmock.h>

#include <span>

#include "storage/cell_chunk.h"
#include "storage/encoding.h"
#include "tests/storage/store_fixture.h"

namespace twinstore {
namespace {

constexpr CellSpace kSource{1, 0};
constexpr CellSpace kTarget{2, 1};
constexpr size_t kChunkBytes = 1 << 20;
// Above those of write_mixed_cells().
constexpr uint64_t kBaseVersion = 20'000;
const CellExport kDifferences{.space = kSource, .max_bytes = kChunkBytes, .base_version = kBaseVersion};

class TransferTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.scrub_interval = 1s;
    options_.reclaim_interval = 50ms;
    restart_process();
    uuid_ = disk_.uuid;
  }

  // About 12 MB of records, photos and large documents.
  void write_mixed_cells() {
    for (int index = 0; index < 10'000; ++index) {
      std::string& value = cells_[fmt::format("{:05}", index)].emplace(encode_integer<uint64_t>(index + 1));
      value += index % 1000 == 1 ? std::string(50'000, 'x')
                                 : generate_bytes(index, index % 100 == 0 ? 80'000 : 300);
    }
    write_cells(kSource.volume, cells_);
  }

  ExportedCells export_chunk(CellExport request) {
    return wait_for_value<ExportedCells>(
        [&](auto done) { get_store().export_cells(request, WorkClass::kResync, done); });
  }

  std::vector<ExportedCells> export_chunks(CellExport request = {.space = kSource,
                                                                 .max_bytes = kChunkBytes}) {
    std::vector<ExportedCells> chunks;
    do {
      request.start_key = chunks.emplace_back(export_chunk(request)).next_key;
    } while (!chunks.back().is_last);
    return chunks;
  }

  // Queues all chunks at once, calls `on_queued`, and waits for their results.
  std::vector<IngestResult> ingest_chunks(
      std::span<const ExportedCells> chunks, const Task& on_queued = [] {}) {
    std::vector<IngestResult> results;
    for (const ExportedCells& chunk : chunks) {
      get_store().ingest_cells(kTarget, chunk.bytes, WorkClass::kResync,
                               [&](IngestResult result) { results.push_back(std::move(result)); });
    }
    on_queued();
    wait_until([&] { return results.size() == chunks.size(); });
    return results;
  }

  static std::string find_durable_key(const std::vector<IngestResult>& results) {
    std::string key;
    for (const IngestResult& result : results) key = result.durable_key.value_or(key);
    return key;
  }

  // Writes `cells_` as the base of the target, which has every version so far.
  void write_base() { write_cells(kTarget.volume, cells_); }

  // Waits until generation 0 of `volume` has no value file.
  void wait_for_file_deletion(VolumeId volume) {
    wait_until([&] {
      return std::ranges::none_of(find_files(get_disk_path("cells"), ".values"), [&](const auto& path) {
        return path.filename().string().starts_with(fmt::format("{}-0-", volume));
      });
    });
  }

  void replace_base() {
    get_store().write({.space = kTarget, .dropped_generation = 0, .header = "new"}, [] {});
    wait_for_file_deletion(kTarget.volume);
  }

  // Returns once the reclaimer has searched the garbage of all earlier writes, and that of another volume.
  void wait_for_reclaimer() {
    constexpr VolumeId kOtherVolume = 3;
    write_cells(kOtherVolume, {{"photo", generate_bytes(1, kChunkBytes)}});
    write_cells(kOtherVolume, {{"photo", std::nullopt}});
    wait_for_file_deletion(kOtherVolume);
  }

  // Overwrites, deletes and inserts one in 100 of the source's cells each, with photos among them.
  void change_scattered_cells() {
    CellMap changes;
    for (int index = 0; index < 10'000; index += 100) {
      const int offset = index % 3000 == 0 ? 0 : 1 + (index / 100);
      const std::string key = fmt::format("{:05}", index + (offset % 100));
      changes[key] = encode_integer(kBaseVersion) + generate_bytes(index + 50'000, cells_[key]->size() - 8);
      changes[fmt::format("{:05}", (index + 100 + (7 * offset % 100)) % 10'000)] = std::nullopt;
      changes[key + "+"] = encode_integer(kBaseVersion) + generate_bytes(index + 60'000, 300);
    }
    write_cells(kSource.volume, changes);
    cells_ = scan_cells({.space = kSource});
  }

  static size_t sum_bytes(const std::vector<ExportedCells>& chunks) {
    size_t bytes = 0;
    for (const ExportedCells& chunk : chunks) bytes += chunk.bytes.size();
    return bytes;
  }

  void lose_power() {
    opener_->discard_unsynced_writes();
    restart_process();
    ASSERT_EQ(disk_.uuid, uuid_);
  }

  std::string uuid_;
  CellMap cells_;
};

TEST_F(TransferTest, CopyIsCompleteDurableAndVerifiable) {
  write_mixed_cells();
  EXPECT_EQ(read_cell(kTarget, "00002"), std::nullopt);
  for (const bool compresses : {true, false}) {
    const auto results =
        ingest_chunks(export_chunks({.space = kSource, .max_bytes = kChunkBytes, .compresses = compresses}));
    EXPECT_TRUE(results.back().is_complete);
    EXPECT_EQ(read_cell(kTarget, "00002"), cells_["00002"]);
    lose_power();
    EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
    EXPECT_EQ(read_head(kTarget, "00100"), find_cell_head(cells_["00100"]));
  }
  for (int count = 0; count < 2; ++count)
    wait_until([&, now = loop_.get_wall_micros()] {
      return get_store().get_health().last_verification_micros > now;
    });
}

TEST_F(TransferTest, LaterFlushesDoNotRewriteIngestedTables) {
  write_mixed_cells();
  const auto chunks = export_chunks();
  std::swap(options_.directories.at(1), options_.directories.at(2));
  restart_process();
  write_cells(kTarget.volume, {});
  ingest_chunks(chunks);
  auto tables = find_files(get_disk_path("cells"), ".sst");
  std::erase_if(tables, [](const auto& path) {
    std::error_code error;
    return std::filesystem::file_size(path, error) < 100'000 || error;
  });
  ASSERT_GE(tables.size(), 2);
  // Small flushes that span the target's keys, until a compaction has deleted the first one's table.
  const auto write_to_target = [this] {
    get_store().write({.space = kTarget, .cells = make_cell_list({{"00000", "new"}})}, [] {});
    wait_for_task([this](Task done) { get_store().flush(kTarget.volume, std::move(done)); });
  };
  write_to_target();
  for (const auto flushed = find_files(get_disk_path("cells"), ".sst").back();
       std::filesystem::exists(flushed);)
    write_to_target();
  for (const auto& path : tables) EXPECT_TRUE(std::filesystem::exists(path)) << path;
}

TEST_F(TransferTest, UsageIncludesIngestedFilesOnce) {
  write_mixed_cells();
  const uint64_t source_bytes = get_store().get_health().used_bytes;
  ingest_chunks(export_chunks());
  wait_until([&] { return get_store().get_health().used_bytes < source_bytes + 12'000'000; });
  EXPECT_GT(get_store().get_health().used_bytes, source_bytes + 11'000'000);
}

TEST_F(TransferTest, IngestedExpiringCellIsFoundAfterItWasAbsent) {
  const std::string key = kExpiringKeyPrefix + std::string("id");
  write_cells(kSource.volume, {{key, "outcome"}});
  EXPECT_EQ(read_cell(kTarget, key), std::nullopt);
  run_loop_for(5 * options_.reclaim_interval);
  ingest_chunks(export_chunks());
  EXPECT_EQ(read_cell(kTarget, key), "outcome");
}

TEST_F(TransferTest, EmptyGenerationIsOneChunk) {
  const auto chunks = export_chunks();
  ASSERT_EQ(chunks.size(), 1);
  EXPECT_TRUE(ingest_chunks(chunks).at(0).is_complete);
}

TEST_F(TransferTest, DocumentsShrinkAndPhotosKeepTheirSize) {
  write_cells(1, {{"document", std::string(100'000, 'x')}, {"photo", generate_bytes(1, 100'000)}});
  const ExportedCells chunk = export_chunks().at(0);
  EXPECT_NEAR(chunk.cell_bytes, 200'000, 100);
  EXPECT_NEAR(chunk.bytes.size(), 100'000, 300);
}

TEST_F(TransferTest, EstimatesTheRemainingBytes) {
  write_mixed_cells();
  EXPECT_NEAR(export_chunk({.space = kSource}).remaining_bytes, 11'700'000, 1'000'000);
  wait_until(
      [this] { return export_chunk({.space = kSource, .start_key = "07500"}).remaining_bytes < 3'500'000; });
  EXPECT_GT(export_chunk({.space = kSource, .start_key = "07500"}).remaining_bytes, 2'400'000);
}

TEST_F(TransferTest, OmitsCellsAboveMaxVersion) {
  write_mixed_cells();
  ingest_chunks(export_chunks({.space = kSource, .max_bytes = kChunkBytes, .max_version = 5000}));
  absl::erase_if(cells_, [](const auto& cell) { return cell.first >= "05000"; });
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, SendsOnlyWhatTheBaseLacks) {
  write_mixed_cells();
  write_base();
  const CellMap base = cells_;
  change_scattered_cells();
  const auto chunks = export_chunks(kDifferences);
  EXPECT_LT(sum_bytes(chunks), sum_bytes(export_chunks()) / 20);
  EXPECT_TRUE(ingest_chunks(chunks).back().is_complete);
  EXPECT_TRUE(scan_cells({.space = {kTarget.volume, 0}}) == base);
  replace_base();
  lose_power();
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, UnchangedPhotosAreNotCopiedAndOutliveTheBase) {
  write_mixed_cells();
  write_base();
  change_scattered_cells();
  const auto chunks = export_chunks(kDifferences);
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  // Each pause lets the reclaimer see a generation that has only some of its references.
  for (const ExportedCells& chunk : chunks) {
    ASSERT_TRUE(ingest_chunks({&chunk, 1}).back().is_valid);
    if (&chunk != &chunks.back()) ingest_chunks(std::vector<ExportedCells>(1));
    run_loop_for(4 * options_.reclaim_interval);
    if (&chunk == &chunks.at(1)) lose_power();
  }
  // The records take 3 MB, and the photos 8.
  EXPECT_LT(get_store().get_health().used_bytes, used_bytes + 5'000'000);
  CellMap deletions;
  for (int index = 0; index < 5000; index += 100) deletions[fmt::format("{:05}", index)] = std::nullopt;
  write_cells(kTarget.volume, deletions);
  run_loop_for(4 * options_.reclaim_interval);
  replace_base();
  lose_power();
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);

  const uint64_t replaced_bytes = get_store().get_health().used_bytes;
  get_store().write({.space = kTarget, .cells = make_cell_list(deletions), .header = "new"}, [] {});
  wait_until([&] { return get_store().get_health().used_bytes < replaced_bytes - 3'000'000; });
  absl::erase_if(cells_, [&](const auto& cell) { return deletions.contains(cell.first); });
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

// The files of the first attempt are garbage, but the snapshot keeps them from being deleted until later.
TEST_F(TransferTest, GarbageOfADiscardedCopyTakesNoPhotoOfTheNext) {
  write_mixed_cells();
  write_base();
  const auto chunks = export_chunks(kDifferences);
  ingest_chunks(chunks);
  auto snapshot = wait_for_value<std::shared_ptr<const StoreSnapshot>>(
      [&](auto done) { get_store().create_snapshot(kTarget, done); });
  get_store().write({.space = {kTarget.volume, 0}, .dropped_generation = kTarget.generation, .header = "old"},
                    [] {});
  wait_for_reclaimer();
  EXPECT_TRUE(ingest_chunks(chunks).back().is_complete);
  snapshot.reset();
  wait_for_reclaimer();
  replace_base();
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, BaseThatLacksACellRejectsOnlyThatChunk) {
  write_mixed_cells();
  const auto chunks = export_chunks(kDifferences);
  ASSERT_GE(chunks.size(), 4);
  const std::string& key = chunks.at(1).next_key;
  for (const CellValue& cell : {CellValue(), CellValue(*cells_[key] + "x")}) {
    write_base();
    write_cells(kTarget.volume, {{key, cell}});
    const auto results = ingest_chunks(chunks);
    for (size_t index = 0; index < results.size(); ++index) EXPECT_EQ(results[index].is_valid, index < 2);
    EXPECT_TRUE(results.at(2).is_base_different);
    const ExportedCells whole = export_chunk({.space = kSource, .start_key = key, .max_bytes = kChunkBytes});
    CellExport rest = kDifferences;
    rest.start_key = whole.next_key;
    EXPECT_TRUE(ingest_chunks({&whole, 1}).back().is_valid);
    EXPECT_TRUE(ingest_chunks(export_chunks(rest)).back().is_complete);
    EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
  }
}

TEST(BaseMatcherTest, C15DigestRevealsACellWithTheSameFingerprint) {
  ChunkWriter writer(false, 0);
  writer.add_base_cell("key", 0);
  const std::string chunk = writer.finish({.is_last = true});
  const ChunkReader reader = ChunkReader::open(chunk).value();
  BaseMatcher matcher = reader.create_matcher();
  for (uint64_t checksum = 1; !matcher.try_match_cell("key", checksum);) ++checksum;
  EXPECT_FALSE(matcher.is_complete());
  matcher = reader.create_matcher();
  EXPECT_TRUE(matcher.try_match_cell("key", 0) && matcher.is_complete());
}

TEST_F(TransferTest, BaseNeedNotHaveTheExpiredCellsOfTheSource) {
  const std::string key = kExpiringKeyPrefix + std::string("id");
  write_cells(kSource.volume, {{key, encode_integer<uint64_t>(5)}, {key + "2", encode_integer<uint64_t>(6)}});
  write_cells(kTarget.volume, {{key + "2", encode_integer<uint64_t>(6)}});
  get_store().set_expiry_timestamp(6);
  EXPECT_TRUE(ingest_chunks(export_chunks(kDifferences)).back().is_complete);
  EXPECT_EQ(read_cell(kTarget, key + "2"), encode_integer<uint64_t>(6));
}

TEST_F(TransferTest, ChunksOfASnapshotIgnoreLaterWrites) {
  write_mixed_cells();
  const auto snapshot = wait_for_value<std::shared_ptr<const StoreSnapshot>>(
      [&](auto done) { get_store().create_snapshot(kSource, done); });
  const CellMap expected = cells_;
  change_scattered_cells();
  ingest_chunks(export_chunks({.space = kSource, .max_bytes = kChunkBytes, .snapshot = snapshot}));
  EXPECT_TRUE(scan_cells({.space = kTarget}) == expected);
}

TEST_F(TransferTest, ResumesAfterPowerLossAndReplacesWhatFollows) {
  write_mixed_cells();
  const auto chunks = export_chunks();
  const std::string resume_key = find_durable_key(ingest_chunks(std::span(chunks).first(5)));
  ASSERT_FALSE(resume_key.empty());
  // These become durable without the caller's knowledge.
  ASSERT_GT(find_durable_key(ingest_chunks(std::span(chunks).subspan(5, 5))), resume_key);
  lose_power();
  EXPECT_THAT(find_files(get_disk_path("cells"), ".tmp"),
              testing::Each(get_disk_path("cells/values/verified.tmp")));
  CellMap deletions;
  for (const auto& [key, value] : cells_) {
    if (key >= resume_key && key.back() == '0') deletions[key] = std::nullopt;
  }
  absl::erase_if(cells_, [&](const auto& cell) { return deletions.contains(cell.first); });
  write_cells(kSource.volume, deletions);
  EXPECT_TRUE(
      ingest_chunks(export_chunks({.space = kSource, .start_key = resume_key, .max_bytes = kChunkBytes}))
          .back()
          .is_complete);
  lose_power();
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, DamagedChunkAndItsSuccessorsAreInvalid) {
  write_mixed_cells();
  const auto chunks = export_chunks();
  const size_t size = chunks.at(6).bytes.size();
  std::string resume_key;
  for (const size_t offset : {size_t{0}, size - 100, size - 30, size - 18, size - 10, size - 1}) {
    auto damaged = chunks;
    damaged.at(6).bytes.at(offset) ^= 1;
    const auto results = ingest_chunks(damaged);
    for (size_t index = 0; index < results.size(); ++index)
      EXPECT_EQ(results[index].is_valid, index < 6) << offset;
    resume_key = find_durable_key(results);
  }
  EXPECT_FALSE(ingest_chunks(std::span(chunks).subspan(7)).at(0).is_valid) << "a gap was accepted";
  ingest_chunks(export_chunks({.space = kSource, .start_key = resume_key, .max_bytes = kChunkBytes}));
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
}

TEST_F(TransferTest, ChunkThatDoesNotFitIsInvalidAndFailsNothing) {
  write_mixed_cells();
  const auto chunks = export_chunks();
  set_faults({.capacity_bytes = get_store().get_health().used_bytes + 8'000'000});
  const auto results = ingest_chunks(chunks);
  EXPECT_FALSE(results.back().is_valid);
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
  set_faults({});
  wait_until([this] { return get_store().get_health().capacity_bytes > 100'000'000; });
  ingest_chunks(
      export_chunks({.space = kSource, .start_key = find_durable_key(results), .max_bytes = kChunkBytes}));
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, EmptyChunkMakesTheBufferedOnesDurable) {
  write_mixed_cells();
  const auto chunks = export_chunks();
  EXPECT_EQ(ingest_chunks(std::span(chunks).first(1)).at(0).durable_key, std::nullopt);
  EXPECT_EQ(ingest_chunks(std::vector<ExportedCells>(1)).at(0).durable_key, chunks.at(0).next_key);
  EXPECT_FALSE(scan_cells({.space = kTarget}).empty());
  EXPECT_TRUE(ingest_chunks(std::span(chunks).subspan(1)).back().is_complete);
  EXPECT_TRUE(scan_cells({.space = kTarget}) == cells_);
}

TEST_F(TransferTest, DeletionCancelsIngestionAndFreesItsSpace) {
  write_mixed_cells();
  const uint64_t used_bytes = get_store().get_health().used_bytes;
  const auto chunks = export_chunks();
  ingest_chunks(std::span(chunks).first(6));
  const auto results = ingest_chunks(std::span(chunks).subspan(6), [this] {
    get_store().write(
        {.space = {kTarget.volume, 0}, .dropped_generation = kTarget.generation, .header = "new"}, [] {});
  });
  EXPECT_TRUE(std::ranges::none_of(results, &IngestResult::is_valid));
  wait_until([&] { return get_store().get_health().used_bytes < used_bytes + 200'000; });
  EXPECT_TRUE(scan_cells({.space = kTarget}).empty());
}

TEST_F(TransferTest, EarlierDeletionIsDurableBeforeTheCopy) {
  options_.reclaim_interval = 24h;
  restart_process();
  get_store().write({.space = kTarget, .cells = make_cell_list({{"old", "value"}}), .header = "old"}, [] {});
  write_cells(kSource.volume, {{"new", "value"}});
  const auto chunks = export_chunks();
  get_store().write({.space = {kTarget.volume, 0}, .dropped_generation = kTarget.generation, .header = "new"},
                    [] {});
  ingest_chunks(chunks);
  lose_power();
  EXPECT_EQ(disk_.volumes.at(1).header, "new");
  EXPECT_TRUE(scan_cells({.space = kTarget}) == CellMap({{"new", "value"}}));
}

TEST_F(TransferTest, EarlierHeaderIsDurableBeforeTheCopy) {
  write_cells(kSource.volume, {{"key", "value"}});
  get_store().write({.space = {kTarget.volume, 0}, .header = "staging"}, [] {});
  ingest_chunks(export_chunks());
  lose_power();
  ASSERT_EQ(disk_.volumes.size(), 2);
  EXPECT_EQ(disk_.volumes.at(1).header, "staging");
}

TEST_F(TransferTest, IngestedPhotoIsFreedWhenOverwritten) {
  write_cells(kSource.volume, {{"photo", generate_bytes(1, 2'000'000)}});
  ingest_chunks(export_chunks());
  get_store().write({.space = kTarget, .cells = make_cell_list({{"photo", "none"}}), .header = "new"}, [] {});
  wait_until([this] { return find_files(get_disk_path("cells"), ".values").size() == 1; });
  EXPECT_EQ(read_cell(kTarget, "photo"), "none");
}

}  // namespace
}  // namespace twinstore
