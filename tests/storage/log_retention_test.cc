// Checkpoints that a log beyond its retention requests.

#include "replication/entry_body.h"
#include "replication/replica.h"
#include "tests/api/manual_runtime.h"
#include "tests/storage/store_fixture.h"
#include "transaction/command_codec.h"
#include "transaction/commit_log_state.h"

namespace twinstore {
namespace {

constexpr size_t kRecordBytes = 200'000;

class LogRetentionTest : public StoreFixture {
 protected:
  void SetUp() override {
    reopen_disk();
    replica_ = std::make_unique<Replica>(runtime_, LocalDisk{1, 1, get_store()},
                                         StoredVolume{.id = kFirstCommitLogId}, state_);
    replica_->adopt_lineage(extend_lineage({}, 0, 1));
  }

  void commit_command(CommandKind kind, const auto& message) {
    std::string command;
    append_command(command, kind, message);
    const auto payload = std::make_shared<const std::string>(encode_entry_body(command, last_index_++));
    wait_for_task([&](Task done) { replica_->append({{1, last_index_, payload}}, std::move(done)); });
    replica_->advance_commit(last_index_);
  }

  // Returns the release of the records.
  wire::Release commit_records(int record_count) {
    wire::Release release;
    for (int index = 0; index < record_count; ++index) {
      wire::CommitRecord record;
      record.set_timestamp(last_index_ + 1);
      record.add_parts()->set_mutations(std::string(kRecordBytes, 'x'));
      release.add_timestamps(record.timestamp());
      commit_command(CommandKind::kRecord, record);
    }
    return release;
  }

  // Its time never advances, so no periodic checkpoint is due.
  ManualRuntime runtime_;
  CommitLogState state_;
  std::unique_ptr<Replica> replica_;
  LogIndex last_index_ = 0;
};

TEST_F(LogRetentionTest, ReleasedRecordsAreTrimmedAfterALargeHeaderAndUnreleasedOnesSurvive) {
  const wire::Release first_release = commit_records(20);
  wait_for_task([this](Task done) { replica_->write_checkpoint(std::move(done)); });
  commit_command(CommandKind::kRelease, first_release);
  const Timestamp unreleased_timestamp = commit_records(1).timestamps(0);
  // Less than four times the header's size.
  commit_command(CommandKind::kRelease, commit_records(60));

  // The record's index equals its timestamp.
  const auto is_trimmed = [&] {
    replica_->tick();
    const std::vector<LogRun> runs = get_store().get_runs(kFirstCommitLogId);
    return runs.empty() || runs.front().first > unreleased_timestamp;
  };
  // A segment grows until its successor is ready, so only later entries may take it beyond the retention.
  constexpr VolumeId kOtherVolume = 1;
  for (LogIndex index = 1; !loop_.run_until(is_trimmed, 2s); index += 20) {
    ASSERT_LT(index, 1200);
    append_entries(kOtherVolume, index, index + 19);
    write_cells(kOtherVolume, {}, index + 19);
  }

  replica_.reset();
  restart_process();
  CommitLogState restored_state;
  const Replica restored(runtime_, LocalDisk{1, 1, get_store()}, disk_.volumes.back(), restored_state);
  EXPECT_EQ(restored_state.get_records().size(), 1);
  EXPECT_EQ(restored_state.get_retained_bytes(), state_.get_records().at(unreleased_timestamp).size());
  EXPECT_EQ(restored_state.get_retained_bytes(), state_.get_retained_bytes());
}

TEST_F(StoreFixture, VolumesAreFlushedInTurnBeforeTheLogIsTrimmed) {
  constexpr VolumeId kVolumeCount = 14;
  constexpr VolumeId kBusyVolume = kVolumeCount + 1;
  options_.log_retention_bytes = 4 << 20;
  restart_process();
  for (VolumeId volume = 1; volume <= kVolumeCount; ++volume) {
    append_entries(volume, 1, 1);
    get_store().write({.space = {volume, 0}, .header = "header", .applied_index = 1}, [] {});
  }
  // 3.9 MB in all, which is more than seven segments and less than the retention.
  for (LogIndex index = 1; index <= 180; ++index) {
    append_entries(kBusyVolume, index, index);
    // The next segment is created in the background.
    if (index % 5 == 0) write_cells(kBusyVolume, {}, index);
  }
  ASSERT_EQ(get_store().get_runs(1).size(), 1);

  restart_process();
  const auto flushed_count = std::ranges::count_if(disk_.volumes, [&](const StoredVolume& volume) {
    return volume.id != kBusyVolume && !volume.header.empty();
  });
  EXPECT_GE(flushed_count, 2);
  EXPECT_LE(flushed_count, kVolumeCount / 2);
}

// After a loss, a copy that had applied index 100 acknowledges the entries of a history that forked at 10.
TEST_F(StoreFixture, C14EntriesBelowADivergedBaseAreNotTrimmed) {
  constexpr VolumeId kVolume = 1;
  constexpr VolumeId kOtherVolume = 2;
  reopen_disk();
  ManualRuntime runtime;
  CommitLogState state;
  auto replica =
      std::make_unique<Replica>(runtime, LocalDisk{1, 1, get_store()}, StoredVolume{.id = kVolume}, state);
  const auto append_run = [&](LogRun run) {
    std::vector<LogEntry> entries;
    for (LogIndex index = run.first; index <= run.last; ++index)
      entries.push_back({run.epoch, index, std::make_shared<const std::string>(encode_entry_body("", 0))});
    wait_for_task([&](Task done) { replica->append(entries, std::move(done)); });
  };
  // Until the segment with entry `first` of the other volume, which follows all so far, is trimmed.
  const auto exceed_retention = [&](LogIndex first) {
    append_entries(kOtherVolume, first, first + 149);
    write_cells(kOtherVolume, {}, first + 149);
    wait_until([&] { return get_store().get_runs(kOtherVolume).at(0).first > first + 50; });
  };
  const auto has_new_entries = [&] {
    return std::ranges::any_of(get_store().get_runs(kVolume), [](LogRun run) {
      return run.epoch == 2 && run.first == 11 && run.last == 40;
    });
  };
  replica->adopt_lineage(extend_lineage({}, 0, 1));
  append_run({1, 1, 100});
  replica->advance_commit(100);
  replica->write_checkpoint(nullptr);
  wait_for_task([&](Task done) { get_store().flush(kVolume, std::move(done)); });

  replica->adopt_lineage(extend_lineage(replica->get_lineage(), 10, 2));
  ASSERT_FALSE(replica->is_base_usable());
  append_run({2, 11, 40});
  // The store trims before any replica is loaded.
  replica.reset();
  opener_->discard_unsynced_writes();
  restart_process();
  exceed_retention(1);
  EXPECT_TRUE(has_new_entries());
}

}  // namespace
}  // namespace twinstore
