#pragma once

#include "transaction/record_operation.h"
#include "transaction/volume_state.h"

namespace twinstore {

// Lets a VolumeState apply a log with gaps. A transaction is a prepare and a decision, and a gap may hold
// either one. A state machine whose commands are whole transactions needs none of this.
class SalvagingStateMachine final : public StateMachine {
 public:
  explicit SalvagingStateMachine(VolumeState& state) : state_(state) {}

  void apply(std::string_view command, CellBuffer& cells) override { state_.apply(command, cells); }
  [[nodiscard]] std::string save() const override { return state_.save(); }
  void restore(const std::string& state) override { state_.restore(state); }
  [[nodiscard]] uint64_t get_max_version() const override { return state_.get_max_version(); }
  [[nodiscard]] uint64_t get_cell_version(const std::string& cell) const override {
    return state_.get_cell_version(cell);
  }

  void skip_lost_commands() override;
  void apply_salvaged(std::string_view command, CellBuffer& cells) override;

 private:
  bool accept_decision(const wire::Decision& decision);
  // The attempts that were prepared before a gap are resolved once the volume serves. They must not undo or
  // repeat what `writes`, which committed after the gap, already reflect.
  void drop_superseded_mutations(AttemptId writer, const RecordOperationList& writes);

  VolumeState& state_;
};

}  // namespace twinstore
