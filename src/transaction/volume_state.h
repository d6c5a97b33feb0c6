#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "replication/state_machine.h"
#include "transaction/decision_table.h"
#include "transaction/snapshot_set.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// A volume's committed transaction state: the same on every copy at the same log index.
class VolumeState final : public StateMachine {
 public:
  // The serving owner, which logs every command that is applied meanwhile. It is told of each prepare and
  // decision after it is applied.
  class Observer {
   public:
    virtual ~Observer() = default;
    // The prepare that is being applied, which saves parsing it.
    virtual std::shared_ptr<const wire::Prepare> take_logged_prepare() = 0;
    virtual void handle_applied_prepare(const wire::Prepare& prepare) = 0;
    virtual void handle_applied_decision(const wire::Decision& decision) = 0;
  };

  void apply(std::string_view command, CellBuffer& cells) override;
  [[nodiscard]] std::string save() const override;
  void restore(const std::string& state) override;
  [[nodiscard]] uint64_t get_max_version() const override { return max_timestamp_; }
  [[nodiscard]] uint64_t get_cell_version(const std::string& cell) const override;

  void set_observer(Observer* observer) { observer_ = observer; }

  // Local to this copy, and not saved.
  [[nodiscard]] SnapshotSet& get_snapshots() { return snapshots_; }
  // Whether a prepare with a timestamp up to `timestamp` is undecided.
  [[nodiscard]] bool has_undecided(Timestamp timestamp) const;

  [[nodiscard]] const auto& get_prepared() const { return prepared_; }
  [[nodiscard]] const DecisionTable& get_decided() const { return decided_; }
  // Every later prepare has a higher timestamp.
  [[nodiscard]] Timestamp get_max_timestamp() const { return max_timestamp_; }
  // Attempts that started at or before it can no longer be prepared.
  [[nodiscard]] Timestamp get_horizon() const { return horizon_; }
  // Its volume is not set.
  [[nodiscard]] wire::Watermark make_watermark() const;

 private:
  void apply_prepare(std::string_view message);
  void apply_decision(const wire::Decision& decision, CellBuffer& cells);
  void apply_snapshot_step(const wire::SnapshotStep& step, CellBuffer& cells);
  void apply_forget(const wire::Forget& forget);

  absl::btree_map<AttemptId, std::shared_ptr<const wire::Prepare>> prepared_;
  DecisionTable decided_;
  Timestamp max_timestamp_ = 0;
  Timestamp horizon_ = 0;
  SnapshotSet snapshots_;
  Observer* observer_ = nullptr;
};

}  // namespace twinstore
