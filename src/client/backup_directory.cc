#include "client/backup_directory.h"

#include <xxhash.h>

#include <deque>
#include <future>

#include "common/files.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kManifestFileName = "manifest";
constexpr std::string_view kMagic = "twinstore-backup ";
constexpr std::string_view kVersion = "1 ";
constexpr size_t kHeaderBytes = kMagic.size() + kVersion.size() + 33;
constexpr size_t kReadAheadCount = 4;

std::string format_header(std::string_view body) {
  const XXH128_hash_t hash = XXH3_128bits(body.data(), body.size());
  return fmt::format("{}{}{:016x}{:016x}\n", kMagic, kVersion, hash.high64, hash.low64);
}

Result<> write_message(const fs::path& path, const google::protobuf::Message& message) {
  std::string contents(kHeaderBytes, ' ');
  message.AppendToString(&contents);
  contents.replace(0, kHeaderBytes, format_header(std::string_view(contents).substr(kHeaderBytes)));
  return write_file_atomically(path, contents);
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
  if (contents->compare(kMagic.size(), kVersion.size(), kVersion) != 0)
    return refuse("has a format version other than 1");
  const std::string_view body = std::string_view(*contents).substr(kHeaderBytes);
  Message message;
  if (!contents->starts_with(format_header(body)) ||
      !message.ParseFromArray(body.data(), static_cast<int>(body.size()))) {
    return refuse("is damaged: its checksum does not match");
  }
  return message;
}

}  // namespace

fs::path BackupDirectory::get_chunk_path(uint64_t index) const {
  return path_ / fmt::format("chunk-{:08}", index);
}

Result<wire::BackupManifest> BackupDirectory::read_manifest() const {
  return read_message<wire::BackupManifest>(path_ / kManifestFileName);
}

Result<> BackupDirectory::write_manifest(const wire::BackupManifest& manifest) const {
  return write_message(path_ / kManifestFileName, manifest);
}

Result<> BackupDirectory::write_chunk(const wire::BackupChunk& chunk) const {
  return write_message(get_chunk_path(chunk.index()), chunk);
}

void BackupDirectory::remove_chunks(uint64_t first_index) const {
  std::error_code error;
  while (fs::remove(get_chunk_path(first_index), error)) ++first_index;
}

Result<> BackupDirectory::read_chunks(const wire::BackupManifest& manifest,
                                      const std::function<Result<>(wire::BackupChunk&)>& handle_chunk) const {
  if (!manifest.is_complete()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the backup in {} is incomplete; run `twinstore backup create` again", path_.string());
  }
  std::deque<std::future<Result<wire::BackupChunk>>> reads;
  uint64_t record_count = 0;
  for (uint64_t index = 0; index < manifest.chunk_count(); ++index) {
    while (reads.size() < kReadAheadCount && index + reads.size() < manifest.chunk_count()) {
      reads.push_back(std::async(std::launch::async, read_message<wire::BackupChunk>,
                                 get_chunk_path(index + reads.size())));
    }
    Result<wire::BackupChunk> chunk = reads.front().get();
    reads.pop_front();
    if (!chunk) return make_error(ErrorCode::kDataLoss, "{}", chunk.error().message);
    if (chunk->backup_id() != manifest.backup_id() || chunk->index() != index) {
      return make_error(ErrorCode::kDataLoss, "{} is not chunk {} of this backup",
                        get_chunk_path(index).string(), index);
    }
    record_count += chunk->records_size();
    if (Result<> handled = handle_chunk(*chunk); !handled) return handled;
  }
  if (record_count == manifest.record_count()) return {};
  return make_error(ErrorCode::kDataLoss, "the chunks in {} hold {} records; the manifest lists {}",
                    path_.string(), record_count, manifest.record_count());
}

}  // namespace twinstore
