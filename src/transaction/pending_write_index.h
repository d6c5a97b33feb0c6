#pragma once

#include <map>

#include "replication/replica.h"
#include "transaction/commit_log_state.h"
#include "transaction/committed_record.h"
#include "twinstore/wire/pending_writes.pb.h"

namespace twinstore {

uint64_t hash_key(std::string_view key);
// Stands for every key and outcome of `volume`.
uint64_t hash_volume(VolumeId volume);
// Appends the hash of each key that `mutations` write.
void append_key_hashes(std::string_view mutations, std::vector<uint64_t>& hashes);

// What a commit log's owner can tell about its unreleased records without committing anything. The applied
// ones are committed. Those in its unapplied entries may be.
class PendingWriteIndex {
 public:
  PendingWriteIndex(const ClusterMap& map, const Replica& replica, const CommitLogState& state)
      : map_(map), replica_(replica), state_(state) {}

  wire::PendingWritesReply find_records(const wire::PendingWritesRequest& request);
  // The decision of an attempt whose record is committed, or an abort if it has no record. Absent otherwise.
  std::optional<wire::Decision> find_decision(const wire::HolderNotice& query);

 private:
  struct PartSummary {
    VolumeId volume = 0;
    Epoch vote_epoch = 0;
    bool is_written = false;
  };

  struct Summary {
    uint64_t attempt_id = 0;
    std::vector<PartSummary> parts;
    std::vector<uint64_t> key_hashes;
  };

  static Summary summarize_record(const wire::CommitRecord& record);
  void update_records();
  // Absent unless the record is known to be committed.
  [[nodiscard]] std::optional<CommittedRecord> find_committed_record(Timestamp timestamp) const;

  const ClusterMap& map_;
  const Replica& replica_;
  const CommitLogState& state_;
  // By the record's timestamp.
  std::map<Timestamp, Summary> records_;
  // The applied index and the last one at the last update.
  std::optional<std::pair<LogIndex, LogIndex>> indexes_;
};

}  // namespace twinstore
