#include "node/space_guard.h"

#include <algorithm>

namespace twinstore {
namespace {

constexpr uint32_t kRetryAfterMs = 10'000;

tl::unexpected<Error> make_refusal(std::string message) {
  return tl::unexpected(Error{.code = ErrorCode::kResourceExhausted,
                              .message = std::move(message),
                              .retry_after_ms = kRetryAfterMs,
                              .is_disk_full = true});
}

}  // namespace

void SpaceGuard::apply_map() {
  is_any_full_ =
      std::ranges::any_of(map_.get_disks(), [](const auto& entry) { return entry.second.is_full(); }) ||
      std::ranges::any_of(map_.get_volumes(),
                          [](const auto& entry) { return entry.second.size() >= wire::VOLUME_SIZE_FULL; });
}

Result<> SpaceGuard::check_commit(const v1::CommitRequest& request) const {
  if (!is_any_full_) return {};
  for (const v1::Mutation& mutation : request.mutations()) {
    const wire::VolumeInfo* volume = map_.find_volume(map_.find_key_volume(mutation.key()));
    if (volume == nullptr || mutation.has_delete_()) continue;
    if (volume->size() == wire::VOLUME_SIZE_FULL) {
      return make_refusal(
          fmt::format("volume {}, which holds the key {:?}, is too large for its disks; delete records or "
                      "spread them over more tags",
                      volume->id(), mutation.key()));
    }
    if (volume->size() == wire::VOLUME_SIZE_LOG_FULL) {
      return make_refusal(
          fmt::format("volume {} has one full copy, and no disk has room for more of its log; "
                      "restore the missing disks or add disks",
                      volume->id()));
    }
    for (const wire::Member& member : volume->config().members()) {
      const wire::DiskInfo& disk = map_.get_disk(member.disk());
      if (disk.is_full())
        return make_refusal(fmt::format("disk {} of volume {} is full; delete records or add disks",
                                        disk.name(), volume->id()));
    }
  }
  return {};
}

}  // namespace twinstore
