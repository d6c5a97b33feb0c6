// drill slow-disk: one disk turns slow or hangs, or all disks slow down together.

#include "lab/check/checker.h"
#include "lab/drills/drills.h"

namespace twinstore {
namespace {

constexpr double kSlowdown = 100;
constexpr Duration kRecoveryLimit = 2s;
constexpr double kMaxLatencyRatio = 1.25;
constexpr Duration kMaxHungDiskGap = 300ms;

// The disk that owns the most volumes, so that both owners and members are affected.
std::string choose_disk(Drill& drill) {
  const v1::GetStatusResponse status = get_value_or_throw(drill.get_cluster().get_status());
  return std::ranges::max_element(status.disks(), {}, &v1::DiskStatus::owned_volume_count)->name();
}

const PhaseResults& get_phase(const WorkloadResults& results, std::string_view name) {
  return *std::ranges::find(results.phases, name, &PhaseResults::name);
}

// Runs phases "baseline", "fault" (kRecoveryLimit), "evicted" and "rebuild", and stops the workload.
void run_disk_fault(Drill& drill, std::string_view action) {
  const DrillOptions& options = drill.get_options();
  // Phase "healthy" follows the preload directly, and its higher latency would make the limit too easy.
  drill.begin_phase("baseline");
  drill.run_for(options.phase_duration);
  const std::string disk = choose_disk(drill);
  const std::string target = "disk:" + disk;
  drill.begin_phase("fault");
  const Time fault_time = drill.get_workload().now();
  drill.inject(action, target, {.slowdown = kSlowdown});
  const auto is_evicted = [&] {
    const v1::GetStatusResponse status = get_value_or_throw(drill.get_cluster().get_status(false));
    return std::ranges::find(status.disks(), disk, &v1::DiskStatus::name)->replica_count() == 0;
  };
  // On a busy machine the latency of other work could hide a disk that was left in service.
  const bool was_evicted =
      wait_until(is_evicted, options.is_correctness_only ? options.wait_timeout : kRecoveryLimit, 50ms);
  const Duration eviction_delay = drill.get_workload().now() - fault_time;
  const std::string evidence = fmt::format("{} after {:.2f} s", was_evicted ? "evicted" : "in service",
                                           convert_to_seconds(eviction_delay));
  if (options.is_correctness_only) drill.report_promise("the disk is evicted", was_evicted, evidence);
  drill.report_speed_promise(fmt::format("the disk is evicted within {} s", kRecoveryLimit / 1s),
                             was_evicted && eviction_delay <= kRecoveryLimit, evidence);
  drill.run_for(kRecoveryLimit - eviction_delay);
  drill.begin_phase("evicted");
  drill.run_for(options.phase_duration);
  drill.begin_phase("rebuild");
  drill.inject("heal", target);
  drill.report_figure("time_to_full_redundancy_s", convert_to_seconds(drill.wait_for_full_redundancy()));
  drill.get_workload().stop();
  drill.report_p99_recovery("evicted", kMaxLatencyRatio, kRecoveryLimit);
}

void run_slow_scenario(Drill& drill) { run_disk_fault(drill, "slow"); }

// Among the transactions that started from phase `first` to phase `last`. Call after the workload has
// stopped.
ServiceGap find_longest_gap(const Drill& drill, std::string_view first, std::string_view last) {
  const WorkloadResults results = drill.get_workload().get_results();
  const std::vector<ServiceGap> gaps = measure_service_gaps(
      drill.get_workload().get_history(), get_phase(results, first).start, get_phase(results, last).end);
  if (gaps.empty()) throw DrillError(fmt::format("no transaction started in phases {} to {}", first, last));
  return gaps[0];
}

void run_hung_scenario(Drill& drill) {
  run_disk_fault(drill, "hang");
  const ServiceGap gap = find_longest_gap(drill, "fault", "evicted");
  const double gap_seconds = convert_to_seconds(gap.length);
  drill.report_figure("hung_disk_gap_s", gap_seconds);
  drill.report_speed_promise(
      fmt::format("a hung disk stops no volume for more than {} s", convert_to_seconds(kMaxHungDiskGap)),
      gap.length <= kMaxHungDiskGap, fmt::format("{:.3f} s, on volume {}", gap_seconds, gap.volume));
}

// The promises that replace the common ones, which end when all disks slow down.
void report_all_slow_availability(Drill& drill) {
  const DrillOptions& options = drill.get_options();
  const ServiceGap gap = find_longest_gap(drill, "all-slow", "recovered");
  drill.report_promise(fmt::format("slow disks stop no volume for more than {} s",
                                   convert_to_seconds(options.max_service_gap)),
                       gap.length <= options.max_service_gap,
                       fmt::format("{:.2f} s, on volume {}", convert_to_seconds(gap.length), gap.volume));
  const WorkloadResults results = drill.get_workload().get_results();
  const ClassResults& counters = get_phase(results, "recovered").get_class(TrafficClass::kCounter);
  drill.report_promise(
      fmt::format("at least {:g}% of counter transactions succeed from {} s after the disks recover",
                  100 * options.min_success_fraction, kRecoveryLimit / 1s),
      counters.has_success_fraction(options.min_success_fraction),
      fmt::format("{} of {}", counters.succeeded_count, counters.scheduled_count));
}

void run_all_slow_scenario(Drill& drill) {
  const v1::GetStatusResponse before = get_value_or_throw(drill.get_cluster().get_status());
  // Disks this slow cannot carry the load, so admission control refuses a part of it.
  drill.end_availability_promise();
  drill.begin_phase("all-slow");
  drill.inject("slow", "site:north", {.slowdown = kSlowdown});
  drill.inject("slow", "site:south", {.slowdown = kSlowdown});
  drill.run_for(drill.get_options().phase_duration);
  drill.begin_phase("healed");
  drill.inject("heal", "all");
  drill.run_for(kRecoveryLimit);
  drill.begin_phase("recovered");
  drill.run_for(drill.get_options().phase_duration);

  drill.report_unchanged_epochs("nothing is evicted when all disks slow down and recover together", before);
  drill.get_workload().stop();
  report_all_slow_availability(drill);
}

}  // namespace

DrillDefinition define_slow_disk_drill() {
  DrillDefinition drill{
      .name = "slow-disk",
      .description = "One disk turns 100 times slower or hangs; all disks slow down together",
      .scenarios = {
          {"slow", run_slow_scenario}, {"hung", run_hung_scenario}, {"all-slow", run_all_slow_scenario}}};
  // Real disks of a lab share one device, so they are not independent.
  drill.defaults.lab.disk_mode = "modelled";
  return drill;
}

}  // namespace twinstore
