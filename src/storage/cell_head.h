#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace twinstore {

// The first bytes of a cell and its size, which a store reads without reading a large value.
struct CellHead {
  // Covers a version, a kind and an integer value.
  static constexpr size_t kMaxBytes = 17;

  [[nodiscard]] std::string_view get_bytes() const {
    return {bytes.data(), std::min<size_t>(cell_size, kMaxBytes)};
  }

  bool operator==(const CellHead&) const = default;

  std::array<char, kMaxBytes> bytes{};
  uint32_t cell_size = 0;
};

inline CellHead make_cell_head(std::string_view cell) {
  CellHead head{.cell_size = static_cast<uint32_t>(cell.size())};
  cell.copy(head.bytes.data(), head.bytes.size());
  return head;
}

// Empty if the cell is absent.
inline std::optional<CellHead> find_cell_head(std::optional<std::string_view> cell) {
  return cell ? std::optional(make_cell_head(*cell)) : std::nullopt;
}

}  // namespace twinstore
