#pragma once

#include <list>
#include <map>
#include <tuple>

#include "admission/link_sender.h"
#include "admission/load_monitor.h"
#include "admission/rate_meter.h"
#include "admission/resync_budget.h"
#include "replication/resync_pacer.h"

namespace twinstore {

// Paces a node's resynchronization. As a target it lets the riskiest volumes fetch first, under a budget
// per disk and one for the CPU, which follow the queueing delay here and at the sources. As a source it paces
// the link.
class DelayPacer final : public ResyncPacer {
 public:
  DelayPacer(NodeId node, ControlOptions options, Runtime& runtime, Transport& transport,
             const ClusterMap& map, const LoadMonitor& load);

  void request_permit(ResyncDemand demand, Grant grant) override;
  void send_reply(NodeId target, const wire::Fetch& fetch, wire::PeerMessage reply) override;
  void handle_notice(NodeId sender, const wire::BurstNotice& notice);

  [[nodiscard]] LinkSender& get_link_sender() { return link_sender_; }
  [[nodiscard]] const LinkSender& get_link_sender() const { return link_sender_; }
  [[nodiscard]] bool is_waiting_for_budget() const { return grant_time_ > runtime_.now(); }
  [[nodiscard]] uint64_t get_fetched_bytes() const { return fetched_bytes_; }
  [[nodiscard]] wire::RepairReport make_report() const;
  // Call after each sample of the load monitor.
  void adjust();

 private:
  class Permit;

  struct TargetDisk {
    ResyncBudget budget;
    std::list<ResyncDemand> active;
    RateMeter local_rate;
    RollingMinimum local_fetch_durations;
    // Until then, only last copies are fetched while one is being repaired.
    Time deferred_fetch_time = Time::min();
  };

  // Snapshot states first, then by risk. Ties go to the shortest gap, to a copy in its home site, and then to
  // the lowest volume, so that volumes finish one after another. During an outage, the surviving site thus
  // protects its own volumes first, which leaves the returning site's volumes first in the rebuild.
  using Rank = std::tuple<bool, int, int, LogIndex, bool, VolumeId>;

  static Rank get_rank(const ResyncDemand& demand);

  void grant_soon(Duration wait);
  void grant_permits();

  const NodeId node_;
  const bool is_paced_;
  Runtime& runtime_;
  Transport& transport_;
  const ClusterMap& map_;
  const LoadMonitor& load_;
  LinkSender link_sender_;
  std::multimap<Rank, std::pair<ResyncDemand, Grant>> waiting_;
  ResyncBudget cpu_budget_;
  RateMeter link_rate_;
  std::map<DiskId, TargetDisk> disks_;
  std::optional<Time> grant_time_;
  uint64_t fetched_bytes_ = 0;
  Revision checked_revision_ = 0;
  bool has_last_copy_repair_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
