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

  // Returns the group of a key; see ChangeIndex.
  using GroupSelector = std::function<uint8_t(const std::string&)>;

  // Reads the timeline's changes up to its last version that `is_needed` selects. It must select all or none
  // of a key's. `repository` must outlive the result.
  static Result<RecordHistory> load(const Repository& repository, const Timeline& timeline,
                                    const ChangeFilter& is_needed,
                                    const std::filesystem::path& work_directory,
                                    const GroupSelector& select_group = nullptr);

  [[nodiscard]] const ChangeIndex& get_changes() const { return *changes_; }

  // For a change from after the timeline, in a history without groups.
  Result<> add_change(const v1::Change& change) { return changes_->add_change(change); }

  // The records that exist at the end, in key order.
  Result<> read_records(const KeyRange& range, const RecordHandler& handle_record) const;
  // The changes since the base, by key and commit version.
  Result<> read_steps(const KeyRange& range, const StepHandler& handle_step) const;

 private:
  RecordHistory(const Repository& repository, const RepositoryBase& base,
                std::unique_ptr<ChangeIndex> changes)
      : repository_(&repository), base_(&base), changes_(std::move(changes)) {}

  const Repository* repository_;
  const RepositoryBase* base_;
  std::unique_ptr<ChangeIndex> changes_;
};

// Passes changes to its argument, by key and commit version.
using ChangeSource = std::function<Result<>(const ChangeIndex::ChangeHandler&)>;

// The records of `base` in `range`, in key order, after the changes of `read_changes`. Each function may be
// null. Without `handle_record`, only the records that have changes are read.
Result<> read_base_records(const Repository& repository, const RepositoryBase& base, const KeyRange& range,
                           const ChangeSource& read_changes,
                           const RecordHistory::RecordHandler& handle_record,
                           const RecordHistory::StepHandler& handle_step = nullptr);

}  // namespace twinstore
