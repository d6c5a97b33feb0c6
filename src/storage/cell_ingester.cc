#include "storage/cell_ingester.h"

#include <rocksdb/sst_file_writer.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "disk/rocksdb_env.h"
#include "storage/log_format.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// The files of one ingestion hold a quarter as many bytes as all before them, within these bounds. An
// interruption then loses at most a fifth of a copy, and a large copy has large files.
constexpr uint64_t kMinIngestionBytes = uint64_t{4} << 20;
constexpr uint64_t kMaxIngestionBytes = uint64_t{64} << 20;
// The file has a buffer of its own.
constexpr size_t kTableBufferBytes = size_t{64} << 10;

}  // namespace

// A table whose file is created with its first key.
class CellIngester::Table {
 public:
  Table(CellDatabase& database, char tag, CellSpace space)
      : database_(database), encoded_key_(encode_space_key(tag, space)) {}

  Result<> add_entry(std::string_view key, std::string_view value) {
    if (!writer_) {
      const rocksdb::Options& options = database_.get_table_options();
      rocksdb::EnvOptions file_options;
      file_options.use_direct_writes = true;
      file_options.writable_file_max_buffer_size = kTableBufferBytes;
      writer_.emplace(file_options, options, nullptr, false);
      path_ = database_.get_values().reserve_temporary_path();
      TWINSTORE_TRY_IO(convert_status(writer_->Open(path_)));
    }
    encoded_key_.replace(kCellKeyPrefixBytes, std::string::npos, key);
    const rocksdb::Status status = writer_->Put(encoded_key_, value);
    return status.ok() ? Result<>() : convert_status(status);
  }

  // Syncs the file, if there is one, and adds it to `tables`.
  Result<> finish(std::vector<CellFile>& tables) {
    if (!writer_) return {};
    rocksdb::ExternalSstFileInfo info;
    TWINSTORE_TRY_IO(convert_status(writer_->Finish(&info)));
    tables.push_back({.path = path_, .size = info.file_size, .checksum = info.file_checksum});
    writer_.reset();
    return {};
  }

  [[nodiscard]] const std::string& get_path() const { return path_; }

 private:
  CellDatabase& database_;
  std::string encoded_key_;
  std::string path_;
  std::optional<rocksdb::SstFileWriter> writer_;
};

struct CellIngester::Files {
  Files(CellDatabase& database, CellSpace space)
      : cells(database, kCellKeyTag, space), index(database, kValueIndexTag, space) {}

  Table cells;
  Table index;
  IngestedFiles contents;
};

CellIngester::CellIngester(CellDatabase& database, CellSpace space) : database_(database), space_(space) {}

CellIngester::~CellIngester() {
  discard_files();
  for (std::unique_ptr<Files>& files : staged_files_) {
    files_ = std::move(files);
    discard_files();
  }
}

// A file that remains after an error is deleted when the disk is next opened.
void CellIngester::discard_files() {
  if (!files_) return;
  const ValueDirectory& directory = database_.get_values().get_directory();
  std::vector<std::string> paths{files_->cells.get_path(), files_->index.get_path()};
  if (const auto& values = files_->contents.values)
    paths.push_back(directory.get_file_path(space_, values->get_number()));
  files_.reset();
  for (const std::string& path : paths) {
    if (!path.empty()) std::ignore = directory.disk.remove_file(path);
  }
}

Result<CellIngester::Outcome> CellIngester::add_chunk(std::string_view chunk) {
  const auto reject_chunk = [this](std::string_view reason) {
    spdlog::warn("volume {} of {} rejects a chunk: {}", space_.volume, database_.get_directory(), reason);
    discard_files();
    progress_.discard_buffered();
    return Outcome::kInvalid;
  };
  if (chunk.empty()) return files_ ? finish_files() : Outcome::kBuffered;
  const Result<ChunkReader> reader = ChunkReader::open(chunk);
  if (!reader) return reject_chunk(reader.error().message);
  const ChunkRange& range = reader->get_range();
  if (!progress_.add_range(range)) return reject_chunk("it does not continue the previous one");
  if (range.start_key == progress_.get_durable_key()) discard_files();
  if (!files_) files_ = std::make_unique<Files>(database_, space_);

  disable_perf_counters();
  Result<> written;
  const Result<> read = reader->read_cells([&](const ChunkCell& cell) { return written = add_cell(cell); });
  TWINSTORE_TRY_IO(written);
  if (!read) return reject_chunk(read.error().message);
  if (!range.is_last && !has_full_files()) return Outcome::kBuffered;
  return finish_files();
}

bool CellIngester::has_full_files() const {
  return files_->contents.byte_count >=
         std::clamp(ingested_bytes_ / 4, kMinIngestionBytes, kMaxIngestionBytes);
}

Result<> CellIngester::stage_cell(const ChunkCell& cell) {
  if (!files_) files_ = std::make_unique<Files>(database_, space_);
  disable_perf_counters();
  TWINSTORE_TRY_IO(add_cell(cell));
  return has_full_files() ? sync_staged_cells() : Result<>();
}

Result<> CellIngester::sync_staged_cells() {
  if (!files_) return {};
  TWINSTORE_TRY_IO(finish_files());
  if (auto& values = files_->contents.values) values->close_file();
  ingested_bytes_ += files_->contents.byte_count;
  staged_files_.push_back(std::move(files_));
  return {};
}

Result<> CellIngester::ingest_staged_files() {
  // Even after an error the database may refer to the files.
  const std::unique_ptr<Files> files = std::move(staged_files_.front());
  staged_files_.pop_front();
  return database_.ingest_files(space_, files->contents);
}

Result<> CellIngester::add_cell(const ChunkCell& cell) {
  IngestedFiles& contents = files_->contents;
  contents.byte_count += cell.key.size() + cell.value.size();
  if (!is_large_value(cell.key, cell.value)) return files_->cells.add_entry(cell.key, cell.value);
  if (!contents.values) {
    ValueCatalog& catalog = database_.get_values();
    Result<ValueWriter> writer = ValueWriter::open(catalog.get_directory(), space_, catalog.reserve_number(),
                                                   FileAccess::kCreateDirect);
    TWINSTORE_TRY_IO(writer);
    contents.values = std::move(*writer);
  }
  const Result<ValueExtent> extent =
      contents.values->append(cell.value, cell.checksum != 0 ? cell.checksum : compute_checksum(cell.value));
  TWINSTORE_TRY_IO(extent);
  contents.key_hashes.push_back(compute_checksum(cell.key));
  TWINSTORE_TRY_IO(files_->cells.add_entry(cell.key, encode_reference(*extent, cell.value)));
  return files_->index.add_entry(cell.key, encode_extent(*extent));
}

Result<CellIngester::Outcome> CellIngester::finish_files() {
  TWINSTORE_TRY_IO(database_.open_upper_level());
  IngestedFiles& contents = files_->contents;
  if (contents.values) TWINSTORE_TRY_IO(contents.values->sync());
  TWINSTORE_TRY_IO(files_->cells.finish(contents.tables));
  return files_->index.finish(contents.tables).map([this] {
    return progress_.is_restarted() ? Outcome::kFirstFilesReady : Outcome::kFilesReady;
  });
}

Result<IngestResult> CellIngester::ingest_files() {
  // Even after an error the database may refer to the files.
  const std::unique_ptr<Files> files = std::move(files_);
  if (progress_.is_restarted())
    TWINSTORE_TRY_IO(database_.truncate_space(space_, progress_.get_durable_key()));
  TWINSTORE_TRY_IO(database_.ingest_files(space_, files->contents));
  ingested_bytes_ += files->contents.byte_count;
  return progress_.mark_durable();
}

}  // namespace twinstore
