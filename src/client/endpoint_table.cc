#include "client/endpoint_table.h"

#include <algorithm>
#include <tuple>

#include "common/check.h"
#include "common/connect_protocol.h"
#include "common/keys.h"

namespace twinstore {
namespace {

constexpr Duration kSilenceBeforeProbe = 80ms;
constexpr Duration kProbeInterval = 200ms;
// A probe is missed after four times the mean probe latency, within these bounds.
constexpr Duration kMinProbeDelay = 150ms;
constexpr Duration kProbeTimeout = 1s;

}  // namespace

EndpointTable::EndpointTable(Runtime& runtime, HttpClient& http_client, const ClientConfig& config)
    : runtime_(runtime), http_client_(http_client), config_(config), affinity_site_(config.home_site) {
  for (const auto& [site, urls] : config.sites) {
    for (const std::string& url : urls) add_endpoint(url, site);
  }
  TWINSTORE_CHECK(!endpoints_.empty());
}

Endpoint& EndpointTable::add_endpoint(const std::string& url, const std::string& site) {
  const auto known = std::ranges::find(endpoints_, url, &Endpoint::url);
  if (known != endpoints_.end()) return *known;
  http_client_.prefetch_addresses(url);
  return endpoints_.emplace_back(Endpoint{.url = url, .site = site});
}

void EndpointTable::update_routes(const v1::GetRoutesResponse& routes) {
  if (routes.revision() <= revision_) return;
  revision_ = routes.revision();
  std::vector<Endpoint*> nodes;
  for (const auto& node : routes.nodes()) {
    nodes.push_back(config_.sites.contains(node.site()) ? &add_endpoint(node.url(), node.site()) : nullptr);
  }
  owners_.clear();
  // The search ends at the home site, and so finds nothing if there is none.
  std::string_view owning_site;
  for (const auto& keyspace : routes.keyspaces()) {
    for (const int index : keyspace.owners()) {
      Endpoint* owner = static_cast<size_t>(index) < nodes.size() ? nodes[index] : nullptr;
      owners_[keyspace.name()].push_back(owner);
      if (owner != nullptr && owning_site != config_.home_site) owning_site = owner->site;
    }
  }
  affinity_site_ = owning_site.empty() ? config_.home_site : owning_site;
}

Endpoint* EndpointTable::find_owner(std::string_view key, std::optional<uint64_t> hash) const {
  const auto keyspace = owners_.find(get_keyspace_name(key));
  if (keyspace == owners_.end()) return nullptr;
  return keyspace->second[(hash ? *hash : compute_placement_hash(key)) % keyspace->second.size()];
}

Endpoint* EndpointTable::find_affine_endpoint(uint32_t affinity) {
  std::vector<Endpoint*> candidates;
  for (Endpoint& endpoint : endpoints_) {
    if (affinity_site_.empty() || endpoint.site == affinity_site_) candidates.push_back(&endpoint);
  }
  for (size_t offset = 0; offset < candidates.size(); ++offset) {
    Endpoint* endpoint = candidates[(affinity + offset) % candidates.size()];
    if (!endpoint->is_suspect && !endpoint->is_slow) return endpoint;
    probe_if_silent(*endpoint);
  }
  return nullptr;
}

Endpoint* EndpointTable::select_endpoint(const Endpoint* avoided,
                                         const std::function<bool(const Endpoint&)>& is_excluded) {
  const auto get_rank = [&](const Endpoint& endpoint) {
    return std::tuple(endpoint.is_suspect, avoided != nullptr && endpoint.site == avoided->site,
                      &endpoint == avoided, endpoint.is_slow, endpoint.site != config_.home_site);
  };
  Endpoint* best = nullptr;
  uint64_t tie_count = 0;
  for (Endpoint& endpoint : endpoints_) {
    if (endpoint.is_suspect) probe_if_silent(endpoint);
    if (is_excluded(endpoint) || (best != nullptr && get_rank(endpoint) > get_rank(*best))) continue;
    if (best == nullptr || get_rank(endpoint) < get_rank(*best)) tie_count = 0;
    if (runtime_.generate_random() % ++tie_count == 0) best = &endpoint;
  }
  return best;
}

void EndpointTable::record_reply(Endpoint& endpoint) {
  last_responder_ = &endpoint;
  endpoint.is_suspect = false;
  endpoint.last_reply_time = runtime_.now();
}

void EndpointTable::probe_if_silent(Endpoint& endpoint) {
  const Time start = runtime_.now();
  const auto is_within = [start](std::optional<Time> time, Duration age) {
    return time && start - *time < age;
  };
  if (endpoint.is_probing || is_within(endpoint.last_reply_time, kSilenceBeforeProbe) ||
      is_within(endpoint.last_probe_time, kProbeInterval)) {
    return;
  }
  endpoint.is_probing = true;
  endpoint.last_probe_time = start;
  http_client_.send(endpoint.url, {.method = "GET", .target = std::string(kHealthPath)}, kProbeTimeout,
                    lifetime_.bind([this, &endpoint, start](const Result<HttpResponse>& response) {
                      endpoint.is_probing = false;
                      if (!response || response->status != 200) return;
                      // Capped, because a node that resumes after a pause answers its probe late.
                      const Duration latency = std::min(runtime_.now() - start, 2 * kMinProbeDelay);
                      mean_probe_latency_ += (latency - mean_probe_latency_) / 8;
                      record_reply(endpoint);
                      // A slow node fails the probe.
                      endpoint.is_slow = false;
                    }));
  runtime_.schedule(std::clamp(4 * mean_probe_latency_, kMinProbeDelay, kProbeTimeout),
                    lifetime_.bind([&endpoint, start] {
                      if (endpoint.last_reply_time < start) endpoint.is_suspect = true;
                    }));
}

}  // namespace twinstore
