#include <future>
#include <mutex>
#include <thread>

#include "client/backup.h"
#include "common/files.h"
#include "common/key_range.h"
#include "common/restore_history.h"
#include "common/token.h"

namespace twinstore {
namespace {

// A chunk ends with the first page that reaches either limit.
constexpr size_t kChunkBytes = size_t{16} << 20;
constexpr int kChunkRecordCount = 100'000;
// A run fails once it has lost this many snapshots.
constexpr int kMaxSnapshotCount = 5;

// Scans the unfinished partitions of `manifest` in parallel, and rewrites it after each chunk.
class BackupWriter {
 public:
  BackupWriter(const ClientFactory& create_client, CallOptions options, const BackupDirectory& directory,
               wire::BackupManifest& manifest, const BackupObserver& observer)
      : create_client_(create_client),
        options_(options),
        directory_(directory),
        observer_(observer),
        manifest_(manifest) {}

  Result<> write_remaining_chunks() {
    const wire::BackupManifest initial = manifest_;
    std::vector<std::thread> threads;
    for (int index = 0; index < initial.partitions_size(); ++index) {
      if (initial.partitions(index).page_token().empty()) continue;
      threads.emplace_back([&, index] {
        Result<> written = write_partition(initial, index);
        const std::scoped_lock lock(mutex_);
        if (status_) status_ = std::move(written);
      });
    }
    for (std::thread& thread : threads) thread.join();
    return status_;
  }

 private:
  // Writes each chunk while the next is being scanned.
  Result<> write_partition(const wire::BackupManifest& initial, int partition) {
    const auto client = create_client_();
    if (!client) return tl::unexpected(client.error());
    CallOptions options = options_;
    options.node_affinity = partition;
    v1::ScanRequest request;
    request.set_outcome_keyspace(initial.partitions(partition).outcome_keyspace());
    if (request.outcome_keyspace().empty()) request = initial.scan();
    request.set_page_token(initial.partitions(partition).page_token());
    std::future<Result<>> write;
    const auto wait_for_write = [&] { return write.valid() ? write.get() : Result<>(); };
    for (uint64_t index = initial.partitions(partition).chunk_count();
         !request.page_token().empty() && !has_failed(); ++index) {
      Result<wire::BackupChunk> chunk = scan_chunk(**client, options, request);
      if (!chunk) return tl::unexpected(chunk.error());
      chunk->set_backup_id(initial.backup_id());
      chunk->set_partition(partition);
      chunk->set_index(index);
      if (Result<> written = wait_for_write(); !written) return written;
      write = std::async(std::launch::async, [this, chunk = std::move(*chunk), token = request.page_token()] {
        return directory_.write_chunk(chunk).and_then([&] { return record_chunk(chunk, token); });
      });
    }
    return wait_for_write();
  }

  // Advances the page token of `request`.
  Result<wire::BackupChunk> scan_chunk(BlockingClient& client, CallOptions options,
                                       v1::ScanRequest& request) {
    wire::BackupChunk chunk;
    size_t byte_count = 0;
    while (!request.page_token().empty() && byte_count < kChunkBytes &&
           chunk.records_size() < kChunkRecordCount) {
      Result<v1::ScanResponse> page = client.scan_bulk_page(request, options, [&] {
        const std::scoped_lock lock(mutex_);
        observer_.report_progress(
            fmt::format("the cluster is busy; waiting after {} records", manifest_.record_count()));
      });
      if (!page) return tl::unexpected(page.error());
      request.set_page_token(page->next_page_token());
      byte_count += page->ByteSizeLong();
      for (v1::Record& record : *page->mutable_records()) *chunk.add_records() = std::move(record);
    }
    return chunk;
  }

  // `chunk` has been written, so its size is cached.
  Result<> record_chunk(const wire::BackupChunk& chunk, const std::string& next_page_token) {
    std::unique_lock lock(mutex_);
    wire::BackupManifest::Partition& partition =
        *manifest_.mutable_partitions(static_cast<int>(chunk.partition()));
    partition.set_chunk_count(chunk.index() + 1);
    partition.set_page_token(next_page_token);
    manifest_.set_chunk_count(manifest_.chunk_count() + 1);
    if (partition.outcome_keyspace().empty()) {
      manifest_.set_record_count(manifest_.record_count() + chunk.records_size());
    } else {
      manifest_.set_outcome_count(manifest_.outcome_count() + chunk.records_size());
    }
    manifest_.set_byte_count(manifest_.byte_count() + chunk.GetCachedSize());
    manifest_.set_is_complete(std::ranges::all_of(
        manifest_.partitions(), [](const auto& other) { return other.page_token().empty(); }));
    observer_.report_progress(
        fmt::format("saved {} records, {} MB", manifest_.record_count(), manifest_.byte_count() / 1'000'000));
    // The thread that is writing the manifest also writes these changes, so no partition waits for its syncs.
    if (std::exchange(is_writing_manifest_, true)) return {};
    for (uint64_t saved_chunk_count = 0; saved_chunk_count != manifest_.chunk_count();) {
      const wire::BackupManifest manifest = manifest_;
      lock.unlock();
      if (Result<> written = directory_.write_manifest(manifest); !written) return written;
      lock.lock();
      saved_chunk_count = manifest.chunk_count();
    }
    is_writing_manifest_ = false;
    return {};
  }

  bool has_failed() {
    const std::scoped_lock lock(mutex_);
    return !status_;
  }

  const ClientFactory& create_client_;
  const CallOptions options_;
  const BackupDirectory& directory_;
  // Guards the members below.
  std::mutex mutex_;
  const BackupObserver& observer_;
  wire::BackupManifest& manifest_;
  bool is_writing_manifest_ = false;
  // The first failure of any partition.
  Result<> status_;
};

// Opens the snapshots of a new backup: that of the records, and then one of each keyspace's outcomes.
Result<> add_partitions(BlockingClient& client, CallOptions options, const v1::ScanRequest& range,
                        wire::BackupManifest& manifest, const BackupObserver& observer) {
  const auto open_snapshot = [&](const v1::ScanRequest& request) {
    return client
        .scan_bulk_page(request, options,
                        [&] { observer.report_progress("the cluster is busy; waiting to start"); })
        .map([&](const v1::ScanResponse& response) {
          for (const std::string& token : response.partition_tokens()) {
            wire::BackupManifest::Partition& partition = *manifest.add_partitions();
            partition.set_page_token(token);
            partition.set_outcome_keyspace(request.outcome_keyspace());
          }
          return response.snapshot_version();
        });
  };
  const Result<uint64_t> version = open_snapshot(range);
  if (!version) return tl::unexpected(version.error());
  // No volume holds keys of the range.
  manifest.set_is_complete(manifest.partitions().empty());
  manifest.set_snapshot_micros(
      manifest.is_complete() ? std::chrono::system_clock::now().time_since_epoch() / 1us : *version);
  // The keyspaces are listed after the records' snapshot, so they include all of its keyspaces.
  const auto volume_counts = client.get_volume_counts(options);
  if (!volume_counts) return tl::unexpected(volume_counts.error());
  for (const auto& [name, volume_count] : *volume_counts) {
    wire::BackupManifest::Keyspace& keyspace = *manifest.add_keyspaces();
    keyspace.set_name(name);
    keyspace.set_volume_count(volume_count);
    if (manifest.is_complete() || !KeyRange::from_bounds(range).overlaps_keyspace(keyspace.name())) continue;
    v1::ScanRequest request;
    request.set_outcome_keyspace(keyspace.name());
    request.set_partition_count(1);
    if (const Result<uint64_t> opened = open_snapshot(request); !opened)
      return tl::unexpected(opened.error());
  }
  return client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options)
      .and_then([&](const v1::ListRestoresResponse& list) {
        *manifest.mutable_restores() = list.restores();
        manifest.set_creation_micros(list.creation_micros());
        return check_outcomes_match_records(list.restores(), KeyRange::from_bounds(range),
                                            manifest.snapshot_micros());
      });
}

wire::BackupManifest make_manifest(const v1::GetRoutesResponse& routes, const v1::ScanRequest& range) {
  wire::BackupManifest manifest;
  manifest.set_backup_id(generate_random_hex(16));
  manifest.set_has_outcomes(true);
  manifest.set_cluster_id(routes.cluster_id());
  *manifest.mutable_scan() = range;
  manifest.mutable_scan()->clear_partition_count();
  return manifest;
}

// Fails unless `previous` has no chunk, or is an interrupted run of the backup that `manifest` describes.
Result<> check_resumable(const BackupDirectory& directory, const wire::BackupManifest& previous,
                         const wire::BackupManifest& manifest) {
  const auto get_source = [](const wire::BackupManifest& backup) {
    return std::tie(backup.cluster_id(), backup.scan().prefix(), backup.scan().start_key(),
                    backup.scan().end_key());
  };
  if (previous.chunk_count() == 0 ||
      (!previous.is_complete() && get_source(previous) == get_source(manifest)))
    return {};
  return make_error(
      ErrorCode::kAlreadyExists, "{} holds {}; choose another directory", directory.get_path().string(),
      previous.is_complete() ? "a complete backup" : "part of a backup of another cluster or key range");
}

// Whether `path` holds nothing but, perhaps, the temporary file of its first manifest.
bool is_unused_directory(const std::filesystem::path& path) {
  std::error_code error;
  return std::ranges::all_of(std::filesystem::directory_iterator(path, error), [](const auto& entry) {
    return entry.path().filename() == "manifest.tmp" || entry.path().filename() == "lost+found";
  });
}

}  // namespace

Result<wire::BackupManifest> create_backup(const ClientFactory& create_client, CallOptions options,
                                           const BackupDirectory& directory, const v1::ScanRequest& range,
                                           const BackupObserver& observer) {
  const auto client = create_client();
  if (!client) return tl::unexpected(client.error());
  const auto routes = (*client)->get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  const Result<> created = create_private_directory(directory.get_path());
  if (!created && created.error().code != ErrorCode::kAlreadyExists) return tl::unexpected(created.error());
  const auto lock = lock_directory(directory.get_path());
  if (!lock) return tl::unexpected(lock.error());

  wire::BackupManifest manifest = make_manifest(*routes, range);
  Result<wire::BackupManifest> previous = directory.read_manifest();
  if (!previous && previous.error().code != ErrorCode::kNotFound) return previous;
  if (!previous && !is_unused_directory(directory.get_path())) {
    return make_error(ErrorCode::kAlreadyExists, "{} is not empty and holds no backup",
                      directory.get_path().string());
  }
  // Another user's directory, or one on a file system without modes, stays as it is. The files are private
  // too.
  std::error_code mode_error;
  if (!previous)
    std::filesystem::permissions(directory.get_path(), std::filesystem::perms::owner_all, mode_error);
  if (previous) {
    if (Result<> valid = check_resumable(directory, *previous, manifest); !valid)
      return tl::unexpected(valid.error());
  }
  if (previous && previous->chunk_count() > 0) {
    observer.report_notice(fmt::format("resuming after {} records", previous->record_count()));
    const Result<> resumed =
        BackupWriter(create_client, options, directory, *previous, observer).write_remaining_chunks();
    if (resumed) return previous;
    if (resumed.error().code != ErrorCode::kAborted) return tl::unexpected(resumed.error());
    observer.report_notice(
        "the snapshot of the interrupted backup has expired; starting again with a new one");
  }
  for (int snapshot_count = 1;; ++snapshot_count) {
    if (Result<> written = directory.write_manifest(manifest); !written)
      return tl::unexpected(written.error());
    directory.remove_chunks();
    const Result<> saved = add_partitions(**client, options, range, manifest, observer).and_then([&] {
      if (manifest.is_complete()) return directory.write_manifest(manifest);
      return BackupWriter(create_client, options, directory, manifest, observer).write_remaining_chunks();
    });
    if (saved || saved.error().code != ErrorCode::kAborted || snapshot_count == kMaxSnapshotCount)
      return saved.map([&] { return manifest; });
    observer.report_notice("the cluster has lost the backup's snapshot; starting again with a new one");
    manifest = make_manifest(*routes, range);
  }
}

Result<wire::BackupManifest> verify_backup(const BackupDirectory& directory, const BackupObserver& observer) {
  Result<wire::BackupManifest> manifest = directory.read_manifest();
  if (!manifest) return manifest;
  uint64_t record_count = 0;
  const auto count_record = [&](const v1::Record&) {
    if (++record_count % kProgressRecordCount == 0)
      observer.report_progress(
          fmt::format("verified {} of {} records", record_count, manifest->record_count()));
    return Result<>();
  };
  Result<> verified = directory.read_records(*manifest, count_record);
  for (const wire::BackupManifest::Keyspace& keyspace : manifest->keyspaces()) {
    if (verified)
      verified = directory.read_outcomes(*manifest, keyspace.name(), [](v1::Record&) { return Result<>(); });
  }
  return verified.map([&] { return *manifest; });
}

}  // namespace twinstore
