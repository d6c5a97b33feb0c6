#include "lab/cluster/lab_layout.h"

#include <cstdlib>
#include <fstream>

#include "common/address.h"
#include "common/files.h"
#include "common/process_config.h"
#include "lab/cluster/ports.h"
#include "lab/posix.h"
#include "net/cluster_directory.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kManifestFileName = "lab.json";
constexpr std::array<std::string_view, 2> kSiteNames = {"north", "south"};

// Those that the lab was created with.
uint32_t count_controllers(const LabOptions& options) { return 4 + options.witness_count; }

// The topology uses this many ports. Each has a second port, this much higher, for its link route.
uint32_t count_topology_ports(const LabOptions& options) {
  return 4 * options.nodes_per_site + 3 * count_controllers(options);
}

std::string format_loopback_address(uint32_t port) { return fmt::format("127.0.0.1:{}", port); }

std::string format_topology(const LabLayout& layout) {
  const LabOptions& options = layout.manifest.options;
  std::string text = fmt::format(
      "version = 1\nsites = [\"north\", \"south\"]\ncopies_per_site = {}\ndisk_groups_per_site = "
      "{}\npreferred_site = {:?}\n{}\n\n"
      "[storage]\ndisk_mode = {:?}\ncache_mib = {}\nwrite_buffer_mib = {}\nlog_retention_mib = "
      "{}\nscrub_interval_s = {}\n",
      options.copies_per_site, options.disk_groups, options.preferred_site, options.extra_topology,
      options.disk_mode, options.cache_mib, options.write_buffer_mib, options.log_retention_mib,
      options.scrub_interval_s);
  uint32_t next_port = layout.manifest.first_port;
  const auto append_process = [&](std::string_view table, const std::string& name, std::string_view site,
                                  std::initializer_list<std::string_view> listeners) {
    text += fmt::format("\n[[{}]]\nname = {:?}\nsite = {:?}\n", table, name, site);
    for (const std::string_view listener : listeners) {
      text += fmt::format("{}_address = {:?}\n", listener, format_loopback_address(next_port++));
    }
  };
  const auto append_controller = [&](const std::string& name, std::string_view site) {
    append_process("controllers", name, site, {"peer", "etcd_client", "etcd_peer"});
    text += fmt::format("data_directory = {:?}\n", (layout.directory / name / "etcd").string());
  };
  for (const std::string_view site : kSiteNames) {
    for (uint32_t node_number = 1; node_number <= options.nodes_per_site; ++node_number) {
      const std::string name = fmt::format("{}-{:02}", site, node_number);
      append_process("nodes", name, site, {"peer", "client"});
      if (options.nodes_per_machine > 1)
        text +=
            fmt::format("machine = \"{}-m{}\"\n", site, ((node_number - 1) / options.nodes_per_machine) + 1);
      text += "disks = [\n";
      for (uint32_t disk_number = 1; disk_number <= options.disks_per_node; ++disk_number) {
        text += fmt::format(
            "  {:?},\n",
            (layout.get_storage_directory() / "disks" / name / fmt::format("d{:02}", disk_number)).string());
      }
      text += "]\n";
    }
    for (const int number : {1, 2}) append_controller(fmt::format("{}-c{}", site, number), site);
  }
  append_controller(std::string(kWitnessSiteName), kWitnessSiteName);
  for (uint32_t number = 2; number <= options.witness_count; ++number)
    append_controller(fmt::format("{}-{}", kWitnessSiteName, number), kWitnessSiteName);
  if (options.volume_count > 0) {
    for (const std::string_view site : kSiteNames) {
      text += fmt::format("\n[[keyspaces]]\nname = {0:?}\nhome_site = {0:?}\nvolume_count = {1}\n", site,
                          options.volume_count);
    }
    text += fmt::format("\n[[keyspaces]]\nname = \"state\"\nvolume_count = {}\n", options.volume_count);
  }
  return text;
}

Result<Topology> read_topology(const fs::path& directory) {
  const fs::path path = directory / kTopologyFileName;
  return read_file(path).and_then(
      [&](const std::string& text) { return parse_topology(text, path.string()); });
}

Result<> route_through_link(const LabLayout& layout, const ProcessSpec& process) {
  const fs::path path = layout.directory / process.name / kConfigFileName;
  Result<ProcessConfig> config = load_process_config(path);
  if (!config) return tl::unexpected(config.error());
  for (const LabRoute& route : layout.list_routes()) {
    const std::string link_address = format_loopback_address(route.link_port);
    const std::string target_address = format_loopback_address(route.target_port);
    if (route.is_etcd_peer) {
      if (route.process == &process) config->listen_overrides[link_address] = target_address;
    } else if (process.site != kWitnessSite && process.site != route.process->site) {
      config->dial_overrides[target_address] = link_address;
    }
  }
  return write_file_atomically(path, format_process_config(*config));
}

Result<> write_lab_files(LabLayout& layout) {
  const Result<uint16_t> first_port =
      reserve_ports(2 * count_topology_ports(layout.manifest.options), layout.directory / kManifestFileName);
  if (!first_port) return tl::unexpected(first_port.error());
  layout.manifest.first_port = *first_port;
  if (layout.manifest.options.disk_mode != "real") {
    std::string path = "/dev/shm/twinstore-lab-XXXXXX";
    if (mkdtemp(path.data()) == nullptr) return make_errno_error("create a directory in /dev/shm");
    layout.manifest.memory_directory = path;
  }
  const std::string topology_text = format_topology(layout);
  Result<Topology> topology = parse_topology(topology_text, "the lab's topology");
  if (!topology) return tl::unexpected(topology.error());
  layout.topology = *std::move(topology);

  Result<> result = write_file_atomically(layout.directory / kTopologyFileName, topology_text).and_then([&] {
    return create_cluster_directory(layout.directory / kTopologyFileName, layout.directory)
        .map([](const auto&) {});
  });
  for (const ProcessSpec* process : layout.topology.list_processes()) {
    if (result) result = route_through_link(layout, *process);
  }
  std::error_code error;
  fs::create_directory(layout.directory / kLinkProcessName, error);
  return result.and_then([&] { return layout.save_manifest(); });
}

}  // namespace

Result<LabLayout> LabLayout::create(const fs::path& directory, const LabOptions& options) {
  std::error_code error;
  fs::create_directories(directory, error);
  if (error || !fs::is_empty(directory, error)) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot create a lab in {}: {}", directory.string(),
                      error ? error.message() : "the directory is not empty and has no lab.json");
  }
  LabLayout layout{.directory = fs::canonical(directory), .manifest = {.options = options}};
  // The port reservation lasts while this file exists.
  std::ofstream(layout.directory / kManifestFileName).close();
  if (const Result<> written = write_lab_files(layout); !written) {
    layout.remove_data();
    for (const fs::directory_entry& entry : fs::directory_iterator(layout.directory, error))
      fs::remove_all(entry, error);
    return tl::unexpected(written.error());
  }
  return layout;
}

Result<LabLayout> LabLayout::load(const fs::path& directory) {
  std::error_code error;
  if (!fs::exists(directory / kManifestFileName, error)) {
    return make_error(ErrorCode::kNotFound, "{} holds no lab; create one with twinstore-lab up",
                      directory.string());
  }
  Result<LabManifest> manifest = read_file(directory / kManifestFileName).and_then(parse_lab_manifest);
  if (!manifest) return tl::unexpected(manifest.error());
  Result<Topology> topology = read_topology(directory);
  if (!topology) return tl::unexpected(topology.error());
  LabLayout layout{fs::canonical(directory), *std::move(manifest), *std::move(topology)};
  return layout.load_added_controllers().map([&] { return std::move(layout); });
}

Result<> LabLayout::load_added_controllers() {
  Result<Topology> extended = read_topology(directory / kCaDirectoryName);
  // An operator may have moved the CA directory to a safer place.
  if (!extended && extended.error().code == ErrorCode::kNotFound) return {};
  if (!extended) return tl::unexpected(extended.error());
  for (ControllerSpec& controller : extended->controllers) {
    if (topology.find_controller(controller.name) != nullptr) continue;
    controller.data_directory = directory / controller.name / controller.data_directory;
    topology.controllers.push_back(std::move(controller));
  }
  return {};
}

Result<uint16_t> LabLayout::reserve_further_ports(uint32_t port_count) const {
  return reserve_ports(port_count, directory / kManifestFileName);
}

Result<> LabLayout::save_manifest() const {
  return write_file_atomically(directory / kManifestFileName, format_lab_manifest(manifest));
}

void LabLayout::remove_data() const {
  std::error_code error;
  for (const char* name : {"disks", "snapshots"}) fs::remove_all(get_storage_directory() / name, error);
  if (!manifest.memory_directory.empty()) fs::remove(manifest.memory_directory, error);
  for (const ControllerSpec& controller : topology.controllers)
    fs::remove_all(controller.data_directory, error);
  fs::remove(directory / kManifestFileName, error);
}

fs::path LabLayout::get_storage_directory() const {
  return manifest.memory_directory.empty() ? directory : fs::path(manifest.memory_directory);
}

std::vector<LabRoute> LabLayout::list_routes() const {
  std::vector<LabRoute> routes;
  const auto add_route = [&](const ProcessSpec& process, const std::string& address, bool is_etcd_peer) {
    const bool is_added = process.id >= kFirstControllerId + count_controllers(manifest.options);
    if (manifest.options.bypass_link || process.site == kWitnessSite || is_added) return;
    const uint16_t port = parse_address(address)->port;
    const uint16_t second_port = port + count_topology_ports(manifest.options);
    routes.push_back({.process = &process,
                      .link_port = is_etcd_peer ? port : second_port,
                      .target_port = is_etcd_peer ? second_port : port,
                      .is_etcd_peer = is_etcd_peer});
  };
  for (const ProcessSpec* process : topology.list_processes())
    add_route(*process, process->peer_address, false);
  for (const ControllerSpec& controller : topology.controllers) {
    add_route(controller, controller.etcd_client_address, false);
    add_route(controller, controller.etcd_peer_address, true);
  }
  return routes;
}

fs::path get_program_path(std::string_view name) {
  return fs::read_symlink("/proc/self/exe").parent_path() / name;
}

}  // namespace twinstore
