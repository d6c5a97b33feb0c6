#include "transaction/record_view.h"

#include <limits>

#include "common/check.h"

namespace twinstore {

v1::Record RecordView::PinnedRecord::make_record() const {
  v1::Record record;
  record.set_version(version);
  if (value) *record.mutable_value() = *value;
  return record;
}

void RecordView::begin_add(const std::string& key, int64_t delta, WorkClass work_class, Task done) {
  PinnedRecord& pinned = pinned_[key];
  ++pinned.pin_count;
  (delta < 0 ? pinned.decrease : pinned.increase) += delta;
  if (pinned.is_loaded) return done();
  // The load holds a pin of its own: a concurrent add may commit meanwhile, and must not be overwritten.
  ++pinned.pin_count;
  cells_.read(key, work_class, lifetime_.bind([this, key, &pinned, done = std::move(done)](CellValue cell) {
    if (!std::exchange(pinned.is_loaded, true)) {
      v1::Record record = decode_record(std::move(cell));
      pinned.version = record.version();
      pinned.value.reset(record.release_value());
    }
    unpin(key);
    done();
  }));
}

Result<wire::Sum> RecordView::compute_sum(const std::string& key, int64_t delta, bool check_range) const {
  const PinnedRecord& pinned = pinned_.at(key);
  TWINSTORE_CHECK(pinned.is_loaded);
  if (pinned.value && !pinned.value->has_integer()) {
    return make_error(ErrorCode::kInvalidArgument, "add to key \"{}\": the record holds {}, not an integer",
                      key, pinned.value->has_text() ? "text" : "data");
  }
  const int64_t value = pinned.value ? pinned.value->integer() : 0;
  if (check_range && (delta < 0 ? value + pinned.decrease < std::numeric_limits<int64_t>::min()
                                : value + pinned.increase > std::numeric_limits<int64_t>::max())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "add to key \"{}\": delta {} and the adds in progress exceed the 64-bit integer range",
                      key, delta);
  }
  wire::Sum sum;
  sum.set_value(value + delta);
  sum.set_version(pinned.version);
  return sum;
}

void RecordView::end_add(const std::string& key, int64_t delta) {
  PinnedRecord& pinned = pinned_.at(key);
  (delta < 0 ? pinned.decrease : pinned.increase) -= delta;
  unpin(key);
}

void RecordView::write(const std::string& key, Timestamp version, std::shared_ptr<const v1::Value> value) {
  PinnedRecord& pinned = pinned_[key];
  ++pinned.pin_count;
  pinned.is_loaded = true;
  pinned.version = version;
  pinned.value = std::move(value);
}

std::unique_ptr<RecordSnapshot> RecordView::capture(const std::string& start_key,
                                                    const std::string& end_key) const {
  auto snapshot = std::make_unique<RecordSnapshot>(cells_, start_key, end_key);
  for (const auto& [key, pinned] : pinned_) {
    if (pinned.is_loaded && start_key <= key && key < end_key)
      snapshot->write(key, pinned.version, pinned.value.get());
  }
  return snapshot;
}

void RecordView::unpin(const std::string& key) {
  const auto found = pinned_.find(key);
  if (--found->second.pin_count == 0) pinned_.erase(found);
}

}  // namespace twinstore
