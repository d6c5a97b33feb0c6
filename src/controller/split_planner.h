#pragma once

#include "common/settings.h"
#include "controller/admin_changes.h"

namespace twinstore {

// Doubles the keyspaces whose volumes have grown large, and splits volumes until each keyspace has its
// target. docs/growth.md states the rules.
class SplitPlanner {
 public:
  // `update` has the other changes of the revision after `map`.
  void add_changes(const ClusterMap& map, const ClusterView& view, const Settings& settings, Time now,
                   wire::MapUpdate& update);

 private:
  Time last_split_time_ = Time::min();
  Time next_split_time_ = Time::min();
};

// The ids that no keyspace needs for its target.
uint32_t count_available_volume_ids(const wire::ClusterSettings& settings);

Result<AdminChange> plan_change(const ClusterMap& map, const ClusterView& view,
                                const v1::SplitKeyspaceRequest& request);

}  // namespace twinstore
