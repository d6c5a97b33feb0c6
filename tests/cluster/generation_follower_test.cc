#include <gtest/gtest.h>

#include "cluster/generation.h"
#include "cluster/map_follower.h"
#include "cluster/map_outline.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

constexpr uint64_t kLowGeneration = 100'000;
constexpr uint64_t kHighGeneration = 100'200;

// The first map of the last of `generations`, in which `fenced_disk`, unless it is 0, is declared lost.
wire::MapUpdate make_generation_map(const std::vector<uint64_t>& generations, int fenced_disk = 0) {
  wire::MapUpdate map = make_test_map({});
  map.mutable_settings()->mutable_generations()->Add(generations.begin(), generations.end());
  map.set_revision(get_first_revision(generations.back()));
  if (fenced_disk != 0) map.mutable_disks(fenced_disk - 1)->add_fenced_uuids(std::to_string(fenced_disk));
  return map;
}

class GenerationFollowerTest : public testing::Test {
 protected:
  GenerationFollowerTest() { restart_follower(); }

  void restart_follower() {
    follower.emplace(runtime_, transport_, state_file_, [](const auto&) {});
  }

  void request_promise(PeerId sender, uint64_t generation) {
    wire::MapRequest request;
    request.set_generation(generation);
    follower->handle_request(sender, request);
  }

  bool offer_map(const wire::MapUpdate& map) {
    follower->handle_update(kFirstControllerId, map);
    return follower->get_map().get_revision() == map.revision();
  }

  std::optional<MapFollower> follower;

 private:
  ManualRuntime runtime_;
  CallbackTransport transport_;
  MemoryStateFile state_file_;
};

TEST_F(GenerationFollowerTest, PromiseRefusesLowerGenerationsAfterARestart) {
  ASSERT_TRUE(offer_map(make_test_map({})));
  request_promise(1, kHighGeneration);
  EXPECT_EQ(follower->get_followed_generation(), 0);
  request_promise(kFirstControllerId, kHighGeneration);
  request_promise(kFirstControllerId, kLowGeneration);
  restart_follower();
  EXPECT_EQ(follower->get_followed_generation(), kHighGeneration);
  EXPECT_FALSE(offer_map(make_test_map({})));
  EXPECT_FALSE(offer_map(make_generation_map({kLowGeneration})));
  EXPECT_TRUE(offer_map(make_generation_map({kHighGeneration})));
}

TEST_F(GenerationFollowerTest, UnrelatedGenerationsThatBothDeclaredLossesConflict) {
  ASSERT_TRUE(offer_map(make_generation_map({kLowGeneration}, 1)));
  restart_follower();
  EXPECT_FALSE(offer_map(make_generation_map({kHighGeneration}, 2)));
  EXPECT_TRUE(follower->has_conflict());
  EXPECT_TRUE(offer_map(make_generation_map({kHighGeneration})));
}

TEST_F(GenerationFollowerTest, PromiseDoesNotAdmitAConflictingGeneration) {
  constexpr uint64_t kPromisedGeneration = 200'000;
  ASSERT_TRUE(offer_map(make_generation_map({kLowGeneration}, 1)));
  request_promise(kFirstControllerId, kPromisedGeneration);
  const wire::MapUpdate conflicting_map = make_generation_map({kHighGeneration, kPromisedGeneration}, 2);
  EXPECT_FALSE(offer_map(conflicting_map));
  restart_follower();
  EXPECT_FALSE(offer_map(conflicting_map));
  EXPECT_TRUE(follower->has_conflict());
  EXPECT_TRUE(offer_map(make_generation_map({kLowGeneration, 300'000}, 1)));
}

TEST_F(GenerationFollowerTest, SuccessorMayLackADeclarationOfLoss) {
  ASSERT_TRUE(offer_map(make_generation_map({kLowGeneration}, 1)));
  EXPECT_TRUE(offer_map(make_generation_map({kLowGeneration, kHighGeneration}, 2)));
}

TEST_F(GenerationFollowerTest, DiskOfAHigherGenerationRaisesTheFollowedOne) {
  ASSERT_TRUE(offer_map(make_generation_map({kLowGeneration})));
  ClusterMap lost_map;
  ASSERT_TRUE(lost_map.apply(make_generation_map({kHighGeneration})));
  follower->offer_outline(make_map_outline(lost_map));
  EXPECT_EQ(follower->get_followed_generation(), kHighGeneration);
}

}  // namespace
}  // namespace twinstore
