#pragma once

#include <absl/container/flat_hash_set.h>

#include <set>

#include "transaction/read_server.h"
#include "twinstore/wire/pending_writes.pb.h"

namespace twinstore {

// Serves reads while a new owner's takeover cannot finish. Its applied records are current for each key that
// neither its own unapplied entries nor any commit log's records write. A log may later recover a record that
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

  void send_requests(uint64_t call_id, PendingRead& read) const;
  // `done` receives whether the applied records are current for these keys, unless a log does not answer.
  void confirm_keys(std::vector<uint64_t> key_hashes, std::function<void(bool)> done);

  OwnerContext owner_;
  ReadServer server_{owner_};
  // Of the keys that the unapplied entries write.
  absl::flat_hash_set<uint64_t> unapplied_hashes_;
  // False if the applied records are inexact, or transactions of disk format 2 may be undecided.
  bool can_serve_;
  // By call id.
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace twinstore
