// The client library's transaction helper, against real nodes.
#include "client/transaction.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using TransactionHelperTest = ScenarioTest;

TEST_F(TransactionHelperTest, SecondRunReturnsTheCommitOfTheFirst) {
  start_cluster(1);
  Client& client = get_cluster().add_client(kSouth);
  int round_count = 0;
  // The first two rounds conflict, and the first has no mutations.
  const auto build_mutations = [&](const v1::GetResponse&, v1::CommitRequest& request) -> Result<> {
    if (++round_count <= 2) request.mutable_conditions(0)->set_version(1);
    if (round_count >= 2) *request.mutable_mutations() = make_put("", kKey, "text").mutations();
    return {};
  };
  const auto run_helper = [&] {
    return get_scenario().wait_for_call<v1::CommitResponse>(
        [&](auto done) { run_transaction(client, {"id", {kKey}, build_mutations}, {}, std::move(done)); });
  };
  const uint64_t version = run_helper().value().version();
  EXPECT_EQ(round_count, 3);
  EXPECT_EQ(run_helper().value().version(), version);
}

}  // namespace
}  // namespace twinstore::sim
