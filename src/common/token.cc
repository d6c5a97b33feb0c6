#include "common/token.h"

#include <absl/strings/escaping.h>
#include <openssl/evp.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include "common/check.h"

namespace twinstore {

std::string generate_random_hex(size_t byte_count) {
  std::string bytes(byte_count, '\0');
  TWINSTORE_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1);
  return absl::BytesToHexString(bytes);
}

std::string hash_token(std::string_view token) {
  std::string hash(SHA256_DIGEST_LENGTH, '\0');
  // SHA256() would look the algorithm up at each call, which costs more than hashing a token.
  static const EVP_MD* const kAlgorithm = EVP_MD_fetch(nullptr, "SHA256", nullptr);
  TWINSTORE_CHECK(EVP_Digest(token.data(), token.size(), reinterpret_cast<unsigned char*>(hash.data()),
                             nullptr, kAlgorithm, nullptr) == 1);
  return hash;
}

}  // namespace twinstore
