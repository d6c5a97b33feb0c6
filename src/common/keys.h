#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace twinstore {

inline constexpr size_t kMaxKeyBytes = 1024;
inline constexpr size_t kMaxValueBytes = size_t{8} << 20;
inline constexpr size_t kMaxRequestBytes = size_t{16} << 20;
inline constexpr size_t kMaxOperationCount = 10000;
// Each costs its volume a scan.
inline constexpr size_t kMaxRangeConditionCount = 100;

// Every record key lies in [kFirstRecordKey, kEndRecordKey): outcomes sort before it, and UTF-8 has no 0xff.
inline constexpr std::string_view kFirstOutcomeKey = "\x01";
inline constexpr std::string_view kFirstRecordKey = "\x02";
inline constexpr std::string_view kEndRecordKey = "\xff";

// An outcome's key is kFirstOutcomeKey and its cell id. Outside its volume it also needs the keyspace,
// so its qualified key is get_outcome_prefix() and the id.
std::string get_outcome_prefix(std::string_view keyspace);
std::string qualify_outcome_key(std::string_view keyspace, std::string_view key);
std::string unqualify_outcome_key(std::string_view qualified_key);

// The text before the first '/', or empty if `key` has none.
std::string_view get_keyspace_name(std::string_view key);

// The non-empty text between the first '{' and the next '}'.
std::optional<std::string_view> find_key_tag(std::string_view key);

// Whether `prefix` has a keyspace and a whole tag, so that all keys that start with it are in one volume.
bool is_tagged_prefix(std::string_view prefix);

// The key of a v1::Condition, or the prefix of its range. Either selects the condition's volume.
const std::string& get_condition_key(const auto& condition) {
  return condition.prefix().empty() ? condition.key() : condition.prefix();
}

// XXH64 (seed 0) of the tag, or of the whole key if it has none. Stored data depends on this function.
uint64_t compute_placement_hash(std::string_view key);
// The index of `key`'s volume within its keyspace.
uint32_t get_volume_index(std::string_view key, uint32_t volume_count);

}  // namespace twinstore
