#include "transaction/volume_state.h"

#include <algorithm>

#include "common/check.h"
#include "common/stored_message.h"
#include "transaction/command_codec.h"
#include "transaction/purged_keys.h"
#include "transaction/record_cell.h"
#include "transaction/staging/staged_value.h"
#include "transaction/write_list.h"

namespace twinstore {

void VolumeState::apply(std::string_view command, CellBuffer& cells) {
  // Reused, so that its buffers are allocated once per entry.
  wire::Commit parsed;
  const Timestamp previous_timestamp = max_timestamp_;
  // Entries are lost whole, so the first new bound holds for all earlier ones.
  std::optional<Timestamp> first_bound;
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kAppliedRecords || kind == CommandKind::kValueTable) return;
    if (kind == CommandKind::kStagedValue) {
      apply_staging_command(message, cells);
      if (staging_observer_) staging_observer_(message);
    } else if (kind == CommandKind::kSnapshotStep) {
      apply_snapshot_step(parse_stored<wire::SnapshotStep>(message), cells);
    } else if (kind == CommandKind::kLogExclusion) {
      log_exclusion_ = parse_stored<wire::LogExclusion>(message);
      max_timestamp_ = std::max(max_timestamp_, log_exclusion_.timestamp());
    } else if (kind == CommandKind::kForeignCellPurge) {
      apply_purge(parse_stored<wire::ForeignCellPurge>(message), cells);
    } else if (kind == CommandKind::kLoadState) {
      is_loading_ = parse_stored<wire::LoadState>(message).is_loading();
    } else if (kind != CommandKind::kCommit) {
      if (const auto commit = format2_.apply_command(kind, message)) apply_commit(*commit, cells);
      max_timestamp_ = std::max(max_timestamp_, format2_.get_timestamp());
    } else if (observer_ != nullptr) {
      apply_commit(observer_->get_next_commit(), cells);
      observer_->handle_applied_commit();
    } else {
      TWINSTORE_CHECK(parsed.ParseFromArray(message.data(), static_cast<int>(message.size())));
      apply_commit(parsed, cells);
    }
    if (!first_bound && max_earlier_timestamp_ > previous_timestamp) first_bound = max_earlier_timestamp_;
  });
  max_earlier_timestamp_ = first_bound.value_or(max_earlier_timestamp_);
}

void VolumeState::apply_commit(const wire::Commit& commit, CellBuffer& cells) {
  // The offset matters only if a salvage has skipped the earlier commits.
  max_timestamp_ = std::max(max_timestamp_, commit.timestamp() + commit.earlier_commit_offset());
  if (commit.later_commit_offset() != 0) {
    min_later_timestamp_ = std::max(min_later_timestamp_, commit.timestamp() - commit.later_commit_offset());
    max_earlier_timestamp_ = max_timestamp_;
  }
  for (const RecordWrite& write : WriteList(commit)) {
    add_record_write(cells.get_buffered(), write.key, write.version, write.value);
    if (write.is_outcome) snapshots_.record_outcome(write.key, write.version, write.value);
  }
  snapshots_.record_commit(commit.mutations(), commit.timestamp());
  if (commit.log() != 0) applied_.add_commit(commit);
  if (commit.has_format2_decision()) format2_.apply_decision(commit.format2_decision());
}

void VolumeState::apply_snapshot_step(const wire::SnapshotStep& step, CellBuffer& cells) {
  ++applied_step_count_;
  max_timestamp_ = std::max({max_timestamp_, step.log_timestamp(), step.max_earlier_timestamp()});
  min_later_timestamp_ = std::max(min_later_timestamp_, step.log_timestamp());
  if (step.max_earlier_timestamp() != 0) max_earlier_timestamp_ = max_timestamp_;
  if (step.timestamp() == 0) {
    snapshots_.pin(step, max_timestamp_, cells);
  } else {
    snapshots_.close(step.snapshot_id(), step.timestamp());
  }
}

void VolumeState::apply_purge(const wire::ForeignCellPurge& purge, CellBuffer& cells) {
  ++applied_purge_count_;
  purge_progress_ = purge.progress();
  visit_purged_keys(purge,
                    [&](const std::string& key) { cells.get_buffered().add_write(key, std::nullopt); });
}

std::vector<wire::Commit> VolumeState::select_missing_commits(std::vector<wire::Commit> commits) const {
  std::erase_if(commits,
                [&](const wire::Commit& commit) { return has_applied(commit.log(), commit.timestamp()); });
  // Of two writes that do not commute, the later one has the higher timestamp (L8).
  std::ranges::stable_sort(commits, {}, &wire::Commit::timestamp);
  return commits;
}

std::string VolumeState::save() const {
  google::protobuf::Arena arena;
  auto& checkpoint = *google::protobuf::Arena::CreateMessage<wire::VolumeCheckpoint>(&arena);
  checkpoint.set_max_timestamp(max_timestamp_);
  checkpoint.set_later_commit_offset(max_timestamp_ - min_later_timestamp_);
  applied_.save(checkpoint);
  if (log_exclusion_.epoch() != 0) *checkpoint.mutable_log_exclusion() = log_exclusion_;
  if (purge_progress_.split_count() != 0) *checkpoint.mutable_purge_progress() = purge_progress_;
  checkpoint.set_is_loading(is_loading_);
  format2_.save(checkpoint);
  return checkpoint.SerializeAsString();
}

std::string VolumeState::make_epoch_command() const {
  wire::VolumeCheckpoint records;
  applied_.save(records);
  std::string command;
  append_command(command, CommandKind::kAppliedRecords, records);
  return command;
}

std::optional<std::string> VolumeState::parse_epoch_command(std::string_view command) const {
  std::optional<std::string> state;
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kAppliedRecords) state = message;
  });
  return state;
}

void VolumeState::restore(const std::string& state) {
  const auto checkpoint = parse_stored<wire::VolumeCheckpoint>(state);
  snapshots_ = {};
  owner_snapshots_ = {};
  max_timestamp_ = checkpoint.max_timestamp();
  min_later_timestamp_ =
      checkpoint.has_later_commit_offset() ? max_timestamp_ - checkpoint.later_commit_offset() : 0;
  applied_.restore(checkpoint);
  log_exclusion_ = checkpoint.log_exclusion();
  purge_progress_ = checkpoint.purge_progress();
  is_loading_ = checkpoint.is_loading();
  format2_ = Format2Attempts(checkpoint);
}

}  // namespace twinstore
