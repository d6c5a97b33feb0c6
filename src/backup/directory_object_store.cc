#include <unistd.h>

#include "backup/object_store.h"
#include "common/files.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

class DirectoryObjectStore final : public ObjectStore {
 public:
  explicit DirectoryObjectStore(fs::path root) : root_(std::move(root)) {}

  Result<std::string> read_object(const std::string& name) override {
    return read_file(root_ / name, kMaxObjectBytes);
  }

  Result<> create_object(const std::string& name, std::string_view bytes) override {
    return create_parents(name).and_then([&] { return create_file_atomically(root_ / name, bytes); });
  }

  Result<> replace_object(const std::string& name, std::string_view bytes) override {
    return create_parents(name).and_then([&] { return write_file_atomically(root_ / name, bytes); });
  }

  Result<> remove_object(const std::string& name) override {
    const fs::path path = root_ / name;
    if (unlink(path.c_str()) != 0 && errno != ENOENT)
      return make_error(ErrorCode::kInternal, "cannot remove {}: {}", path.string(), get_errno_message());
    // It fails unless the directory is empty.
    rmdir(path.parent_path().c_str());
    return {};
  }

 private:
  [[nodiscard]] Result<> create_parents(const std::string& name) const {
    fs::path directory = root_;
    for (const fs::path& component : fs::path(name)) {
      if (Result<> created = create_private_directory(directory);
          !created && created.error().code != ErrorCode::kAlreadyExists)
        return created;
      directory /= component;
    }
    return {};
  }

  fs::path root_;
};

}  // namespace

std::unique_ptr<ObjectStore> open_directory_store(const std::string& path) {
  return std::make_unique<DirectoryObjectStore>(path);
}

}  // namespace twinstore
