#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "common/result.h"

namespace CLI {
class App;
}
#include "lab/link/link_state.h"

namespace twinstore {

// lab_options.cc describes each field. lab.json stores them.
struct LabOptions {
  uint32_t nodes_per_site = 4;
  uint32_t nodes_per_machine = 1;
  uint32_t disks_per_node = 2;
  uint32_t disk_groups = 4;
  uint32_t copies_per_site = 2;
  uint32_t witness_count = 1;
  std::string preferred_site = "north";
  uint32_t volume_count = 0;
  std::string disk_mode = "real";
  uint32_t cache_mib = 64;
  uint32_t write_buffer_mib = 64;
  uint32_t log_retention_mib = 256;
  uint32_t scrub_interval_s = 604800;
  std::string extra_topology;
  bool bypass_link = false;

  double link_mbit = 0;
  double link_rtt_ms = 0;
  double link_buffer_ms = 100;
  double link_jitter_ms = 0;
  double link_loss_percent = 0;
  double pause_percent = 0;
  std::string cpus;
  uint32_t cpus_per_node = 0;
  bool pin_event_loops = false;

  [[nodiscard]] LinkShape get_link_shape() const {
    return {link_mbit, link_rtt_ms, link_buffer_ms, link_jitter_ms, link_loss_percent};
  }
};

// Adds one option per field to `command`, with the values in `options` as defaults.
void add_lab_options(CLI::App& command, LabOptions& options);
// Returns `stored` with the options given on `command`'s line replaced by their values in `parsed`.
LabOptions override_lab_options(LabOptions stored, const LabOptions& parsed, const CLI::App& command);

Result<> validate_lab_options(const LabOptions& options);
// Fails if `requested` differs from `stored` in an option that is fixed when a lab is created.
Result<> check_restart_options(const LabOptions& stored, const LabOptions& requested);
// The CPUs of `options.cpus`, or all that this process may use.
Result<std::vector<int>> parse_cpu_list(const LabOptions& options);

// The contents of lab.json.
struct LabManifest {
  LabOptions options;
  uint32_t first_port = 0;
  // Holds the disks of a lab in a modelled disk mode; else empty.
  std::string memory_directory;
};

std::string format_lab_manifest(const LabManifest& manifest);
Result<LabManifest> parse_lab_manifest(const std::string& json);

}  // namespace twinstore
