#pragma once

#include <map>

#include "common/key_range.h"
#include "replication/cell_buffer.h"

namespace twinstore {

struct RangeKeyPage {
  // In order.
  std::vector<std::string> keys;
  // Where the range continues; empty at its end.
  std::string next_key;
};

// By key, whether a write leaves the record present.
using KeyPresence = std::map<std::string, bool>;

// Lists up to `max_count` keys that have a record, and perhaps none although the range continues. It takes no
// snapshot and reads no large value, so the page is exact only while nothing writes to `range`.
// `later_writes` override `cells`. `done` never runs inline, nor after the cancellation.
void list_range_keys(const CellBuffer& cells, const KeyRange& range, KeyPresence later_writes,
                     size_t max_count, WorkClass work_class, const CancellationToken& cancellation,
                     std::function<void(RangeKeyPage)> done);

}  // namespace twinstore
