#include "controller/map_writer.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Leads, and holds the first revision of a cluster whose id is empty.
struct FixedStore : MetadataStore {
  [[nodiscard]] bool is_leader() const override { return true; }
  void transfer_leadership(PeerId) override {}
  void load(Revision, Completion<std::vector<wire::MapUpdate>> done) override { done(updates); }
  void commit(wire::MapUpdate, Completion<>) override {}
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
