#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/http.h"

namespace twinstore {

struct EtcdMemberStatus {
  uint64_t member_id = 0;
  // 0 while there is no leader.
  uint64_t leader_id = 0;
  uint64_t term = 0;
  uint64_t applied_index = 0;
  // etcd's revision, which is not the map's.
  uint64_t revision = 0;
  uint64_t file_bytes = 0;
  uint64_t used_bytes = 0;
  // Some member has exceeded its quota. Until the alarm is disarmed, every member refuses writes.
  bool has_space_alarm = false;
};

struct EtcdMember {
  uint64_t id = 0;
  // Empty until the member has started.
  std::string name;
  std::string peer_url;
  bool is_learner = false;
};

struct EtcdLeaderProgress {
  uint64_t leader_id = 0;
  uint64_t term = 0;
  uint64_t commit_index = 0;
  // For each member id, the highest log index that it has acknowledged in this term.
  std::map<uint64_t, uint64_t> match_indexes;
};

// The syncs of the write-ahead log since the etcd process started.
struct EtcdSyncTotals {
  double count = 0;
  double seconds = 0;
};

struct EtcdKeyValue {
  std::string key;
  std::string value;
};

// The keys in [begin, end).
struct EtcdKeyRange {
  std::string begin;
  std::string end;
};

struct EtcdPage {
  std::vector<EtcdKeyValue> entries;
  bool has_more = false;
};

struct EtcdTransaction {
  enum class Condition : uint8_t { kAbsent, kPresent, kEqual };

  Condition condition = Condition::kAbsent;
  // The value is used only by kEqual.
  EtcdKeyValue subject;
  std::vector<EtcdKeyValue> puts;
  // Must contain none of the keys in `puts`.
  std::optional<EtcdKeyRange> deletion;
};

// Calls one member through etcd's v3 JSON gateway. Call from the event loop. Completions never run inline,
// and no call is retried. kUnavailable means that the request was not sent.
class EtcdClient {
 public:
  EtcdClient(HttpClient& http, std::string origin) : http_(http), origin_(std::move(origin)) {}

  // Answers from local state, also without a quorum.
  void get_status(Duration timeout, Completion<EtcdMemberStatus> done);
  // Fails with kFailedPrecondition unless this member leads.
  void get_leader_progress(Completion<EtcdLeaderProgress> done);
  void get_sync_totals(Completion<EtcdSyncTotals> done);
  // Commits a log entry that changes no key. Works during a NOSPACE alarm.
  void commit_barrier(Duration timeout, Completion<> done);
  // Linearizable; in key order.
  void read_range(const EtcdKeyRange& range, int limit, Duration timeout, Completion<EtcdPage> done);
  // Returns etcd's revision. Fails with kAborted, and only then, if the condition is false.
  void commit_transaction(const EtcdTransaction& transaction, Duration timeout, Completion<uint64_t> done);
  // Discards the overwritten and deleted values before `revision`.
  void compact_history(uint64_t revision, Completion<> done);
  // Shrinks this member's database file. The member serves nothing meanwhile.
  void defragment_database(Completion<> done);
  // Returns the members that have raised NOSPACE.
  void list_space_alarms(Completion<std::vector<uint64_t>> done);
  void disarm_space_alarm(uint64_t member_id, Completion<> done);

  void list_members(Completion<std::vector<EtcdMember>> done);
  // Returns the new member's id.
  void add_member(const std::string& peer_url, bool is_learner, Completion<uint64_t> done);
  void promote_learner(uint64_t member_id, Completion<> done);
  void remove_member(uint64_t member_id, Completion<> done);
  void transfer_leadership(uint64_t member_id, Completion<> done);

 private:
  HttpClient& http_;
  std::string origin_;
};

}  // namespace twinstore
