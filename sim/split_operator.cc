#include "sim/split_operator.h"

namespace twinstore::sim {
namespace {

// Volumes are split only while they are healthy, which they most likely are before the first fault.
constexpr Duration kMaxFirstDelay = 800ms;
constexpr Duration kMaxThinkTime = 2s;
// The workloads have few keys, and each volume lengthens the run.
constexpr uint32_t kMaxKeyspaceVolumeCount = 4;

}  // namespace

SplitOperator::SplitOperator(Cluster& cluster) : cluster_(cluster), client_(cluster.add_client(kSouth)) {
  schedule_split(kMaxFirstDelay);
}

void SplitOperator::schedule_split(Duration max_delay) {
  World& world = cluster_.get_world();
  world.schedule(world.get_random().draw_duration(0ns, max_delay), lifetime_.bind([this] {
    send_split();
    schedule_split(kMaxThinkTime);
  }));
}

void SplitOperator::send_split() {
  World& world = cluster_.get_world();
  const wire::KeyspaceInfo& keyspace =
      world.get_random().choose(cluster_.get_map().get_settings().keyspaces());
  v1::SplitKeyspaceRequest request;
  request.set_name(keyspace.name());
  request.set_volume_count(std::min(
      kMaxKeyspaceVolumeCount, get_target_volume_count(keyspace) * world.get_random().choose({2U, 2U, 4U})));
  if (request.volume_count() == get_target_volume_count(keyspace)) return;
  client_.call_admin<v1::ChangeResponse>(
      "SplitKeyspace", request, {}, [&world](const Result<v1::ChangeResponse>& response) {
        world.trace("SplitKeyspace: {}", response ? response->description() : response.error().message);
      });
}

}  // namespace twinstore::sim
