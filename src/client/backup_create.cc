#include <future>
#include <map>

#include "client/backup.h"
#include "common/files.h"
#include "common/token.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

// A chunk ends with the first page that reaches either limit.
constexpr size_t kChunkBytes = size_t{16} << 20;
constexpr int kChunkRecordCount = 100'000;

// Collects pages into chunks, and writes each chunk and then the manifest while the next is being scanned.
class ChunkWriter {
 public:
  ChunkWriter(const BackupDirectory& directory, wire::BackupManifest& manifest)
      : directory_(directory), manifest_(manifest) {}

  Result<> add_page(v1::ScanResponse& page) {
    byte_count_ += page.ByteSizeLong();
    for (v1::Record& record : *page.mutable_records()) *chunk_.add_records() = std::move(record);
    const bool is_last = page.next_page_token().empty();
    if (!is_last && byte_count_ < kChunkBytes && chunk_.records_size() < kChunkRecordCount) return {};
    if (Result<> written = wait_for_write(); !written) return written;

    chunk_.set_backup_id(manifest_.backup_id());
    chunk_.set_index(manifest_.chunk_count());
    manifest_.set_chunk_count(manifest_.chunk_count() + 1);
    manifest_.set_record_count(manifest_.record_count() + chunk_.records_size());
    manifest_.set_byte_count(manifest_.byte_count() + std::exchange(byte_count_, 0));
    manifest_.mutable_scan()->set_page_token(page.next_page_token());
    manifest_.set_is_complete(is_last);
    write_ = std::async(std::launch::async, [this, chunk = std::exchange(chunk_, {}), manifest = manifest_] {
      return directory_.write_chunk(chunk).and_then([&] { return directory_.write_manifest(manifest); });
    });
    return is_last ? wait_for_write() : Result<>();
  }

 private:
  Result<> wait_for_write() { return write_.valid() ? write_.get() : Result<>(); }

  const BackupDirectory& directory_;
  wire::BackupManifest& manifest_;
  wire::BackupChunk chunk_;
  size_t byte_count_ = 0;
  // Last, because destroying it waits for the write.
  std::future<Result<>> write_;
};

Result<> write_remaining_chunks(BlockingClient& client, CallOptions options, const BackupDirectory& directory,
                                wire::BackupManifest& manifest, const BackupObserver& observer) {
  ChunkWriter writer(directory, manifest);
  v1::ScanRequest request = manifest.scan();
  while (!manifest.is_complete()) {
    Result<v1::ScanResponse> page = client.scan_bulk_page(request, options, [&] {
      observer.report_progress(
          fmt::format("the cluster is busy; waiting after {} records", manifest.record_count()));
    });
    if (!page) return tl::unexpected(page.error());
    request.set_page_token(page->next_page_token());
    if (Result<> added = writer.add_page(*page); !added) return added;
    observer.report_progress(
        fmt::format("saved {} records, {} MB", manifest.record_count(), manifest.byte_count() / 1'000'000));
  }
  return {};
}

wire::BackupManifest make_manifest(const v1::GetStatusResponse& status, const v1::ScanRequest& range) {
  wire::BackupManifest manifest;
  manifest.set_backup_id(generate_random_hex(16));
  manifest.set_cluster_id(status.cluster_id());
  *manifest.mutable_scan() = range;
  // A report's snapshot may be one that was opened up to a second earlier.
  manifest.set_snapshot_micros((std::chrono::system_clock::now().time_since_epoch() - 1s) / 1us);
  std::map<std::string, uint32_t> volume_counts;
  for (const v1::VolumeStatus& volume : status.volumes()) ++volume_counts[volume.keyspace()];
  for (const auto& [name, volume_count] : volume_counts) {
    wire::BackupManifest::Keyspace& keyspace = *manifest.add_keyspaces();
    keyspace.set_name(name);
    keyspace.set_volume_count(volume_count);
  }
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

Result<wire::BackupManifest> create_backup(BlockingClient& client, CallOptions options,
                                           const BackupDirectory& directory, const v1::ScanRequest& range,
                                           const BackupObserver& observer) {
  const auto status = client.call_admin<v1::GetStatusResponse>("GetStatus", v1::GetStatusRequest(), options);
  if (!status) return tl::unexpected(status.error());
  const Result<> created = create_private_directory(directory.get_path());
  if (!created && created.error().code != ErrorCode::kAlreadyExists) return tl::unexpected(created.error());
  const auto lock = lock_directory(directory.get_path());
  if (!lock) return tl::unexpected(lock.error());

  wire::BackupManifest manifest = make_manifest(*status, range);
  Result<wire::BackupManifest> previous = directory.read_manifest();
  if (!previous && previous.error().code != ErrorCode::kNotFound) return previous;
  if (!previous && !is_unused_directory(directory.get_path())) {
    return make_error(ErrorCode::kAlreadyExists, "{} is not empty and holds no backup",
                      directory.get_path().string());
  }
  if (previous) {
    if (Result<> valid = check_resumable(directory, *previous, manifest); !valid)
      return tl::unexpected(valid.error());
  }
  if (previous && previous->chunk_count() > 0) {
    observer.report_notice(fmt::format("resuming after {} records", previous->record_count()));
    const Result<> resumed = write_remaining_chunks(client, options, directory, *previous, observer);
    if (resumed) return previous;
    if (resumed.error().code != ErrorCode::kAborted) return tl::unexpected(resumed.error());
    observer.report_notice(
        "the snapshot of the interrupted backup has expired; starting again with a new one");
    manifest = make_manifest(*status, range);
  }
  if (Result<> written = directory.write_manifest(manifest); !written) return tl::unexpected(written.error());
  directory.remove_chunks(0);
  return write_remaining_chunks(client, options, directory, manifest, observer).map([&] { return manifest; });
}

Result<wire::BackupManifest> verify_backup(const BackupDirectory& directory, const BackupObserver& observer) {
  Result<wire::BackupManifest> manifest = directory.read_manifest();
  if (!manifest) return manifest;
  const auto report_chunk = [&](const wire::BackupChunk& chunk) {
    observer.report_progress(
        fmt::format("verified {} of {} chunks", chunk.index() + 1, manifest->chunk_count()));
    return Result<>();
  };
  return directory.read_chunks(*manifest, report_chunk).map([&] { return *manifest; });
}

}  // namespace twinstore
