#pragma once

#include <string>
#include <string_view>

namespace twinstore {

// `byte_count` bytes from the cryptographic random generator, in hexadecimal.
std::string generate_random_hex(size_t byte_count);

// The SHA-256 of a bearer token, as stored in TokenInfo.hash.
std::string hash_token(std::string_view token);

}  // namespace twinstore
