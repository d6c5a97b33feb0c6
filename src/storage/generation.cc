#include "storage/generation.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "common/check.h"

namespace twinstore {
namespace {

// This many runs of equal depth are merged, unless that would copy too much at once.
constexpr size_t kMergeWidth = 8;
constexpr uint64_t kMaxMergedBytes = uint64_t{32} << 20;
constexpr uint64_t kInitialFlushBytes = uint64_t{256} << 10;
// A smaller flush stays in one table, since the last level never merges neighbouring tables.
constexpr uint64_t kMinAscendingFlushBytes = uint64_t{512} << 10;
// Staged values, the value index and the ingestion count follow all records.
constexpr std::string_view kEndRecordRow = "c\xff";
static_assert(kEndRecordRow.front() == kCellKeyTag);
// The state that an ingestion makes current.
constexpr const char* kNextSuffix = ".next";

bool is_data_loss(const auto& result) { return !result && result.error().code == ErrorCode::kDataLoss; }

// Whether records from `row_key` on overlap no table. RocksDB then ingests them into the last level.
bool follows_all_records(const TableSet* tables, std::string_view row_key) {
  if (tables == nullptr) return true;
  const std::shared_ptr<const TableLevels> levels = tables->get_levels();
  return std::ranges::all_of(*levels | std::views::join, [&](const TableInfo& table) {
    return table.last_key < row_key || table.first_key >= kEndRecordRow;
  });
}

Result<uint64_t> read_ingestion_count(TableSet* tables) {
  if (tables == nullptr) return 0;
  const auto cursor = tables->create_cursor(get_prefix_range(std::string(kIngestionCountKey)), nullptr);
  TWINSTORE_TRY_IO(cursor->get_status());
  return cursor->is_valid() ? ByteReader(cursor->get_value()).read_integer<uint64_t>() : 0;
}

}  // namespace

std::string format_directory_name(const GenerationId& id) {
  return fmt::format("{}-{}-{}", id.space.volume, id.space.generation, id.directory_number);
}

std::optional<GenerationId> parse_directory_name(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, '-');
  GenerationId id;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[0], &id.space.volume) ||
      !absl::SimpleAtoi(fields[1], &id.space.generation) ||
      !absl::SimpleAtoi(fields[2], &id.directory_number))
    return std::nullopt;
  return id;
}

Generation::Generation(CellContext& context, GenerationId id, std::shared_ptr<const BaseRows> base,
                       std::shared_ptr<const VolumeHeader> header)
    : context_(context),
      id_(id),
      directory_(context.directory + '/' + format_directory_name(id)),
      flush_bytes_(kInitialFlushBytes),
      durable_{.base = std::move(base), .header = std::move(header)} {
  set_view(durable_);
}

Generation::~Generation() { context_.budget.add_reserved_bytes(-reserved_bytes_); }

Result<> Generation::load(CellOpenMode mode, const BaseFactory& create_base) {
  Disk& disk = context_.disk;
  Result<GenerationState> state = read_generation_state(disk, get_state_path());
  TWINSTORE_TRY_IO(state);
  const Result<bool> has_tables = disk.has_path(directory_ + "/CURRENT");
  TWINSTORE_TRY_IO(has_tables);
  if (*has_tables) {
    auto tables = TableSet::open(context_, directory_, mode);
    TWINSTORE_TRY_IO(tables);
    tables_ = std::move(*tables);
  } else if (mode != CellOpenMode::kReadOnly) {
    // A crashed process may have renamed the state without this sync, which RocksDB's opening includes.
    TWINSTORE_TRY_IO(disk.sync_directory(directory_));
  }
  const Result<uint64_t> count = read_ingestion_count(tables_.get());
  TWINSTORE_TRY_IO(count);
  if (*count != state->ingestion_count) {
    // RocksDB takes a shortened MANIFEST for a torn write, so only this comparison reveals it.
    state = read_generation_state(disk, get_state_path() + kNextSuffix);
    if (!is_data_loss(state)) TWINSTORE_TRY_IO(state);
    if (!state || state->ingestion_count != *count) {
      return make_error(ErrorCode::kDataLoss,
                        "the tables in {} have had {} ingestions, which matches no state", directory_,
                        *count);
    }
    if (mode != CellOpenMode::kReadOnly)
      TWINSTORE_TRY_IO(disk.replace_file(get_state_path(), encode_generation_state(*state)));
  }
  OutcomeFiles files;
  for (const OutcomeFileInfo& info : state->outcome_files) {
    const auto& file = files.emplace_back(std::make_shared<const OutcomeFile>(context_, directory_, info));
    const Result<FileSize> size = disk.measure_file(file->get_path());
    if (!size && size.error().code != ErrorCode::kNotFound) return tl::unexpected(size.error());
    if (!size || size->logical_bytes != info.size)
      return make_error(ErrorCode::kDataLoss, "{} is missing, or does not have {} bytes", file->get_path(),
                        info.size);
    last_outcome_number_ = std::max(last_outcome_number_, info.number);
  }
  durable_ = {.base = state->base_key.empty() ? nullptr : create_base(state->base_key),
              .outcome_files = std::make_shared<const OutcomeFiles>(std::move(files)),
              .tables = tables_.get(),
              .header = state->header};
  if (!state->base_key.empty() && !durable_.base)
    return make_error(ErrorCode::kDataLoss, "the rows that {} has not migrated yet are not readable",
                      directory_);
  ingestion_count_ = *count;
  has_large_values_ = state->has_large_values;
  is_stored_ = true;
  set_view(durable_);
  return mode == CellOpenMode::kReadOnly ? Result<>() : delete_unused_files();
}

Result<> Generation::delete_unused_files() {
  const auto names = context_.disk.list_directory(directory_);
  TWINSTORE_TRY_IO(names);
  for (const std::string& name : *names) {
    const std::string path = directory_ + '/' + name;
    // Without tables, any file of RocksDB is from an interrupted creation.
    const bool is_rocksdb_file = tables_ && !name.starts_with("state") && !name.starts_with("outcomes-");
    if (!is_rocksdb_file && path != get_state_path() &&
        std::ranges::count(*durable_.outcome_files, path, &OutcomeFile::get_path) == 0)
      TWINSTORE_TRY_IO(context_.disk.remove_file(path));
  }
  return {};
}

std::shared_ptr<const GenerationView> Generation::get_view() const {
  const std::lock_guard lock(mutex_);
  return view_;
}

bool Generation::has_unflushed_header() const {
  const std::lock_guard lock(mutex_);
  return view_->header != durable_.header;
}

bool Generation::has_durable_base() const {
  const std::lock_guard lock(mutex_);
  return durable_.base != nullptr;
}

void Generation::set_view(GenerationView view) {
  buffered_bytes_ = view.sum_run_bytes();
  const auto reserved_bytes = static_cast<int64_t>(
      buffered_bytes_ + (view.header != durable_.header ? view.header->header.size() : 0));
  context_.budget.add_reserved_bytes(reserved_bytes - std::exchange(reserved_bytes_, reserved_bytes));
  view_ = std::make_shared<const GenerationView>(std::move(view));
}

void Generation::add_rows(std::shared_ptr<const SortedRun> run, std::shared_ptr<const VolumeHeader> header,
                          uint64_t value_bytes) {
  {
    const std::lock_guard lock(mutex_);
    GenerationView view = *view_;
    if (run && !run->is_empty()) view.runs.push_back(std::move(run));
    if (header) view.header = std::move(header);
    set_view(std::move(view));
    unflushed_value_bytes_ += value_bytes;
  }
  merge_newest_runs();
}

void Generation::move_base_rows(std::shared_ptr<const SortedRun> run, std::shared_ptr<const BaseRows> base) {
  const std::lock_guard lock(mutex_);
  GenerationView view = *view_;
  if (!run->is_empty()) view.runs.push_back(std::move(run));
  view.base = std::move(base);
  set_view(std::move(view));
}

// Bounds the runs that a read searches.
void Generation::merge_newest_runs() {
  std::unique_lock lock(mutex_);
  const auto has_enough_runs = [this] { return view_->runs.size() >= flushing_run_count_ + kMergeWidth; };
  while (has_enough_runs()) {
    const std::vector runs(view_->runs.end() - kMergeWidth, view_->runs.end());
    uint64_t bytes = 0;
    for (const auto& run : runs) bytes += run->get_bytes();
    if (runs.front()->get_depth() > runs.back()->get_depth() || bytes > kMaxMergedBytes) return;
    lock.unlock();
    std::shared_ptr<const SortedRun> merged = SortedRun::merge_runs(runs);
    lock.lock();
    // A flush may have taken them.
    if (!has_enough_runs()) return;
    GenerationView view = *view_;
    view.runs.resize(view.runs.size() - kMergeWidth);
    view.runs.push_back(std::move(merged));
    set_view(std::move(view));
  }
}

Generation::Snapshot Generation::create_snapshot() {
  // A flush in between adds only rows that the view has in its runs.
  Snapshot snapshot{.view = get_view()};
  if (snapshot.view->tables != nullptr) snapshot.tables = snapshot.view->tables->create_snapshot();
  return snapshot;
}

// Once the migration has passed a key, the tables may drop its deletion, and an earlier view would show the
// row of its base. This method and the next therefore start again if the base has changed.
Result<RowState> Generation::find_row(std::string_view key, bool allows_io, std::string& value) {
  while (true) {
    const std::shared_ptr<const GenerationView> view = get_view();
    Result<RowState> state = view->find_row(key, allows_io, value);
    if (!view->base || view->base == get_view()->base) return state;
  }
}

std::unique_ptr<RowCursor> Generation::create_cursor(const EncodedKeyRange& range, const Snapshot* snapshot) {
  while (true) {
    const std::shared_ptr<const GenerationView> view = snapshot != nullptr ? snapshot->view : get_view();
    RowCursors cursors = view->create_cursors(range, snapshot != nullptr ? snapshot->tables : nullptr);
    if (snapshot == nullptr && view->base && view->base != get_view()->base) continue;
    using Owner = std::pair<std::shared_ptr<Generation>, std::shared_ptr<const GenerationView>>;
    return std::make_unique<MergingCursor>(std::move(cursors), false,
                                           std::make_shared<Owner>(shared_from_this(), view));
  }
}

Result<> Generation::change_files(absl::FunctionRef<Result<>()> change) {
  const std::lock_guard commit_lock(commit_mutex_);
  TWINSTORE_TRY_IO(last_change_result_);
  return last_change_result_ = change();
}

Result<> Generation::flush() {
  return change_files([this] { return write_runs(); });
}

Result<> Generation::write_runs() {
  std::unique_lock lock(mutex_);
  GenerationView next = *view_;
  flushing_run_count_ = next.runs.size();
  unflushed_value_bytes_ = 0;
  lock.unlock();
  if (next.runs.empty() && next.header == durable_.header && next.base == durable_.base) return {};

  TableWriter table(context_, context_.flush_options, false);
  // The records of an ascending load, such as a restore, get a table that no compaction rewrites.
  TableWriter ascending_table(context_, context_.table_options, false);
  std::optional<bool> is_ascending;
  if (next.base || next.sum_run_bytes() < kMinAscendingFlushBytes) is_ascending = false;
  OutcomeWriter outcomes(context_, false);
  RowCursors cursors;
  for (const auto& run : next.runs) cursors.push_back(run->create_cursor(get_data_range()));
  for (MergingCursor cursor(std::move(cursors), true); cursor.is_valid(); cursor.advance()) {
    const Row& row = cursor.get_row();
    if (is_expiring_row(row.key)) {
      TWINSTORE_TRY_IO(outcomes.add_row(row));
    } else if (!row.value && next.base && row.key >= next.base->get_start_key()) {
      TWINSTORE_TRY_IO(table.add_row({row.key, kLastingDeletion}));
    } else if (row.value || tables_) {
      if (row.key.front() == kValueIndexTag) has_large_values_ = true;
      if (!is_ascending) is_ascending = follows_all_records(tables_.get(), row.key);
      TWINSTORE_TRY_IO((*is_ascending && row.key < kEndRecordRow ? ascending_table : table).add_row(row));
    }
  }
  std::vector<CellFile> tables;
  if (!ascending_table.is_empty()) {
    TWINSTORE_TRY_IO(ascending_table.finish());
    tables.push_back(ascending_table.get_file());
  }
  if (!table.is_empty() || !tables.empty()) {
    TWINSTORE_TRY_IO(add_ingestion_count(table));
    tables.push_back(table.get_file());
    flush_bytes_ = ((3 * flush_bytes_) + table.get_file().size + ascending_table.get_file().size) / 4;
  }
  TWINSTORE_TRY_IO(outcomes.finish());
  OutcomeFiles files = *next.outcome_files;
  TWINSTORE_TRY_IO(add_outcome_file(&outcomes, files, files.size()));
  next.outcome_files = std::make_shared<const OutcomeFiles>(std::move(files));
  const size_t run_count = std::exchange(next.runs, {}).size();
  return commit(std::move(next), tables, run_count);
}

Result<> Generation::ingest_files(GenerationFiles files) {
  return change_files([&]() -> Result<> {
    TWINSTORE_CHECK(get_view()->runs.empty());
    // In a table of its own, so that the others overlap nothing and go to the last level.
    TableWriter count_table(context_, context_.flush_options, false);
    if (!files.tables.empty()) {
      TWINSTORE_TRY_IO(add_ingestion_count(count_table));
      files.tables.push_back(count_table.get_file());
    }
    if (files.has_large_values) has_large_values_ = true;
    OutcomeFiles outcome_files = *durable_.outcome_files;
    TWINSTORE_TRY_IO(add_outcome_file(files.outcomes, outcome_files, outcome_files.size()));
    GenerationView next = durable_;
    next.outcome_files = std::make_shared<const OutcomeFiles>(std::move(outcome_files));
    return commit(std::move(next), files.tables, 0);
  });
}

Result<> Generation::replace_outcome_files(size_t first_index, size_t count, OutcomeWriter* merged) {
  return change_files([&]() -> Result<> {
    OutcomeFiles files = *durable_.outcome_files;
    const auto first = files.begin() + static_cast<ptrdiff_t>(first_index);
    const OutcomeFiles replaced(first, first + static_cast<ptrdiff_t>(count));
    files.erase(first, first + static_cast<ptrdiff_t>(count));
    TWINSTORE_TRY_IO(add_outcome_file(merged, files, first_index));
    GenerationView next = durable_;
    next.outcome_files = std::make_shared<const OutcomeFiles>(std::move(files));
    TWINSTORE_TRY_IO(commit(std::move(next), {}, 0));
    std::ranges::copy(replaced, std::back_inserter(obsolete_outcome_files_));
    return {};
  });
}

Result<> Generation::delete_obsolete_outcome_files() {
  const std::lock_guard commit_lock(commit_mutex_);
  for (auto file = obsolete_outcome_files_.begin(); file != obsolete_outcome_files_.end();) {
    if (file->use_count() > 1) {
      ++file;
      continue;
    }
    TWINSTORE_TRY_IO(context_.disk.remove_file((*file)->get_path()));
    file = obsolete_outcome_files_.erase(file);
  }
  return {};
}

Result<> Generation::add_ingestion_count(TableWriter& table) const {
  TWINSTORE_TRY_IO(table.add_row({kIngestionCountKey, encode_integer(ingestion_count_ + 1)}));
  return table.finish();
}

Result<> Generation::create_directory() {
  return is_stored_ ? Result<>() : context_.disk.create_directory(directory_);
}

Result<> Generation::add_outcome_file(OutcomeWriter* writer, OutcomeFiles& files, size_t index) {
  if (writer == nullptr || writer->is_empty()) return {};
  TWINSTORE_TRY_IO(create_directory());
  auto file = writer->move_file(directory_, ++last_outcome_number_);
  TWINSTORE_TRY_IO(file);
  files.insert(files.begin() + static_cast<ptrdiff_t>(index), std::move(*file));
  return {};
}

Result<> Generation::commit(GenerationView next, const std::vector<CellFile>& tables, size_t run_count) {
  GenerationState state{.ingestion_count = ingestion_count_ + (tables.empty() ? 0 : 1),
                        .has_large_values = has_large_values_,
                        .header = next.header,
                        .base_key = next.base ? next.base->get_start_key() : ""};
  for (const auto& file : *next.outcome_files) state.outcome_files.push_back(file->get_info());
  TWINSTORE_TRY_IO(create_directory());
  if (!tables.empty()) {
    TWINSTORE_TRY_IO(commit_tables(encode_generation_state(state), tables));
  } else {
    // The names of outcome files are durable before the state that lists them.
    if (*next.outcome_files != *durable_.outcome_files)
      TWINSTORE_TRY_IO(context_.disk.sync_directory(directory_));
    TWINSTORE_TRY_IO(context_.disk.replace_file(get_state_path(), encode_generation_state(state)));
  }
  ingestion_count_ = state.ingestion_count;
  is_stored_ = true;
  next.tables = tables_.get();

  // The former view is destroyed after the lock is released.
  std::shared_ptr<const GenerationView> former_view;
  const std::lock_guard lock(mutex_);
  former_view = view_;
  durable_ = std::move(next);
  GenerationView view = *view_;
  view.outcome_files = durable_.outcome_files;
  view.tables = durable_.tables;
  view.runs.erase(view.runs.begin(), view.runs.begin() + static_cast<ptrdiff_t>(run_count));
  flushing_run_count_ = 0;
  set_view(std::move(view));
  return {};
}

// The ingestion is the commit point: afterwards only the next state matches the tables. RocksDB syncs the
// directory before it, which covers the names of that state and of the outcome files.
Result<> Generation::commit_tables(const std::string& state, const std::vector<CellFile>& tables) {
  Disk& disk = context_.disk;
  const std::string next_path = get_state_path() + kNextSuffix;
  const auto file = disk.open_file(next_path, FileAccess::kCreate);
  TWINSTORE_TRY_IO(file);
  TWINSTORE_TRY_IO((*file)->append(state));
  TWINSTORE_TRY_IO((*file)->sync());
  if (!tables_) {
    auto created = TableSet::open(context_, directory_, CellOpenMode::kCreate);
    TWINSTORE_TRY_IO(created);
    tables_ = std::move(*created);
  }
  TWINSTORE_TRY_IO(tables_->ingest_tables(tables));
  TWINSTORE_TRY_IO(disk.rename_file(next_path, get_state_path()));
  return disk.sync_directory(directory_);
}

}  // namespace twinstore
