#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "common/topology.h"
#include "lab/cluster/lab_options.h"

namespace twinstore {

// The name of the link emulator's process and of its subdirectory.
inline constexpr std::string_view kLinkProcessName = "link";

// A listener that the other site reaches through the link emulator.
struct LabRoute {
  // The process that listens.
  const ProcessSpec* process = nullptr;
  uint16_t link_port = 0;
  uint16_t target_port = 0;
  // An etcd member has one peer URL for all dialers, so the topology names `link_port`, and the emulator
  // looks up each dialer's site. For other routes the topology names `target_port`.
  bool is_etcd_peer = false;
};

// The files and ports of one lab:
//
//   DIR/lab.json, DIR/topology.toml, DIR/client.json
//   DIR/PROCESS/{config.toml, pid, log, faults.json}
//   DIR/link/{pid, log, state}
//   STORAGE/disks/NODE/dNN, STORAGE/snapshots/NAME     STORAGE is DIR, or under /dev/shm for modelled disks
struct LabLayout {
  // Absolute.
  std::filesystem::path directory;
  LabManifest manifest;
  Topology topology;

  // Creates the files of a new lab in `directory`, which must be missing or empty.
  static Result<LabLayout> create(const std::filesystem::path& directory, const LabOptions& options);
  // Fails with kNotFound if `directory` holds no lab.
  static Result<LabLayout> load(const std::filesystem::path& directory);
  // Appends the controllers that `twinstore controller add` and `move` have recorded since. Their traffic
  // does not cross the link. Pointers to the topology's controllers become invalid.
  [[nodiscard]] Result<> load_added_controllers();
  // For an added process. Returns the first of `port_count` consecutive ports, which remove_data() releases.
  [[nodiscard]] Result<uint16_t> reserve_further_ports(uint32_t port_count) const;
  [[nodiscard]] Result<> save_manifest() const;
  // Deletes the disks, the snapshots and etcd's data, and releases the ports. Logs and configuration stay.
  void remove_data() const;

  [[nodiscard]] std::filesystem::path get_storage_directory() const;
  [[nodiscard]] std::filesystem::path get_client_config_path() const { return directory / "client.json"; }
  [[nodiscard]] std::filesystem::path get_link_state_path() const {
    return directory / kLinkProcessName / "state";
  }
  [[nodiscard]] std::filesystem::path get_pid_path(std::string_view process) const {
    return directory / process / "pid";
  }
  [[nodiscard]] std::filesystem::path get_log_path(std::string_view process) const {
    return directory / process / "log";
  }
  // Empty if the link is bypassed. The routes point into `topology`.
  [[nodiscard]] std::vector<LabRoute> list_routes() const;
};

// The path of the program `name` beside the running executable.
std::filesystem::path get_program_path(std::string_view name);

}  // namespace twinstore
