#pragma once

#include <map>
#include <set>

#include "sim/cluster.h"

namespace twinstore::sim {

struct FaultOptions {
  // The mean time between faults.
  Duration interval = 1s;
  Duration max_duration = 4s;
  // Each kind of fault is enabled with this probability, so that seeds stress different paths.
  double kind_probability = 0.4;
  // After a map change, another fault follows within milliseconds with this probability.
  double follow_up_probability = 0.05;
};

// Injects random, overlapping faults until it is stopped. Between two moments of full redundancy it
// destroys at most one disk group or one site, so the design promises that no answer is wrong. It must
// outlive the simulation's last event.
class FaultInjector {
 public:
  FaultInjector(Cluster& cluster, FaultOptions options);

  // Faults in progress remain until Cluster::heal().
  void stop() { lifetime_.reset(); }
  // A site was destroyed amid other faults, and full redundancy has not returned since. Writes may have
  // been acknowledged in that site alone, so volumes may wait forever.
  [[nodiscard]] bool may_have_lost_data() const { return may_have_lost_data_; }
  // Since the last moment of full redundancy. The map may not show a rollback.
  [[nodiscard]] bool has_destroyed_data() const { return !destroyed_groups_.empty(); }

 private:
  using Injection = void (FaultInjector::*)();

  void schedule_fault();
  void inject_fault();
  void schedule_undo(Task undo);
  // Makes a random volume lose its owner.
  void depose_owner();
  void observe_redundancy();

  std::vector<PeerId> draw_peers();
  // At least one.
  std::vector<PeerId> draw_witnesses();
  std::vector<DiskId> draw_disks();
  NetworkFault draw_network_scope();
  void add_network_fault(std::string_view name, NetworkFault fault);
  void stop_peers(const std::vector<PeerId>& peers, bool is_power_loss);
  void impair_disks(std::string_view name, const std::vector<DiskId>& disks,
                    const std::function<void(Disk&)>& impair);
  // Returns false, and records nothing, if the fault would exceed what the design survives.
  bool reserve_destruction(const std::vector<DiskId>& disks);
  void destroy_disks(std::string_view name, const std::function<void(Disk&)>& destroy);

  void crash_processes();
  void cut_power();
  void black_out();
  void lose_witness();
  void pause_processes();
  void change_clock();
  void cut_network();
  void cut_link();
  void degrade_network();
  void delay_message_kind();
  void degrade_client_network();
  void disturb_metadata();
  void fail_disks();
  void stop_commit_log();
  void fill_disks();
  void hang_disks();
  void slow_down_disks();
  void corrupt_disks();
  void wipe_disks();
  void roll_back_disks();
  void destroy_site();
  void destroy_site_amid_faults();
  void wipe_site(SiteId site);
  void resume_after_failover(SiteId lost_site);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const FaultOptions options_;
  std::vector<Injection> injections_;
  // Earlier images of each disk.
  std::map<DiskId, std::vector<DiskImage>> images_;

  // Since the last moment of full redundancy.
  std::set<std::string> destroyed_groups_;
  bool may_have_lost_data_ = false;
  bool is_suspended_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
