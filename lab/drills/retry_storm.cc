#include <fstream>

#include "lab/check/checker.h"
#include "lab/drills/capacity.h"

namespace twinstore {
namespace {

// As fractions of the capacity.
constexpr double kNormalLoad = 0.5;
constexpr double kStormLoad = 3;
constexpr double kMinGoodput = 0.9;
// Of the other offices' transactions, while one office floods.
constexpr double kMinFairSuccess = 0.99;
constexpr Duration kRecoveryTime = 5s;
constexpr double kMaxLatencyRatio = 2;
// Above the peak of the healthy phase. It is the HTTP server's limit on buffered bodies.
constexpr double kMaxMemoryGrowthMib = 512;

// The highest peak resident size among the nodes.
double read_peak_memory_mib(LabCluster& cluster) {
  double peak_kib = 0;
  for (const NodeSpec& node : cluster.get_topology().nodes) {
    const std::optional<ProcessGroup> process = cluster.find_process(node.name);
    if (!process) throw DrillError(fmt::format("node {} is not running", node.name));
    std::ifstream file(fmt::format("/proc/{}/status", process->get_pids().front()));
    for (std::string word; file >> word;) {
      if (double kib = 0; word == "VmHWM:" && file >> kib) peak_kib = std::max(peak_kib, kib);
    }
  }
  return peak_kib / 1024;
}

// Goodput is measured once the first arrivals have had their whole timeout, so that a backlog cannot hide.
void run_excess_phase(Drill& drill, const std::string& name, double capacity) {
  drill.begin_phase(name);
  drill.run_for(std::min(drill.get_options().workload.counter_timeout, drill.get_options().phase_duration));
  const double goodput =
      measure_goodput(drill.get_workload(), TrafficClass::kCounter, drill.get_options().phase_duration);
  drill.report_speed_promise(
      fmt::format("{}: goodput is at least {:g}% of capacity", name, 100 * kMinGoodput),
      goodput >= kMinGoodput * capacity, fmt::format("{:.0f} of {:.0f} tx/s", goodput, capacity));
}

void run_recovery(Drill& drill, const std::string& cause, double normal_rate) {
  Workload& workload = drill.get_workload();
  workload.set_misbehaving_fraction(0);
  workload.set_rate(TrafficClass::kCounter, normal_rate);
  drill.begin_phase("recovery");
  drill.run_for(kRecoveryTime);
  const std::string name = "after-" + cause;
  drill.begin_phase(name);
  drill.run_for(drill.get_options().phase_duration / 2);
  const auto get_p99_ms = [&](std::string_view phase_name) {
    return sum_phase_results(workload, phase_name, TrafficClass::kCounter).latency.get_percentile_ms(0.99);
  };
  // Its slowest arrivals must end before they are judged.
  workload.stop();
  drill.report_speed_promise(
      fmt::format("{}: p99 is at most {:g}x healthy from {} s on", name, kMaxLatencyRatio,
                  kRecoveryTime / 1s),
      std::isfinite(get_p99_ms("healthy")) && get_p99_ms(name) <= kMaxLatencyRatio * get_p99_ms("healthy"),
      fmt::format("{:.1f} ms against {:.1f} ms", get_p99_ms(name), get_p99_ms("healthy")));
}

// One misbehaving office, with records and a history of its own, offers the excess.
void run_flood(Drill& drill, double flood_rate) {
  WorkloadSpec spec = drill.get_options().workload;
  spec.rates = {flood_rate};
  spec.misbehaving_fraction = 1;
  spec.office_name = "flooding-office";
  const auto flood =
      get_value_or_throw(Workload::create(spec, drill.get_cluster().get_layout().get_client_config_path()));
  flood->start("flood");
  drill.get_workload().start("flood");
  drill.report_step("phase flood");
  drill.report_figure("flooding_office_goodput_per_s",
                      measure_goodput(*flood, TrafficClass::kCounter, drill.get_options().phase_duration));
  flood->stop();
  run_recovery(drill, "flood", drill.get_options().workload.rates[0]);

  const ClassResults others = sum_phase_results(drill.get_workload(), "flood", TrafficClass::kCounter);
  drill.report_speed_promise(
      fmt::format("flood: at least {:g}% of the other offices' transactions succeed", 100 * kMinFairSuccess),
      static_cast<double>(others.succeeded_count) >=
          kMinFairSuccess * static_cast<double>(others.scheduled_count),
      fmt::format("{} of {}", others.succeeded_count, others.scheduled_count));
  get_value_or_throw(flood->read_back(drill.get_options().wait_timeout, ""));
  const CheckReport check = check_history(flood->get_history());
  drill.report_promise("the flooding office's history has no anomaly", check.anomalies.empty(),
                       check.anomalies.empty() ? fmt::format("{} acknowledged", check.committed_count)
                                               : check.anomalies.front().description);
}

void run_retry_storm_scenario(Drill& drill, const Capacity& capacity) {
  Workload& workload = drill.get_workload();
  const double normal_rate = drill.get_options().workload.rates[0];
  report_capacity(drill, capacity);
  drill.end_availability_promise();
  const double healthy_mib = read_peak_memory_mib(drill.get_cluster());

  workload.set_rate(TrafficClass::kCounter, kStormLoad * capacity.burst_counter);
  run_excess_phase(drill, "surge", capacity.burst_counter);
  run_recovery(drill, "surge", normal_rate);
  report_answered_share(drill, "surge");

  workload.start("recovery");
  workload.set_misbehaving_fraction(1);
  workload.set_rate(TrafficClass::kCounter, kStormLoad * capacity.reconnecting_counter);
  run_excess_phase(drill, "storm", capacity.reconnecting_counter);
  run_recovery(drill, "storm", normal_rate);

  run_flood(drill, kStormLoad * capacity.reconnecting_counter);
  const double peak_mib = read_peak_memory_mib(drill.get_cluster());
  drill.report_promise(fmt::format("no node's memory grows by more than {} MiB", kMaxMemoryGrowthMib),
                       healthy_mib > 0 && peak_mib <= healthy_mib + kMaxMemoryGrowthMib,
                       fmt::format("from {:.0f} to {:.0f} MiB", healthy_mib, peak_mib));
}

}  // namespace

DrillDefinition define_retry_storm_drill() {
  // A handshake costs the generator more than it costs a node, so the nodes get few of the CPUs.
  constexpr size_t kNodesPerCpu = 2;
  return define_capacity_drill(
      "retry-storm", "Offer 3x capacity in counter transactions, from clients that misbehave",
      [](DrillOptions& options) -> Drill::Scenario {
        const Capacity capacity = measure_cluster_capacity(options);
        options.workload.rates = {kNormalLoad * capacity.counter};
        return [capacity](Drill& drill) { run_retry_storm_scenario(drill, capacity); };
      },
      kNodesPerCpu);
}

}  // namespace twinstore
