#pragma once

#include "client/blocking_client.h"
#include "sim/cluster.h"

namespace twinstore::sim {

// Runs a blocking program, such as a restore, on a machine of its own. Its threads are fibers, which run one
// at a time inside events of the simulation. Their futures, condition variables, joins, sleeps, clocks and
// random bytes use the machine, so a run is deterministic. A thread must hold no mutex while it blocks. The
// process must outlive the simulation's last event.
class BlockingProcess {
 public:
  // The client has an admin token.
  using Program = std::function<void(Client&)>;

  BlockingProcess(Cluster& cluster, std::string name, SiteId site, Program program);
  ~BlockingProcess();

  Machine& get_machine() { return machine_; }
  // Whether the program has neither returned nor crashed.
  [[nodiscard]] bool is_running() const { return machine_.is_up(); }
  // Ends the program as SIGKILL does. Its threads stay blocked, and never free their memory.
  void crash();

 private:
  Machine machine_;
  std::optional<Client> client_;
};

}  // namespace twinstore::sim
