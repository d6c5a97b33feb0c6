// The drills "overload" and "deferred-work".

#include "lab/drills/capacity.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

// The overload as fractions of one site's capacity. They total 1.2: 170% of a normal load of 70%.
constexpr double kCounterLoad = 0.6;
constexpr double kBatchLoad = 0.3;
constexpr double kReportLoad = 0.3;
constexpr double kMinCounterSuccess = 0.999;
constexpr double kMaxLatencyRatio = 2;
// The outage's length, in phase durations. Write buffers and deferred compactions absorb the first 30 to 60 s
// of an overload of the disks.
constexpr int kOutagePhaseCount = 2;
constexpr int kDiskOutagePhaseCount = 9;
// As multiples of the normal load.
constexpr double kOverload = 1.7;
constexpr double kLightLoad = 0.425;
constexpr double kMinIdleThroughput = 0.9;
// After its last counter request, a cluster takes this long to count as idle.
constexpr Duration kCounterActivityPeriod = 2500ms;
constexpr std::array kDeferrableClasses = {TrafficClass::kBatch, TrafficClass::kReport};

// By TrafficClass.
std::array<double, kTrafficClassCount> get_normal_rates(const Capacity& capacity) {
  return {kCounterLoad / kOverload * capacity.counter, 0, kBatchLoad / kOverload * capacity.batch,
          kReportLoad / kOverload * capacity.report};
}

// `fraction` 1 is the normal load.
void set_load(Drill& drill, double fraction) {
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    drill.get_workload().set_rate(static_cast<TrafficClass>(index),
                                  fraction * drill.get_options().workload.rates[index]);
  }
}

void run_phase(Drill& drill, const std::string& name) {
  drill.begin_phase(name);
  drill.run_for(drill.get_options().phase_duration);
}

void lose_north(Drill& drill) {
  drill.begin_phase("failover");
  set_load(drill, kOverload);
  fail_north(drill, "kill");
  drill.inject("wipe", "site:north");
}

// North returns empty.
void run_rebuild_phase(Drill& drill) {
  drill.inject("start", "site:north");
  run_phase(drill, "rebuild");
}

ClassResults sum_deferrable_results(Drill& drill, std::initializer_list<const char*> phase_names) {
  ClassResults sum;
  for (const char* name : phase_names) {
    for (const TrafficClass traffic_class : kDeferrableClasses)
      sum.merge(sum_phase_results(drill.get_workload(), name, traffic_class));
  }
  return sum;
}

void report_excess_load(Drill& drill) {
  const ClassResults outage = sum_deferrable_results(drill, {"outage"});
  drill.report_speed_promise(
      "the load exceeds capacity, and batch work and reports are shed", outage.refused_count > 0,
      fmt::format("{} of {} refused in the outage", outage.refused_count, outage.scheduled_count));
}

// On a machine of any speed, the fraction of requests that get a busy reply falls with their priority.
void report_shedding_order(Drill& drill) {
  const ClassResults counters = sum_phase_results(drill.get_workload(), "outage", TrafficClass::kCounter);
  const ClassResults deferrable = sum_deferrable_results(drill, {"outage"});
  drill.report_promise("batch work and reports are refused before counters",
                       counters.busy_reply_count * deferrable.attempt_count <=
                           deferrable.busy_reply_count * counters.attempt_count,
                       fmt::format("busy replies in the outage: {} of {}, and {} of {} counter requests",
                                   deferrable.busy_reply_count, deferrable.attempt_count,
                                   counters.busy_reply_count, counters.attempt_count));
}

void report_counter_promises(Drill& drill, const std::string& phase_name) {
  const double healthy_ms = sum_phase_results(drill.get_workload(), "normal", TrafficClass::kCounter)
                                .latency.get_percentile_ms(0.99);
  const ClassResults counters = sum_phase_results(drill.get_workload(), phase_name, TrafficClass::kCounter);
  const double p99_ms = counters.latency.get_percentile_ms(0.99);
  drill.report_speed_promise(
      fmt::format("{}: at least {:g}% of counters succeed", phase_name, 100 * kMinCounterSuccess),
      static_cast<double>(counters.succeeded_count) >=
          kMinCounterSuccess * static_cast<double>(counters.scheduled_count),
      fmt::format("{} of {}", counters.succeeded_count, counters.scheduled_count));
  drill.report_speed_promise(
      fmt::format("{}: counter p99 is at most {:g}x normal", phase_name, kMaxLatencyRatio),
      std::isfinite(healthy_ms) && p99_ms <= kMaxLatencyRatio * healthy_ms,
      fmt::format("{:.1f} ms against {:.1f} ms", p99_ms, healthy_ms));
  drill.report_speed_promise(
      phase_name + ": no counter gets a busy reply", counters.busy_reply_count == 0,
      fmt::format("{} of {} requests", counters.busy_reply_count, counters.attempt_count));
}

void run_overload_scenario(Drill& drill) {
  // Phase "healthy" includes the warm-up.
  run_phase(drill, "normal");
  lose_north(drill);
  drill.begin_phase("outage");
  const DrillOptions& options = drill.get_options();
  drill.run_for((options.disk_mb_s > 0 ? kDiskOutagePhaseCount : kOutagePhaseCount) * options.phase_duration);
  run_rebuild_phase(drill);
  drill.get_workload().stop();

  report_excess_load(drill);
  report_shedding_order(drill);
  for (const char* phase_name : {"outage", "rebuild"}) report_counter_promises(drill, phase_name);
  const ClassResults deferrable =
      sum_deferrable_results(drill, {"healthy", "normal", "failover", "outage", "rebuild"});
  drill.report_speed_promise(
      "every batch and report request gets a result or a busy reply",
      deferrable.silent_timeout_count + deferrable.timed_out_count + deferrable.error_count == 0,
      fmt::format("{} requests: {} busy, {} silent; {} arrivals timed out, {} had another error",
                  deferrable.attempt_count, deferrable.busy_reply_count, deferrable.silent_timeout_count,
                  deferrable.timed_out_count, deferrable.error_count));
}

void report_idle_throughput(Drill& drill, std::string_view subject, std::string_view baseline_name,
                            double throughput, double baseline) {
  drill.report_speed_promise(fmt::format("on an idle site, {} {:g}% of the rate {}", subject,
                                         100 * kMinIdleThroughput, baseline_name),
                             baseline > 0 && throughput >= kMinIdleThroughput * baseline,
                             fmt::format("{:.1f} of {:.1f} per second", throughput, baseline));
}

// As in the calibration, and at the same point in the data's growth. Only this baseline shows a cost of
// admission control that all priorities pay.
void report_idle_throughputs(Drill& drill, const Capacity& capacity) {
  const auto measure = [&](TrafficClass traffic_class) {
    return measure_sustained_throughput(drill.get_cluster(), drill.get_options(), drill.get_workload(),
                                        traffic_class, drill.get_options().phase_duration / 2);
  };
  report_idle_throughput(drill, "batch work gets", "without admission control", measure(TrafficClass::kBatch),
                         capacity.batch);
  report_idle_throughput(drill, "reports get", "without admission control", measure(TrafficClass::kReport),
                         capacity.report);
}

// The baseline is the same work at counter priority, on the same data. The runs alternate in mirrored order,
// so that a drift in the data or in the machine's speed affects both alike. Reports have no such baseline:
// at counter priority they would not share snapshots.
void report_idle_batch_throughput(Drill& drill) {
  const DrillOptions& options = drill.get_options();
  // Indexed by whether the priority is raised.
  std::array<double, 2> throughputs{};
  constexpr std::array kRuns = {false, true, true, false, true, false, false, true};
  for (const bool is_raised : kRuns) {
    drill.get_workload().set_priority_raised(is_raised);
    throughputs.at(is_raised ? 1 : 0) +=
        measure_sustained_throughput(drill.get_cluster(), options, drill.get_workload(), TrafficClass::kBatch,
                                     options.phase_duration / 4) /
        (0.5 * kRuns.size());
    drill.get_workload().set_priority_raised(false);
    if (is_raised) drill.run_for(std::min(kCounterActivityPeriod, options.phase_duration / 4));
  }
  report_idle_throughput(drill, "batch work gets", "at counter priority", throughputs[0], throughputs[1]);
}

void run_deferred_work_scenario(Drill& drill, const Capacity& capacity) {
  Workload& workload = drill.get_workload();
  const DrillOptions& options = drill.get_options();
  lose_north(drill);
  run_phase(drill, "outage");
  set_load(drill, 0);
  drill.begin_phase("drain");
  drill.run_for(std::min(options.workload.background_timeout, options.phase_duration));
  report_idle_throughputs(drill, capacity);
  report_idle_batch_throughput(drill);

  drill.begin_phase("load-returns");
  set_load(drill, kOverload);
  run_rebuild_phase(drill);
  drill.begin_phase("load-falls");
  set_load(drill, kLightLoad);
  drill.report_figure("rebuild_after_load_falls_s", convert_to_seconds(drill.wait_for_full_redundancy()));
  run_phase(drill, "light");
  workload.stop();

  report_excess_load(drill);
  const ClassResults light = sum_deferrable_results(drill, {"light"});
  drill.report_speed_promise(
      "once load falls, the rebuild, batch work and reports all complete",
      light.succeeded_count > 0 && light.get_failed_count() == 0,
      fmt::format("full redundancy; {} of {} arrivals", light.succeeded_count, light.scheduled_count));
}

auto make_preparation(std::function<void(Drill&, const Capacity&)> scenario) {
  return [scenario = std::move(scenario)](DrillOptions& options) -> Drill::Scenario {
    const Capacity capacity = measure_site_capacity(options);
    options.workload.rates = get_normal_rates(capacity);
    return [scenario, capacity](Drill& drill) {
      report_capacity(drill, capacity);
      scenario(drill, capacity);
    };
  };
}

}  // namespace

DrillDefinition define_overload_drill() {
  return define_capacity_drill(
      "overload", "Lose North, and offer South 170% of its normal load",
      make_preparation([](Drill& drill, const Capacity&) { run_overload_scenario(drill); }));
}

DrillDefinition define_deferred_work_drill() {
  return define_capacity_drill("deferred-work", "Shed work under overload, and complete it when load falls",
                               make_preparation(run_deferred_work_scenario));
}

}  // namespace twinstore
