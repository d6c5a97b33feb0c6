#include "lab/cluster/lab_options.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <CLI/CLI.hpp>
#include <boost/json.hpp>

#include "common/cpu_affinity.h"
#include "disk/disk_mode.h"

namespace twinstore {
namespace {

constexpr int kManifestVersion = 1;

struct OptionInfo {
  std::string name;
  const char* description;
  // `up` may change it for an existing lab.
  bool is_changeable = false;
};

// Calls visit(info, member pointer) for each field of LabOptions.
template <typename Visitor>
void visit_options(Visitor visit) {
  visit(OptionInfo{"nodes-per-site", "Storage nodes at each site"}, &LabOptions::nodes_per_site);
  visit(
      OptionInfo{"nodes-per-machine", "Consecutive nodes that form one machine, named SITE-m1, SITE-m2, ..."},
      &LabOptions::nodes_per_machine);
  visit(OptionInfo{"disks-per-node", "Disks of each node"}, &LabOptions::disks_per_node);
  visit(OptionInfo{"disk-groups", "Disk groups at each site"}, &LabOptions::disk_groups);
  visit(OptionInfo{"copies-per-site", "Copies of each volume at each site: 1 or 2"},
        &LabOptions::copies_per_site);
  visit(OptionInfo{"witnesses", "Controllers outside both sites: 1 or 3"}, &LabOptions::witness_count);
  visit(OptionInfo{"preferred-site", "The site that wins a link cut between equals"},
        &LabOptions::preferred_site);
  visit(OptionInfo{"volumes", "Volumes in each of the three keyspaces; 0 chooses by disk count"},
        &LabOptions::volume_count);
  visit(OptionInfo{"disk-mode", "real, modelled (SSD service times, files in /dev/shm) or modelled-hdd"},
        &LabOptions::disk_mode);
  visit(OptionInfo{"cache-mib", "Block cache of each machine"}, &LabOptions::cache_mib);
  visit(OptionInfo{"write-buffer-mib", "Write buffers of each machine"}, &LabOptions::write_buffer_mib);
  visit(OptionInfo{"log-retention-mib", "Log that each disk keeps for resynchronization"},
        &LabOptions::log_retention_mib);
  visit(OptionInfo{"scrub-interval-s", "Seconds in which every file and every copy is verified"},
        &LabOptions::scrub_interval_s);
  visit(OptionInfo{"extra-topology", "TOML for the topology file, such as 'timing.lease_duration_ms = 900'"},
        &LabOptions::extra_topology);
  visit(OptionInfo{"bypass-link", "Connect the sites directly; the link cannot be shaped or cut"},
        &LabOptions::bypass_link);
  visit(OptionInfo{"link-mbit", "Rate of each direction of the link; 0 is unlimited", true},
        &LabOptions::link_mbit);
  visit(OptionInfo{"link-rtt-ms", "Round trip time of the link", true}, &LabOptions::link_rtt_ms);
  visit(OptionInfo{"link-buffer-ms", "Buffer of the link, as the time that it takes to drain", true},
        &LabOptions::link_buffer_ms);
  visit(OptionInfo{"link-jitter-ms", "Mean of a random extra delay in each direction of the link", true},
        &LabOptions::link_jitter_ms);
  visit(OptionInfo{"link-loss-percent", "Segments that cross the link only after a retransmission", true},
        &LabOptions::link_loss_percent);
  visit(OptionInfo{"pause-percent", "Share of the time for which each node is stopped, as by CPU steal"},
        &LabOptions::pause_percent);
  visit(OptionInfo{"cpus", "Pin all processes to these CPUs, such as 0-7,16", true}, &LabOptions::cpus);
  visit(OptionInfo{"cpus-per-node", "Pin each node to this many of the CPUs; 0 is all", true},
        &LabOptions::cpus_per_node);
  visit(OptionInfo{"pin-event-loops", "Reserve one of the CPUs for each node's event loop", true},
        &LabOptions::pin_event_loops);
}

}  // namespace

void add_lab_options(CLI::App& command, LabOptions& options) {
  visit_options([&]<typename T>(const OptionInfo& info, T LabOptions::* field) {
    if constexpr (std::is_same_v<T, bool>) {
      command.add_flag("--" + info.name, options.*field, info.description);
    } else {
      command.add_option("--" + info.name, options.*field, info.description)->capture_default_str();
    }
  });
}

LabOptions override_lab_options(LabOptions stored, const LabOptions& parsed, const CLI::App& command) {
  visit_options([&](const OptionInfo& info, auto field) {
    if (command.count("--" + info.name) > 0) stored.*field = parsed.*field;
  });
  return stored;
}

Result<> validate_lab_options(const LabOptions& options) {
  Result<> result;
  const auto check_range = [&](std::string_view name, double value, double minimum, double maximum) {
    if (value >= minimum && value <= maximum) return;
    result = make_error(ErrorCode::kInvalidArgument, "--{} is {}; expected {} to {}", name, value, minimum,
                        maximum);
  };
  check_range("nodes-per-site", options.nodes_per_site, 1, 99);
  check_range("nodes-per-machine", options.nodes_per_machine, 1, 99);
  check_range("disks-per-node", options.disks_per_node, 1, 99);
  check_range("link-rtt-ms", options.link_rtt_ms, 0, 1e4);
  check_range("link-buffer-ms", options.link_buffer_ms, 1, 1e4);
  check_range("link-jitter-ms", options.link_jitter_ms, 0, 1e3);
  check_range("link-loss-percent", options.link_loss_percent, 0, 100);
  check_range("pause-percent", options.pause_percent, 0, 90);
  if (options.link_mbit != 0) check_range("link-mbit", options.link_mbit, 0.01, 1e6);
  if (options.witness_count != 1 && options.witness_count != 3)
    return make_error(ErrorCode::kInvalidArgument, "--witnesses is {}; expected 1 or 3",
                      options.witness_count);
  if (options.bypass_link && (options.link_mbit > 0 || options.link_rtt_ms > 0)) {
    return make_error(ErrorCode::kInvalidArgument, "--bypass-link excludes --link-mbit and --link-rtt-ms");
  }
  if (const Result<DiskMode> mode = parse_disk_mode(options.disk_mode); !mode)
    return tl::unexpected(mode.error());
  const Result<std::vector<int>> cpus = parse_cpu_list(options);
  if (!cpus) return tl::unexpected(cpus.error());
  check_range("cpus-per-node", options.cpus_per_node, 0, static_cast<double>(cpus->size()));
  if (options.pin_event_loops && cpus->size() <= size_t{2} * options.nodes_per_site) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--pin-event-loops needs more CPUs than nodes; there are {} for {}", cpus->size(),
                      2 * options.nodes_per_site);
  }
  return result;
}

Result<> check_restart_options(const LabOptions& stored, const LabOptions& requested) {
  Result<> result;
  visit_options([&](const OptionInfo& info, auto field) {
    if (info.is_changeable || stored.*field == requested.*field) return;
    result = make_error(ErrorCode::kFailedPrecondition,
                        "--{} is {}, but the existing lab was created with {}; use another --dir", info.name,
                        requested.*field, stored.*field);
  });
  return result;
}

Result<std::vector<int>> parse_cpu_list(const LabOptions& options) {
  if (options.cpus.empty()) return get_cpu_affinity();
  std::vector<int> cpus;
  for (const auto range : absl::StrSplit(options.cpus, ',')) {
    const std::vector<std::string> bounds = absl::StrSplit(range, absl::MaxSplits('-', 1));
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(bounds.front(), &first) || !absl::SimpleAtoi(bounds.back(), &last) ||
        first > last || last >= CPU_SETSIZE) {
      return make_error(ErrorCode::kInvalidArgument, "--cpus is \"{}\"; expected a list such as 0-7,16",
                        options.cpus);
    }
    for (int cpu = first; cpu <= last; ++cpu) cpus.push_back(cpu);
  }
  return cpus;
}

std::string format_lab_manifest(const LabManifest& manifest) {
  boost::json::object object = {{"version", kManifestVersion},
                                {"first-port", manifest.first_port},
                                {"memory-directory", manifest.memory_directory}};
  visit_options([&](const OptionInfo& info, auto field) { object[info.name] = manifest.options.*field; });
  return boost::json::serialize(object) + "\n";
}

Result<LabManifest> parse_lab_manifest(const std::string& json) {
  using boost::json::value_to;
  try {
    const boost::json::object object = boost::json::parse(json).as_object();
    if (const int version = value_to<int>(object.at("version")); version != kManifestVersion) {
      return make_error(ErrorCode::kFailedPrecondition, "lab.json has version {}; expected {}", version,
                        kManifestVersion);
    }
    LabManifest manifest{.first_port = value_to<uint32_t>(object.at("first-port")),
                         .memory_directory = value_to<std::string>(object.at("memory-directory"))};
    visit_options([&]<typename T>(const OptionInfo& info, T LabOptions::* field) {
      if (const auto* value = object.if_contains(info.name)) manifest.options.*field = value_to<T>(*value);
    });
    return manifest;
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::kInvalidArgument, "lab.json is malformed: {}", exception.what());
  }
}

}  // namespace twinstore
