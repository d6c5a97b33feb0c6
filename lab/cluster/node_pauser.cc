#include "lab/cluster/node_pauser.h"

#include <csignal>
#include <random>

#include "lab/cluster/process_group.h"

namespace twinstore {
namespace {

constexpr Duration kMeanPause = 5ms;
// Finding a process reads /proc, so it is repeated only after this many pauses.
constexpr int kPausesPerLookup = 20;

void pause_repeatedly(const std::stop_token& stop, const std::filesystem::path& pid_file, double percent) {
  std::mt19937_64 random(std::random_device{}());
  std::exponential_distribution factor;
  while (!stop.stop_requested()) {
    const std::optional<ProcessGroup> group = ProcessGroup::find(pid_file);
    for (int index = 0; index < kPausesPerLookup && !stop.stop_requested(); ++index) {
      std::this_thread::sleep_for(kMeanPause * factor(random) * (100 - percent) / percent);
      if (group) group->signal_leader(SIGSTOP);
      std::this_thread::sleep_for(kMeanPause * factor(random));
      if (group) group->signal_leader(SIGCONT);
    }
  }
}

}  // namespace

std::vector<std::jthread> start_node_pausers(const LabLayout& layout) {
  std::vector<std::jthread> threads;
  const double percent = layout.manifest.options.pause_percent;
  if (percent == 0) return threads;
  for (const NodeSpec& node : layout.topology.nodes)
    threads.emplace_back(pause_repeatedly, layout.get_pid_path(node.name), percent);
  return threads;
}

}  // namespace twinstore
