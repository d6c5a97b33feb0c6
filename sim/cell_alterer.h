#pragma once

#include "sim/scenario.h"

namespace twinstore::sim {

// Of the altered record's key. It starts with kExactlyOnceKeyMarker, which keeps a key out of the history.
inline constexpr std::string_view kAlteredKeySuffix = "/once-altered";

// Alters one copy of a record of its own, as faulty memory would, and reads that record amid faults. Once a
// scrub has outvoted every altered copy, no read may return the wrong value. It must outlive the simulation's
// last event.
class CellAlterer {
 public:
  // Runs the simulation until the record is written.
  explicit CellAlterer(Scenario& scenario);

  void stop() { is_stopped_ = true; }
  // An outvoted copy may be the only current one, so volumes may wait forever.
  [[nodiscard]] bool has_altered_cell() const { return !altered_cell_.empty(); }
  // For a cluster with full redundancy: requires that a scrub reports copies that differ, and follows the
  // runbook of REPLICA_MISMATCH until none do.
  void repair_copies();

 private:
  void try_to_alter_cell();
  void read_record();
  [[nodiscard]] bool holds_altered_cell(DiskId disk) const;
  // Empty if the members agree.
  [[nodiscard]] std::vector<DiskId> list_wrong_members() const;
  [[nodiscard]] const wire::VolumeInfo& get_volume() const;

  Scenario& scenario_;
  Cluster& cluster_;
  World& world_;
  Client& client_;
  const std::string key_;
  Timestamp version_ = 0;
  std::string altered_cell_;
  // Every disk with the altered cell has been outvoted.
  bool is_outvoted_ = false;
  bool is_stopped_ = false;
};

}  // namespace twinstore::sim
