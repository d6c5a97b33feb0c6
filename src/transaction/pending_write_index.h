#pragma once

#include <map>

#include "replication/replica.h"
#include "transaction/commit_log_state.h"
#include "twinstore/wire/pending_writes.pb.h"

namespace twinstore {

uint64_t hash_key(std::string_view key);
// Stands for every key and outcome of `volume`.
uint64_t hash_volume(VolumeId volume);
// Appends the hash of each key that `mutations` write.
void append_key_hashes(std::string_view mutations, std::vector<uint64_t>& hashes);

// The keys that a commit log's unreleased records write, including those in its unapplied entries.
class PendingWriteIndex {
 public:
  wire::PendingWritesReply find_records(const Replica& replica, const CommitLogState& state,
                                        const wire::PendingWritesRequest& request);

 private:
  void update_records(const Replica& replica, const CommitLogState& state);

  // By the record's timestamp.
  std::map<Timestamp, std::vector<uint64_t>> key_hashes_;
  // The applied index and the last one at the last update.
  std::optional<std::pair<LogIndex, LogIndex>> indexes_;
};

}  // namespace twinstore
