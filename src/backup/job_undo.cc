#include "backup/job_undo.h"

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <xxhash.h>

#include <span>

#include "backup/base_reader.h"
#include "backup/restore_marker.h"
#include "cluster/restore_identity.h"
#include "cluster/stored_outcome.h"
#include "common/connect_protocol.h"
#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kMaxBatchKeyCount = 200;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
// A cluster keeps each outcome for at least this long.
constexpr Duration kMinOutcomeLifetime = 24h;
// A batch is not sent if the feed shows a write that its plans lack. The feed is read this often at most.
constexpr Duration kMinFeedReadInterval = 20ms;
constexpr Duration kMaxFeedReadDuration = 200ms;

class JobUndo {
 public:
  JobUndo(BlockingClient& client, const Repository& repository, const UndoOptions& options,
          const UndoHandler& handle_key)
      : client_(client), repository_(repository), options_(options), handle_key_(handle_key) {}

  Result<> run() {
    Result<std::vector<Timeline>> timelines = list_timelines(repository_);
    if (!timelines) return tl::unexpected(timelines.error());
    prepend_lost_timeline(*timelines);
    for (size_t index = timelines->size() - 1; index > 0; --index) {
      if (Result<> checked = check_gap((*timelines)[index - 1], *(*timelines)[index].base); !checked)
        return checked;
    }
    // The job's scope must not depend on lost chunks, and find_job_keys() reads none.
    Timeline timeline = timelines->back();
    timeline.damaged_bases.clear();
    timeline = shorten_timeline(repository_, std::move(timeline), options_.after_version);
    // The segments of the base after a gap also hold some changes from before its version.
    const bool skips_gap = timelines->size() > 1 && timeline.base == timelines->back().base &&
                           options_.after_version >= timeline.base->version();
    Timestamp after_version = skips_gap ? timeline.base->version() : 0;
    // After a lost segment, no timeline may have the base that options_.after_version selects.
    for (const RepositoryBase& base : repository_.get_catalog().bases()) {
      if (base.version() > timeline.base->version() && base.version() <= options_.after_version)
        after_version = std::max(after_version, base.version());
    }
    Result<> undone = find_job_keys(timeline, after_version).and_then([&] {
      return load_history(shorten_timeline(repository_, timelines->back(), job_.after_version));
    });
    while (undone && !keys_.empty()) undone = complete_history().and_then([&] { return run_pass(); });
    if (!undone && last_commit_version_ != 0) undone.error().code = ErrorCode::kUnknown;
    return undone;
  }

  [[nodiscard]] bool may_have_committed() const { return may_have_committed_; }
  // Whether the whole backup has no write of the job, so that no earlier undo of it can continue.
  [[nodiscard]] bool is_job_absent() const { return is_job_absent_; }

 private:
  using ChangeHandler = std::function<Result<>(const v1::Change&)>;

  struct KeyState {
    // Of its latest change in the live feed, other than a plain add.
    Timestamp overwrite_version = 0;
    // A condition on it has failed. If the next plan is still an add, then others are adding to it.
    bool has_conflict = false;
    // An add to it was invalid.
    bool is_rejected = false;
    // The next pass checks that no other write came between the plan and the commit.
    bool is_committed = false;
  };

  // If the oldest complete base is in no timeline, adds one without segments, so that a gap follows that
  // base.
  void prepend_lost_timeline(std::vector<Timeline>& timelines) const {
    const RepositoryBase& oldest = *std::ranges::find_if(
        repository_.get_catalog().bases(), [](const RepositoryBase& base) { return base.version() != 0; });
    if (&oldest == timelines.front().base) return;
    Timeline& lost = *timelines.emplace(timelines.begin());
    lost.base = &oldest;
    lost.segment_end = oldest.first_segment();
    lost.last_version = oldest.version();
  }

  // Changes are missing between `earlier` and `base`. Fails unless the job is known to have begun later.
  Result<> check_gap(const Timeline& earlier, const RepositoryBase& base) {
    if (options_.after_version >= base.version()) return {};
    const Timestamp gap_start = std::max(options_.after_version, earlier.last_version);
    const auto refuse_job = [&](const std::string& cause) -> Result<> {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the backup lacks the changes from {0} to {1}, and {2}; add --after {1} to revert "
                        "only the job's later transactions",
                        format_moment(earlier.last_version), format_moment(base.version()), cause);
    };
    const auto check_transaction = [&](const std::string& id, Timestamp version, Timestamp after_version) {
      if (!JobScope{options_.id_prefix, after_version, base.version()}.contains(id, version))
        return Result<>();
      return refuse_job(
          fmt::format("transaction {} committed at {}", quote_text(id), format_moment(version)));
    };
    // Versions advance slowly after the clocks were ahead, so only the cluster's expiry shows such a gap's
    // length.
    const Result<Timeline> later = find_timeline(repository_, base.version());
    if (!later) return tl::unexpected(later.error());
    if (base.version() > gap_start + kMinOutcomeLifetime / 1us || later->expiry_timestamp > gap_start)
      return refuse_job("they may include some of the job's");
    for (const RepositoryBase::Partition& partition : base.partitions()) {
      if (!partition.has_outcomes()) continue;
      const Result<> checked =
          read_job_commits(base, partition.keyspace(), [&](const std::string& id, Timestamp version) {
            return check_transaction(id, version, gap_start);
          });
      if (!checked) return checked;
    }
    if (earlier.last_version <= options_.after_version) return {};
    const auto check_segment = [&](const wire::ChangeSegment& segment) {
      Result<> checked;
      for (const v1::Change& change : segment.changes()) {
        if (checked)
          checked =
              check_transaction(change.transaction_id(), change.commit_version(), options_.after_version);
      }
      return checked;
    };
    return repository_.read_segments(
        shorten_timeline(repository_, earlier, options_.after_version).base->first_segment(),
        earlier.segment_end, check_segment);
  }

  // Passes the id and version of each commit of the job in this cluster whose outcome is in `base`.
  Result<> read_job_commits(const RepositoryBase& base, const std::string& keyspace,
                            const std::function<Result<>(const std::string&, Timestamp)>& handle_commit) {
    const std::string key_prefix = get_outcome_prefix(keyspace);
    const KeyRange range = KeyRange::from_prefix(key_prefix + options_.id_prefix);
    BaseReader reader(repository_, base, range);
    for (std::string key = range.start;; key.push_back('\0')) {
      const Result<v1::Record*> record = reader.seek_record(key);
      if (!record || *record == nullptr || !range.contains((*record)->key())) return record.map([](auto*) {});
      key = (*record)->key();
      wire::StoredOutcome outcome;
      if (!outcome.ParseFromString((*record)->value().data()) ||
          outcome.response().outcome() != v1::OUTCOME_COMMITTED ||
          !outcome.response().origin_cluster_id().empty())
        continue;
      if (Result<> handled = handle_commit(std::string(get_transaction_id(key.substr(key_prefix.size()))),
                                           outcome.response().version());
          !handled)
        return handled;
    }
  }

  // The changes of release 0.2.0 lack returns_value, but their outcomes have the results.
  void record_returned_values(const v1::Change& change) {
    wire::StoredOutcome outcome;
    if (change.record().key() >= kFirstRecordKey || !outcome.ParseFromString(change.record().value().data()))
      return;
    for (const v1::AddResult& result : outcome.response().results()) {
      Timestamp& version = returned_versions_[result.key()];
      if (outcome.response().version() == change.commit_version())
        version = std::max(version, change.commit_version());
    }
  }

  Result<v1::ListRestoresResponse> list_restores() {
    return client_.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(),
                                                        options_.call_options);
  }

  // The highest version in `commit_versions`, by transaction id, that a restore wrote; 0 if there is none.
  Result<Timestamp> find_last_restore_write(
      const absl::flat_hash_map<std::string, Timestamp>& commit_versions) {
    if (commit_versions.empty()) return 0;
    return list_restores().map([&](const v1::ListRestoresResponse& list) {
      Timestamp last_version = 0;
      for (const auto& [id, version] : commit_versions) {
        const auto is_sender = [&](const v1::Restore& restore) {
          return restore.cluster_id().empty() && (is_restore_transaction(restore, id) ||
                                                  is_released_restore_transaction(restore, id, version));
        };
        if (has_generated_restore_id(id) || std::ranges::any_of(list.restores(), is_sender))
          last_version = std::max(last_version, version);
      }
      return last_version;
    });
  }

  // Also sets the job's scope. Ignores its transactions up to `after_version`.
  Result<> find_job_keys(const Timeline& timeline, Timestamp after_version) {
    const JobScope whole_job{options_.id_prefix, after_version, UINT64_MAX};
    absl::btree_map<std::string, Timestamp> first_versions;
    job_ = {options_.id_prefix, UINT64_MAX, 0};
    // The versions of the selected transactions whose ids start with kRestoreIdPrefix.
    absl::flat_hash_map<std::string, Timestamp> candidate_versions;
    const auto add_change = [&](const v1::Change& change) {
      if (!whole_job.contains(change.transaction_id(), change.commit_version())) return Result<>();
      if (change.transaction_id().starts_with(kRestoreIdPrefix)) {
        Timestamp& version = candidate_versions[change.transaction_id()];
        version = std::max(version, change.commit_version());
      }
      Timestamp& first_version = first_versions.try_emplace(change.record().key(), UINT64_MAX).first->second;
      first_version = std::min(first_version, change.commit_version());
      job_.after_version = std::min(job_.after_version, change.commit_version() - 1);
      job_.last_version = std::max(job_.last_version, change.commit_version());
      return Result<>();
    };
    const auto add_segment = [&](const wire::ChangeSegment& segment) {
      for (const v1::Change& change : segment.changes()) {
        std::ignore = add_change(change);
        if (segment.creation_micros() == 0) record_returned_values(change);
      }
      return Result<>();
    };
    token_ = timeline.next_token;
    const Result<Timestamp> complete_version =
        repository_.read_segments(timeline.base->first_segment(), timeline.segment_end, add_segment)
            .and_then([&] { return read_live_changes(add_change); });
    if (!complete_version) return tl::unexpected(complete_version.error());
    const Result<Timestamp> restore_version = find_last_restore_write(candidate_versions);
    if (!restore_version) return tl::unexpected(restore_version.error());
    if (*restore_version != 0) {
      if (*restore_version <= options_.after_version) return find_job_keys(timeline, *restore_version);
      // The transactions that a restore reverted would still count as reverted, so resends would apply again.
      return make_error(
          ErrorCode::kFailedPrecondition,
          "the prefix {} selects a restore's writes, which an undo cannot revert; revert a restore with "
          "`backup restore --at MOMENT --existing replace`, or select a job with a longer prefix or --after "
          "{}",
          quote_text(options_.id_prefix), format_moment(*restore_version));
    }
    // A job that is still running may have further writes below its latest version.
    job_.last_version = std::min(job_.last_version, *complete_version);
    for (const auto& [key, first_version] : first_versions) {
      if (first_version <= job_.last_version) keys_.try_emplace(key);
    }
    const Timestamp oldest_version = timeline.base->version();
    if (!keys_.empty() && job_.after_version >= oldest_version) return {};
    is_job_absent_ = first_versions.empty() && options_.after_version == 0;
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} transaction whose id starts with {} wrote a record {} {}, the oldest moment read",
                      keys_.empty() ? "no" : "a", quote_text(options_.id_prefix),
                      keys_.empty() ? "after" : "before", format_moment(oldest_version));
  }

  Result<> load_history(Timeline timeline) {
    timeline_ = timeline;
    // The live feed continues after the segments, so it does not repeat their incomplete end.
    timeline.last_version = UINT64_MAX;
    token_ = timeline.next_token;
    const auto is_needed = [&](const v1::Change& change) { return keys_.contains(change.record().key()); };
    return RecordHistory::load(repository_, timeline, is_needed, options_.work_directory)
        .map([&](RecordHistory history) { history_ = std::make_unique<RecordHistory>(std::move(history)); });
  }

  Result<> add_live_change(const v1::Change& change) {
    const auto key = keys_.find(change.record().key());
    if (key == keys_.end()) return {};
    if (!is_plain_add(change)) key->second.overwrite_version = change.commit_version();
    return history_->add_change(change);
  }

  // Makes the history and the restores include everything that has been acknowledged by now.
  Result<> complete_history() {
    return read_live_changes(std::bind_front(&JobUndo::add_live_change, this))
        .and_then([&](Timestamp version) {
          history_version_ = feed_version_ = version;
          return list_restores();
        })
        .map([&](const v1::ListRestoresResponse& list) {
          cluster_ = {repository_.get_catalog().cluster_id(), list.creation_micros()};
          restores_ = decode_restores(list.restores(), cluster_);
        });
  }

  // Continues the repository's feed through every transaction that has been acknowledged by now. Returns a
  // version up to which it is complete.
  Result<Timestamp> read_live_changes(const ChangeHandler& handle_change) {
    return client_.read_current_version(repository_.get_catalog().prefix(), options_.call_options)
        .and_then([&](Timestamp now) {
          return read_feed_until(handle_change, [&](const v1::ReadChangesResponse& page) {
            return page.complete_version() >= std::max({now, job_.last_version, last_commit_version_});
          });
        });
  }

  // Returns the complete_version of the last page.
  Result<Timestamp> read_feed_until(const ChangeHandler& handle_change,
                                    const std::function<bool(const v1::ReadChangesResponse&)>& is_last_page) {
    v1::ReadChangesRequest request;
    request.set_prefix(repository_.get_catalog().prefix());
    request.set_includes_outcomes(true);
    request.set_token(token_);
    Timestamp complete_version = 0;
    return client_
        .follow_changes(
            request,
            [&](const v1::ReadChangesResponse& page) -> Result<bool> {
              token_ = page.next_token();
              for (const v1::Change& change : page.changes()) {
                if (Result<> handled = handle_change(change); !handled)
                  return tl::unexpected(handled.error());
              }
              complete_version = page.complete_version();
              return !is_last_page(page);
            },
            options_.call_options, /*fails_when_stalled=*/true)
        .map([&] { return complete_version; });
  }

  // Plans and reverts the keys in `keys_`, and leaves those there that need a longer history.
  Result<> run_pass() {
    planner_.reset();
    batch_.clear();
    batch_bytes_ = 0;
    fenced_keyspace_.clear();
    Result<> handled;
    const Result<> read = history_->read_steps({keys_.begin()->first, keys_.rbegin()->first + '\0'},
                                               [&](const v1::Record& before, const v1::Change& change) {
                                                 return handled = add_step(before, change);
                                               });
    // The next pass plans the remaining keys from the earlier base.
    if (!read && handled)
      return load_earlier_base(repository_, timeline_, read.error(),
                               std::bind_front(&JobUndo::load_history, this));
    return read.and_then([&] { return finish_key(); }).and_then([&] { return commit_batch(); });
  }

  Result<> add_step(const v1::Record& before, const v1::Change& change) {
    // Above that version the history may have gaps.
    if (change.commit_version() > history_version_) return {};
    if (!planner_ || planned_key_ != before.key()) {
      if (Result<> finished = finish_key(); !finished) return finished;
      planned_key_ = before.key();
      planner_.emplace(job_, planned_key_, cluster_, restores_);
    }
    const auto returned = returned_versions_.find(planned_key_);
    if (returned == returned_versions_.end() || returned->second != change.commit_version()) {
      planner_->add_step(before, change);
      return {};
    }
    v1::Change marked = change;
    marked.set_returns_value(true);
    planner_->add_step(before, marked);
    return {};
  }

  Result<> finish_key() {
    if (!planner_ || !keys_.contains(planned_key_)) return {};
    UndoPlan plan = planner_->make_plan();
    const bool is_committed = keys_.at(planned_key_).is_committed;
    if (is_committed || plan.result != UndoResult::kReverted || options_.is_dry_run) {
      report_key(planned_key_, is_committed && plan.result != UndoResult::kNeedsCheck ? UndoResult::kReverted
                                                                                      : plan.result);
      return {};
    }
    if (get_keyspace_name(planned_key_) != fenced_keyspace_) {
      if (Result<> committed = commit_batch(); !committed) return committed;
      fenced_keyspace_ = get_keyspace_name(planned_key_);
      fence_version_ = history_version_;
    }
    batch_bytes_ += plan.mutation.ByteSizeLong();
    batch_.push_back(std::move(plan));
    return batch_.size() < kMaxBatchKeyCount && batch_bytes_ < kMaxBatchBytes ? Result<>() : commit_batch();
  }

  void report_key(const std::string& key, UndoResult result) {
    handle_key_(key, result);
    keys_.erase(key);
  }

  v1::CommitRequest make_request(std::span<const UndoPlan> plans) {
    v1::CommitRequest request;
    for (const UndoPlan& plan : plans) {
      *request.add_mutations() = plan.mutation;
      if (plan.mutation.has_add() && keys_.at(plan.mutation.key()).has_conflict) continue;
      v1::Condition& condition = *request.add_conditions();
      condition.set_key(plan.mutation.key());
      condition.set_version(plan.expected_version);
    }
    request.set_undo_version(fence_version_);
    request.set_undo_feed_version(feed_version_);
    const std::string nonce = client_.generate_transaction_id();
    request.set_transaction_id(job_.format_undo_id(XXH3_64bits(nonce.data(), nonce.size())));
    return request;
  }

  // No condition detects a put between others' adds, or a put and a delete of an absent record. The feed
  // shows those up to `feed_version_`, and the owners know the later ones.
  Result<> commit_batch() {
    batch_bytes_ = 0;
    std::vector<UndoPlan> plans = std::exchange(batch_, {});
    if (plans.empty() || fence_version_ == 0) return {};
    if (std::chrono::steady_clock::now() >= next_feed_read_time_) {
      // A busy cluster's feed may never be caught up.
      const auto deadline = std::chrono::steady_clock::now() + kMaxFeedReadDuration;
      const Result<Timestamp> read =
          read_feed_until(std::bind_front(&JobUndo::add_live_change, this), [&](const auto& page) {
            return page.is_caught_up() || std::chrono::steady_clock::now() >= deadline;
          });
      if (!read) return tl::unexpected(read.error());
      feed_version_ = std::max(feed_version_, *read);
      next_feed_read_time_ = std::chrono::steady_clock::now() + kMinFeedReadInterval;
    }
    std::erase_if(plans, [&](const UndoPlan& plan) {
      return keys_.at(plan.mutation.key()).overwrite_version > history_version_;
    });
    return commit_plans(std::move(plans));
  }

  // Leaves the keys whose plans are outdated to the next pass. Halves a batch that is invalid, until it has
  // found the cause.
  Result<> commit_plans(std::vector<UndoPlan> plans) {
    while (!plans.empty() && fence_version_ != 0) {
      const v1::CommitRequest request = make_request(plans);
      const Result<v1::CommitResponse> response = retry_while_busy(
          [&] { return client_.commit(request, options_.call_options); }, [](const Error&) { return true; });
      may_have_committed_ |=
          response ? response->outcome() == v1::OUTCOME_COMMITTED : is_outcome_unknown(response.error());
      // An add is invalid if the record now holds text, or if it overflows.
      if (!response && response.error().code == ErrorCode::kInvalidArgument)
        return split_invalid_plans(plans, response.error());
      if (!response) return tl::unexpected(response.error());
      if (response->outcome() == v1::OUTCOME_COMMITTED) {
        fence_version_ = response->version();
        last_commit_version_ = std::max(last_commit_version_, response->version());
        for (const UndoPlan& plan : plans) keys_.at(plan.mutation.key()).is_committed = true;
        break;
      }
      const auto has_conflict = [&](const UndoPlan& plan) {
        return std::ranges::count(response->conflicts(), plan.mutation.key(), &v1::Record::key) > 0;
      };
      for (const UndoPlan& plan : plans) keys_.at(plan.mutation.key()).has_conflict |= has_conflict(plan);
      if (std::erase_if(plans, has_conflict) == 0) fence_version_ = 0;
    }
    return {};
  }

  Result<> split_invalid_plans(const std::vector<UndoPlan>& plans, const Error& error) {
    if (plans.size() > 1) {
      const auto middle = plans.begin() + std::ssize(plans) / 2;
      return commit_plans({plans.begin(), middle}).and_then([&] {
        return commit_plans({middle, plans.end()});
      });
    }
    const v1::Mutation& mutation = plans[0].mutation;
    if (!mutation.has_add()) return tl::unexpected(error);
    if (std::exchange(keys_.at(mutation.key()).is_rejected, true))
      report_key(mutation.key(), UndoResult::kChanged);
    return {};
  }

  BlockingClient& client_;
  const Repository& repository_;
  const UndoOptions& options_;
  const UndoHandler& handle_key_;

  JobScope job_;
  // The job's keys whose result has not been reported.
  absl::btree_map<std::string, KeyState> keys_;
  // For each key, the latest add with return_value that record_returned_values() has found.
  absl::flat_hash_map<std::string, Timestamp> returned_versions_;
  ClusterIdentity cluster_;
  std::vector<RestoreEntry> restores_;
  Timeline timeline_;
  std::unique_ptr<RecordHistory> history_;
  std::chrono::steady_clock::time_point next_feed_read_time_;
  std::string token_;
  // The history has every change up to this version.
  Timestamp history_version_ = 0;
  // At least `history_version_`. Each KeyState has every change up to this version.
  Timestamp feed_version_ = 0;
  Timestamp last_commit_version_ = 0;
  bool may_have_committed_ = false;
  bool is_job_absent_ = false;
  // The plans take account of every undo in the batch's keyspace up to `fence_version_`. That is 0 once
  // another undo has committed there, which leaves the keyspace to the next pass.
  std::string fenced_keyspace_;
  Timestamp fence_version_ = 0;
  std::string planned_key_;
  std::optional<UndoPlanner> planner_;
  std::vector<UndoPlan> batch_;
  size_t batch_bytes_ = 0;
};

// A dry run predicts a later undo, so it retains nothing, and starts again without what has expired.
Result<> preview_undo(BlockingClient& client, Repository& repository, const UndoOptions& options,
                      const UndoHandler& handle_key) {
  std::vector<std::pair<std::string, UndoResult>> results;
  const UndoHandler add_result = [&](const std::string& key, UndoResult result) {
    results.emplace_back(key, result);
  };
  Result<> planned = JobUndo(client, repository, options, add_result).run();
  while (!planned && repository.reload_after_expiry()) {
    results.clear();
    planned = JobUndo(client, repository, options, add_result).run();
  }
  for (const auto& [key, result] : results) handle_key(key, result);
  return planned;
}

// A marker stops expiry until this undo, or a later one of the same job, has ended.
Result<> run_marked_undo(BlockingClient& client, Repository& repository, const UndoOptions& options,
                         const UndoHandler& handle_key) {
  JobUndo undo(client, repository, options, handle_key);
  const auto run_undo = [&] { return repository.reload_catalog().and_then([&] { return undo.run(); }); };
  if (options.omits_marker) return run_undo();
  // To remove_ended_markers(), all undos are one cluster, whose keys are transaction ids.
  v1::Restore description;
  description.set_cluster_id("undo:");
  description.set_prefix(options.id_prefix);
  const Result<OwnedMarker> marker =
      client.read_current_version(repository.get_catalog().prefix(), options.call_options)
          .and_then([&](Timestamp now) { return OwnedMarker::create(repository, 0, now, description); });
  if (!marker) return tl::unexpected(marker.error());
  Result<> undone = run_undo();
  // A partial undo needs the same objects to continue.
  if (!undone && undo.may_have_committed()) return undone;
  if (const Result<> removed =
          undone || undo.is_job_absent() ? marker->remove_ended_markers() : marker->remove_own_marker();
      !removed)
    options.report_notice("The undo's marker remains: " + removed.error().message);
  return undone;
}

}  // namespace

Result<> undo_job(BlockingClient& client, Repository& repository, const UndoOptions& options,
                  const UndoHandler& handle_key) {
  if (options.id_prefix.empty() || options.id_prefix.size() > kMaxJobIdPrefixBytes) {
    return make_error(ErrorCode::kInvalidArgument, "ID_PREFIX has {} bytes; expected 1 to {}",
                      options.id_prefix.size(), kMaxJobIdPrefixBytes);
  }
  const auto routes = client.get_routes(options.call_options);
  if (!routes) return tl::unexpected(routes.error());
  if (routes->cluster_id() != repository.get_catalog().cluster_id())
    return make_error(ErrorCode::kInvalidArgument, "{} is the backup of another cluster",
                      repository.get_location());
  return options.is_dry_run ? preview_undo(client, repository, options, handle_key)
                            : run_marked_undo(client, repository, options, handle_key);
}

}  // namespace twinstore
