#include "backup/change_index.h"

#include <openssl/evp.h>
#include <openssl/rand.h>
#include <rocksdb/db.h>
#include <rocksdb/env_encryption.h>

#include <array>

#include "common/check.h"
#include "common/files.h"
#include "common/stored_message.h"
#include "common/token.h"

namespace twinstore {
namespace {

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

Result<> ChangeIndex::add_change(const v1::Change& change) {
  rocksdb::WriteOptions options;
  options.disableWAL = true;
  // Adds of different transactions may share a version, and with different outcome keys also an id.
  const std::string key = fmt::format("{}{}{:016x}{:016x}", encode_key(change.record().key()), '\0',
                                      change.commit_version(), change_count_++);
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
