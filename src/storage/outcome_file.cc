#include "storage/outcome_file.h"

#include <rocksdb/sst_file_reader.h>

#include "storage/log_format.h"
#include "storage/rocksdb_options.h"

namespace twinstore {
namespace {

// Followed by an index. These rows hold the hashes, so that a filter is built without reading the outcomes.
constexpr char kHashTag = 'h';
static_assert(kHashTag > kCellKeyTag);
constexpr size_t kHashesPerRow = 8192;
// Precedes each value. A deletion has an empty value, because a table's iterator would skip a tombstone.
constexpr char kValueMarker = '=';

// Empty if the key has none.
std::string_view find_group(std::string_view row_key) { return row_key.substr(0, row_key.find('\0') + 1); }

KeyFilter create_filter(std::span<const uint64_t> hashes) {
  KeyFilter filter(hashes.size());
  for (const uint64_t hash : hashes) filter.add_hash(hash);
  return filter;
}

class OutcomeCursor final : public IteratorCursor {
 public:
  OutcomeCursor(const rocksdb::Options& options, const std::string& path, EncodedKeyRange range)
      : IteratorCursor(std::move(range)), reader_(options) {
    if (const rocksdb::Status status = reader_.Open(path); !status.ok()) {
      finish(convert_status(status));
      return;
    }
    seek_start(reader_.NewIterator(get_read_options()));
  }
  ~OutcomeCursor() override { destroy_iterator(); }

 private:
  void decode_row(std::string_view key, std::string_view value) override {
    set_row({key, value.empty() ? std::nullopt : std::optional(value.substr(1))});
  }

  rocksdb::SstFileReader reader_;
};

}  // namespace

OutcomeFile::OutcomeFile(const CellContext& context, const std::string& directory, OutcomeFileInfo info,
                         std::optional<KeyFilter> filter)
    : context_(context),
      info_(std::move(info)),
      path_(fmt::format("{}/outcomes-{:06}.sst", directory, info_.number)),
      filter_(0),
      has_filter_(filter.has_value()) {
  if (filter) filter_ = std::move(*filter);
}

OutcomeFile::~OutcomeFile() {
  while (context_.outcome_readers.take_reader(this) != nullptr) {
  }
}

bool OutcomeFile::may_contain(uint64_t hash) const { return !has_filter_ || filter_.may_contain(hash); }

Result<> OutcomeFile::load_filter() const {
  if (has_filter_) return {};
  // Not under the mutex: a counter's read must not wait for one of low priority.
  std::vector<uint64_t> hashes;
  TWINSTORE_TRY_IO(read_hashes(hashes));
  KeyFilter filter = create_filter(hashes);
  const std::lock_guard lock(load_mutex_);
  if (!has_filter_) filter_ = std::move(filter);
  has_filter_ = true;
  return {};
}

Result<> OutcomeFile::read_hashes(std::vector<uint64_t>& hashes) const {
  const std::unique_ptr<RowCursor> cursor = create_cursor(get_tag_range(kHashTag));
  for (; cursor->is_valid(); cursor->advance()) {
    for (ByteReader reader(cursor->get_row().value.value_or("")); !reader.get_remainder().empty();)
      hashes.push_back(reader.read_integer<uint64_t>());
  }
  return cursor->get_status();
}

Result<RowState> OutcomeFile::find_row(std::string_view key, std::string& value) const {
  std::unique_ptr<OutcomeReaderPool::Reader> reader = context_.outcome_readers.take_reader(this);
  if (reader == nullptr) {
    reader = std::make_unique<OutcomeReaderPool::Reader>(this, context_.outcome_options);
    TWINSTORE_TRY_IO(convert_status(reader->table.Open(path_)));
    reader->iterator.reset(reader->table.NewIterator({}));
  }
  rocksdb::Iterator& iterator = *reader->iterator;
  iterator.Seek(key);
  TWINSTORE_TRY_IO(convert_status(iterator.status()));
  RowState state = RowState::kAbsent;
  if (iterator.Valid() && iterator.key() == key) {
    state = iterator.value().empty() ? RowState::kDeleted : RowState::kPresent;
    if (state == RowState::kPresent) value = iterator.value().ToStringView().substr(1);
  }
  context_.outcome_readers.add_reader(std::move(reader));
  return state;
}

std::unique_ptr<RowCursor> OutcomeFile::create_cursor(EncodedKeyRange range) const {
  return std::make_unique<OutcomeCursor>(context_.outcome_options, path_, std::move(range));
}

std::optional<uint64_t> find_group_hash(const EncodedKeyRange& range) {
  const std::string_view group = find_group(range.start);
  if (group.empty() || range.end > get_prefix_range(std::string(group)).end) return std::nullopt;
  return compute_checksum(group.substr(1));
}

Result<> OutcomeWriter::add_row(const Row& row) {
  hashes_.push_back(compute_checksum(row.key.substr(1)));
  if (const std::string_view group = find_group(row.key); !group.empty())
    hashes_.push_back(compute_checksum(group.substr(1)));
  stored_value_.clear();
  if (row.value) {
    ByteReader reader(*row.value);
    const auto timestamp = reader.read_integer<uint64_t>();
    max_timestamp_ = std::max(max_timestamp_, reader.is_valid() ? timestamp : UINT64_MAX);
    (stored_value_ = kValueMarker).append(*row.value);
  }
  return table_.add_row({row.key, stored_value_});
}

Result<> OutcomeWriter::finish() {
  for (size_t first = 0; first < hashes_.size(); first += kHashesPerRow) {
    stored_value_ = kValueMarker;
    for (size_t index = first; index < std::min(first + kHashesPerRow, hashes_.size()); ++index)
      append_integer(stored_value_, hashes_[index]);
    TWINSTORE_TRY_IO(
        table_.add_row({encode_row_key(kHashTag, encode_integer<uint64_t>(first)), stored_value_}));
  }
  return table_.finish();
}

Result<std::shared_ptr<const OutcomeFile>> OutcomeWriter::move_file(const std::string& directory,
                                                                    uint64_t number) {
  const CellFile& table = table_.get_file();
  auto file = std::make_shared<const OutcomeFile>(
      context_, directory, OutcomeFileInfo{number, table.size, table.checksum, max_timestamp_},
      create_filter(hashes_));
  TWINSTORE_TRY_IO(context_.disk.rename_file(table.path, file->get_path()));
  return file;
}

}  // namespace twinstore
