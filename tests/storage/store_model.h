#pragma once

#include <set>

#include "storage/disk_store.h"

// What disk_store.h promises, as plain containers.

namespace twinstore {

using EntryKey = std::tuple<VolumeId, Epoch, LogIndex>;

struct LogModel {
  std::set<EntryKey> entries;
  std::map<VolumeId, std::string> metadata;

  void remove_volume(VolumeId volume) {
    std::erase_if(entries, [&](const EntryKey& key) { return std::get<0>(key) == volume; });
    metadata.erase(volume);
  }
  [[nodiscard]] LogModel select_volume(VolumeId volume) const {
    LogModel selected = *this;
    std::erase_if(selected.entries, [&](const EntryKey& key) { return std::get<0>(key) != volume; });
    std::erase_if(selected.metadata, [&](const auto& entry) { return entry.first != volume; });
    return selected;
  }
};

struct VolumeModel {
  std::string header;
  LogIndex applied_index = 0;
  std::map<uint32_t, CellMap> generations;
};

struct CellModel {
  std::map<VolumeId, VolumeModel> volumes;

  void apply_batch(const StoreBatch& batch) {
    VolumeModel& volume = volumes[batch.space.volume];
    if (batch.dropped_generation) volume.generations.erase(*batch.dropped_generation);
    CellMap& cells = volume.generations[batch.space.generation];
    if (batch.cells) {
      for (const auto& [key, value] : *batch.cells) cells[std::string(key)] = value;
    }
    absl::erase_if(cells, [](const auto& cell) { return !cell.second; });
    volume.header = batch.header;
    volume.applied_index = batch.applied_index;
  }

  [[nodiscard]] VolumeModel get_volume(VolumeId id) const {
    return volumes.contains(id) ? volumes.at(id) : VolumeModel();
  }
  [[nodiscard]] CellMap get_cells(CellSpace space) const {
    return get_volume(space.volume).generations[space.generation];
  }
};

// A state and the changes since it was last known to be durable. A crash keeps a prefix of them.
template <typename State>
class ChangeHistory {
 public:
  using Change = std::function<void(State&)>;

  void add_change(Change change) {
    change(latest_);
    changes_.push_back(std::move(change));
  }
  // Returns a callback that marks the changes so far as durable.
  Task create_acknowledgement() {
    return [this, count = changes_.size()] { durable_count_ = std::max(durable_count_, count); };
  }
  [[nodiscard]] const State& get_latest() const { return latest_; }

  // The states that a crash may leave.
  [[nodiscard]] std::vector<State> list_possible_states() const {
    std::vector<State> states;
    State state = base_;
    for (size_t count = 0;; ++count) {
      if (count >= durable_count_) states.push_back(state);
      if (count == changes_.size()) return states;
      changes_[count](state);
    }
  }
  void reset_state(const State& state) {
    base_ = latest_ = state;
    changes_.clear();
    durable_count_ = 0;
  }

 private:
  State base_;
  State latest_;
  std::vector<Change> changes_;
  size_t durable_count_ = 0;
};

}  // namespace twinstore
