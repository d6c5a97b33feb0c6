#pragma once

#include <atomic>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <unordered_set>
#include <vector>

#include "client/blocking_client.h"
#include "import/call_guard.h"
#include "import/record_row.h"
#include "import/transfer_window.h"

namespace twinstore {

bool is_same_value(const v1::Value& left, const v1::Value& right);

struct ImportCounts {
  uint64_t written_count = 0;
  // Rows whose record already had the same value.
  uint64_t unchanged_count = 0;
  // Rows skipped because their record has another value, or not the expected version.
  uint64_t conflict_count = 0;
  // Of the transactions that wrote rows.
  uint64_t max_version = 0;

  void add_counts(const ImportCounts& other);
};

// Writes rows in parallel batches. Each batch is one transaction that compares its rows with the stored
// records, so importing the same rows again writes nothing. Rows with the same key are handled in order.
class Importer {
 public:
  // Receives a progress message. It runs on the thread that adds rows.
  using WaitObserver = std::function<void(const std::string&)>;
  // Receives a skipped row, and the version of its record. It runs on the thread that adds rows.
  using ConflictHandler = std::function<Result<>(const RecordRow& row, uint64_t stored_version)>;

  // `options.timeout` limits how long one batch may fail for reasons other than a busy cluster. While batches
  // wait for a busy cluster, `report_wait` is called once a second. The first batch that fails, as on a full
  // disk, stops the others. Every transaction id starts with `job_id`. With `handle_conflict`, a row whose
  // record changes between its read and its commit is skipped; without, its batch is read again.
  Importer(BlockingClient& client, CallOptions options, std::string job_id, bool should_overwrite,
           WaitObserver report_wait, ConflictHandler handle_conflict = nullptr);

  // Sends the rows of `keyspace` as a bulk load, one batch per volume at a time, so that sorted rows arrive
  // in order. Call it before the keyspace's first row.
  void enable_bulk_load(std::string keyspace) { bulk_keyspaces_.insert(std::move(keyspace)); }
  // An error of `guard` fails the import, and discards the batches that wait. Call it before the first row.
  void set_call_guard(CallGuard guard) { guard_ = std::move(guard); }
  // A record without a value deletes its key. Blocks while the unfinished batches are too many or too large.
  Result<> add_row(uint64_t line_number, v1::Record record,
                   std::optional<uint64_t> expected_version = std::nullopt);
  // Counts a row as unchanged.
  void skip_row() { ++counts_.unchanged_count; }
  // Writes the remaining rows and waits for all batches.
  Result<> finish_import();
  // Of the batches that have been waited for.
  [[nodiscard]] const ImportCounts& get_counts() const { return counts_; }

 private:
  using Row = RecordRow;
  struct BatchResult {
    ImportCounts counts;
    // Each skipped row, and the version of its record.
    std::vector<std::pair<Row, uint64_t>> conflicts;
  };
  using Batch = std::shared_future<Result<BatchResult>>;
  struct QueuedBatch {
    Batch result;
    size_t byte_count = 0;
  };
  // A share of one volume's keys, so that a batch is one log entry and goes straight to the owner.
  struct Partition {
    std::vector<Row> rows;
    std::unordered_set<std::string> keys;
    size_t byte_count = 0;
    size_t key_bytes = 0;
    bool is_bulk_load = false;
    // The next batch waits for this one.
    Batch last_batch;
  };

  // Creates the partitions when `keyspace` first occurs.
  Result<std::span<Partition>> get_partitions(std::string_view keyspace);
  Result<> wait_for_oldest_batch();
  Result<> start_batch(Partition& partition);
  // Returns the first error of any batch, and then writes nothing.
  [[nodiscard]] Result<BatchResult> run_batch(std::span<const Row> rows, bool is_bulk_load);
  [[nodiscard]] Result<BatchResult> write_batch(std::span<const Row> rows, bool is_bulk_load);
  [[nodiscard]] Result<BatchResult> commit_rows(std::span<const Row> rows, bool is_bulk_load);
  [[nodiscard]] Result<v1::GetResponse> read_rows(std::span<const Row> rows);
  // Sets the conditions and mutations of `request` for the rows that must be written. A row is skipped unless
  // its record still has its entry of `first_versions`, which may be empty.
  BatchResult plan_commit(std::span<const Row> rows, const v1::GetResponse& stored,
                          std::span<const uint64_t> first_versions, v1::CommitRequest& request) const;

  BlockingClient& client_;
  CallOptions options_;
  std::string job_id_;
  bool should_overwrite_;
  WaitObserver report_wait_;
  ConflictHandler handle_conflict_;
  CallGuard guard_ = allow_call;
  ImportCounts counts_;
  std::set<std::string, std::less<>> bulk_keyspaces_;
  // Of the rows that wait for their batch to fill.
  size_t buffered_bytes_ = 0;
  // Of `batches_`.
  size_t queued_bytes_ = 0;
  // Guards `first_error_` and `busy_message_`.
  std::mutex mutex_;
  std::optional<Error> first_error_;
  // The latest busy refusal that has not been reported.
  std::string busy_message_;
  // None of the last batch's keys existed, so the next batch is not read first.
  std::atomic<bool> is_inserting_ = false;
  // The two directions of a link may have different rates, and a rerun uses only one at first.
  TransferWindow read_window_{options_.timeout};
  TransferWindow write_window_{options_.timeout};
  // Last, because destroying them waits for the unfinished batches.
  std::map<std::string, std::vector<Partition>, std::less<>> keyspace_partitions_;
  std::deque<QueuedBatch> batches_;
};

}  // namespace twinstore
