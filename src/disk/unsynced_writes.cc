#include "disk/unsynced_writes.h"

#include <filesystem>
#include <fstream>

namespace twinstore {

void UnsyncedWrites::add_append(const std::string& path, uint64_t file_size) {
  const std::lock_guard lock(mutex_);
  synced_sizes_.try_emplace(path, file_size);
}

void UnsyncedWrites::add_overwrite(const std::string& path, uint64_t offset, std::string_view data) {
  const std::lock_guard lock(mutex_);
  overwrites_[path] = {offset, data};
}

void UnsyncedWrites::rename_file(const std::string& source, const std::string& target) {
  const std::lock_guard lock(mutex_);
  synced_sizes_.erase(target);
  if (auto node = synced_sizes_.extract(source)) synced_sizes_[target] = node.mapped();
}

Result<> UnsyncedWrites::remove_file(const std::string& path) {
  const std::lock_guard lock(mutex_);
  synced_sizes_.erase(path);
  overwrites_.erase(path);
  if (is_discarded_) return make_error(ErrorCode::kUnavailable, "injected power loss");
  return {};
}

void UnsyncedWrites::discard(IoScheduler& scheduler) {
  constexpr size_t kSectorBytes = 512;
  const std::lock_guard lock(mutex_);
  is_discarded_ = true;
  scheduler.power_off();
  std::mt19937_64 random(std::random_device{}());
  for (const auto& [path, synced_size] : synced_sizes_) {
    std::error_code error;
    const uint64_t size = std::filesystem::file_size(path, error);
    if (error || size <= synced_size) continue;
    std::filesystem::resize_file(path, synced_size + random() % (size - synced_size), error);
  }
  for (const auto& [path, overwrite] : overwrites_) {
    const auto& [offset, data] = overwrite;
    std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
    for (size_t position = 0; position < data.size(); position += kSectorBytes) {
      if (random() % 2 == 0) continue;
      file.seekp(static_cast<std::streamoff>(offset + position)) << data.substr(position, kSectorBytes);
    }
  }
}

}  // namespace twinstore
