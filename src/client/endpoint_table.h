#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/client_config.h"
#include "common/http.h"
#include "common/runtime.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

struct Endpoint {
  std::string url;
  std::string site;
  // It refused a connection or missed a probe, and has not replied since.
  bool is_suspect = false;
  // Its latest response had kSlowNodeHeader.
  bool is_slow = false;
  bool is_probing = false;
  std::optional<Time> last_reply_time;
  std::optional<Time> last_probe_time;
};

// The nodes that a client knows: which one owns a key, and which ones are alive. Endpoints are never
// removed, so pointers to them stay valid.
class EndpointTable {
 public:
  EndpointTable(Runtime& runtime, HttpClient& http_client, const ClientConfig& config);

  // Ignores routes older than the current ones, and nodes of sites that are not configured.
  void update_routes(const v1::GetRoutesResponse& routes);
  // Returns null if the owner is not known. `hash` replaces the placement hash of `key`.
  [[nodiscard]] Endpoint* find_owner(std::string_view key, std::optional<uint64_t> hash = std::nullopt) const;
  // Maps `affinity` to an endpoint of the home site, or of any site if there is none. A home site that owns
  // no volume has failed or is cut off, so the other site replaces it. Returns null if all of those are
  // suspect or slow.
  Endpoint* find_affine_endpoint(uint32_t affinity);

  // Returns an endpoint for which `is_excluded` is false, or null. It prefers, in this order, one that is
  // not suspect, one at another site than `avoided`, one other than `avoided`, and one at the home site.
  Endpoint* select_endpoint(const Endpoint* avoided, const std::function<bool(const Endpoint&)>& is_excluded);

  std::deque<Endpoint>& get_endpoints() { return endpoints_; }

  void record_reply(Endpoint& endpoint);
  // Null before the first reply.
  [[nodiscard]] Endpoint* get_last_responder() const { return last_responder_; }
  // Requests /healthz unless the endpoint has just replied or been probed. A node that is merely slow still
  // answers that at once, so a missed probe justifies a resend and a slow call does not.
  void probe_if_silent(Endpoint& endpoint);

 private:
  Endpoint& add_endpoint(const std::string& url, const std::string& site);

  Runtime& runtime_;
  HttpClient& http_client_;
  const ClientConfig& config_;
  // Empty without a home site.
  std::string affinity_site_;
  std::deque<Endpoint> endpoints_;
  Endpoint* last_responder_ = nullptr;
  uint64_t revision_ = 0;
  // By keyspace, the owner of each volume.
  std::map<std::string, std::vector<Endpoint*>, std::less<>> owners_;
  Duration mean_probe_latency_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
