#include "node/statistics_collector.h"

#include <algorithm>

#include "common/connect_protocol.h"

namespace twinstore {
namespace {

constexpr Duration kCollectionTimeout = 500ms;
// Above this utilization the queues are long enough for admission control to shed work.
constexpr double kSaturatedUtilization = 0.9;

double to_milliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

void add_readiness(const std::string& site, v1::GetStatisticsResponse& response) {
  double total = 0;
  double counter_total = 0;
  int site_node_count = 0;
  for (const v1::NodeStatistics& node : response.nodes()) {
    total += node.cpu_utilization();
    counter_total += node.cpu_utilization() * node.counter_share();
    site_node_count += node.site() == site ? 1 : 0;
  }
  v1::SiteReadiness& readiness = *response.add_readiness();
  readiness.set_site(site);
  readiness.set_projected_cpu_utilization(total / site_node_count);
  readiness.set_projected_counter_cpu_utilization(counter_total / site_node_count);
  readiness.set_can_carry_counters(counter_total / site_node_count < kSaturatedUtilization);
  readiness.set_would_shed_deferrable_work(total / site_node_count >= kSaturatedUtilization);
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
    statistics.set_active_count(counts.active_count);
    statistics.mutable_latency_counts()->Add(counts.latencies.counts.begin(), counts.latencies.counts.end());
    statistics.set_latency_sum_ms(counts.latencies.sum_ms);
  }
  node.set_certificate_expiry_seconds(get_certificate_expiry_());
  node.set_cpu_utilization(context_.runtime.get_load().busy_fraction);
  node.set_counter_share(admission_.get_counter_share());
  node.set_cpu_delay_ms(to_milliseconds(load_.get_local_delays().cpu));
  node.set_disk_delay_ms(to_milliseconds(load_.get_local_delays().disk));
  node.set_link_delay_ms(to_milliseconds(load_.get_local_delays().link));
  node.set_resync_fetched_bytes(pacer_.get_fetched_bytes());
  node.set_resync_link_sent_bytes(pacer_.get_link_sender().get_sent_bytes());
  if (pacer_.is_waiting_for_budget()) {
    node.set_resync_limit("node-load");
  } else if (pacer_.get_link_sender().is_limiting()) {
    node.set_resync_limit("link");
  }
  return node;
}

void StatisticsCollector::collect(Completion<v1::GetStatisticsResponse> done) {
  call_.completions.push_back(std::move(done));
  if (call_.completions.size() > 1) return;
  call_id_ = context_.runtime.generate_random();
  wire::PeerMessage message;
  message.mutable_statistics_request()->set_call_id(call_id_);
  context_.broadcast(message);
  context_.runtime.schedule(kCollectionTimeout, lifetime_.bind([this] { finish_call(); }));
}

void StatisticsCollector::handle_request(NodeId sender, const wire::StatisticsRequest& request) const {
  wire::PeerMessage message;
  message.mutable_statistics_reply()->set_call_id(request.call_id());
  *message.mutable_statistics_reply()->mutable_statistics() = describe_node();
  context_.transport.send(sender, Lane::kData, std::move(message));
}

void StatisticsCollector::handle_reply(NodeId sender, const wire::StatisticsReply& reply) {
  if (call_.completions.empty() || reply.call_id() != call_id_) return;
  call_.nodes[sender] = reply.statistics();
  if (call_.nodes.size() + context_.leases.get_unreachable_nodes().size() >=
      context_.map.get_nodes().size()) {
    finish_call();
  }
}

void StatisticsCollector::finish_call() {
  lifetime_.reset();
  Call call = std::exchange(call_, {});
  v1::GetStatisticsResponse response;
  for (auto& [id, node] : call.nodes) *response.add_nodes() = std::move(node);
  response.mutable_latency_bounds_ms()->Add(LatencyCounts::kBoundsMs.begin(), LatencyCounts::kBoundsMs.end());
  // Without both sites' figures the total load is unknown, and an unheard site would look incapable.
  const auto& sites = context_.map.get_settings().site_names();
  const bool has_both_sites = std::ranges::all_of(sites, [&](const std::string& site) {
    return std::ranges::count(response.nodes(), site, &v1::NodeStatistics::site) > 0;
  });
  if (has_both_sites) {
    for (const std::string& site : sites) add_readiness(site, response);
  }
  for (const auto& done : call.completions) done(response);
}

}  // namespace twinstore
