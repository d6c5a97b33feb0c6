#include "disk/descriptor_cache.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <optional>
#include <utility>
#include <vector>

namespace twinstore {
namespace {

// The result ends with a slash, so it is a prefix of exactly the results for `path` and the paths under it.
std::string normalize_path(const std::string& path) {
  return (std::filesystem::path(path) / "").lexically_normal();
}

std::error_code make_system_error(int number = errno) { return {number, std::generic_category()}; }

}  // namespace

// The cache's mutex guards the members that change.
class DescriptorCache::File {
 public:
  File(DescriptorCache& parent, std::string file_path, int flags)
      : registry(parent.registry_), path(std::move(file_path)), reopen_flags(flags & ~(O_CREAT | O_TRUNC)) {}
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File() {
    std::unique_lock lock(registry->mutex);
    registry->files.erase(path_position);
    if (descriptor < 0) return;
    registry->open_files.erase(open_position);
    lock.unlock();
    ::close(descriptor);
  }

  const std::shared_ptr<Registry> registry;
  const std::string path;
  const int reopen_flags;
  // The device and the inode, once the file has been opened.
  std::optional<std::pair<dev_t, ino_t>> identity;
  int descriptor = -1;
  // The descriptor is idle while this is 0.
  size_t use_count = 1;
  decltype(Registry::files)::iterator path_position;
  decltype(Registry::open_files)::iterator open_position;
};

tl::expected<std::shared_ptr<DescriptorCache::File>, std::error_code> DescriptorCache::open_file(
    const std::string& path, int flags, struct stat& attributes) {
  const std::string key = normalize_path(path);
  auto file = std::make_shared<File>(*this, path, flags);
  {
    // Before the system call, so that no concurrent change_path() misses the file.
    const std::lock_guard lock(registry_->mutex);
    file->path_position = registry_->files.emplace(key, file);
    file->use_count += std::ranges::count_if(
        changing_paths_, [&](const std::string& prefix) { return key.starts_with(prefix); });
  }
  if (const std::error_code error = open_descriptor(*file, flags, attributes)) return tl::unexpected(error);
  release_descriptor(*file);
  return file;
}

tl::expected<DescriptorCache::Lease, std::error_code> DescriptorCache::acquire_descriptor(
    const std::shared_ptr<File>& file) {
  std::unique_lock lock(registry_->mutex);
  ++file->use_count;
  const bool is_open = file->descriptor >= 0;
  lock.unlock();
  Lease lease(&file->descriptor, [file](const int*) { release_descriptor(*file); });
  if (is_open) return lease;
  struct stat attributes{};
  const std::error_code error = open_descriptor(*file, file->reopen_flags, attributes);
  lock.lock();
  // Another thread may have opened it meanwhile.
  const bool is_reopened = file->descriptor >= 0;
  lock.unlock();
  if (is_reopened) return lease;
  return tl::unexpected(error.value() == ENOENT ? make_system_error(ESTALE) : error);
}

std::error_code DescriptorCache::open_descriptor(File& file, int flags, struct stat& attributes) {
  close_idle_descriptors(capacity_ - 1);
  int descriptor = ::open(file.path.c_str(), flags, S_IRUSR | S_IWUSR);
  // tmpfs before Linux 6.6 rejects O_DIRECT. Durability depends only on O_DSYNC.
  if (descriptor < 0 && errno == EINVAL)
    descriptor = ::open(file.path.c_str(), flags & ~O_DIRECT, S_IRUSR | S_IWUSR);
  if (descriptor < 0) return make_system_error();
  // By now the path may be deleted or name another file.
  std::error_code error = ::fstat(descriptor, &attributes) == 0 ? std::error_code() : make_system_error();
  if (!error) {
    const std::lock_guard lock(registry_->mutex);
    const std::pair identity(attributes.st_dev, attributes.st_ino);
    if (file.descriptor < 0 && file.identity.value_or(identity) == identity) {
      file.identity = identity;
      file.descriptor = descriptor;
      file.open_position = registry_->open_files.insert(registry_->open_files.end(), &file);
      return {};
    }
    error = make_system_error(ESTALE);
  }
  ::close(descriptor);
  return error;
}

void DescriptorCache::release_descriptor(File& file) {
  const std::lock_guard lock(file.registry->mutex);
  --file.use_count;
  if (file.descriptor >= 0)
    file.registry->open_files.splice(file.registry->open_files.end(), file.registry->open_files,
                                     file.open_position);
}

void DescriptorCache::change_path(const std::string& path, std::error_code& error,
                                  absl::FunctionRef<void()> change) {
  const std::string prefix = normalize_path(path);
  // Outlives the lock, which the destructor of a file takes.
  std::vector<std::pair<std::shared_ptr<File>, bool>> files;
  std::unique_lock lock(registry_->mutex);
  const auto position = changing_paths_.insert(prefix);
  for (auto item = registry_->files.lower_bound(prefix);
       item != registry_->files.end() && item->first.starts_with(prefix); ++item) {
    std::shared_ptr<File> file = item->second.lock();
    if (!file) continue;
    ++file->use_count;
    const bool is_closed = file->identity && file->descriptor < 0;
    files.emplace_back(std::move(file), is_closed);
  }
  lock.unlock();
  for (const auto& [file, is_closed] : files) {
    if (!is_closed) continue;
    const auto lease = acquire_descriptor(file);
    if (!lease && lease.error().value() != ESTALE) error = lease.error();
  }
  if (!error) change();
  lock.lock();
  changing_paths_.erase(position);
}

void DescriptorCache::close_idle_descriptors(size_t max_count) {
  std::vector<int> descriptors;
  {
    const std::lock_guard lock(registry_->mutex);
    for (auto item = registry_->open_files.begin();
         item != registry_->open_files.end() && registry_->open_files.size() > max_count;) {
      if ((*item)->use_count != 0) {
        ++item;
        continue;
      }
      descriptors.push_back(std::exchange((*item)->descriptor, -1));
      item = registry_->open_files.erase(item);
    }
  }
  for (const int descriptor : descriptors) ::close(descriptor);
}

}  // namespace twinstore
