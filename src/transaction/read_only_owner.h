#pragma once

#include <deque>
#include <set>

#include "transaction/read_server.h"
#include "transaction/write_list.h"
#include "twinstore/wire/pending_writes.pb.h"

namespace twinstore {

// Serves reads while a new owner's takeover cannot finish. Its applied records and unapplied entries are
// current for each key that no further record of a commit log writes. A log may later recover a record that
// its present owner lacks, so every read asks the logs again (L17).
//
// Destroy it before the takeover begins, and when the volume's row in the map changes.
class ReadOnlyOwner {
 public:
  ReadOnlyOwner(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox, Replica& replica,
                Mirror& mirror, VolumeState& state);

  // Ignores a read that only the finished takeover can answer.
  void handle_read(NodeId sender, const wire::Read& read);
  void handle_reply(const wire::PendingWritesReply& reply);
  void tick();
  // For owner snapshots.
  [[nodiscard]] OwnerContext& get_context() { return owner_; }

 private:
  struct PendingRead {
    std::vector<uint64_t> key_hashes;
    std::function<void(bool)> done;
    Time expiry{};
    Time resend_time{};
    // Those that have not answered.
    std::set<VolumeId> logs;
  };

  void add_unapplied_commit(wire::Commit commit);
  void send_requests(uint64_t call_id, PendingRead& read) const;
  // `done` receives whether the records are current for these keys, unless a log does not answer.
  void confirm_keys(std::vector<uint64_t> key_hashes, std::function<void(bool)> done);

  // `owner_` refers to these.
  std::deque<wire::Commit> unapplied_commits_;
  std::deque<WriteList> unapplied_writes_;
  OwnerContext owner_;
  ReadServer server_{owner_};
  // The commit log and the timestamp of each of `unapplied_commits_`.
  std::set<std::pair<VolumeId, Timestamp>> unapplied_records_;
  // False if the applied records are inexact, or transactions of disk format 2 may be undecided.
  bool can_serve_;
  // By call id.
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace twinstore
