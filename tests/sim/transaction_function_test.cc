// Transactions that read as they go, and their reads from the nearest copy.
#include <gmock/gmock.h>

#include "sim/blocking_process.h"
#include "sim/transaction_workload.h"
#include "tests/sim/decision_selector.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

using Function = std::function<Result<>(BlockingTransaction&)>;
using testing::HasSubstr;

constexpr const char* kPrefix = "north/{c1}/";
constexpr const char* kHold = "north/{c1}/hold";
constexpr Duration kLinkRoundTrip = 20ms;

v1::Value make_integer(int64_t integer) {
  v1::Value value;
  value.set_integer(integer);
  return value;
}

// The transactions run in the south, on keys that the north owns. The history does not have their writes.
class TransactionFunctionTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster({.network = {.link_latency = kLinkRoundTrip / 2}}); }

  World& get_world() { return get_cluster().get_world(); }

  void run_program(const std::function<void(BlockingClient&)>& program) {
    const BlockingProcess& process =
        processes_.emplace_back(get_cluster(), "counter", kSouth, [=](Client& core) {
          BlockingClient client(core);
          program(client);
        });
    ASSERT_TRUE(get_world().run_until([&] { return !process.is_running(); }, 10min));
  }

  // Returns "committed" or the error's message, and sets `run_count`.
  std::string describe_transaction(const Function& function, const TransactionName& name = {}) {
    std::string description;
    run_count = 0;
    run_program([&](BlockingClient& client) {
      const auto result = client.run_transaction(
          [&](BlockingTransaction& transaction) {
            ++run_count;
            return function(transaction);
          },
          name);
      description = result ? "committed" : result.error().message;
    });
    return description;
  }

  // Until the copies have applied every write.
  void wait_for_copies() { run_for(2s); }

  FaultId hold_volume_appends() {
    return hold_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  }

  int run_count = 0;

 private:
  std::deque<BlockingProcess> processes_;
};

TEST_F(TransactionFunctionTest, ReadsDoNotCrossTheLink) {
  ASSERT_TRUE(put_text("x", kHold) && put_text("y", "north/plain"));
  wait_for_copies();
  EXPECT_EQ(describe_transaction([&](BlockingTransaction& transaction) -> Result<> {
              EXPECT_EQ(transaction.get("south/connection").value().version(), 0);
              const Time start = get_world().now();
              EXPECT_EQ(transaction.get("north/plain").value().value().text(), "y");
              EXPECT_EQ(transaction.get("north/absent").value().version(), 0);
              EXPECT_EQ(transaction.scan(kPrefix).value().at(0).key(), kHold);
              EXPECT_LT(get_world().now() - start, kLinkRoundTrip);
              transaction.put("north/result", make_integer(1));
              return {};
            }),
            "committed");
  EXPECT_EQ(run_count, 1);
}

TEST_F(TransactionFunctionTest, R4_StaleReadDecidesNeitherAnErrorNorAReadOnlyResult) {
  for (int variant = 0; variant < 4; ++variant) {
    const std::string prefix = fmt::format("north/{{v{}}}/", variant);
    wait_for_copies();
    const FaultId fault = hold_volume_appends();
    ASSERT_TRUE(
        is_committed(wait_for_commit(start_commit(make_put(prefix, prefix + "key", "x"), get_owner()))));
    bool is_present = false;
    EXPECT_EQ(describe_transaction([&](BlockingTransaction& transaction) -> Result<> {
                is_present = variant % 2 == 0 ? transaction.get(prefix + "key").value().version() != 0
                                              : !transaction.scan(prefix).value().empty();
                if (!is_present && variant < 2) return make_error(ErrorCode::kNotFound, "absent");
                return {};
              }),
              "committed");
    EXPECT_TRUE(is_present);
    EXPECT_EQ(run_count, 2);
    get_network().remove_fault(fault);
  }
}

TEST_F(TransactionFunctionTest, ReadingTheOwnCommitNeedsNoRetry) {
  run_program([&](BlockingClient& client) {
    for (int64_t index = 0; index < 30; ++index) {
      const auto result = client.run_transaction([&](BlockingTransaction& transaction) -> Result<> {
        ++run_count;
        EXPECT_EQ(std::ssize(transaction.scan(kPrefix).value()), index);
        transaction.put(kPrefix + std::to_string(index), make_integer(index));
        return {};
      });
      EXPECT_TRUE(result);
    }
  });
  EXPECT_EQ(run_count, 30);
}

TEST_F(TransactionFunctionTest, HeadOfAQueueIsReadInOneRoundTripBehindRecentDeletions) {
  v1::CommitRequest fill;
  v1::CommitRequest removal;
  for (int index = 100; index < 400; ++index) add_put(fill, kPrefix + std::to_string(index), "x");
  for (int index = 100; index < 300; ++index) add_delete(removal, kPrefix + std::to_string(index));
  ASSERT_TRUE(is_committed(get_scenario().commit(fill)));
  run_for(20s);
  ASSERT_TRUE(is_committed(get_scenario().commit(removal)));
  const auto read_count =
      count_messages([](const Message& message) { return message.has_owner_scan_reply(); });
  v1::ScanRequest request;
  request.set_prefix(kPrefix);
  request.set_limit(1);
  request.set_single_page(true);
  run_program([&](BlockingClient& client) {
    const auto page = client.scan_page(request, {.node_affinity = 0}, [](const Error&) { return false; });
    EXPECT_EQ(page.value().records(0).key(), "north/{c1}/300");
  });
  EXPECT_EQ(*read_count, 1);
}

TEST_F(TransactionFunctionTest, CopyLeavesRecentWritesAndLargeValuesToTheOwner) {
  NodeId node = 4;
  while (is_member(node)) ++node;
  const auto describe_read = [&](const std::string& key) {
    v1::GetRequest request;
    request.add_keys(key);
    request.set_nearest_copy(true);
    Client& client = get_cluster().add_client(kSouth, {node});
    const auto response =
        get_scenario()
            .wait_for_call<v1::GetResponse>([&](auto done) { client.get(request, {}, done); })
            .value();
    return fmt::format("{} from {}", response.records(0).value().text().size(),
                       response.may_be_stale() ? "copy" : "owner");
  };
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("small", kKey, "x"), get_owner()))));
  // The copy has the entry, and does not know yet that it has committed.
  run_for(150ms);
  EXPECT_EQ(describe_read(kKey), "1 from owner");
  run_for(100ms);
  EXPECT_EQ(describe_read(kKey), "1 from owner");
  ASSERT_TRUE(put_text(std::string(100'000, 'x'), "north/photo"));
  wait_for_copies();
  EXPECT_EQ(describe_read(kKey), "1 from copy");
  EXPECT_EQ(describe_read("north/photo"), "100000 from owner");
  const FaultId fault = drop_messages(Message::kCopyRead);
  EXPECT_EQ(describe_read(kKey), "1 from owner");
  get_network().remove_fault(fault);
}

TEST_F(TransactionFunctionTest, FirstCopyReadOfANodeHasItsOwnWrite) {
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("old", kKey, "old"), get_owner()))));
  wait_for_copies();
  const FaultId fault = hold_volume_appends();
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("new", kKey, "new"), 4))));
  v1::GetRequest request;
  request.add_keys(kKey);
  request.set_nearest_copy(true);
  Client& client = get_cluster().add_client(kSouth, {4});
  const auto response =
      get_scenario().wait_for_call<v1::GetResponse>([&](auto done) { client.get(request, {}, done); });
  EXPECT_EQ(response.value().records(0).value().text(), "new");
  get_network().remove_fault(fault);
}

// The copy has the later add alone. The earlier one keeps the version, so the condition would hold.
TEST_F(TransactionFunctionTest, R3_CopyDoesNotReturnASumThatLacksAnEarlierAdd) {
  const FaultId fault = hold_selected_messages(make_decision_selector("earlier"));
  for (const char* id : {"earlier", "later"}) {
    ASSERT_TRUE(
        is_committed(wait_for_commit(start_commit(make_increments(id, {kKey}), get_owner() % 3 + 1))));
  }
  wait_for_copies();
  get_world().schedule(100ms, [&] { get_network().remove_fault(fault); });
  int64_t sum = 0;
  EXPECT_EQ(
      describe_transaction([&](BlockingTransaction& transaction) {
        return transaction.get(kKey).map([&](const v1::Record& record) { sum = record.value().integer(); });
      }),
      "committed");
  EXPECT_EQ(sum, 10);
}

TEST_F(TransactionFunctionTest, R4_RecordThatAppearsAfterAScanStaysAbsentForTheRun) {
  run_program([&](BlockingClient& client) {
    std::vector<bool> presences;
    const auto result = client.run_transaction([&](BlockingTransaction& transaction) -> Result<> {
      const size_t count = transaction.scan("south/{c1}/").value().size();
      if (count == 0) EXPECT_TRUE(client.commit(make_put("insert", "south/{c1}/hold", "x")));
      EXPECT_EQ(transaction.scan("south/{c1}").value().size(), count);
      presences.push_back(transaction.get("south/{c1}/hold").value().version() != 0);
      return {};
    });
    EXPECT_TRUE(result);
    EXPECT_THAT(presences, testing::ElementsAre(false, true));
  });
}

TEST_F(TransactionFunctionTest, ScanThatCannotBeValidatedFailsEvenIfItIsIgnored) {
  EXPECT_THAT(describe_transaction([](BlockingTransaction& transaction) -> Result<> {
                EXPECT_FALSE(transaction.scan("north/"));
                transaction.put(kKey, make_integer(1));
                return {};
              }),
              HasSubstr("a whole {tag}"));
  EXPECT_EQ(get_scenario().get(kKey).value().version(), 0);
}

TEST_F(TransactionFunctionTest, NamedTransactionCommitsOnce) {
  const auto charge = [](BlockingTransaction& transaction) {
    return transaction.get("north/balance").map([&](const v1::Record& record) {
      transaction.put(record.key(), make_integer(record.value().integer() + 2));
    });
  };
  EXPECT_THAT(describe_transaction(charge, {.id = "receipt"}), HasSubstr("needs an outcome_key"));
  EXPECT_EQ(describe_transaction(charge, {"receipt", kHold}), "committed");
  EXPECT_THAT(describe_transaction(charge, {"receipt", kHold}), HasSubstr("committed other mutations"));
}

TEST_F(TransactionFunctionTest, R5_RerunWithTheSameWritesSucceedsOnlyWithTheSameReads) {
  const auto take_ticket = [](BlockingTransaction& transaction) {
    transaction.add("south/ticket", 1);
    return transaction.get("south/ticket").map([](const v1::Record&) {});
  };
  const auto charge_fee = [](BlockingTransaction& transaction) {
    transaction.add("south/ledger", 1);
    return transaction.scan("south/{c1}/").map([](const std::vector<v1::Record>&) {});
  };
  EXPECT_EQ(describe_transaction(take_ticket, {"ticket", kHold}), "committed");
  EXPECT_THAT(describe_transaction(take_ticket, {"ticket", kHold}), HasSubstr("required conditions"));
  for (int count = 0; count < 2; ++count)
    EXPECT_EQ(describe_transaction(charge_fee, {"fee", kHold}), "committed");
}

TEST_F(TransactionFunctionTest, RandomCallsSeeTheirOwnWritesAsInAMap) {
  using Model = std::map<std::string, int64_t>;
  Random random(7);
  const auto draw_key = [&] { return fmt::format("{}{}", kPrefix, random.draw_index(10)); };
  const auto run_step = [&](BlockingTransaction& transaction, Model& model) {
    const std::string key = draw_key();
    const int64_t number = random.draw_integer(0, 3);
    switch (random.draw_index(5)) {
      case 0:
        model[key] = number;
        return transaction.put(key, make_integer(number));
      case 1:
        model[key] += number;
        return transaction.add(key, number);
      case 2:
        model.erase(key);
        return transaction.remove(key);
      case 3: {
        const v1::Record record = transaction.get(key).value();
        EXPECT_EQ(record.version() != 0, model.contains(key));
        EXPECT_EQ(record.value().integer(), model.contains(key) ? model.at(key) : 0);
        return;
      }
      default:
        v1::ScanRequest range;
        range.set_prefix(kPrefix);
        range.set_start_key(key);
        range.set_limit(number);
        Model expected(model.lower_bound(key), model.end());
        while (number != 0 && std::ssize(expected) > number) expected.erase(std::prev(expected.end()));
        Model found;
        const std::vector<v1::Record> records = transaction.scan(range).value();
        for (const v1::Record& record : records) found[record.key()] = record.value().integer();
        EXPECT_EQ(found, expected);
    }
  };
  run_program([&](BlockingClient& client) {
    Model stored;
    for (int index = 0; index < 150 && !HasFailure(); ++index) {
      Model model = stored;
      const bool should_fail = random.draw_chance(0.2);
      const auto result = client.run_transaction([&](BlockingTransaction& transaction) -> Result<> {
        // The first read selects the node, which sends the reads of its recent commits to their owner.
        EXPECT_TRUE(transaction.get(kHold));
        for (int step = 0; step < 8; ++step) run_step(transaction, model);
        if (should_fail) return make_error(ErrorCode::kNotFound, "refused");
        return {};
      });
      EXPECT_EQ(result.has_value(), !should_fail);
      if (result) stored = model;
    }
  });
}

class TransactionWorkloadTest : public ScenarioTest {
 protected:
  std::optional<TransactionWorkload> workload;
};

TEST_F(TransactionWorkloadTest, HistoryIsSerializableThroughASiteLoss) {
  start_cluster({.commit_limits = {.recent_write_period = 0s}});
  workload.emplace(get_scenario(), TransactionWorkloadOptions{.client_count = 8, .max_think_time = 10ms});
  run_for(4s);
  cut_power(get_cluster().list_peers(kNorth));
  run_for(3s);
  workload->stop();
  run_for(4s);
}

}  // namespace
}  // namespace twinstore::sim
