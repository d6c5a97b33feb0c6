#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

enum class TrafficClass : uint8_t {
  // Reads a few records, then commits about six writes with conditions. Counter priority.
  kCounter,
  // One Get at counter priority.
  kLookup,
  // Renews 100 to 1,000 records in one commit, at batch priority.
  kBatch,
  // A paged Scan at report priority.
  kReport,
};
inline constexpr int kTrafficClassCount = 4;

// "counter", "lookup", "batch" or "report".
std::string_view get_traffic_class_name(TrafficClass traffic_class);

enum class CounterKind : uint8_t {
  kLicenseIssue,
  kLicenseRenewal,
  kIdIssue,
  kVehicleRegistration,
  kTitleTransfer
};
inline constexpr int kCounterKindCount = 5;

// The defaults are the registry workload at peak load. docs/workload.md describes each field.
struct WorkloadSpec {
  uint64_t seed = 1;
  // One per service counter. They are spread evenly over the nodes, and used in rotation.
  uint32_t connection_count = 3800;
  uint32_t thread_count = 4;
  // The CPUs that the threads may use; empty: any.
  std::vector<int> cpus;
  uint32_t office_count = 190;
  // Office i has a share of the counters proportional to 1 / (i + 1)^office_skew.
  double office_skew = 0.6;
  // Customers and vehicles that transactions draw from. A record that was not preloaded starts absent.
  uint32_t customer_count = 200000;
  double cross_site_fraction = 0.2;
  // Lookups read a site's customer i with a weight of 1 / (i + 1)^lookup_skew.
  double lookup_skew = 0;

  // Arrivals per second, by TrafficClass.
  std::array<double, kTrafficClassCount> rates = {2000, 2000, 0, 0};
  // Relative weights, by CounterKind.
  std::array<double, kCounterKindCount> mix = {10, 30, 10, 35, 15};

  // The share of license and ID transactions that store a photo.
  double photo_fraction = 0.02;
  uint32_t min_photo_bytes = 10000;
  uint32_t max_photo_bytes = 600000;
  uint32_t min_batch_records = 100;
  uint32_t max_batch_records = 1000;
  uint32_t report_page_count = 4;

  // From an arrival's scheduled start until it counts as failed.
  Duration counter_timeout = 3s;
  Duration background_timeout = 10s;
  // The value bytes that preload() stores: customer records first, then archived photos.
  uint64_t preload_bytes = 0;
  // The share of arrivals that ignore Retry-After, reconnect for each attempt, and leave old attempts in
  // flight.
  double misbehaving_fraction = 0;
  // The share of commits without an outcome key. Each also locks a volume for every keyspace that it mutates.
  double plain_commit_fraction = 0;
  // On loopback, each office's misbehaving clients have an address of their own, unless this is set.
  bool has_shared_address = false;
  // If not empty, every request names this office, as if all came from one.
  std::string office_name;
  // If not empty, only the offices of this site send, and the rates are theirs.
  std::string office_site;
  // If not empty, lookups use this token, such as a reader's, and never misbehave.
  std::string lookup_token;
  // Part of every key, so that runs on one cluster do not share records. Empty: a random one is chosen.
  std::string run_id;
  // A history takes about 1 KB of memory per counter transaction. read_back() requires it.
  bool records_history = true;

  bool operator==(const WorkloadSpec&) const = default;
};

// Fails with a message that names the field that is out of range.
Result<> validate_workload_spec(const WorkloadSpec& spec);
// Reads a TOML file such as lab/workload/registry.toml. Unknown fields are errors.
Result<WorkloadSpec> load_workload_spec(const std::string& path);

}  // namespace twinstore
