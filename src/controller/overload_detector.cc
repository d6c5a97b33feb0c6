#include "controller/overload_detector.h"

#include <algorithm>
#include <set>

namespace twinstore {
namespace {

constexpr Duration kMemoryPeriod = 15s;
constexpr size_t kMinPairCount = 2;
constexpr size_t kMachinesPerPair = 16;

}  // namespace

Duration OverloadDetector::update_eviction_delay(const ClusterMap& map, const ReportTable& reports,
                                                 Time now) {
  for (const auto& [reporter, record] : reports.get_records()) {
    if (reports.find_current_record(reporter, now) == nullptr || map.find_node(reporter) == nullptr) continue;
    for (const auto& [target, since] : record.unreachable_since) {
      const NodeRecord* target_record = reports.find_current_record(target, now);
      const wire::NodeInfo* target_node = map.find_node(target);
      if (target_record == nullptr || target_node == nullptr ||
          target_node->site() != map.get_node(reporter).site())
        continue;
      // Neither process has just started, and the target has reported since. A lasting cut is real.
      const Time start_time = std::max(record.process_start_time, target_record->process_start_time);
      if (since - start_time > 5 * timing_.suspicion_timeout && target_record->receive_time > since &&
          now - since < kPersistentCutAge) {
        false_suspicions_[{reporter, target}] = now;
      }
    }
  }
  std::erase_if(false_suspicions_, [&](const auto& entry) { return now - entry.second > kMemoryPeriod; });

  const MachineTable& machines = map.get_machines();
  std::set<MachineId> paired;
  for (const auto& [nodes, time] : false_suspicions_) {
    const MachineId first = machines.get_machine(nodes.first);
    const MachineId second = machines.get_machine(nodes.second);
    if (first != second && !paired.contains(first) && !paired.contains(second))
      paired.insert({first, second});
  }
  const size_t machine_count = machines.count_machines(0) + machines.count_machines(1);
  if (paired.size() / 2 < std::max(kMinPairCount, machine_count / kMachinesPerPair)) return 0ns;
  TWINSTORE_PROBE("controller.delay_evictions");
  return kPersistentCutAge;
}

}  // namespace twinstore
