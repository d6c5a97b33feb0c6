#include "transaction/salvaging_state_machine.h"

#include <algorithm>

#include "common/stored_message.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"

namespace twinstore {
namespace {

// Replaces the owner's epoch, which no logged prepare needs, so that the mark survives a restart.
constexpr Epoch kBeforeGap = UINT64_MAX;

std::string remove_superseded(std::string_view mutations, const RecordOperationList& writes) {
  std::string remaining;
  for (const RecordOperation& operation : decode_operations(mutations)) {
    const auto write = std::ranges::find(writes, operation.key, &RecordOperation::key);
    const bool is_superseded = write != writes.end();
    if (is_superseded && !(operation.is_add() && write->is_add())) continue;
    v1::Mutation mutation;
    mutation.set_key(std::string(operation.key));
    if (operation.is_add()) {
      // The later sum includes this add. It stays, because its decision may follow with one sum per add.
      mutation.mutable_add()->set_delta(is_superseded ? 0 : operation.delta);
      mutation.mutable_add()->set_return_value(operation.kind == RecordOperation::Kind::kAddReturningValue);
    } else if (operation.kind == RecordOperation::Kind::kPut) {
      *mutation.mutable_put() = decode_record(make_cell(1, operation.value)).value();
    }
    append_operation(remaining, mutation);
  }
  return remaining;
}

}  // namespace

void SalvagingStateMachine::skip_lost_commands() {
  auto checkpoint = parse_stored<wire::VolumeCheckpoint>(state_.save());
  for (wire::Prepare& prepare : *checkpoint.mutable_prepared()) prepare.set_owner_since_epoch(kBeforeGap);
  state_.restore(checkpoint.SerializeAsString());
}

void SalvagingStateMachine::apply_salvaged(std::string_view command, CellBuffer& cells) {
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    // Snapshot steps concern ended scans. Decisions are not forgotten, because the other participants of an
    // attempt may have lost theirs.
    std::string accepted;
    if (kind == CommandKind::kPrepare) {
      const auto prepare = parse_stored<wire::Prepare>(message);
      if (prepare.timestamp() > state_.get_max_timestamp() &&
          !state_.get_prepared().contains(prepare.attempt_id())) {
        append_command(accepted, kind, prepare);
      }
    } else if (kind == CommandKind::kDecision) {
      const auto decision = parse_stored<wire::Decision>(message);
      if (accept_decision(decision)) append_command(accepted, kind, decision);
    }
    state_.apply(accepted, cells);
  });
}

bool SalvagingStateMachine::accept_decision(const wire::Decision& decision) {
  const auto prepared = state_.get_prepared().find(decision.attempt_id());
  if (prepared == state_.get_prepared().end()) {
    return decision.commit_timestamp() == 0 &&
           state_.get_decided().find_decision(decision.attempt_id()) == nullptr;
  }
  if (decision.commit_timestamp() != 0) {
    const std::shared_ptr<const wire::Prepare> prepare = prepared->second;
    drop_superseded_mutations(decision.attempt_id(), decode_operations(prepare->mutations()));
  }
  return true;
}

void SalvagingStateMachine::drop_superseded_mutations(AttemptId writer, const RecordOperationList& writes) {
  std::map<AttemptId, std::string> changed;
  for (const auto& [id, prepare] : state_.get_prepared()) {
    if (prepare->owner_since_epoch() != kBeforeGap ||
        prepare->timestamp() >= state_.get_prepared().at(writer)->timestamp()) {
      continue;
    }
    std::string mutations = remove_superseded(prepare->mutations(), writes);
    if (mutations != prepare->mutations()) changed[id] = std::move(mutations);
  }
  if (changed.empty()) return;
  auto checkpoint = parse_stored<wire::VolumeCheckpoint>(state_.save());
  for (wire::Prepare& prepare : *checkpoint.mutable_prepared()) {
    if (const auto found = changed.find(prepare.attempt_id()); found != changed.end())
      prepare.set_mutations(found->second);
  }
  state_.restore(checkpoint.SerializeAsString());
}

}  // namespace twinstore
