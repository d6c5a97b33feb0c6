#include "disk/disk.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <set>
#include <thread>

#include "disk/aligned_buffer.h"
#include "disk/file_holes.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
using Lease = DescriptorCache::Lease;

constexpr int kBlockReadAttemptCount = 3;
// Faults that hit any read with one probability pass each round with a probability of at most 1/4.
constexpr size_t kUnstableBlockRoundCount = 16;
constexpr size_t kMaxOtherFileCount = 4;
// How long an operation waits for a free descriptor. The budget leaves some, so the cause is outside the
// process.
constexpr Duration kDescriptorTimeout = 60s;
constexpr Duration kDescriptorRetryDelay = 10ms;

ErrorCode get_error_code(int number) {
  if (number == EMFILE || number == ENFILE) return ErrorCode::kResourceExhausted;
  return number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kUnavailable;
}

tl::unexpected<Error> make_io_error(std::string_view verb, const std::string& path, int number = errno) {
  return make_error(get_error_code(number), "cannot {} {}: {}", verb, path,
                    std::generic_category().message(number));
}

// Linux reports a medium error as EIO, or for direct I/O as ENODATA, and a failed integrity check as EILSEQ.
tl::unexpected<Error> make_read_error(const std::string& path, uint64_t offset, int number = errno) {
  if (number != EIO && number != ENODATA && number != EILSEQ) return make_io_error("read", path, number);
  return make_error(ErrorCode::kDataLoss, "cannot read {} at offset {}: {}", path, offset,
                    std::generic_category().message(number));
}

bool is_medium_error(const Result<size_t>& result) {
  return !result && result.error().code == ErrorCode::kDataLoss;
}

int get_open_flags(FileAccess access) {
  switch (access) {
    case FileAccess::kRead:
      return O_RDONLY;
    case FileAccess::kReadDirect:
      return O_RDONLY | O_DIRECT;
    case FileAccess::kCreate:
      return O_WRONLY | O_CREAT | O_TRUNC;
    case FileAccess::kCreateDirect:
      return O_WRONLY | O_CREAT | O_TRUNC | O_DIRECT;
    case FileAccess::kUpdate:
      return O_WRONLY;
    case FileAccess::kUpdateDirect:
      return O_RDWR | O_DIRECT | O_DSYNC;
    case FileAccess::kDirectory:
      break;
  }
  return O_RDONLY | O_DIRECTORY;
}

bool is_sparse(const std::string& path) {
  return path.ends_with(kSparseFileExtension) || path.ends_with(".blob");
}

// Which files have their holes counted, which reads their extents. Those of the others are estimated.
enum class ExactHoles : uint8_t { kNone, kRecentFiles, kAll };

int64_t get_used_size(const std::string& path, const struct stat& attributes, ExactHoles exact) {
  if (!is_sparse(path)) return attributes.st_size;
  const bool is_exact =
      exact == ExactHoles::kAll || (exact == ExactHoles::kRecentFiles && may_have_preallocation(attributes));
  return attributes.st_size -
         (is_exact ? count_hole_bytes(path, attributes) : estimate_hole_bytes(attributes));
}

bool is_counted_once(const std::string& path) {
  return path.ends_with(kSparseFileExtension) || path.ends_with(".sst");
}

// Without the holes, and the share of one link.
int64_t get_size_or_zero(const fs::path& path, ExactHoles exact = ExactHoles::kAll) {
  struct stat attributes{};
  if (::stat(path.c_str(), &attributes) != 0 || !S_ISREG(attributes.st_mode)) return 0;
  const bool is_shared = is_counted_once(path) && attributes.st_nlink > 1;
  return get_used_size(path, attributes, exact) / (is_shared ? static_cast<int64_t>(attributes.st_nlink) : 1);
}

}  // namespace

DiskFile::DiskFile(Disk& disk, std::string path, std::shared_ptr<DescriptorCache::File> file, uint64_t inode,
                   uint64_t size)
    : disk_(disk), path_(std::move(path)), file_(std::move(file)), inode_(inode), size_(size) {}

Result<Lease> DiskFile::acquire_descriptor() const {
  auto lease = disk_.descriptors_.acquire_descriptor(file_);
  if (!lease) return make_io_error("reopen", path_, lease.error().value());
  return std::move(*lease);
}

Result<> DiskFile::perform_io(IoKind kind, size_t byte_count,
                              absl::FunctionRef<Result<>(const Lease&)> operation) const {
  return disk_.perform_io(kind, byte_count, [&] { return acquire_descriptor().and_then(operation); });
}

Result<size_t> DiskFile::read(uint64_t offset, std::span<char> buffer, size_t* unreadable_count) const {
  size_t total = 0;
  // A transfer that had a medium error is repeated block by block, up to this position in `buffer`.
  size_t retry_end = 0;
  while (total < buffer.size()) {
    const uint64_t position = offset + total;
    const bool is_retry = total < retry_end;
    const size_t max_size =
        is_retry ? kBlockBytes - position % kBlockBytes : disk_.scheduler_.get_max_transfer_bytes();
    const std::span<char> part = buffer.subspan(total, std::min(max_size, buffer.size() - total));
    Result<size_t> count = is_retry ? read_block(position, part) : read_once(position, part);
    if (is_medium_error(count) && !is_retry) {
      retry_end = total + part.size();
      continue;
    }
    if (is_medium_error(count) && unreadable_count != nullptr) {
      ++*unreadable_count;
      std::ranges::fill(part, 0);
      count = std::min(part.size(), size_ - std::min(size_, position));
    }
    TWINSTORE_TRY_IO(count);
    total += *count;
    if (*count == 0 || (*count < part.size() && offset + total >= size_)) break;
  }
  if (disk_.enable_fault_injection_) disk_.scheduler_.inject_bit_flip(buffer.first(total));
  return total;
}

Result<size_t> DiskFile::read_once(uint64_t offset, std::span<char> buffer) const {
  const DiskFaults faults = disk_.enable_fault_injection_ ? disk_.get_faults() : DiskFaults{};
  const bool has_injected_error = faults.unreadable_inode != 0 && faults.unreadable_inode == inode_ &&
                                  faults.unreadable_offset >= offset &&
                                  faults.unreadable_offset < offset + buffer.size();
  ssize_t count = 0;
  TWINSTORE_TRY_IO(perform_io(IoKind::kRead, buffer.size(), [&](const Lease& lease) -> Result<> {
    if (has_injected_error) return make_read_error(path_, offset, EIO);
    count = TEMP_FAILURE_RETRY(::pread(*lease, buffer.data(), buffer.size(), offset));
    if (count < 0) return make_read_error(path_, offset);
    return {};
  }));
  return count;
}

Result<size_t> DiskFile::read_block(uint64_t offset, std::span<char> buffer) const {
  for (int attempt = 1;; ++attempt) {
    Result<size_t> count = read_once(offset, buffer);
    if (!is_medium_error(count)) return count;
    // A device that is offline fails every read, and has lost nothing.
    if (const auto other = read_other_file(); !other) {
      return make_error(ErrorCode::kUnavailable, "{}; {}", count.error().message, other.error().message);
    }
    if (attempt == kBlockReadAttemptCount) return count;
  }
}

Result<size_t> DiskFile::read_twice(uint64_t offset, std::span<char> buffer, size_t* unreadable_count) const {
  const auto read_into = [&](std::span<char> target) {
    // Another object may be appending to the file.
    return read(offset, target, unreadable_count).map([&](size_t count) {
      return std::min(count, size_ - std::min(size_, offset));
    });
  };
  Result<size_t> size = read_into(buffer);
  TWINSTORE_TRY_IO(size);
  const AlignedBuffer copy(buffer.size());
  const Result<size_t> copy_size = read_into(copy.get_span().first(buffer.size()));
  TWINSTORE_TRY_IO(copy_size);
  if (*copy_size != *size)
    return make_error(ErrorCode::kUnavailable, "two reads of {} differ in size", path_);
  for (size_t position = 0; position < *size; position += kBlockBytes) {
    const std::span<char> block = buffer.subspan(position, std::min(kBlockBytes, *size - position));
    if (std::ranges::equal(block, copy.get_span().subspan(position, block.size()))) continue;
    const Error error = classify_unstable_block(offset + position);
    if (error.code != ErrorCode::kDataLoss || unreadable_count == nullptr) return tl::unexpected(error);
    ++*unreadable_count;
    std::ranges::fill(block, 0);
  }
  return size;
}

Error DiskFile::classify_unstable_block(uint64_t offset) const {
  const AlignedBuffer buffer;
  std::set<std::string> blocks;
  std::set<std::string> other_blocks;
  while (blocks.size() < kUnstableBlockRoundCount) {
    const Result<size_t> size = read(offset, buffer.get_span());
    const Result<std::string> other_block = read_other_file();
    if (other_block) other_blocks.insert(*other_block);
    if (!size || !blocks.emplace(buffer.data(), *size).second || !other_block || other_blocks.size() > 1)
      return {ErrorCode::kUnavailable, fmt::format("two reads of {} at offset {} differ", path_, offset)};
  }
  return {ErrorCode::kDataLoss,
          fmt::format("each read of {} at offset {} returns other bytes", path_, offset)};
}

Result<std::string> DiskFile::read_other_file() const {
  std::vector<std::string> paths;
  TWINSTORE_TRY_IO(disk_.access_metadata("list", disk_.directory_, [&](std::error_code& error) {
    paths.clear();
    fs::recursive_directory_iterator entry(disk_.directory_, fs::directory_options::skip_permission_denied,
                                           error);
    for (; !error && entry != end(entry) && paths.size() < kMaxOtherFileCount; entry.increment(error)) {
      // A file system may store a smaller file in its inode, which is cached.
      if (entry->path() != path_ &&
          get_size_or_zero(entry->path(), ExactHoles::kNone) >= static_cast<int64_t>(kBlockBytes))
        paths.push_back(entry->path());
    }
  }));
  const AlignedBuffer buffer;
  for (const std::string& path : paths) {
    const auto file = disk_.open_file(path, FileAccess::kReadDirect);
    const size_t size = file ? (*file)->read_once(0, buffer.get_span()).value_or(0) : 0;
    if (disk_.enable_fault_injection_) disk_.scheduler_.inject_bit_flip(buffer.get_span().first(size));
    if (size != 0) return std::string(buffer.data(), size);
  }
  return make_error(ErrorCode::kUnavailable, "none of {} other files is readable", paths.size());
}

Result<> DiskFile::write(IoKind kind, uint64_t offset, std::string_view data) {
  const uint64_t growth = std::max(size_, offset + data.size()) - size_;
  if (growth != 0 && disk_.enable_fault_injection_) {
    const uint64_t capacity = disk_.get_faults().capacity_bytes;
    if (capacity != 0 && disk_.get_used_bytes() + growth > capacity) {
      return make_io_error("write", path_, ENOSPC);
    }
  }
  return perform_io(kind, data.size(), [&](const Lease& lease) -> Result<> {
    if (kind != IoKind::kSync) write_lease_ = lease;
    while (!data.empty()) {
      const ssize_t count = TEMP_FAILURE_RETRY(::pwrite(*lease, data.data(), data.size(), offset));
      if (count < 0) return make_io_error("write", path_);
      data.remove_prefix(count);
      offset += count;
    }
    size_ += growth;
    disk_.used_bytes_ += static_cast<int64_t>(growth);
    return {};
  });
}

Result<> DiskFile::append(std::string_view data) {
  if (disk_.enable_fault_injection_) disk_.unsynced_writes_.add_append(path_, size_);
  while (!data.empty()) {
    const std::string_view part = data.substr(0, disk_.scheduler_.get_max_transfer_bytes());
    TWINSTORE_TRY_IO(write(IoKind::kWrite, size_, part));
    data.remove_prefix(part.size());
  }
  return {};
}

Result<> DiskFile::write_back(uint64_t offset, uint64_t size) {
  if (disk_.mode_ != DiskMode::kReal) return {};
  TWINSTORE_TRY_IO(write_back_result_);
  return write_back_result_ = perform_io(IoKind::kMetadata, 0, [&](const Lease& lease) -> Result<> {
           constexpr unsigned kFlags =
               SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
           if (::sync_file_range(*lease, offset, size, kFlags) == 0) return {};
           return make_io_error("write back", path_);
         });
}

void DiskFile::evict_pages(uint64_t offset, uint64_t size) const {
  if (const Result<Lease> lease = acquire_descriptor())
    ::posix_fadvise(**lease, static_cast<off_t>(offset), static_cast<off_t>(size), POSIX_FADV_DONTNEED);
}

Result<> DiskFile::truncate(uint64_t size) {
  return perform_io(IoKind::kMetadata, 0, [&](const Lease& lease) -> Result<> {
    write_lease_ = lease;
    if (::ftruncate(*lease, static_cast<off_t>(size)) != 0) return make_io_error("truncate", path_);
    disk_.used_bytes_ -= static_cast<int64_t>(std::exchange(size_, size) - size);
    return {};
  });
}

Result<> DiskFile::punch_holes(std::span<const ByteRange> ranges) {
  const auto count_holes = [&](int64_t& hole_bytes) {
    return perform_io(IoKind::kMetadata, 0, [&](const Lease& lease) -> Result<> {
      struct stat attributes{};
      if (::fstat(*lease, &attributes) != 0) return make_io_error("measure", path_);
      hole_bytes = count_hole_bytes(*lease, attributes);
      return {};
    });
  };
  int64_t former_bytes = 0;
  TWINSTORE_TRY_IO(count_holes(former_bytes));
  for (const ByteRange& range : ranges) {
    TWINSTORE_TRY_IO(perform_io(IoKind::kMetadata, 0, [&](const Lease& lease) -> Result<> {
      if (::fallocate(*lease, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(range.offset),
                      static_cast<off_t>(range.size)) == 0 ||
          errno == EOPNOTSUPP)
        return {};
      return make_io_error("punch a hole into", path_);
    }));
  }
  int64_t hole_bytes = 0;
  TWINSTORE_TRY_IO(count_holes(hole_bytes));
  disk_.used_bytes_ -= hole_bytes - former_bytes;
  return {};
}

Result<> DiskFile::sync() {
  TWINSTORE_TRY_IO(write_back_result_);
  TWINSTORE_TRY_IO(perform_io(IoKind::kSync, 0, [&](const Lease& lease) -> Result<> {
    if (disk_.mode_ != DiskMode::kReal || ::fsync(*lease) == 0) return {};
    return make_io_error("sync", path_);
  }));
  write_lease_.reset();
  return disk_.unsynced_writes_.remove_file(path_);
}

Result<> DiskFile::write_synced(uint64_t offset, std::string_view data) {
  if (!disk_.enable_fault_injection_) return write(IoKind::kSync, offset, data);
  disk_.unsynced_writes_.add_overwrite(path_, offset, data);
  Result<> result = write(IoKind::kSync, offset, data);
  TWINSTORE_TRY_IO(disk_.unsynced_writes_.remove_file(path_));
  return result;
}

Result<> DiskFile::lock_exclusively() {
  return perform_io(IoKind::kMetadata, 0, [&](const Lease& lease) -> Result<> {
    lock_lease_ = lease;
    if (::flock(*lease, LOCK_EX | LOCK_NB) == 0) return {};
    if (errno != EWOULDBLOCK) return make_io_error("lock", path_);
    return make_error(ErrorCode::kFailedPrecondition, "{} is in use by another process or disk id", path_);
  });
}

Disk::Disk(fs::path directory, DiskMode mode, bool enable_fault_injection, size_t descriptor_count)
    : directory_(std::move(directory)),
      mode_(mode),
      enable_fault_injection_(enable_fault_injection),
      scheduler_(mode),
      descriptors_(descriptor_count) {}

Result<> Disk::perform_io(IoKind kind, size_t byte_count, absl::FunctionRef<Result<>()> operation) {
  for (Duration waited{};; waited += kDescriptorRetryDelay) {
    Result<> result = scheduler_.perform(kind, byte_count, operation);
    if (result || result.error().code != ErrorCode::kResourceExhausted) return result;
    if (waited >= kDescriptorTimeout)
      return make_error(ErrorCode::kUnavailable, "{}", result.error().message);
    descriptors_.close_idle_descriptors(0);
    if (waited != Duration{}) std::this_thread::sleep_for(kDescriptorRetryDelay);
  }
}

Result<> Disk::pin_directory() {
  pinned_inode_ = 0;
  TWINSTORE_TRY_IO(create_directory(directory_));
  return access_metadata("find", directory_, [&](std::error_code& error) {
    struct stat attributes{};
    if (::stat(directory_.c_str(), &attributes) != 0) return error.assign(errno, std::generic_category());
    pinned_device_ = attributes.st_dev;
    pinned_inode_ = attributes.st_ino;
  });
}

Result<> Disk::check_pinned_directory() const {
  const uint64_t inode = pinned_inode_;
  if (inode == 0) return {};
  struct stat attributes{};
  const bool exists = ::stat(directory_.c_str(), &attributes) == 0;
  if (!exists && errno != ENOENT) return make_io_error("find", directory_);
  if (exists && attributes.st_ino == inode && attributes.st_dev == pinned_device_) return {};
  return make_error(ErrorCode::kUnavailable, "{} was mounted, unmounted or replaced while the disk was open",
                    directory_.string());
}

Result<std::unique_ptr<DiskFile>> Disk::open_file(const std::string& path, FileAccess access) {
  int flags = get_open_flags(access) | O_CLOEXEC;
  if (mode_ != DiskMode::kReal) flags &= ~(O_DIRECT | O_DSYNC);
  if (are_writes_refused_ && (flags & O_ACCMODE) != O_RDONLY) return make_io_error("write", path, EROFS);
  const bool is_truncated = (flags & O_TRUNC) != 0;
  std::unique_ptr<DiskFile> file;
  TWINSTORE_TRY_IO(perform_io(IoKind::kMetadata, 0, [&]() -> Result<> {
    TWINSTORE_TRY_IO(check_pinned_directory());
    const int64_t truncated_bytes = is_truncated ? get_size_or_zero(path) : 0;
    struct stat attributes{};
    auto opened = descriptors_.open_file(path, flags, attributes);
    if (!opened) return make_io_error("open", path, opened.error().value());
    used_bytes_ -= truncated_bytes;
    file = std::make_unique<DiskFile>(*this, path, std::move(*opened), attributes.st_ino, attributes.st_size);
    return {};
  }));
  if (is_truncated) TWINSTORE_TRY_IO(unsynced_writes_.remove_file(path));
  return file;
}

Result<> Disk::access_metadata(std::string_view verb, const std::string& path,
                               absl::FunctionRef<void(std::error_code&)> operation) {
  return perform_io(IoKind::kMetadata, 0, [&]() -> Result<> {
    TWINSTORE_TRY_IO(check_pinned_directory());
    std::error_code error;
    operation(error);
    if (error) return make_io_error(verb, path, error.value());
    return {};
  });
}

Result<> Disk::remove_file(const std::string& path) {
  TWINSTORE_TRY_IO(access_metadata("remove", path, [&](std::error_code& error) {
    descriptors_.change_path(path, error, [&] { unlink_file(path, error); });
  }));
  return unsynced_writes_.remove_file(path);
}

void Disk::unlink_file(const std::string& path, std::error_code& error) {
  const bool may_be_shared = is_counted_once(path);
  const auto lock = may_be_shared ? std::unique_lock(link_mutex_) : std::unique_lock<std::mutex>();
  const int64_t size = may_be_shared && fs::hard_link_count(path, error) > 1 ? 0 : get_size_or_zero(path);
  if (fs::remove(path, error)) used_bytes_ -= size;
}

Result<> Disk::rename_file(const std::string& source, const std::string& target) {
  TWINSTORE_TRY_IO(access_metadata("rename", source, [&](std::error_code& error) {
    const int64_t replaced_bytes = get_size_or_zero(target);
    descriptors_.change_path(source, error, [&] {
      descriptors_.change_path(target, error, [&] { fs::rename(source, target, error); });
    });
    if (!error) used_bytes_ -= replaced_bytes;
  }));
  unsynced_writes_.rename_file(source, target);
  return {};
}

Result<> Disk::link_file(const std::string& source, const std::string& target) {
  return access_metadata("link", source, [&](std::error_code& error) {
    const bool may_be_shared = is_counted_once(source);
    const auto lock = may_be_shared ? std::unique_lock(link_mutex_) : std::unique_lock<std::mutex>();
    fs::create_hard_link(source, target, error);
    // Each name of another file counts, since removing either subtracts the size.
    if (!error && !may_be_shared) used_bytes_ += get_size_or_zero(target);
  });
}

Result<> Disk::punch_holes(const std::string& path, std::span<const ByteRange> ranges) {
  return open_file(path, FileAccess::kUpdate).and_then([&](const auto& file) {
    return file->punch_holes(ranges);
  });
}

Result<FileSize> Disk::measure_file(const std::string& path) {
  struct stat attributes{};
  TWINSTORE_TRY_IO(access_metadata("measure", path, [&](std::error_code& error) {
    if (::stat(path.c_str(), &attributes) != 0) error.assign(errno, std::generic_category());
  }));
  return FileSize{static_cast<uint64_t>(attributes.st_size),
                  static_cast<uint64_t>(get_used_size(path, attributes, ExactHoles::kNone)),
                  attributes.st_nlink, attributes.st_ino};
}

Result<bool> Disk::has_path(const std::string& path) {
  bool exists = false;
  TWINSTORE_TRY_IO(
      access_metadata("find", path, [&](std::error_code& error) { exists = fs::exists(path, error); }));
  return exists;
}

Result<> Disk::replace_file(const fs::path& path, std::string_view contents) {
  const std::string temporary_path = path.string() + ".tmp";
  const auto file = open_file(temporary_path, FileAccess::kCreate);
  TWINSTORE_TRY_IO(file);
  TWINSTORE_TRY_IO((*file)->append(contents));
  TWINSTORE_TRY_IO((*file)->sync());
  TWINSTORE_TRY_IO(rename_file(temporary_path, path));
  return sync_directory(path.parent_path());
}

Result<> Disk::create_directory(const fs::path& path) {
  bool is_created = false;
  TWINSTORE_TRY_IO(access_metadata("create directory", path, [&](std::error_code& error) {
    is_created = fs::create_directories(path, error);
    if (is_created) fs::permissions(path, fs::perms::owner_all, error);
  }));
  return is_created ? sync_directory(path / "..") : Result<>();
}

Result<> Disk::remove_directory(const std::string& path) {
  return access_metadata("remove", path, [&](std::error_code& error) {
    if (!fs::exists(path, error)) return;
    std::vector<std::string> files;
    for (fs::recursive_directory_iterator entry(path, error); !error && entry != end(entry);
         entry.increment(error)) {
      if (entry->is_regular_file(error)) files.push_back(entry->path());
    }
    descriptors_.change_path(path, error, [&] {
      for (size_t index = 0; !error && index < files.size(); ++index) unlink_file(files[index], error);
      if (!error) fs::remove_all(path, error);
    });
  });
}

Result<> Disk::sync_directory(const std::string& path) {
  return open_file(path, FileAccess::kDirectory).and_then([](const auto& file) { return file->sync(); });
}

Result<std::vector<std::string>> Disk::list_directory(const std::string& path) {
  std::vector<std::string> names;
  TWINSTORE_TRY_IO(access_metadata("list", path, [&](std::error_code& error) {
    names.clear();
    for (fs::directory_iterator entry(path, error), end; !error && entry != end; entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
  }));
  return names;
}

Result<uint64_t> Disk::measure_usage() {
  const Result<uint64_t> used_bytes = measure_directory(directory_);
  TWINSTORE_TRY_IO(used_bytes);
  used_bytes_ = static_cast<int64_t>(*used_bytes);
  fs::space_info space{};
  TWINSTORE_TRY_IO(access_metadata("measure", directory_,
                                   [&](std::error_code& error) { space = fs::space(directory_, error); }));
  return space.capacity;
}

Result<uint64_t> Disk::measure_directory(const std::string& path) {
  uint64_t total_bytes = 0;
  TWINSTORE_TRY_IO(access_metadata("measure", path, [&](std::error_code& error) {
    total_bytes = 0;
    if (!fs::exists(path, error)) return;
    fs::recursive_directory_iterator entry(path, fs::directory_options::skip_permission_denied, error);
    for (; !error && entry != end(entry); entry.increment(error))
      total_bytes += get_size_or_zero(entry->path(), ExactHoles::kRecentFiles);
  }));
  return total_bytes;
}

Result<uint64_t> Disk::measure_free_space() {
  uint64_t free_bytes = 0;
  TWINSTORE_TRY_IO(access_metadata("measure", directory_, [&](std::error_code& error) {
    free_bytes = fs::space(directory_, error).available;
  }));
  const uint64_t capacity = get_faults().capacity_bytes;
  return capacity == 0 ? free_bytes : std::min(free_bytes, capacity - std::min(capacity, get_used_bytes()));
}

}  // namespace twinstore
