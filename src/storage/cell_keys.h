#pragma once

#include <string>
#include <string_view>

#include "storage/disk_store.h"

// The keys of a generation's rows. docs/formats.md describes them.

namespace twinstore {

// Followed by the cell's own key.
inline constexpr char kCellKeyTag = 'c';
// Followed by the key of a cell with a large value.
inline constexpr char kValueIndexTag = 'v';
// Its value counts the ingestions into the generation's tables. It is their last key.
inline constexpr std::string_view kIngestionCountKey = "w";

// The keys in [start, end).
struct EncodedKeyRange {
  [[nodiscard]] bool overlaps(const EncodedKeyRange& other) const {
    return start < other.end && other.start < end;
  }

  std::string start;
  std::string end;
};

inline std::string encode_row_key(char tag, std::string_view key) { return std::string(1, tag).append(key); }

inline bool is_expiring_row(std::string_view row_key) {
  return row_key.size() > 1 && row_key[0] == kCellKeyTag && row_key[1] == kExpiringKeyPrefix;
}

// All keys with `prefix`, whose first byte is a tag.
inline EncodedKeyRange get_prefix_range(const std::string& prefix) {
  std::string end = prefix;
  while (end.back() == '\xff') end.pop_back();
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return {prefix, std::move(end)};
}

// The rows with `tag` from the cell key `start_key` on.
inline EncodedKeyRange get_tag_range(char tag, std::string_view start_key = {}) {
  return {encode_row_key(tag, start_key), get_prefix_range({tag}).end};
}

inline EncodedKeyRange get_expiring_range() { return get_prefix_range({kCellKeyTag, kExpiringKeyPrefix}); }

// The cells and the value index.
inline EncodedKeyRange get_data_range() { return {{kCellKeyTag}, std::string(kIngestionCountKey)}; }

}  // namespace twinstore
