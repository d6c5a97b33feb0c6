#include "transaction/commit_log_state.h"

#include "common/stored_message.h"
#include "transaction/command_codec.h"

namespace twinstore {

void CommitLogState::apply(std::string_view command, CellBuffer& /*cells*/) {
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kRelease) {
      const auto release = parse_stored<wire::Release>(message);
      for (const Timestamp timestamp : release.timestamps()) records_.erase(timestamp);
      return;
    }
    TWINSTORE_CHECK(kind == CommandKind::kRecord);
    Record record =
        observer_ != nullptr
            ? observer_->commit_next_record()
            : std::make_shared<const wire::CommitRecord>(parse_stored<wire::CommitRecord>(message));
    TWINSTORE_CHECK(record->timestamp() > max_timestamp_);
    max_timestamp_ = record->timestamp();
    records_.emplace_hint(records_.end(), max_timestamp_, std::move(record));
  });
}

std::string CommitLogState::save() const {
  wire::CommitLogCheckpoint checkpoint;
  for (const auto& [timestamp, record] : records_) *checkpoint.add_unreleased() = *record;
  checkpoint.set_max_timestamp(max_timestamp_);
  return checkpoint.SerializeAsString();
}

void CommitLogState::restore(const std::string& state) {
  auto checkpoint = parse_stored<wire::CommitLogCheckpoint>(state);
  records_.clear();
  for (wire::CommitRecord& record : *checkpoint.mutable_unreleased()) {
    const Timestamp timestamp = record.timestamp();
    records_.emplace(timestamp, std::make_shared<const wire::CommitRecord>(std::move(record)));
  }
  max_timestamp_ = checkpoint.max_timestamp();
}

}  // namespace twinstore
