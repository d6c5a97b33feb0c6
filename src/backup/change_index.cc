#include "backup/change_index.h"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <rocksdb/db.h>
#include <rocksdb/env_encryption.h>

#include <array>
#include <deque>
#include <map>

#include "common/check.h"
#include "common/files.h"
#include "common/keys.h"
#include "common/stored_message.h"
#include "common/token.h"

namespace twinstore {
namespace {

// A page, with one more change, fits in a request.
constexpr size_t kPageBytes = size_t{2} << 20;
static_assert(2 * kPageBytes + kMaxValueBytes < kMaxRequestBytes);

// AES-256 under a random key that only this process's memory holds.
class ProcessKeyCipher final : public rocksdb::BlockCipher {
 public:
  [[nodiscard]] const char* Name() const override { return "ProcessKeyCipher"; }
  size_t BlockSize() override { return kBlockBytes; }

  rocksdb::Status Encrypt(char* data) override {
    thread_local const Context kContext = create_context();
    auto* block = reinterpret_cast<unsigned char*>(data);
    int size = 0;
    TWINSTORE_CHECK(EVP_EncryptUpdate(kContext.get(), block, &size, block, kBlockBytes) == 1);
    return rocksdb::Status::OK();
  }

  // Counter mode never calls it.
  rocksdb::Status Decrypt(char*) override { return rocksdb::Status::NotSupported(); }

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;
  static constexpr int kBlockBytes = 16;

  static Context create_context() {
    static const auto kKey = [] {
      std::array<unsigned char, 32> key{};
      TWINSTORE_CHECK(RAND_priv_bytes(key.data(), key.size()) == 1);
      return key;
    }();
    Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
    TWINSTORE_CHECK(EVP_EncryptInit_ex(context.get(), EVP_aes_256_ecb(), nullptr, kKey.data(), nullptr) == 1);
    return context;
  }
};

// The files that a killed process leaves behind are unreadable.
rocksdb::Env* get_encrypted_env() {
  static rocksdb::Env* const kEnv = rocksdb::NewEncryptedEnv(
      rocksdb::Env::Default(),
      rocksdb::EncryptionProvider::NewCTRProvider(std::make_shared<ProcessKeyCipher>()));
  return kEnv;
}

// Keeps the order of keys, and has no byte 0. UTF-8 has no byte above 0xf4; a range's end may have 0xff.
std::string encode_key(std::string key) {
  for (char& byte : key) byte = byte == '\xff' ? byte : static_cast<char>(byte + 1);
  return key;
}

Result<> check_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  return make_error(ErrorCode::kInternal, "cannot sort changes in --work-directory: {}", status.ToString());
}

// The changes of one group, from a position to the key `end_key`.
class GroupCursor {
 public:
  GroupCursor(rocksdb::DB& database, uint8_t group, const std::string& position, const std::string& end_key)
      : end_(static_cast<char>(group) + encode_key(end_key)), iterator_(database.NewIterator({})) {
    iterator_->Seek(static_cast<char>(group) + position);
  }

  [[nodiscard]] bool is_valid() const { return iterator_->Valid() && iterator_->key().ToStringView() < end_; }
  [[nodiscard]] Result<> get_status() const { return check_status(iterator_->status()); }
  [[nodiscard]] std::string_view get_position() const { return iterator_->key().ToStringView().substr(1); }

  v1::Change take_change() {
    auto change = parse_stored<v1::Change>(iterator_->value().ToStringView());
    iterator_->Next();
    return change;
  }

 private:
  const std::string end_;
  const std::unique_ptr<rocksdb::Iterator> iterator_;
};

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
  options.env = get_encrypted_env();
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

Result<> ChangeIndex::add_change(const v1::Change& change, uint8_t group) {
  groups_.insert(group);
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  // Adds of different transactions may share a version, and with different outcome keys also an id.
  const std::string key = fmt::format("{}{}{:016x}{:016x}", encode_key(change.record().key()), '\0',
                                      change.commit_version(), change_count_++);
  return check_status(database_->Put(options, static_cast<char>(group) + key, change.SerializeAsString()));
}

std::string ChangeIndex::make_cursor(const std::string& key) { return encode_key(key); }

Result<> ChangeIndex::read_changes(const KeyRange& range, const ChangeHandler& handle_change) const {
  std::deque<GroupCursor> cursors;
  std::multimap<std::string_view, GroupCursor*> heads;
  const auto add_head = [&](GroupCursor& cursor) {
    if (cursor.is_valid()) heads.emplace(cursor.get_position(), &cursor);
    return cursor.get_status();
  };
  Result<> status;
  for (const uint8_t group : groups_) {
    if (status)
      status = add_head(cursors.emplace_back(*database_, group, make_cursor(range.start), range.end));
  }
  while (status && !heads.empty()) {
    GroupCursor& cursor = *heads.extract(heads.begin()).mapped();
    v1::Change change = cursor.take_change();
    status = handle_change(change).and_then([&] { return add_head(cursor); });
  }
  return status;
}

Result<wire::ChangePage> ChangeIndex::read_page(uint8_t group, const std::string& cursor,
                                                const std::string& end_key) const {
  wire::ChangePage page;
  page.set_cursor(cursor);
  GroupCursor changes(*database_, group, cursor, end_key);
  for (size_t bytes = 0; changes.is_valid() && bytes < kPageBytes;)
    bytes += (*page.add_changes() = changes.take_change()).ByteSizeLong();
  if (changes.is_valid()) page.set_next_cursor(std::string(changes.get_position()));
  return changes.get_status().map([&] { return std::move(page); });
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
