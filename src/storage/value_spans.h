#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>
#include <string_view>

#include "storage/disk_store.h"
#include "storage/value_reference.h"

// A log entry may begin with a table of its staged values (docs/formats.md). A message or a log segment can
// then omit a value that its reader has elsewhere. Replicas apply and store only complete entries.

namespace twinstore {

// The first byte of an entry with such a table.
inline constexpr char kValueTableKind = 10;

// Identifies the bytes of one staged value.
struct ValueId {
  // Random.
  uint64_t nonce = 0;
  uint32_t size = 0;
  uint64_t checksum = 0;

  auto operator<=>(const ValueId&) const = default;
};

std::string encode_value_id(const ValueId& id);
ValueId read_value_id(ByteReader& reader);
inline ValueId decode_value_id(std::string_view bytes) {
  ByteReader reader(bytes);
  return read_value_id(reader);
}

// One value of an entry. It refers to the bytes that it was decoded from.
struct ValueSpan {
  [[nodiscard]] bool is_staging() const { return cell_version == 0; }

  // The bytes of the entry since the table, or since the previous value.
  std::string_view preceding_bytes;
  ValueId id;
  // Applying the entry writes a cell that consists of this version and the value.
  Timestamp cell_version = 0;
  // Set only in a log segment.
  ValueFileNumber file = 0;
  uint64_t file_offset = 0;
  // Empty if the value is omitted.
  std::string_view bytes;
};

struct SpannedEntry {
  [[nodiscard]] std::string encode() const;

  absl::InlinedVector<ValueSpan, 1> spans;
  std::string_view trailing_bytes;
};

inline bool may_have_values(std::string_view payload) { return payload.starts_with(kValueTableKind); }
// Empty if `payload` has no table.
std::optional<SpannedEntry> decode_spanned_entry(std::string_view payload);
bool has_omitted_value(std::string_view payload);
// Returns `payload` without the values that `is_needed` rejects.
std::string omit_values(std::string_view payload, const ValueFilter& is_needed);

}  // namespace twinstore
