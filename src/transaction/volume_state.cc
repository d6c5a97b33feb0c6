#include "transaction/volume_state.h"

#include <algorithm>

#include "common/check.h"
#include "common/stored_message.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/write_list.h"

namespace twinstore {
namespace {

std::shared_ptr<const wire::Prepare> parse_prepare(std::string_view message) {
  auto prepare = std::make_shared<wire::Prepare>();
  TWINSTORE_CHECK(prepare->ParseFromArray(message.data(), static_cast<int>(message.size())));
  return prepare;
}

}  // namespace

void VolumeState::apply(std::string_view command, CellBuffer& cells) {
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kPrepare) {
      apply_prepare(message);
    } else if (kind == CommandKind::kDecision) {
      apply_decision(parse_stored<wire::Decision>(message), cells);
    } else if (kind == CommandKind::kSnapshotStep) {
      apply_snapshot_step(parse_stored<wire::SnapshotStep>(message), cells);
    } else {
      TWINSTORE_CHECK(kind == CommandKind::kForget);
      apply_forget(parse_stored<wire::Forget>(message));
    }
  });
}

void VolumeState::apply_prepare(std::string_view message) {
  const auto stored = observer_ != nullptr ? observer_->take_logged_prepare() : parse_prepare(message);
  TWINSTORE_CHECK(stored->timestamp() > max_timestamp_);
  max_timestamp_ = stored->timestamp();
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
    for (const RecordWrite& write : WriteList(*prepared.mapped(), decision)) {
      cells.put(std::string(write.key), make_cell(write.version, write.value));
      if (write.key < kFirstRecordKey) snapshots_.record_outcome(write.key, write.version, write.value);
    }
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

uint64_t VolumeState::get_cell_version(const std::string& cell) const { return get_commit_timestamp(cell); }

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
  const auto checkpoint = parse_stored<wire::VolumeCheckpoint>(state);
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
