#include "storage/cell_ingester.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "disk/cpu_sharing.h"
#include "storage/generation.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

// The files of one ingestion hold a quarter as many bytes as all before them, within these bounds. An
// interruption then loses at most a fifth of a copy, and a large copy has large files.
constexpr uint64_t kMinIngestionBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxIngestionBytes = uint64_t{64} << 20;

}  // namespace

struct CellIngester::Files {
  explicit Files(CellContext& context)
      : cells(context, context.table_options, true),
        index(context, context.table_options, true),
        outcomes(context, true) {}

  TableWriter cells;
  TableWriter index;
  OutcomeWriter outcomes;
  std::optional<ValueWriter> values;
  // Of the keys of `values`.
  std::vector<uint64_t> key_hashes;
  InheritedValues inherited;
  std::vector<std::pair<std::string, ValueExtent>> placeholders;
  // From before the first inherited value was found, so that the base frees none of them.
  std::unique_ptr<const ReadPins::Pin> base_pin;
  // Before compression.
  uint64_t byte_count = 0;
  std::string row_key{kCellKeyTag};
};

CellIngester::CellIngester(CellDatabase& database, CellSpace space) : database_(database), space_(space) {}

CellIngester::~CellIngester() { discard_files(); }

// A file that remains after an error is deleted when the disk is next opened.
void CellIngester::discard_files() {
  const std::unique_ptr<Files> files = std::move(files_);
  if (!files || !files->values) return;
  const ValueDirectory& directory = database_.get_values().get_directory();
  std::ignore = directory.disk.remove_file(directory.get_file_path(space_, files->values->get_number()));
}

Result<CellIngester::Outcome> CellIngester::add_chunk(std::string_view chunk) {
  const auto reject_chunk = [this](std::string_view reason) {
    spdlog::warn("volume {} of {} rejects a chunk: {}", space_.volume, database_.get_context().directory,
                 reason);
    discard_files();
    progress_.discard_buffered();
    return Outcome::kInvalid;
  };
  if (chunk.empty()) return files_ ? finish_files() : Outcome::kBuffered;
  const Result<ChunkReader> reader = ChunkReader::open(chunk);
  if (!reader) return reject_chunk(reader.error().message);
  auto pin = std::make_unique<const ReadPins::Pin>(database_.get_read_pins(), get_base_space());
  const Result<std::optional<BaseCells>> base = read_base_cells(*reader);
  TWINSTORE_TRY_IO(database_.check_result(base));
  if (!base->has_value()) return Outcome::kBaseDifferent;
  const BaseCells& base_cells = base->value();
  const ChunkRange& range = reader->get_range();
  if (!progress_.add_range(range)) return reject_chunk("it does not continue the previous one");
  if (range.start_key == progress_.get_durable_key()) discard_files();
  if (!files_) files_ = std::make_unique<Files>(database_.get_context());

  Result<> written;
  Result<> read;
  const auto write_cells = [&] {
    ByteReader rows(base_cells.rows);
    ValueReader value_reader(database_.get_values().get_directory(), get_base_space());
    ValueReader* values = base_cells.inherits_values ? nullptr : &value_reader;
    read = reader->read_cells([&](const ChunkCell& cell) {
      written = add_base_cells(rows, cell.key, values);
      return written = written.and_then([&] { return add_cell(cell); });
    });
    if (read) written = add_base_cells(rows, std::nullopt, values);
  };
  const uint64_t byte_count = reader->get_cell_bytes() + base_cells.byte_count;
  if (!database_.get_budget().try_write(SpaceUse::kGrowth, byte_count, write_cells))
    return reject_chunk("the disk has no room for it");
  TWINSTORE_TRY_IO(written);
  if (!read) return reject_chunk(read.error().message);
  if (!files_->base_pin && !files_->inherited.files.empty()) files_->base_pin = std::move(pin);
  if (!range.is_last && !has_full_files()) return Outcome::kBuffered;
  return finish_files();
}

Result<std::optional<CellIngester::BaseCells>> CellIngester::read_base_cells(const ChunkReader& chunk) {
  BaseMatcher matcher = chunk.create_matcher();
  BaseCells cells{.inherits_values = database_.get_values().can_inherit_values(space_)};
  if (!matcher.expects_cell()) return cells;
  EncodedKeyRange range = get_tag_range(kCellKeyTag, chunk.get_range().start_key);
  if (!chunk.get_range().is_last) range.end = encode_row_key(kCellKeyTag, chunk.get_range().next_key);
  const std::unique_ptr<RowCursor> cursor = database_.create_cursor(get_base_space(), range);
  for (; cursor->is_valid() && matcher.expects_cell(); cursor->advance()) {
    share_cpu();
    const std::string_view key = cursor->get_cell_key();
    const std::string_view stored = cursor->get_value();
    if (!matcher.try_match_cell(key, compute_cell_checksum(key, stored))) continue;
    append_sized_bytes(cells.rows, key);
    append_sized_bytes(cells.rows, stored);
    const std::optional<ValueReference> reference = find_reference(key, stored);
    cells.byte_count +=
        key.size() + (reference && !cells.inherits_values ? reference->extent.size : stored.size());
  }
  TWINSTORE_TRY_IO(cursor->get_status());
  return matcher.is_complete() ? std::optional(std::move(cells)) : std::nullopt;
}

Result<> CellIngester::add_base_cells(ByteReader& rows, std::optional<std::string_view> end_key,
                                      ValueReader* values) {
  while (!rows.get_remainder().empty()) {
    if (end_key && ByteReader(rows).read_sized_bytes() >= *end_key) break;
    ChunkCell cell{.key = rows.read_sized_bytes(), .value = rows.read_sized_bytes()};
    if (const std::optional<ValueReference> reference = find_reference(cell.key, cell.value)) {
      if (values == nullptr) {
        InheritedValues& inherited = files_->inherited;
        inherited.files.insert(reference->extent.file);
        inherited.byte_count += reference->extent.size;
        inherited.key_hashes.push_back(compute_checksum(cell.key));
        files_->byte_count += cell.key.size() + cell.value.size();
        TWINSTORE_TRY_IO(add_reference(cell.key, cell.value, reference->extent));
        continue;
      }
      TWINSTORE_TRY_IO(database_.visit_value(*values, cell.key, *reference, [&](std::string_view value) {
        return add_cell({cell.key, value, reference->extent.checksum});
      }));
      continue;
    }
    TWINSTORE_TRY_IO(add_cell(cell));
  }
  return {};
}

bool CellIngester::has_full_files() const {
  return files_->byte_count >= std::clamp(ingested_bytes_ / 4, kMinIngestionBytes, kMaxIngestionBytes);
}

Result<> CellIngester::add_cell(const ChunkCell& cell) {
  share_cpu();
  Files& files = *files_;
  files.byte_count += cell.key.size() + cell.value.size();
  files.row_key.replace(1, std::string::npos, cell.key);
  if (is_expiring_row(files.row_key)) return files.outcomes.add_row({files.row_key, cell.value});
  if (!is_large_value(cell.key, cell.value)) return files.cells.add_row({files.row_key, cell.value});
  if (const std::optional<ValueReference> placeholder = find_placeholder(cell.value)) {
    files.placeholders.emplace_back(cell.key, placeholder->extent);
    return add_reference(cell.key, cell.value, placeholder->extent);
  }
  if (!files.values) {
    ValueCatalog& catalog = database_.get_values();
    Result<ValueWriter> writer = ValueWriter::open(catalog.get_directory(), space_, catalog.reserve_number(),
                                                   FileAccess::kCreateDirect);
    TWINSTORE_TRY_IO(writer);
    files.values = std::move(*writer);
  }
  const Result<ValueExtent> extent =
      files.values->append(cell.value, cell.checksum != 0 ? cell.checksum : compute_checksum(cell.value));
  TWINSTORE_TRY_IO(extent);
  files.key_hashes.push_back(compute_checksum(cell.key));
  return add_reference(cell.key, encode_reference(*extent, cell.value), *extent);
}

Result<> CellIngester::add_reference(std::string_view key, std::string_view stored,
                                     const ValueExtent& extent) {
  TWINSTORE_TRY_IO(files_->cells.add_row({encode_row_key(kCellKeyTag, key), stored}));
  return files_->index.add_row({encode_row_key(kValueIndexTag, key), encode_extent(extent)});
}

Result<CellIngester::Outcome> CellIngester::finish_files() {
  if (files_->values) TWINSTORE_TRY_IO(files_->values->sync());
  TWINSTORE_TRY_IO(files_->outcomes.finish());
  TWINSTORE_TRY_IO(files_->cells.finish());
  TWINSTORE_TRY_IO(files_->index.finish());
  return progress_.is_restarted() ? Outcome::kFirstFilesReady : Outcome::kFilesReady;
}

Result<IngestResult> CellIngester::ingest_files() {
  // Even after an error the database may refer to the value file.
  std::unique_ptr<Files> files = std::move(files_);
  if (progress_.is_restarted())
    TWINSTORE_TRY_IO(database_.truncate_space(space_, progress_.get_durable_key()));
  GenerationFiles contents{.outcomes = &files->outcomes};
  for (const TableWriter* table : {&files->cells, &files->index}) {
    if (!table->is_empty()) contents.tables.push_back(table->get_file());
  }
  std::vector<ValueFinding> findings;
  findings.reserve(files->placeholders.size());
  for (const auto& [key, extent] : files->placeholders)
    findings.push_back(database_.get_values().add_placeholder(space_, key, extent));
  contents.has_large_values = !findings.empty();
  const Result<bool> is_ingested =
      database_.ingest_files(space_, std::move(contents), files->values ? &*files->values : nullptr,
                             files->key_hashes, files->inherited);
  TWINSTORE_TRY_IO(is_ingested);
  if (!*is_ingested) {
    files_ = std::move(files);
    discard_files();
    progress_.discard_buffered();
    return IngestResult();
  }
  for (const ValueFinding& finding : findings) TWINSTORE_TRY_IO(database_.record_finding(space_, finding));
  ingested_bytes_ += files->byte_count;
  return progress_.mark_durable();
}

}  // namespace twinstore
