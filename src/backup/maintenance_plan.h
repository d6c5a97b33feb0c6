#pragma once

// Every decision of a follower about retention and damage, as a function of the catalog.
//
// Two kinds of evidence are treated differently. That an object is missing or damaged may be a wrong reply,
// so it only has effects that lose nothing: a lower restorable version, a new base, and a later expiry. A
// base expires only on the evidence of objects that were read and authenticated after the expiry had become
// due.

#include <vector>

#include "backup/repository.h"
#include "common/runtime.h"

namespace twinstore {

struct BackupSchedule {
  Duration base_interval{};
  // How long a moment stays restorable.
  Duration retention{};
};

enum class BaseAction : uint8_t { kNone, kContinueNewest, kStartNew };

struct MaintenancePlan {
  // The newest moment that no known damage affects, or 0.
  Timestamp restorable_version = 0;
  uint32_t damaged_object_count = 0;
  // Of the newest complete base, and the segments since.
  bool is_newest_base_damaged = false;
  BaseAction base_action = BaseAction::kNone;
  // The first_segment of the base that is due to replace the earlier ones, or 0.
  uint64_t replacing_base = 0;
  // The input, with the verification passes begun that are due.
  wire::RepositoryCatalog catalog;
  // The first_segment of each base that may be deleted.
  std::vector<uint64_t> expired_bases;
};

// `now` is this machine's time. The moments from `retained_version` on must stay restorable for a restore.
MaintenancePlan plan_maintenance(const wire::RepositoryCatalog& catalog, const BackupSchedule& schedule,
                                 Timestamp now, Timestamp retained_version = UINT64_MAX);

}  // namespace twinstore
