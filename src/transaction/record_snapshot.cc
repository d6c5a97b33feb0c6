#include "transaction/record_snapshot.h"

#include <xxhash.h>

#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// Nodes of different versions compare these hashes, so the function must not change.
uint64_t hash_record(const v1::Record& record) {
  const std::string cell = encode_record(record.version(), record.value());
  return XXH3_64bits_withSeed(cell.data(), cell.size(),
                              XXH3_64bits(record.key().data(), record.key().size()));
}

}  // namespace

RecordSnapshot::RecordSnapshot(const CellBuffer& cells, std::string_view start_key, std::string_view end_key)
    : store_(cells.get_store()), space_(cells.get_space()) {
  for (const auto& [key, cell] : cells.get_buffered()) {
    if (start_key <= key && key < end_key) changes_.emplace(key, Change{.cell = std::make_optional(cell)});
  }
  store_.create_snapshot(space_, lifetime_.bind([this](std::shared_ptr<const StoreSnapshot> stored) {
    stored_ = std::move(stored);
    for (const Task& read : std::exchange(waiting_reads_, {})) read();
  }));
}

void RecordSnapshot::write(std::string_view key, CellValue cell) {
  changes_[std::string(key)] = {.cell = std::make_optional(std::move(cell))};
}

void RecordSnapshot::apply_mutation(const RecordOperation& mutation, Timestamp commit_timestamp) {
  if (!mutation.is_add()) return write(mutation.key, make_cell(commit_timestamp, mutation.value));
  Change& change = changes_[std::string(mutation.key)];
  change.delta += mutation.delta;
  change.add_version = std::max(change.add_version, commit_timestamp);
}

void RecordSnapshot::read(NodeId sender, const wire::ScanRead& read,
                          std::function<void(wire::ScanReadReply)> done) {
  active_calls_.emplace(sender, read.call_id());
  if (!stored_) {
    waiting_reads_.emplace_back(
        [this, sender, read, done = std::move(done)] { this->read(sender, read, done); });
    return;
  }
  store_.scan({space_, read.start_key(), read.end_key(), read.max_bytes(), read.max_count(), stored_,
               lifetime_.make_token()},
              static_cast<WorkClass>(read.priority()),
              lifetime_.bind([this, sender, read, done = std::move(done)](CellPage page) {
                active_calls_.erase({sender, read.call_id()});
                done(merge_page(read, std::move(page)));
              }));
}

wire::ScanReadReply RecordSnapshot::merge_page(const wire::ScanRead& read, CellPage page) const {
  wire::ScanReadReply reply;
  if (read.start_key() >= read.end_key()) return reply;
  if (!page.is_last) reply.set_next_key(page.cells.back().first + '\0');
  const auto changes_end = changes_.lower_bound(page.is_last ? read.end_key() : reply.next_key());
  auto change = changes_.lower_bound(read.start_key());
  auto stored = page.cells.begin();
  size_t bytes = 0;
  while (stored != page.cells.end() || change != changes_end) {
    const bool is_stored =
        stored != page.cells.end() && (change == changes_end || stored->first <= change->first);
    const std::string& key = is_stored ? stored->first : change->first;
    if (reply.records().size() >= static_cast<int>(read.max_count()) || bytes >= read.max_bytes()) {
      reply.set_next_key(key);
      break;
    }
    const Change* applied = change != changes_end && change->first == key ? &(change++)->second : nullptr;
    CellValue cell = is_stored ? CellValue(std::move((stored++)->second)) : std::nullopt;
    if (applied != nullptr && applied->cell) cell = *applied->cell;
    v1::Record record = decode_record(std::move(cell));
    if (applied != nullptr && applied->add_version != 0) {
      record.mutable_value()->set_integer(static_cast<int64_t>(record.value().integer() + applied->delta));
      record.set_version(std::max(record.version(), applied->add_version));
    }
    if (record.version() == 0) continue;
    record.set_key(key);
    const size_t record_bytes = record.ByteSizeLong();
    bytes += record_bytes;
    if (read.is_digest()) {
      reply.set_digest(reply.digest() + hash_record(record));
      reply.set_digested_bytes(bytes);
      continue;
    }
    reply.add_sizes(record_bytes);
    if (record_bytes > read.max_bytes()) record.clear_value();
    *reply.add_records() = std::move(record);
  }
  return reply;
}

}  // namespace twinstore
