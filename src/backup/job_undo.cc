#include "backup/job_undo.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <xxhash.h>

#include "common/keys.h"
#include "common/text.h"

namespace twinstore {
namespace {

constexpr size_t kMaxBatchKeyCount = 200;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;

class JobUndo {
 public:
  JobUndo(BlockingClient& client, const Repository& repository, const UndoOptions& options,
          const UndoHandler& handle_key)
      : client_(client), repository_(repository), options_(options), handle_key_(handle_key) {}

  Result<> run() {
    const Result<std::vector<Timeline>> timelines = list_timelines(repository_);
    if (!timelines) return tl::unexpected(timelines.error());
    Timeline timeline = shorten_timeline(repository_, timelines->back(), options_.after_version);
    return find_job_keys(timeline)
        .and_then([&] { return load_history(shorten_timeline(repository_, timeline, job_.after_version)); })
        .and_then([&](const RecordHistory& history) {
          return history.read_steps({std::string(kFirstRecordKey), std::string(kEndRecordKey)},
                                    std::bind_front(&JobUndo::add_step, this));
        })
        .and_then([&] { return finish_key(); })
        .and_then([&] { return commit_batch(); })
        .and_then([&] { return check_subtractions(); });
  }

 private:
  // Also sets the job's scope.
  Result<> find_job_keys(const Timeline& timeline) {
    const JobScope whole_job{options_.id_prefix, 0, UINT64_MAX};
    const auto add_change = [&](const v1::Change& change) {
      if (!whole_job.contains(change.transaction_id(), change.commit_version())) return Result<>();
      keys_.insert(change.record().key());
      job_.after_version = std::min(job_.after_version, change.commit_version() - 1);
      job_.last_version = std::max(job_.last_version, change.commit_version());
      return Result<>();
    };
    const auto add_segment = [&](const wire::ChangeSegment& segment) {
      for (const v1::Change& change : segment.changes()) std::ignore = add_change(change);
      return Result<>();
    };
    token_ = timeline.next_token;
    const Result<Timestamp> complete_version =
        repository_.read_segments(timeline.base->first_segment(), timeline.segment_end, add_segment)
            .and_then([&] { return read_live_changes(add_change); });
    if (!complete_version) return tl::unexpected(complete_version.error());
    // A job that is still running may have further writes below its latest version.
    job_.last_version = std::min(job_.last_version, *complete_version);
    const Timestamp oldest_version = timeline.base->version();
    if (!keys_.empty() && job_.after_version >= oldest_version) return {};
    return make_error(ErrorCode::kFailedPrecondition,
                      "{} transaction whose id starts with {} wrote a record {} {}, the oldest moment read",
                      keys_.empty() ? "no" : "a", quote_text(options_.id_prefix),
                      keys_.empty() ? "after" : "before", format_moment(oldest_version));
  }

  Result<RecordHistory> load_history(Timeline timeline) {
    // The live feed continues after the segments, so it does not repeat their incomplete end.
    timeline.last_version = UINT64_MAX;
    token_ = timeline.next_token;
    const auto is_needed = [&](const v1::Change& change) { return keys_.contains(change.record().key()); };
    Result<RecordHistory> history =
        RecordHistory::load(repository_, timeline, is_needed, options_.work_directory);
    if (!history) return history;
    const auto add_change = [&](const v1::Change& change) {
      return is_needed(change) ? history->add_change(change) : Result<>();
    };
    return read_live_changes(add_change).map([&](Timestamp) { return std::move(*history); });
  }

  // Continues the repository's feed through every transaction that has been acknowledged by now. Returns a
  // version up to which it is complete.
  Result<Timestamp> read_live_changes(const std::function<Result<>(const v1::Change&)>& handle_change) {
    v1::ReadChangesRequest request;
    request.set_prefix(repository_.get_catalog().prefix());
    request.set_includes_outcomes(true);
    const Result<Timestamp> now = client_.read_current_version(request.prefix(), options_.call_options);
    if (!now) return tl::unexpected(now.error());
    request.set_token(token_);
    return client_
        .follow_changes(
            request,
            [&](const v1::ReadChangesResponse& page) -> Result<bool> {
              token_ = page.next_token();
              for (const v1::Change& change : page.changes()) {
                if (Result<> handled = handle_change(change); !handled)
                  return tl::unexpected(handled.error());
              }
              return page.complete_version() < *now;
            },
            options_.call_options)
        .map([&] { return *now; });
  }

  Result<> add_step(const v1::Record& before, const v1::Change& change) {
    if (planned_key_ != before.key()) {
      if (Result<> finished = finish_key(); !finished) return finished;
      planned_key_ = before.key();
      planner_.emplace(job_);
    }
    planner_->add_step(before, change);
    return {};
  }

  Result<> finish_key() {
    if (!planner_) return {};
    UndoPlan plan = planner_->make_plan();
    if (plan.result != UndoResult::kReverted || options_.is_dry_run) {
      handle_key_(planned_key_, plan.result);
      return {};
    }
    batch_bytes_ += plan.mutation.ByteSizeLong();
    batch_.push_back(std::move(plan));
    return batch_.size() < kMaxBatchKeyCount && batch_bytes_ < kMaxBatchBytes ? Result<>() : commit_batch();
  }

  [[nodiscard]] v1::CommitRequest make_request(std::span<const UndoPlan> plans) const {
    v1::CommitRequest request;
    for (const UndoPlan& plan : plans) {
      *request.add_mutations() = plan.mutation;
      if (plan.mutation.has_add()) continue;
      v1::Condition& condition = *request.add_conditions();
      condition.set_key(plan.mutation.key());
      condition.set_version(plan.expected_version);
    }
    // A concurrent run with the same plan sends the same request, which applies once.
    const std::string bytes = request.SerializeAsString();
    request.set_transaction_id(job_.format_undo_id(XXH3_64bits(bytes.data(), bytes.size())));
    return request;
  }

  Result<> commit_batch() {
    batch_bytes_ = 0;
    return commit_plans(std::exchange(batch_, {}));
  }

  // Halves a batch that fails, until it has found the records that changed.
  Result<> commit_plans(std::span<const UndoPlan> plans) {
    if (plans.empty()) return {};
    const v1::CommitRequest request = make_request(plans);
    const Result<v1::CommitResponse> response = retry_while_busy(
        [&] { return client_.commit(request, options_.call_options); }, [](const Error&) { return true; });
    // An add is invalid if the record now holds text.
    if (!response && response.error().code != ErrorCode::kInvalidArgument)
      return tl::unexpected(response.error());
    const bool is_committed = response && response->outcome() == v1::OUTCOME_COMMITTED;
    if (!is_committed && plans.size() > 1) {
      return commit_plans(plans.first(plans.size() / 2)).and_then([&] {
        return commit_plans(plans.subspan(plans.size() / 2));
      });
    }
    for (const UndoPlan& plan : plans) {
      if (is_committed && plan.mutation.has_add())
        subtraction_versions_[plan.mutation.key()] = response->version();
      handle_key_(plan.mutation.key(), is_committed ? UndoResult::kReverted : UndoResult::kChanged);
    }
    return {};
  }

  Result<> check_subtractions() {
    if (subtraction_versions_.empty()) return {};
    return read_live_changes([&](const v1::Change& change) {
             const auto entry = subtraction_versions_.find(change.record().key());
             if (entry != subtraction_versions_.end() && !change.has_delta() &&
                 change.commit_version() < entry->second) {
               handle_key_(entry->first, UndoResult::kNeedsCheck);
               subtraction_versions_.erase(entry);
             }
             return Result<>();
           })
        .map([](Timestamp) {});
  }

  BlockingClient& client_;
  const Repository& repository_;
  const UndoOptions& options_;
  const UndoHandler& handle_key_;

  JobScope job_{options_.id_prefix, UINT64_MAX, 0};
  absl::flat_hash_set<std::string> keys_;
  std::string token_;
  std::string planned_key_;
  std::optional<UndoPlanner> planner_;
  std::vector<UndoPlan> batch_;
  size_t batch_bytes_ = 0;
  absl::flat_hash_map<std::string, Timestamp> subtraction_versions_;
};

}  // namespace

Result<> undo_job(BlockingClient& client, const Repository& repository, const UndoOptions& options,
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
  return JobUndo(client, repository, options, handle_key).run();
}

}  // namespace twinstore
