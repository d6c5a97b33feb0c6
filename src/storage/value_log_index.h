#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "storage/value_spans.h"

namespace twinstore {

// The value files that the log still needs, and the values that it has recently written or read. A cell with
// one of those values refers to the log's copy instead of writing another. Thread-safe.
class ValueLogIndex {
 public:
  ValueLogIndex();

  void add_file(ValueFileNumber number);
  void remove_file(ValueFileNumber number);
  [[nodiscard]] bool has_file(ValueFileNumber number) const;

  // `span` has its bytes and its location, which is durable.
  void add_value(VolumeId volume, const ValueSpan& span);
  // The extent lacks its checksum. Empty if the cell's value is not known to be in one of the files.
  [[nodiscard]] std::optional<ValueExtent> find_cell(VolumeId volume, std::string_view cell) const;
  // Makes find_cell() miss `cell`.
  void remove_cell(VolumeId volume, std::string_view cell);

 private:
  // The volume, the cell's version, the value's size and a hash of the value.
  using Key = std::tuple<VolumeId, Timestamp, size_t, std::pair<uint64_t, uint64_t>>;

  [[nodiscard]] Key make_key(VolumeId volume, Timestamp version, std::string_view value) const;

  // Secret, so that no client can construct two values with one hash.
  const uint64_t seed_;
  mutable std::mutex mutex_;
  std::set<ValueFileNumber> files_;
  std::map<Key, ValueExtent> extents_;
  // Of `extents_`, oldest first.
  std::deque<Key> keys_;
};

}  // namespace twinstore
