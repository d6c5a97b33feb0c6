#pragma once

#include "backup/change_index.h"
#include "backup/timeline.h"

namespace twinstore {

// The states of records along a timeline.
class RecordHistory {
 public:
  using ChangeFilter = std::function<bool(const v1::Change&)>;
  using RecordHandler = std::function<Result<>(v1::Record&)>;
  // Receives a record's state before the change, whose version is 0 if it was absent.
  using StepHandler = std::function<Result<>(const v1::Record& before, const v1::Change&)>;

  // Reads the timeline's changes up to its last version that `is_needed` selects. It must select all or none
  // of a key's. `repository` must outlive the result.
  static Result<RecordHistory> load(const Repository& repository, const Timeline& timeline,
                                    const ChangeFilter& is_needed,
                                    const std::filesystem::path& work_directory);

  // For a change from after the timeline.
  Result<> add_change(const v1::Change& change) { return changes_->add_change(change); }

  // The records that exist at the end, in key order.
  Result<> read_records(const KeyRange& range, const RecordHandler& handle_record) const;
  // The changes since the base, by key and commit version.
  Result<> read_steps(const KeyRange& range, const StepHandler& handle_step) const;

 private:
  RecordHistory(const Repository& repository, const RepositoryBase& base,
                std::unique_ptr<ChangeIndex> changes)
      : repository_(&repository), base_(&base), changes_(std::move(changes)) {}

  // Either handler may be null. Without `handle_record`, only the base records that have changes are read.
  [[nodiscard]] Result<> merge_changes(const KeyRange& range, const RecordHandler& handle_record,
                                       const StepHandler& handle_step) const;

  const Repository* repository_;
  const RepositoryBase* base_;
  std::unique_ptr<ChangeIndex> changes_;
};

}  // namespace twinstore
