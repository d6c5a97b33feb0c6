#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

using KeyIndex = uint32_t;
using OperationIndex = uint32_t;

// Identifies a value without storing it.
struct ValueDigest {
  enum class Kind : uint8_t { kAbsent, kBytes, kInteger };
  Kind kind = Kind::kAbsent;
  // The integer itself, or a hash of the text or data.
  int64_t content = 0;

  bool operator==(const ValueDigest&) const = default;
};

ValueDigest compute_digest(const v1::Value& value);

// What one operation read from, required of, or did to one record.
struct Access {
  enum class Kind : uint8_t {
    kRead,       // `version` and `value` were returned.
    kCondition,  // `version` was required.
    kPut,        // `value` was written.
    kDelete,
    kAdd,           // `value` is the delta.
    kReturningAdd,  // `value` is the delta.
    kAddResult,     // `value` was returned by the operation's kReturningAdd on the same key.
  };
  KeyIndex key = 0;
  Kind kind = Kind::kRead;
  uint64_t version = 0;
  ValueDigest value{};

  [[nodiscard]] bool is_add() const { return kind == Kind::kAdd || kind == Kind::kReturningAdd; }
  [[nodiscard]] bool is_write() const { return kind == Kind::kPut || kind == Kind::kDelete || is_add(); }
  bool operator==(const Access&) const = default;
};

// One client call, from before its first byte was sent until after its final reply arrived.
struct Operation {
  enum class Kind : uint8_t { kGet, kCommit, kSnapshot };
  enum class Outcome : uint8_t { kUnknown, kSucceeded, kConditionFailed, kRefused };

  Kind kind = Kind::kGet;
  Outcome outcome = Outcome::kUnknown;
  WorkClass priority = WorkClass::kCounter;
  Time start{};
  // Time::max() while the call is in flight.
  Time end = Time::max();
  // The commit timestamp of a commit that succeeded.
  Timestamp version = 0;
  // With the outcome key, if the request has one.
  std::string transaction_id;
  std::vector<Access> accesses;
  // Of a commit: each key in them without a kCondition was required to be absent.
  std::vector<KeyRange> range_conditions = {};

  bool operator==(const Operation&) const = default;
};

// Everything that clients sent and received. All times come from one clock. Every key must have been
// absent when the history began, and every write to it must be recorded. Several commits may share a
// transaction id and outcome key if they are the same request.
//
// The methods that record are thread-safe; the getters require that no thread is recording.
class History {
 public:
  // Call before sending. A commit that is never finished has an unknown outcome.
  OperationIndex begin_commit(const v1::CommitRequest& request, Time now,
                              WorkClass priority = WorkClass::kCounter);
  // kResourceExhausted, kUnavailable, kInvalidArgument, kAlreadyExists, kFailedPrecondition,
  // kUnauthenticated, kPermissionDenied and OUTCOME_ABORTED mean that the call applied nothing. Any other
  // error leaves the outcome unknown.
  void finish_commit(OperationIndex index, const Result<v1::CommitResponse>& response, Time now);

  // Records a successful Get. A failed one proves nothing and needs no record.
  void record_get(const v1::GetResponse& response, Time start, Time end);
  // Records one page of a Scan: possibly stale, but all from one transaction-consistent snapshot.
  void record_snapshot(const v1::ScanResponse& response, Time start, Time end);

  // Enables service gaps per volume. A keyspace without a count is measured as one volume.
  void set_volume_count(const std::string& keyspace, uint32_t volume_count);

  KeyIndex intern_key(std::string_view key);
  // Every key of `operation` must come from intern_key().
  OperationIndex append_operation(Operation operation);

  // Every key that a commit tried to write, for a final read-back. Thread-safe.
  [[nodiscard]] std::vector<std::string> get_written_keys() const;

  [[nodiscard]] const std::deque<Operation>& get_operations() const { return operations_; }
  [[nodiscard]] const std::deque<std::string>& get_keys() const { return keys_; }
  [[nodiscard]] const std::map<std::string, uint32_t, std::less<>>& get_volume_counts() const {
    return volume_counts_;
  }

 private:
  void append_reads(const google::protobuf::RepeatedPtrField<v1::Record>& records,
                    std::vector<Access>& accesses);

  mutable std::mutex mutex_;
  std::deque<Operation> operations_;
  std::deque<std::string> keys_;
  // The views point into `keys_`. Sharded, because rehashing one table of millions of keys would stall every
  // thread of the load generator for hundreds of milliseconds.
  using KeyShard = absl::flat_hash_map<std::string_view, KeyIndex>;
  std::vector<KeyShard> key_shards_ = std::vector<KeyShard>(4096);
  std::map<std::string, uint32_t, std::less<>> volume_counts_;
};

// The file format is in proto/twinstore/lab/history.proto.
Result<> save_history(const History& history, const std::string& path);
// `history` must be empty. Fails on a truncated or malformed file, or an unknown format version.
Result<> load_history(const std::string& path, History& history);

}  // namespace twinstore
