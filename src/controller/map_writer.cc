#include "controller/map_writer.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "cluster/event_redaction.h"
#include "common/connect_protocol.h"

namespace twinstore {
namespace {

constexpr Duration kLoadInterval = 1s;
constexpr Duration kRetryInterval = 50ms;
constexpr Duration kConfirmationTimeout = 4s;
constexpr Duration kResolutionTimeout = 10s;
// With clock drift, this stays below the 3 s that status promises.
constexpr Duration kMaxStatusMapAge = 2500ms;
constexpr Revision kCompactionRevisionCount = 128;
constexpr size_t kCompactionBytes = size_t{8} << 20;
constexpr size_t kMaxRefreshCount = 1024;

}  // namespace

bool MapWriter::is_active() const {
  return store_.is_leader() && confirmation_time_ &&
         runtime_.now() - *confirmation_time_ < kConfirmationTimeout;
}

bool MapWriter::is_voting() const {
  return is_active() || (load_time_ && runtime_.now() - *load_time_ < 2 * kLoadInterval);
}

bool MapWriter::is_map_confirmed() const {
  return is_voting() && answer_time_ && runtime_.now() - *answer_time_ < kMaxStatusMapAge;
}

void MapWriter::tick() {
  if (!store_.is_leader()) {
    confirmation_time_.reset();
    needs_load_ = true;
  }
  const bool is_urgent = store_.is_leader() && needs_load_;
  const Time now = runtime_.now();
  const bool is_due = now + (is_urgent ? kLoadInterval - kRetryInterval : 0ns) >= next_load_time_;
  if ((is_due || !refreshes_.empty()) && !is_loading_ && !is_committing_) load();
  resolve_commits();
}

void MapWriter::resolve_commits() {
  const Time now = runtime_.now();
  for (InDoubtCommit& commit : std::exchange(in_doubt_commits_, {})) {
    if (follower_.get_map().get_revision() < commit.revision && now < commit.deadline) {
      in_doubt_commits_.push_back(std::move(commit));
    } else {
      commit.done(find_outcome(commit));
    }
  }
  // A commit in flight decides the revision as well.
  if (!in_doubt_commits_.empty() && !is_committing_ && !is_fencing_ && now >= next_fence_time_)
    commit_fence();
}

Result<> MapWriter::find_outcome(const InDoubtCommit& commit) const {
  const std::optional<uint64_t> hash =
      find_revision_hash(follower_.get_map().make_complete_update(), commit.revision);
  if (hash == commit.hash) return {};
  return make_error(hash ? ErrorCode::kAborted : ErrorCode::kUnknown, "{}", commit.error_message);
}

void MapWriter::commit_fence() {
  is_fencing_ = true;
  wire::MapUpdate fence;
  follower_.get_map().stamp_update(fence);
  store_.commit(fence, lifetime_.bind([this, fence](const Result<>& result) {
    is_fencing_ = false;
    next_fence_time_ = runtime_.now() + kRetryInterval;
    if (result) return follower_.handle_update(0, fence);
    if (result.error().code == ErrorCode::kAborted)
      next_load_time_ = std::min(next_load_time_, runtime_.now());
  }));
}

void MapWriter::load() {
  is_loading_ = true;
  next_load_time_ = runtime_.now() + kLoadInterval;
  const Revision known = follower_.get_map().get_revision();
  // The follower may have `known` from a peer, so the store must show that it holds that revision too.
  const Revision base = known == 0 ? 0 : known - 1;
  store_.load(base, lifetime_.bind([this, known, was_leader = store_.is_leader(),
                                    refreshes = std::exchange(refreshes_, {})](
                                       Result<std::vector<wire::MapUpdate>> updates) {
    Result<> result;
    if (!handle_load(known, was_leader, std::move(updates)))
      result = make_error(ErrorCode::kUnavailable, "no quorum confirms the map of this controller");
    for (const Completion<>& done : refreshes) done(result);
  }));
}

bool MapWriter::handle_load(Revision known, bool was_leader, Result<std::vector<wire::MapUpdate>> updates) {
  is_loading_ = false;
  load_time_.reset();
  answer_time_.reset();
  if (!updates) {
    if (!store_.is_leader()) next_load_time_ = std::min(next_load_time_, runtime_.now() + kLoadInterval / 4);
    return false;
  }
  for (const wire::MapUpdate& update : *updates) {
    if (!update.is_complete() || update.settings().cluster_id() == cluster_id_) continue;
    spdlog::critical("etcd holds the map of cluster {:?}, and this is cluster {:?}; check the data directory",
                     update.settings().cluster_id(), cluster_id_);
    next_load_time_ += kConfirmationTimeout;
    return false;
  }
  answer_time_ = load_time_ = runtime_.now();
  const ClusterMap& map = follower_.get_map();
  is_store_behind_ =
      (known > 0 && updates->empty()) || std::ranges::any_of(*updates, [&](const wire::MapUpdate& update) {
        return update.revision() == map.get_revision() && update.hash() != map.get_hash();
      });
  if (known == 0 && !updates->empty() && updates->front().revision() < follower_.get_persisted_revision()) {
    // The follower refuses the revisions below its persisted one, so it gets only the result.
    ClusterMap latest;
    for (const wire::MapUpdate& update : *updates) {
      if (!latest.apply(update)) break;
    }
    *updates = {latest.make_complete_update()};
  }
  for (const wire::MapUpdate& update : *updates) follower_.handle_update(0, update);
  if (!updates->empty() && updates->back().revision() > known &&
      map.get_revision() >= updates->back().revision())
    refusal_count_ = 0;
  if (was_leader) {
    needs_load_ = false;
    confirmation_time_ = runtime_.now();
  }
  return !is_store_behind_ && !updates->empty() && map.get_revision() >= updates->back().revision();
}

void MapWriter::refresh_map(Completion<> done) {
  if (refreshes_.size() >= kMaxRefreshCount)
    return done(make_error(ErrorCode::kUnavailable, "{} reads are waiting for a quorum", refreshes_.size()));
  refreshes_.push_back(std::move(done));
}

void MapWriter::commit(wire::MapUpdate update, Completion<> done, bool should_resolve) {
  TWINSTORE_CHECK(!is_committing_);
  const ClusterMap& map = follower_.get_map();
  for (wire::Event& event : *update.mutable_events()) {
    // An event from a map outline keeps its revision and time.
    if (event.revision() != 0) continue;
    event.set_revision(map.get_revision() + 1);
    event.set_wall_micros(runtime_.get_wall_micros());
  }
  map.stamp_update(update);
  is_committing_ = true;
  const auto committed = std::make_shared<wire::MapUpdate>(update);
  store_.commit(std::move(update), lifetime_.bind([this, committed, should_resolve,
                                                   done = std::move(done)](Result<> result) {
    is_committing_ = false;
    if (!result) {
      TWINSTORE_PROBE("controller.commit_failed");
      spdlog::warn("map revision {} is not confirmed: {}", committed->revision(), result.error().message);
      needs_load_ = true;
      if (result.error().code == ErrorCode::kAborted) ++refusal_count_;
      if (!should_resolve || !is_outcome_unknown(result.error())) return done(std::move(result));
      in_doubt_commits_.push_back({committed->revision(), committed->hash(), result.error().message,
                                   runtime_.now() + kResolutionTimeout, done});
      return;
    }
    refusal_count_ = 0;
    answer_time_ = confirmation_time_ = runtime_.now();
    follower_.handle_update(0, *committed);
    done({});
    for (const wire::Event& event : committed->events()) {
      spdlog::info("map revision {}: {}: {}", event.revision(), event.code(),
                   may_event_name_keys(event.code(), event.token_name())
                       ? fmt::format("by token {}; see `twinstore events`", event.token_name())
                       : event.message());
    }
    compact_if_due(committed->ByteSizeLong());
  }));
}

void MapWriter::compact_if_due(size_t update_bytes) {
  uncompacted_bytes_ += update_bytes;
  const ClusterMap& map = follower_.get_map();
  if (map.get_revision() % kCompactionRevisionCount != 0 && uncompacted_bytes_ < kCompactionBytes) return;
  uncompacted_bytes_ = 0;
  store_.compact(map.make_complete_update(), [](Result<> result) {
    if (!result) spdlog::warn("the stored map was not compacted: {}", result.error().message);
  });
}

}  // namespace twinstore
