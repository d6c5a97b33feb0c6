#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

namespace twinstore {

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxValueBytes = size_t{8} << 20;
inline constexpr size_t kMaxRequestBytes = size_t{16} << 20;
inline constexpr size_t kMaxOperationCount = 10000;

// The text before the first '/', or empty if `key` has none.
std::string_view get_keyspace_name(std::string_view key);

// The non-empty text between the first '{' and the next '}'.
std::optional<std::string_view> find_key_tag(std::string_view key);

// The index of `key`'s volume within its keyspace: XXH64 (seed 0) of the tag, or of the whole key if
// it has none, modulo `volume_count`. Stored data depends on this function.
uint32_t get_volume_index(std::string_view key, uint32_t volume_count);

}  // namespace twinstore
