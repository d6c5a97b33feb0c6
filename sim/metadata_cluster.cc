#include "sim/metadata_cluster.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "cluster/controller_votes.h"

namespace twinstore::sim {
namespace {

constexpr Duration kTickInterval = 50ms;
constexpr Duration kElectionTimeout = 500ms;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kMaxCommitLatency = 8ms;
constexpr Duration kVoterChangeInterval = 300ms;

}  // namespace

class MetadataCluster::Member : public MetadataStore {
 public:
  Member(MetadataCluster& cluster, Machine& owner) : machine(owner), cluster_(cluster) {}

  [[nodiscard]] bool is_leader() const override {
    return leading_process == machine.get_process_number() && cluster_.world_.now() < belief_expiry;
  }

  void transfer_leadership(PeerId controller) override {
    cluster_.world_.schedule(kTickInterval, [this, controller] {
      Member& target = cluster_.get_member(controller);
      if (cluster_.leader_ != this || !cluster_.can_exchange(*this, target) || !cluster_.has_quorum(target))
        return;
      belief_expiry = cluster_.world_.now() + kTickInterval;
      cluster_.set_leader(&target);
    });
  }

  [[nodiscard]] std::set<PeerId> list_voters() const override {
    std::set<PeerId> voters = cluster_.voters_;
    if (cluster_.changing_voter_ != 0) voters.insert(cluster_.changing_voter_);
    return voters;
  }

  [[nodiscard]] PeerId find_changing_voter() const override { return cluster_.changing_voter_; }

  void load(Revision known, Completion<std::vector<wire::MapUpdate>> done) override {
    cluster_.submit<std::vector<wire::MapUpdate>>(
        *this,
        [this, known] {
          const auto& updates = cluster_.updates_;
          return std::vector(std::ranges::upper_bound(updates, known, {}, &wire::MapUpdate::revision),
                             updates.end());
        },
        std::move(done));
  }

  void commit(wire::MapUpdate update, Completion<> done) override {
    cluster_.submit<void>(
        *this, [this, update = std::move(update)] { return cluster_.commit(update); }, std::move(done));
  }

  void compact(wire::MapUpdate complete, Completion<> done) override {
    cluster_.submit<void>(
        *this,
        [this, complete = std::move(complete)] {
          cluster_.compact(complete);
          return Result<>();
        },
        std::move(done));
  }

  // A shorter pause than the election timeout only delays its answers, which wait in the sockets.
  [[nodiscard]] bool is_responsive() const {
    return machine.is_running() ||
           (machine.is_up() && cluster_.world_.now() < running_time + kElectionTimeout);
  }

  Machine& machine;
  // The latest tick at which it ran.
  Time running_time = Time::min();
  uint64_t leading_process = 0;
  Time belief_expiry{};

 private:
  MetadataCluster& cluster_;
};

MetadataCluster::MetadataCluster(World& world, Network& network, const std::vector<Machine*>& machines,
                                 size_t voter_count)
    : world_(world), network_(network) {
  for (Machine* machine : machines) members_.push_back(std::make_unique<Member>(*this, *machine));
  for (size_t index = 0; index < voter_count; ++index) voters_.insert(machines[index]->get_id());
  world_.repeat(kTickInterval, [this] { tick(); });
}

MetadataCluster::~MetadataCluster() = default;

MetadataStore& MetadataCluster::get_store(PeerId controller) { return get_member(controller); }

MetadataCluster::Member& MetadataCluster::get_member(PeerId controller) const {
  return *members_.at(controller - kFirstControllerId);
}

PeerId MetadataCluster::get_leader() const { return leader_ == nullptr ? 0 : leader_->machine.get_id(); }

bool MetadataCluster::can_exchange(const Member& first, const Member& second) const {
  return first.is_responsive() && second.is_responsive() &&
         network_.is_connected(first.machine.get_id(), second.machine.get_id());
}

bool MetadataCluster::has_quorum(const Member& member, const std::set<PeerId>& voters) const {
  return voters.contains(member.machine.get_id()) &&
         twinstore::has_quorum(voters, [&](PeerId voter) { return can_exchange(member, get_member(voter)); });
}

// In the order of plan_membership_step(), which tests/sim/membership_model_test.cc covers with the members'
// logs.
void MetadataCluster::change_voters() {
  if (map_.get_revision() == 0 || world_.now() < next_change_time_) return;
  const std::set<PeerId> intended = list_intended_voters(map_.get_settings());
  std::vector<std::pair<int, PeerId>> changes;
  for (const auto& member : members_) {
    const PeerId id = member->machine.get_id();
    const bool is_reachable = can_exchange(*leader_, *member);
    if (voters_.contains(id) && !intended.contains(id)) changes.emplace_back(is_reachable ? 2 : 0, id);
    if (!voters_.contains(id) && intended.contains(id) && is_reachable) changes.emplace_back(1, id);
  }
  const PeerId announced = std::exchange(changing_voter_, 0);
  if (changes.empty()) return;
  next_change_time_ = world_.now() + kVoterChangeInterval;
  const PeerId id = changing_voter_ = std::ranges::min(changes).second;
  if (id != announced) return;
  std::set<PeerId> voters = voters_;
  if (voters.erase(id) == 0) voters.insert(id);
  const auto next_leader = std::ranges::find_if(voters, [&](PeerId voter) {
    return can_exchange(*leader_, get_member(voter)) && has_quorum(get_member(voter), voters);
  });
  if (next_leader == voters.end()) return;
  if (!has_quorum(*leader_, voters)) {
    leader_->belief_expiry = world_.now();
    set_leader(&get_member(*next_leader));
  }
  world_.trace("etcd voters: {}", voters);
  voters_ = std::move(voters);
  changing_voter_ = 0;
}

void MetadataCluster::set_leader(Member* leader) {
  if (leader != leader_)
    world_.trace("etcd leader: {}", leader == nullptr ? "none" : leader->machine.get_name());
  leader_ = leader;
  election_time_ = world_.now() + world_.get_random().draw_duration(kElectionTimeout, 2 * kElectionTimeout);
  if (leader == nullptr) return;
  leader->leading_process = leader->machine.get_process_number();
  leader->belief_expiry = world_.now() + 2 * kElectionTimeout;
}

void MetadataCluster::force_election() { set_leader(nullptr); }

void MetadataCluster::tick() {
  for (const auto& member : members_) {
    if (member->machine.is_running()) member->running_time = world_.now();
  }
  if (leader_ != nullptr && leader_->machine.is_running() && leader_->is_leader() && has_quorum(*leader_)) {
    set_leader(leader_);
    return change_voters();
  }
  if (world_.now() < election_time_) return;
  std::vector<Member*> candidates;
  for (const auto& member : members_) {
    if (member->machine.is_running() && has_quorum(*member)) candidates.push_back(member.get());
  }
  set_leader(candidates.empty() ? nullptr : world_.get_random().choose(candidates));
}

template <typename T>
void MetadataCluster::submit(Member& member, std::function<Result<T>()> execute, Completion<T> done) {
  Random& random = world_.get_random();
  const bool is_reachable = voters_.contains(member.machine.get_id()) && leader_ != nullptr &&
                            leader_->is_leader() && can_exchange(member, *leader_) && has_quorum(*leader_);
  if (!is_reachable || random.draw_chance(timeout_probability_)) {
    // An entry that a leader has logged may commit long after the caller's timeout.
    if ((is_reachable || member.is_leader()) && random.draw_chance(0.5)) {
      world_.schedule(random.draw_logarithmic_duration(1ms, 3 * kRequestTimeout),
                      [this, execute, submit_time = world_.now()] {
                        late_submit_time_ = submit_time;
                        if (leader_ != nullptr && has_quorum(*leader_)) static_cast<void>(execute());
                        late_submit_time_.reset();
                      });
    }
    member.machine.schedule(random.draw_duration(1ms, kRequestTimeout), [done = std::move(done)] {
      done(make_error(ErrorCode::kDeadlineExceeded, "etcd request timed out"));
    });
    return;
  }
  world_.schedule(random.draw_duration(1ms, kMaxCommitLatency),
                  [this, &machine = member.machine, process_number = member.machine.get_process_number(),
                   execute = std::move(execute), done = std::move(done)] {
                    Result<T> result = execute();
                    if (machine.get_process_number() != process_number) return;
                    machine.schedule(
                        world_.get_random().draw_duration(1ms, kMaxCommitLatency),
                        [done, result = std::move(result)]() mutable { done(std::move(result)); });
                  });
}

Result<> MetadataCluster::commit(const wire::MapUpdate& update) {
  if (update.revision() != map_.get_revision() + 1 || update.previous_hash() != map_.get_hash()) {
    return make_error(ErrorCode::kAborted, "revision {} does not follow revision {}", update.revision(),
                      map_.get_revision());
  }
  return apply_update(update);
}

void MetadataCluster::replace_map(const wire::MapUpdate& complete) {
  updates_.clear();
  static_cast<void>(apply_update(complete));
  voters_ = list_intended_voters(map_.get_settings());
}

Result<> MetadataCluster::apply_update(const wire::MapUpdate& update) {
  if (const Result<> applied = map_.apply(update); !applied) {
    world_.report_violation("map: a controller committed an invalid update: {}", applied.error().message);
    return applied;
  }
  updates_.push_back(update);
  hashes_[update.revision()] = update.hash();
  world_.add_to_digest(update.hash());
  for (const Observer& observer : observers_) observer(update);
  return {};
}

void MetadataCluster::compact(const wire::MapUpdate& complete) {
  if (!complete.is_complete() || !hashes_.contains(complete.revision()) ||
      hashes_.at(complete.revision()) != complete.hash()) {
    return world_.report_violation("map: compaction to revision {}, which is not committed",
                                   complete.revision());
  }
  if (complete.revision() < updates_.front().revision()) return;
  std::erase_if(updates_,
                [&](const wire::MapUpdate& update) { return update.revision() <= complete.revision(); });
  updates_.insert(updates_.begin(), complete);
}

}  // namespace twinstore::sim
