#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <mutex>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "disk/descriptor_cache.h"
#include "disk/io_scheduler.h"
#include "disk/unsynced_writes.h"

// Returns the error of a Result, if it has one.
#define TWINSTORE_TRY_IO(expression)                                  \
  do {                                                                \
    if (const auto& io_result = (expression); !io_result) {           \
      return ::tl::unexpected<::twinstore::Error>(io_result.error()); \
    }                                                                 \
  } while (false)

namespace twinstore {

// The direct modes bypass the page cache, and need addresses, offsets and sizes aligned to kBlockBytes.
enum class FileAccess : uint8_t {
  kRead,
  kReadDirect,
  // Creates or truncates the file, for append().
  kCreate,
  kCreateDirect,
  // An existing file, for append().
  kUpdate,
  // An existing file, for read() and write_synced().
  kUpdateDirect,
  kDirectory,
};

// Only files with this extension may have holes, and the blob files of disk format 2.
// The hard links of such a file, or of a table, together count as one file in the used bytes.
inline constexpr std::string_view kSparseFileExtension = ".values";

struct ByteRange {
  uint64_t offset = 0;
  uint64_t size = 0;
};

struct FileSize {
  uint64_t logical_bytes = 0;
  // Without the holes, as estimate_hole_bytes() has them.
  uint64_t used_bytes = 0;
  uint64_t link_count = 0;
  uint64_t inode = 0;
};

// Half of the usual soft limit on open files.
inline constexpr size_t kDefaultDescriptorCount = 512;

class Disk;

// An open file, which must not outlive its Disk. Only read() is thread-safe. It is sure to occupy a
// descriptor only while it has unsynced writes or a lock; see DescriptorCache.
class DiskFile {
 public:
  DiskFile(Disk& disk, std::string path, std::shared_ptr<DescriptorCache::File> file, uint64_t inode,
           uint64_t size);
  DiskFile(const DiskFile&) = delete;
  DiskFile& operator=(const DiskFile&) = delete;

  // Returns the number of bytes read, which is short only at the end of the file.
  //
  // A block is unreadable if its reads fail repeatedly while other files of the disk are readable. That is
  // kDataLoss, unless `unreadable_count` is given: the block then reads as zeros, and increments the count.
  Result<size_t> read(uint64_t offset, std::span<char> buffer, size_t* unreadable_count = nullptr) const;
  // Like read() of whole blocks up to get_size(), but fails with kUnavailable unless two reads agree. A block
  // is also unreadable if each of many reads returns other bytes, while another file of the disk keeps
  // returning the same.
  Result<size_t> read_twice(uint64_t offset, std::span<char> buffer,
                            size_t* unreadable_count = nullptr) const;
  Result<> append(std::string_view data);
  // Waits until the device has the range, so that little background data is queued ahead of a log write.
  // The range is not durable yet.
  Result<> write_back(uint64_t offset, uint64_t size);
  // Drops a range that the device has from the page cache.
  void evict_pages(uint64_t offset, uint64_t size) const;
  Result<> sync();
  // The data is durable on return.
  Result<> write_synced(uint64_t offset, std::string_view data);
  // Excludes other processes until the file is closed; fails if one holds the lock.
  Result<> lock_exclusively();

  Result<> truncate(uint64_t size);
  // Frees the blocks of `ranges`, which then read as zeros. Does nothing if the file system cannot.
  Result<> punch_holes(std::span<const ByteRange> ranges);

  [[nodiscard]] const std::string& get_path() const { return path_; }
  // The size when the file was opened, plus this object's writes.
  [[nodiscard]] uint64_t get_size() const { return size_; }

 private:
  // These fail with kDataLoss on a medium error. Only read_block() confirms it.
  Result<size_t> read_once(uint64_t offset, std::span<char> buffer) const;
  Result<size_t> read_block(uint64_t offset, std::span<char> buffer) const;
  // For a block of which two reads differ: kDataLoss if it is unreadable, and otherwise kUnavailable.
  [[nodiscard]] Error classify_unstable_block(uint64_t offset) const;
  // The first block of some other file, as the device returns it.
  Result<std::string> read_other_file() const;
  Result<> write(IoKind kind, uint64_t offset, std::string_view data);
  Result<DescriptorCache::Lease> acquire_descriptor() const;
  // Schedules `operation`, and passes it the file's descriptor.
  Result<> perform_io(IoKind kind, size_t byte_count,
                      absl::FunctionRef<Result<>(const DescriptorCache::Lease&)> operation) const;

  Disk& disk_;
  std::string path_;
  std::shared_ptr<DescriptorCache::File> file_;
  // From a change until its sync, because Linux may not report a write error to a later descriptor.
  DescriptorCache::Lease write_lease_;
  DescriptorCache::Lease lock_lease_;
  uint64_t inode_;
  uint64_t size_ = 0;
  // Linux reports a write error once, so a later fsync() would succeed.
  Result<> write_back_result_;
};

// The path to one disk's files: every operation is scheduled, and subject to injected faults. All
// methods are thread-safe, and all but the getters and set_faults() block. A missing file is kNotFound.
class Disk {
 public:
  // `descriptor_count` is the capacity of its DescriptorCache.
  Disk(std::filesystem::path directory, DiskMode mode, bool enable_fault_injection,
       size_t descriptor_count = kDefaultDescriptorCount);

  // Creates the disk's directory if it is missing. Until the next call, an operation on a path fails once
  // the directory's path leads elsewhere, as after a mount or an unmount.
  Result<> pin_directory();

  Result<std::unique_ptr<DiskFile>> open_file(const std::string& path, FileAccess access);
  Result<> remove_file(const std::string& path);
  Result<> rename_file(const std::string& source, const std::string& target);
  Result<> link_file(const std::string& source, const std::string& target);
  Result<> punch_holes(const std::string& path, std::span<const ByteRange> ranges);
  Result<FileSize> measure_file(const std::string& path);
  Result<bool> has_path(const std::string& path);
  // Atomic, and durable on return.
  Result<> replace_file(const std::filesystem::path& path, std::string_view contents);

  // Creates the directory durably, with access for the owner only, unless it exists.
  Result<> create_directory(const std::filesystem::path& path);
  Result<> remove_directory(const std::string& path);
  Result<> sync_directory(const std::string& path);
  Result<std::vector<std::string>> list_directory(const std::string& path);
  // Recounts get_used_bytes(), and returns the size of the file system.
  Result<uint64_t> measure_usage();
  // The total size of the files under `path`, which may be missing.
  Result<uint64_t> measure_directory(const std::string& path);
  Result<uint64_t> measure_free_space();

  [[nodiscard]] const std::filesystem::path& get_directory() const { return directory_; }
  [[nodiscard]] uint64_t get_used_bytes() const { return std::max<int64_t>(0, used_bytes_); }
  [[nodiscard]] size_t get_queue_length() const { return scheduler_.get_queue_length(); }
  [[nodiscard]] Duration get_io_stall() const { return scheduler_.get_stall(); }
  [[nodiscard]] DiskFaults get_faults() const { return scheduler_.get_faults(); }
  void set_faults(const DiskFaults& faults) { scheduler_.set_faults(faults); }
  // Afterwards no file can be opened for writing.
  void refuse_writes() { are_writes_refused_ = true; }
  // Afterwards every operation fails.
  void discard_unsynced_writes() { unsynced_writes_.discard(scheduler_); }

 private:
  friend class DiskFile;

  // Schedules `operation`, and repeats it while the process or the system has no free descriptor.
  Result<> perform_io(IoKind kind, size_t byte_count, absl::FunctionRef<Result<>()> operation);
  Result<> check_pinned_directory() const;
  void unlink_file(const std::string& path, std::error_code& error);
  Result<> access_metadata(std::string_view verb, const std::string& path,
                           absl::FunctionRef<void(std::error_code&)> operation);

  const std::filesystem::path directory_;
  const DiskMode mode_;
  const bool enable_fault_injection_;
  IoScheduler scheduler_;
  DescriptorCache descriptors_;
  UnsyncedWrites unsynced_writes_;
  std::atomic<bool> are_writes_refused_ = false;
  std::atomic<int64_t> used_bytes_ = 0;
  // Held while the number of links to such a file changes.
  std::mutex link_mutex_;
  // The inode is 0 while no directory is pinned.
  std::atomic<uint64_t> pinned_device_ = 0;
  std::atomic<uint64_t> pinned_inode_ = 0;
};

}  // namespace twinstore
