#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "storage/cell_head.h"

namespace twinstore {

inline constexpr size_t kMinLargeValueBytes = size_t{8} << 10;

// A value file ends with the value that reaches this size.
inline constexpr uint64_t kMaxValueFileBytes = uint64_t{256} << 20;

using ValueFileNumber = uint64_t;
// The files from this number on were written by the log. The cells have hard links to them.
inline constexpr ValueFileNumber kFirstLoggedValueFile = uint64_t{1} << 60;

// Where a large value lies.
struct ValueExtent {
  ValueFileNumber file = 0;
  uint64_t offset = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;
  // Replaces the first 8 bytes in the file: the log wrote the value before it had a version.
  std::optional<uint64_t> version = std::nullopt;

  auto operator<=>(const ValueExtent&) const = default;
};

// What a table holds in place of a large value.
struct ValueReference {
  ValueExtent extent;
  CellHead head;
};

// Whether the cell belongs in a value file. That includes a short value that would pass for a reference.
// An expiring cell never does, because compaction drops it without updating the value index.
bool is_large_value(std::string_view key, std::string_view value);

std::string encode_extent(const ValueExtent& extent);
ValueExtent decode_extent(std::string_view bytes);

std::string encode_reference(const ValueExtent& extent, std::string_view value);
// `stored` is what a table holds for the cell `key`. Empty if that is the value itself.
std::optional<ValueReference> find_reference(std::string_view key, std::string_view stored);

// A placeholder stands for a cell whose value is damaged. It is a reference to no file, so it has the cell's
// head, size and checksum. No record's cell has that form.
std::string make_placeholder(const ValueReference& reference);
// Empty unless `cell` is a placeholder.
std::optional<ValueReference> find_placeholder(std::string_view cell);

// That of the cell's value, for which `stored` may be a reference.
uint64_t compute_cell_checksum(std::string_view key, std::string_view stored);

// Replaces a cell of at least kMinLargeValueBytes by its head, size and checksum, which compare as it does.
void summarize_cell(std::string& cell);
// If `stored` refers to such a cell, replaces it by that cell's summary and returns true.
bool summarize_reference(std::string_view key, std::string& stored);

}  // namespace twinstore
