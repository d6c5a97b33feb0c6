#include "sim/exactly_once_model.h"

#include <algorithm>

#include "common/check.h"
#include "common/connect_protocol.h"
#include "common/keys.h"

namespace twinstore::sim {
namespace {

using Model = ExactlyOnceModel;
using Call = Model::Call;
using Reply = Model::Reply;
using Violation = std::optional<std::string>;

// Above this many bytes of keys, an outcome may hold only their range.
constexpr size_t kMaxListedKeyBytes = 4096;

double to_seconds(Time time) { return std::chrono::duration<double>(time).count(); }

// A value that changes over time.
template <typename Value>
class Timeline {
 public:
  void set_value(Time time, Value value) { entries_.emplace_back(time, std::move(value)); }
  [[nodiscard]] const Value& get_last_value() const { return entries_.back().second; }

  // Whether `predicate` holds for the value at some time in [start, end].
  template <typename Predicate>
  bool has_value_within(Time start, Time end, const Predicate& predicate) const {
    for (size_t index = 0; index < entries_.size() && entries_[index].first <= end; ++index) {
      const bool is_replaced = index + 1 < entries_.size() && entries_[index + 1].first < start;
      if (!is_replaced && predicate(entries_[index].second)) return true;
    }
    return false;
  }

 private:
  std::vector<std::pair<Time, Value>> entries_ = {{Time::min(), Value()}};
};

struct Record {
  // 0 if the record is absent.
  Timestamp version = 0;
  int64_t value = 0;
};

// The variant that is in effect in each key of one transaction. A key without one has no entry.
using Effects = std::map<std::string, int>;

// A commit that ran one variant of a transaction.
struct Execution {
  Time time;
  Timestamp version;
  int variant;
  Effects earlier_effects;
  // When `earlier_effects` arose.
  Time earlier_effects_time;
};

struct TransactionHistory {
  Timeline<Effects> effects;
  Time last_change_time = Time::min();
  std::vector<Execution> executions;
  std::vector<const Call*> calls;
};

// The records and each transaction's history, from the writes of all commits.
struct Replay {
  Replay(const Model& model, std::vector<LoggedCommit> commits) : histories(model.transactions.size()) {
    for (size_t index = 0; index < model.transactions.size(); ++index) {
      for (const std::vector<std::string>& keys : model.transactions[index].variants) {
        for (const std::string& key : keys) key_transactions[key] = index;
      }
    }
    for (const Call& call : model.calls) histories[call.transaction].calls.push_back(&call);
    // A blind write may be synced before the write that it follows, but takes effect after it.
    std::ranges::stable_sort(commits, {}, &LoggedCommit::version);
    std::map<std::string, Time> write_times;
    for (LoggedCommit& commit : commits) {
      for (const v1::Mutation& mutation : commit.mutations)
        commit.time = std::max(commit.time, write_times[mutation.key()]);
      for (const v1::Mutation& mutation : commit.mutations) write_times[mutation.key()] = commit.time;
    }
    std::ranges::stable_sort(commits, {}, &LoggedCommit::time);
    for (const LoggedCommit& commit : commits) apply_commit(model, commit);
  }

  void apply_commit(const Model& model, const LoggedCommit& commit) {
    std::map<size_t, Effects> changed_effects;
    for (const v1::Mutation& mutation : commit.mutations) {
      Record record = records[mutation.key()].get_last_value();
      const int64_t operand = mutation.has_add() ? mutation.add().delta() : mutation.put().integer();
      record = mutation.has_delete_()
                   ? Record()
                   : Record{commit.version, operand + (mutation.has_add() ? record.value : 0)};
      records[mutation.key()].set_value(commit.time, record);
      record_versions[{mutation.key(), commit.version}] = record.version;

      const auto owner = key_transactions.find(mutation.key());
      if (owner == key_transactions.end()) continue;
      TransactionHistory& history = histories[owner->second];
      const auto [entry, is_first] =
          changed_effects.try_emplace(owner->second, history.effects.get_last_value());
      if (is_first && commit.transaction_id.starts_with(model.transactions[owner->second].id)) {
        history.executions.push_back({commit.time, commit.version, static_cast<int>(operand - 1),
                                      entry->second, history.last_change_time});
      }
      entry->second[mutation.key()] = static_cast<int>(record.value % Model::kUndoDelta - 1);
      if (record.version == 0) entry->second.erase(mutation.key());
    }
    for (auto& [index, effects] : changed_effects) {
      histories[index].effects.set_value(commit.time, std::move(effects));
      histories[index].last_change_time = commit.time;
    }
  }

  template <typename Predicate>
  bool has_record_within(const std::string& key, Time start, Time end, const Predicate& predicate) const {
    const auto found = records.find(key);
    return found == records.end() ? predicate(Record())
                                  : found->second.has_value_within(start, end, predicate);
  }

  // The version that a condition of the commit with `commit_version` finds.
  [[nodiscard]] Timestamp find_version_before(const std::string& key, Timestamp commit_version) const {
    const auto next = record_versions.lower_bound({key, commit_version});
    return next != record_versions.begin() && std::prev(next)->first.first == key ? std::prev(next)->second
                                                                                  : 0;
  }

  // By key and commit version.
  std::map<std::pair<std::string, Timestamp>, Timestamp> record_versions;
  std::map<std::string, size_t> key_transactions;
  std::map<std::string, Timeline<Record>> records;
  std::vector<TransactionHistory> histories;
};

class TransactionChecker {
 public:
  TransactionChecker(const Model& model, const Replay& replay, size_t index, Duration retention)
      : model_(model),
        replay_(replay),
        transaction_(model.transactions[index]),
        history_(replay.histories[index]),
        retention_(retention) {}

  [[nodiscard]] Violation find_violation() const {
    // From then on the outcome may have expired, and the rule promises nothing.
    const Time expiry = history_.executions.empty() ? Time::max() : history_.executions[0].time + retention_;
    for (const Execution& execution : history_.executions) {
      if (execution.time >= expiry) break;
      if (const Violation violation = check_execution(execution)) {
        return fmt::format("variant {} committed at {:.6f} s with version {}, {}", execution.variant,
                           to_seconds(execution.time), execution.version, *violation);
      }
    }
    for (const Call* call : history_.calls) {
      if (call->end >= expiry) continue;
      if (const Violation violation = check_reply(*call))
        return fmt::format("{}, {}", call->describe(), *violation);
    }
    return std::nullopt;
  }

 private:
  [[nodiscard]] Violation check_execution(const Execution& execution) const {
    if (!execution.earlier_effects.empty()) {
      const auto& [key, variant] = *execution.earlier_effects.begin();
      return fmt::format("but variant {} was still in effect in {:.40}", variant, key);
    }
    if (&execution != history_.executions.data()) TWINSTORE_PROBE("sim.once_executed_after_restore");
    const auto is_stored_before = [&](const Call& call) {
      const bool may_follow = call.end > execution.time && has_no_effect(execution.time + 1ns, call.end);
      return call.start > execution.earlier_effects_time && call.start <= execution.time && !may_follow;
    };
    uint32_t min_attempt = 0;
    for (const Call* call : history_.calls) {
      if (!is_stored_before(*call) || !is_kept(*call, execution.time)) continue;
      if (call->reply == Reply::kAborted) return "but the transaction was aborted";
      if (call->reply == Reply::kConditionFailed)
        min_attempt = std::max(min_attempt, call->response.next_attempt());
    }
    const auto may_have_run = [&](const Call* call) {
      const auto has_held = [&](const v1::Condition& condition) {
        return replay_.find_version_before(condition.key(), execution.version) == condition.version();
      };
      return call->kind == Call::Kind::kCommit && call->variant == execution.variant &&
             call->start <= execution.time && call->attempt >= min_attempt &&
             (call->reply == Reply::kUnknown || call->response.version() == execution.version) &&
             std::ranges::all_of(call->conditions, has_held);
    };
    if (std::ranges::any_of(history_.calls, may_have_run)) return std::nullopt;
    return fmt::format("but each such request was refused, had a false condition, or an attempt below {}",
                       min_attempt);
  }

  [[nodiscard]] Violation check_reply(const Call& call) const {
    switch (call.reply) {
      case Reply::kUnknown:
      case Reply::kRefused:
        return std::nullopt;
      case Reply::kCommitted:
        return check_committed(call);
      case Reply::kAlreadyExists:
        TWINSTORE_PROBE("sim.once_already_exists");
        for (int variant = 0; variant < std::ssize(transaction_.variants); ++variant) {
          // Without a variant, a helper's function has failed.
          if (variant != call.variant && has_whole_effect(call, variant)) return std::nullopt;
        }
        return "but no other variant was wholly in effect";
      case Reply::kFailedPrecondition:
        // A lookup by key takes requests with different first names for different transactions.
        if (!call.key.empty() && transaction_.outcome_key.ends_with('/') &&
            has_any_effect(call.start, call.end))
          return std::nullopt;
        if (may_be_uncertain(call) || may_meet_other_outcome_key(call)) return std::nullopt;
        return "but no restore has reverted only a part of it, or was unfinished";
      default:
        if (!call.key.empty()) return check_key_lookup(call);
        if (!has_no_effect(call.start, call.end)) return "but the transaction was in effect";
        return check_uncommitted(call);
    }
  }

  [[nodiscard]] Violation check_committed(const Call& call) const {
    const auto execution =
        std::ranges::find(history_.executions, call.response.version(), &Execution::version);
    if (execution == history_.executions.end()) return "but the transaction has no commit with that version";
    if (call.variant != Model::kNoVariant && call.variant != execution->variant)
      return fmt::format("but that commit is of variant {}", execution->variant);
    if (!has_whole_effect(call, execution->variant)) return "but that commit was not wholly in effect";
    for (const v1::AddResult& result : call.response.results()) {
      if (result.value() != execution->variant + 1) return "but the add returned another value";
    }
    // A lookup's token may not be allowed to read the results.
    const auto has_other_results = [&](const Call* other) {
      return other->kind == Call::Kind::kCommit && other->response.version() == call.response.version() &&
             other->response.results_size() != call.response.results_size();
    };
    if (call.kind == Call::Kind::kCommit && std::ranges::any_of(history_.calls, has_other_results))
      return "but another reply with that version has other results";
    return std::nullopt;
  }

  // Such a lookup may miss a commit that did not mutate its key.
  [[nodiscard]] Violation check_key_lookup(const Call& call) const {
    const auto lacks_key = [&](const Effects& effects) { return !effects.contains(call.key); };
    if (history_.effects.has_value_within(call.start, call.end, lacks_key)) return std::nullopt;
    return fmt::format("but the transaction was in effect in {:.40}", call.key);
  }

  [[nodiscard]] Violation check_uncommitted(const Call& call) const {
    if (call.reply == Reply::kFunctionFailed) return std::nullopt;
    bool is_explained = call.reply == Reply::kNotFound;
    for (const Call* other : history_.calls) {
      if (other->end < call.start && is_kept(*other, call.end) && !has_any_effect(other->start, call.end)) {
        if (other->reply == Reply::kAborted && call.reply != Reply::kAborted)
          return "but it had been aborted";
        // A lookup finds nothing of a reverted commit, and so none of the failures that it has replaced.
        const bool may_find_reverted_commit =
            call.reply == Reply::kNotFound && has_any_effect(Time::min(), call.end);
        if (other->reply == Reply::kConditionFailed && call.reply != Reply::kAborted &&
            !may_find_reverted_commit && call.response.next_attempt() < other->response.next_attempt())
          return fmt::format("but an earlier reply had nextAttempt {}", other->response.next_attempt());
      }
      if (other->start > call.end) continue;
      // A commit ends the earlier attempts, also once it is reverted.
      is_explained |= call.kind == Call::Kind::kCommit && call.reply == Reply::kConditionFailed &&
                      other->kind == Call::Kind::kCommit && other->attempt == call.response.next_attempt() &&
                      has_any_effect(other->start, call.end);
      is_explained |= call.reply == Reply::kAborted ? other->kind == Call::Kind::kAbort
                                                    : other->attempt + 1 == call.response.next_attempt() &&
                                                          may_have_failed(*other, call.end);
    }
    if (!is_explained) return "but no request can have stored that";
    if (call.reply == Reply::kAborted) TWINSTORE_PROBE("sim.once_aborted");
    if (call.kind == Call::Kind::kAbort && call.reply != Reply::kAborted) return "but it asked for an abort";
    if (call.kind == Call::Kind::kCommit && call.reply == Reply::kConditionFailed &&
        call.response.next_attempt() <= call.attempt)
      return "but that failure is of an earlier attempt";
    return std::nullopt;
  }

  // Whether a condition of `call` was false at some time up to `end`.
  [[nodiscard]] bool may_have_failed(const Call& call, Time end) const {
    return std::ranges::any_of(call.conditions, [&](const v1::Condition& condition) {
      return replay_.has_record_within(condition.key(), call.start, end,
                                       [&](Record record) { return record.version != condition.version(); });
    });
  }

  // Whether the failure or abort that `call` got is still stored under the common name at `time`. Any earlier
  // call may have stored it.
  [[nodiscard]] bool is_kept(const Call& call, Time time) const {
    // It may report another name's state.
    if (!call.key.empty()) return false;
    return std::min(call.start, history_.calls.front()->start) + retention_ > time;
  }

  // Whether other mutations are in effect that were sent with another outcome key. The node cannot tell them
  // from another transaction's.
  [[nodiscard]] bool may_meet_other_outcome_key(const Call& call) const {
    const auto get_outcome_key = [&](const Call& request) -> const std::string& {
      return request.outcome_key.empty() ? transaction_.outcome_key : request.outcome_key;
    };
    const auto may_have_executed = [&](const Call& other) {
      return std::ranges::any_of(history_.executions, [&](const Execution& execution) {
        return execution.variant == other.variant && other.start <= execution.time &&
               execution.time <= call.end &&
               (other.reply == Reply::kUnknown || other.response.version() == execution.version);
      });
    };
    return call.variant != Model::kNoVariant && std::ranges::any_of(history_.calls, [&](const Call* other) {
             return other->kind == Call::Kind::kCommit && other->variant != call.variant &&
                    get_outcome_key(*other) != get_outcome_key(call) && may_have_executed(*other) &&
                    has_whole_effect(call, other->variant);
           });
  }

  [[nodiscard]] bool may_be_uncertain(const Call& call) const {
    const auto is_partial = [&](const Effects& effects) {
      if (effects.empty()) return false;
      const int variant = effects.begin()->second;
      return !contains_variant(effects, variant) || effects.size() != transaction_.variants[variant].size();
    };
    if (history_.effects.has_value_within(call.start, call.end, is_partial)) {
      TWINSTORE_PROBE("sim.once_partly_reverted");
      return true;
    }
    return std::ranges::any_of(model_.restores, [&](const Model::Restore& restore) {
      return restore.start <= call.end && may_cause_uncertainty(restore, call);
    });
  }

  [[nodiscard]] bool may_cause_uncertainty(const Model::Restore& restore, const Call& call) const {
    const auto is_restored = [&](const std::string& key) { return restore.range.contains(key); };
    size_t execution_count = 0;
    for (const Execution& execution : history_.executions) {
      if (execution.time > std::min(restore.end, call.end)) break;
      const std::vector<std::string>& keys = transaction_.variants[execution.variant];
      size_t key_bytes = 0;
      for (const std::string& key : keys) key_bytes += key.size();
      const auto [first_key, last_key] = std::ranges::minmax(keys);
      const bool overlaps_range = restore.range.start <= last_key && first_key < restore.range.end;
      if (key_bytes > kMaxListedKeyBytes && overlaps_range &&
          (restore.end >= call.start || restore.may_leave_uncertainty ||
           !std::ranges::all_of(keys, is_restored)))
        return true;
      ++execution_count;
    }
    if (!overlaps_keys(restore)) return false;
    if (restore.end >= call.start) return true;
    // Two commits of one variant leave the same values, and a restored commit contradicts an abort.
    const auto is_abort = [&](const Call* other) {
      return other->kind == Call::Kind::kAbort && other->start <= restore.end;
    };
    return execution_count > 0 && (restore.may_leave_uncertainty ||
                                   (has_any_effect(call.start, call.end) &&
                                    (execution_count > 1 || std::ranges::any_of(history_.calls, is_abort))));
  }

  [[nodiscard]] bool overlaps_keys(const Model::Restore& restore) const {
    return std::ranges::any_of(transaction_.variants, [&](const std::vector<std::string>& keys) {
      return std::ranges::any_of(keys, [&](const std::string& key) { return restore.range.contains(key); });
    });
  }
  [[nodiscard]] bool contains_variant(const Effects& effects, int variant) const {
    return std::ranges::all_of(transaction_.variants.at(variant), [&](const std::string& key) {
      const auto found = effects.find(key);
      return found != effects.end() && found->second == variant;
    });
  }
  [[nodiscard]] bool has_whole_effect(const Call& call, int variant) const {
    return history_.effects.has_value_within(
        call.start, call.end, [&](const Effects& effects) { return contains_variant(effects, variant); });
  }
  // These tell whether that is so at some time in the interval.
  [[nodiscard]] bool has_no_effect(Time start, Time end) const {
    return history_.effects.has_value_within(start, end,
                                             [](const Effects& effects) { return effects.empty(); });
  }
  [[nodiscard]] bool has_any_effect(Time start, Time end) const {
    return history_.effects.has_value_within(start, end,
                                             [](const Effects& effects) { return !effects.empty(); });
  }

  const Model& model_;
  const Replay& replay_;
  const Model::Transaction& transaction_;
  const TransactionHistory& history_;
  const Duration retention_;
};

Violation check_restore(const Replay& replay, const Model::Restore& restore) {
  for (const auto& [key, transaction] : replay.key_transactions) {
    const auto contains_key = [&](const KeyRange& range) { return range.contains(key); };
    if (!restore.restored_values || !contains_key(restore.range)) continue;
    const bool is_ceded = std::ranges::any_of(restore.ceded_ranges, contains_key);
    if (is_ceded && std::ranges::any_of(restore.omitted_ranges, contains_key)) continue;
    const bool is_skipped =
        is_ceded || restore.finished_keyspaces.contains(std::string(get_keyspace_name(key)));
    const auto found = restore.restored_values->find(key);
    const int64_t expected_value = found == restore.restored_values->end() ? 0 : found->second;
    if (replay.has_record_within(key, is_skipped ? restore.first_run_start : restore.start, restore.end,
                                 [&](Record record) { return record.value == expected_value; }))
      continue;
    return fmt::format("the restore from {:.6f} s succeeded, but {:.40} never had the backup's value {}",
                       to_seconds(restore.start), key, expected_value);
  }
  return std::nullopt;
}

}  // namespace

void ExactlyOnceModel::Call::finish(const Result<v1::CommitResponse>& result, Time now) {
  end = now;
  if (result) {
    response = *result;
    static const std::map<v1::Outcome, Reply> kReplies = {
        {v1::OUTCOME_COMMITTED, Reply::kCommitted},
        {v1::OUTCOME_CONDITION_FAILED, Reply::kConditionFailed},
        {v1::OUTCOME_ABORTED, Reply::kAborted},
        {v1::OUTCOME_NOT_FOUND, Reply::kNotFound}};
    reply = kReplies.at(result->outcome());
    return;
  }
  error_message = result.error().message;
  if (result.error().code == ErrorCode::kAlreadyExists) {
    reply = Reply::kAlreadyExists;
  } else if (result.error().code == ErrorCode::kFailedPrecondition) {
    reply = Reply::kFailedPrecondition;
  } else if (!is_outcome_unknown(result.error())) {
    reply = Reply::kRefused;
  }
}

std::string ExactlyOnceModel::Call::describe() const {
  constexpr std::array kKindNames = {"Commit", "lookup", "abort", "helper"};
  return fmt::format("the {} from {:.6f} to {:.6f} s (variant {}, attempt {}) got {{{:.300}}}",
                     kKindNames.at(static_cast<size_t>(kind)), to_seconds(start), to_seconds(end), variant,
                     attempt, error_message + response.ShortDebugString());
}

Violation ExactlyOnceModel::find_violation(const std::vector<LoggedCommit>& commits) const {
  const Replay replay(*this, commits);
  for (const v1::Record& read : final_read.response.records()) {
    if (!replay.has_record_within(read.key(), final_read.start, final_read.end,
                                  [&](Record record) { return record.value == read.value().integer(); }))
      return fmt::format("the commit logs do not explain the record {{{}}}", read.ShortDebugString());
  }
  for (size_t index = 0; index < transactions.size(); ++index) {
    if (const Violation violation = TransactionChecker(*this, replay, index, retention_).find_violation())
      return fmt::format("{}: {}", transactions[index].get_name(), *violation);
  }
  for (const Restore& restore : restores) {
    if (Violation violation = check_restore(replay, restore)) return violation;
  }
  return std::nullopt;
}

}  // namespace twinstore::sim
