#include "tests/system_calls/system_call_hook.h"

#include <dirent.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdarg>
#include <cstdio>
#include <mutex>

namespace twinstore {
namespace {

std::atomic<bool> is_hooked = false;
std::atomic<bool> is_space_exhausted = false;
std::mutex hook_mutex;
std::string hooked_directory;
SystemCallHook::Handler hook_handler;

std::string resolve_path(const char* path) { return path; }

std::string resolve_path(int descriptor) {
  std::array<char, PATH_MAX> path{};
  const std::string link = "/proc/self/fd/" + std::to_string(descriptor);
  return readlink(link.c_str(), path.data(), path.size() - 1) < 0 ? "" : path.data();
}

std::string resolve_path(DIR* directory) { return resolve_path(dirfd(directory)); }

std::string resolve_path(int directory, const char* path) {
  return path[0] == '/' ? path : resolve_path(directory) + '/' + path;
}

// Returns true, and sets errno, if the call must fail.
bool inject_error(const char* function, auto... file) {
  if (!is_hooked) return false;
  const int previous_number = errno;
  const std::string path = resolve_path(file...);
  const std::lock_guard lock(hook_mutex);
  const int number = hook_handler && path.starts_with(hooked_directory) ? hook_handler(function, path) : 0;
  errno = number != 0 ? number : previous_number;
  return number != 0;
}

}  // namespace

SystemCallHook::SystemCallHook(const std::string& directory, Handler handler) {
  const std::lock_guard lock(hook_mutex);
  hooked_directory = directory;
  hook_handler = std::move(handler);
  is_hooked = true;
}

SystemCallHook::~SystemCallHook() {
  const std::lock_guard lock(hook_mutex);
  is_hooked = is_space_exhausted = false;
  hook_handler = nullptr;
}

void SystemCallHook::exhaust_free_space() { is_space_exhausted = true; }

}  // namespace twinstore

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name,bugprone-macro-parentheses,cert-dcl50-cpp,modernize-avoid-variadic-functions)
#define EXPAND_ARGUMENTS(...) __VA_ARGS__
#define FORWARD_CALL(function, failure, file, ...)                                                 \
  static const auto original = reinterpret_cast<decltype(&function)>(dlsym(RTLD_NEXT, #function)); \
  return twinstore::inject_error(#function, EXPAND_ARGUMENTS file) ? failure : original(__VA_ARGS__)
#define READ_MODE()                                                           \
  va_list arguments;                                                          \
  va_start(arguments, flags);                                                 \
  const mode_t mode = (flags & O_CREAT) != 0 ? va_arg(arguments, mode_t) : 0; \
  va_end(arguments)

extern "C" {

int open(const char* path, int flags, ...) {
  READ_MODE();
  FORWARD_CALL(open, -1, (path), path, flags, mode);
}
int openat(int directory, const char* path, int flags, ...) {
  READ_MODE();
  FORWARD_CALL(openat, -1, (directory, path), directory, path, flags, mode);
}
DIR* opendir(const char* path) { FORWARD_CALL(opendir, nullptr, (path), path); }
dirent* readdir(DIR* directory) { FORWARD_CALL(readdir, nullptr, (directory), directory); }
int access(const char* path, int mode) noexcept { FORWARD_CALL(access, -1, (path), path, mode); }
int stat(const char* path, struct stat* result) noexcept { FORWARD_CALL(stat, -1, (path), path, result); }
int lstat(const char* path, struct stat* result) noexcept { FORWARD_CALL(lstat, -1, (path), path, result); }
int fstat(int file, struct stat* result) noexcept { FORWARD_CALL(fstat, -1, (file), file, result); }
int statvfs(const char* path, struct statvfs* result) noexcept {
  const int code = [&] { FORWARD_CALL(statvfs, -1, (path), path, result); }();
  if (twinstore::is_space_exhausted) result->f_bavail = result->f_bfree = 0;
  return code;
}
int mkdir(const char* path, mode_t mode) noexcept { FORWARD_CALL(mkdir, -1, (path), path, mode); }
int rename(const char* path, const char* target) noexcept { FORWARD_CALL(rename, -1, (path), path, target); }
int link(const char* path, const char* target) noexcept { FORWARD_CALL(link, -1, (path), path, target); }
int remove(const char* path) noexcept { FORWARD_CALL(remove, -1, (path), path); }
int unlinkat(int directory, const char* path, int flags) noexcept {
  FORWARD_CALL(unlinkat, -1, (directory, path), directory, path, flags);
}
int flock(int file, int operation) noexcept { FORWARD_CALL(flock, -1, (file), file, operation); }
ssize_t pread(int file, void* data, size_t size, off_t offset) {
  FORWARD_CALL(pread, -1, (file), file, data, size, offset);
}
ssize_t pwrite(int file, const void* data, size_t size, off_t offset) {
  FORWARD_CALL(pwrite, -1, (file), file, data, size, offset);
}
int fsync(int file) { FORWARD_CALL(fsync, -1, (file), file); }
int sync_file_range(int file, off64_t offset, off64_t size, unsigned flags) {
  FORWARD_CALL(sync_file_range, -1, (file), file, offset, size, flags);
}
int ftruncate(int file, off_t size) noexcept { FORWARD_CALL(ftruncate, -1, (file), file, size); }
int fallocate(int file, int mode, off_t offset, off_t size) {
  FORWARD_CALL(fallocate, -1, (file), file, mode, offset, size);
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name,bugprone-macro-parentheses,cert-dcl50-cpp,modernize-avoid-variadic-functions)
