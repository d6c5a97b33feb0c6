#include "node/space_guard.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr uint32_t kRetryAfterMs = 10'000;

}  // namespace

void SpaceGuard::apply_map() {
  has_full_disk_ =
      std::ranges::any_of(map_.get_disks(), [](const auto& entry) { return entry.second.is_full(); });
}

Result<> SpaceGuard::check_commit(const v1::CommitRequest& request) const {
  if (!has_full_disk_) return {};
  for (const v1::Mutation& mutation : request.mutations()) {
    const wire::VolumeInfo* volume = map_.find_volume(map_.find_key_volume(mutation.key()));
    if (volume == nullptr || mutation.has_delete_()) continue;
    for (const wire::Member& member : volume->config().members()) {
      const wire::DiskInfo& disk = map_.get_disk(member.disk());
      if (!disk.is_full()) continue;
      return tl::unexpected(
          Error{.code = ErrorCode::kResourceExhausted,
                .message = fmt::format("disk {} of volume {} is full; delete records or add disks",
                                       disk.name(), volume->id()),
                .retry_after_ms = kRetryAfterMs,
                .is_disk_full = true});
    }
  }
  return {};
}

}  // namespace twinstore
