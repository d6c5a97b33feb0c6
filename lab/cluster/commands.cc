#include "lab/cluster/commands.h"

#include <boost/json.hpp>

#include "lab/cluster/faults.h"
#include "lab/cluster/link_process.h"

namespace twinstore {
namespace {

void add_up_command(CLI::App& app) {
  struct Arguments {
    std::filesystem::path directory;
    LabOptions options;
    uint32_t timeout_seconds = 180;
    bool prints_json = false;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command =
      app.add_subcommand("up", "Create or restart a lab cluster, and return when it is healthy");
  add_directory_option(*command, arguments->directory);
  add_lab_options(*command, arguments->options);
  command->add_option("--timeout", arguments->timeout_seconds, "Seconds to wait for a healthy cluster")
      ->capture_default_str();
  command->add_flag("--json", arguments->prints_json, "Print the result as JSON");
  command->callback([arguments, command] {
    LabOptions options = arguments->options;
    if (const Result<LabLayout> existing = LabLayout::load(arguments->directory)) {
      options = override_lab_options(existing->manifest.options, options, *command);
    }
    const auto cluster =
        get_value_or_exit(LabCluster::start(options, arguments->directory, arguments->timeout_seconds * 1s));
    const std::string client_config = cluster->get_layout().get_client_config_path();
    const size_t node_count = cluster->get_topology().nodes.size();
    const size_t disk_count = node_count * options.disks_per_node;
    if (arguments->prints_json) {
      fmt::print("{}\n", boost::json::serialize(boost::json::object{{"client_config", client_config},
                                                                    {"node_count", node_count},
                                                                    {"disk_count", disk_count}}));
    } else {
      fmt::print("Healthy: {} nodes, {} {} disks.\nTry: twinstore status --config {}\n", node_count,
                 disk_count, options.disk_mode, client_config);
    }
  });
}

void add_down_command(CLI::App& app) {
  auto directory = std::make_shared<std::filesystem::path>();
  CLI::App* command = app.add_subcommand("down", "Stop every process of a lab cluster, and keep its data");
  add_directory_option(*command, *directory);
  auto destroy = std::make_shared<bool>(false);
  command->add_flag("--destroy", *destroy, "Also delete the lab's directory and its disks");
  command->callback([directory, destroy] {
    const auto cluster = get_value_or_exit(LabCluster::open(*directory));
    get_value_or_exit(cluster->stop());
    const LabLayout& layout = cluster->get_layout();
    if (*destroy) {
      layout.remove_data();
      std::filesystem::remove_all(layout.directory);
    } else if (!layout.manifest.memory_directory.empty()) {
      fmt::print("The modelled disks stay in memory, in {}. down --destroy deletes them.\n",
                 layout.manifest.memory_directory);
    }
  });
}

void add_fault_command(CLI::App& app) {
  struct Arguments {
    std::filesystem::path directory;
    std::string action;
    std::string target;
    FaultOptions options;
  };
  auto arguments = std::make_shared<Arguments>();
  CLI::App* command = app.add_subcommand("fault", "Inject a fault into a lab cluster, or undo one");
  command->footer("Actions:\n" + describe_fault_actions());
  command->add_option("ACTION", arguments->action, "See below")->required();
  command
      ->add_option("TARGET", arguments->target,
                   "site:north, node:north-03, group:north-g3, disk:north-03-d07, controller:witness, link, "
                   "link:north-south or all")
      ->required();
  add_directory_option(*command, arguments->directory);
  FaultOptions& options = arguments->options;
  command
      ->add_option("--disk-mb-s", options.disk_mb_s,
                   "slow: limit each disk to this many MB per second instead")
      ->check(CLI::Range(0.0, 1e6));
  command
      ->add_option("--latency-ms", options.latency_ms,
                   "slow: added to each disk read and sync; delay: to each peer message; block: the length "
                   "of each block")
      ->check(CLI::Range(0.0, 60000.0))
      ->capture_default_str();
  command->add_option("--slowdown", options.slowdown, "slow: multiplies disk service times instead")
      ->check(CLI::Range(1.0, 1e6));
  command->add_option("--link-mbit", options.link_mbit,
                      "slow link: the new rate (default: a tenth of the lab's)");
  command->add_option("--link-rtt-ms", options.link_rtt_ms, "slow link: the new round trip time");
  command->add_option("--seed", options.seed, "corrupt: chooses the bits")->capture_default_str();
  command->callback([arguments] {
    const auto cluster = get_value_or_exit(LabCluster::open(arguments->directory));
    get_value_or_exit(inject_fault(*cluster, arguments->action, arguments->target, arguments->options));
  });
}

void add_link_command(CLI::App& app) {
  auto directory = std::make_shared<std::filesystem::path>();
  auto owner_pid = std::make_shared<pid_t>(0);
  CLI::App* command = app.add_subcommand("link", "Run a lab's link emulator; up starts it")->group("");
  add_directory_option(*command, *directory);
  command->add_option("--owner-pid", *owner_pid, "Destroy the lab when this parent process exits");
  command->callback([directory, owner_pid] { get_value_or_exit(run_link_process(*directory, *owner_pid)); });
}

}  // namespace

void add_cluster_commands(CLI::App& app) {
  add_up_command(app);
  add_down_command(app);
  add_fault_command(app);
  add_link_command(app);
}

}  // namespace twinstore
