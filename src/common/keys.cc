#include "common/keys.h"

#include <xxhash.h>

namespace twinstore {

std::string get_outcome_prefix(std::string_view keyspace) {
  return std::string(kFirstOutcomeKey).append(keyspace).append("/");
}

std::string qualify_outcome_key(std::string_view keyspace, std::string_view key) {
  return get_outcome_prefix(keyspace).append(key.substr(kFirstOutcomeKey.size()));
}

std::string unqualify_outcome_key(std::string_view qualified_key) {
  return std::string(kFirstOutcomeKey).append(qualified_key.substr(qualified_key.find('/') + 1));
}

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

bool is_tagged_prefix(std::string_view prefix) {
  return !get_keyspace_name(prefix).empty() && find_key_tag(prefix);
}

uint64_t compute_placement_hash(std::string_view key) {
  const std::string_view hashed = find_key_tag(key).value_or(key);
  return XXH64(hashed.data(), hashed.size(), 0);
}

uint32_t get_volume_index(std::string_view key, uint32_t volume_count) {
  return compute_placement_hash(key) % volume_count;
}

}  // namespace twinstore
