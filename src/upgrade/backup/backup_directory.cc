#include "upgrade/backup/backup_directory.h"

#include <xxhash.h>

#include <deque>
#include <future>
#include <queue>

#include "common/files.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kManifestFileName = "manifest";
constexpr std::string_view kChunkFilePrefix = "chunk-";
constexpr std::string_view kMagic = "twinstore-backup ";
constexpr char kVersion = '3';
constexpr char kOldestVersion = '2';
constexpr size_t kHeaderBytes = kMagic.size() + 35;

std::string format_header(char version, std::string_view body) {
  const XXH128_hash_t hash = XXH3_128bits(body.data(), body.size());
  return fmt::format("{}{} {:016x}{:016x}\n", kMagic, version, hash.high64, hash.low64);
}

template <typename Message>
Result<Message> read_message(const fs::path& path) {
  const Result<std::string> contents = read_file(path);
  if (!contents) return tl::unexpected(contents.error());
  const auto refuse = [&](std::string_view reason) {
    return make_error(ErrorCode::kDataLoss, "{} {}", path.string(), reason);
  };
  if (contents->size() < kHeaderBytes || !contents->starts_with(kMagic))
    return refuse("is not a backup file");
  const char version = (*contents)[kMagic.size()];
  if (version < kOldestVersion || version > kVersion || (*contents)[kMagic.size() + 1] != ' ')
    return refuse("has a format version other than 2 and 3");
  const std::string_view body = std::string_view(*contents).substr(kHeaderBytes);
  Message message;
  if (!contents->starts_with(format_header(version, body)) ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return refuse("is damaged: its checksum does not match");
  }
  return message;
}

// Reads one partition's records in order, with one chunk of read-ahead.
class PartitionReader {
 public:
  PartitionReader(const BackupDirectory& directory, const wire::BackupManifest& manifest, int partition)
      : directory_(directory), manifest_(manifest), partition_(partition) {
    start_read({});
  }

  // Returns null after the last record. The record is valid until the next call.
  Result<v1::Record*> read_record() {
    while (record_index_ == chunk_.records_size()) {
      if (!next_chunk_.valid()) return nullptr;
      Result<wire::BackupChunk> chunk = next_chunk_.get();
      if (!chunk) return tl::unexpected(chunk.error());
      start_read(std::exchange(chunk_, std::move(*chunk)));
      record_index_ = 0;
    }
    return chunk_.mutable_records(record_index_++);
  }

 private:
  // Also frees `previous` on the reading thread.
  void start_read(wire::BackupChunk previous) {
    if (next_chunk_index_ == manifest_.partitions(partition_).chunk_count()) return;
    next_chunk_ = std::async(std::launch::async,
                             [this, index = next_chunk_index_++, previous = std::move(previous)]() mutable {
                               wire::BackupChunk().Swap(&previous);
                               return directory_.read_chunk(manifest_.backup_id(), partition_, index);
                             });
  }

  const BackupDirectory& directory_;
  const wire::BackupManifest& manifest_;
  int partition_;
  wire::BackupChunk chunk_;
  int record_index_ = 0;
  uint64_t next_chunk_index_ = 0;
  // Last, because destroying it waits for the read.
  std::future<Result<wire::BackupChunk>> next_chunk_;
};

}  // namespace

fs::path BackupDirectory::get_chunk_path(uint32_t partition, uint64_t index) const {
  return path_ / fmt::format("{}{:03}-{:08}", kChunkFilePrefix, partition, index);
}

Result<wire::BackupManifest> BackupDirectory::read_manifest() const {
  return read_message<wire::BackupManifest>(path_ / kManifestFileName);
}

bool BackupDirectory::has_manifest() const {
  std::error_code error;
  return fs::exists(path_ / kManifestFileName, error);
}

Result<wire::BackupChunk> BackupDirectory::read_chunk(const std::string& backup_id, uint32_t partition,
                                                      uint64_t index) const {
  const fs::path path = get_chunk_path(partition, index);
  Result<wire::BackupChunk> chunk = read_message<wire::BackupChunk>(path);
  if (!chunk) return make_error(ErrorCode::kDataLoss, "{}", chunk.error().message);
  if (chunk->backup_id() == backup_id && chunk->partition() == partition && chunk->index() == index)
    return chunk;
  return make_error(ErrorCode::kDataLoss, "{} is not chunk {} of this backup's partition {}", path.string(),
                    index, partition);
}

Result<> BackupDirectory::read_outcomes(const wire::BackupManifest& manifest, const std::string& keyspace,
                                        const std::function<Result<>(v1::Record&)>& handle_outcome) const {
  return merge_partitions(manifest, keyspace, handle_outcome).map([](uint64_t) {});
}

Result<> BackupDirectory::read_records(const wire::BackupManifest& manifest,
                                       const std::function<Result<>(v1::Record&)>& handle_record) const {
  return merge_partitions(manifest, "", handle_record).and_then([&](uint64_t record_count) -> Result<> {
    if (record_count == manifest.record_count()) return {};
    return make_error(ErrorCode::kDataLoss, "the chunks in {} hold {} records; the manifest lists {}",
                      path_.string(), record_count, manifest.record_count());
  });
}

Result<uint64_t> BackupDirectory::merge_partitions(
    const wire::BackupManifest& manifest, const std::string& outcome_keyspace,
    const std::function<Result<>(v1::Record&)>& handle_record) const {
  std::deque<PartitionReader> readers;
  for (int index = 0; index < manifest.partitions_size(); ++index) {
    if (manifest.partitions(index).outcome_keyspace() == outcome_keyspace)
      readers.emplace_back(*this, manifest, index);
  }
  using Head = std::pair<v1::Record*, PartitionReader*>;
  const auto is_later = [](const Head& left, const Head& right) {
    return left.first->key() > right.first->key();
  };
  std::priority_queue<Head, std::vector<Head>, decltype(is_later)> heads;
  const auto add_head = [&](PartitionReader& reader) {
    return reader.read_record().map([&](v1::Record* record) {
      if (record != nullptr) heads.emplace(record, &reader);
    });
  };
  for (PartitionReader& reader : readers) {
    if (Result<> added = add_head(reader); !added) return tl::unexpected(added.error());
  }
  uint64_t record_count = 0;
  for (; !heads.empty(); ++record_count) {
    const auto [record, reader] = heads.top();
    heads.pop();
    if (Result<> handled = handle_record(*record).and_then([&] { return add_head(*reader); }); !handled)
      return tl::unexpected(handled.error());
  }
  return record_count;
}

}  // namespace twinstore
