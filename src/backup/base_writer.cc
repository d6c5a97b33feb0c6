#include "backup/base_writer.h"

#include <atomic>
#include <bit>
#include <future>
#include <map>

#include "backup/partition_reader.h"
#include "backup/task_dispatcher.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "import/importer.h"

namespace twinstore {
namespace {

constexpr int kMaxChunkRecordCount = 100'000;
// Bounds what an interruption makes a partition scan again.
constexpr uint64_t kMaxOmittedChunkBytes = uint64_t{1} << 30;
// A later base may share a value of this size.
constexpr size_t kMinLargeBytes = size_t{8} << 10;

// The request for the first page of `partition`. It has a page token only in a snapshot backup.
v1::ScanRequest make_partition_scan(const RepositoryBase::Partition& partition, const BaseSource& source) {
  v1::ScanRequest request;
  if (partition.has_outcomes()) {
    request.set_outcome_keyspace(partition.keyspace());
  } else {
    request = source.range;
  }
  request.set_page_token(partition.page_token());
  request.set_limit(kBulkPageRecordCount);
  request.set_allow_stale_pages(true);
  return request;
}

class PartitionWriter {
 public:
  PartitionWriter(const Repository& repository, const RepositoryBase& base, int partition,
                  BlockingClient& client, const BaseSource& source, const std::stop_token& stop)
      : repository_(repository),
        base_(base),
        partition_index_(partition),
        partition_(base.partitions(partition)),
        client_(client),
        source_(source),
        stop_(stop),
        request_(make_partition_scan(partition_, source)) {
    if (partition_.has_shared_partition())
      shared_values_.emplace(repository, base, partition_.shared_partition());
  }

  // Returns the last chunk without its records. Each chunk is written while the next is scanned.
  Result<wire::BaseChunk> write_chunks() {
    Result<> progress = read_progress();
    std::future<Result<>> write;
    const auto wait_for_write = [&] { return write.valid() ? write.get() : Result<>(); };
    while (progress && !summary_.is_last()) {
      Result<wire::BaseChunk> chunk = scan_chunk();
      progress =
          chunk ? wait_for_write().and_then([this] { return check_stop(); }) : tl::unexpected(chunk.error());
      if (!progress) break;
      write = std::async(std::launch::async, [this, index = chunk_count_++, chunk = std::move(*chunk)] {
        return repository_.create_chunk(base_, partition_index_, index, chunk).map([&] {
          source_.on_chunk_written(partition_index_, chunk.total_record_count());
        });
      });
    }
    return progress.and_then(wait_for_write).map([&] { return summary_; });
  }

  [[nodiscard]] uint64_t get_chunk_count() const { return chunk_count_; }

 private:
  [[nodiscard]] bool has_fixed_snapshot() const { return !partition_.page_token().empty(); }

  [[nodiscard]] Result<> check_stop() const {
    if (stop_.stop_requested()) return make_error(ErrorCode::kAborted, "the base was stopped");
    return {};
  }

  Result<> read_progress() {
    const Result<uint64_t> count = repository_.count_chunks(base_, partition_index_);
    if (!count || *count == 0) return count.map([](uint64_t) {});
    chunk_count_ = *count;
    return repository_.read_chunk(base_, partition_index_, *count - 1).map([&](wire::BaseChunk last) {
      if (!last.records().empty()) last_key_ = last.records().rbegin()->key();
      last.clear_records();
      last.clear_previous_key();
      summary_ = last;
      request_.set_page_token(last.next_page_token());
    });
  }

  Result<v1::ScanResponse> scan_page() {
    CallOptions options = source_.options;
    options.node_affinity = partition_index_;
    if (Result<> running = check_stop(); !running) return tl::unexpected(running.error());
    source_.on_page_request();
    return client_.scan_page(request_, options, [this](const Error&) {
      source_.on_busy();
      return !stop_.stop_requested();
    });
  }

  Result<> open_snapshot() {
    const std::string keyspace_prefix = partition_.keyspace() + '/';
    if (partition_.has_outcomes()) {
      if (!last_key_.empty()) request_.set_start_key(unqualify_outcome_key(last_key_));
    } else {
      const std::string& prefix = source_.range.prefix();
      request_.set_prefix(prefix.starts_with(keyspace_prefix) ? prefix : keyspace_prefix);
      request_.set_start_key(last_key_);
    }
    request_.set_partition_count(partition_.count());
    const Result<v1::ScanResponse> response = scan_page();
    if (!response) return tl::unexpected(response.error());
    if (std::cmp_not_equal(response->partition_tokens_size(), partition_.count()) ||
        partition_.index() >= partition_.count()) {
      return make_error(ErrorCode::kFailedPrecondition, "keyspace {} has {} partitions; the base has {}",
                        partition_.keyspace(), response->partition_tokens_size(), partition_.count());
    }
    request_.clear_partition_count();
    request_.set_page_token(response->partition_tokens(static_cast<int>(partition_.index())));
    summary_.set_max_snapshot_version(
        std::max(summary_.max_snapshot_version(), response->snapshot_version()));
    // A chunk must hold no write that the cluster can discard without expiring the saved token. The wait
    // precedes the reads, because a snapshot that is still readable is in the same history as that token.
    source_.wait_until_saved(response->snapshot_version(), stop_);
    return {};
  }

  // Removes a large value that the shared partition has too. Returns the bytes that this saves.
  Result<size_t> omit_shared_value(v1::Record& record) {
    const size_t size = record.value().data().size() + record.value().text().size();
    if (size < kMinLargeBytes || partition_.has_outcomes()) return 0;
    const Result<v1::Record*> shared = shared_values_ ? shared_values_->seek_record(record.key()) : nullptr;
    // Its failure must not count as damage to this partition's own chunks, which abandons the base.
    if (!shared && !is_object_damage(shared.error())) return tl::unexpected(shared.error());
    if (!shared) {
      shared_values_.reset();
      summary_.set_has_shared_damage(true);
    }
    if (!shared || *shared == nullptr || (*shared)->key() != record.key() ||
        !is_same_value((*shared)->value(), record.value())) {
      summary_.set_total_large_byte_count(summary_.total_large_byte_count() + size);
      return 0;
    }
    record.clear_value();
    summary_.set_total_omitted_byte_count(summary_.total_omitted_byte_count() + size);
    return size;
  }

  void add_to_section(const v1::Record& record) {
    auto& sections = *summary_.mutable_sections();
    if (sections.empty() || !record.key().starts_with(sections.rbegin()->start_key())) {
      wire::PartitionSection& added = *sections.Add();
      added.set_start_key(std::string(get_keyspace_name(record.key())) + '/');
      added.set_first_chunk(chunk_count_);
    }
    wire::PartitionSection& section = *sections.rbegin();
    section.set_record_count(section.record_count() + 1);
    section.set_byte_count(section.byte_count() + record.ByteSizeLong());
  }

  Result<wire::BaseChunk> scan_chunk() {
    wire::BaseChunk chunk;
    chunk.set_previous_key(last_key_);
    size_t byte_count = 0;
    const uint64_t max_omitted_bytes = summary_.total_omitted_byte_count() + kMaxOmittedChunkBytes;
    while (!summary_.is_last() && byte_count < kTargetObjectBytes &&
           summary_.total_omitted_byte_count() < max_omitted_bytes &&
           chunk.records_size() < kMaxChunkRecordCount) {
      Result<v1::ScanResponse> page =
          (request_.page_token().empty() ? open_snapshot() : Result<>()).and_then([&] {
            return scan_page();
          });
      if (!page && page.error().code == ErrorCode::kAborted && !stop_.stop_requested() &&
          !has_fixed_snapshot()) {
        request_.clear_page_token();
        continue;
      }
      if (!page) return tl::unexpected(page.error());
      request_.set_page_token(page->next_page_token());
      summary_.set_is_last(page->next_page_token().empty());
      byte_count += page->ByteSizeLong();
      for (v1::Record& record : *page->mutable_records()) {
        if (partition_.has_outcomes())
          record.set_key(qualify_outcome_key(partition_.keyspace(), record.key()));
        // A new snapshot starts at the last key.
        if (record.key() == last_key_) continue;
        last_key_ = record.key();
        const Result<size_t> omitted_bytes = omit_shared_value(record);
        if (!omitted_bytes) return tl::unexpected(omitted_bytes.error());
        byte_count -= *omitted_bytes;
        if (partition_.keyspace().empty()) add_to_section(record);
        *chunk.add_records() = std::move(record);
      }
    }
    summary_.set_total_record_count(summary_.total_record_count() + chunk.records_size());
    summary_.set_total_byte_count(summary_.total_byte_count() + byte_count);
    if (has_fixed_snapshot()) summary_.set_next_page_token(request_.page_token());
    chunk.MergeFrom(summary_);
    return chunk;
  }

  const Repository& repository_;
  const RepositoryBase& base_;
  const int partition_index_;
  const RepositoryBase::Partition& partition_;
  BlockingClient& client_;
  const BaseSource& source_;
  const std::stop_token& stop_;
  v1::ScanRequest request_;
  // The latest chunk without its records.
  wire::BaseChunk summary_;
  std::string last_key_;
  std::optional<PartitionReader> shared_values_;
  uint64_t chunk_count_ = 0;
};

// The caller reads the result from the store, and writes whatever is missing there.
void delegate_partition(const RepositoryBase& base, int index, BlockingClient& client,
                        const BaseSource& source, const std::stop_token& stop) {
  wire::Task task;
  *task.mutable_base()->mutable_base() = isolate_partition(base, index);
  task.mutable_base()->set_partition(index);
  *task.mutable_base()->mutable_range() = source.range;
  v1::ScanRequest renewal = make_partition_scan(base.partitions(index), source);
  renewal.set_renew_snapshot(true);
  const auto renew_snapshot = [&] {
    if (renewal.page_token().empty()) return;
    // If the snapshot is lost, the next page reports it.
    std::ignore = client.scan_page(renewal, {source.options.priority}, [](const Error&) { return false; });
  };
  const TaskDispatcher::Callbacks callbacks{
      .report_progress = std::bind_front(source.on_chunk_written, index),
      .wait_until_saved = source.wait_until_saved,
      .renew_snapshot = renew_snapshot};
  std::ignore = source.nodes->try_run_task(task, {}, callbacks, stop);
}

}  // namespace

Result<RepositoryBase> plan_base(const std::string& prefix,
                                 const std::map<std::string, uint32_t>& volume_counts,
                                 const std::string& feed_token, uint32_t partition_count) {
  const Result<wire::ChangePosition> position = parse_change_token(feed_token);
  if (!position) return tl::unexpected(position.error());
  RepositoryBase base;
  base.set_is_history_checked(true);
  int64_t total_volume_count = 0;
  for (const auto& [keyspace, volume_count] : volume_counts) {
    if (!KeyRange::from_prefix(prefix).overlaps_keyspace(keyspace)) continue;
    total_volume_count += volume_count;
    const uint32_t count = find_key_tag(prefix) ? 1 : std::min(partition_count, volume_count);
    for (uint32_t index = 0; index <= count; ++index) {
      RepositoryBase::Partition& partition = *base.add_partitions();
      partition.set_keyspace(keyspace);
      partition.set_has_outcomes(index == count);
      partition.set_volume_count(volume_count);
      partition.set_index(index % count);
      partition.set_count(partition.has_outcomes() ? 1 : count);
    }
  }
  if (total_volume_count >= position->indexes_size()) return base;
  return make_error(ErrorCode::kUnavailable,
                    "the change feed has {} volumes, but the node that listed the keyspaces knows only {}",
                    position->indexes_size(), total_volume_count);
}

Result<Timestamp> read_max_snapshot_version(const Repository& repository, const RepositoryBase& base) {
  Timestamp version = base.version();
  for (int partition = 0; base.version() == 0 && partition < base.partitions_size(); ++partition) {
    // Damage to a shared partition does not abandon the base, so it must not hide the version.
    if (base.partitions(partition).has_origin()) continue;
    const Result<uint64_t> count = repository.count_chunks(base, partition);
    if (!count) return tl::unexpected(count.error());
    if (*count == 0) continue;
    const Result<wire::BaseChunk> chunk = repository.read_chunk(base, partition, *count - 1);
    if (!chunk) return tl::unexpected(chunk.error());
    version = std::max(version, chunk->max_snapshot_version());
  }
  return version;
}

uint32_t choose_partition_count(const TaskDispatcher* nodes) {
  // A power of two divides the usual volume counts. A volume allows few more snapshots than the maximum.
  return std::clamp<uint32_t>(std::bit_ceil(nodes == nullptr ? 0 : nodes->get_node_count()), 8, 64);
}

Result<std::pair<RepositoryBase::Partition, Timestamp>> write_partition(const Repository& repository,
                                                                        const RepositoryBase& base, int index,
                                                                        BlockingClient& client,
                                                                        const BaseSource& source,
                                                                        const std::stop_token& stop) {
  std::optional<PartitionWriter> writer;
  Result<wire::BaseChunk> summary;
  // Another follower, or a node that has stopped answering, writes chunks for a while. Each chunk continues
  // the stored one before it.
  for (uint64_t refused_count = 0;; refused_count = writer->get_chunk_count()) {
    summary = writer.emplace(repository, base, index, client, source, stop).write_chunks();
    if (summary || summary.error().code != ErrorCode::kAlreadyExists) break;
    if (writer->get_chunk_count() > refused_count) continue;
    return make_error(
        ErrorCode::kUnavailable, "the store refuses {}/{}{:08} because it exists, but does not return it",
        repository.get_location(), get_chunk_prefix(base, index), writer->get_chunk_count() - 1);
  }
  return summary.map([&](const wire::BaseChunk& last) {
    RepositoryBase::Partition partition = base.partitions(index);
    partition.set_chunk_count(writer->get_chunk_count());
    partition.set_record_count(last.total_record_count());
    partition.set_byte_count(last.total_byte_count());
    partition.set_large_byte_count(last.total_large_byte_count());
    partition.set_omitted_byte_count(last.total_omitted_byte_count());
    partition.set_has_shared_damage(last.has_shared_damage());
    uint64_t section_record_count = 0;
    for (const wire::PartitionSection& section : last.sections())
      section_record_count += section.record_count();
    if (section_record_count == last.total_record_count()) *partition.mutable_sections() = last.sections();
    return std::pair(std::move(partition), Timestamp{last.max_snapshot_version()});
  });
}

Result<RepositoryBase> write_base(const Repository& repository, RepositoryBase base, const BaseSource& source,
                                  const std::stop_token& stop) {
  const RepositoryBase plan = base;
  std::atomic<int> next_partition = 0;
  std::mutex mutex;
  // The first failure of any partition.
  Result<> status;
  std::stop_source partitions_stop;
  const std::stop_token partitions_token = partitions_stop.get_token();
  const std::stop_callback forward_stop(stop, [&] { partitions_stop.request_stop(); });
  // Each keyspace has a partition of outcomes, and each client has a thread and several descriptors.
  const auto outcome_client = source.create_client();
  if (!outcome_client) return tl::unexpected(outcome_client.error());
  const auto write_partitions = [&]() -> Result<> {
    Result<std::unique_ptr<BlockingClient>> record_client;
    for (int index = next_partition++; index < plan.partitions_size(); index = next_partition++) {
      if (plan.partitions(index).has_origin()) continue;
      const bool has_outcomes = plan.partitions(index).has_outcomes();
      if (!has_outcomes && *record_client == nullptr) record_client = source.create_client();
      const auto& client = has_outcomes ? outcome_client : record_client;
      if (!client) return tl::unexpected(client.error());
      if (source.nodes != nullptr) delegate_partition(plan, index, **client, source, partitions_token);
      const auto written = write_partition(repository, plan, index, **client, source, partitions_token);
      if (!written) return tl::unexpected(written.error());
      const auto& [partition, version] = *written;
      const std::scoped_lock lock(mutex);
      *base.mutable_partitions(index) = partition;
      base.set_version(std::max(base.version(), version));
      if (!partition.has_outcomes()) base.set_record_count(base.record_count() + partition.record_count());
    }
    return {};
  };
  const auto run_thread = [&] {
    Result<> written = write_partitions();
    const std::scoped_lock lock(mutex);
    if (written || !status) return;
    status = std::move(written);
    // A failed partition does not renew its snapshot, so the others' progress would soon be useless.
    if (!plan.partitions().empty() && !plan.partitions(0).page_token().empty())
      partitions_stop.request_stop();
  };
  std::vector<std::future<void>> threads(source.thread_count);
  for (auto& thread : threads) thread = std::async(std::launch::async, run_thread);
  for (auto& thread : threads) thread.get();
  return status.map([&] { return base; });
}

}  // namespace twinstore
