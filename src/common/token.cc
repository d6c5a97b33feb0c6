#include "common/token.h"

#include <absl/strings/escaping.h>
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
  // SHA256() and EVP_Digest() allocate a provider's context, which costs more than hashing a token.
  SHA256_CTX context;
  TWINSTORE_CHECK(SHA256_Init(&context) == 1 && SHA256_Update(&context, token.data(), token.size()) == 1 &&
                  SHA256_Final(reinterpret_cast<unsigned char*>(hash.data()), &context) == 1);
  return hash;
}

}  // namespace twinstore
