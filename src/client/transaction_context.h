#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "client/client.h"

namespace twinstore {

// The version that a transaction sees on a record that it has written itself.
inline constexpr uint64_t kUncommittedVersion = INT64_MAX;

// What one run of a transaction's function has read and written. The first read of a key counts for the whole
// run, and later reads show the run's own writes. Nothing is written before the function has finished.
//
// A failed call fails the run, whatever the function returns. Completions never run inline.
class TransactionContext : public std::enable_shared_from_this<TransactionContext> {
 public:
  using Records = std::vector<v1::Record>;

  // For run_transaction(). An error of `check_deadline` fails a read before it is sent.
  TransactionContext(Client& client, const CallOptions& options, bool uses_nearest_copy,
                     std::function<Result<>()> check_deadline)
      : client_(client),
        check_deadline_(std::move(check_deadline)),
        options_(options),
        deadline_(compute_deadline(client.get_runtime().now(), options.timeout)),
        uses_nearest_copy_(uses_nearest_copy) {}

  // The records are in the order of `keys`.
  void get(std::vector<std::string> keys, Completion<Records> done);
  // Reads `prefix`, `start_key` and `end_key` of `range`: all its records, or the first `limit` ones. The
  // prefix must contain a whole {tag}. The commit requires that no record has entered or left the part read.
  void scan(const v1::ScanRequest& range, Completion<Records> done);
  void put(const std::string& key, v1::Value value);
  void remove(const std::string& key);
  // Unless the function also reads `key`, concurrent adds do not conflict.
  void add(const std::string& key, int64_t delta, bool return_value = false);

  // The rest is for run_transaction().
  [[nodiscard]] const Result<>& get_status() const { return status_; }
  void copy_conditions(v1::CommitRequest& request) const;
  void move_mutations(v1::CommitRequest& request);
  [[nodiscard]] bool may_be_stale() const { return may_be_stale_; }
  // Whether the reads are known to have been current at one moment, without a commit.
  [[nodiscard]] bool is_linearizable() const {
    return !may_be_stale_ && ranges_.empty() && reads_.size() <= 1;
  }
  // Of the node that has served the reads.
  [[nodiscard]] std::optional<uint32_t> get_node_affinity() const { return options_.node_affinity; }

 private:
  CallOptions make_call_options(std::string_view key);
  [[nodiscard]] bool is_known(const std::string& key) const;
  // Whether the record as the function sees it depends on the stored one.
  [[nodiscard]] bool needs_read(const std::string& key) const;
  [[nodiscard]] Result<v1::Record> get_visible_record(const std::string& key) const;
  [[nodiscard]] Result<Records> list_visible_records(const v1::Condition& range, size_t limit) const;
  // `page` continues ranges_[range_index], or starts a range if there is no index.
  void scan_page(v1::ScanRequest page, size_t limit, std::optional<size_t> range_index,
                 Completion<Records> done);
  void add_reads(google::protobuf::RepeatedPtrField<v1::Record>& records);
  void record_error(const Error& error);
  void finish_call(Result<Records> records, Completion<Records> done);

  Client& client_;
  const std::function<Result<>()> check_deadline_;
  CallOptions options_;
  const Time deadline_;
  const bool uses_nearest_copy_;
  // A key in `ranges_` is absent unless it is in `reads_`.
  std::map<std::string, v1::Record> reads_;
  std::vector<v1::Condition> ranges_;
  std::map<std::string, v1::Mutation> writes_;
  bool may_be_stale_ = false;
  // The first error.
  Result<> status_;
};

}  // namespace twinstore
