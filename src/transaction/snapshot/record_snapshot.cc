#include "transaction/snapshot/record_snapshot.h"

#include <xxhash.h>

#include <algorithm>

#include "cluster/key_share.h"
#include "storage/value_reference.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// Nodes of different versions compare these hashes, so the function changes only with the peer protocol.
// A large value counts by its checksum, against which the disk's verifier checks it.
uint64_t hash_record(const v1::Record& record) {
  std::string cell = encode_record(record.version(), record.value());
  summarize_cell(cell);
  return XXH3_64bits_withSeed(cell.data(), cell.size(),
                              XXH3_64bits(record.key().data(), record.key().size()));
}

// Bounds the values that are read together with their keys.
constexpr size_t kMaxKeyScanBytes = 1 << 20;

// A read merges about this many changes and stored cells on the event loop without returning them.
constexpr size_t kMaxMergedCount = 1024;

// Counts cells on the store's thread, so that they are neither copied nor decoded on the event loop.
struct CellConsumer {
  bool try_consume(std::string_view key, const CellHead& head) {
    while (change_index < changed_keys.size() && changed_keys[change_index] < key) ++change_index;
    if (totals.record_count >= max_count || bytes >= max_bytes ||
        (change_index < changed_keys.size() && changed_keys[change_index] == key))
      return false;
    const RecordHead record = decode_record_head(head);
    if (contains_cell(share, key))
      totals.add_record(record.kind == v1::Value::kInteger ? std::optional(record.integer) : std::nullopt);
    bytes += key.size() + (head.cell_size < kMinLargeValueBytes ? head.cell_size : CellHead::kMaxBytes);
    return true;
  }

  size_t max_count = 0;
  size_t max_bytes = 0;
  wire::KeyShare share;
  // In order.
  std::vector<std::string> changed_keys;
  size_t change_index = 0;
  size_t bytes = 0;
  RecordTotals totals;
};

// Both pages start at the same key. The result ends with the one that ends first.
CellPage override_page(CellPage base, CellPage changes) {
  std::optional<std::string> last_key;
  for (const CellPage* page : {&base, &changes}) {
    if (!page->is_last && (!last_key || page->cells.back().first < *last_key))
      last_key = page->cells.back().first;
  }
  CellPage merged{.is_last = !last_key};
  // Of two equal keys, the union takes that of its first range.
  std::set_union(std::move_iterator(changes.cells.begin()), std::move_iterator(changes.cells.end()),
                 std::move_iterator(base.cells.begin()), std::move_iterator(base.cells.end()),
                 std::back_inserter(merged.cells),
                 [](const auto& left, const auto& right) { return left.first < right.first; });
  while (last_key && merged.cells.back().first > *last_key) merged.cells.pop_back();
  return merged;
}

wire::ScanReadReply::Status get_damage_status(const DiskStore& store, VolumeId volume,
                                              const std::string& key) {
  // No repair brings back a value that has been overwritten since the snapshot.
  if (!store.has_damaged_value(volume, key)) return wire::ScanReadReply::STATUS_MISSING;
  return store.is_value_lost(volume, key) ? wire::ScanReadReply::STATUS_DAMAGED
                                          : wire::ScanReadReply::STATUS_NOT_READY;
}

}  // namespace

RecordSnapshot::RecordSnapshot(const CellBuffer& cells, std::string_view start_key, std::string_view end_key)
    : store_(cells.get_store()), space_(cells.get_space()) {
  for (const auto& [key, cell] : cells.get_buffered()) {
    if (start_key <= key && key < end_key) write(key, CellValue(cell));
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

size_t RecordSnapshot::count_copied_bytes() const {
  size_t bytes = 0;
  for (const auto& [key, change] : changes_)
    bytes += sizeof(change) + key.size() + (change.cell && *change.cell ? (*change.cell)->size() : 0);
  return bytes;
}

void RecordSnapshot::store_records(VolumeId scratch_volume,
                                   const google::protobuf::RepeatedPtrField<v1::Record>& records, Task done) {
  if (records.empty()) return done();
  v1::Value placeholder;
  placeholder.set_integer(0);
  CellMap cells;
  for (const v1::Record& record : records) {
    changes_.erase(record.key());
    cells[record.key()] =
        encode_record(record.version(), record.version() == 0 ? placeholder : record.value());
  }
  if (!stored_changes_) stored_changes_.emplace(store_, scratch_volume);
  stored_changes_->write(std::move(cells), lifetime_.bind(std::move(done)));
}

void RecordSnapshot::list_changed_keys(const std::string& start_key, size_t max_count, WorkClass work_class,
                                       std::function<void(KeyPage)> done) {
  auto merge_keys = [this, start_key, max_count, done = std::move(done)](CellPage stored) {
    CellPage buffered;
    auto change = changes_.lower_bound(start_key);
    for (; change != changes_.end() && buffered.cells.size() < max_count; ++change)
      buffered.cells.emplace_back(change->first, "");
    buffered.is_last = change == changes_.end();
    CellPage merged = override_page(std::move(stored), std::move(buffered));
    KeyPage page;
    if (!merged.is_last) page.next_key = merged.cells.back().first + '\0';
    for (auto& [key, cell] : merged.cells) page.keys.push_back(std::move(key));
    done(std::move(page));
  };
  if (!stored_changes_) return merge_keys({.is_last = true});
  store_.scan({stored_changes_->get_space(), start_key, "", kMaxKeyScanBytes, max_count, nullptr,
               lifetime_.make_token()},
              work_class, lifetime_.bind(std::move(merge_keys)));
}

void RecordSnapshot::read(NodeId sender, const wire::ScanRead& read,
                          std::function<void(wire::ScanReadReply)> done) {
  active_calls_.emplace(sender, read.call_id());
  if (!stored_) {
    waiting_reads_.emplace_back(
        [this, sender, read, done = std::move(done)] { this->read(sender, read, done); });
    return;
  }
  read_page(sender, read, read.max_count(), std::move(done));
}

void RecordSnapshot::read_page(NodeId sender, const wire::ScanRead& read, size_t stored_count,
                               std::function<void(wire::ScanReadReply)> done) {
  const bool returns_records = !read.is_digest() && !read.is_aggregate();
  CellScan scan{space_,       read.start_key(), read.end_key(),         read.max_bytes(),
                stored_count, stored_,          lifetime_.make_token(), !returns_records};
  const auto consumed = read.is_aggregate() ? add_cell_consumer(read.share(), scan) : nullptr;
  const auto scan_space = [this, work_class = static_cast<WorkClass>(read.priority())](
                              CellScan space_scan, std::function<void(CellPage)> handle_page) {
    store_.scan(std::move(space_scan), work_class, lifetime_.bind(std::move(handle_page)));
  };
  auto finish_read = [this, sender, read = read, end_key = scan.end_key, consumed, returns_records,
                      stored_count, done = std::move(done)](CellPage page) mutable {
    const bool is_shortened = end_key != read.end_key();
    read.set_end_key(end_key);
    wire::ScanReadReply reply = merge_page(read, std::move(page), consumed ? *consumed : RecordTotals());
    if (is_shortened && reply.next_key().empty()) reply.set_next_key(end_key);
    // Buffered deletions hide the whole page, as at the head of a queue. The caller may be across the link.
    if (returns_records && reply.records().empty() && !reply.next_key().empty() &&
        stored_count < kMaxMergedCount) {
      read.set_start_key(reply.next_key());
      return read_page(sender, read, 4 * stored_count, std::move(done));
    }
    active_calls_.erase({sender, read.call_id()});
    done(std::move(reply));
  };
  if (!stored_changes_) return scan_space(std::move(scan), std::move(finish_read));
  CellScan changes_scan = scan;
  changes_scan.space = stored_changes_->get_space();
  changes_scan.snapshot = nullptr;
  scan_space(std::move(changes_scan), [scan, scan_space, finish_read](CellPage changes) {
    scan_space(scan, [finish_read = finish_read, changes = std::move(changes)](CellPage base) mutable {
      finish_read(override_page(std::move(base), std::move(changes)));
    });
  });
}

std::shared_ptr<const RecordTotals> RecordSnapshot::add_cell_consumer(const wire::KeyShare& share,
                                                                      CellScan& scan) const {
  const auto consumer = std::make_shared<CellConsumer>(scan.max_count, scan.max_bytes, share);
  scan.max_count = std::min(scan.max_count, kMaxMergedCount);
  for (auto change = changes_.lower_bound(scan.start_key);
       change != changes_.end() && change->first < scan.end_key; ++change) {
    if (consumer->changed_keys.size() == scan.max_count) {
      scan.end_key = change->first;
    } else {
      consumer->changed_keys.push_back(change->first);
    }
  }
  // The keys of the changes on the disk are not known here.
  if (stored_changes_) return nullptr;
  scan.max_count = consumer->changed_keys.size() + 1;
  scan.try_consume_cell = std::bind_front(&CellConsumer::try_consume, consumer);
  return {consumer, &consumer->totals};
}

wire::ScanReadReply RecordSnapshot::merge_page(const wire::ScanRead& read, CellPage page,
                                               RecordTotals totals) const {
  wire::ScanReadReply reply;
  if (read.has_checked_share()) reply.set_has_foreign_record(false);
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
    if (record.version() == 0 || record.version() < read.min_digested_version() ||
        !contains_cell(read.share(), key))
      continue;
    // It reaches no limit, so the reply covers the whole page, as the consumed cells do.
    if (read.is_aggregate()) {
      totals.add_record(record.value().has_integer() ? std::optional(record.value().integer())
                                                     : std::nullopt);
      continue;
    }
    // Like a large value, a damaged one is omitted, so that it fails only the page that needs it.
    if (!record.has_value() && read.max_bytes() == UINT32_MAX)
      reply.set_status(get_damage_status(store_, space_.volume, key));
    record.set_key(key);
    const size_t record_bytes = record.ByteSizeLong();
    bytes += record_bytes;
    if (read.is_digest()) {
      const uint64_t digest = hash_record(record);
      reply.set_digest(reply.digest() + digest);
      if (read.lists_record_digests()) {
        reply.add_records()->set_key(key);
        reply.add_record_digests(digest);
      }
      reply.set_digested_bytes(bytes);
      if (!contains_cell(read.checked_share(), record.key())) reply.set_has_foreign_record(true);
      continue;
    }
    reply.add_sizes(record_bytes);
    if (record_bytes > read.max_bytes()) record.clear_value();
    *reply.add_records() = std::move(record);
  }
  if (read.is_aggregate()) *reply.mutable_totals() = totals.encode();
  return reply;
}

}  // namespace twinstore
