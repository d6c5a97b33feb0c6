#pragma once

#include <memory>
#include <set>
#include <vector>

#include "cluster/cluster_map.h"
#include "controller/metadata_store.h"
#include "sim/network.h"

namespace twinstore::sim {

// A model of the etcd cluster, with one member on each controller's machine. A leader needs a majority
// of the voters that is running and connected to it; a member needs a connection to the leader. A deposed
// leader believes that it leads until its election timeout. The members never lose data. The voters follow
// the committed map, one at a time.
class MetadataCluster {
 public:
  // Runs after each commit.
  using Observer = std::function<void(const wire::MapUpdate&)>;

  // The members of the first `voter_count` machines vote.
  MetadataCluster(World& world, Network& network, const std::vector<Machine*>& machines, size_t voter_count);
  ~MetadataCluster();

  MetadataStore& get_store(PeerId controller);
  // The latest committed map.
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  // 0 during an election.
  [[nodiscard]] PeerId get_leader() const;
  [[nodiscard]] const std::set<PeerId>& get_voters() const { return voters_; }
  void add_observer(Observer observer) { observers_.push_back(std::move(observer)); }

  // For observers: when the update was submitted, if it commits after its request timed out.
  [[nodiscard]] std::optional<Time> get_late_submit_time() const { return late_submit_time_; }

  // With this probability a request times out, having taken effect, taking effect later, or never.
  void set_timeout_probability(double probability) { timeout_probability_ = probability; }
  // Deposes the leader, as a slow disk under etcd would.
  void force_election();
  // Replaces every member's data with the map of a forced recovery. The controllers must be down.
  void replace_map(const wire::MapUpdate& complete);

 private:
  class Member;

  void tick();
  void change_voters();
  void set_leader(Member* leader);
  [[nodiscard]] bool can_exchange(const Member& first, const Member& second) const;
  [[nodiscard]] Member& get_member(PeerId controller) const;
  [[nodiscard]] bool has_quorum(const Member& member, const std::set<PeerId>& voters) const;
  [[nodiscard]] bool has_quorum(const Member& member) const { return has_quorum(member, voters_); }
  // Runs `execute` at the request's linearization point, if it has one.
  template <typename T>
  void submit(Member& member, std::function<Result<T>()> execute, Completion<T> done);
  Result<> commit(const wire::MapUpdate& update);
  Result<> apply_update(const wire::MapUpdate& update);
  void compact(const wire::MapUpdate& complete);

  World& world_;
  Network& network_;
  std::vector<std::unique_ptr<Member>> members_;
  std::vector<Observer> observers_;
  std::set<PeerId> voters_;
  // Each change is announced one step before it takes effect.
  PeerId changing_voter_ = 0;
  Time next_change_time_{};
  Member* leader_ = nullptr;
  Time election_time_{};
  double timeout_probability_ = 0;
  std::optional<Time> late_submit_time_;

  ClusterMap map_;
  // Consecutive revisions; the first is complete.
  std::vector<wire::MapUpdate> updates_;
  std::map<Revision, uint64_t> hashes_;
};

}  // namespace twinstore::sim
