#pragma once

#include <filesystem>
#include <string>

#include "common/result.h"

namespace twinstore {

// Compresses objects with Zstandard, and encrypts them with AES-256-GCM under a new key each.
class ObjectCipher {
 public:
  // Writes a new random key. Fails if `path` exists.
  static Result<> create_key_file(const std::filesystem::path& path);
  static Result<ObjectCipher> read_key_file(const std::filesystem::path& path);
  // `key` is from get_key().
  static Result<ObjectCipher> from_key(std::string key);
  // Its key is all zeros, so it detects damage, but hides nothing and does not detect tampering.
  static ObjectCipher make_keyless();

  [[nodiscard]] const std::string& get_key() const { return key_; }
  [[nodiscard]] bool is_keyless() const { return key_ == make_keyless().key_; }

  // The result decrypts only under the same `identity`, so that one object cannot pass for another.
  [[nodiscard]] std::string encrypt_object(std::string_view identity, std::string_view plaintext) const;
  // Fails with kDataLoss. The message continues the object's name.
  [[nodiscard]] Result<std::string> decrypt_object(std::string_view identity, std::string_view object) const;

 private:
  explicit ObjectCipher(std::string key) : key_(std::move(key)) {}

  std::string key_;
};

}  // namespace twinstore
