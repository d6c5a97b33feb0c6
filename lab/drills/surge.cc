#include "lab/drills/capacity.h"

namespace twinstore {
namespace {

// As multiples of the capacity.
constexpr double kNormalLoad = 0.5;
constexpr std::array kSurgeLoads = {2, 5};
constexpr double kMinGoodput = 0.9;

void run_surge_scenario(Drill& drill, const Capacity& capacity) {
  Workload& workload = drill.get_workload();
  const Duration duration = drill.get_options().phase_duration;
  report_capacity(drill, capacity);
  drill.end_availability_promise();
  for (const int load : kSurgeLoads) {
    const std::string name = fmt::format("surge-{}x", load);
    workload.set_rate(TrafficClass::kCounter, load * capacity.burst_counter);
    drill.begin_phase(name);
    const double first_goodput = measure_goodput(workload, TrafficClass::kCounter, duration / 5);
    const double later_goodput = measure_goodput(workload, TrafficClass::kCounter, duration * 4 / 5);
    drill.report_speed_promise(
        fmt::format("{}: goodput is at least {:g}% of capacity from the start", name, 100 * kMinGoodput),
        std::min(first_goodput, later_goodput) >= kMinGoodput * capacity.burst_counter,
        fmt::format("{:.0f} in the first fifth, then {:.0f} of {:.0f} tx/s", first_goodput, later_goodput,
                    capacity.burst_counter));
    workload.set_rate(TrafficClass::kCounter, drill.get_options().workload.rates[0]);
    drill.begin_phase("recovery");
    drill.run_for(duration);
  }
  workload.stop();
  for (const int load : kSurgeLoads) report_answered_share(drill, fmt::format("surge-{}x", load));
}

}  // namespace

DrillDefinition define_surge_drill() {
  // The generator must offer five times what the nodes serve.
  constexpr size_t kNodesPerCpu = 4;
  return define_capacity_drill(
      "surge", "Offer 2x and 5x capacity in counter transactions",
      [](DrillOptions& options) -> Drill::Scenario {
        const Capacity capacity = measure_cluster_capacity(options);
        options.workload.rates = {kNormalLoad * capacity.counter};
        return [capacity](Drill& drill) { run_surge_scenario(drill, capacity); };
      },
      kNodesPerCpu);
}

}  // namespace twinstore
