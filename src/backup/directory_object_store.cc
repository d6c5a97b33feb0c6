#include <absl/strings/str_replace.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "backup/object_store.h"
#include "common/files.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

Result<> ensure_directory(const fs::path& path) {
  const Result<> created = create_private_directory(path);
  return created || created.error().code == ErrorCode::kAlreadyExists ? Result<>() : created;
}

// Removes `directory` unless it has an object. A killed writer may have left temporary files there.
void remove_unused_directory(const fs::path& directory) {
  std::vector<fs::path> temporary_files;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->path().extension() != ".tmp") return;
    temporary_files.push_back(entry->path());
  }
  if (error) return;
  for (const fs::path& path : temporary_files) unlink(path.c_str());
  rmdir(directory.c_str());
}

class DirectoryObjectStore final : public ObjectStore {
 public:
  explicit DirectoryObjectStore(const fs::path& location) : location_(location), root_(location) {}
  // Owns `descriptor`, which is of the directory.
  DirectoryObjectStore(fs::path location, int descriptor)
      : location_(std::move(location)),
        root_(fmt::format("/proc/self/fd/{}", descriptor)),
        descriptor_(descriptor) {}
  DirectoryObjectStore(const DirectoryObjectStore&) = delete;
  DirectoryObjectStore& operator=(const DirectoryObjectStore&) = delete;
  ~DirectoryObjectStore() override {
    if (descriptor_ >= 0) close(descriptor_);
  }

  [[nodiscard]] std::string get_address() const override {
    std::error_code error;
    return (fs::absolute(location_, error) / "").lexically_normal();
  }

  [[nodiscard]] Result<std::string> read_instance_id() const override {
    struct statx status{};
    if (statx(AT_FDCWD, root_.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0)
      return make_error(ErrorCode::kUnavailable, "cannot stat {}: {}", location_.string(),
                        get_errno_message());
    if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
    // A copy of the block device differs only in the machine id. A container may have none.
    return fmt::format("{} {}.{} {}", status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec,
                       read_file("/etc/machine-id").value_or(""));
  }

  Result<> create_location() override {
    return ensure_directory(location_).map([&] {
      // Another user's directory, or one on a file system without modes, stays as it is. The files are
      // private too.
      std::error_code error;
      fs::permissions(location_, fs::perms::owner_all, error);
    });
  }

  Result<std::unique_ptr<ObjectStore>> pin_location() override {
    const int descriptor = open(root_.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor >= 0) return std::make_unique<DirectoryObjectStore>(location_, descriptor);
    return make_error(ErrorCode::kUnavailable, "cannot open {}: {}", location_.string(), get_errno_message());
  }

  Result<std::vector<std::string>> list_names(const std::string& prefix,
                                              const std::string& start_after) override {
    std::vector<std::string> names;
    std::error_code error;
    const size_t root_length = (root_ / "").native().size();
    for (fs::recursive_directory_iterator entry(root_, error); !error && entry != end(entry);
         entry.increment(error)) {
      std::string name = entry->path().native().substr(root_length);
      if (name.starts_with(prefix) && name > start_after) {
        names.push_back(std::move(name));
      } else if (!prefix.starts_with(name) && !start_after.starts_with(name)) {
        entry.disable_recursion_pending();
      }
    }
    if (!error) return names;
    return make_error(ErrorCode::kInternal, "cannot list {}: {}", location_.string(), error.message());
  }

  Result<std::vector<std::string>> sample_names() override {
    std::error_code error;
    for (fs::directory_iterator entry(root_, error); !error && entry != end(entry); entry.increment(error)) {
      const std::string name = entry->path().filename();
      if (name != "lost+found" && !(name.starts_with("catalog.") && name.ends_with(".tmp")))
        return std::vector{name};
    }
    if (!error || error == std::errc::no_such_file_or_directory) return {};
    return make_error(ErrorCode::kInternal, "cannot list {}: {}", location_.string(), error.message());
  }

  Result<std::string> read_object(const std::string& name) override {
    return translate_error(read_file(root_ / name, kMaxObjectBytes));
  }

  Result<> create_object(const std::string& name, std::string_view bytes) override {
    return translate_error(
        create_parents(name).and_then([&] { return create_file_atomically(root_ / name, bytes); }));
  }

  Result<> replace_object(const std::string& name, std::string_view expected_bytes,
                          std::string_view bytes) override {
    const Result<std::shared_ptr<void>> lock = translate_error(lock_directory(root_));
    if (!lock) return tl::unexpected(lock.error());
    return read_object(name).and_then([&](const std::string& stored_bytes) -> Result<> {
      if (stored_bytes == expected_bytes) return translate_error(write_file_atomically(root_ / name, bytes));
      return make_error(ErrorCode::kAborted, "{} has changed since it was read", (location_ / name).string());
    });
  }

  Result<> remove_object(const std::string& name) override {
    const fs::path path = root_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT) {
      return make_error(ErrorCode::kInternal, "cannot remove {}/{}: {}", location_.native(), name,
                        get_errno_message());
    }
    remove_unused_directory(path.parent_path());
    return {};
  }

 private:
  [[nodiscard]] Result<> create_parents(const std::string& name) const {
    fs::path directory = root_;
    for (const fs::path& component : fs::path(name).parent_path()) {
      if (Result<> created = ensure_directory(directory /= component); !created) return created;
    }
    return {};
  }

  // Makes the error's message name `location_` instead of `root_`.
  template <typename Value>
  [[nodiscard]] Result<Value> translate_error(Result<Value> result) const {
    if (!result) absl::StrReplaceAll({{root_.native(), location_.native()}}, &result.error().message);
    return result;
  }

  const fs::path location_;
  const fs::path root_;
  const int descriptor_ = -1;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::string& path) {
  return std::make_unique<DirectoryObjectStore>(path);
}

}  // namespace twinstore
