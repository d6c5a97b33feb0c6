#include "storage/cell_database.h"

#include <algorithm>

#include "disk/cpu_sharing.h"
#include "storage/cell_batch.h"
#include "storage/cell_cache.h"
#include "storage/cell_verification.h"
#include "storage/disk_layout.h"
#include "storage/generation_set.h"
#include "storage/job_priority.h"
#include "storage/parked_cursors.h"

namespace twinstore {
namespace {

// The buffer bounds what a crash replays, and a small disk could not compact large flushes.
constexpr uint64_t kMinBufferBytes = uint64_t{512} << 10;
constexpr uint64_t kMaxBufferBytes = uint64_t{128} << 20;
constexpr uint64_t kCapacityBytesPerBufferByte = 128;
// Large values take no memory, but a crash replays them too. This many bytes of them count as a full buffer.
constexpr uint64_t kMaxUnflushedValueBytes = uint64_t{128} << 20;
// The largest generation is flushed in the background once the buffer would reach the first fraction if that
// generation doubled. At the second, writers flush.
constexpr double kBackgroundFlushFraction = 0.875;
constexpr double kWriterFlushFraction = 1.5;
// Snapshots retain the runs that they were created with. Beyond this many buffers, new ones flush instead.
constexpr uint64_t kMaxRetainedBufferCount = 2;
// In level 0 of one generation.
constexpr double kStallingTableCount = 20;
// Reading the clock for each consumed row would add a tenth to its cost.
constexpr size_t kRowsPerCpuCheck = 64;

std::optional<CellHead> find_stored_head(std::string_view key, const CellValue& stored) {
  const auto reference = stored ? find_reference(key, *stored) : std::nullopt;
  return reference ? reference->head : find_cell_head(stored);
}

bool try_consume_row(const CellScan& scan, const RowCursor& cursor) {
  const auto reference = find_reference(cursor.get_cell_key(), cursor.get_value());
  return scan.try_consume_cell(cursor.get_cell_key(),
                               reference ? reference->head : make_cell_head(cursor.get_value()));
}

uint64_t get_header_number(const std::shared_ptr<Generation>& generation) {
  const std::shared_ptr<const VolumeHeader> header = generation->get_view()->header;
  return header ? header->number : 0;
}

}  // namespace

struct CellSnapshot {
  struct Part {
    ~Part() {
      if (rows.tables != nullptr) rows.view->tables->release_snapshot(rows.tables);
    }

    ReadPins::Pin pin;
    std::shared_ptr<Generation> generation;
    Generation::Snapshot rows;
    mutable ParkedCursors parked_cursors{};
  };

  [[nodiscard]] ParkedCursors* find_parked_cursors(CellSpace space) const {
    const auto part = parts.find(space);
    return part == parts.end() ? nullptr : &part->second->parked_cursors;
  }

  // It lacks the spaces that had no generation.
  std::map<CellSpace, std::unique_ptr<const Part>> parts;
};

CellDatabase::CellDatabase(Disk& disk, std::string directory, CellDatabaseOptions options)
    : options_(std::move(options)),
      context_(std::make_unique<CellContext>(disk, std::move(directory), options_)),
      generations_(std::make_unique<GenerationSet>(*context_)),
      values_(disk, context_->directory + "/values"),
      flush_queue_(options_.pool, 1) {}

CellDatabase::~CellDatabase() { close(); }

Result<> CellDatabase::open(const CellCatalog& catalog, const Generations& generations,
                            std::shared_ptr<SharedDatabase> shared) {
  generations_->reset(catalog, generations);
  shared_database_ = std::move(shared);
  cell_cache_ = std::make_unique<CellCache>(options_.block_cache);
  expiring_keys_ = std::make_unique<ExpiringKeyFilters>();
  std::vector<CellSpace> indexed_spaces;
  for (const std::shared_ptr<Generation>& generation : generations) {
    last_header_number_ = std::max(last_header_number_, get_header_number(generation));
    if (generation->has_large_values() || generation->get_view()->base)
      indexed_spaces.push_back(generation->get_id().space);
  }
  update_compaction_debt();
  return values_.load(indexed_spaces);
}

void CellDatabase::close() {
  flush_queue_.wait_until_idle();
  {
    const std::lock_guard lock(snapshot_mutex_);
    snapshots_.clear();
  }
  generations_->reset({}, {});
  shared_database_.reset();
}

SpaceBudget& CellDatabase::get_budget() { return context_->budget; }

uint64_t CellDatabase::get_sequence() const { return generations_->get_sequence(); }

bool CellDatabase::is_migrating() const { return generations_->has_shared_database(); }

VolumeHeaders CellDatabase::get_headers() const {
  VolumeHeaders headers;
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations()) {
    const std::shared_ptr<const VolumeHeader> header = generation->get_view()->header;
    if (!header) continue;
    auto& newest = headers[generation->get_id().space.volume];
    if (!newest || newest->number < header->number) newest = header;
  }
  return headers;
}

Result<> CellDatabase::write(std::span<const CellMutation> mutations) {
  const std::lock_guard lock(write_mutex_);
  for (const CellMutation& mutation : mutations) {
    TWINSTORE_TRY_IO(check_running());
    if (const auto* fork = std::get_if<CellFork>(&mutation)) {
      TWINSTORE_TRY_IO(check_result(fork_space(*fork)));
      continue;
    }
    const auto* batch = std::get_if<StoreBatch>(&mutation);
    TWINSTORE_TRY_IO(batch != nullptr ? write_batch(*batch)
                                      : remove_volume(std::get<VolumeRemoval>(mutation).volume));
  }
  return limit_buffered_bytes();
}

// The header is stored with the generation that is written. At most one generation of a volume has unflushed
// batches, so a crash keeps a prefix of them.
Result<> CellDatabase::write_batch(const StoreBatch& batch) {
  const VolumeId volume = batch.space.volume;
  const std::shared_ptr<Generation> dropped =
      batch.dropped_generation ? generations_->find_generation({volume, *batch.dropped_generation}) : nullptr;
  for (const std::shared_ptr<Generation>& other : generations_->list_generations(volume)) {
    if (other->get_id().space == batch.space || other == dropped) continue;
    // Another thread's first flush of it may not have reached the catalog yet.
    TWINSTORE_TRY_IO(other->has_unflushed_header() ? flush_generation(*other)
                                                   : generations_->register_directory(*other));
  }
  auto header = std::make_shared<const VolumeHeader>(
      VolumeHeader{batch.applied_index, batch.header, ++last_header_number_,
                   dropped ? dropped->get_id().directory_number : 0});
  if (!dropped) {
    const auto generation = open_generation(batch.space);
    TWINSTORE_TRY_IO(generation);
    TWINSTORE_TRY_IO(add_cells(**generation, batch.cells.get(), std::move(header)));
  } else {
    std::shared_ptr<Generation> generation = generations_->find_generation(batch.space);
    if (!generation || generation == dropped) generation = generations_->create_generation(batch.space);
    changed_value_bytes_ += values_.release_range(volume, batch.dropped_generation);
    TWINSTORE_TRY_IO(add_cells(*generation, batch.cells.get(), std::move(header)));
    TWINSTORE_TRY_IO(check_result(generation->flush()));
    TWINSTORE_TRY_IO(generations_->replace_generations({dropped}, generation));
    update_compaction_debt();
  }
  cell_cache_->apply_batch(batch);
  expiring_keys_->apply_batch(batch);
  return {};
}

Result<> CellDatabase::remove_volume(VolumeId volume) {
  TWINSTORE_TRY_IO(generations_->replace_generations(generations_->list_generations(volume), nullptr));
  changed_value_bytes_ += values_.release_range(volume, std::nullopt);
  cell_cache_->remove_volume(volume);
  expiring_keys_->remove_filters(volume, std::nullopt);
  update_compaction_debt();
  return {};
}

Result<std::shared_ptr<Generation>> CellDatabase::open_generation(CellSpace space) {
  if (std::shared_ptr<Generation> generation = generations_->find_generation(space)) return generation;
  std::shared_ptr<Generation> created = generations_->create_generation(space);
  return generations_->replace_generations({}, created).map([&] { return created; });
}

Result<> CellDatabase::add_cells(Generation& generation, const CellList* cells,
                                 std::shared_ptr<const VolumeHeader> header) {
  CellBatch batch(*context_, values_, generation.get_id().space);
  Result<std::shared_ptr<const SortedRun>> run;
  if (cells != nullptr && !cells->empty()) run = batch.build_run(*cells);
  TWINSTORE_TRY_IO(run);
  generation.add_rows(std::move(*run), std::move(header), batch.get_large_value_bytes());
  changed_value_bytes_ += batch.get_large_value_bytes();
  for (const ValueFinding& finding : batch.get_findings()) values_.get_damage().add_finding(finding);
  return {};
}

uint64_t CellDatabase::get_buffer_bytes() const {
  return std::clamp(std::min(options_.write_buffer_bytes,
                             context_->budget.get_capacity_bytes() / kCapacityBytesPerBufferByte),
                    kMinBufferBytes, kMaxBufferBytes);
}

std::shared_ptr<Generation> CellDatabase::select_flushed_generation(double fraction) const {
  const auto buffer_bytes = static_cast<double>(get_buffer_bytes());
  std::shared_ptr<Generation> largest;
  double largest_share = 0;
  double total_share = 0;
  for (std::shared_ptr<Generation>& generation : generations_->list_generations()) {
    const double share =
        (static_cast<double>(generation->get_buffered_bytes()) / buffer_bytes) +
        (static_cast<double>(generation->get_unflushed_value_bytes()) / kMaxUnflushedValueBytes);
    total_share += share;
    if (share <= largest_share) continue;
    largest_share = share;
    largest = std::move(generation);
  }
  return total_share + largest_share >= fraction ? largest : nullptr;
}

Result<> CellDatabase::limit_buffered_bytes() {
  if (!select_flushed_generation(kBackgroundFlushFraction)) return {};
  if (!is_flush_scheduled_.exchange(true)) {
    flush_queue_.submit(WorkClass::kBatch, [this] {
      is_flush_scheduled_ = false;
      const Result<> result =
          run_with_niceness(get_flush_niceness(get_budget().is_low()), [this]() -> Result<> {
            while (const auto generation = select_flushed_generation(kBackgroundFlushFraction))
              TWINSTORE_TRY_IO(flush_generation(*generation));
            return {};
          });
      if (!result) options_.on_background_error(result.error());
    });
  }
  const ScopedWorkClass work_class(WorkClass::kBatch);
  while (const auto generation = select_flushed_generation(kWriterFlushFraction))
    TWINSTORE_TRY_IO(flush_generation(*generation));
  return {};
}

Result<> CellDatabase::flush(VolumeId volume) {
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations(volume))
    TWINSTORE_TRY_IO(flush_generation(*generation));
  return {};
}

Result<> CellDatabase::flush_generation(Generation& generation) {
  TWINSTORE_TRY_IO(check_running());
  TWINSTORE_TRY_IO(check_result(generation.flush()));
  update_compaction_debt();
  return generations_->register_directory(generation);
}

void CellDatabase::update_compaction_debt() {
  // Otherwise a delayed thread could store an outdated debt, which would stall writes for good.
  const std::lock_guard lock(debt_mutex_);
  size_t table_count = 0;
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations()) {
    const TableSet* tables = generation->get_view()->tables;
    if (tables != nullptr && !generation->is_compaction_blocked())
      table_count = std::max(table_count, tables->get_levels()->front().size());
  }
  compaction_debt_ = static_cast<double>(table_count) / kStallingTableCount;
  is_compaction_requested_ = true;
}

Result<const CellSnapshot*> CellDatabase::create_snapshot(const std::set<CellSpace>& spaces) {
  auto snapshot = std::make_unique<CellSnapshot>();
  const std::lock_guard write_lock(write_mutex_);
  for (const CellSpace space : spaces) {
    const std::shared_ptr<Generation> generation = generations_->find_generation(space);
    if (!generation) continue;
    if (context_->run_bytes > kMaxRetainedBufferCount * get_buffer_bytes() &&
        generation->get_buffered_bytes() != 0)
      TWINSTORE_TRY_IO(flush_generation(*generation));
    snapshot->parts[space].reset(
        new CellSnapshot::Part{ReadPins::Pin(read_pins_, space), generation, generation->create_snapshot()});
  }
  const CellSnapshot* handle = snapshot.get();
  const std::lock_guard lock(snapshot_mutex_);
  snapshots_[handle] = std::move(snapshot);
  return handle;
}

void CellDatabase::release_snapshot(const CellSnapshot* snapshot) {
  const std::lock_guard lock(snapshot_mutex_);
  snapshots_.erase(snapshot);
}

Result<bool> CellDatabase::read_stored(CellSpace space, std::string_view key, bool allows_io,
                                       CellValue& stored) {
  stored.reset();
  if (key.starts_with(kExpiringKeyPrefix) && !expiring_keys_->may_contain(space, key)) return true;
  const CellCache::SpaceVersion version = cell_cache_->begin_read(space);
  stored = cell_cache_->find_cell(version, key);
  if (stored) return true;
  const std::shared_ptr<Generation> generation = generations_->find_generation(space);
  if (!generation) return true;
  const Result<RowState> state =
      generation->find_row(encode_row_key(kCellKeyTag, key), allows_io, stored.emplace());
  TWINSTORE_TRY_IO(state);
  if (*state == RowState::kPresent) {
    cell_cache_->insert_read_result(space, version, key, *stored);
  } else {
    stored.reset();
  }
  return *state != RowState::kNeedsIo;
}

bool CellDatabase::try_read(CellSpace space, std::string_view key, CellValue& value) {
  return read_stored(space, key, false, value).value_or(false) && !(value && find_reference(key, *value));
}

bool CellDatabase::try_read_head(CellSpace space, std::string_view key, std::optional<CellHead>& head) {
  CellValue stored;
  if (!read_stored(space, key, false, stored).value_or(false)) return false;
  head = find_stored_head(key, stored);
  return true;
}

Result<CellValue> CellDatabase::read(CellSpace space, std::string_view key) {
  const ReadPins::Pin pin(read_pins_, space);
  CellValue value;
  TWINSTORE_TRY_IO(check_result(read_stored(space, key, true, value)));
  ValueReader reader(values_.get_directory(), space);
  if (value) TWINSTORE_TRY_IO(resolve_reference(reader, key, *value));
  return value;
}

Result<std::optional<CellHead>> CellDatabase::read_head(CellSpace space, std::string_view key) {
  CellValue stored;
  TWINSTORE_TRY_IO(check_result(read_stored(space, key, true, stored)));
  return find_stored_head(key, stored);
}

Result<CellPage> CellDatabase::scan(const CellScan& scan, const CellSnapshot* snapshot) {
  EncodedKeyRange range = get_tag_range(kCellKeyTag, scan.start_key);
  if (!scan.end_key.empty()) range.end = encode_row_key(kCellKeyTag, scan.end_key);
  if (range.start >= range.end) return CellPage{.is_last = true};
  const ReadPins::Pin pin(read_pins_, scan.space);
  const uint64_t skipped_count = count_skipped_deletions();
  std::unique_ptr<RowCursor> cursor = resume_cursor(scan.space, range, snapshot);
  ValueReader reader(values_.get_directory(), scan.space);
  CellPage page;
  size_t total_bytes = 0;
  size_t consumed_count = 0;
  bool is_full = false;
  for (; cursor->is_valid() && !is_full; cursor->advance()) {
    if (consumed_count % kRowsPerCpuCheck == 0) share_cpu();
    if (scan.try_consume_cell && try_consume_row(scan, *cursor)) {
      ++consumed_count;
      continue;
    }
    auto& [key, value] = page.cells.emplace_back(cursor->get_cell_key(), cursor->get_value());
    if (!scan.summarizes_large_cells || !summarize_reference(key, value))
      TWINSTORE_TRY_IO(resolve_reference(reader, key, value));
    total_bytes += key.size() + value.size();
    is_full = total_bytes >= scan.max_bytes || page.cells.size() >= scan.max_count;
  }
  TWINSTORE_TRY_IO(check_result(cursor->get_status()));
  page.is_last = !cursor->is_valid();
  if (const auto generation = generations_->find_generation(scan.space)) {
    // The page's own rows outweigh as many deletions.
    const uint64_t count = count_skipped_deletions() - skipped_count;
    generation->get_skipped_deletions().record_scan(
        {range.start, page.is_last ? range.end : std::string(cursor->get_row().key)},
        count - std::min<uint64_t>(count, page.cells.size() + consumed_count));
  }
  if (!page.is_last && (consumed_count > 0 || total_bytes >= ParkedCursors::kMinPageBytes)) {
    park_cursor(scan.space, {encode_row_key(kCellKeyTag, page.cells.back().first + '\0'), range.end},
                snapshot, std::move(cursor));
  }
  return page;
}

void CellDatabase::close_parked_cursors() {
  const std::lock_guard lock(snapshot_mutex_);
  for (const auto& [handle, snapshot] : snapshots_) {
    for (const auto& [space, part] : snapshot->parts) part->parked_cursors.close_cursors();
  }
}

std::unique_ptr<RowCursor> CellDatabase::create_cursor(CellSpace space, const EncodedKeyRange& range,
                                                       const CellSnapshot* snapshot) {
  if (snapshot == nullptr) {
    if (const auto generation = generations_->find_generation(space)) return generation->create_cursor(range);
  } else if (const auto part = snapshot->parts.find(space); part != snapshot->parts.end()) {
    return part->second->generation->create_cursor(range, &part->second->rows);
  }
  return std::make_unique<MergingCursor>(RowCursors(), false);
}

std::unique_ptr<RowCursor> CellDatabase::resume_cursor(CellSpace space, const EncodedKeyRange& range,
                                                       const CellSnapshot* snapshot) {
  ParkedCursors* parked = snapshot != nullptr ? snapshot->find_parked_cursors(space) : nullptr;
  std::unique_ptr<RowCursor> cursor = parked != nullptr ? parked->take_cursor(range) : nullptr;
  return cursor ? std::move(cursor) : create_cursor(space, range, snapshot);
}

void CellDatabase::park_cursor(CellSpace space, EncodedKeyRange range, const CellSnapshot* snapshot,
                               std::unique_ptr<RowCursor> cursor) {
  if (ParkedCursors* parked = snapshot != nullptr ? snapshot->find_parked_cursors(space) : nullptr)
    parked->add_cursor(std::move(cursor), std::move(range));
}

Result<ValueIndexSummary> CellDatabase::read_value_index(CellSpace space) {
  return summarize_value_index(*create_cursor(space, get_tag_range(kValueIndexTag)));
}

Result<> CellDatabase::rebuild_expiring_filters() {
  for (const CellSpace space : expiring_keys_->list_outdated_spaces()) {
    const std::shared_ptr<Generation> generation = run_between_writes([&] {
      std::shared_ptr<Generation> found = generations_->find_generation(space);
      // The keys of a base are not known without reading all of its outcomes.
      if (!found || !found->get_view()->base) expiring_keys_->begin_rebuild(space);
      return found;
    });
    std::vector<uint64_t> key_hashes;
    if (const auto view = generation ? generation->get_view() : nullptr; view && !view->base)
      TWINSTORE_TRY_IO(check_result(view->read_expiring_hashes(key_hashes)));
    expiring_keys_->finish_rebuild(space, key_hashes);
  }
  // Also those of copies that serve no reads yet, since a new owner would otherwise wait for them.
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations()) {
    const std::shared_ptr<const OutcomeFiles> files = generation->get_view()->outcome_files;
    for (const auto& file : *files) TWINSTORE_TRY_IO(check_result(file->load_filter()));
  }
  return {};
}

uint64_t CellDatabase::estimate_space_bytes(CellSpace space, std::string_view start_key) {
  const std::shared_ptr<Generation> generation = generations_->find_generation(space);
  if (!generation) return 0;
  return generation->get_view()->estimate_bytes(get_tag_range(kCellKeyTag, start_key)) +
         values_.estimate_bytes(space, start_key);
}

uint64_t CellDatabase::estimate_volume_bytes(VolumeId volume) {
  uint64_t bytes = values_.estimate_volume_bytes(volume);
  for (const std::shared_ptr<Generation>& generation : generations_->list_generations(volume))
    bytes += generation->get_view()->estimate_all_bytes();
  return bytes;
}

Result<> CellDatabase::truncate_space(CellSpace space, const std::string& start_key) {
  constexpr size_t kBatchCellCount = 10'000;
  const std::lock_guard lock(write_mutex_);
  const std::shared_ptr<Generation> generation = generations_->find_generation(space);
  if (!generation) return {};
  const std::unique_ptr<RowCursor> cursor = generation->create_cursor(get_tag_range(kCellKeyTag, start_key));
  while (cursor->is_valid()) {
    CellMap deletions;
    for (; cursor->is_valid() && deletions.size() < kBatchCellCount; cursor->advance())
      deletions.emplace(cursor->get_cell_key(), std::nullopt);
    TWINSTORE_TRY_IO(add_cells(*generation, make_cell_list(deletions).get(), nullptr));
    TWINSTORE_TRY_IO(limit_buffered_bytes());
  }
  return check_result(cursor->get_status());
}

Result<bool> CellDatabase::ingest_files(CellSpace space, GenerationFiles files, const ValueWriter* values,
                                        std::span<const uint64_t> key_hashes,
                                        const InheritedValues& inherited) {
  const std::lock_guard lock(write_mutex_);
  if (!inherited.files.empty() && !values_.can_inherit_values(space)) return false;
  const auto generation = open_generation(space);
  TWINSTORE_TRY_IO(generation);
  TWINSTORE_TRY_IO(check_result((*generation)->flush()));
  if (values != nullptr) values_.add_values(space, *values, values->get_size(), key_hashes);
  if (!inherited.files.empty())
    TWINSTORE_TRY_IO(
        check_result(values_.inherit_values({space.volume, space.generation - 1}, space, inherited)));
  files.has_large_values |= values != nullptr || !inherited.files.empty();
  TWINSTORE_TRY_IO(check_result((*generation)->ingest_files(std::move(files))));
  cell_cache_->apply_batch({.space = space, .dropped_generation = space.generation});
  expiring_keys_->remove_filters(space.volume, space.generation);
  update_compaction_debt();
  return generations_->register_directory(**generation).map([] { return true; });
}

Result<> CellDatabase::check_running() const {
  if (is_cancelled_) return make_error(ErrorCode::kAborted, "{} is being closed", context_->directory);
  return {};
}

Result<> CellDatabase::report_error(const Error& error) {
  if (error.code != ErrorCode::kDataLoss) return tl::unexpected(error);
  return report_corruption(context_->disk, context_->directory, error.message);
}

}  // namespace twinstore
