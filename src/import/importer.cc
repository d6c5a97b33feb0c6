#include "import/importer.h"

#include <ranges>

#include "client/busy_retry.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// Small enough that a counter transaction never waits long behind one batch.
constexpr size_t kMaxBatchRows = 500;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
// A row costs admission control two operations and a unit for each 2 KiB. A bulk load's batch stays below its
// kLargeCost, from which slow commits run one at a time in the whole cluster.
constexpr size_t kMaxBulkBatchCost = 500;
// A keyspace with fewer volumes gets several partitions for each.
constexpr size_t kMinPartitionCount = 32;
// The rows that wait for their batch to fill. With many volumes, this limit makes batches smaller.
constexpr size_t kMaxBufferBytes = size_t{64} << 20;
// Consecutive rows of one tag fill several batches of one partition. Those queue, so that the other
// partitions stay busy.
constexpr size_t kMaxBatchCount = 64;
// One row may be far larger than kMaxBatchBytes.
constexpr size_t kMaxQueuedBytes = kMaxBatchCount * kMaxBatchBytes;

size_t estimate_cost(size_t row_count, size_t key_bytes, size_t record_bytes) {
  // A row's condition repeats its key.
  constexpr size_t kRowOverheadBytes = 8;
  return 2 * row_count + (record_bytes + key_bytes + kRowOverheadBytes * row_count) / 2048;
}

void add_mutation(const v1::Record& record, v1::CommitRequest& request) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(record.key());
  if (record.has_value()) {
    *mutation.mutable_put() = record.value();
  } else {
    mutation.mutable_delete_();
  }
}

bool are_all_absent(const v1::GetResponse& stored) {
  return std::ranges::all_of(stored.records(),
                             [](const v1::Record& record) { return record.version() == 0; });
}

}  // namespace

bool is_same_value(const v1::Value& left, const v1::Value& right) {
  return left.kind_case() == right.kind_case() && left.text() == right.text() &&
         left.data() == right.data() && left.integer() == right.integer();
}

void ImportCounts::add_counts(const ImportCounts& other) {
  written_count += other.written_count;
  unchanged_count += other.unchanged_count;
  conflict_count += other.conflict_count;
  max_version = std::max(max_version, other.max_version);
}

Importer::Importer(BlockingClient& client, CallOptions options, std::string job_id, bool should_overwrite,
                   WaitObserver report_wait, ConflictHandler handle_conflict)
    : client_(client),
      options_(options),
      job_id_(std::move(job_id)),
      should_overwrite_(should_overwrite),
      report_wait_(std::move(report_wait)),
      handle_conflict_(std::move(handle_conflict)) {}

Result<std::span<Importer::Partition>> Importer::get_partitions(std::string_view keyspace) {
  if (const auto found = keyspace_partitions_.find(keyspace); found != keyspace_partitions_.end())
    return found->second;
  return client_.get_routes(options_).map([&](const v1::GetRoutesResponse& routes) {
    const auto route =
        std::ranges::find(routes.keyspaces(), keyspace, &v1::GetRoutesResponse::Keyspace::name);
    // If the keyspace does not exist, the first commit fails.
    const size_t volume_count = route == routes.keyspaces().end() ? 1 : std::max(route->owners_size(), 1);
    const bool is_bulk_load = bulk_keyspaces_.contains(keyspace);
    // Keys whose hashes are equal modulo a multiple of volume_count share a volume.
    const size_t partition_count =
        is_bulk_load ? volume_count : (kMinPartitionCount + volume_count - 1) / volume_count * volume_count;
    return std::span(
        keyspace_partitions_
            .try_emplace(std::string(keyspace), partition_count, Partition{.is_bulk_load = is_bulk_load})
            .first->second);
  });
}

Result<> Importer::add_row(uint64_t line_number, v1::Record record,
                           std::optional<uint64_t> expected_version) {
  const Result<std::span<Partition>> partitions = get_partitions(get_keyspace_name(record.key()));
  if (!partitions) return tl::unexpected(partitions.error());
  Partition& partition = (*partitions)[get_volume_index(record.key(), partitions->size())];
  const size_t size = record.ByteSizeLong();
  const size_t cost = estimate_cost(partition.rows.size() + 1, partition.key_bytes + record.key().size(),
                                    partition.byte_count + size);
  if (partition.byte_count + size > kMaxBatchBytes || (partition.is_bulk_load && cost > kMaxBulkBatchCost) ||
      partition.keys.contains(record.key())) {
    if (auto started = start_batch(partition); !started) return started;
  }
  partition.byte_count += size;
  partition.key_bytes += record.key().size();
  buffered_bytes_ += size;
  partition.keys.insert(record.key());
  partition.rows.push_back({line_number, std::move(record), expected_version});
  if (partition.rows.size() == kMaxBatchRows || partition.byte_count >= kMaxBatchBytes)
    return start_batch(partition);
  if (buffered_bytes_ < kMaxBufferBytes) return {};
  auto all_partitions = keyspace_partitions_ | std::views::values | std::views::join;
  return start_batch(*std::ranges::max_element(all_partitions, {}, &Partition::byte_count));
}

Result<> Importer::finish_import() {
  for (auto& [keyspace, partitions] : keyspace_partitions_) {
    for (Partition& partition : partitions) {
      if (auto started = start_batch(partition); !started) return started;
    }
  }
  while (!batches_.empty()) {
    if (auto finished = wait_for_oldest_batch(); !finished) return finished;
  }
  return {};
}

Result<> Importer::wait_for_oldest_batch() {
  while (batches_.front().result.wait_for(1s) != std::future_status::ready) {
    const std::scoped_lock lock(mutex_);
    if (!busy_message_.empty()) report_wait_("waiting: " + std::exchange(busy_message_, {}));
  }
  const Result<BatchResult> result = batches_.front().result.get();
  queued_bytes_ -= batches_.front().byte_count;
  batches_.pop_front();
  if (!result) return tl::unexpected(result.error());
  counts_.add_counts(result->counts);
  for (const auto& [row, stored_version] : result->conflicts) {
    if (Result<> handled = handle_conflict_(row, stored_version); !handled) return handled;
  }
  return {};
}

Result<> Importer::start_batch(Partition& partition) {
  if (partition.rows.empty()) return {};
  while (!batches_.empty() &&
         (batches_.size() >= kMaxBatchCount || queued_bytes_ + partition.byte_count > kMaxQueuedBytes ||
          batches_.front().result.wait_for(0s) == std::future_status::ready)) {
    if (auto finished = wait_for_oldest_batch(); !finished) return finished;
  }
  partition.last_batch = std::async(
      std::launch::async, [this, previous = partition.last_batch, is_bulk_load = partition.is_bulk_load,
                           rows = std::exchange(partition.rows, {})]() mutable {
        // A future keeps its function, so captures that stayed here would retain every earlier batch.
        const Batch awaited = std::move(previous);
        const std::vector<Row> batch_rows = std::move(rows);
        if (awaited.valid()) awaited.wait();
        return run_batch(batch_rows, is_bulk_load);
      });
  batches_.push_back({partition.last_batch, partition.byte_count});
  queued_bytes_ += partition.byte_count;
  partition.keys.clear();
  partition.key_bytes = 0;
  buffered_bytes_ -= std::exchange(partition.byte_count, 0);
  return {};
}

Result<Importer::BatchResult> Importer::run_batch(std::span<const Row> rows, bool is_bulk_load) {
  std::unique_lock lock(mutex_);
  if (!first_error_) {
    lock.unlock();
    Result<BatchResult> result = write_batch(rows, is_bulk_load);
    if (result) return result;
    lock.lock();
    if (!first_error_) first_error_ = result.error();
  }
  return tl::unexpected(*first_error_);
}

Result<Importer::BatchResult> Importer::write_batch(std::span<const Row> rows, bool is_bulk_load) {
  const auto should_retry = [this](const Error& refusal) {
    const std::scoped_lock lock(mutex_);
    busy_message_ = refusal.message;
    return !first_error_;
  };
  Result<BatchResult> result =
      retry_while_busy([&] { return commit_rows(rows, is_bulk_load); }, should_retry);
  if (result) return result;
  if (result.error().code != ErrorCode::kInvalidArgument || rows.size() == 1) {
    return make_error(result.error().code, "the batch from line {}: {}", rows.front().line_number,
                      result.error().message);
  }
  // The stored values may exceed the size of one Get; otherwise this finds the refused row.
  result = write_batch(rows.first(rows.size() / 2), is_bulk_load);
  if (!result) return result;
  return write_batch(rows.subspan(rows.size() / 2), is_bulk_load).map([&](BatchResult second_half) {
    result->counts.add_counts(second_half.counts);
    std::ranges::move(second_half.conflicts, std::back_inserter(result->conflicts));
    return std::move(*result);
  });
}

Result<v1::GetResponse> Importer::read_rows(std::span<const Row> rows) {
  v1::GetRequest request;
  size_t byte_count = 0;
  for (const Row& row : rows) {
    request.add_keys(row.record.key());
    byte_count += row.record.ByteSizeLong();
  }
  return read_window_.run_call(
      byte_count, [&] { return guard_().and_then([&] { return client_.get(request, options_); }); });
}

Importer::BatchResult Importer::plan_commit(std::span<const Row> rows, const v1::GetResponse& stored,
                                            std::span<const uint64_t> first_versions,
                                            v1::CommitRequest& request) const {
  BatchResult result;
  // Only written rows need a condition. One on a skipped row would let a busy record starve the batch.
  request.clear_conditions();
  for (size_t index = 0; index < rows.size(); ++index) {
    const Row& row = rows[index];
    const v1::Record& record = stored.records().at(static_cast<int>(index));
    const uint64_t version = record.version();
    if (is_same_value(record.value(), row.record.value())) {
      ++result.counts.unchanged_count;
    } else if ((version != 0 && !should_overwrite_) || version != row.expected_version.value_or(version) ||
               (!first_versions.empty() && version != first_versions[index])) {
      ++result.counts.conflict_count;
      if (handle_conflict_) result.conflicts.emplace_back(row, version);
    } else {
      ++result.counts.written_count;
      // Without it, a delayed commit of an interrupted import would replace later writes.
      v1::Condition& condition = *request.add_conditions();
      condition.set_key(record.key());
      condition.set_version(version);
      add_mutation(row.record, request);
    }
  }
  return result;
}

Result<Importer::BatchResult> Importer::commit_rows(std::span<const Row> rows, bool is_bulk_load) {
  BatchResult result;
  std::vector<uint64_t> first_versions;
  const auto plan_from_read = [&](const v1::GetResponse& stored, v1::CommitRequest& request) {
    is_inserting_ = are_all_absent(stored);
    result = plan_commit(rows, stored, first_versions, request);
    if (!handle_conflict_ || !first_versions.empty()) return;
    for (const v1::Record& record : stored.records()) first_versions.push_back(record.version());
  };
  const auto is_insertion = [](const Row& row) {
    return row.record.has_value() && row.expected_version.value_or(0) == 0;
  };
  v1::CommitRequest first_request;
  if (is_inserting_ && std::ranges::all_of(rows, is_insertion)) {
    v1::GetResponse absent;
    for (const Row& row : rows) absent.add_records()->set_key(row.record.key());
    result = plan_commit(rows, absent, {}, first_request);
  } else if (const Result<v1::GetResponse> stored = read_rows(rows)) {
    plan_from_read(*stored, first_request);
  } else {
    return tl::unexpected(stored.error());
  }
  if (result.counts.written_count == 0) return result;
  first_request.set_transaction_id(job_id_ + client_.generate_transaction_id());
  // The batch's own volume then holds its outcome.
  first_request.set_outcome_key(rows.front().record.key());
  first_request.set_is_bulk_load(is_bulk_load);
  const auto commit_batch = [&]() -> Result<v1::CommitResponse> {
    Result<v1::CommitResponse> response =
        guard_().and_then([&] { return client_.commit(first_request, options_); });
    if (!response || response->outcome() == v1::OUTCOME_COMMITTED) return response;
    Transaction transaction;
    transaction.id = job_id_ + client_.generate_transaction_id();
    transaction.outcome_key = first_request.outcome_key();
    for (const Row& row : rows) transaction.keys.push_back(row.record.key());
    transaction.build_mutations = [&](const v1::GetResponse& stored, v1::CommitRequest& request) -> Result<> {
      return guard_().map([&] { plan_from_read(stored, request); });
    };
    return client_.run_transaction(std::move(transaction), options_);
  };
  return write_window_.run_call(first_request.ByteSizeLong(), commit_batch)
      .map([&](const v1::CommitResponse& response) {
        if (result.counts.written_count > 0) result.counts.max_version = response.version();
        return std::move(result);
      });
}

}  // namespace twinstore
