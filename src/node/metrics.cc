#include "node/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <set>

#include "admission/latency_counts.h"
#include "node/load_profile.h"

namespace twinstore {
namespace {

using prometheus::MetricType;
using Labels = std::vector<prometheus::ClientMetric::Label>;

class MetricSet {
 public:
  void add_gauge(const std::string& name, const char* help, double value, Labels labels = {}) {
    add_metric(name, help, MetricType::Gauge, std::move(labels)).gauge.value = value;
  }

  void add_counter(const std::string& name, const char* help, uint64_t value, Labels labels = {}) {
    add_metric(name, help, MetricType::Counter, std::move(labels)).counter.value = static_cast<double>(value);
  }

  prometheus::ClientMetric& add_metric(const std::string& name, const char* help, MetricType type,
                                       Labels labels) {
    const auto [index, is_new] = indexes_.try_emplace(name, families_.size());
    if (is_new) families_.push_back({"twinstore_" + name, help, type, {}});
    prometheus::ClientMetric& metric = families_[index->second].metric.emplace_back();
    metric.label = std::move(labels);
    return metric;
  }

  [[nodiscard]] std::string format_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  std::vector<prometheus::MetricFamily> families_;
  std::map<std::string, size_t> indexes_;
};

void add_requests(const v1::PriorityStatistics& requests, MetricSet& metrics) {
  const Labels labels{{"priority", requests.priority()}};
  metrics.add_counter("requests_admitted_total", "Requests admitted.", requests.admitted_count(), labels);
  metrics.add_counter("requests_refused_total", "Requests refused as busy.", requests.refused_count(),
                      labels);
  metrics.add_counter("requests_succeeded_total", "Requests answered without an error.",
                      requests.succeeded_count(), labels);
  metrics.add_counter("requests_failed_total",
                      "Requests that timed out, or met an unavailable volume or an internal error.",
                      requests.failed_count(), labels);
  metrics.add_counter("requests_client_errors_total", "Admitted requests that were invalid.",
                      requests.client_error_count(), labels);
  metrics.add_gauge("requests_active", "Requests in progress.", requests.active_count(), labels);
  auto& histogram = metrics
                        .add_metric("request_duration_seconds", "Time from admission to reply.",
                                    MetricType::Histogram, labels)
                        .histogram;
  histogram.sample_sum = requests.latency_sum_ms() / 1000;
  for (const uint64_t count : requests.latency_counts()) {
    const size_t index = histogram.bucket.size();
    histogram.sample_count += count;
    histogram.bucket.push_back({histogram.sample_count, index < LatencyCounts::kBoundsMs.size()
                                                            ? LatencyCounts::kBoundsMs[index] / 1000
                                                            : std::numeric_limits<double>::infinity()});
  }
}

// Keys are personal data, so only the rate of the first one in each list appears.
void add_load(const v1::NodeStatistics& node, MetricSet& metrics) {
  metrics.add_counter("commits_total", "Commit requests answered with an outcome.", node.commit_count());
  metrics.add_counter("commit_conflicts_total", "Commit requests whose condition failed.",
                      node.conflict_count());
  metrics.add_counter("requests_slow_total", "Slow record calls, logged or not.", node.slow_request_count());
  metrics.add_counter("requests_denied_total", "Requests without a valid token or a permission.",
                      node.denied_request_count());
  const v1::LoadProfile& load = node.load();
  for (const v1::OfficeLoad& office : load.offices() | std::views::take(kMaxLoadListLength)) {
    const Labels labels{{"office", office.office()}};
    metrics.add_gauge("office_requests_per_second", "Record calls of a busiest office.",
                      office.requests_per_second(), labels);
    metrics.add_gauge("office_conflicts_per_second", "Failed conditions of a busiest office.",
                      office.conflicts_per_second(), labels);
  }
  if (!load.hot_keys().empty()) {
    const v1::KeyLoad& key = load.hot_keys(0);
    metrics.add_gauge("hottest_key_operations_per_second", "Reads and writes of the busiest key.",
                      key.reads_per_second() + key.writes_per_second(), {{"keyspace", key.keyspace()}});
  }
  if (!load.contended_keys().empty()) {
    const v1::KeyLoad& key = load.contended_keys(0);
    metrics.add_gauge("most_contended_key_conflicts_per_second",
                      "Failed conditions of the key with the most.", key.conflicts_per_second(),
                      {{"keyspace", key.keyspace()}});
  }
}

void add_node(const v1::NodeStatistics& node, MetricSet& metrics) {
  for (const v1::PriorityStatistics& requests : node.priorities()) add_requests(requests, metrics);
  add_load(node, metrics);
  metrics.add_gauge("build_info", "The version of this node.", 1, {{"version", node.version()}});
  metrics.add_gauge("cpu_utilization", "Busy fraction of the event loop.", node.cpu_utilization());
  for (const auto& [resource, delay_ms] :
       {std::pair("cpu", node.cpu_delay_ms()), std::pair("disk", node.disk_delay_ms()),
        std::pair("link", node.link_delay_ms())}) {
    metrics.add_gauge("queueing_delay_seconds", "How long work waits.", delay_ms / 1000,
                      {{"resource", resource}});
  }
  metrics.add_counter("resync_fetched_bytes_total", "Bytes fetched to close gaps.",
                      node.resync_fetched_bytes());
  metrics.add_counter("resync_link_sent_bytes_total", "Repair bytes sent to the other site.",
                      node.resync_link_sent_bytes());
  metrics.add_gauge("certificate_expiry_timestamp_seconds", "When the loaded certificate expires.",
                    static_cast<double>(node.certificate_expiry_seconds()));
}

// An unknown time has no series.
void add_repair(const std::string& prefix, const v1::RepairEstimate& repair, const Labels& labels,
                MetricSet& metrics) {
  metrics.add_gauge(prefix + "repair_remaining_bytes", "Estimated bytes left to fetch.",
                    static_cast<double>(repair.remaining_bytes()), labels);
  if (repair.remaining_seconds() == 0) return;
  metrics.add_gauge(prefix + "repair_remaining_seconds", "Estimated time left to fetch them.",
                    static_cast<double>(repair.remaining_seconds()), labels);
}

// `prefix` is "volume_" or "commit_log_".
void add_redundancy(const std::string& prefix, const v1::VolumeStatus& volume, const Labels& labels,
                    MetricSet& metrics) {
  if (volume.health() == v1::HEALTH_UNKNOWN) return;
  metrics.add_gauge(prefix + "healthy_copies", "Full copies with current evidence.", volume.healthy_copies(),
                    labels);
  metrics.add_gauge(prefix + "write_domains", "Disk groups that take new writes.",
                    volume.write_domain_count(), labels);
  metrics.add_gauge(prefix + "degraded_seconds", "Time below the target of copies.",
                    static_cast<double>(volume.degraded_seconds()), labels);
  if (volume.has_survivable_failure_count()) {
    metrics.add_gauge(prefix + "survivable_failures", "Further disk group failures that lose no data.",
                      volume.survivable_failure_count(), labels);
  }
  if (volume.has_repair()) add_repair(prefix, volume.repair(), labels, metrics);
}

// `name` is "volumes" or "commit_logs". `is_service_known` says that none of them has an unknown service
// state.
void add_summary(const std::string& name, const v1::VolumeSummary& summary, bool is_service_known,
                 MetricSet& metrics) {
  if (summary.volume_count() == 0) return;
  metrics.add_gauge(name + "_unknown", "Those whose copies cannot be confirmed.", summary.unknown_count());
  if (summary.unavailable_count() > 0 || is_service_known)
    metrics.add_gauge(name + "_unavailable", "Those that cannot take writes.", summary.unavailable_count());
  if (summary.unknown_count() == summary.volume_count()) return;
  for (int copies = 0; copies < summary.count_by_healthy_copies_size(); ++copies) {
    metrics.add_gauge(name, "Their count by healthy copies.", summary.count_by_healthy_copies(copies),
                      {{"healthy_copies", std::to_string(copies)}});
  }
}

// Each node exports only the volumes and disks that it holds, so that the series do not multiply.
void add_local_redundancy(const std::string& node, const v1::GetStatusResponse& status, MetricSet& metrics) {
  std::set<std::string> local_disks;
  for (const v1::DiskStatus& disk : status.disks()) {
    if (disk.node() != node) continue;
    local_disks.insert(disk.name());
    const Labels labels{{"disk", disk.name()}};
    if (!disk.has_used_bytes()) continue;
    metrics.add_gauge("disk_used_bytes", "Bytes in use.", static_cast<double>(disk.used_bytes()), labels);
    metrics.add_gauge("disk_capacity_bytes", "Bytes in all.", static_cast<double>(disk.capacity_bytes()),
                      labels);
    metrics.add_gauge("disk_sync_seconds", "Mean log sync time.", disk.sync_latency_us() / 1e6, labels);
    metrics.add_gauge("disk_quarantined_bytes", "Damaged data that was set aside.",
                      static_cast<double>(disk.quarantined_bytes()), labels);
    metrics.add_gauge("disk_last_verification_timestamp_seconds",
                      "When all checksums were last verified; 0 if never.",
                      static_cast<double>(disk.last_verification_micros()) / 1e6, labels);
  }
  for (const v1::VolumeStatus& volume : status.volumes()) {
    if (!local_disks.contains(volume.owner_disk())) continue;
    const Labels labels{{"volume", std::to_string(volume.id())}, {"keyspace", volume.keyspace()}};
    metrics.add_gauge("volume_last_scrub_timestamp_seconds",
                      "When the copies were last compared; 0 if never.",
                      static_cast<double>(volume.last_scrub_seconds()), labels);
    if (volume.has_size_bytes())
      metrics.add_gauge("volume_size_bytes", "One copy on disk.", static_cast<double>(volume.size_bytes()),
                        labels);
    add_redundancy("volume_", volume, labels, metrics);
  }
  for (const v1::VolumeStatus& log : status.commit_logs()) {
    if (local_disks.contains(log.owner_disk()))
      add_redundancy("commit_log_", log, {{"commit_log", std::to_string(log.id())}}, metrics);
  }
}

void add_findings(const char* name, const char* help, const v1::GetStatusResponse& status,
                  MetricSet& metrics) {
  std::map<std::string, v1::Health> findings;
  for (const v1::HealthFinding& finding : status.findings()) {
    findings[finding.code()] = std::max(findings[finding.code()], finding.health());
  }
  for (const auto& [code, health] : findings) metrics.add_gauge(name, help, health, {{"code", code}});
}

void add_cluster(const v1::GetStatusResponse& status, MetricSet& metrics) {
  metrics.add_gauge("health", "0 unknown, 1 ok, 2 degraded, 3 critical.", status.health());
  add_findings("finding", "A health code, valued as twinstore_health.", status, metrics);
  for (const v1::ContinuousBackup& backup : status.backups()) {
    if (!backup.has_age_seconds()) continue;
    metrics.add_gauge("backup_age_seconds", "The age of a continuous backup's newest restorable moment.",
                      static_cast<double>(backup.age_seconds()), {{"backup", backup.name()}});
  }
  const v1::CounterService& counters = status.counters();
  metrics.add_gauge("service_state",
                    "Whether counters are served: 0 unknown, 1 served, 2 partly served, 3 stopped.",
                    counters.state());
  // An unknown value has no series, because 0 would look like a fact.
  if (status.has_is_failover_ready())
    metrics.add_gauge("failover_ready", "1 if either site could fail now.",
                      status.is_failover_ready() ? 1 : 0);
  if (status.link_state() != v1::COMPONENT_STATE_UNKNOWN)
    metrics.add_gauge("link_up", "1 if the sites reach each other.",
                      status.link_state() == v1::COMPONENT_STATE_UP ? 1 : 0);
  for (const v1::ControllerStatus& controller : status.controllers()) {
    if (controller.version().empty()) continue;
    metrics.add_gauge("controller_info", "The version of a controller that answers.", 1,
                      {{"controller", controller.name()}, {"version", controller.version()}});
  }
  if (status.feature_level() != 0)
    metrics.add_gauge("feature_level", "The formats that the cluster uses.", status.feature_level());
  for (const v1::KeyspaceStatus& keyspace : status.keyspaces()) {
    if (!keyspace.has_size_bytes()) continue;
    metrics.add_gauge("keyspace_size_bytes", "One copy of a keyspace on disk.",
                      static_cast<double>(keyspace.size_bytes()), {{"keyspace", keyspace.name()}});
  }
  for (const v1::SiteStatus& site : status.sites()) {
    metrics.add_gauge("disks_not_up", "Disks that are down, failed or unknown.",
                      site.disk_count() - site.up_disk_count(), {{"site", site.name()}});
  }
  const v1::VolumeSummary& summary = status.summary();
  add_summary("volumes", summary, counters.unknown_volume_count() == 0, metrics);
  add_summary(
      "commit_logs", status.commit_log_summary(),
      std::ranges::count(status.commit_logs(), v1::SERVICE_STATE_UNKNOWN, &v1::VolumeStatus::service) == 0,
      metrics);
  if (summary.unknown_count() == summary.volume_count()) return;
  metrics.add_gauge("replicas_syncing", "Copies that are closing a gap.", summary.syncing_replica_count());
  if (summary.has_repair()) add_repair("", summary.repair(), {}, metrics);
}

// A node that reports has a version.
bool is_reporting(const v1::NodeStatus& node) { return !node.version().empty(); }

// Otherwise the silent nodes may have a quorum and a later map, and serve every volume.
bool describes_whole_cluster(const v1::GetStatusResponse& status) {
  return !status.is_map_unconfirmed() || std::ranges::all_of(status.nodes(), is_reporting);
}

// Whether half of all nodes report, or most nodes of a site. A smaller part is probably just isolated.
bool covers_site(const v1::GetStatusResponse& status) {
  // Reporting nodes minus the others.
  std::map<std::string_view, int> site_margins;
  int total_margin = 0;
  for (const v1::NodeStatus& node : status.nodes()) {
    const int margin = is_reporting(node) ? 1 : -1;
    site_margins[node.site()] += margin;
    total_margin += margin;
  }
  return total_margin >= 0 ||
         std::ranges::any_of(site_margins, [](const auto& entry) { return entry.second > 0; });
}

}  // namespace

std::string format_metrics(const v1::NodeStatistics& node, const v1::GetStatusResponse& status) {
  MetricSet metrics;
  add_node(node, metrics);
  // The status is empty if GetStatus failed.
  metrics.add_gauge("map_confirmed", "1 if a controller quorum confirms this node's cluster metrics.",
                    status.has_counters() && !status.is_map_unconfirmed() ? 1 : 0);
  if (describes_whole_cluster(status)) {
    add_cluster(status, metrics);
  } else {
    add_cluster({}, metrics);
    // A site cannot tell its isolation from the loss of the other site and the witness. Only a scraper that
    // sees both sites can, so these findings have their own name.
    if (covers_site(status))
      add_findings("partial_view_finding", "As twinstore_finding, among the nodes that this one reaches.",
                   status, metrics);
  }
  add_local_redundancy(node.name(), status, metrics);
  return metrics.format_text();
}

}  // namespace twinstore
