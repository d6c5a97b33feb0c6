#include "transaction/staging/staged_value.h"

#include <spdlog/spdlog.h>

#include "common/keys.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {
namespace {

static_assert(kEndRecordKey == std::string_view(&kStagedKeyPrefix, 1));
static_assert(static_cast<char>(CommandKind::kValueTable) == kValueTableKind);

// A staging command up to its value.
std::string make_command_head(const ValueId& id, size_t value_bytes) {
  const std::string encoded_id = encode_value_id(id);
  std::string head(1, static_cast<char>(CommandKind::kStagedValue));
  append_integer<uint32_t>(head, encoded_id.size() + value_bytes);
  return head + encoded_id;
}

}  // namespace

std::string make_staged_key(const ValueId& id) { return kStagedKeyPrefix + encode_value_id(id); }

std::string make_value_reference(const ValueId& id) { return kValueReferenceKind + encode_value_id(id); }

std::vector<ValueId> list_value_references(std::string_view mutations) {
  std::vector<ValueId> ids;
  for (const RecordOperation& mutation : decode_operations(mutations)) {
    if (mutation.has_value_reference()) ids.push_back(decode_value_id(mutation.value.substr(1)));
  }
  return ids;
}

ValueOffsets replace_value_references(wire::Commit& commit,
                                      absl::FunctionRef<Payload(const ValueId&)> find_value) {
  std::string mutations;
  ValueOffsets offsets;
  for (RecordOperation mutation : decode_operations(commit.mutations())) {
    if (!mutation.has_value_reference()) {
      append_operation(mutations, mutation);
      continue;
    }
    const ValueId id = decode_value_id(mutation.value.substr(1));
    if (const Payload value = find_value(id)) {
      mutation.value = *value;
      append_operation(mutations, mutation);
      offsets.emplace_back(id, mutations.size() - value->size());
    } else {
      TWINSTORE_PROBE("values.skip_put_of_lost_value");
      spdlog::error("the transaction at version {} loses a put, because its volume has lost the staged value",
                    commit.timestamp());
    }
  }
  commit.set_mutations(std::move(mutations));
  return offsets;
}

std::string make_staging_entry(const ValueId& id, std::string_view value) {
  return SpannedEntry{
      .spans = {{.preceding_bytes = make_command_head(id, value.size()), .id = id, .bytes = value}}}
      .encode();
}

std::string make_commit_entry(const wire::Commit& commit, const ValueOffsets& values) {
  std::string encoded;
  append_command(encoded, CommandKind::kCommit, commit);
  const std::string_view command = encoded;
  // Only short fields precede the mutations, and any occurrence will do.
  const size_t mutations_offset = command.find(commit.mutations());
  TWINSTORE_CHECK(mutations_offset != std::string_view::npos);
  SpannedEntry entry;
  size_t position = 0;
  for (const auto& [id, offset] : values) {
    const size_t start = mutations_offset + offset;
    entry.spans.push_back({.preceding_bytes = command.substr(position, start - position),
                           .id = id,
                           .cell_version = commit.timestamp(),
                           .bytes = command.substr(start, id.size)});
    position = start + id.size;
  }
  entry.trailing_bytes = command.substr(position);
  return entry.encode();
}

std::string make_deletion_command(const ValueId& id) { return make_command_head(id, 0); }

std::pair<ValueId, std::string_view> decode_staging_command(std::string_view message) {
  ByteReader reader(message);
  const ValueId id = read_value_id(reader);
  TWINSTORE_CHECK(reader.is_valid());
  return {id, reader.get_remainder()};
}

// Version 0 keeps a snapshot from omitting the cell.
void apply_staging_command(std::string_view message, CellBuffer& cells) {
  const auto [id, value] = decode_staging_command(message);
  add_record_write(cells.get_buffered(), make_staged_key(id), 0, value);
}

void StagedValueLoader::add_command(std::string_view message) {
  const auto [id, value] = decode_staging_command(message);
  if (!value.empty()) values_[id] = std::make_shared<const std::string>(value);
}

void StagedValueLoader::load_values(CellBuffer& cells, const std::vector<wire::Commit>& commits, Task done) {
  done_ = std::move(done);
  load_count_ = 1;
  for (const wire::Commit& commit : commits) {
    for (const ValueId& id : list_value_references(commit.mutations())) {
      if (values_.contains(id)) continue;
      TWINSTORE_PROBE("values.load_staged_value");
      ++load_count_;
      load_value(cells, id);
    }
  }
  finish_load();
}

void StagedValueLoader::load_value(CellBuffer& cells, const ValueId& id) {
  cells.read(make_staged_key(id), WorkClass::kCounter,
             lifetime_.bind([this, &cells, id](const CellValue& cell) {
               // The commit is acknowledged, so it waits for a copy that has the value.
               if (cell && find_placeholder(*cell)) return load_value(cells, id);
               if (cell) values_[id] = std::make_shared<const std::string>(*cell, sizeof(Timestamp));
               finish_load();
             }));
}

void StagedValueLoader::finish_load() {
  if (--load_count_ == 0) std::exchange(done_, nullptr)();
}

Payload StagedValueLoader::find_value(const ValueId& id) const {
  const auto found = values_.find(id);
  return found == values_.end() ? nullptr : found->second;
}

bool StagedValueLoader::lacks_value(const wire::Commit& commit) const {
  return !std::ranges::all_of(list_value_references(commit.mutations()),
                              [this](const ValueId& id) { return values_.contains(id); });
}

void StagedValueLoader::resolve_commit(wire::Commit& commit) const {
  replace_value_references(commit, [this](const ValueId& id) { return find_value(id); });
}

}  // namespace twinstore
