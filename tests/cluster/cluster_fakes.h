#pragma once

#include <functional>
#include <map>
#include <random>

#include "cluster/cluster_map.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "common/transport.h"

namespace twinstore {

// Runs tasks in virtual time.
class ManualRuntime : public Runtime {
 public:
  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] uint64_t get_wall_micros() const override { return 1'800'000'000'000'000 + now_ / 1us; }
  uint64_t generate_random() override { return random_(); }
  void post(Task task) override { schedule(0ns, std::move(task)); }
  void schedule(Duration delay, Task task) override { tasks_.emplace(now_ + delay, std::move(task)); }

  void run_for(Duration duration) {
    const Time end = now_ + duration;
    while (!tasks_.empty() && tasks_.begin()->first <= end) {
      auto task = tasks_.extract(tasks_.begin());
      now_ = task.key();
      task.mapped()();
    }
    now_ = end;
  }

 private:
  Time now_ = 1h;
  std::mt19937_64 random_{1};  // NOLINT(bugprone-random-generator-seed): tests must replay.
  std::multimap<Time, Task> tasks_;
};

struct LoadedRuntime : ManualRuntime {
  [[nodiscard]] LoopLoad get_load() const override { return load; }
  LoopLoad load;
};

struct MemoryStateFile : StateFile {
  [[nodiscard]] std::string load() const override { return contents; }
  void store(std::string value) override { contents = std::move(value); }
  std::string contents;
};

struct CallbackTransport : Transport {
  void set_peer_address(PeerId, const std::string&) override {}
  void send(PeerId peer, Lane, const wire::PeerMessage& message) override { deliver(peer, message); }
  [[nodiscard]] size_t get_queued_bytes(PeerId, Lane) const override { return 0; }
  [[nodiscard]] bool is_data_lane_stalled(PeerId peer) const override { return stalled_peers.contains(peer); }
  [[nodiscard]] std::optional<uint64_t> find_connected_process(PeerId peer) const override {
    return find_process(peer);
  }
  std::function<std::optional<uint64_t>(PeerId)> find_process = [](PeerId) { return 0; };
  std::set<PeerId> stalled_peers;
  std::function<void(PeerId, wire::PeerMessage)> deliver = [](PeerId, const wire::PeerMessage&) {};
};

struct ClusterShape {
  uint32_t nodes_per_site = 4;
  uint32_t disks_per_node = 2;
  uint32_t copies_per_site = 2;
  uint32_t volume_count = 32;
  // By the node's index in its site, the number of its machine; empty for a machine each.
  std::vector<uint32_t> machines{};
};

// North has the lower node ids. The nodes of a site take turns in four disk groups.
inline wire::MapUpdate make_test_map(const ClusterShape& shape) {
  wire::MapUpdate map;
  map.set_is_complete(true);
  wire::ClusterSettings& settings = *map.mutable_settings();
  settings.add_site_names("north");
  settings.add_site_names("south");
  settings.set_copies_per_site(shape.copies_per_site);
  wire::KeyspaceInfo& keyspace = *settings.add_keyspaces();
  keyspace.set_name("state");
  keyspace.set_first_volume(1);
  keyspace.set_volume_count(shape.volume_count);
  for (uint32_t index = 0; index < 5; ++index) {
    wire::NodeInfo& controller = *settings.add_controllers();
    controller.set_id(kFirstControllerId + index);
    controller.set_site(index / 2);
  }
  for (NodeId id = 1; id <= 2 * shape.nodes_per_site; ++id) {
    wire::NodeInfo& node = *map.add_nodes();
    node.set_id(id);
    node.set_name(fmt::format("n{}", id));
    node.set_site((id - 1) / shape.nodes_per_site);
    if (!shape.machines.empty())
      node.set_machine(
          fmt::format("s{}-m{}", node.site(), shape.machines.at((id - 1) % shape.nodes_per_site)));
    for (uint32_t index = 0; index < shape.disks_per_node; ++index) {
      wire::DiskInfo& disk = *map.add_disks();
      disk.set_id(map.disks_size());
      disk.set_name(fmt::format("d{}", disk.id()));
      disk.set_node(id);
      disk.set_group(fmt::format("s{}-g{}", node.site(), id % 4));
    }
  }
  ClusterMap().stamp_update(map);
  return map;
}

}  // namespace twinstore
