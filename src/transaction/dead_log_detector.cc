#include "transaction/dead_log_detector.h"

#include "replication/write_set.h"

namespace twinstore {
namespace {

// Above the time that a log's failover takes, so that an ordinary one makes no volume write anything.
constexpr Duration kDeadLogTimeout = 1s;

// Reachability is left out: without a controller quorum no owner changes, so an exclusion gains nothing.
bool is_log_served(const ClusterMap& map, const wire::VolumeInfo& log) {
  const wire::VolumeConfig& config = log.config();
  return config.owner() != 0 && log.activated_epoch() >= config.owner_since_epoch() &&
         map.get_disk(config.owner()).state() == wire::DISK_STATE_UP &&
         get_write_durability(map, config) != v1::DURABILITY_UNSPECIFIED;
}

}  // namespace

void DeadLogDetector::record_lock(VolumeId log) {
  stop_times_.erase(log);
  std::erase(dead_logs_, log);
}

void DeadLogDetector::tick() {
  const Time now = context_.runtime.now();
  dead_logs_.clear();
  for (const auto& [id, log] : context_.map.get_commit_logs()) {
    if (is_log_served(context_.map, log)) {
      stop_times_.erase(id);
    } else if (now >= stop_times_.try_emplace(id, now).first->second + kDeadLogTimeout) {
      dead_logs_.push_back(id);
    }
  }
}

}  // namespace twinstore
