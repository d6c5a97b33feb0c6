#pragma once

#include <optional>
#include <string>
#include <vector>

#include "replication/cell_buffer.h"

namespace twinstore {

// What a salvage knows about the history at the end of entries that it has to skip.
struct GapEnd {
  // From StateMachine::save() or parse_epoch_command(). Absent if no copy has a state from there.
  std::optional<std::string> state;
  // The epoch in which the log continues.
  Epoch next_epoch = 0;
};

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
  // The size of the commands that save() copies.
  [[nodiscard]] virtual size_t get_retained_bytes() const { return 0; }
  // No applied command wrote a cell with a higher version, which is its first 8 bytes.
  [[nodiscard]] virtual uint64_t get_max_version() const = 0;
  // No command after the applied ones commits at a lower version.
  [[nodiscard]] virtual uint64_t get_min_later_version() const { return get_max_version(); }
  // As of the last applied command that states it: no command before that one, even if a salvage has skipped
  // it, commits at a higher version.
  [[nodiscard]] virtual uint64_t get_max_earlier_version() const { return get_max_version(); }
  // A salvage has copied cells with versions up to `version`.
  virtual void raise_max_version(uint64_t /*version*/) {}

  // For a log whose uncommitted commands can be discarded: the versions that `command` commits at.
  [[nodiscard]] virtual std::vector<uint64_t> list_versions(std::string_view /*command*/) const { return {}; }
  // A command that cancels the earlier ones at `versions`, if it commits together with them.
  [[nodiscard]] virtual std::string make_discard_command(const std::vector<uint64_t>& /*versions*/) const {
    return {};
  }

  // A command that changes nothing, and holds what try_fill_gap() needs of the current state.
  [[nodiscard]] virtual std::string make_epoch_command() const { return {}; }
  // The state in `command`, if that is from make_epoch_command().
  [[nodiscard]] virtual std::optional<std::string> parse_epoch_command(std::string_view /*command*/) const {
    return std::nullopt;
  }
  // A salvage is about to skip lost entries. Applies those of their commands that are known from elsewhere.
  // The salvage repeats the call until it returns true.
  virtual bool try_fill_gap(const GapEnd& /*end*/) { return true; }
  // Cells below `version` may lack skipped writes. Returns the highest version among the commands that the
  // new owner will compute from such a cell, or 0. The salvage repeats the call until it returns a value.
  virtual std::optional<uint64_t> find_max_affected_version(uint64_t /*version*/) { return 0; }
};

}  // namespace twinstore
