#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>

#include <csignal>

#include "cli/option_values.h"
#include "lab/cluster/commands.h"
#include "lab/drills/drills.h"
#include "lab/workload/commands.h"
#include "lab/workload/fill_command.h"
#include "net/process_host.h"

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("lab"));
  std::signal(SIGPIPE, SIG_IGN);
  // The link emulator and the workload each hold thousands of sockets.
  twinstore::raise_open_file_limit();

  CLI::App app("Runs a two-site Twinstore cluster on this machine, with load and faults.", "twinstore-lab");
  app.require_subcommand(1);
  twinstore::add_cluster_commands(app);
  twinstore::add_workload_command(app);
  twinstore::add_fill_command(app);
  twinstore::add_check_command(app);
  twinstore::add_drill_command(app);
  twinstore::add_demo_command(app);
  twinstore::refuse_missing_values(app, std::span(argv, argc));
  CLI11_PARSE(app, argc, argv);
  return 0;
}
