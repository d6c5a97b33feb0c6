#include "lab/drills/drills.h"
#include "lab/drills/resync_meter.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

constexpr double kMaxLatencyRatio = 1.25;
constexpr double kMinSpareCapacityFraction = 0.85;
constexpr SiteId kSouth = 1;
constexpr Duration kProgressInterval = 5s;

// The traffic from South to North, in bytes on the wire.
class LinkMeter {
 public:
  explicit LinkMeter(Drill& drill)
      : drill_(drill), resync_(drill), start_(sample()), progress_start_(start_) {}

  // Waits for `predicate`, and logs the rates and what limits them every kProgressInterval.
  void wait_for_status(std::string_view condition, const LabCluster::StatusPredicate& predicate) {
    drill_.wait_for_status(condition, [&](const v1::GetStatusResponse& status) {
      if (drill_.get_workload().now() - progress_start_.time >= kProgressInterval) report_progress(status);
      return predicate(status);
    });
  }

  // Reports resynchronization's share of the capacity that live traffic left since the previous call.
  void report_phase(const std::string& phase_name) {
    const auto [resync_mbit, live_mbit] = measure_rates(start_);
    const double spare_mbit = drill_.get_cluster().get_link().get_shape().mbit - live_mbit;
    drill_.report_figure(phase_name + "_resync_mbit", resync_mbit);
    drill_.report_figure(phase_name + "_spare_capacity_percent", 100 * resync_mbit / spare_mbit);
    drill_.report_speed_promise(
        fmt::format("in phase {}, resync uses at least {}% of the capacity that live traffic leaves",
                    phase_name, 100 * kMinSpareCapacityFraction),
        spare_mbit > 0 && resync_mbit >= kMinSpareCapacityFraction * spare_mbit,
        fmt::format("{:.1f} of {:.1f} Mb/s, beside {:.1f} Mb/s of live traffic", resync_mbit, spare_mbit,
                    live_mbit));
  }

  uint64_t get_resync_payload_bytes() { return resync_.sample().link_sent; }

 private:
  struct Sample {
    uint64_t resync_bytes = 0;
    uint64_t bytes = 0;
    Time time{};
  };

  Sample sample() {
    return {LinkState::get_wire_bytes(get_resync_payload_bytes()),
            drill_.get_cluster().get_link().get_byte_count(kSouth), drill_.get_workload().now()};
  }

  // Returns the Mb/s of resync and of live traffic since `start`, which it then sets to the present.
  std::pair<double, double> measure_rates(Sample& start) {
    const Sample end = sample();
    const double mbit_per_byte = 8e-6 / convert_to_seconds(end.time - start.time);
    const double resync_mbit = static_cast<double>(end.resync_bytes - start.resync_bytes) * mbit_per_byte;
    const double total_mbit = static_cast<double>(end.bytes - start.bytes) * mbit_per_byte;
    start = end;
    return {resync_mbit, total_mbit - resync_mbit};
  }

  void report_progress(const v1::GetStatusResponse& status) {
    const auto [resync_mbit, live_mbit] = measure_rates(progress_start_);
    LatencyHistogram latency = drill_.get_counter_totals().latency;
    latency.subtract(std::exchange(earlier_latency_, latency));
    drill_.report_step(fmt::format(
        "{} syncing, {} MB and {} s left; {} away; resync {:.0f} Mb/s, live {:.0f} Mb/s; p50 {:.1f} ms, p99 "
        "{:.1f} ms; {}",
        status.summary().syncing_replica_count(), status.summary().repair().remaining_bytes() / 1'000'000,
        status.summary().repair().remaining_seconds(), status.summary().away_owner_count(), resync_mbit,
        live_mbit, latency.get_percentile_ms(0.5), latency.get_percentile_ms(0.99), resync_.describe_load()));
  }

  Drill& drill_;
  ResyncMeter resync_;
  Sample start_;
  Sample progress_start_;
  LatencyHistogram earlier_latency_ = drill_.get_counter_totals().latency;
};

ClassResults get_counter_results(Drill& drill, const std::string& phase_name) {
  const WorkloadResults results = drill.get_workload().get_results();
  return std::ranges::find(results.phases, phase_name, &PhaseResults::name)
      ->get_class(TrafficClass::kCounter);
}

// Call once every transaction of the phases has ended. The baseline is the lowest p99 in `baseline_names`,
// because compaction after the preload can raise the first.
void report_latency(Drill& drill, const std::string& phase_name,
                    const std::vector<std::string>& baseline_names) {
  const ClassResults counters = get_counter_results(drill, phase_name);
  const auto get_p99_ms = [&](const std::string& name) {
    return get_counter_results(drill, name).latency.get_percentile_ms(0.99);
  };
  const std::string baseline_name = std::ranges::min(baseline_names, {}, get_p99_ms);
  const double baseline_ms = get_p99_ms(baseline_name);
  const double p99_ms = get_p99_ms(phase_name);
  drill.report_figure(phase_name + "_p99_ratio", p99_ms / baseline_ms);
  drill.report_speed_promise(fmt::format("counter p99 in phase {} is at most {}x that in phase {}",
                                         phase_name, kMaxLatencyRatio, baseline_name),
                             p99_ms / baseline_ms <= kMaxLatencyRatio,
                             fmt::format("{:.1f} ms against {:.1f} ms", p99_ms, baseline_ms));
  drill.report_speed_promise(
      fmt::format("no counter transaction fails or times out in phase {}", phase_name),
      counters.succeeded_count > 0 && counters.get_failed_count() == 0,
      fmt::format("{} of {} failed", counters.get_failed_count(), counters.scheduled_count));
}

void run_steady_phase(Drill& drill, const std::string& phase_name) {
  drill.begin_phase(phase_name);
  drill.run_for(drill.get_options().phase_duration);
}

void set_north_drained(Drill& drill, bool is_drained) {
  v1::SetDrainingRequest request;
  request.set_site("north");
  request.set_is_draining(is_drained);
  get_value_or_throw(drill.get_cluster().get_client().call_admin<v1::ChangeResponse>("SetDraining", request,
                                                                                     {.timeout = 30s}));
}

// Measures the rebuild's initial ownership without resynchronization, which separates the two causes of
// latency.
void run_south_owns(Drill& drill) {
  drill.begin_phase("drain");
  set_north_drained(drill, true);
  drill.wait_for_status("south to own every volume", [](const v1::GetStatusResponse& status) {
    return !status.volumes().empty() &&
           std::ranges::all_of(status.volumes(),
                               [](const v1::VolumeStatus& volume) { return volume.owner_site() == "south"; });
  });
  run_steady_phase(drill, "south-owns");
  drill.begin_phase("undrain");
  set_north_drained(drill, false);
  drill.wait_for_failover_readiness();
}

// Returns the start time.
Time start_rebuild(Drill& drill) {
  const Time start = drill.get_workload().now();
  drill.begin_phase("rebuild");
  drill.inject("start", "site:north");
  return start;
}

void finish_rebuild(Drill& drill, LinkMeter& meter, Time start) {
  meter.wait_for_status("full redundancy", has_full_redundancy);
  drill.report_figure("time_to_full_redundancy_s", convert_to_seconds(drill.get_workload().now() - start));
  drill.report_figure("resync_link_mb", static_cast<double>(meter.get_resync_payload_bytes()) / 1e6);
}

void run_constant_link_scenario(Drill& drill) {
  run_south_owns(drill);
  destroy_north(drill);
  LinkMeter meter(drill);
  const Time start = start_rebuild(drill);
  finish_rebuild(drill, meter, start);
  meter.report_phase("rebuild");
  run_restored(drill);
  report_latency(drill, "rebuild", {"healthy", "restored"});
}

// A slower link delays live writes by itself, so each half has a healthy baseline at its own link rate.
void run_halved_link_scenario(Drill& drill) {
  const FaultOptions half_rate{.link_mbit = drill.get_options().lab.link_mbit / 2};
  drill.begin_phase("slow-link");
  drill.inject("slow", "link", half_rate);
  run_steady_phase(drill, "healthy-half");
  drill.begin_phase("fast-link");
  drill.inject("heal", "link");
  destroy_north(drill);

  LinkMeter meter(drill);
  const Time start = start_rebuild(drill);
  meter.wait_for_status("half of the preloaded bytes to cross the link", [&](const v1::GetStatusResponse&) {
    return meter.get_resync_payload_bytes() >= drill.get_options().workload.preload_bytes / 2;
  });
  meter.report_phase("rebuild");
  drill.begin_phase("rebuild-half");
  drill.inject("slow", "link", half_rate);
  finish_rebuild(drill, meter, start);
  meter.report_phase("rebuild-half");
  run_restored(drill);
  drill.inject("heal", "link");
  report_latency(drill, "rebuild", {"healthy"});
  report_latency(drill, "rebuild-half", {"healthy-half", "restored"});
}

// At time compression 1 a rebuild takes over six hours at any data scale, so this measures its start. The
// rest runs on an unlimited link, as the preload does.
void run_partial_scenario(Drill& drill) {
  destroy_north(drill);
  LinkMeter meter(drill);
  const Time end = start_rebuild(drill) + drill.get_options().duration;
  meter.wait_for_status("the end of the measurement", [&](const v1::GetStatusResponse& status) {
    return drill.get_workload().now() >= end || has_full_redundancy(status);
  });
  meter.report_phase("rebuild");
  drill.begin_phase("unlimited");
  drill.get_cluster().get_link().set_shape({.rtt_ms = drill.get_options().lab.link_rtt_ms});
  drill.wait_for_full_redundancy();
  report_latency(drill, "rebuild", {"healthy"});
}

}  // namespace

DrillDefinition define_rebuild_storm_drill() {
  DrillOptions defaults;
  defaults.lab.link_rtt_ms = 4;
  defaults.workload.preload_bytes = 3'000'000'000;
  defaults.phase_duration = 30s;
  defaults.wait_timeout = 1800s;
  return {.name = "rebuild-storm",
          .description = "Rebuild an empty North under load, and measure counter latency and link use",
          .scenarios = {{"constant-link", run_constant_link_scenario},
                        {"halved-link", run_halved_link_scenario},
                        {"partial", run_partial_scenario}},
          .defaults = defaults};
}

}  // namespace twinstore
