#pragma once

#include <cstdint>

namespace twinstore::sim {

// What one seed runs besides the faults. docs/simulation.md describes each.
struct Mechanisms {
  // The Workload, whose calls the history checker follows.
  bool has_history = true;
  bool has_transactions = false;
  bool has_exactly_once = false;
  bool expires_outcomes = false;
  bool has_serial_reads = false;
  bool has_three_witnesses = false;
  bool changes_controllers = false;
  bool stages_small_values = false;
  bool has_partner_commits = true;
  bool has_machines = false;
  bool splits_volumes = false;
  bool reads_feeds = false;
  bool adds_keyspaces = false;
  bool alters_cell = false;
  bool forces_recoveries = false;
  // Causes the double fault that loses data.
  bool loses_last_site = false;
  // Salvages the volumes that wait forever.
  bool accepts_loss = false;
};

Mechanisms choose_mechanisms(uint64_t seed);

}  // namespace twinstore::sim
