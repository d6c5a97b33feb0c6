#include "backup/object_cipher.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/hmac.h>
#include <zstd.h>

#include <algorithm>
#include <array>

#include "backup/object_store.h"
#include "common/check.h"
#include "common/files.h"
#include "common/token.h"

namespace twinstore {
namespace {

constexpr std::string_view kMagic = "twinstore-repository 1 ";
constexpr size_t kKeyBytes = 32;
constexpr size_t kSaltBytes = 16;
// The magic, the salt in hexadecimal and a line feed.
constexpr size_t kHeaderBytes = kMagic.size() + 2 * kSaltBytes + 1;
constexpr int kTagBytes = 16;
constexpr int kCompressionLevel = 1;

using CipherContext = std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)>;

const unsigned char* to_bytes(const char* data) { return reinterpret_cast<const unsigned char*>(data); }
unsigned char* to_bytes(char* data) { return reinterpret_cast<unsigned char*>(data); }

// Transforms `input` into `output`, which has its size. The caller handles the tag.
CipherContext run_cipher(const std::string& key, std::string_view header, std::string_view identity,
                         bool is_encrypting, std::string_view input, char* output) {
  const std::string label = std::string(header).append(identity);
  std::array<unsigned char, kKeyBytes> object_key{};
  // The key encrypts one object, so its nonce may be constant.
  constexpr std::array<unsigned char, 12> kNonce{};
  CipherContext context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  int size = 0;
  TWINSTORE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()), to_bytes(label.data()),
                       label.size(), object_key.data(), nullptr) != nullptr);
  TWINSTORE_CHECK(EVP_CipherInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, object_key.data(),
                                    kNonce.data(), is_encrypting ? 1 : 0) == 1);
  // NOLINTNEXTLINE(bugprone-suspicious-stringview-data-usage): the size follows.
  const unsigned char* input_bytes = to_bytes(input.data());
  TWINSTORE_CHECK(EVP_CipherUpdate(context.get(), to_bytes(output), &size, input_bytes,
                                   static_cast<int>(input.size())) == 1);
  return context;
}

bool finish_cipher(const CipherContext& context) {
  // GCM has no final output.
  unsigned char unused = 0;
  int size = 0;
  return EVP_CipherFinal_ex(context.get(), &unused, &size) == 1;
}

}  // namespace

Result<> ObjectCipher::create_key_file(const std::filesystem::path& path) {
  return create_file_atomically(path, generate_random_hex(kKeyBytes) + '\n');
}

Result<ObjectCipher> ObjectCipher::read_key_file(const std::filesystem::path& path) {
  Result<std::string> text = read_file(path);
  if (!text) return tl::unexpected(text.error());
  absl::StripAsciiWhitespace(&*text);
  if (text->size() != 2 * kKeyBytes || !std::ranges::all_of(*text, absl::ascii_isxdigit)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "{} does not hold {} hexadecimal digits; `twinstore backup create-key` writes a key file",
        path.string(), 2 * kKeyBytes);
  }
  return ObjectCipher(absl::HexStringToBytes(*text));
}

Result<ObjectCipher> ObjectCipher::from_key(std::string key) {
  if (key.size() == kKeyBytes) return ObjectCipher(std::move(key));
  return make_error(ErrorCode::kInvalidArgument, "the key has {} bytes; expected {}", key.size(), kKeyBytes);
}

ObjectCipher ObjectCipher::make_keyless() { return ObjectCipher(std::string(kKeyBytes, '\0')); }

std::string ObjectCipher::encrypt_object(std::string_view identity, std::string_view plaintext) const {
  const std::string header = fmt::format("{}{}\n", kMagic, generate_random_hex(kSaltBytes));
  std::string object = header;
  object.resize(kHeaderBytes + ZSTD_compressBound(plaintext.size()) + kTagBytes);
  char* body = &object[kHeaderBytes];
  const size_t size = ZSTD_compress(body, object.size() - kHeaderBytes - kTagBytes, plaintext.data(),
                                    plaintext.size(), kCompressionLevel);
  TWINSTORE_CHECK(ZSTD_isError(size) == 0);
  const CipherContext context = run_cipher(key_, header, identity, true, {body, size}, body);
  TWINSTORE_CHECK(finish_cipher(context) &&
                  EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, body + size) == 1);
  object.resize(kHeaderBytes + size + kTagBytes);
  return object;
}

Result<std::string> ObjectCipher::decrypt_object(std::string_view identity, std::string_view object) const {
  if (object.size() <= kHeaderBytes + kTagBytes || !object.starts_with(kMagic))
    return make_error(ErrorCode::kDataLoss, "is not an object of repository format 1");
  std::string tag(object.substr(object.size() - kTagBytes));
  std::string compressed(object.size() - kHeaderBytes - kTagBytes, '\0');
  const CipherContext context = run_cipher(key_, object.substr(0, kHeaderBytes), identity, false,
                                           object.substr(kHeaderBytes, compressed.size()), compressed.data());
  if (EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, kTagBytes, tag.data()) != 1 ||
      !finish_cipher(context))
    return make_error(ErrorCode::kDataLoss,
                      "is damaged, or was written with another key or under another name");
  std::string plaintext(
      std::min<uint64_t>(ZSTD_getFrameContentSize(compressed.data(), compressed.size()), kMaxObjectBytes),
      '\0');
  if (ZSTD_decompress(plaintext.data(), plaintext.size(), compressed.data(), compressed.size()) !=
      plaintext.size())
    return make_error(ErrorCode::kDataLoss, "is not a Zstandard frame of at most {} bytes", kMaxObjectBytes);
  return plaintext;
}

}  // namespace twinstore
