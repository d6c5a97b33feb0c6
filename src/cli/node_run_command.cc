#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <csignal>

#include "backup/task_runner.h"
#include "cli/command.h"
#include "cli/path_argument.h"
#include "common/cpu_affinity.h"
#include "common/files.h"
#include "common/machine_names.h"
#include "common/memory_limit.h"
#include "common/process_restart.h"
#include "net/http_server.h"
#include "net/node_fault_injector.h"
#include "net/process_host.h"
#include "node/node.h"
#include "node/node_memory.h"
#include "node/read_log_search.h"
#include "storage/directory_opener.h"

namespace twinstore {
namespace {

struct NodeArguments {
  std::string config_file;
  // Lets drills fail disks and simulate power loss. Off by default, because a signal can then discard
  // unsynced writes; turn it on only in a test cluster (journal/decisions/network-configuration.md).
  bool enable_fault_injection = false;
  // Halves p99 near saturation when threads outnumber CPUs. Off by default, because only the operator knows
  // which CPU nothing else uses; turn it on for nodes that share a machine
  // (journal/measurements/throughput.md).
  std::optional<int> event_loop_cpu;
  // Backups and restores under these run on the nodes, and scale with them. Empty by default, because the
  // node then reads and writes there for any backup token (journal/decisions/parallel-restore.md).
  std::vector<std::string> backup_locations;
};

StorageOptions make_storage_options(const ProcessConfig& config, const NodeSpec& node, DiskMode mode) {
  const StorageSpec& storage = config.topology.storage;
  const NodeMemory memory = size_node_memory(config.topology, node, read_memory_limit());
  spdlog::info("the cache has {} MiB, and the write buffers {} MiB", memory.cache_bytes >> 20,
               memory.write_buffer_bytes >> 20);
  StorageOptions options{.mode = mode,
                         .block_cache_bytes = memory.cache_bytes,
                         .write_buffer_bytes = memory.write_buffer_bytes,
                         .capacity_bytes = storage.capacity_bytes,
                         .log_retention_bytes = storage.log_retention_bytes,
                         .scrub_interval = config.topology.settings.values.scrub_interval};
  for (const DiskSpec& disk : node.disks) {
    options.directories[disk.id] = config.directory / disk.directory;
    if (disk.is_commit_log_disk && mode == DiskMode::kModelledHdd)
      options.disk_modes[disk.id] = DiskMode::kModelledSsd;
  }
  return options;
}

// Containers share it, and virtual machines do not.
uint64_t read_kernel_id() {
  const Result<std::string> text = read_file("/proc/sys/kernel/random/boot_id");
  return text ? XXH3_64bits(text->data(), text->size()) : 0;
}

NodeOptions make_node_options(const Topology& topology, const NodeSpec& node) {
  NodeOptions options{.id = node.id,
                      .machine = node.machine,
                      .kernel_id = get_remote_host(node.peer_address).empty() ? 0 : read_kernel_id(),
                      .file_settings = topology.settings,
                      .has_own_read_log = !topology.read_log_path.empty()};
  for (const DiskSpec& disk : node.disks) {
    options.disks.push_back(disk.id);
    if (disk.is_commit_log_disk) options.commit_log_disks.insert(disk.id);
  }
  for (const ControllerSpec& controller : topology.controllers) options.controllers.push_back(controller.id);
  return options;
}

Result<> start_fault_injection(EventLoop& loop, DirectoryOpener& opener, NodeFaultInjector& injector,
                               const ProcessConfig& config) {
  const auto load_plan = [&opener, &injector, path = config.directory / kFaultPlanFileName] {
    return read_fault_plan(path).and_then([&](const FaultPlan& plan) {
      injector.set_delays(std::chrono::duration_cast<Duration>(plan.node.peer_delay_ms * 1ms),
                          std::chrono::duration_cast<Duration>(plan.node.loop_delay_ms * 1ms));
      return opener.set_fault_plan(plan);
    });
  };
  loop.handle_signal(SIGUSR1, [load_plan] {
    if (const Result<> result = load_plan(); !result) {
      spdlog::error("keeping the previous fault plan: {}", result.error().message);
    }
  });
  loop.handle_signal(SIGUSR2, [&opener] {
    opener.discard_unsynced_writes();
    std::raise(SIGKILL);
  });
  spdlog::warn("fault injection is enabled");
  return load_plan();
}

Result<int> run_node(const NodeArguments& arguments) {
  // Until their handlers are installed, if ever, these signals must not end the process.
  for (const int signal_number : {SIGHUP, SIGUSR1, SIGUSR2}) std::signal(signal_number, SIG_IGN);
  const Result<ProcessConfig> config = load_process_config(arguments.config_file);
  if (!config) return tl::unexpected(config.error());
  const NodeSpec* spec = config->topology.find_node(config->name);
  if (!spec) {
    return make_error(ErrorCode::kInvalidArgument, "{} is a controller; use `twinstore controller run`",
                      config->name);
  }
  const Result<DiskMode> mode = parse_disk_mode(config->topology.storage.disk_mode);
  if (!mode) return tl::unexpected(mode.error());
  if (*mode != DiskMode::kReal && !arguments.enable_fault_injection) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "storage.disk_mode {:?} syncs nothing to a device, so it requires --enable-fault-injection",
        config->topology.storage.disk_mode);
  }

  const auto host = ProcessHost::start(*config);
  if (!host) return tl::unexpected(host.error());
  EventLoop& loop = (*host)->get_loop();

  const DescriptorBudget& descriptors = (*host)->get_descriptor_budget();
  // Before the disks, which are then closed when it ends the process.
  const auto backup_tasks = TaskRunner::create(loop, *config, arguments.backup_locations, descriptors);
  if (!backup_tasks) return tl::unexpected(backup_tasks.error());
  StorageOptions storage_options = make_storage_options(*config, *spec, *mode);
  storage_options.enable_fault_injection = arguments.enable_fault_injection;
  storage_options.open_table_count = descriptors.table_count_per_disk;
  const auto opener = create_directory_opener(loop, std::move(storage_options));

  const auto tls = (*host)->load_tls_context(TlsRole::kHttpServer);
  if (!tls) return tl::unexpected(tls.error());
  NodeOptions node_options = make_node_options(config->topology, *spec);
  node_options.get_certificate_expiry = [tls = *tls] { return tls->get_expiry_seconds(); };
  node_options.handle_backup_task = std::bind_front(&TaskRunner::handle_poll, backup_tasks->get());
  // Each append opens the file again, so a rotation needs no signal.
  const std::filesystem::path read_log_path =
      config->directory / (node_options.has_own_read_log ? config->topology.read_log_path : "reads.log");
  node_options.append_read_log = std::bind_front(append_lines_to_file, read_log_path);
  node_options.search_read_log = std::bind_front(search_read_log, read_log_path);
  if (node_options.has_own_read_log) {
    if (const Result<> result = node_options.append_read_log(""); !result)
      return make_error(ErrorCode::kInvalidArgument, "audit.read_log: {}", result.error().message);
  }
  Node node(std::move(node_options), loop, (*host)->get_transport(),
            (*host)->get_bulk_thread().get_services(), *opener, (*host)->get_state_file());
  node.set_restart_handler(create_process_restarter());
  NodeFaultInjector injector(loop, node);
  if (arguments.enable_fault_injection) {
    if (const Result<> result = start_fault_injection(loop, *opener, injector, *config); !result) {
      return tl::unexpected(result.error());
    }
  }
  const auto server = HttpServer::start(loop, *tls,
                                        {.listen_address = config->get_listen_address(spec->client_address),
                                         .max_connections = descriptors.client_connection_count},
                                        node.get_http_handler());
  if (!server) return tl::unexpected(server.error());
  if (arguments.event_loop_cpu) {
    if (const Result<> result = set_cpu_affinity({*arguments.event_loop_cpu}); !result)
      return make_error(ErrorCode::kInvalidArgument, "--event-loop-cpu: {}", result.error().message);
  }
  spdlog::info("node {} serves https://{} with {} disks", spec->id, spec->client_address, spec->disks.size());
  (*host)->get_bulk_thread().start(node.get_bulk_handler());
  (*host)->run(arguments.enable_fault_injection ? static_cast<PeerHandler&>(injector) : node);
  return 0;
}

void add_node_run_command(CLI::App& app) {
  auto arguments = std::make_shared<NodeArguments>();
  CLI::App* command = get_command_group(app, "node", "Run and manage storage nodes")
                          .add_subcommand("run", "Run a storage node until SIGTERM");
  command->add_option("--config", arguments->config_file, "The node's config.toml, written by init")
      ->check(check_path_argument)
      ->required();
  command->add_flag("--enable-fault-injection", arguments->enable_fault_injection,
                    "For tests only: apply faults.json on SIGUSR1, and simulate power loss on SIGUSR2");
  command->add_option("--event-loop-cpu", arguments->event_loop_cpu,
                      "Run the event loop on this CPU; other threads keep the CPUs of the process");
  command
      ->add_option("--backup-location", arguments->backup_locations,
                   "A directory or s3://BUCKET/PATH under which the node may write and read backups")
      ->delimiter(',')
      ->envname("TWINSTORE_BACKUP_LOCATIONS");
  set_action(*command, [arguments] { return run_node(*arguments); });
}

const CommandRegistration kRegistration(add_node_run_command);

}  // namespace
}  // namespace twinstore
