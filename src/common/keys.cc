#include "common/keys.h"

#include <xxhash.h>

namespace twinstore {

std::string_view get_keyspace_name(std::string_view key) {
  const size_t separator = key.find('/');
  return separator == std::string_view::npos ? std::string_view() : key.substr(0, separator);
}

std::optional<std::string_view> find_key_tag(std::string_view key) {
  const size_t open = key.find('{');
  const size_t close = key.find('}', open);
  if (close == std::string_view::npos || close == open + 1) return std::nullopt;
  return key.substr(open + 1, close - open - 1);
}

uint32_t get_volume_index(std::string_view key, uint32_t volume_count) {
  const std::string_view hashed = find_key_tag(key).value_or(key);
  return XXH64(hashed.data(), hashed.size(), 0) % volume_count;
}

}  // namespace twinstore
