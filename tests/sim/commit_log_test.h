#pragma once

#include "common/connect_protocol.h"
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {

// For the rules L1 to L15 in journal/decisions/protocol-rules.md. A volume has one copy per site, and a
// commit log two.
class CommitLogTest : public ScenarioTest {
 protected:
  void SetUp() override {
    // A scrub would log timestamps of its own.
    start_cluster({.copies_per_site = 1,
                   .control = {.admission = get_admission_law()},
                   .commit_limits = get_commit_limits(),
                   .scrub_interval = 24h,
                   .network = {.link_bytes_per_second = 1'250'000'000}});
  }

  // The node that receives a request coordinates it, and its records hold their values.
  [[nodiscard]] virtual CommitLimits get_commit_limits() const {
    return {.min_staged_bytes = SIZE_MAX, .max_partner_bytes = 0};
  }
  [[nodiscard]] virtual AdmissionLaw get_admission_law() const { return AdmissionLaw::kWindow; }

  // A node of `site` that holds no copy of `volume`, so that faults affect its messages to the owner.
  NodeId find_coordinator(VolumeId volume = 1, SiteId site = kNorth) {
    for (const NodeId node : get_cluster().list_nodes(site)) {
      if (find_member(get_volume(volume).config(), node) == nullptr) return node;
    }
    throw std::logic_error("every node of the site holds the volume");
  }

  // Returns once the map names another owner.
  [[nodiscard]] bool fail_owner(VolumeId volume) {
    const DiskId owner = get_owner(volume);
    get_cluster().get_disk(owner).fail();
    return wait_until([&] { return get_owner(volume) != owner && get_owner(volume) != 0; });
  }

  // Between all processes, or only toward `receivers`.
  FaultId drop_selected_messages(std::function<bool(const Message&)> selector,
                                 const std::vector<PeerId>& receivers = {}) {
    const std::vector<PeerId> peers = get_cluster().list_peers();
    return get_network().add_fault({.sources = peers,
                                    .targets = receivers.empty() ? peers : receivers,
                                    .is_symmetric = false,
                                    .selector = std::move(selector),
                                    .loss_probability = 1});
  }

  [[nodiscard]] bool commit_at(NodeId node, const v1::CommitRequest& request) {
    return is_committed(wait_for_commit(start_commit(request, node)));
  }

  // One request, without a client's retries. The history does not record it, and a success has no fields.
  template <typename Request>
  PendingCommit start_single_call(const Request& request, NodeId node, Duration timeout,
                                  std::string priority = "counter") {
    auto pending = std::make_shared<PendingCommit::element_type>();
    const char* method = std::is_same_v<Request, v1::CommitRequest> ? "Commit" : "GetTransaction";
    const HttpRequest head{.target = std::string(kRecordServicePath) + method,
                           .headers = {{"authorization", fmt::format("Bearer {}", kAdminToken)},
                                       {"content-type", "application/proto"},
                                       {"connect-timeout-ms", std::to_string(timeout / 1ms)},
                                       {"twinstore-priority", std::move(priority)}}};
    get_cluster().get_node(node).get_http_handler().accept_request(head).value()(
        request.SerializeAsString(), [pending](const HttpResponse& response) {
          *pending = response.status == 200 ? Result<v1::CommitResponse>()
                                            : tl::unexpected(parse_error_response(response));
        });
    return pending;
  }

  // Puts `transaction_id` under `key` if that is absent.
  static v1::CommitRequest make_insert(const std::string& transaction_id, const std::string& key = kKey) {
    v1::CommitRequest request = make_put(transaction_id, key, transaction_id);
    add_condition(request, key, 0);
    return request;
  }
};

}  // namespace twinstore::sim
