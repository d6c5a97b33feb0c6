#include "lab/drills/drills.h"
#include "lab/drills/resync_meter.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

constexpr double kMaxResentRatio = 1.2;
// Of the stored bytes, beyond those that changed.
constexpr double kMaxUnchangedFraction = 0.05;
// The share of the data that has crossed the link when a crash interrupts the rebuild.
constexpr double kCrashFraction = 0.6;

double convert_to_megabytes(uint64_t bytes) { return static_cast<double>(bytes) / 1e6; }

// The bound needs more data than the short drills have: a crash loses the write buffer, and the overhead of
// log entries is only small beside photos.
void report_link_bytes(Drill& drill, std::string_view reference_name, uint64_t sent_bytes,
                       uint64_t reference_bytes) {
  const double ratio = static_cast<double>(sent_bytes) / static_cast<double>(reference_bytes);
  drill.report_figure("resync_link_mb", convert_to_megabytes(sent_bytes));
  drill.report_figure("resync_link_ratio", ratio);
  drill.report_speed_promise(
      fmt::format("resync sends at most {}x the {} over the link", kMaxResentRatio, reference_name),
      sent_bytes > 0 && ratio <= kMaxResentRatio,
      fmt::format("{:.1f} MB against {:.1f} MB", convert_to_megabytes(sent_bytes),
                  convert_to_megabytes(reference_bytes)));
}

void run_short_outage_scenario(Drill& drill) {
  fail_north(drill, "kill");
  run_outage(drill);
  ResyncMeter meter(drill);
  rebuild_north(drill, "start");
  // North missed exactly the commits that were acknowledged from one site.
  report_link_bytes(drill, "bytes changed", meter.sample().link_sent,
                    drill.get_counter_totals().two_disk_groups_bytes);
}

void run_trimmed_log_scenario(Drill& drill) {
  fail_north(drill, "kill");
  run_outage(drill);
  // Each write is in at least two volume logs and two commit logs, so each disk logs twice its retention.
  const LabOptions& lab = drill.get_options().lab;
  const uint64_t retained_bytes =
      (uint64_t{lab.log_retention_mib} << 20) * lab.nodes_per_site * lab.disks_per_node;
  drill.wait_for_status("the outage to outlast the logs", [&](const v1::GetStatusResponse&) {
    return 2 * drill.get_counter_totals().two_disk_groups_bytes >= retained_bytes;
  });
  ResyncMeter meter(drill);
  rebuild_north(drill, "start");
  const ClassResults counters = drill.get_counter_totals();
  const uint64_t stored_bytes = drill.get_options().workload.preload_bytes + counters.committed_bytes;
  const uint64_t sent_bytes = meter.sample().link_sent;
  drill.report_figure("changed_percent", 100.0 * static_cast<double>(counters.two_disk_groups_bytes) /
                                             static_cast<double>(stored_bytes));
  drill.report_figure("resync_link_percent",
                      100.0 * static_cast<double>(sent_bytes) / static_cast<double>(stored_bytes));
  report_link_bytes(drill, "bytes changed and a twentieth of those stored", sent_bytes,
                    counters.two_disk_groups_bytes +
                        static_cast<uint64_t>(kMaxUnchangedFraction * static_cast<double>(stored_bytes)));
  destroy_south(drill);
}

// Rebuilds an empty North, and calls `crash` midway.
void run_interrupted_rebuild(Drill& drill, const std::function<void(ResyncMeter&)>& crash) {
  destroy_north(drill);
  // Snapshots omit the later writes that North's logs hold, so only those that North missed count.
  const uint64_t stored_bytes =
      drill.get_options().workload.preload_bytes + drill.get_counter_totals().committed_bytes;
  const uint64_t outage_bytes = drill.get_counter_totals().two_disk_groups_bytes;
  const double crash_bytes = kCrashFraction * static_cast<double>(stored_bytes);
  ResyncMeter meter(drill);
  drill.begin_phase("interrupted");
  drill.inject("start", "site:north");
  drill.wait_for_status("the crash point of the rebuild", [&](const v1::GetStatusResponse&) {
    return static_cast<double>(meter.sample().link_sent) >= crash_bytes;
  });
  drill.report_figure("sent_before_crash_mb", convert_to_megabytes(meter.sample().link_sent));
  crash(meter);
  drill.begin_phase("rebuild");
  drill.wait_for_failover_readiness();
  const uint64_t missed_bytes = drill.get_counter_totals().two_disk_groups_bytes - outage_bytes;
  report_link_bytes(drill, "bytes stored", meter.sample().link_sent, stored_bytes + missed_bytes);
  destroy_south(drill);
}

void power_cycle_node(Drill& drill, ResyncMeter& meter, const std::string& node_name) {
  drill.inject("power-loss", "node:" + node_name);
  meter.reset_node(node_name);
  drill.inject("start", "node:" + node_name);
}

void run_target_crash_scenario(Drill& drill) {
  run_interrupted_rebuild(drill, [&](ResyncMeter& meter) {
    power_cycle_node(drill, meter, meter.find_busiest_node("north", &ResyncBytes::fetched));
  });
}

void run_source_crash_scenario(Drill& drill) {
  run_interrupted_rebuild(drill, [&](ResyncMeter& meter) {
    power_cycle_node(drill, meter, meter.find_busiest_node("south", &ResyncBytes::link_sent));
  });
}

// The disks of `target` are replaced by empty ones.
Drill::Scenario make_disk_replacement_scenario(std::string_view target) {
  return [target](Drill& drill) {
    ResyncMeter meter(drill);
    drill.begin_phase("rebuild");
    drill.inject("fail", target);
    drill.wait_for_status("a degraded volume", [](const v1::GetStatusResponse& status) {
      return status.summary().healthy_count() < status.summary().volume_count();
    });
    drill.inject("wipe", target);
    drill.inject("heal", target);
    drill.report_figure("time_to_full_redundancy_s", convert_to_seconds(drill.wait_for_full_redundancy()));
    const ResyncBytes bytes = meter.sample();
    drill.report_figure("resync_fetched_mb", convert_to_megabytes(bytes.fetched));
    drill.report_figure("resync_link_mb", convert_to_megabytes(bytes.link_sent));
    if (drill.get_options().lab.copies_per_site > 1) {
      drill.report_promise("the rebuild sends no resync data over the link",
                           bytes.fetched > 0 && bytes.link_sent == 0,
                           fmt::format("{} of {} bytes", bytes.link_sent, bytes.fetched));
    }
    destroy_south(drill);
  };
}

}  // namespace

DrillDefinition define_resync_drill() {
  DrillOptions defaults;
  defaults.lab.link_rtt_ms = 4;
  // With few volumes all are in progress at the crash, so one that restarts from zero exceeds the bound.
  defaults.lab.volume_count = 1;
  return {
      .name = "resync",
      .description = "Count the bytes that resynchronization sends after outages, crashes and disk failures",
      .scenarios = {{"short-outage", run_short_outage_scenario},
                    {"target-crash", run_target_crash_scenario},
                    {"source-crash", run_source_crash_scenario},
                    {"disk", make_disk_replacement_scenario("disk:north-01-d01")},
                    {"disk-group", make_disk_replacement_scenario("group:north-g1")}},
      .defaults = defaults};
}

DrillDefinition define_trimmed_log_drill() {
  DrillOptions defaults;
  defaults.lab.link_rtt_ms = 4;
  defaults.lab.log_retention_mib = 1;
  return {.name = "trimmed-log",
          .description = "Count the bytes that a site fetches after an outage that outlasts the logs",
          .scenarios = {{"old-disks", run_trimmed_log_scenario}},
          .defaults = defaults};
}

}  // namespace twinstore
