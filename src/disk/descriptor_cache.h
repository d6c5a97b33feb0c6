#pragma once

#include <absl/functional/function_ref.h>
#include <sys/stat.h>

#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <system_error>
#include <tl/expected.hpp>

namespace twinstore {

// Bounds the descriptors of one disk, however many of its files are open. At its capacity it closes the
// descriptor that has been idle longest, and opens that file again at its next use. Thread-safe; no system
// call is made under its mutex.
class DescriptorCache {
 public:
  class File;
  // The descriptor stays open while this exists.
  using Lease = std::shared_ptr<const int>;

  explicit DescriptorCache(size_t capacity) : capacity_(capacity) {}

  // Like open(2), with access for the owner only. The file may be destroyed after the cache.
  tl::expected<std::shared_ptr<File>, std::error_code> open_file(const std::string& path, int flags,
                                                                 struct stat& attributes);
  // Fails with ESTALE if another program has deleted or replaced the file since its descriptor was closed.
  tl::expected<Lease, std::error_code> acquire_descriptor(const std::shared_ptr<File>& file);
  // Runs `change`, which deletes, renames or replaces `path`. The open files at or under `path` cannot be
  // opened again afterwards, so they keep their descriptors from now on.
  void change_path(const std::string& path, std::error_code& error, absl::FunctionRef<void()> change);
  // Closes idle descriptors until at most `max_count` are open.
  void close_idle_descriptors(size_t max_count);

 private:
  // The files share it, because a result that waits on the event loop may hold one after its disk is gone.
  struct Registry {
    std::mutex mutex;
    // By normalized path.
    std::multimap<std::string, std::weak_ptr<File>> files;
    // Those with a descriptor, the least recently used first.
    std::list<File*> open_files;
  };

  // The caller has incremented the use count of `file`.
  std::error_code open_descriptor(File& file, int flags, struct stat& attributes);
  static void release_descriptor(File& file);

  const size_t capacity_;
  const std::shared_ptr<Registry> registry_ = std::make_shared<Registry>();
  // The normalized arguments of the calls of change_path() in progress.
  std::multiset<std::string> changing_paths_;
};

}  // namespace twinstore
