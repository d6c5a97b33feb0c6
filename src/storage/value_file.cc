#include "storage/value_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "disk/aligned_buffer.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

// A log sync waits behind at most about this many bytes of a writer.
constexpr uint64_t kWriteBackBytes = uint64_t{1} << 20;
constexpr uint64_t kReadaheadBytes = uint64_t{256} << 10;

std::string format_file_name(CellSpace space, ValueFileNumber number) {
  return fmt::format("{}-{}-{:06}{}", space.volume, space.generation, number, kSparseFileExtension);
}

}  // namespace

std::string ValueDirectory::get_file_path(CellSpace space, ValueFileNumber number) const {
  return path + '/' + format_file_name(space, number);
}

ValueDirectory get_log_value_directory(Disk& disk) { return {disk, disk.get_directory() / "log-values"}; }

std::optional<std::pair<CellSpace, ValueFileNumber>> parse_value_file_name(const std::string& name) {
  const std::vector<std::string> fields = absl::StrSplit(name, absl::ByAnyChar("-."));
  CellSpace space;
  ValueFileNumber number = 0;
  if (fields.size() != 4 || !absl::SimpleAtoi(fields[0], &space.volume) ||
      !absl::SimpleAtoi(fields[1], &space.generation) || !absl::SimpleAtoi(fields[2], &number) ||
      name != format_file_name(space, number)) {
    return std::nullopt;
  }
  return std::pair(space, number);
}

Result<ValueWriter> ValueWriter::open(const ValueDirectory& directory, CellSpace space,
                                      ValueFileNumber number, FileAccess access) {
  auto file = directory.disk.open_file(directory.get_file_path(space, number), access);
  TWINSTORE_TRY_IO(file);
  ValueWriter writer;
  writer.directory_ = &directory;
  writer.number_ = number;
  writer.file_ = std::move(*file);
  if (access == FileAccess::kCreateDirect) writer.appender_.emplace(*writer.file_);
  writer.is_new_ = access != FileAccess::kUpdate;
  writer.written_offset_ = align_down(writer.get_size());
  return writer;
}

Result<ValueExtent> ValueWriter::append(std::string_view value, uint64_t checksum) {
  const ValueExtent extent{number_, get_size(), static_cast<uint32_t>(value.size()), checksum};
  if (appender_) return appender_->append(value).map([&] { return extent; });
  while (!value.empty()) {
    const std::string_view part = value.substr(0, written_offset_ + kWriteBackBytes - get_size());
    TWINSTORE_TRY_IO(file_->append(part));
    value.remove_prefix(part.size());
    if (get_size() < written_offset_ + kWriteBackBytes) break;
    TWINSTORE_TRY_IO(file_->write_back(written_offset_, kWriteBackBytes));
    // A stream of large values would displace the tables from the page cache.
    file_->evict_pages(written_offset_, kWriteBackBytes);
    written_offset_ += kWriteBackBytes;
  }
  return extent;
}

Result<> ValueWriter::sync() {
  if (appender_) TWINSTORE_TRY_IO(appender_->finish());
  TWINSTORE_TRY_IO(file_->sync());
  return std::exchange(is_new_, false) ? directory_->disk.sync_directory(directory_->path) : Result<>();
}

void ValueWriter::close_file() {
  written_offset_ = get_size();
  appender_.reset();
  file_.reset();
}

uint64_t ValueWriter::get_size() const {
  if (!file_) return written_offset_;
  return appender_ ? appender_->get_size() : file_->get_size();
}

Result<size_t> ValueReader::read_range(ValueFileNumber number, FileAccess access, uint64_t offset,
                                       std::span<char> buffer) {
  if (!file_ || number != number_) {
    auto file = directory_.disk.open_file(directory_.get_file_path(space_, number), access);
    if (!file && file.error().code == ErrorCode::kNotFound)
      return make_error(ErrorCode::kDataLoss, "{}", file.error().message);
    TWINSTORE_TRY_IO(file);
    file_ = std::move(*file);
    number_ = number;
  }
  return file_->read(offset, buffer);
}

Result<std::string_view> ValueReader::finish_value(const ValueExtent& extent, std::span<char> value) const {
  if (value.size() == extent.size) {
    if (extent.version) store_integer(value.data(), *extent.version);
    const std::string_view bytes(value.data(), value.size());
    if (compute_checksum(bytes) == extent.checksum) return bytes;
  }
  return make_error(ErrorCode::kDataLoss, "the value of {} bytes at offset {} of {} fails its checksum",
                    extent.size, extent.offset, directory_.get_file_path(space_, extent.file));
}

Result<> ValueReader::read_cached(const ValueExtent& extent, std::string& value) {
  value.resize(extent.size);
  return read_range(extent.file, FileAccess::kRead, extent.offset, value).and_then([&](size_t size) {
    return finish_value(extent, {value.data(), size}).map([](std::string_view) {});
  });
}

Result<std::string_view> ValueReader::read_uncached(const ValueExtent& extent) {
  const uint64_t end = extent.offset + extent.size;
  const bool is_same_file = file_ && extent.file == number_;
  if (!is_same_file || extent.offset < buffered_range_.offset ||
      end > buffered_range_.offset + buffered_range_.size) {
    const uint64_t offset = align_down(extent.offset);
    const bool is_sequential = is_same_file && extent.offset == previous_end_;
    const uint64_t size = std::max(align_up(end) - offset,
                                   is_sequential && extent.size < kReadaheadBytes / 4 ? kReadaheadBytes : 0);
    if (!buffer_ || buffer_->size() < size) buffer_.emplace(size);
    const Result<size_t> count =
        read_range(extent.file, FileAccess::kReadDirect, offset, buffer_->get_span().first(size));
    buffered_range_ = {offset, count.value_or(0)};
    TWINSTORE_TRY_IO(count);
  }
  previous_end_ = end;
  const uint64_t start = std::min(buffered_range_.size, extent.offset - buffered_range_.offset);
  return finish_value(
      extent, {buffer_.value().data() + start, std::min<size_t>(extent.size, buffered_range_.size - start)});
}

}  // namespace twinstore
