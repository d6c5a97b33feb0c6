#include <spdlog/sinks/stdout_color_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <csignal>

#include "lab/cluster/commands.h"

namespace {

// The link emulator and the workload each hold thousands of sockets. Child processes inherit the limit.
void raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace

int main(int argc, char** argv) {
  spdlog::set_default_logger(spdlog::stderr_color_mt("lab"));
  std::signal(SIGPIPE, SIG_IGN);
  raise_open_file_limit();

  CLI::App app("Runs a two-site Twinstore cluster on this machine, with load and faults.", "twinstore-lab");
  app.require_subcommand(1);
  twinstore::add_cluster_commands(app);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
