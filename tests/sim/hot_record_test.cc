// Batch work on a record to which counters add without a pause.
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

class HotRecordTest : public CommitLogTest {
 protected:
  // The adds overlap, so the record always has a holder. Returns once `is_finished` holds.
  void add_until(const std::function<bool()>& is_finished) {
    std::vector<PendingCommit> adds;
    for (int count = 0; count < 50 || !is_finished(); ++count) {
      adds.push_back(start_single_call(make_increments(fmt::format("add{}", count), {kKey}),
                                       find_coordinator(1, kSouth), 3s));
      run_for(1ms);
      if (count == 49) start_batch_call();
    }
    for (const PendingCommit& add : adds) ASSERT_TRUE(wait_for_commit(add));
  }

  std::function<void()> start_batch_call;
};

TEST_F(HotRecordTest, BatchGetIsNotStarved) {
  std::optional<Result<v1::GetResponse>> response;
  v1::GetRequest request;
  request.add_keys(kKey);
  start_batch_call = [&] {
    get_scenario()
        .add_client({get_owner()})
        .get_client()
        .get(request, {.priority = WorkClass::kBatch, .timeout = 1s},
             [&](auto result) { response = std::move(result); });
  };
  add_until([&] { return response.has_value(); });
  ASSERT_TRUE(*response) << response->error().message;
  EXPECT_GT(response->value().records(0).value().integer(), 0);
}

TEST_F(HotRecordTest, BatchCommitIsNotStarved) {
  v1::CommitRequest request = make_put("reset", kKey, "");
  request.mutable_mutations(0)->mutable_put()->set_integer(0);
  PendingCommit pending;
  start_batch_call = [&] { pending = start_single_call(request, get_owner(), 2s, "batch"); };
  add_until([&] { return pending->has_value(); });
  EXPECT_TRUE(**pending) << (*pending)->error().message;
}

}  // namespace
}  // namespace twinstore::sim
