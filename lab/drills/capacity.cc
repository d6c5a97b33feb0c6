#include "lab/drills/capacity.h"

#include <spdlog/spdlog.h>

#include <thread>

namespace twinstore {
namespace {

// By TrafficClass. More arrivals in flight add latency, and little throughput.
constexpr std::array<size_t, kTrafficClassCount> kSaturatingCounts = {256, 256, 8, 8};
constexpr double kDefaultDiskMbPerSecond = 12;

constexpr Duration kDiskIdlePeriod = 500ms;

uint64_t sum_file_sizes(const std::filesystem::path& directory) {
  uint64_t byte_count = 0;
  // Files come and go meanwhile.
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    if (const uint64_t size = entry->file_size(error); !error) byte_count += size;
  }
  return byte_count;
}

// Call after measure_throughput(). Returns the load's fraction of the time until the disks are idle.
double measure_sustained_fraction(const LabCluster& cluster, const DrillOptions& options, Duration duration) {
  const Duration load_time = duration + duration / 2;
  return convert_to_seconds(load_time) /
         convert_to_seconds(load_time + wait_for_idle_disks(cluster, options));
}

// Returns the capacity that `measure` finds on a temporary cluster.
Capacity measure_capacity(DrillOptions options,
                          const std::function<Capacity(LabCluster&, Workload&)>& measure) {
  spdlog::info("measuring capacity");
  options.lab.extra_topology = R"(control.admission = "off")";
  options.workload.rates = {};
  options.workload.records_history = false;
  const auto cluster = get_value_or_throw(LabCluster::start_temporary(options.lab));
  const auto workload =
      get_value_or_throw(Workload::create(options.workload, cluster->get_layout().get_client_config_path()));
  get_value_or_throw(workload->preload());
  if (options.disk_mb_s > 0)
    get_value_or_throw(inject_fault(*cluster, "slow", "all", {.disk_mb_s = options.disk_mb_s}));
  get_value_or_throw(cluster->wait_for_status(
      "readiness for a site failure", &v1::GetStatusResponse::is_failover_ready, options.wait_timeout));
  workload->start("calibration");
  const Capacity capacity = measure(*cluster, *workload);
  workload->stop();
  if (capacity.counter <= 0) {
    const auto status = cluster->get_status(false);
    throw DrillError(fmt::format("no transaction succeeded while capacity was measured:\n{}{}",
                                 format_workload_results(workload->get_results()),
                                 status ? status->DebugString() : status.error().message));
  }
  return capacity;
}

}  // namespace

double measure_goodput(Workload& workload, TrafficClass traffic_class, Duration duration) {
  const auto count_successes = [&] {
    return workload.get_results().get_total(traffic_class).succeeded_count;
  };
  const uint64_t start_count = count_successes();
  const Time start = workload.now();
  std::this_thread::sleep_for(duration);
  return static_cast<double>(count_successes() - start_count) / convert_to_seconds(workload.now() - start);
}

double measure_throughput(Workload& workload, TrafficClass traffic_class, Duration duration) {
  workload.mark_phase("warm-up");
  workload.set_concurrency(traffic_class, kSaturatingCounts[static_cast<size_t>(traffic_class)]);
  std::this_thread::sleep_for(duration / 2);
  workload.mark_phase("closed-loop");
  const double throughput = measure_goodput(workload, traffic_class, duration);
  workload.set_concurrency(traffic_class, 0);
  return throughput;
}

Duration wait_for_idle_disks(const LabCluster& cluster, const DrillOptions& options) {
  using Clock = std::chrono::steady_clock;
  const auto start = Clock::now();
  auto change_time = start;
  for (uint64_t byte_count = 0; Clock::now() - change_time < kDiskIdlePeriod;) {
    if (Clock::now() - start > options.wait_timeout)
      throw DrillError("the disks were not idle within --wait-timeout");
    const uint64_t current_count = sum_file_sizes(cluster.get_layout().get_storage_directory() / "disks");
    if (std::exchange(byte_count, current_count) != current_count) change_time = Clock::now();
    usleep(kDiskIdlePeriod / 10us);
  }
  return change_time - start;
}

double measure_sustained_throughput(const LabCluster& cluster, const DrillOptions& options,
                                    Workload& workload, TrafficClass traffic_class, Duration duration) {
  wait_for_idle_disks(cluster, options);
  const double throughput = measure_throughput(workload, traffic_class, duration);
  return throughput * measure_sustained_fraction(cluster, options, duration);
}

Capacity measure_site_capacity(const DrillOptions& options) {
  return measure_capacity(options, [&](LabCluster& cluster, Workload& workload) {
    get_value_or_throw(inject_fault(cluster, "kill", "site:north"));
    const Duration duration = options.phase_duration / 2;
    const auto measure = std::bind_front(measure_sustained_throughput, std::cref(cluster), std::cref(options),
                                         std::ref(workload));
    // A nearly empty database is much faster, so this writes about as many records as the drills do.
    return Capacity{.counter = measure(TrafficClass::kCounter, 4 * duration),
                    .batch = measure(TrafficClass::kBatch, duration),
                    .report = measure(TrafficClass::kReport, duration)};
  });
}

Capacity measure_cluster_capacity(const DrillOptions& options) {
  return measure_capacity(options, [&](LabCluster& cluster, Workload& workload) {
    const Duration duration = options.phase_duration / 2;
    Capacity capacity{.burst_counter = measure_throughput(workload, TrafficClass::kCounter, 2 * duration)};
    capacity.counter = capacity.burst_counter * measure_sustained_fraction(cluster, options, 2 * duration);
    workload.set_misbehaving_fraction(1);
    capacity.reconnecting_counter = measure_throughput(workload, TrafficClass::kCounter, duration);
    return capacity;
  });
}

ClassResults sum_phase_results(Workload& workload, std::string_view phase_name, TrafficClass traffic_class) {
  ClassResults sum;
  for (const PhaseResults& phase : workload.get_results().phases) {
    if (phase.name == phase_name) sum.merge(phase.get_class(traffic_class));
  }
  return sum;
}

void report_answered_share(Drill& drill, const std::string& phase_name) {
  const ClassResults counters = sum_phase_results(drill.get_workload(), phase_name, TrafficClass::kCounter);
  const uint64_t unanswered_count = counters.timed_out_count + counters.error_count;
  drill.report_speed_promise(phase_name + ": under 0.1% of transactions end without a result or a busy reply",
                             1000 * unanswered_count < counters.scheduled_count,
                             fmt::format("{} of {}", unanswered_count, counters.scheduled_count));
}

void report_capacity(Drill& drill, const Capacity& capacity) {
  for (const auto& [name, rate] : {std::pair("counter", capacity.counter),
                                   {"batch", capacity.batch},
                                   {"report", capacity.report},
                                   {"burst", capacity.burst_counter},
                                   {"reconnecting", capacity.reconnecting_counter}}) {
    if (rate > 0) drill.report_figure(fmt::format("capacity_{}_per_s", name), rate);
  }
}

DrillDefinition define_capacity_drill(std::string name, std::string description,
                                      const std::function<Drill::Scenario(DrillOptions&)>& prepare,
                                      size_t nodes_per_cpu) {
  const auto prepare_cpu_bound = [prepare, nodes_per_cpu](DrillOptions& options) {
    // The nodes take the first CPUs. The generator gets the rest, if any.
    std::vector<int> cpus = get_value_or_throw(parse_cpu_list(options.lab));
    const size_t node_cpu_count = size_t{2} * options.lab.nodes_per_site * options.lab.cpus_per_node;
    for (size_t index = 0; index < std::min(node_cpu_count, cpus.size()); index += nodes_per_cpu)
      cpus.insert(cpus.begin() + static_cast<ptrdiff_t>(index), nodes_per_cpu - 1, int{cpus[index]});
    options.lab.cpus = fmt::to_string(fmt::join(cpus, ","));
    if (node_cpu_count < cpus.size())
      options.workload.cpus.assign(cpus.begin() + static_cast<ptrdiff_t>(node_cpu_count), cpus.end());
    return prepare(options);
  };
  const auto prepare_disk_bound = [prepare_cpu_bound](DrillOptions& options) {
    if (options.disk_mb_s == 0) options.disk_mb_s = kDefaultDiskMbPerSecond;
    return prepare_cpu_bound(options);
  };
  DrillDefinition drill{.name = std::move(name),
                        .description = std::move(description),
                        .scenarios = {{.name = "cpu", .prepare = prepare_cpu_bound},
                                      {.name = "disk", .prepare = prepare_disk_bound}}};
  LabOptions& lab = drill.defaults.lab;
  lab.nodes_per_site = 2;
  lab.disk_groups = 2;
  lab.disk_mode = "modelled";
  lab.cpus_per_node = 1;
  // Small buffers and log segments, so that a few seconds include the cost of compaction and preallocation.
  lab.write_buffer_mib = 16;
  lab.log_retention_mib = 32;
  lab.link_mbit = 2000;
  drill.defaults.workload.preload_bytes = 50'000'000;
  return drill;
}

}  // namespace twinstore
