#include "transaction/commit_log_state.h"

#include "common/stored_message.h"
#include "transaction/command_codec.h"

namespace twinstore {
namespace {

// The timestamp is a serialized CommitRecord's first field.
Timestamp read_timestamp(std::string_view record) {
  constexpr size_t kFieldBytes = 1 + sizeof(Timestamp);
  return parse_stored<wire::CommitRecord>(record.substr(0, kFieldBytes)).timestamp();
}

}  // namespace

void CommitLogState::apply(std::string_view command, CellBuffer& /*cells*/) {
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kRelease) {
      const auto release = parse_stored<wire::Release>(message);
      for (const Timestamp timestamp : release.timestamps()) {
        if (const auto record = records_.extract(timestamp)) record_bytes_ -= record.mapped().size();
      }
      return;
    }
    TWINSTORE_CHECK(kind == CommandKind::kRecord);
    const Timestamp timestamp = read_timestamp(message);
    // A salvage may have taken the record from a snapshot already.
    TWINSTORE_CHECK(timestamp > max_timestamp_ || observer_ == nullptr);
    max_timestamp_ = std::max(max_timestamp_, timestamp);
    add_record(timestamp, std::string(message));
    if (observer_ != nullptr) observer_->commit_next_record();
  });
}

std::vector<uint64_t> CommitLogState::list_versions(std::string_view command) const {
  std::vector<uint64_t> versions;
  visit_commands(command, [&](CommandKind kind, std::string_view message) {
    if (kind == CommandKind::kRecord) versions.push_back(read_timestamp(message));
  });
  return versions;
}

std::string CommitLogState::make_discard_command(const std::vector<uint64_t>& versions) const {
  wire::Release release;
  release.mutable_timestamps()->Assign(versions.begin(), versions.end());
  std::string command;
  append_command(command, CommandKind::kRelease, release);
  return command;
}

std::string CommitLogState::save() const {
  wire::CommitLogCheckpoint checkpoint;
  for (const auto& [timestamp, record] : records_) checkpoint.add_unreleased(record);
  checkpoint.set_max_timestamp(max_timestamp_);
  return checkpoint.SerializeAsString();
}

void CommitLogState::restore(const std::string& state) {
  records_.clear();
  record_bytes_ = 0;
  max_timestamp_ = 0;
  merge_state(state);
}

bool CommitLogState::try_fill_gap(const GapEnd& end) {
  if (end.state) merge_state(*end.state);
  return true;
}

void CommitLogState::add_record(Timestamp timestamp, std::string record) {
  const auto [entry, is_new] = records_.try_emplace(timestamp, std::move(record));
  if (is_new) record_bytes_ += entry->second.size();
}

void CommitLogState::merge_state(const std::string& state) {
  auto checkpoint = parse_stored<wire::CommitLogCheckpoint>(state);
  for (std::string& record : *checkpoint.mutable_unreleased()) {
    const Timestamp timestamp = read_timestamp(record);
    add_record(timestamp, std::move(record));
  }
  max_timestamp_ = std::max(max_timestamp_, checkpoint.max_timestamp());
}

}  // namespace twinstore
