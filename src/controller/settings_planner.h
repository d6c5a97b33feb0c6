#pragma once

#include <optional>

#include "common/settings.h"
#include "controller/admin_changes.h"
#include "controller/report_table.h"

namespace twinstore {

// Changes of the settings that need no operator.
class SettingsPlanner {
 public:
  explicit SettingsPlanner(const Settings& file_values) : file_values_(file_values) {}

  // Adopts the files' settings if the map has none, then the safer values of late nodes, and drops a former
  // lease duration that has ended. `is_calm` tells that no disk has come up for a while, so that no further
  // node is about to report.
  void add_changes(const ClusterMap& map, const ReportTable& reports, bool is_calm, Time now,
                   wire::MapUpdate& update);

 private:
  // Empty while more nodes' files are awaited.
  [[nodiscard]] std::optional<Settings> merge_file_settings(const ClusterMap& map, const ReportTable& reports,
                                                            bool is_calm) const;
  bool has_former_lease_expired(const ClusterMap& map, const ReportTable& reports, Time now);

  const Settings file_values_;
  // The latest FormerLease.end_revision that every node is known to have applied, and since when.
  Revision applied_revision_ = 0;
  Time applied_time_{};
};

Result<AdminChange> plan_settings_change(const ClusterMap& map, const ReportTable& reports,
                                         const wire::AdminCall& call, Time now);

// Puts the settings of a map that the forced recovery in `recovery_revision` has lost into `row`, unless an
// operator has changed them since.
void merge_lost_settings(const ClusterMap& map, const wire::ClusterSettings& lost_row,
                         Revision recovery_revision, wire::ClusterSettings& row);

}  // namespace twinstore
