#include "node/statistics_collector.h"

#include <algorithm>

#include "cluster/disk_projection.h"
#include "cluster/site_readiness.h"
#include "common/connect_protocol.h"
#include "common/version.h"
#include "node/load_profile.h"

namespace twinstore {
namespace {

// Above this utilization the queues are long enough for admission control to shed work.
constexpr double kSaturatedUtilization = 0.9;

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

void add_disk_obstacle(const ClusterMap& map, const std::map<DiskId, double>& utilizations,
                       v1::SiteReadiness& readiness) {
  const auto busiest =
      std::ranges::max_element(utilizations, {}, [](const auto& entry) { return entry.second; });
  if (busiest == utilizations.end() || busiest->second < kSaturatedUtilization) return;
  readiness.add_obstacles(fmt::format("counters would need {:.0f}% of the throughput of disk {}",
                                      100 * busiest->second, map.get_disk(busiest->first).name()));
}

void add_site_readiness(const ClusterMap& map, SiteId site, const std::set<DiskId>& up_disks,
                        const std::map<DiskId, wire::DiskLoad>& disk_loads,
                        v1::GetStatisticsResponse& response) {
  v1::SiteReadiness& readiness = *response.add_readiness();
  readiness.set_site(get_site_name(map, site));
  const auto node_count = std::ranges::count(response.nodes(), readiness.site(), &v1::NodeStatistics::site);
  double total = 0;
  double counter_total = 0;
  for (const v1::NodeStatistics& node : response.nodes()) {
    total += node.cpu_utilization() / static_cast<double>(node_count);
    counter_total += node.cpu_utilization() * node.counter_share() / static_cast<double>(node_count);
  }
  readiness.set_projected_cpu_utilization(total);
  readiness.set_projected_counter_cpu_utilization(counter_total);
  for (std::string& obstacle : list_storage_obstacles(map, site, up_disks))
    readiness.add_obstacles(std::move(obstacle));
  if (counter_total >= kSaturatedUtilization)
    readiness.add_obstacles(fmt::format("counters would need {:.0f}% of its CPU", 100 * counter_total));
  if (const auto utilizations =
          project_disk_utilizations(map, site, disk_loads, total > 0 ? counter_total / total : 1)) {
    add_disk_obstacle(map, *utilizations, readiness);
  } else if (readiness.obstacles().empty()) {
    return response.mutable_readiness()->RemoveLast();
  }
  readiness.set_can_carry_counters(readiness.obstacles().empty());
  readiness.set_would_shed_deferrable_work(total >= kSaturatedUtilization || !readiness.can_carry_counters());
}

// Adds nothing if the total load is unknown, or if a site would look incapable only because it is unheard.
void add_readiness(const ClusterMap& map, const NodeReports& reports,
                   std::map<DiskId, wire::DiskLoad> disk_loads, v1::GetStatisticsResponse& response) {
  std::set<SiteId> heard_sites;
  std::set<DiskId> up_disks;
  for (const auto& [id, disk] : map.get_disks()) {
    const bool is_in_service = disk.state() == wire::DISK_STATE_UP;
    const auto report = reports.find(disk.node());
    if (report == reports.end()) {
      if (is_in_service) return;
      continue;
    }
    heard_sites.insert(map.get_disk_site(id));
    const auto& disks = report->second.disks();
    const auto disk_report = std::ranges::find(disks, id, &wire::DiskReport::id);
    if (is_in_service && disk_report != disks.end() &&
        get_reported_state(*disk_report, disk.incarnation()) == v1::COMPONENT_STATE_UP)
      up_disks.insert(id);
  }
  if (heard_sites.size() < 2) return;
  std::erase_if(disk_loads, [&](const auto& entry) { return !up_disks.contains(entry.first); });
  for (const SiteId site : heard_sites) add_site_readiness(map, site, up_disks, disk_loads, response);
}

}  // namespace

v1::NodeStatistics StatisticsCollector::describe_node() const {
  v1::NodeStatistics node;
  if (context_.map.get_nodes().contains(context_.node)) {
    const wire::NodeInfo& info = context_.map.get_node(context_.node);
    node.set_name(info.name());
    node.set_site(context_.map.get_settings().site_names(static_cast<int>(info.site())));
  }
  for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport}) {
    const AdmissionController::ClassCounts& counts = admission_.get_counts(priority);
    v1::PriorityStatistics& statistics = *node.add_priorities();
    statistics.set_priority(std::string(get_priority_name(priority)));
    statistics.set_admitted_count(counts.admitted_count);
    statistics.set_refused_count(counts.refused_count);
    statistics.set_succeeded_count(counts.succeeded_count);
    statistics.set_failed_count(counts.failed_count);
    statistics.set_client_error_count(counts.client_error_count);
    if (const LatencyCounts* baseline = service_.find_baseline(priority))
      statistics.mutable_baseline_latency_counts()->Add(baseline->counts.begin(), baseline->counts.end());
    statistics.set_active_count(counts.active_count);
    statistics.mutable_latency_counts()->Add(counts.latencies.counts.begin(), counts.latencies.counts.end());
    statistics.set_latency_sum_ms(counts.latencies.sum_ms);
  }
  requests_.fill_statistics(node);
  node.set_version(get_version());
  node.set_certificate_expiry_seconds(get_certificate_expiry_());
  node.set_cpu_utilization(context_.runtime.get_load().busy_fraction);
  node.set_counter_share(admission_.get_counter_share());
  node.set_cpu_delay_ms(to_milliseconds(load_.get_local_delays().cpu));
  node.set_disk_delay_ms(to_milliseconds(load_.get_local_delays().disk));
  node.set_link_delay_ms(to_milliseconds(load_.get_local_delays().link));
  node.set_resync_fetched_bytes(pacer_.get_scheduler().get_fetched_bytes());
  node.set_resync_link_sent_bytes(pacer_.get_link_sender().get_sent_bytes());
  if (pacer_.is_limited_by_load()) {
    node.set_resync_limit("node-load");
  } else if (pacer_.get_link_sender().get_queued_bytes() > 0) {
    node.set_resync_limit("link");
  }
  return node;
}

void StatisticsCollector::collect(Completion<v1::GetStatisticsResponse> done) {
  join_call([this, done = std::move(done)](const Call& call) {
    v1::GetStatisticsResponse response;
    for (const auto& [id, node] : call.nodes) *response.add_nodes() = node;
    response.mutable_latency_bounds_ms()->Add(LatencyCounts::kBoundsMs.begin(),
                                              LatencyCounts::kBoundsMs.end());
    add_readiness(context_.map, call.reports, call.disk_loads, response);
    merge_load_profiles(response);
    done(std::move(response));
  });
}

void StatisticsCollector::collect_reports(std::function<void(const NodeReports&)> done) {
  join_call([done = std::move(done)](const Call& call) { done(call.reports); });
}

void StatisticsCollector::join_call(std::function<void(const Call&)> done) {
  call_.completions.push_back(std::move(done));
  if (call_.completions.size() > 1) return;
  call_id_ = context_.runtime.generate_random();
  wire::PeerMessage message;
  message.mutable_statistics_request()->set_call_id(call_id_);
  context_.broadcast(message);
  context_.runtime.schedule(kNodeCollectionTimeout, lifetime_.bind([this] { finish_call(); }));
}

void StatisticsCollector::handle_request(NodeId sender, const wire::StatisticsRequest& request) const {
  wire::PeerMessage message;
  message.mutable_statistics_reply()->set_call_id(request.call_id());
  *message.mutable_statistics_reply()->mutable_statistics() = describe_node();
  *message.mutable_statistics_reply()->mutable_report() = make_report_();
  for (const auto& [disk, health] : disks_.get_healths()) {
    if (health.load) (*message.mutable_statistics_reply()->mutable_disk_loads())[disk] = *health.load;
  }
  context_.transport.send(sender, Lane::kData, message);
}

void StatisticsCollector::handle_reply(NodeId sender, const wire::StatisticsReply& reply) {
  if (call_.completions.empty() || reply.call_id() != call_id_) return;
  call_.nodes[sender] = reply.statistics();
  call_.reports[sender] = reply.report();
  for (const auto& [disk, load] : reply.disk_loads()) call_.disk_loads[disk] = load;
  if (call_.nodes.size() + context_.leases.get_unreachable_nodes().size() >=
      context_.map.get_nodes().size()) {
    finish_call();
  }
}

void StatisticsCollector::finish_call() {
  lifetime_.reset();
  const Call call = std::exchange(call_, {});
  for (const auto& done : call.completions) done(call);
}

}  // namespace twinstore
