#include "transaction/partner/partner_choice.h"

#include <algorithm>

#include "common/batching_interval.h"
#include "replication/write_set.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

// Pairs the nodes of the two sites in order, so that a log's acknowledgements are copied to few observers.
VolumeId PartnerChoice::choose_log() const {
  const ClusterMap& map = context_.map;
  std::vector<VolumeId> logs;
  for (const auto& [id, log] : map.get_commit_logs()) {
    const NodeId owner = map.find_owner_node(id);
    // Before it serves, an owner aborts attempts without remembering them (P2).
    const bool is_serving = log.activated_epoch() >= log.config().owner_since_epoch();
    if (is_serving && owner == log.home_node() && map.are_in_different_sites(owner, context_.node) &&
        !map.get_node(owner).is_slow() && map.get_disk(log.config().owner()).state() == wire::DISK_STATE_UP &&
        get_write_durability(map, log.config()) == v1::DURABILITY_TWO_SITES)
      logs.push_back(id);
  }
  if (logs.empty()) return 0;
  const size_t index = std::ranges::count_if(map.get_nodes(), [&](const auto& entry) {
    return entry.first < context_.node && !map.are_in_different_sites(entry.first, context_.node);
  });
  return logs[index % logs.size()];
}

VolumeId PartnerChoice::find_partner_log(const wire::TransactionPlan& plan, WorkClass priority) {
  // A partner saves a link round trip, and costs about a fifth more processor time. A loop that has begun to
  // trade latency for processor time should not trade it back.
  if (priority != WorkClass::kCounter || get_batching_interval(context_.runtime) > 0ns) return 0;
  const ClusterMap& map = context_.map;
  if (std::exchange(revision_, map.get_revision()) != map.get_revision()) log_ = choose_log();
  if (log_ == 0 || estimate_record_bytes(plan) > context_.commit_limits.max_partner_bytes) return 0;
  // Only the partner can abort the attempt, so it must not begin while any party is in doubt.
  const auto is_reachable = [&](NodeId node) {
    return node != 0 && context_.leases.get_unreachable_duration(node) == 0ns;
  };
  bool has_remote_owner = false;
  for (const wire::Lock& part : plan.parts()) {
    const NodeId owner = map.find_owner_node(part.volume());
    if (!is_reachable(owner)) return 0;
    has_remote_owner |= map.are_in_different_sites(owner, context_.node);
  }
  return has_remote_owner && is_reachable(map.find_owner_node(log_)) ? log_ : 0;
}

}  // namespace twinstore
