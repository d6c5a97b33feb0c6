#include "transaction/partner/partner_choice.h"

#include <algorithm>

#include "common/batching_interval.h"
#include "common/check.h"
#include "replication/write_set.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

void PartnerChoice::update_logs() {
  const ClusterMap& map = context_.map;
  if (std::exchange(revision_, map.get_revision()) == map.get_revision()) return;
  logs_by_node_.clear();
  std::vector<VolumeId> remote_logs;
  for (const auto& [id, log] : map.get_commit_logs()) {
    const NodeId owner = map.find_owner_node(id);
    // Before it serves, an owner aborts attempts without remembering them (P2).
    const bool is_serving = log.activated_epoch() >= log.config().owner_since_epoch();
    if (!is_serving || owner != log.home_node() || owner == 0 || owner == context_.node ||
        map.get_node(owner).is_slow() || map.get_disk(log.config().owner()).state() != wire::DISK_STATE_UP)
      continue;
    const bool is_remote = map.are_in_different_sites(owner, context_.node);
    const v1::Durability durability = get_write_durability(map, log.config());
    if (is_remote ? durability != v1::DURABILITY_TWO_SITES : durability == v1::DURABILITY_UNSPECIFIED)
      continue;
    logs_by_node_[owner] = id;
    if (is_remote) remote_logs.push_back(id);
  }
  // Pairs the nodes of the two sites in order, so that a log's acknowledgements are copied to few observers.
  const size_t index = std::ranges::count_if(map.get_nodes(), [&](const auto& entry) {
    return entry.first < context_.node && !map.are_in_different_sites(entry.first, context_.node);
  });
  partner_log_ = remote_logs.empty() ? 0 : remote_logs[index % remote_logs.size()];
}

bool PartnerChoice::is_eligible(const wire::TransactionPlan& plan, WorkClass priority) const {
  return priority == WorkClass::kCounter &&
         estimate_record_bytes(plan) <= context_.commit_limits.max_partner_bytes;
}

void PartnerChoice::record_transaction(const wire::TransactionPlan& plan, WorkClass priority,
                                       const wire::LockTiming& timing) {
  if (is_eligible(plan, priority))
    contended_keys_.record_transaction(plan, timing, context_.runtime.get_task_time());
}

VolumeId PartnerChoice::find_better_log(const wire::TransactionPlan& plan, WorkClass priority) {
  if (!is_eligible(plan, priority)) return 0;
  const VolumeId hot_volume = contended_keys_.find_hottest_volume(plan);
  // A partner saves a link round trip, and costs about a fifth more processor time. A loop that has begun to
  // trade latency for processor time should not trade it back.
  if (hot_volume == 0 && get_batching_interval(context_.runtime) > 0ns) return 0;
  update_logs();
  const ClusterMap& map = context_.map;
  VolumeId log = partner_log_;
  if (hot_volume != 0) {
    TWINSTORE_PROBE("partner.choose_log_of_hot_key");
    const auto entry = logs_by_node_.find(map.find_owner_node(hot_volume));
    log = entry == logs_by_node_.end() ? 0 : entry->second;
  }
  if (log == 0) return 0;
  // Only the chosen log can abort the attempt, so it must not begin while any party is in doubt.
  const auto is_reachable = [&](NodeId node) {
    return node != 0 && context_.leases.get_unreachable_duration(node) == 0ns;
  };
  bool has_remote_owner = false;
  for (const wire::Lock& part : plan.parts()) {
    const NodeId owner = map.find_owner_node(part.volume());
    if (!is_reachable(owner)) return 0;
    has_remote_owner |= map.are_in_different_sites(owner, context_.node);
  }
  return (hot_volume != 0 || has_remote_owner) && is_reachable(map.find_owner_node(log)) ? log : 0;
}

}  // namespace twinstore
