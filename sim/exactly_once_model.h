#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/key_range.h"
#include "sim/invariant_checker.h"

namespace twinstore::sim {

// Every key of the model has this after its keyspace.
inline constexpr std::string_view kExactlyOnceKeyMarker = "/once";

// The rule for transaction ids of docs/api.md, checked against a finished run:
// 1. A transaction is named by its id and its outcome key.
// 2. That name commits at most once while its outcome is kept.
// 3. Afterwards the same mutations get the original reply, and others kAlreadyExists.
// 4. A failed condition ends only that attempt, and an abort ends the transaction.
// 5. A restore that reverts all its writes frees the name. One that reverts a part, or may have, gives
//    kFailedPrecondition.
//
// The model reads no stored outcome. Each transaction has its own keys, and a key's value tells which
// variant of the mutations is in effect there, so the writes in the commit logs give the state at all times.
class ExactlyOnceModel {
 public:
  static constexpr int kNoVariant = -1;
  // An undo adds this to a key. The write still counts, because an undo leaves the outcome as it is.
  static constexpr int64_t kUndoDelta = 100;

  struct Transaction {
    std::string id;
    // A name that all its requests have: a key, or "KEYSPACE/".
    std::string outcome_key;
    // Whether some requests have further names.
    bool has_other_names = false;
    // The keys of each variant. Variant N gives them the value N + 1.
    std::vector<std::vector<std::string>> variants;

    [[nodiscard]] std::string get_name() const { return fmt::format("({}, {})", id, outcome_key); }
  };

  enum class Reply : uint8_t {
    kUnknown,
    // Such as a busy reply: nothing was applied, and nothing is said about the transaction.
    kRefused,
    kCommitted,
    kAlreadyExists,
    kFailedPrecondition,
    kConditionFailed,
    kAborted,
    kNotFound,
    // A transaction helper has passed on its function's error.
    kFunctionFailed,
  };

  // One request on the wire, or one run of a transaction helper.
  struct Call {
    enum class Kind : uint8_t { kCommit, kLookup, kAbort, kHelper };

    size_t transaction = 0;
    Kind kind = Kind::kCommit;
    int variant = kNoVariant;
    uint32_t attempt = 0;
    std::vector<v1::Condition> conditions;
    // Of a Commit or a helper; empty if it has none.
    std::string outcome_key;
    // Of a lookup by a mutated key.
    std::string key;
    Time start{};
    Time end = Time::max();
    Reply reply = Reply::kUnknown;
    v1::CommitResponse response;
    std::string error_message;

    void finish(const Result<v1::CommitResponse>& result, Time now);
    [[nodiscard]] std::string describe() const;
  };

  struct Restore {
    KeyRange range;
    Time start{};
    // When it, or a later restore that replaced it, returned success.
    Time end = Time::max();
    // Some keys may stay uncertain afterwards, as when the backup was taken during another restore.
    bool may_leave_uncertainty = false;
    // Set if the restore itself succeeded and replaces existing records: the backup's values in `range`.
    std::optional<std::map<std::string, int64_t>> restored_values;
    // It has left these to the earlier runs of its job, the first of which started then.
    std::set<std::string> finished_keyspaces = {};
    Time first_run_start = start;
    // Of a rerun: other jobs may have finished these keys since the first run, and it then leaves them alone.
    std::vector<KeyRange> ceded_ranges = {};
    // Of a rerun: the keys that the command does not report as restored.
    std::vector<KeyRange> omitted_ranges = {};
  };

  struct Read {
    Time start{};
    Time end{};
    v1::GetResponse response;
  };

  // An outcome is kept for at least `retention`.
  explicit ExactlyOnceModel(Duration retention) : retention_(retention) {}

  // The elements keep their addresses.
  std::deque<Transaction> transactions;
  std::deque<Call> calls;
  std::deque<Restore> restores;
  Read final_read;

  // Describes the first answer or commit that breaks the rule.
  [[nodiscard]] std::optional<std::string> find_violation(const std::vector<LoggedCommit>& commits) const;

 private:
  Duration retention_;
};

}  // namespace twinstore::sim
