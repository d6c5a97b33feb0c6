#pragma once

// A copy that was built from a snapshot has no earlier log entries. Once every member is that new, only the
// former copies can serve a change feed that is slightly behind. The same holds once a split's two volumes
// have moved apart.

#include "common/runtime.h"
#include "controller/volume_planner.h"

namespace twinstore {

// A large volume takes longer to rebuild, so only small ones keep a stale copy for this.
inline constexpr Duration kMinFeedRetention = 10min;

// Member.join_seconds of `disk` in the configuration after `previous`. `has_intact_log` is false if the disk
// may have lost entries since it joined.
uint64_t get_join_seconds(const PlanContext& context, const wire::VolumeConfig& previous, DiskId disk,
                          bool has_intact_log);

// Whether `stale` stays although `volume` has its target of copies. Repairs, drains and space go first.
bool is_needed_by_feeds(const PlanContext& context, const wire::VolumeInfo& volume,
                        const wire::StaleCopy& stale);

}  // namespace twinstore
