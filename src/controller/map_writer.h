#pragma once

#include <optional>

#include "cluster/map_follower.h"
#include "controller/metadata_store.h"

namespace twinstore {

// Keeps a MapFollower level with the metadata store, and commits revisions one at a time.
class MapWriter {
 public:
  MapWriter(Runtime& runtime, MetadataStore& store, MapFollower& follower, std::string cluster_id)
      : runtime_(runtime), store_(store), follower_(follower), cluster_id_(std::move(cluster_id)) {}

  // Call frequently. Loads from the store when due.
  void tick();

  // This controller leads, and the store has recently confirmed that the follower's map is the latest.
  [[nodiscard]] bool is_active() const;
  // The latest load succeeded and is recent: the member beside this controller votes in a quorum.
  [[nodiscard]] bool is_voting() const;
  // A load or a commit has succeeded recently enough for status to count copies from the map, and no later
  // load has failed.
  [[nodiscard]] bool is_map_confirmed() const;
  [[nodiscard]] bool can_commit() const { return is_active() && !is_committing_ && !needs_load_; }
  // The store lacks the follower's revision, or keeps refusing commits although it holds no later one.
  [[nodiscard]] bool has_conflict() const { return is_store_behind_ || refusal_count_ >= kMaxRefusalCount; }

  // Succeeds once the follower has every revision that was committed before this call. Concurrent calls share
  // one load.
  void refresh_map(Completion<> done);

  // Stores `update` as the next revision and applies it to the follower. Requires can_commit().
  // With `should_resolve`, a commit that the store leaves in doubt completes once its revision is decided:
  // with success, or with kAborted if another update has it. It fails with kUnknown if that takes too long.
  void commit(wire::MapUpdate update, Completion<> done, bool should_resolve = false);

 private:
  static constexpr int kMaxRefusalCount = 5;

  struct InDoubtCommit {
    Revision revision = 0;
    uint64_t hash = 0;
    std::string error_message;
    Time deadline;
    Completion<> done;
  };

  void resolve_commits();
  [[nodiscard]] Result<> find_outcome(const InDoubtCommit& commit) const;
  // Commits an empty update as the next revision, so that no delayed commit of that revision can succeed.
  void commit_fence();
  void load();
  // `known` is the follower's revision at the start of the load. Returns whether its map is now the latest.
  bool handle_load(Revision known, bool was_leader, Result<std::vector<wire::MapUpdate>> updates);
  void compact_if_due(size_t update_bytes);

  Runtime& runtime_;
  MetadataStore& store_;
  MapFollower& follower_;
  const std::string cluster_id_;
  bool is_loading_ = false;
  bool is_committing_ = false;
  bool is_fencing_ = false;
  bool needs_load_ = true;
  Time next_fence_time_ = Time::min();
  Time next_load_time_ = Time::min();
  // When the store last answered while this controller led.
  std::optional<Time> confirmation_time_;
  std::optional<Time> load_time_;
  // Of the latest successful load or commit; empty after a failed load.
  std::optional<Time> answer_time_;
  bool is_store_behind_ = false;
  int refusal_count_ = 0;
  size_t uncompacted_bytes_ = 0;
  // The calls of refresh_map() that wait for the next load to start.
  std::vector<Completion<>> refreshes_;
  // Bounded by the deadlines, because a load separates any two failed commits.
  std::vector<InDoubtCommit> in_doubt_commits_;
  Lifetime lifetime_;
};

}  // namespace twinstore
