#include "disk/rocksdb_env.h"

#include <rocksdb/env.h>
#include <rocksdb/file_system.h>
#include <rocksdb/perf_level.h>

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "disk/aligned_buffer.h"
#include "disk/direct_appender.h"
#include "disk/table_properties_verifier.h"

// RocksDB is not instrumented, so ThreadSanitizer sees its memcpy() calls but not the atomics that order
// them. NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __tsan_default_options() { return "ignore_interceptors_accesses=1"; }

namespace twinstore {
namespace {

using rocksdb::FileOptions;
using rocksdb::IODebugContext;
using rocksdb::IOOptions;
using rocksdb::IOStatus;
using rocksdb::Slice;

constexpr std::string_view kDiskErrorPrefix = "disk operation failed";

// Usually holds a table's footer, properties and top-level index.
constexpr uint64_t kTableTailBytes = uint64_t{64} << 10;

struct CachedRead {
  uint64_t offset = 0;
  std::string bytes;
};

thread_local bool are_reads_refused = false;
// By path. See ScopedReadCache.
thread_local std::map<std::string, std::vector<CachedRead>> cached_reads;
thread_local int read_cache_count = 0;
thread_local ScopedWriteGate::Admit admit_write;

// A full disk is a plain I/O error, so that RocksDB does not try to resume by itself.
template <typename T>
IOStatus convert_result(const Result<T>& result) {
  if (result) return IOStatus::OK();
  if (result.error().code == ErrorCode::kNotFound) return IOStatus::PathNotFound(result.error().message);
  if (result.error().code == ErrorCode::kDataLoss) return IOStatus::Corruption(result.error().message);
  return IOStatus::IOError(kDiskErrorPrefix, result.error().message);
}

bool is_manifest(const std::string& path) {
  return std::filesystem::path(path).filename().string().starts_with("MANIFEST-");
}

std::string get_parent_directory(const std::string& path) {
  return std::filesystem::path(path).parent_path();
}

// Thread-safe.
class DirectorySet {
 public:
  // Returns false if the set has it already.
  bool add_directory(const std::string& directory) {
    const std::lock_guard lock(mutex_);
    return directories_.insert(directory).second;
  }
  [[nodiscard]] bool has_directory(const std::string& directory) const {
    const std::lock_guard lock(mutex_);
    return directories_.contains(directory);
  }
  void remove_directory(const std::string& directory) {
    const std::lock_guard lock(mutex_);
    directories_.erase(directory);
  }

 private:
  mutable std::mutex mutex_;
  std::set<std::string> directories_;
};

// The databases in which a change of MANIFEST or CURRENT has failed. The next open may still find that
// change, but RocksDB 7.8 deletes the tables that a failed ingestion or compaction adds.
class FailedDirectories : public DirectorySet {
 public:
  // Adds `directory` if `result` is an error.
  IOStatus record_result(const std::string& directory, const Result<>& result) {
    if (!result) add_directory(directory);
    return convert_result(result);
  }
};

IOStatus read_slice(const DiskFile& file, uint64_t offset, std::span<char> buffer, Slice* slice) {
  const Result<size_t> size = file.read(offset, buffer);
  *slice = Slice(buffer.data(), size.value_or(0));
  return convert_result(size);
}

class SequentialFile final : public rocksdb::FSSequentialFile {
 public:
  explicit SequentialFile(std::unique_ptr<DiskFile> file) : file_(std::move(file)) {}

  IOStatus Read(size_t size, const IOOptions&, Slice* result, char* scratch, IODebugContext*) override {
    IOStatus status = read_slice(*file_, offset_, {scratch, size}, result);
    offset_ += result->size();
    return status;
  }
  IOStatus Skip(uint64_t size) override {
    offset_ += size;
    return IOStatus::OK();
  }

 private:
  std::unique_ptr<DiskFile> file_;
  uint64_t offset_ = 0;
};

// RocksDB takes a wrong record length or type for the end of a MANIFEST, before it checks the checksum. It
// then ignores the remaining records, and deletes their tables. Two reads of the file must therefore agree.
class ManifestFile final : public rocksdb::FSSequentialFile {
 public:
  explicit ManifestFile(std::unique_ptr<DiskFile> file) : file_(std::move(file)) {}

  IOStatus Read(size_t size, const IOOptions&, Slice* result, char* scratch, IODebugContext*) override {
    *result = Slice();
    if (!contents_) {
      if (IOStatus status = load_contents(); !status.ok()) return status;
    }
    *result = Slice(scratch, contents_->copy(scratch, size, std::min(offset_, contents_->size())));
    offset_ += result->size();
    return IOStatus::OK();
  }
  IOStatus Skip(uint64_t size) override {
    offset_ += size;
    return IOStatus::OK();
  }

 private:
  IOStatus load_contents() {
    const AlignedBuffer buffer(file_->get_size());
    const Result<size_t> size = file_->read_twice(0, buffer.get_span());
    if (size) contents_.emplace(buffer.data(), *size);
    return convert_result(size);
  }

  std::unique_ptr<DiskFile> file_;
  std::optional<std::string> contents_;
  size_t offset_ = 0;
};

// RocksDB 7.8 fails an assertion if IDENTITY is corrupt, but replaces an empty one. No data depends on it.
class IdentityFile final : public rocksdb::FSSequentialFileOwnerWrapper {
 public:
  explicit IdentityFile(std::unique_ptr<DiskFile> file)
      : FSSequentialFileOwnerWrapper(std::make_unique<SequentialFile>(std::move(file))) {}

  IOStatus Read(size_t size, const IOOptions& options, Slice* result, char* scratch,
                IODebugContext* context) override {
    const IOStatus status = target()->Read(size, options, result, scratch, context);
    return status.IsCorruption() ? IOStatus::OK() : status;
  }
};

class RandomAccessFile final : public rocksdb::FSRandomAccessFile {
 public:
  explicit RandomAccessFile(std::unique_ptr<DiskFile> file) : file_(std::move(file)) {
    if (file_->get_path().ends_with(".sst")) properties_verifier_.emplace(file_->get_size());
  }

  IOStatus Read(uint64_t offset, size_t size, const IOOptions&, Slice* result, char* scratch,
                IODebugContext*) const override {
    if (are_reads_refused) return IOStatus::Busy();
    IOStatus status = read_through_cache(offset, size, result, scratch);
    if (!status.ok() || !properties_verifier_) return status;
    const Result<> verified = properties_verifier_->verify_read(offset, result->ToStringView());
    if (verified) return status;
    *result = {};
    return IOStatus::Corruption(file_->get_path(), verified.error().message);
  }

 private:
  IOStatus read_through_cache(uint64_t offset, size_t size, Slice* result, char* scratch) const {
    const uint64_t file_size = file_->get_size();
    if (read_cache_count == 0 || offset >= file_size) return read_uncached(offset, size, result, scratch);
    const uint64_t end = std::min(offset + size, file_size);
    std::vector<CachedRead>& reads = cached_reads[file_->get_path()];
    auto read = std::ranges::find_if(reads, [&](const CachedRead& cached) {
      return cached.offset <= offset && end <= cached.offset + cached.bytes.size();
    });
    if (read == reads.end()) {
      const uint64_t start =
          end == file_size ? std::min(offset, end - std::min(end, kTableTailBytes)) : offset;
      std::string bytes(end - start, '\0');
      if (IOStatus status = read_uncached(start, bytes.size(), result, bytes.data()); !status.ok()) {
        *result = {};
        return status;
      }
      read = reads.insert(reads.end(), {start, std::move(bytes)});
    }
    *result = Slice(scratch, read->bytes.copy(scratch, end - offset, offset - read->offset));
    return IOStatus::OK();
  }

  IOStatus read_uncached(uint64_t offset, size_t size, Slice* result, char* scratch) const {
    IOStatus status = read_slice(*file_, offset, {scratch, size}, result);
    // After a short read within a table, the readahead of RocksDB 7.8 fails an assertion.
    if (status.ok() && result->size() < size && offset + result->size() < file_->get_size()) {
      *result = {};
      return IOStatus::Corruption(
          fmt::format("a file of {} bytes was truncated while open", file_->get_size()));
    }
    return status;
  }

  std::unique_ptr<DiskFile> file_;
  mutable std::optional<TablePropertiesVerifier> properties_verifier_;
};

class WritableFile final : public rocksdb::FSWritableFile {
 public:
  WritableFile(std::unique_ptr<DiskFile> file, FailedDirectories& failures)
      : file_(std::move(file)), failures_(failures) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    Result<> result;
    const auto write = [&] { result = file_->append(data.ToStringView()); };
    // A MANIFEST's record must not be torn.
    if (!admit_write || is_manifest(file_->get_path()) || file_->get_path().ends_with(".dbtmp")) {
      write();
    } else if (!admit_write(data.size(), write)) {
      return rocksdb::status_to_io_status(rocksdb::Status::ShutdownInProgress());
    }
    return record_result(result);
  }
  IOStatus RangeSync(uint64_t offset, uint64_t size, const IOOptions&, IODebugContext*) override {
    return record_result(file_->write_back(offset, size));
  }
  IOStatus Sync(const IOOptions&, IODebugContext*) override { return record_result(file_->sync()); }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return file_->get_size(); }

 private:
  IOStatus record_result(const Result<>& result) {
    if (result || !is_manifest(file_->get_path())) return convert_result(result);
    return failures_.record_result(get_parent_directory(file_->get_path()), result);
  }

  std::unique_ptr<DiskFile> file_;
  FailedDirectories& failures_;
};

// It is synced once, at its end.
class DirectWritableFile final : public rocksdb::FSWritableFile {
 public:
  explicit DirectWritableFile(std::unique_ptr<DiskFile> file) : file_(std::move(file)) {}

  using FSWritableFile::Append;
  IOStatus Append(const Slice& data, const IOOptions&, IODebugContext*) override {
    return convert_result(appender_.append(data.ToStringView()));
  }
  IOStatus Sync(const IOOptions&, IODebugContext*) override {
    return convert_result(appender_.finish().and_then([this] { return file_->sync(); }));
  }
  IOStatus Flush(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }
  uint64_t GetFileSize(const IOOptions&, IODebugContext*) override { return appender_.get_size(); }

 private:
  std::unique_ptr<DiskFile> file_;
  DirectAppender appender_{*file_};
};

class Directory final : public rocksdb::FSDirectory {
 public:
  Directory(std::unique_ptr<DiskFile> file, FailedDirectories& failures)
      : file_(std::move(file)), failures_(failures) {}

  IOStatus Fsync(const IOOptions&, IODebugContext*) override {
    return failures_.record_result(file_->get_path(), file_->sync());
  }
  IOStatus Close(const IOOptions&, IODebugContext*) override { return IOStatus::OK(); }

 private:
  std::unique_ptr<DiskFile> file_;
  FailedDirectories& failures_;
};

// Excludes other users of a database in this process. The lock of the disk's directory excludes other
// processes. RocksDB's own lock would open a file while it holds a mutex that all disks share.
struct DatabaseLock final : rocksdb::FileLock {
  explicit DatabaseLock(std::string database_directory) : directory(std::move(database_directory)) {}

  static DirectorySet& get_locked_directories() {
    // A thread of a hung disk may outlive main().
    static auto* const directories = new DirectorySet;
    return *directories;
  }

  const std::string directory;
};

// It wraps no other file system, so a call that it does not implement is refused, and cannot bypass `disk`.
class DiskFileSystem final : public rocksdb::FileSystem {
 public:
  explicit DiskFileSystem(Disk& disk) : disk_(disk) {}

  [[nodiscard]] const char* Name() const override { return "TwinstoreFileSystem"; }

  IOStatus NewSequentialFile(const std::string& path, const FileOptions&,
                             std::unique_ptr<rocksdb::FSSequentialFile>* file, IODebugContext*) override {
    if (path.ends_with("/IDENTITY")) return open_file<IdentityFile>(path, FileAccess::kRead, *file);
    if (is_manifest(path) || path.ends_with("/CURRENT"))
      return open_file<ManifestFile>(path, FileAccess::kReadDirect, *file);
    return open_file<SequentialFile>(path, FileAccess::kRead, *file);
  }
  IOStatus NewRandomAccessFile(const std::string& path, const FileOptions&,
                               std::unique_ptr<rocksdb::FSRandomAccessFile>* file, IODebugContext*) override {
    return open_file<RandomAccessFile>(path, FileAccess::kRead, *file);
  }
  IOStatus NewWritableFile(const std::string& path, const FileOptions& options,
                           std::unique_ptr<rocksdb::FSWritableFile>* file, IODebugContext*) override {
    // RocksDB goes on without this file, which would cost two syncs at each open and change of an option.
    if (path.find("/OPTIONS-") != std::string::npos) return IOStatus::NotSupported();
    if (options.use_direct_writes)
      return open_file<DirectWritableFile>(path, FileAccess::kCreateDirect, *file);
    return open_file<WritableFile>(path, FileAccess::kCreate, *file, failures_);
  }
  IOStatus NewDirectory(const std::string& path, const IOOptions&,
                        std::unique_ptr<rocksdb::FSDirectory>* directory, IODebugContext*) override {
    return open_file<Directory>(path, FileAccess::kDirectory, *directory, failures_);
  }
  // Opening a database for writes begins with this, and then reads the MANIFEST again.
  IOStatus LockFile(const std::string& path, const IOOptions&, rocksdb::FileLock** lock,
                    IODebugContext*) override {
    const std::string directory = get_parent_directory(path);
    *lock = nullptr;
    if (!DatabaseLock::get_locked_directories().add_directory(directory))
      return IOStatus::IOError(directory, "is already open");
    *lock = new DatabaseLock(directory);
    failures_.remove_directory(directory);
    return IOStatus::OK();
  }
  IOStatus UnlockFile(rocksdb::FileLock* lock, const IOOptions&, IODebugContext*) override {
    const std::unique_ptr<DatabaseLock> owned_lock(static_cast<DatabaseLock*>(lock));
    DatabaseLock::get_locked_directories().remove_directory(owned_lock->directory);
    return IOStatus::OK();
  }
  // RocksDB 7.8 fails an assertion unless an error of this call is NotFound or an IOError.
  IOStatus FileExists(const std::string& path, const IOOptions&, IODebugContext*) override {
    const Result<bool> exists = disk_.has_path(path);
    return exists && !*exists ? IOStatus::NotFound() : convert_result(exists);
  }
  IOStatus GetChildren(const std::string& path, const IOOptions&, std::vector<std::string>* names,
                       IODebugContext*) override {
    const auto listed = disk_.list_directory(path);
    *names = listed.value_or(std::vector<std::string>());
    const IOStatus status = convert_result(listed);
    return status.IsPathNotFound() ? IOStatus::NotFound() : status;
  }
  IOStatus GetFileSize(const std::string& path, const IOOptions&, uint64_t* size, IODebugContext*) override {
    const Result<FileSize> measured = disk_.measure_file(path);
    *size = measured.value_or(FileSize{}).logical_bytes;
    return convert_result(measured);
  }
  IOStatus CreateDirIfMissing(const std::string& path, const IOOptions&, IODebugContext*) override {
    return convert_result(disk_.create_directory(path));
  }
  IOStatus GetAbsolutePath(const std::string& path, const IOOptions&, std::string* absolute_path,
                           IODebugContext*) override {
    std::error_code error;
    *absolute_path = std::filesystem::absolute(path, error);
    return error ? IOStatus::IOError(path, error.message()) : IOStatus::OK();
  }
  IOStatus DeleteFile(const std::string& path, const IOOptions&, IODebugContext*) override {
    if (failures_.has_directory(get_parent_directory(path)))
      return IOStatus::IOError(path, "is kept until the next open, because a MANIFEST may list it");
    return convert_result(disk_.remove_file(path));
  }
  // RocksDB uses it only to move an ingested table, and does not read `source` afterwards. With two names,
  // the table would count twice as used space.
  IOStatus LinkFile(const std::string& source, const std::string& target, const IOOptions&,
                    IODebugContext*) override {
    if (auto reads = cached_reads.extract(source)) cached_reads[target] = std::move(reads.mapped());
    return convert_result(disk_.rename_file(source, target));
  }
  // RocksDB uses it only to sync an ingested table, which its writer has synced.
  IOStatus ReopenWritableFile(const std::string&, const FileOptions&,
                              std::unique_ptr<rocksdb::FSWritableFile>*, IODebugContext*) override {
    return IOStatus::NotSupported();
  }
  IOStatus RenameFile(const std::string& source, const std::string& target, const IOOptions&,
                      IODebugContext*) override {
    return failures_.record_result(get_parent_directory(target), disk_.rename_file(source, target));
  }

  // RocksDB uses these only for features that are off, or goes on without their answer.
  IOStatus CreateDir(const std::string&, const IOOptions&, IODebugContext*) override {
    return IOStatus::NotSupported();
  }
  IOStatus DeleteDir(const std::string&, const IOOptions&, IODebugContext*) override {
    return IOStatus::NotSupported();
  }
  IOStatus IsDirectory(const std::string&, const IOOptions&, bool*, IODebugContext*) override {
    return IOStatus::NotSupported();
  }
  IOStatus GetFileModificationTime(const std::string&, const IOOptions&, uint64_t*,
                                   IODebugContext*) override {
    return IOStatus::NotSupported();
  }
  IOStatus GetTestDirectory(const IOOptions&, std::string*, IODebugContext*) override {
    return IOStatus::NotSupported();
  }

 private:
  template <typename Adapter, typename Interface>
  IOStatus open_file(const std::string& path, FileAccess access, std::unique_ptr<Interface>& adapter,
                     auto&... arguments) {
    auto file = disk_.open_file(path, access);
    if (file) adapter = std::make_unique<Adapter>(std::move(*file), arguments...);
    return convert_result(file);
  }

  Disk& disk_;
  FailedDirectories failures_;
};

class DiskEnv final : public rocksdb::EnvWrapper {
 public:
  DiskEnv(Disk& disk, const std::shared_ptr<ThreadPool>& pool)
      : EnvWrapper(rocksdb::NewCompositeEnv(std::make_shared<DiskFileSystem>(disk))), queue_(pool, 1) {
    // RocksDB reads this member, which EnvWrapper leaves pointing at an adapter of the wrapper itself.
    file_system_ = target()->GetFileSystem();
  }
  ~DiskEnv() override { queue_.wait_until_idle(); }

  [[nodiscard]] const char* Name() const override { return "TwinstoreEnv"; }

  void Schedule(void (*function)(void*), void* argument, Priority, void*, void (*)(void*)) override {
    queue_.submit(WorkClass::kBatch, [=] { function(argument); });
  }
  // Jobs are never cancelled: one that starts during shutdown returns at once.
  int UnSchedule(void*, Priority) override { return 0; }
  int GetBackgroundThreads(Priority priority) override { return priority == BOTTOM ? 0 : 1; }
  void IncBackgroundThreadsIfNeeded(int, Priority) override {}

 private:
  WorkQueue queue_;
};

}  // namespace

ScopedReadCache::ScopedReadCache() { ++read_cache_count; }

ScopedReadCache::~ScopedReadCache() {
  if (--read_cache_count == 0) cached_reads.clear();
}

ScopedReadRefusal::ScopedReadRefusal() { are_reads_refused = true; }

ScopedReadRefusal::~ScopedReadRefusal() { are_reads_refused = false; }

bool has_disk_error(const rocksdb::Status& status) {
  return status.ToString().find(kDiskErrorPrefix) != std::string::npos;
}

void disable_perf_counters() { rocksdb::SetPerfLevel(rocksdb::kDisable); }

ScopedWriteGate::ScopedWriteGate(Admit admit) { admit_write = std::move(admit); }

ScopedWriteGate::~ScopedWriteGate() { admit_write = nullptr; }

std::unique_ptr<rocksdb::Env> create_rocksdb_env(Disk& disk, const std::shared_ptr<ThreadPool>& pool) {
  return std::make_unique<DiskEnv>(disk, pool);
}

}  // namespace twinstore
