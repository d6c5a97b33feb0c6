#include "storage/value_spans.h"

#include <algorithm>

namespace twinstore {

std::string encode_value_id(const ValueId& id) {
  std::string bytes;
  append_integer(bytes, id.nonce);
  append_integer(bytes, id.size);
  append_integer(bytes, id.checksum);
  return bytes;
}

ValueId read_value_id(ByteReader& reader) {
  return {reader.read_integer<uint64_t>(), reader.read_integer<uint32_t>(), reader.read_integer<uint64_t>()};
}

std::string SpannedEntry::encode() const {
  std::string table;
  // Leaves room for the commit index that follows a command.
  size_t other_bytes = trailing_bytes.size() + 2 * sizeof(LogIndex);
  for (const ValueSpan& span : spans) {
    table += encode_value_id(span.id);
    for (const uint64_t field : {span.cell_version, span.file, span.file_offset})
      append_integer(table, field);
    append_integer<uint32_t>(table, span.preceding_bytes.size());
    append_integer<uint8_t>(table, span.bytes.empty() ? 0 : 1);
    other_bytes += span.preceding_bytes.size() + span.bytes.size();
  }
  std::string payload(1, kValueTableKind);
  payload.reserve(table.size() + other_bytes);
  append_sized_bytes(payload, table);
  for (const ValueSpan& span : spans) payload.append(span.preceding_bytes).append(span.bytes);
  payload += trailing_bytes;
  return payload;
}

std::optional<SpannedEntry> decode_spanned_entry(std::string_view payload) {
  if (!may_have_values(payload)) return std::nullopt;
  ByteReader body(payload.substr(1));
  ByteReader table(body.read_sized_bytes());
  SpannedEntry entry;
  while (!table.get_remainder().empty()) {
    ValueSpan& span = entry.spans.emplace_back();
    span.id = read_value_id(table);
    for (uint64_t* field : {&span.cell_version, &span.file, &span.file_offset})
      *field = table.read_integer<uint64_t>();
    span.preceding_bytes = body.read_bytes(table.read_integer<uint32_t>());
    if (table.read_integer<uint8_t>() != 0) span.bytes = body.read_bytes(span.id.size);
  }
  entry.trailing_bytes = body.get_remainder();
  if (!body.is_valid() || !table.is_valid() || entry.spans.empty()) return std::nullopt;
  return entry;
}

bool has_omitted_value(std::string_view payload) {
  const std::optional<SpannedEntry> entry = decode_spanned_entry(payload);
  return entry && std::ranges::any_of(entry->spans, [](const ValueSpan& span) { return span.bytes.empty(); });
}

std::string omit_values(std::string_view payload, const ValueFilter& is_needed) {
  std::optional<SpannedEntry> entry = decode_spanned_entry(payload);
  if (!entry) return std::string(payload);
  for (ValueSpan& span : entry->spans) {
    if (!is_needed(span)) span.bytes = {};
  }
  return entry->encode();
}

void DiskStore::read_partial_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                                 ValueFilter is_needed, std::function<void(std::vector<LogEntry>)> done) {
  read_log(volume, run, max_bytes, work_class,
           [is_needed = std::move(is_needed), done = std::move(done)](std::vector<LogEntry> entries) {
             for (LogEntry& entry : entries) {
               if (may_have_values(*entry.payload))
                 entry.payload = std::make_shared<const std::string>(omit_values(*entry.payload, is_needed));
             }
             done(std::move(entries));
           });
}

}  // namespace twinstore
