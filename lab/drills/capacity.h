#pragma once

#include "lab/drills/drills.h"

// Shared by the drills that measure a cluster's capacity and then exceed it.
namespace twinstore {

// Arrivals per second of one class, with no other traffic.
struct Capacity {
  double counter = 0;
  double batch = 0;
  double report = 0;
  // Counter transactions while write buffers still absorb them.
  double burst_counter = 0;
  // The same from clients that reconnect for each request.
  double reconnecting_counter = 0;
};

// Each starts a cluster of its own without admission control, so that no limit under test shapes the result.
// South alone: `counter`, `batch` and `report`.
Capacity measure_site_capacity(const DrillOptions& options);
// Both sites: the three kinds of counter capacity.
Capacity measure_cluster_capacity(const DrillOptions& options);

// Waits until flushes and compactions have ended, and returns the time that they took.
Duration wait_for_idle_disks(const LabCluster& cluster, const DrillOptions& options);
// As measure_throughput(), but from idle disks. The time includes the flushes and compactions that the work
// leaves behind: they have a low priority, and write buffers hide them for longer than a phase.
double measure_sustained_throughput(const LabCluster& cluster, const DrillOptions& options,
                                    Workload& workload, TrafficClass traffic_class, Duration duration);
// Returns successes per second, in a closed loop that saturates the cluster. Adds two phases.
double measure_throughput(Workload& workload, TrafficClass traffic_class, Duration duration);
// Runs for `duration` in the current phase, and returns the successes per second within that time.
double measure_goodput(Workload& workload, TrafficClass traffic_class, Duration duration);

// The sum over the phases with this name.
ClassResults sum_phase_results(Workload& workload, std::string_view phase_name, TrafficClass traffic_class);
// Promises that under 0.1% of the phase's counter transactions ended without a result or a busy reply. Call
// after the workload has stopped.
void report_answered_share(Drill& drill, const std::string& phase_name);
// Adds the figures that are above 0 to the report.
void report_capacity(Drill& drill, const Capacity& capacity);

// A drill on a small cluster whose nodes are pinned to one CPU each, and scenarios "cpu" and "disk". The
// latter limits the disks' bandwidth before it calls `prepare`.
DrillDefinition define_capacity_drill(std::string name, std::string description,
                                      const std::function<Drill::Scenario(DrillOptions&)>& prepare,
                                      size_t nodes_per_cpu = 1);

}  // namespace twinstore
