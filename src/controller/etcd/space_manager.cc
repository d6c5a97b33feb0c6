#include "controller/etcd/space_manager.h"

#include <spdlog/spdlog.h>

namespace twinstore {
namespace {

// Each member draws its own interval, so that members rarely pause together.
constexpr Duration kMeanCheckInterval = 2s;
constexpr uint64_t kMinDefragmentedFileBytes = uint64_t{32} << 20;

}  // namespace

void SpaceManager::reclaim_space(const EtcdMemberStatus& status) {
  if (is_busy_ || runtime_.now() < next_check_at_) return;
  next_check_at_ = runtime_.now() + draw_interval(runtime_, kMeanCheckInterval);
  const bool is_fragmented =
      status.file_bytes >= kMinDefragmentedFileBytes && status.file_bytes > 2 * status.used_bytes;
  if (!is_fragmented && !status.has_space_alarm) return;
  spdlog::log(status.has_space_alarm ? spdlog::level::warn : spdlog::level::info,
              "reclaiming etcd space: {} of {} bytes are in use, and the NOSPACE alarm is {}",
              status.used_bytes, status.file_bytes, status.has_space_alarm ? "on" : "off");
  is_busy_ = true;
  if (!status.has_space_alarm) return defragment_database(false);
  // The compaction fails if another member has already made it.
  client_.compact_history(status.revision,
                          lifetime_.bind([this](const Result<>&) { defragment_database(true); }));
}

void SpaceManager::defragment_database(bool should_disarm) {
  client_.defragment_database(lifetime_.bind([this, should_disarm](const Result<>& result) {
    is_busy_ = false;
    if (!result) return spdlog::warn("etcd was not defragmented: {}", result.error().message);
    if (should_disarm) disarm_alarms();
  }));
}

// This includes the alarms of members that are down or were replaced. A member that still exceeds its quota
// raises its alarm again.
void SpaceManager::disarm_alarms() {
  client_.list_space_alarms(lifetime_.bind([this](const Result<std::vector<uint64_t>>& member_ids) {
    if (!member_ids) return spdlog::warn("etcd alarms were not listed: {}", member_ids.error().message);
    for (const uint64_t member_id : *member_ids) {
      client_.disarm_space_alarm(member_id, [](const Result<>& result) {
        if (!result) spdlog::warn("etcd's NOSPACE alarm was not disarmed: {}", result.error().message);
      });
    }
  }));
}

}  // namespace twinstore
