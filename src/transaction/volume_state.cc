#include "transaction/volume_state.h"

#include <algorithm>

#include "common/check.h"
#include "transaction/record_cell.h"

namespace twinstore {

void VolumeState::apply(const std::string& command, CellBuffer& cells) {
  wire::CommandBatch batch;
  TWINSTORE_CHECK(batch.ParseFromString(command));
  for (wire::CommandBatch::Command& step : *batch.mutable_commands()) {
    if (step.has_prepare()) {
      apply_prepare(*step.mutable_prepare());
    } else if (step.has_decision()) {
      apply_decision(step.decision(), cells);
    } else if (step.has_snapshot_step()) {
      apply_snapshot_step(step.snapshot_step(), cells);
    } else {
      TWINSTORE_CHECK(step.has_forget());
      apply_forget(step.forget());
    }
  }
}

void VolumeState::apply_prepare(wire::Prepare& prepare) {
  TWINSTORE_CHECK(prepare.timestamp() > max_timestamp_);
  max_timestamp_ = prepare.timestamp();
  const auto stored = std::make_shared<const wire::Prepare>(std::move(prepare));
  TWINSTORE_CHECK(prepared_.emplace(stored->attempt_id(), stored).second);
  if (observer_ != nullptr) observer_->handle_applied_prepare(*stored);
}

void VolumeState::apply_decision(const wire::Decision& decision, CellBuffer& cells) {
  RetainedDecision retained{.attempt = decision.attempt_id(),
                            .start_timestamp = decision.start_timestamp(),
                            .commit_timestamp = decision.commit_timestamp()};
  max_timestamp_ = std::max(max_timestamp_, retained.get_timestamp());
  const auto prepared = prepared_.extract(decision.attempt_id());
  if (decision.commit_timestamp() != 0) {
    TWINSTORE_CHECK(!prepared.empty());
    visit_writes(
        prepared.mapped(), decision,
        [&](const std::string& key, Timestamp version, const std::shared_ptr<const v1::Value>& value) {
          cells.put(key, value ? CellValue(encode_record(version, *value)) : std::nullopt);
        });
    snapshots_.record_commit(prepared.mapped(), decision.commit_timestamp());
    retained.durability = decision.durability();
    retained.results.assign(decision.results().begin(), decision.results().end());
    retained.participants.assign(prepared.mapped()->participants().begin(),
                                 prepared.mapped()->participants().end());
  }
  // Kept for a single-volume attempt too: a repeated prepare could time out on a lock before it finds the
  // stored outcome, and the committed attempt would then be refused.
  decided_.add_decision(std::move(retained));
  if (observer_ != nullptr) observer_->handle_applied_decision(decision);
}

void VolumeState::apply_snapshot_step(const wire::SnapshotStep& step, CellBuffer& cells) {
  // A step takes a timestamp of its own, so that the owner can tell when it is applied.
  max_timestamp_ = std::max(max_timestamp_, step.log_timestamp());
  if (step.timestamp() == 0) {
    snapshots_.pin(step.snapshot_id(), max_timestamp_, cells);
  } else {
    snapshots_.close(step.snapshot_id(), step.timestamp());
  }
}

bool VolumeState::has_undecided(Timestamp timestamp) const {
  return std::ranges::any_of(prepared_,
                             [&](const auto& entry) { return entry.second->timestamp() <= timestamp; });
}

void VolumeState::apply_forget(const wire::Forget& forget) {
  decided_.remove_decisions([&](const RetainedDecision& decision) {
    if (decision.get_timestamp() > forget.through_timestamp() ||
        std::ranges::binary_search(forget.retained_attempts(), decision.attempt)) {
      return false;
    }
    horizon_ = std::max(horizon_, decision.start_timestamp);
    return true;
  });
}

wire::Watermark VolumeState::make_watermark() const {
  wire::Watermark watermark;
  watermark.set_timestamp(max_timestamp_);
  for (const auto& [id, prepare] : prepared_) watermark.add_undecided_attempts(id);
  return watermark;
}

uint64_t VolumeState::get_cell_version(const std::string& key, const std::string& cell) const {
  return get_commit_timestamp(key, cell);
}

std::string VolumeState::save() const {
  google::protobuf::Arena arena;
  auto& checkpoint = *google::protobuf::Arena::CreateMessage<wire::VolumeCheckpoint>(&arena);
  for (const auto& [id, prepare] : prepared_) *checkpoint.add_prepared() = *prepare;
  decided_.save(*checkpoint.mutable_decided());
  checkpoint.set_max_timestamp(max_timestamp_);
  checkpoint.set_horizon(horizon_);
  return checkpoint.SerializeAsString();
}

void VolumeState::restore(const std::string& state) {
  wire::VolumeCheckpoint checkpoint;
  TWINSTORE_CHECK(checkpoint.ParseFromString(state));
  snapshots_ = {};
  prepared_.clear();
  for (const wire::Prepare& prepare : checkpoint.prepared()) {
    prepared_.emplace(prepare.attempt_id(), std::make_shared<const wire::Prepare>(prepare));
  }
  decided_ = DecisionTable::restore(checkpoint.decided());
  max_timestamp_ = checkpoint.max_timestamp();
  horizon_ = checkpoint.horizon();
}

}  // namespace twinstore
