#pragma once

#include <string>

#include "storage/disk_store.h"
#include "twinstore/wire/transaction.pb.h"

// A record's cell is its version (8 bytes, big-endian) and its encoded value: one byte for the kind of value,
// and the value. A transaction's outcome is a record too, under a reserved key.
namespace twinstore {

// What the start of a record's cell says.
struct RecordHead {
  // 0 if the record is absent.
  Timestamp version = 0;
  v1::Value::KindCase kind = v1::Value::KIND_NOT_SET;
  // 0 unless that is its kind.
  int64_t integer = 0;
  size_t cell_bytes = 0;
};

size_t get_encoded_size(const v1::Value& value);
void append_value(std::string& bytes, const v1::Value& value);
void append_data_value(std::string& bytes, std::string_view data);
// An empty `encoded_value` gives an absent cell.
CellValue make_cell(Timestamp version, std::string_view encoded_value);
// Adds that cell, or its deletion, without a copy in between.
void add_record_write(CellList& cells, std::string_view key, Timestamp version,
                      std::string_view encoded_value);

RecordHead make_record_head(Timestamp version, std::string_view encoded_value);
RecordHead decode_record_head(const std::optional<CellHead>& head);

std::string encode_record(Timestamp version, const v1::Value& value);
// The record has no key. That of a placeholder (value_reference.h) has only its version.
v1::Record decode_record(CellValue cell);
// Whether decode_record() has returned `record` for a placeholder.
inline bool is_value_damaged(const v1::Record& record) {
  return record.version() != 0 && !record.has_value();
}
// The error of a request that needs such a value.
tl::unexpected<Error> make_damaged_value_error(std::string_view key);

std::string make_outcome_key(std::string_view cell_id);
// Empty if `record`, read under an outcome key, is absent.
std::optional<wire::StoredOutcome> decode_outcome(const v1::Record& record);

}  // namespace twinstore
