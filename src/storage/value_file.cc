#include "storage/value_file.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "disk/aligned_buffer.h"
#include "storage/log_format.h"

namespace twinstore {
namespace {

// A log sync waits behind at most about this many bytes of a writer.
constexpr uint64_t kWriteBackBytes = uint64_t{1} << 20;

std::string format_file_name(CellSpace space, ValueFileNumber number) {
  return fmt::format("{}-{}-{:06}{}", space.volume, space.generation, number, kSparseFileExtension);
}

}  // namespace

std::string ValueDirectory::get_file_path(CellSpace space, ValueFileNumber number) const {
  return path + '/' + format_file_name(space, number);
}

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
                                      ValueFileNumber number, bool is_new) {
  auto file = directory.disk.open_file(directory.get_file_path(space, number),
                                       is_new ? FileAccess::kCreate : FileAccess::kUpdate);
  TWINSTORE_TRY_IO(file);
  ValueWriter writer;
  writer.directory_ = &directory;
  writer.number_ = number;
  writer.file_ = std::move(*file);
  writer.is_new_ = is_new;
  writer.written_offset_ = align_down(writer.get_size());
  return writer;
}

Result<ValueExtent> ValueWriter::append(std::string_view value, uint64_t checksum) {
  const ValueExtent extent{number_, get_size(), static_cast<uint32_t>(value.size()), checksum};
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
  TWINSTORE_TRY_IO(file_->sync());
  return std::exchange(is_new_, false) ? directory_->disk.sync_directory(directory_->path) : Result<>();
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

Result<> ValueReader::check_value(const ValueExtent& extent, std::string_view value) const {
  if (value.size() == extent.size && compute_checksum(value) == extent.checksum) return {};
  return make_error(ErrorCode::kDataLoss, "the value of {} bytes at offset {} of {} fails its checksum",
                    extent.size, extent.offset, directory_.get_file_path(space_, extent.file));
}

Result<> ValueReader::read_value(const ValueExtent& extent, char* output) {
  return read_range(extent.file, FileAccess::kRead, extent.offset, {output, extent.size})
      .and_then([&](size_t size) { return check_value(extent, {output, size}); });
}

Result<> ValueReader::resolve_reference(std::string_view key, std::string& stored) {
  const std::optional<ValueReference> reference = find_reference(key, stored);
  if (!reference) return {};
  stored.resize(reference->extent.size);
  return read_value(reference->extent, stored.data());
}

Result<> ValueReader::verify_value(const ValueExtent& extent) {
  const uint64_t padding = extent.offset % kBlockBytes;
  const AlignedBuffer buffer(padding + extent.size);
  return read_range(extent.file, FileAccess::kReadDirect, extent.offset - padding, buffer.get_span())
      .and_then([&](size_t size) {
        return check_value(
            extent, std::string_view(buffer.data(), std::max(size, padding)).substr(padding, extent.size));
      });
}

}  // namespace twinstore
