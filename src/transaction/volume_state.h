#pragma once

#include "replication/state_machine.h"
#include "transaction/applied_records.h"
#include "transaction/snapshot/open_owner_snapshots.h"
#include "transaction/snapshot/snapshot_set.h"
#include "upgrade/transaction/format2_attempts.h"

namespace twinstore {

// A volume's committed state beside its cells: the same on every copy at the same log index.
class VolumeState final : public StateMachine {
 public:
  // The serving owner, which logs every command that is applied meanwhile.
  class Observer {
   public:
    virtual ~Observer() = default;
    // The commit that is being applied, which saves parsing it.
    [[nodiscard]] virtual const wire::Commit& get_next_commit() const = 0;
    virtual void handle_applied_commit() = 0;
  };

  // Implements the steps of a salvage that need the commit logs' records.
  class GapHandler {
   public:
    virtual ~GapHandler() = default;
    virtual bool try_fill_gap(const GapEnd& end) = 0;
    virtual std::optional<uint64_t> find_max_affected_version(uint64_t version) = 0;
  };

  void apply(std::string_view command, CellBuffer& cells) override;
  [[nodiscard]] std::string save() const override;
  void restore(const std::string& state) override;
  [[nodiscard]] uint64_t get_max_version() const override { return max_timestamp_; }
  [[nodiscard]] uint64_t get_min_later_version() const override { return min_later_timestamp_; }
  [[nodiscard]] uint64_t get_max_earlier_version() const override { return max_earlier_timestamp_; }
  void raise_max_version(uint64_t version) override { max_timestamp_ = std::max(max_timestamp_, version); }
  [[nodiscard]] std::string make_epoch_command() const override;
  [[nodiscard]] std::optional<std::string> parse_epoch_command(std::string_view command) const override;
  bool try_fill_gap(const GapEnd& end) override { return gap_handler_->try_fill_gap(end); }
  std::optional<uint64_t> find_max_affected_version(uint64_t version) override {
    return gap_handler_->find_max_affected_version(version);
  }

  void apply_commit(const wire::Commit& commit, CellBuffer& cells);
  void set_gap_handler(GapHandler* handler) { gap_handler_ = handler; }
  void set_observer(Observer* observer) { observer_ = observer; }
  // It receives the message of each staging command that has been applied.
  void set_staging_observer(std::function<void(std::string_view)> observer) {
    staging_observer_ = std::move(observer);
  }

  // Local to this copy, and not saved.
  [[nodiscard]] SnapshotSet& get_snapshots() { return snapshots_; }
  [[nodiscard]] OpenOwnerSnapshots& get_owner_snapshots() { return owner_snapshots_; }
  [[nodiscard]] uint64_t get_applied_step_count() const { return applied_step_count_; }
  [[nodiscard]] uint64_t get_applied_purge_count() const { return applied_purge_count_; }

  [[nodiscard]] bool has_applied(VolumeId log, Timestamp timestamp) const {
    return applied_.contains(log, timestamp);
  }
  // Those that are not applied, in an order in which they can be.
  [[nodiscard]] std::vector<wire::Commit> select_missing_commits(std::vector<wire::Commit> commits) const;
  // The latest one; see get_excluded_logs().
  [[nodiscard]] const wire::LogExclusion& get_log_exclusion() const { return log_exclusion_; }
  [[nodiscard]] const wire::ForeignCellPurge::Progress& get_purge_progress() const { return purge_progress_; }
  // Whether the next entries may have direct commits.
  [[nodiscard]] bool is_loading() const { return is_loading_; }
  [[nodiscard]] const Format2Attempts& get_format2_attempts() const { return format2_; }
  // Every later vote has a higher timestamp.
  [[nodiscard]] Timestamp get_max_timestamp() const { return max_timestamp_; }

 private:
  void apply_snapshot_step(const wire::SnapshotStep& step, CellBuffer& cells);
  void apply_purge(const wire::ForeignCellPurge& purge, CellBuffer& cells);

  AppliedRecords applied_;
  wire::LogExclusion log_exclusion_;
  wire::ForeignCellPurge::Progress purge_progress_;
  bool is_loading_ = false;
  Format2Attempts format2_;
  Timestamp max_timestamp_ = 0;
  Timestamp min_later_timestamp_ = 0;
  Timestamp max_earlier_timestamp_ = 0;
  SnapshotSet snapshots_;
  OpenOwnerSnapshots owner_snapshots_;
  uint64_t applied_step_count_ = 0;
  uint64_t applied_purge_count_ = 0;
  Observer* observer_ = nullptr;
  std::function<void(std::string_view)> staging_observer_;
  GapHandler* gap_handler_ = nullptr;
};

}  // namespace twinstore
