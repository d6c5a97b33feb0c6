#include "controller/map_writer.h"

#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "controller/revision_planner.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Leads, and holds the first revision of a cluster whose id is empty.
struct FixedStore : MetadataStore {
  [[nodiscard]] bool is_leader() const override { return true; }
  void transfer_leadership(PeerId) override {}
  void load(Revision, Completion<std::vector<wire::MapUpdate>> done) override { done(updates); }
  void commit(wire::MapUpdate, Completion<> done) override { done({}); }
  void compact(wire::MapUpdate, Completion<>) override {}

  std::vector<wire::MapUpdate> updates{make_test_map({})};
};

TEST(MapWriterTest, LoadsOnlyTheMapOfItsOwnCluster) {
  for (const bool is_foreign : {false, true}) {
    ManualRuntime runtime;
    CallbackTransport transport;
    MemoryStateFile file;
    FixedStore store;
    MapFollower follower(runtime, transport, file, [](const auto&) {});
    MapWriter writer(runtime, store, follower, is_foreign ? "other" : "");
    writer.tick();
    EXPECT_EQ(follower.get_map().get_revision(), is_foreign ? 0 : 1);
    EXPECT_EQ(writer.can_commit(), !is_foreign);
  }
}

TEST(MapWriterTest, LogsNoMessageThatMayNameAKey) {
  FixedStore store;
  CallbackTransport transport;
  MemoryStateFile file;
  ManualRuntime runtime;
  MapFollower follower(runtime, transport, file, [](const auto&) {});
  MapWriter writer(runtime, store, follower, "");
  writer.tick();
  wire::MapUpdate update;
  for (const char* code : {"TOKEN_CREATED", "RESTORE_STARTED", "RESTORE_FINISHED", "TRANSFER_EXPORT"})
    add_event(update, code, "prefix north/customer-7/").set_token_name("operator");
  add_event(update, "DISK_REPLACED", "disk north-01-d01").set_token_name("operator");

  std::ostringstream log;
  const auto previous_logger = spdlog::default_logger();
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_st>(log)));
  writer.commit(update, [](const Result<>&) {}, false);
  spdlog::set_default_logger(previous_logger);
  EXPECT_THAT(log.str(), testing::Not(testing::HasSubstr("customer-7")));
  EXPECT_THAT(log.str(), testing::HasSubstr("TOKEN_CREATED: by token operator"));
  EXPECT_THAT(log.str(), testing::HasSubstr("north-01-d01"));
}

TEST(MapWriterTest, ReportsAConflictWithoutACommitIfTheStoreLacksItsRevision) {
  for (const bool is_forked : {false, true}) {
    FixedStore store;
    CallbackTransport transport;
    ManualRuntime runtime;
    MemoryStateFile file;
    MapFollower follower(runtime, transport, file, [](const auto&) {});
    MapWriter writer(runtime, store, follower, "");
    writer.tick();
    EXPECT_FALSE(writer.has_conflict());
    store.updates.front().set_hash(follower.get_map().get_hash() + 1);
    if (!is_forked) store.updates.clear();
    runtime.run_for(2s);
    writer.tick();
    EXPECT_TRUE(writer.has_conflict());
  }
}

}  // namespace
}  // namespace twinstore
