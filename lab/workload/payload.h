#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace twinstore {

inline constexpr size_t kMinPayloadBytes = 16;

// Returns `size` incompressible bytes that depend only on `key` and `seed`, and begin with a checksum of the
// key and the remaining bytes. `size` is at least kMinPayloadBytes.
std::string make_payload(std::string_view key, uint64_t seed, size_t size);

// Whether `payload` is intact, and was made for `key`.
bool is_valid_payload(std::string_view key, std::string_view payload);

}  // namespace twinstore
