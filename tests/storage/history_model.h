// The histories of volumes that split, as their owners would write them, and a state machine that applies
// them.
#pragma once

#include <xxhash.h>

#include "replication/entry_body.h"
#include "replication/lineage.h"
#include "replication/state_machine.h"

namespace twinstore {

// A command is a key, followed by "=" and the value unless it is a deletion.
inline std::pair<std::string, CellValue> parse_model_command(std::string_view command) {
  const size_t separator = command.find('=');
  return {std::string(command.substr(0, separator)),
          separator == std::string_view::npos ? CellValue() : std::string(command.substr(separator + 1))};
}

inline std::string hash_model_command(const std::string& state, std::string_view command) {
  return encode_integer(XXH64(command.data(), command.size(), XXH64(state.data(), state.size(), 0)));
}

// Its state is a hash of all applied commands.
class HashingStateMachine final : public StateMachine {
 public:
  void apply(std::string_view command, CellBuffer& cells) override {
    state_ = hash_model_command(state_, command);
    const auto [key, value] = parse_model_command(command);
    if (!key.empty()) cells.get_buffered().add_write(key, value);
  }
  [[nodiscard]] std::string save() const override { return state_; }
  void restore(const std::string& state) override { state_ = state; }
  [[nodiscard]] uint64_t get_max_version() const override { return 0; }

 private:
  std::string state_;
};

struct HistoryModel {
  [[nodiscard]] LogIndex get_last_index() const { return entries.size(); }
  [[nodiscard]] Epoch get_epoch() const { return get_last_epoch(lineage); }

  void add_entry(std::string command) {
    entries.push_back(
        {get_epoch(), get_last_index() + 1,
         std::make_shared<const std::string>(encode_entry_body(std::move(command), commit_index))});
  }

  // Drops the entries after `last_index`, which must not be committed.
  void start_epoch(LogIndex last_index) {
    entries.resize(last_index);
    lineage = extend_lineage(lineage, last_index, get_epoch() + 1, 1);
    add_entry("");
  }

  [[nodiscard]] std::vector<LogEntry> list_entries(LogIndex first, LogIndex last) const {
    return {entries.begin() + static_cast<ptrdiff_t>(first - 1),
            entries.begin() + static_cast<ptrdiff_t>(last)};
  }

  [[nodiscard]] CellMap compute_cells(LogIndex index) const {
    CellMap cells;
    for (const LogEntry& entry : list_entries(1, index)) {
      const auto [key, value] = parse_model_command(decode_entry_body(*entry.payload).command);
      cells.erase(key);
      if (value) cells[key] = value;
    }
    return cells;
  }

  [[nodiscard]] std::string compute_state(LogIndex index) const {
    std::string state;
    for (const LogEntry& entry : list_entries(1, index))
      state = hash_model_command(state, decode_entry_body(*entry.payload).command);
    return state;
  }

  wire::VolumeOrigin origin;
  wire::Lineage lineage;
  std::vector<LogEntry> entries;
  LogIndex commit_index = 0;
  // The volume's share.
  std::vector<std::string> keys;
};

}  // namespace twinstore
