#include "controller/map_writer.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Leads, and holds the first revision of a cluster whose id is empty.
struct FixedStore : MetadataStore {
  [[nodiscard]] bool is_leader() const override { return true; }
  void transfer_leadership(PeerId) override {}
  void load(Revision, Completion<std::vector<wire::MapUpdate>> done) override {
    done(std::vector{make_test_map({})});
  }
  void commit(wire::MapUpdate, Completion<>) override {}
  void compact(wire::MapUpdate, Completion<>) override {}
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

}  // namespace
}  // namespace twinstore
