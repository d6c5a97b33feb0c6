// How an owner tells a slow stream to a member from a broken one.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class MirrorStreamTest : public ScenarioTest {
 protected:
  // Commits one put, with a fault in place for 1.5 s. Returns how often the owner sent its value.
  int count_sends(const std::function<FaultId()>& add_fault) {
    start_cluster(1);
    const auto send_count = count_messages([](const Message& message) {
      return std::ranges::any_of(message.append().entries(), [](const std::string& entry) {
        return entry.find("the value") != std::string::npos;
      });
    });
    const FaultId fault = add_fault();
    const PendingCommit commit = start_commit(make_put("put", kKey, "the value"), get_owner(), 5s);
    run_for(1500ms);
    get_network().remove_fault(fault);
    EXPECT_TRUE(is_committed(wait_for_commit(commit)));
    return *send_count;
  }
};

TEST_F(MirrorStreamTest, DelayedEntryIsNotResent) {
  EXPECT_EQ(count_sends([&] { return hold_messages(Message::kAppend); }), 1);
}

TEST_F(MirrorStreamTest, LostAcknowledgementIsRepeatedWithoutResend) {
  EXPECT_EQ(count_sends([&] { return drop_messages(Message::kAppendAck); }), 1);
}

TEST_F(MirrorStreamTest, LostEntryIsResentOnce) {
  EXPECT_EQ(count_sends([&] { return drop_messages(Message::kAppend); }), 2);
}

}  // namespace
}  // namespace twinstore::sim
