#pragma once

#include <string>

#include "replication/cell_buffer.h"

namespace twinstore {

// What a volume's log drives. It is deterministic, and writes cells without reading them: a snapshot's
// chunks may then reflect different indexes, and replaying the log from the earliest makes them exact.
class StateMachine {
 public:
  virtual ~StateMachine() = default;

  // Applies the command of a committed entry. An empty one changes nothing.
  virtual void apply(std::string_view command, CellBuffer& cells) = 0;
  // The state outside the cells. Empty is the initial state.
  [[nodiscard]] virtual std::string save() const = 0;
  virtual void restore(const std::string& state) = 0;
  // No applied command wrote a cell with a higher version, which is its first 8 bytes.
  [[nodiscard]] virtual uint64_t get_max_version() const = 0;

  // A salvage is about to skip lost entries, and to continue in `next_epoch`. Applies the lost commands that
  // are known from elsewhere. The salvage repeats the call until it returns true.
  virtual bool try_fill_gap(Epoch /*next_epoch*/) { return true; }
};

}  // namespace twinstore
