#include "transaction/record_view.h"

#include <limits>

#include "common/check.h"
#include "transaction/record_operation.h"

namespace twinstore {

size_t RecordView::get_recent_write_bytes(std::string_view key) const {
  if (const auto found = unapplied_.find(key); found != unapplied_.end()) return found->second->value.size();
  const CellList::Write* write = cells_.find_recent_write(key);
  return write != nullptr && write->value ? write->value->size() : 0;
}

bool RecordView::try_read(std::string_view key, size_t max_bytes, v1::Record& record) const {
  CellValue cell;
  if (const auto found = unapplied_.find(key); found != unapplied_.end()) {
    if (found->second->value.size() > max_bytes) return false;
    cell = make_cell(found->second->version, found->second->value);
  } else if (const CellList::Write* write = cells_.find_recent_write(key)) {
    if (write->value && write->value->size() > max_bytes) return false;
    cell = write->value;
  } else if (!cells_.get_store().try_read(cells_.get_space(), key, cell)) {
    return false;
  }
  record = decode_record(std::move(cell));
  return true;
}

std::optional<RecordHead> RecordView::try_read_head(std::string_view key) const {
  if (const auto found = unapplied_.find(key); found != unapplied_.end())
    return make_record_head(found->second->version, found->second->value);
  std::optional<CellHead> head;
  if (!cells_.try_read_head(key, head)) return std::nullopt;
  return decode_record_head(head);
}

void RecordView::list_keys(const KeyRange& range, size_t max_count, const CancellationToken& cancellation,
                           std::function<void(RangeKeyPage)> done) const {
  KeyPresence writes;
  for (const auto& [key, write] : unapplied_) {
    if (range.contains(key)) writes.emplace(key, !write->value.empty());
  }
  list_range_keys(cells_, range, std::move(writes), max_count, WorkClass::kCounter, cancellation,
                  std::move(done));
}

void RecordView::begin_add(std::string_view key, int64_t delta, Task done) {
  const auto entry = add_targets_.try_emplace(std::string(key)).first;
  AddTarget& target = entry->second;
  ++target.pin_count;
  (delta < 0 ? target.decrease : target.increase) += delta;
  if (target.record) return done();
  // The load holds a pin of its own: a concurrent add may commit meanwhile, and must not be overwritten.
  ++target.pin_count;
  read_head(key, lifetime_.bind([this, entry, done = std::move(done)](const RecordHead& record) {
    if (!entry->second.record) entry->second.record = record;
    unpin(entry);
    done();
  }));
}

const RecordView::AddTarget& RecordView::get_loaded_target(std::string_view key) const {
  const auto entry = add_targets_.find(key);
  TWINSTORE_CHECK(entry != add_targets_.end() && entry->second.record);
  return entry->second;
}

Result<> RecordView::check_add(std::string_view key, int64_t delta) const {
  const AddTarget& target = get_loaded_target(key);
  const RecordHead& record = *target.record;
  if (record.kind == v1::Value::kText || record.kind == v1::Value::kData) {
    return make_error(ErrorCode::kInvalidArgument, "add to key \"{}\": the record holds {}, not an integer",
                      key, record.kind == v1::Value::kText ? "text" : "data");
  }
  if (delta < 0 ? record.integer + target.decrease < std::numeric_limits<int64_t>::min()
                : record.integer + target.increase > std::numeric_limits<int64_t>::max()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "add to key \"{}\": delta {} takes the record out of the 64-bit integer range", key,
                      delta);
  }
  return {};
}

wire::Sum RecordView::compute_sum(std::string_view key, int64_t delta) const {
  const RecordHead& record = *get_loaded_target(key).record;
  wire::Sum sum;
  sum.set_value(static_cast<int64_t>(static_cast<uint64_t>(record.integer) + static_cast<uint64_t>(delta)));
  sum.set_version(record.version);
  return sum;
}

void RecordView::add_sums(wire::Commit& commit) {
  for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
    if (!mutation.is_add()) continue;
    wire::Sum& sum = *commit.add_sums() = compute_sum(mutation.key, mutation.delta);
    sum.set_version(std::max(sum.version(), commit.timestamp()));
    AddTarget& target = add_targets_.find(mutation.key)->second;
    target.has_concurrent_sum = target.pin_count > 1;
    sum.set_is_only_add(!target.has_concurrent_sum);
  }
}

void RecordView::end_add(std::string_view key, int64_t delta) {
  const auto entry = add_targets_.find(key);
  TWINSTORE_CHECK(entry != add_targets_.end());
  (delta < 0 ? entry->second.decrease : entry->second.increase) -= delta;
  unpin(entry);
}

void RecordView::end_adds(const wire::Commit& commit) {
  if (commit.sums().empty()) return;
  for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
    if (mutation.is_add()) end_add(mutation.key, mutation.delta);
  }
}

void RecordView::unpin(AddTargets::iterator target) {
  if (--target->second.pin_count > 0) return;
  has_unresolved_sum_ |= target->second.has_concurrent_sum;
  add_targets_.erase(target);
}

void RecordView::add_writes(const WriteList& writes) {
  for (const RecordWrite& write : writes) {
    if (const auto [entry, is_new] = unapplied_.try_emplace(write.key, &write); !is_new) {
      // The entry's key refers to the earlier write, which is destroyed first.
      unapplied_.erase(entry);
      unapplied_.emplace(write.key, &write);
    }
    if (const auto target = add_targets_.find(write.key); target != add_targets_.end())
      target->second.record = make_record_head(write.version, write.value);
  }
}

void RecordView::remove_writes(const WriteList& writes) {
  for (const RecordWrite& write : writes) {
    const auto entry = unapplied_.find(write.key);
    // Commits are applied in the order in which their writes were added.
    TWINSTORE_CHECK(entry != unapplied_.end());
    if (entry->second == &write) unapplied_.erase(entry);
  }
}

std::unique_ptr<RecordSnapshot> RecordView::capture(const std::string& start_key,
                                                    const std::string& end_key) const {
  auto snapshot = std::make_unique<RecordSnapshot>(cells_, start_key, end_key);
  for (const auto& [key, write] : unapplied_) {
    if (start_key <= key && key < end_key) snapshot->write(key, make_cell(write->version, write->value));
  }
  return snapshot;
}

}  // namespace twinstore
