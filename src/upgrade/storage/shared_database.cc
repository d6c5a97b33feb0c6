#include "upgrade/storage/shared_database.h"

#include <google/protobuf/io/coded_stream.h>
#include <rocksdb/convenience.h>
#include <rocksdb/utilities/debug.h>

#include <regex>

#include "disk/aligned_buffer.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// Followed by a volume. The other keys are a row's tag, a volume, a generation and the rest of the row's key.
constexpr char kHeaderKeyTag = 'h';
constexpr size_t kSpacePrefixBytes = 9;
// Lists a table's range tombstones, from format 3 on.
constexpr const char* kTombstoneProperty = "twinstore.range_tombstones";
// Below that of every header that is written later.
constexpr uint64_t kHeaderNumber = 1;

std::string encode_stored_key(char tag, CellSpace space, std::string_view cell_key = {}) {
  return (tag + encode_integer(space.volume) + encode_integer(space.generation)).append(cell_key);
}

// The stored keys of the rows with `tag` in `range`. It is empty if there are none.
EncodedKeyRange encode_stored_range(char tag, CellSpace space, const EncodedKeyRange& range) {
  const EncodedKeyRange all = get_prefix_range(encode_stored_key(tag, space));
  const auto encode_bound = [&](const std::string& key) {
    if (key[0] == tag) return encode_stored_key(tag, space, std::string_view(key).substr(1));
    return key[0] < tag ? all.start : all.end;
  };
  return {encode_bound(range.start), encode_bound(range.end)};
}

// True also if the table has range tombstones and no list of them.
bool has_range_tombstone(const rocksdb::TableProperties& table, const EncodedKeyRange& range) {
  if (table.num_range_deletions == 0) return false;
  const auto property = table.user_collected_properties.find(kTombstoneProperty);
  if (property == table.user_collected_properties.end()) return true;
  for (ByteReader reader(property->second); !reader.get_remainder().empty();) {
    const EncodedKeyRange tombstone{std::string(reader.read_sized_bytes()),
                                    std::string(reader.read_sized_bytes())};
    if (tombstone.overlaps(range)) return true;
  }
  return false;
}

// The iterator ignores range tombstones. Where one may apply, each key is confirmed by a Get(), and otherwise
// yielded as a deletion.
class StoredCursor final : public IteratorCursor {
 public:
  // With `strips_space`, the keys are those of rows.
  StoredCursor(rocksdb::DB& database, EncodedKeyRange range, bool strips_space)
      : IteratorCursor(std::move(range)), database_(database), strips_space_(strips_space) {
    // The iterator opens a table before it returns any key in that table's range.
    get_read_options().table_filter = [this](const rocksdb::TableProperties& table) {
      has_range_tombstones_ |= has_range_tombstone(table, get_range());
      return true;
    };
    seek_start(database.NewIterator(get_read_options()));
  }

 private:
  void decode_row(std::string_view key, std::string_view value) override {
    key_ = key;
    if (strips_space_) key_.erase(1, kSpacePrefixBytes - 1);
    if (!has_range_tombstones_) return set_row({key_, value});
    const rocksdb::Status status = database_.Get({}, key, &value_);
    if (status.IsNotFound()) return set_row({key_, std::nullopt});
    status.ok() ? set_row({key_, value_}) : finish(convert_status(status));
  }

  rocksdb::DB& database_;
  const bool strips_space_;
  bool has_range_tombstones_ = false;
  std::string key_;
  std::string value_;
};

Result<CellValue> read_stored_key(rocksdb::DB& database, const std::string& key) {
  std::string value;
  const rocksdb::Status status = database.Get({}, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  return convert_status(status).map([&] { return CellValue(std::move(value)); });
}

std::string format_blob_name(uint64_t number) { return fmt::format("{:06}.blob", number); }

}  // namespace

class SharedDatabase::Base final : public BaseRows {
 public:
  Base(std::shared_ptr<SharedDatabase> owner, CellSpace space, std::string start_key)
      : owner_(std::move(owner)), space_(space), start_key_(std::move(start_key)) {
    const EncodedKeyRange range = clip_range(kCellKeyTag, get_data_range());
    const std::lock_guard lock(owner_->mutex_);
    position_ = owner_->needed_ranges_.emplace(range.start, range.end);
  }
  Base(const Base&) = delete;
  Base& operator=(const Base&) = delete;
  ~Base() override {
    const std::lock_guard lock(owner_->mutex_);
    owner_->needed_ranges_.erase(position_);
  }

  [[nodiscard]] const std::string& get_start_key() const override { return start_key_; }

  [[nodiscard]] Result<CellValue> find_row(std::string_view key) const override {
    return read_stored_key(*owner_->database_, encode_stored_key(key[0], space_, key.substr(1)));
  }

  [[nodiscard]] std::unique_ptr<RowCursor> create_cursor(EncodedKeyRange range) const override {
    RowCursors cursors;
    for (const char tag : {kCellKeyTag, kValueIndexTag}) {
      if (EncodedKeyRange stored = clip_range(tag, range); stored.start < stored.end)
        cursors.push_back(std::make_unique<StoredCursor>(*owner_->database_, std::move(stored), true));
    }
    return std::make_unique<MergingCursor>(std::move(cursors), true);
  }

  // It omits the blobs of format 2.
  [[nodiscard]] uint64_t estimate_bytes(EncodedKeyRange range) const override {
    const EncodedKeyRange stored = clip_range(kCellKeyTag, range);
    const rocksdb::Range keys(stored.start, stored.end);
    uint64_t bytes = 0;
    if (stored.start < stored.end)
      owner_->database_->GetApproximateSizes(&keys, 1, &bytes).PermitUncheckedError();
    return bytes;
  }

 private:
  [[nodiscard]] EncodedKeyRange clip_range(char tag, const EncodedKeyRange& range) const {
    return encode_stored_range(tag, space_, {std::max(range.start, start_key_), range.end});
  }

  const std::shared_ptr<SharedDatabase> owner_;
  const CellSpace space_;
  const std::string start_key_;
  decltype(needed_ranges_)::iterator position_;
};

Result<std::shared_ptr<SharedDatabase>> SharedDatabase::open(CellContext& context, CellOpenMode mode,
                                                             uint64_t min_sequence) {
  const Result<bool> exists = context.disk.has_path(context.directory + "/CURRENT");
  TWINSTORE_TRY_IO(exists);
  if (!*exists) return make_error(ErrorCode::kDataLoss, "{}/CURRENT is missing", context.directory);
  rocksdb::Options options = context.table_options;
  // A damaged or missing table fails only the reads that need it.
  options.paranoid_checks = false;
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = mode == CellOpenMode::kReadOnly
                                     ? rocksdb::DB::OpenForReadOnly(options, context.directory, &database)
                                     : rocksdb::DB::Open(options, context.directory, &database);
  std::shared_ptr<SharedDatabase> shared(new SharedDatabase(context));
  shared->database_.reset(database);
  TWINSTORE_TRY_IO(convert_status(status));
  if (database->GetLatestSequenceNumber() >= min_sequence) return shared;
  return make_error(ErrorCode::kDataLoss, "the cells end at sequence number {}, but {} was durable",
                    database->GetLatestSequenceNumber(), min_sequence);
}

Result<std::set<VolumeId>> SharedDatabase::list_volumes() {
  std::set<VolumeId> volumes;
  StoredCursor headers(*database_, get_prefix_range({kHeaderKeyTag}), false);
  for (; headers.is_valid(); headers.advance()) {
    if (headers.get_row().value) volumes.insert(ByteReader(headers.get_cell_key()).read_integer<VolumeId>());
  }
  return headers.get_status().map([&] { return volumes; });
}

Result<std::vector<CellSpace>> SharedDatabase::list_generations(VolumeId volume) {
  std::vector<CellSpace> spaces;
  for (EncodedKeyRange range = get_prefix_range(kCellKeyTag + encode_integer(volume));
       range.start < range.end;) {
    const StoredCursor cells(*database_, range, false);
    TWINSTORE_TRY_IO(cells.get_status());
    if (!cells.is_valid()) break;
    spaces.push_back(
        {volume, ByteReader(cells.get_cell_key().substr(sizeof(volume))).read_integer<uint32_t>()});
    range.start = get_prefix_range(encode_stored_key(kCellKeyTag, spaces.back())).end;
  }
  if (spaces.empty()) spaces.push_back({volume, 0});
  return spaces;
}

std::vector<std::string> SharedDatabase::list_file_names(VolumeId volume) {
  const EncodedKeyRange range = get_prefix_range(kCellKeyTag + encode_integer(volume));
  rocksdb::ColumnFamilyMetaData metadata;
  database_->GetColumnFamilyMetaData(&metadata);
  std::vector<std::string> names;
  for (const rocksdb::LevelMetaData& level : metadata.levels) {
    for (const rocksdb::SstFileMetaData& table : level.files) {
      if (range.overlaps({table.smallestkey, table.largestkey + '\0'}))
        names.push_back(table.relative_filename);
    }
  }
  if (names.empty()) return names;
  for (const rocksdb::BlobMetaData& blob : metadata.blob_files)
    names.push_back(format_blob_name(blob.blob_file_number));
  return names;
}

Result<std::shared_ptr<const VolumeHeader>> SharedDatabase::read_header(VolumeId volume) {
  const Result<CellValue> value = read_stored_key(*database_, kHeaderKeyTag + encode_integer(volume));
  TWINSTORE_TRY_IO(value);
  if (!*value) return make_error(ErrorCode::kDataLoss, "the header of volume {} is missing", volume);
  ByteReader reader(**value);
  return std::make_shared<const VolumeHeader>(
      VolumeHeader{reader.read_integer<LogIndex>(), std::string(reader.get_remainder()), kHeaderNumber});
}

std::shared_ptr<const BaseRows> SharedDatabase::create_base(CellSpace space, const std::string& start_key) {
  return std::make_shared<const Base>(shared_from_this(), space, start_key);
}

Result<> SharedDatabase::record_moved_blobs(CellSpace space, const EncodedKeyRange& range) {
  uint64_t blob_file_count = 0;
  database_->GetIntProperty(rocksdb::DB::Properties::kNumBlobFiles, &blob_file_count);
  const EncodedKeyRange stored = encode_stored_range(kCellKeyTag, space, range);
  if (blob_file_count == 0 || stored.start >= stored.end) return {};
  std::vector<rocksdb::KeyVersion> versions;
  TWINSTORE_TRY_IO(convert_status(
      rocksdb::GetAllKeyVersions(database_.get(), stored.start, stored.end, SIZE_MAX, &versions)));
  for (const rocksdb::KeyVersion& version : versions) {
    if (version.user_key >= stored.end || version.GetTypeName() != "TypeBlobIndex") continue;
    // A type byte, and then three varints.
    google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(version.value.data()),
                                                 static_cast<int>(version.value.size()));
    uint64_t number = 0;
    uint64_t offset = 0;
    uint64_t size = 0;
    if (input.Skip(1) && input.ReadVarint64(&number) && input.ReadVarint64(&offset) &&
        input.ReadVarint64(&size)) {
      uint64_t& end = moved_blob_ends_[stored.end][number];
      end = std::max(end, offset + size);
    }
  }
  return {};
}

size_t SharedDatabase::count_bases() {
  const std::lock_guard lock(mutex_);
  return needed_ranges_.size();
}

Result<bool> SharedDatabase::free_unneeded_files() {
  std::unique_lock lock(mutex_);
  const auto needed_ranges = needed_ranges_;
  lock.unlock();
  if (needed_ranges.empty()) return false;
  // RocksDB deletes only tables that lie within a range, so no other key loses a deletion.
  std::string start = get_prefix_range({kCellKeyTag}).start;
  const auto delete_tables = [&](const std::string& end) {
    const rocksdb::Range keys(start, end);
    return start < end
               ? convert_status(rocksdb::DeleteFilesInRange(database_.get(), database_->DefaultColumnFamily(),
                                                            &keys.start, &keys.limit, false))
               : Result<>();
  };
  for (const auto& [needed_start, needed_end] : needed_ranges) {
    TWINSTORE_TRY_IO(delete_tables(needed_start));
    start = std::max(start, needed_end);
  }
  TWINSTORE_TRY_IO(delete_tables(get_prefix_range({kCellKeyTag}).end));
  return punch_moved_blobs(needed_ranges.begin()->first).map([] { return true; });
}

// All volumes share each blob file, but its blobs are in the order of their keys.
Result<> SharedDatabase::punch_moved_blobs(const std::string& first_needed_key) {
  while (!moved_blob_ends_.empty() && moved_blob_ends_.begin()->first <= first_needed_key) {
    const auto moved = moved_blob_ends_.extract(moved_blob_ends_.begin());
    for (const auto& [number, end] : moved.mapped()) {
      const std::string path = context_.directory + '/' + format_blob_name(number);
      // RocksDB may have deleted the file, or the quarantine may have a link to it.
      std::error_code error;
      if (align_down(end) <= kBlockBytes || std::filesystem::hard_link_count(path, error) != 1) continue;
      // The first block has the file's header.
      const ByteRange hole{kBlockBytes, align_down(end) - kBlockBytes};
      const Result<> punched = context_.disk.punch_holes(path, {&hole, 1});
      if (!punched && punched.error().code != ErrorCode::kNotFound) return punched;
    }
  }
  return {};
}

Result<std::vector<std::string>> list_shared_file_names(CellContext& context) {
  static const std::regex pattern(
      R"(\d+\.(sst|blob|log|dbtmp)|CURRENT|IDENTITY|LOCK|LOG.*|(MANIFEST|OPTIONS)-.*)");
  return context.disk.list_directory(context.directory).map([](std::vector<std::string> names) {
    std::erase_if(names, [](const std::string& name) { return !std::regex_match(name, pattern); });
    return names;
  });
}

Result<> delete_shared_files(CellContext& context) {
  const auto names = list_shared_file_names(context);
  TWINSTORE_TRY_IO(names);
  for (const std::string& name : *names)
    TWINSTORE_TRY_IO(context.disk.remove_file(context.directory + '/' + name));
  return {};
}

}  // namespace twinstore
