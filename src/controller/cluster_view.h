#pragma once

#include <array>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Fractions of a disk's capacity; see DiskView.
inline constexpr double kRoomFraction = 0.75;
// New copies never take a disk beyond this.
inline constexpr double kMaxCopyFraction = 0.9;
inline constexpr double kFullFraction = 0.95;

enum class DiskCondition : uint8_t {
  // Unreachable, hung or not open.
  kDown,
  kFailed,
  // Working, in a site that lost a link cut. It serves only volumes that have no other current copy.
  kCutOff,
  // Working, but slow, full or flapping. It is a member only where a volume has no alternative.
  kSuspect,
  kUp
};

inline constexpr std::string_view kSlowDiskReason = "slow";

// The failure detector's verdict on one disk.
struct DiskView {
  DiskCondition condition = DiskCondition::kDown;
  std::string reason;
  // The incarnation that the next revision registers.
  Incarnation incarnation = 0;
  // Set if the next revision registers the disk as emptied, exchanged or rolled back: its row after that.
  std::optional<wire::DiskInfo> reset_row;
  // Out of service for so short a time that its copies are expected back (C13).
  bool is_expected_back = false;
  // Up for long enough to take ownership back.
  bool is_stable = false;
  // It is slow or on trial, or its node is slow, so it is on the commit path only where no other disk can
  // replace it.
  bool is_slow = false;
  // See DiskSpec.
  bool is_commit_log_disk = false;
  // It is no such disk, and its node has one that can take commit logs now.
  bool defers_to_commit_log_disk = false;
  // It is evicted because it is hung or slow.
  bool is_evicted_for_delay = false;
  bool is_filling = false;
  bool is_full = false;
  // Has room for copies that other disks shed.
  bool has_room = true;
  // A volume whose snapshot has stopped because it does not fit, or 0.
  VolumeId out_of_space_volume = 0;
  // The node's current report, or null. Valid until the next report arrives.
  const wire::DiskReport* report = nullptr;
  // Of the whole node, and valid as long; or null.
  const wire::RepairReport* repairs = nullptr;
  // The map revision that the node had applied when it sent `report`.
  Revision report_revision = 0;
};

struct ClusterView {
  // Indexed by DiskId.
  std::vector<DiskView> disks;
  std::set<NodeId> slow_nodes;
  // As slow, but only reported: their peers cannot take their work.
  std::set<NodeId> slow_nodes_on_commit_path;
  // The nodes whose topology files state another machine than the map does.
  std::map<NodeId, std::string> stated_machines;
  // The suspension that the next revision records.
  std::optional<wire::MirroringSuspension> suspension;
  // The site on trial is behind with the writes that it has, so it gets no further volumes.
  bool is_trial_paused = false;
  // More than half of the site's machines are dead, cut off or without a working disk, or it is suspended.
  std::array<bool, 2> is_site_lost{};
  // The site owns only what the other one cannot.
  std::array<bool, 2> is_site_impaired{};
  // A disk of the site has failed or is down for long, so the others hold its copies.
  std::array<bool, 2> has_lost_disk{};
  // The highest that a current report has; 0 without any. Unlike the wall clock, it compares with versions.
  Timestamp timestamp = 0;

  [[nodiscard]] bool is_on_trial(SiteId site) const {
    return suspension && suspension->site() == site && suspension->is_on_trial();
  }
};

inline wire::DiskState get_disk_state(DiskCondition condition) {
  if (condition == DiskCondition::kUp) return wire::DISK_STATE_UP;
  return condition == DiskCondition::kFailed ? wire::DISK_STATE_FAILED : wire::DISK_STATE_DOWN;
}

}  // namespace twinstore
