#pragma once

#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {

// Steps of the outage and the loss of a site. `coordinator` receives the requests.
class CommitLogDurability : public CommitLogTest {
 protected:
  // South is cut off after `request` is acknowledged in both sites, and before its volumes log it there.
  void commit_and_lose_south(const v1::CommitRequest& request) {
    const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
    const FaultId appends = drop_selected_messages(
        [](const Message& message) { return message.has_append() && message.append().volume() == 1; }, south);
    ASSERT_EQ(wait_for_commit(start_commit(request, coordinator)).value().durability(),
              v1::DURABILITY_TWO_SITES);
    cut_power(south);
    get_network().remove_fault(appends);
    run_for(10s);
  }

  // South's commit logs catch up. Its volumes keep a gap.
  void start_south_with_a_gap() {
    drop_selected_messages(
        [](const Message& message) {
          return message.has_fetch() && !is_commit_log(message.fetch().volume());
        },
        get_cluster().list_nodes(kNorth));
    restart(get_cluster().list_nodes(kSouth));
    get_scenario().require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
    run_for(10s);
  }

  // South may be down.
  void destroy_north_and_accept_the_loss(const std::vector<VolumeId>& volumes = {1, 2, 3}) {
    run_for(1s);
    cut_power(get_cluster().list_nodes(kNorth));
    for (const NodeId node : get_cluster().list_nodes(kSouth)) get_cluster().start(node);
    run_for(5s);
    Client& client = get_cluster().add_client(kSouth);
    ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { declare_lost(client, {"north"}, done); }));
    ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
    // The invariants assume that no committed entry is lost.
    get_scenario().get_world().ignore_violations();
    end_without_recovery();
    v1::AcceptLossRequest request;
    request.mutable_volumes()->Add(volumes.begin(), volumes.end());
    const auto accept_loss = [&] {
      return get_scenario().wait_for_call<v1::ChangeResponse>(
          [&](auto done) { client.call_admin<v1::ChangeResponse>("AcceptLoss", request, {}, done); });
    };
    request.set_is_dry_run(true);
    request.set_confirmation_code(accept_loss().value().confirmation_code());
    request.set_is_dry_run(false);
    ASSERT_TRUE(accept_loss());
  }

  void SetUp() override {
    CommitLogTest::SetUp();
    coordinator = find_coordinator();
  }

  NodeId coordinator = 0;
};

}  // namespace twinstore::sim
