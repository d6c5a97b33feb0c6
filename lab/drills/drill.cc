#include "lab/drills/drill.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <thread>

#include "common/files.h"
#include "lab/check/checker.h"

namespace twinstore {
namespace {

// The production system that the lab scales down.
constexpr double kFullDataBytes = 30e12;
constexpr double kFullLinkMbit = 10000;
constexpr Duration kProgressInterval = 200ms;
constexpr Duration kReadBackTimeoutAfterFailure = 10s;

struct HistoryPromise {
  const char* text;
  std::vector<AnomalyKind> violations;
};

const std::array<HistoryPromise, 4> kHistoryPromises = {{
    {"no acknowledged transaction is lost", {AnomalyKind::kLostWrite}},
    {"each record is linearizable", {AnomalyKind::kNotLinearizable, AnomalyKind::kWrongValue}},
    {"transactions are atomic and strictly serializable",
     {AnomalyKind::kNotAtomic, AnomalyKind::kNotSerializable}},
    {"a transaction applies at most once, and not if refused",
     {AnomalyKind::kNotExactlyOnce, AnomalyKind::kRefusedWriteVisible}},
}};

}  // namespace

void DrillObserver::report_step(const std::string& description) { spdlog::info(description); }

ScenarioReport Drill::run_scenario(const std::string& name, const DrillOptions& options,
                                   const Scenario& scenario, DrillObserver& observer) {
  Drill drill(options, observer);
  drill.report_.name = name;
  drill.describe_setup();
  try {
    drill.start();
    scenario(drill);
    drill.record_link_usage();
    drill.workload_->stop();
    drill.report_step("reading back every key written");
    const size_t key_count =
        get_value_or_throw(drill.workload_->read_back(options.wait_timeout, drill.read_back_site_));
    get_value_or_throw(drill.cluster_->check_processes());
    drill.report_promise(
        "the scenario completes and no process crashes", true,
        fmt::format("{} keys read back from {}", key_count,
                    drill.read_back_site_.empty() ? "both sites" : drill.read_back_site_ + " alone"));
  } catch (const DrillError& error) {
    drill.report_promise("the scenario completes and no process crashes", false, error.what());
    // Whatever is still readable is evidence for the checker.
    if (drill.workload_) {
      drill.workload_->stop();
      std::ignore = drill.workload_->read_back(kReadBackTimeoutAfterFailure, "");
    }
  }
  if (!drill.workload_) return std::move(drill.report_);

  drill.report_.workload = drill.workload_->get_results();
  const Result<v1::GetStatusResponse> last_status = drill.cluster_->get_status();
  std::ignore = drill.cluster_->stop(0s);
  drill.report_history();
  drill.report_availability();
  if (options.keeps_logs || !drill.report_.has_passed()) {
    const std::filesystem::path& directory = drill.cluster_->get_layout().directory;
    drill.cluster_->keep_logs();
    drill.report_.log_directory = directory;
    Result<> saved = save_history(drill.workload_->get_history(), directory / "history");
    if (saved && last_status)
      saved = write_file_atomically(directory / "status.txt", last_status->DebugString());
    if (!saved) spdlog::error(saved.error().message);
  }
  return std::move(drill.report_);
}

void Drill::describe_setup() {
  const LabOptions& lab = options_.lab;
  const WorkloadSpec& spec = options_.workload;
  const double data_scale = static_cast<double>(spec.preload_bytes) / kFullDataBytes;
  const double time_compression = data_scale > 0 ? lab.link_mbit / (kFullLinkMbit * data_scale) : 0;
  const double rate = spec.rates[static_cast<size_t>(TrafficClass::kCounter)];
  report_.disk_mode = lab.disk_mode;
  report_.parameters = {{"node_count", 2 * lab.nodes_per_site},
                        {"disk_count", 2 * lab.nodes_per_site * lab.disks_per_node},
                        {"copies_per_site", lab.copies_per_site},
                        {"connection_count", spec.connection_count},
                        {"transactions_per_second", rate},
                        {"seed", spec.seed},
                        {"data_scale", data_scale},
                        {"time_compression", time_compression},
                        {"link_mbit", lab.link_mbit},
                        {"link_rtt_ms", lab.link_rtt_ms}};
  report_.setup = fmt::format(
      "{} nodes, {} {} disks, copies per site {}; {:.0f} tx/s on {} connections, seed {}\n"
      "data scale {} ({} MB preloaded), time compression {}, link rate {}, round trip {} ms",
      2 * lab.nodes_per_site, 2 * lab.nodes_per_site * lab.disks_per_node, lab.disk_mode, lab.copies_per_site,
      rate, spec.connection_count, spec.seed, data_scale > 0 ? fmt::format("1/{:.0f}", 1 / data_scale) : "0",
      spec.preload_bytes / 1'000'000,
      time_compression > 0 ? fmt::format("{:.0f}", time_compression) : "unbounded",
      lab.link_mbit > 0 ? fmt::format("{} Mb/s", lab.link_mbit) : "unlimited", lab.link_rtt_ms);
}

void Drill::start() {
  report_step(fmt::format("starting a cluster of {} nodes", 2 * options_.lab.nodes_per_site));
  cluster_ = get_value_or_throw(LabCluster::start_temporary(options_.lab, options_.directory));
  workload_ = get_value_or_throw(
      Workload::create(options_.workload, cluster_->get_layout().get_client_config_path()));

  // The preload stands for data that was mirrored long ago, so the link's rate does not apply to it.
  report_step(fmt::format("preloading {} MB", options_.workload.preload_bytes / 1'000'000));
  LinkState& link = cluster_->get_link();
  const LinkShape shape = link.get_shape();
  link.set_shape({.rtt_ms = shape.rtt_ms});
  get_value_or_throw(workload_->preload());
  wait_for_failover_readiness();
  link.set_shape(shape);
  if (options_.disk_mb_s > 0) inject("slow", "all", {.disk_mb_s = options_.disk_mb_s});

  workload_->start("healthy");
  record_link_usage();
  phase_name_ = "healthy";
  report_step("phase healthy");
  run_for(options_.phase_duration);
}

void Drill::record_link_usage() {
  const Time now = workload_->now();
  for (const SiteId site : {0, 1}) {
    const uint64_t byte_count = cluster_->get_link().get_byte_count(site);
    const auto phase_bytes =
        static_cast<double>(byte_count - std::exchange(phase_start_link_bytes_[site], byte_count));
    if (phase_name_ != "healthy" && phase_name_ != "rebuild") continue;
    report_figure(fmt::format("{}_link_from_{}_mbit", phase_name_, cluster_->get_topology().site_names[site]),
                  phase_bytes * 8e-6 / convert_to_seconds(now - phase_start_));
  }
  phase_start_ = now;
}

void Drill::inject(std::string_view action, std::string_view target, const FaultOptions& options) {
  report_step(fmt::format("fault {} {}", action, target));
  // A fault that restarts a process would hide its crash.
  get_value_or_throw(cluster_->check_processes());
  get_value_or_throw(inject_fault(*cluster_, action, target, options));
}

void Drill::begin_phase(const std::string& name) {
  record_link_usage();
  phase_name_ = name;
  workload_->mark_phase(name);
  report_step("phase " + name);
}

void Drill::run_for(Duration duration) {
  const Time deadline = workload_->now() + duration;
  while (workload_->now() < deadline) {
    get_value_or_throw(cluster_->check_processes());
    observer_.report_progress(*this);
    std::this_thread::sleep_for(std::min(kProgressInterval, deadline - workload_->now()));
  }
}

Duration Drill::wait_for_status(std::string_view condition, const LabCluster::StatusPredicate& predicate) {
  const Time start = workload_->now();
  const auto observe_status = [&](const v1::GetStatusResponse& status) {
    observer_.report_progress(*this);
    return predicate(status);
  };
  get_value_or_throw(cluster_->wait_for_status(condition, observe_status, options_.wait_timeout));
  return workload_->now() - start;
}

bool has_full_redundancy(const v1::GetStatusResponse& status) {
  return !status.volumes().empty() &&
         std::ranges::all_of(status.volumes(),
                             [](const v1::VolumeStatus& volume) { return volume.health() == v1::HEALTH_OK; });
}

Duration Drill::wait_for_full_redundancy() { return wait_for_status("full redundancy", has_full_redundancy); }

void Drill::wait_for_failover_readiness() {
  wait_for_full_redundancy();
  wait_for_status("readiness for a site failure", &v1::GetStatusResponse::is_failover_ready);
}

void Drill::report_promise(std::string promise, bool holds, std::string evidence) {
  report_.promises.push_back({std::move(promise), holds, std::move(evidence)});
}

void Drill::report_p99_recovery(const std::string& phase, double max_ratio, Duration delay) {
  const WorkloadResults results = workload_->get_results();
  const auto get_p99_ms = [&](std::string_view name) {
    return std::ranges::find(results.phases, name, &PhaseResults::name)
        ->get_class(TrafficClass::kCounter)
        .latency.get_percentile_ms(0.99);
  };
  const double healthy_ms = get_p99_ms("baseline");
  const double recovered_ms = get_p99_ms(phase);
  report_figure(phase + "_p99_ratio", recovered_ms / healthy_ms);
  report_speed_promise(
      fmt::format("counter p99 is back within {}x in {} s", max_ratio, delay / 1s),
      recovered_ms > 0 && std::isfinite(healthy_ms) && recovered_ms <= max_ratio * healthy_ms,
      fmt::format("{:.1f} ms, against {:.1f} ms when healthy", recovered_ms, healthy_ms));
}

void Drill::report_unchanged_epochs(std::string promise, const v1::GetStatusResponse& before) {
  const v1::GetStatusResponse after = get_value_or_throw(cluster_->get_status());
  int changed_count = 0;
  for (int index = 0; index < before.volumes_size(); ++index)
    changed_count += before.volumes(index).epoch() != after.volumes(index).epoch() ? 1 : 0;
  report_speed_promise(std::move(promise), changed_count == 0,
                       fmt::format("{} of {} volumes changed epoch", changed_count, before.volumes_size()));
}

void Drill::report_speed_promise(std::string promise, bool holds, std::string evidence) {
  if (options_.is_correctness_only) return report_step(fmt::format("not judged: {}: {}", promise, evidence));
  report_promise(std::move(promise), holds, std::move(evidence));
}

ClassResults Drill::get_counter_totals() const {
  return workload_->get_results().get_total(TrafficClass::kCounter);
}

void Drill::report_history() {
  const CheckReport check = check_history(workload_->get_history());
  for (const HistoryPromise& promise : kHistoryPromises) {
    const auto anomaly = std::ranges::find_first_of(check.anomalies, promise.violations, {}, &Anomaly::kind);
    if (anomaly != check.anomalies.end()) {
      report_promise(promise.text, false, anomaly->description);
    } else if (promise.violations.front() == AnomalyKind::kLostWrite) {
      report_promise(promise.text, check.committed_count > 0 && check.unverified_key_count == 0,
                     fmt::format("{} acknowledged; {} keys could not be verified", check.committed_count,
                                 check.unverified_key_count));
    } else {
      report_promise(
          promise.text, true,
          fmt::format("no violation in {} operations", workload_->get_history().get_operations().size()));
    }
  }
  const WorkloadResults& results = report_.workload;
  report_promise(
      "every reply is well formed", results.wrong_answer_count == 0,
      fmt::format("{} wrong answers{}{}", results.wrong_answer_count,
                  results.messages.empty() ? "" : "; first errors: ", fmt::join(results.messages, "; ")));
}

void Drill::report_availability() {
  const std::vector<ServiceGap> gaps =
      measure_service_gaps(workload_->get_history(), Time::min(), availability_end_);
  ClassResults counters;
  std::string gap_phase;
  for (const PhaseResults& phase : report_.workload.phases) {
    if (phase.start < availability_end_) counters.merge(phase.get_class(TrafficClass::kCounter));
    if (!gaps.empty() && phase.start <= gaps[0].start + gaps[0].length / 2) gap_phase = phase.name;
  }
  if (!gaps.empty()) {
    report_figure("longest_service_gap_s", convert_to_seconds(gaps[0].length));
    report_promise(
        fmt::format("no volume's service gap exceeds {} s", convert_to_seconds(options_.max_service_gap)),
        gaps[0].length <= options_.max_service_gap,
        fmt::format("{:.2f} s, on volume {} in phase {}", convert_to_seconds(gaps[0].length), gaps[0].volume,
                    gap_phase));
  }
  report_promise(
      fmt::format("at least {:g}% of counter transactions succeed", 100 * options_.min_success_fraction),
      counters.has_success_fraction(options_.min_success_fraction),
      fmt::format("{} of {}", counters.succeeded_count, counters.scheduled_count));
}

}  // namespace twinstore
