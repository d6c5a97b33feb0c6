#pragma once

#include <string>
#include <string_view>

#include "storage/disk_store.h"
#include "storage/encoding.h"

// The keys of a disk's RocksDB database. docs/formats.md describes them.

namespace twinstore {

// Followed by a volume, a generation and the cell's own key.
inline constexpr char kCellKeyTag = 'c';
// Followed by the prefix of a range of cells.
inline constexpr char kDeletionCountTag = 'd';
// Followed by a volume.
inline constexpr char kHeaderKeyTag = 'h';
// The whole key. It is present once the database holds nothing of disk format 2.
inline constexpr char kMigratedTag = 'm';
// Followed by the same fields as kCellKeyTag. Only cells with a large value have this key.
inline constexpr char kValueIndexTag = 'v';
// The tag, the volume and the generation.
inline constexpr size_t kCellKeyPrefixBytes = 9;

// The keys in [start, end).
struct EncodedKeyRange {
  [[nodiscard]] bool overlaps(const EncodedKeyRange& other) const {
    return start < other.end && other.start < end;
  }

  bool operator==(const EncodedKeyRange&) const = default;

  std::string start;
  std::string end;
};

inline std::string encode_volume_key(char tag, VolumeId volume) {
  std::string key(1, tag);
  append_integer(key, volume);
  return key;
}

inline std::string encode_space_key(char tag, CellSpace space, std::string_view key = {}) {
  std::string result = encode_volume_key(tag, space.volume);
  append_integer(result, space.generation);
  return result.append(key);
}

inline CellSpace decode_space(std::string_view encoded_key) {
  ByteReader reader(encoded_key.substr(1));
  return {reader.read_integer<VolumeId>(), reader.read_integer<uint32_t>()};
}

inline bool is_expiring_key(std::string_view encoded_key) {
  return encoded_key.size() > kCellKeyPrefixBytes && encoded_key[0] == kCellKeyTag &&
         encoded_key[kCellKeyPrefixBytes] == kExpiringKeyPrefix;
}

// All keys with `prefix`, whose first byte is a tag.
inline EncodedKeyRange get_prefix_range(const std::string& prefix) {
  std::string end = prefix;
  while (end.back() == '\xff') end.pop_back();
  end.back() = static_cast<char>(static_cast<uint8_t>(end.back()) + 1);
  return {prefix, std::move(end)};
}

// The keys of `space` from `start_key` on.
inline EncodedKeyRange get_space_range(char tag, CellSpace space, std::string_view start_key = {}) {
  EncodedKeyRange range = get_prefix_range(encode_space_key(tag, space));
  range.start += start_key;
  return range;
}

// The cells of `space` that do not expire.
inline EncodedKeyRange get_record_range(CellSpace space) {
  return get_space_range(kCellKeyTag, space, std::string(1, kExpiringKeyPrefix + 1));
}

}  // namespace twinstore
