#pragma once

#include <deque>
#include <set>

#include "transaction/commit_replay.h"
#include "transaction/read_server.h"
#include "transaction/staging/staged_value.h"
#include "transaction/write_list.h"
#include "twinstore/wire/pending_writes.pb.h"

namespace twinstore {

// Serves reads while a new owner's takeover cannot finish. It starts by collecting the records that the
// commit logs know to be committed. With those and its unapplied entries, its records are current for each
// key that no further record of a commit log writes. A log may later recover a record that its present owner
// lacks, so every read asks the logs again (L17), except those that the volume has excluded.
//
// Destroy it before the takeover begins, when the volume's row in the map changes, and once is_outdated().
class ReadOnlyOwner {
 public:
  ReadOnlyOwner(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox, Replica& replica,
                Mirror& mirror, VolumeState& state);

  // Ignores a read that only the finished takeover can answer.
  void handle_read(NodeId sender, const wire::Read& read);
  void handle_reply(wire::PendingWritesReply& reply);
  void tick();
  // Whether a log has committed a record of the volume since they were collected.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  // For owner snapshots and the change feed.
  [[nodiscard]] OwnerContext& get_context() { return owner_; }

 private:
  enum class Confirmation : uint8_t {
    kOutdated,
    // A log may yet recover an unacknowledged write. A put or delete then has a new version, but an add can
    // keep the version of a later add, which would then name two sums.
    kCurrentExceptSums,
    kCurrent,
  };

  struct PendingRead {
    std::vector<uint64_t> key_hashes;
    std::function<void(Confirmation)> done;
    // The weakest among the logs that have answered.
    Confirmation confirmation = Confirmation::kCurrent;
    Time expiry{};
    Time resend_time{};
    // Those that have not answered.
    std::set<VolumeId> logs;
  };

  void add_unapplied_commit(wire::Commit commit);
  void add_collected_commit(wire::Commit commit);
  void finish_collection();
  void replay_collection();
  void start_read(uint64_t call_id, PendingRead read);
  void confirm_volume();
  [[nodiscard]] bool has_record(VolumeId log, Timestamp timestamp) const;
  [[nodiscard]] std::optional<std::vector<const wire::Commit*>> find_pending_commits() const;
  void send_requests(uint64_t call_id, PendingRead& read) const;
  // `done` receives whether the records are current for these keys, unless a log does not answer.
  void confirm_keys(std::vector<uint64_t> key_hashes, std::function<void(Confirmation)> done);

  // `owner_` refers to these.
  std::deque<wire::Commit> unapplied_commits_;
  std::deque<WriteList> unapplied_writes_;
  OwnerContext owner_;
  CellBuffer& cells_;
  StagedValueLoader values_;
  ReadServer server_{owner_};
  CommitReplay replay_{owner_.records, std::bind_front(&ReadOnlyOwner::add_collected_commit, this)};
  // The commit log and the timestamp of each of `unapplied_commits_`.
  std::set<std::pair<VolumeId, Timestamp>> unapplied_records_;
  // Ascending.
  std::vector<VolumeId> excluded_logs_;
  // False if the applied records are inexact, or direct commits or transactions of disk format 2 may be
  // undecided.
  bool can_serve_;
  // The call that collects the committed records. The other calls wait until those are in `owner_`.
  const uint64_t collection_id_;
  std::vector<wire::Commit> collected_commits_;
  bool is_collected_ = false;
  bool is_outdated_ = false;
  // No log has or can recover a further record that writes the volume.
  bool is_volume_confirmed_ = false;
  Time next_confirmation_time_{};
  // By call id.
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace twinstore
