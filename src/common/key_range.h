#pragma once

#include <algorithm>
#include <string>
#include <string_view>

namespace twinstore {

// The keys in [start, end).
struct KeyRange {
  std::string start;
  std::string end;

  static KeyRange from_prefix(const std::string& prefix) {
    // UTF-8 has no byte 0xff.
    return {prefix, prefix + '\xff'};
  }

  static KeyRange from_key(std::string_view key) { return {std::string(key), std::string(key) + '\0'}; }

  // `bounds` is a message with the fields prefix, start_key and end_key, such as a ScanRequest.
  template <typename Bounds>
  static KeyRange from_bounds(const Bounds& bounds) {
    return from_prefix(bounds.prefix())
        .intersect({bounds.start_key(), bounds.end_key().empty() ? "\xff" : bounds.end_key()});
  }

  [[nodiscard]] KeyRange intersect(const KeyRange& other) const {
    return {std::max(start, other.start), std::min(end, other.end)};
  }
  [[nodiscard]] bool is_empty() const { return start >= end; }
  [[nodiscard]] bool is_single_key() const {
    return end.size() == start.size() + 1 && end.back() == '\0' && end.starts_with(start);
  }
  [[nodiscard]] bool contains(std::string_view key) const { return start <= key && key < end; }
  [[nodiscard]] bool overlaps_keyspace(const std::string& name) const {
    return !intersect(from_prefix(name + '/')).is_empty();
  }
  bool operator==(const KeyRange&) const = default;
};

}  // namespace twinstore
