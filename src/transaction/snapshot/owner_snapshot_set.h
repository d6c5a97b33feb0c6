#pragma once

#include <map>

#include "transaction/hybrid_clock.h"
#include "transaction/lock_table.h"
#include "transaction/record_view.h"
#include "transaction/snapshot/open_owner_snapshots.h"

namespace twinstore {

// Opens snapshots of key ranges on the serving owner alone. Nothing is logged, and no write waits for them.
//
// A pin waits for the range's current writers, and then captures its records. A close at T raises the clock
// above T and waits again. The snapshot is the captured records plus the later commits up to T.
class OwnerSnapshotSet {
 public:
  // Each is dropped if the snapshot is, or if the step is repeated before it has finished.
  using PinCallback = std::function<void(Timestamp)>;
  using OpenCallback = std::function<void(OpenOwnerSnapshots::Snapshot)>;

  OwnerSnapshotSet(Runtime& runtime, HybridClock& clock, const LockTable& locks, const RecordView& records)
      : runtime_(runtime), clock_(clock), locks_(locks), records_(records) {}

  // `done` receives the lowest timestamp at which the snapshot may be closed.
  void pin(SnapshotId id, const std::string& start_key, const std::string& end_key, PinCallback done);
  // The snapshot's instance is `timestamp`. Returns false, and drops `done`, if the pin is lost.
  bool try_close(SnapshotId id, Timestamp timestamp, OpenCallback done);
  // Pins and closes a snapshot of this volume alone.
  void open(SnapshotId id, const std::string& start_key, const std::string& end_key, OpenCallback done);
  // try_close() finishes only once `condition` accepts the snapshot's timestamp. advance() asks it again.
  void set_close_condition(std::function<bool(Timestamp)> condition) { may_close_ = std::move(condition); }
  // Drops a snapshot that is not open yet.
  void cancel_snapshot(SnapshotId id) { snapshots_.erase(id); }
  // Whether the snapshot is opening, or the disk's backlog of this volume's reads allows another.
  [[nodiscard]] bool can_open(SnapshotId id, bool is_background) const;
  // A read counts toward that backlog while its token exists, even after its snapshot is released.
  [[nodiscard]] std::shared_ptr<const void> make_read_token() const {
    return std::make_shared<std::shared_ptr<bool>>(read_counter_);
  }

  // Whether a snapshot of `key` is being pinned, or waits for its timestamp.
  [[nodiscard]] bool has_unclosed_snapshot(std::string_view key);

  // Call when `mutations` become visible to reads, before their locks are released.
  void record_commit(std::string_view mutations, Timestamp commit_timestamp);
  // As in SnapshotSet.
  void record_outcome(const RecordWrite& write);
  [[nodiscard]] Timestamp get_max_commit_timestamp() const { return max_commit_timestamp_; }
  // Call after locks may have been released.
  void advance();
  void tick();

 private:
  enum class Stage : uint8_t { kPinning, kPinned, kClosing };

  struct Snapshot {
    SnapshotId id = 0;
    std::string start_key;
    std::string end_key;
    bool closes_itself = false;
    Stage stage = Stage::kPinning;
    HolderWatch writers;
    PinCallback on_pinned;
    OpenCallback on_open;
    std::unique_ptr<RecordSnapshot> records;
    // The pin's until the close.
    Timestamp timestamp = 0;
    // The mutations that became visible between the pin and the close, if any of them is in the range.
    std::vector<std::pair<std::shared_ptr<const std::string>, Timestamp>> commits;
    Time expiry{};

    [[nodiscard]] bool is_in_range(const RecordOperation& mutation) const {
      return start_key <= mutation.key && mutation.key < end_key;
    }
    void apply_commit(const RecordOperationList& mutations, Timestamp commit_timestamp) const;
  };

  Snapshot& add_snapshot(SnapshotId id, const std::string& start_key, const std::string& end_key);
  void start_close(Snapshot& snapshot, Timestamp timestamp);
  // It removes a snapshot that opens.
  void advance_snapshot(Snapshot& snapshot);

  Runtime& runtime_;
  HybridClock& clock_;
  const LockTable& locks_;
  const RecordView& records_;
  std::function<bool(Timestamp)> may_close_ = [](Timestamp) { return true; };
  // Those that are not open yet.
  std::map<SnapshotId, Snapshot> snapshots_;
  Timestamp max_commit_timestamp_ = 0;
  // Each read token holds one reference.
  const std::shared_ptr<bool> read_counter_ = std::make_shared<bool>();
  Lifetime lifetime_;
};

}  // namespace twinstore
