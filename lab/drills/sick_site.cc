// drill sick-site: North's storage, or the link, degrades to each of several levels from healthy to dead.

#include "lab/drills/drills.h"

namespace twinstore {
namespace {

constexpr Duration kRecoveryLimit = 10s;
constexpr double kMinSuccessFraction = 0.999;
// The registry's peak of 2,000 transactions a second on 48 nodes is 333 on the default 8. This is 170% of it.
constexpr double kDefaultRate = 570;

struct SiteFault {
  std::function<void(Drill&)> inject;
  // Findings, or the cause of a suspension, of which status must show one if North is not fully mirrored.
  std::vector<std::string> causes;
  // Counters could not be served with North in the write sets.
  bool is_severe = false;
};

// The codes of the findings, and the cause of each suspension.
std::vector<std::string> list_causes(const v1::GetStatusResponse& status) {
  std::vector<std::string> causes;
  for (const v1::SiteStatus& site : status.sites()) {
    if (site.has_mirroring_suspension())
      causes.push_back(v1::SuspensionCause_Name(site.mirroring_suspension().cause()));
  }
  for (const v1::HealthFinding& finding : status.findings()) causes.push_back(finding.code());
  return causes;
}

bool has_cause(const v1::GetStatusResponse& status, const SiteFault& fault) {
  const std::vector<std::string> causes = list_causes(status);
  return std::ranges::find_first_of(causes, fault.causes) != causes.end();
}

void report_success_rate(Drill& drill, const std::string& phase, std::string_view period) {
  const WorkloadResults results = drill.get_workload().get_results();
  const ClassResults& counters =
      std::ranges::find(results.phases, phase, &PhaseResults::name)->get_class(TrafficClass::kCounter);
  drill.report_speed_promise(
      fmt::format("{:g}% of counter transactions succeed {}", 100 * kMinSuccessFraction, period),
      counters.has_success_fraction(kMinSuccessFraction),
      fmt::format("{} of {}", counters.succeeded_count, counters.scheduled_count));
}

void run_site_fault(Drill& drill, const SiteFault& fault) {
  const DrillOptions& options = drill.get_options();
  // The promises below replace the common ones.
  drill.end_availability_promise();
  drill.begin_phase("fault");
  fault.inject(drill);
  if (options.is_correctness_only && fault.is_severe) {
    drill.wait_for_status("the cause", [&](const auto& status) { return has_cause(status, fault); });
  } else {
    drill.run_for(kRecoveryLimit);
  }
  drill.begin_phase("sick");
  drill.run_for(options.duration);
  const v1::GetStatusResponse status = get_value_or_throw(drill.get_cluster().get_status());
  drill.report_speed_promise("status names the cause, unless every volume has its copies",
                             has_cause(status, fault) || (has_full_redundancy(status) && !fault.is_severe),
                             fmt::format("{}", fmt::join(list_causes(status), ", ")));

  drill.begin_phase("rebuild");
  drill.inject("heal", "all");
  const Duration recovery_time =
      drill.wait_for_status("full redundancy and failback", [](const v1::GetStatusResponse& current) {
        return current.health() == v1::HEALTH_OK && current.summary().away_owner_count() == 0;
      });
  drill.report_figure("time_to_full_redundancy_s", convert_to_seconds(recovery_time));
  drill.run_for(options.phase_duration);
  drill.get_workload().stop();
  report_success_rate(drill, "sick", fmt::format("from {} s after the fault", kRecoveryLimit / 1s));
  report_success_rate(drill, "rebuild", "while the site returns");
}

const std::vector<std::string> kStorageCauses = {"SUSPENSION_CAUSE_STORAGE", "DISKS_DOWN"};

SiteFault make_latency_fault(double latency_ms) {
  return {[=](Drill& drill) { drill.inject("slow", "site:north", {.latency_ms = latency_ms}); },
          latency_ms >= 200 ? std::vector<std::string>{"SUSPENSION_CAUSE_STORAGE"} : kStorageCauses,
          latency_ms >= 200};
}

// The rate at which North sent data over the link while it was healthy, in Mb/s.
double get_write_rate(const Drill& drill) { return drill.get_figure("healthy_link_from_north_mbit"); }

SiteFault make_throughput_fault(int percent) {
  const auto inject = [=](Drill& drill) {
    const LabOptions& lab = drill.get_options().lab;
    // Each site stores both sites' writes, `copies_per_site` times.
    const double disk_mb_s =
        2 * get_write_rate(drill) / 8 * lab.copies_per_site / (lab.nodes_per_site * lab.disks_per_node);
    drill.inject("slow", "site:north", {.disk_mb_s = disk_mb_s * percent / 100});
  };
  return {inject, kStorageCauses, percent < 100};
}

SiteFault make_failed_disk_fault(int percent) {
  const auto inject = [=](Drill& drill) {
    const v1::GetStatusResponse status = get_value_or_throw(drill.get_cluster().get_status(false));
    uint32_t remaining_count = (status.sites(0).disk_count() * percent + 99) / 100;
    for (const v1::DiskStatus& disk : status.disks()) {
      if (disk.site() != "north" || remaining_count == 0) continue;
      --remaining_count;
      drill.inject("fail", "disk:" + disk.name());
    }
  };
  return {inject, {"DISKS_FAILED"}, true};
}

SiteFault make_link_fault(int percent) {
  const auto inject = [=](Drill& drill) {
    if (percent == 0) return drill.inject("cut", "link");
    drill.inject("slow", "link", {.link_mbit = get_write_rate(drill) * percent / 100});
  };
  return {inject, {"SUSPENSION_CAUSE_LINK", "LINK_DOWN"}, percent < 100};
}

}  // namespace

DrillDefinition define_sick_site_drill() {
  DrillDefinition drill{.name = "sick-site",
                        .description = "North's disks or the link degrade, to levels from healthy to dead"};
  const auto add_scenario = [&](std::string name, SiteFault fault) {
    drill.scenarios.push_back(
        {std::move(name), [fault = std::move(fault)](Drill& run) { run_site_fault(run, fault); }});
  };
  for (const int latency_ms : {10, 40, 70, 120, 220, 1000})
    add_scenario(fmt::format("latency-{}ms", latency_ms), make_latency_fault(latency_ms));
  // Throughputs and link rates are percentages of the measured write rate.
  for (const int percent : {800, 300, 150, 70, 10})
    add_scenario(fmt::format("throughput-{}", percent), make_throughput_fault(percent));
  for (const int percent : {25, 50, 75, 87, 100})
    add_scenario(fmt::format("failed-{}", percent), make_failed_disk_fault(percent));
  for (const int percent : {300, 130, 90, 60, 25, 3, 0})
    add_scenario(fmt::format("link-{}", percent), make_link_fault(percent));

  DrillOptions& options = drill.defaults;
  // Real disks of a lab share one device, so they are not independent.
  options.lab.disk_mode = "modelled";
  options.duration = 30s;
  options.phase_duration = 5s;
  options.workload.preload_bytes = 20'000'000;
  for (const TrafficClass traffic_class : {TrafficClass::kCounter, TrafficClass::kLookup})
    options.workload.rates[static_cast<size_t>(traffic_class)] = kDefaultRate;
  return drill;
}

}  // namespace twinstore
