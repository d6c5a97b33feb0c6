#include "common/files.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "common/token.h"

namespace twinstore {
namespace {

tl::unexpected<Error> make_file_error(std::string_view operation, const std::filesystem::path& path) {
  ErrorCode code = ErrorCode::kInternal;
  if (errno == ENOENT) code = ErrorCode::kNotFound;
  if (errno == EEXIST) code = ErrorCode::kAlreadyExists;
  const std::string reason = get_errno_message();
  return make_error(code, "cannot {} {}: {}", operation, path.string(), reason);
}

Result<> write_contents(int descriptor, const std::filesystem::path& path, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(descriptor, contents.data(), contents.size()));
    if (byte_count < 0) return make_file_error("write", path);
    contents.remove_prefix(byte_count);
  }
  return {};
}

Result<> write_synced_file(const std::filesystem::path& path, std::string_view contents) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC | O_NOFOLLOW, 0600);
  if (descriptor < 0) return make_file_error("create", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  if (auto written = write_contents(descriptor, path, contents); !written) return written;
  if (fsync(descriptor) != 0) return make_file_error("sync", path);
  return {};
}

Result<std::shared_ptr<void>> lock_path(const std::filesystem::path& path, int open_flags) {
  const int descriptor = open(path.c_str(), open_flags | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_file_error("open", path);
  std::shared_ptr<void> lock(nullptr, [descriptor](void*) { close(descriptor); });
  if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return lock;
  if (errno != EWOULDBLOCK) return make_file_error("lock", path);
  return make_error(ErrorCode::kAborted, "another process is using {}", path.string());
}

}  // namespace

std::string get_errno_message() { return std::generic_category().message(errno); }

Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes) {
  const int descriptor = open(path.c_str(), O_RDONLY | O_CLOEXEC);
  if (descriptor < 0) return make_file_error("open", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  return read_descriptor(descriptor, path, max_bytes);
}

Result<std::string> read_descriptor(int descriptor, const std::filesystem::path& path, size_t max_bytes) {
  std::string contents;
  if (struct stat status{}; fstat(descriptor, &status) == 0)
    contents.reserve(std::min<size_t>(status.st_size, max_bytes));
  std::array<char, 65536> buffer;
  while (contents.size() <= max_bytes) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(read(descriptor, buffer.data(), buffer.size()));
    if (byte_count < 0) return make_file_error("read", path);
    if (byte_count == 0) return contents;
    contents.append(buffer.data(), byte_count);
  }
  return make_error(ErrorCode::kInvalidArgument, "{} exceeds the limit of {} bytes", path.string(),
                    max_bytes);
}

Result<> sync_parent_directory(const std::filesystem::path& path) {
  const std::filesystem::path parent = path.has_parent_path() ? path.parent_path() : ".";
  const int descriptor = open(parent.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  if (descriptor < 0) return make_file_error("open", parent);
  const absl::Cleanup close_directory = [&] { close(descriptor); };
  if (fsync(descriptor) != 0) return make_file_error("sync", parent);
  return {};
}

Result<> write_file_atomically(const std::filesystem::path& path, std::string_view contents) {
  const std::filesystem::path temporary = path.string() + ".tmp";
  return write_synced_file(temporary, contents).and_then([&] {
    if (rename(temporary.c_str(), path.c_str()) != 0) return Result<>(make_file_error("replace", path));
    return sync_parent_directory(path);
  });
}

Result<> create_file_atomically(const std::filesystem::path& path, std::string_view contents) {
  // Another process may be creating the same file.
  const std::filesystem::path temporary = fmt::format("{}.{}.tmp", path.string(), generate_random_hex(4));
  const absl::Cleanup remove_temporary = [&] { unlink(temporary.c_str()); };
  return write_synced_file(temporary, contents).and_then([&] {
    if (link(temporary.c_str(), path.c_str()) != 0) return Result<>(make_file_error("create", path));
    return sync_parent_directory(path);
  });
}

Result<> append_lines_to_file(const std::filesystem::path& path, std::string_view lines) {
  const int descriptor = open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
  if (descriptor < 0) return make_file_error("open", path);
  const absl::Cleanup close_file = [&] { close(descriptor); };
  struct stat before{};
  if (fstat(descriptor, &before) != 0) return make_file_error("inspect", path);
  const absl::Cleanup keep_modification_time = [&] {
    const std::array<timespec, 2> times{timespec{.tv_nsec = UTIME_OMIT}, before.st_mtim};
    if (struct stat after{}; fstat(descriptor, &after) == 0 && after.st_mtime < before.st_mtime)
      futimens(descriptor, times.data());
  };
  char last_byte = '\n';
  if (before.st_size > 0) std::ifstream(path).seekg(before.st_size - 1).get(last_byte);
  return write_contents(descriptor, path, last_byte == '\n' ? "" : "\n").and_then([&] {
    return write_contents(descriptor, path, lines);
  });
}

Result<std::shared_ptr<void>> lock_directory(const std::filesystem::path& path) {
  return lock_path(path, O_RDONLY | O_DIRECTORY);
}

Result<std::shared_ptr<void>> lock_file(const std::filesystem::path& path) {
  return lock_path(path, O_RDWR | O_CREAT);
}

Result<> create_private_directory(const std::filesystem::path& path) {
  if (mkdir(path.c_str(), 0700) != 0) return make_file_error("create directory", path);
  return sync_parent_directory(path);
}

}  // namespace twinstore
