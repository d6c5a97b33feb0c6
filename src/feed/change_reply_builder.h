#pragma once

#include <map>

#include "replication/lineage.h"
#include "storage/disk_store.h"
#include "twinstore/wire/change.pb.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// Converts consecutive log entries into the reply to one read of the change feed.
//
// An add that is logged after one with a higher timestamp keeps the record's version. The earlier change is
// then superseded: it must not show that version, or a condition on it would overwrite the later add. A
// change is therefore withheld until a later entry tells whether it is superseded.
class ChangeReplyBuilder {
 public:
  ChangeReplyBuilder(wire::ChangeRead read, std::string keyspace);

  // The entries of the first call go into the reply, as far as they fit. Later ones only resolve its changes.
  void add_entries(const std::vector<LogEntry>& entries, uint32_t nonce);
  // Like a last entry that closes `closed_timestamp`, but the reply's position stays: `commits` are those up
  // to that timestamp which follow the log's end.
  void add_pending_commits(const std::vector<const wire::Commit*>& commits, Timestamp closed_timestamp);
  [[nodiscard]] bool has_unresolved_changes() const { return !unresolved_changes_.empty(); }
  [[nodiscard]] LogIndex get_next_index() const { return next_index_; }
  [[nodiscard]] const wire::ChangeRead& get_read() const { return read_; }
  // The reply ends before the first entry with an unresolved change. The log ends at `last_index`.
  // A reply that withholds a change below `overdue_version` is not caught up.
  wire::ChangeReadReply take_reply(LogIndex last_index, Timestamp overdue_version);

 private:
  struct UnresolvedChange {
    int change_index;
    Timestamp version;
    // The reply before the change's entry.
    int previous_change_count;
    LogPosition previous_position;
    Timestamp previous_closed_timestamp;
  };

  struct DecodedEntry;

  void add_entry(DecodedEntry decoded, LogPosition position);

  const wire::ChangeRead read_;
  const std::string keyspace_;
  wire::ChangeReadReply reply_;
  LogIndex next_index_;
  size_t byte_count_ = 0;
  bool is_full_ = false;
  // By key.
  std::map<std::string, UnresolvedChange> unresolved_changes_;
};

}  // namespace twinstore
