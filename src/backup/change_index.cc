#include "backup/change_index.h"

#include <rocksdb/db.h>

#include "common/files.h"
#include "common/stored_message.h"
#include "common/token.h"

namespace twinstore {
namespace {

// Keeps the order of keys, and has no byte 0. UTF-8 has no byte above 0xf4; a range's end may have 0xff.
std::string encode_key(std::string key) {
  for (char& byte : key) byte = byte == '\xff' ? byte : static_cast<char>(byte + 1);
  return key;
}

Result<> check_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  return make_error(ErrorCode::kInternal, "cannot sort changes in --work-directory: {}", status.ToString());
}

}  // namespace

ChangeIndex::ChangeIndex(std::filesystem::path directory) : directory_(std::move(directory)) {}

ChangeIndex::~ChangeIndex() {
  database_.reset();
  std::error_code error;
  std::filesystem::remove_all(directory_, error);
}

Result<std::unique_ptr<ChangeIndex>> ChangeIndex::create(const std::filesystem::path& parent_directory) {
  const std::filesystem::path directory = parent_directory / ("twinstore-changes-" + generate_random_hex(8));
  if (Result<> created = create_private_directory(directory); !created)
    return tl::unexpected(created.error());
  std::unique_ptr<ChangeIndex> index(new ChangeIndex(directory));
  rocksdb::Options options;
  options.create_if_missing = true;
  options.avoid_flush_during_shutdown = true;
  options.compaction_style = rocksdb::kCompactionStyleUniversal;
  options.compression = rocksdb::kLZ4Compression;
  options.max_background_jobs = 4;
  rocksdb::DB* database = nullptr;
  return check_status(rocksdb::DB::Open(options, directory, &database)).map([&] {
    index->database_.reset(database);
    return std::move(index);
  });
}

Result<> ChangeIndex::add_change(const v1::Change& change) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  // Adds of different transactions may share a version.
  const std::string key = fmt::format("{}{}{:016x}{}", encode_key(change.record().key()), '\0',
                                      change.commit_version(), change.transaction_id());
  return check_status(database_->Put(options, key, change.SerializeAsString()));
}

Result<> ChangeIndex::read_changes(const KeyRange& range, const ChangeHandler& handle_change) const {
  const std::unique_ptr<rocksdb::Iterator> iterator(database_->NewIterator({}));
  for (iterator->Seek(encode_key(range.start)); iterator->Valid(); iterator->Next()) {
    auto change = parse_stored<v1::Change>(iterator->value().ToStringView());
    if (change.record().key() >= range.end) break;
    if (Result<> handled = handle_change(change); !handled) return handled;
  }
  return check_status(iterator->status());
}

void apply_change(const v1::Change& change, v1::Record& record) {
  if (!change.has_delta()) {
    record = change.record();
    return;
  }
  // Only the total of concurrent adds is known to fit.
  record.mutable_value()->set_integer(static_cast<int64_t>(static_cast<uint64_t>(record.value().integer()) +
                                                           static_cast<uint64_t>(change.delta())));
  record.set_version(change.commit_version());
}

}  // namespace twinstore
