#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "net/event_loop.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

struct BenchRecord {
  uint32_t key = 0;
  std::string value;
};

struct BenchValue {
  // Empty if the record is absent.
  std::string data;
  // Changes with every write.
  uint64_t version = 0;
};

struct BenchCondition {
  uint32_t key = 0;
  uint64_t version = 0;
};

struct LedgerRecord {
  int64_t total = 0;
  // Changes with every write.
  uint64_t version = 0;
};

struct LedgerUpdate {
  // 0 leaves the ledger unchanged.
  int64_t delta = 0;
  // If set, the transaction stores `expected->total + delta` on condition that the ledger is unchanged. If
  // unset, it adds atomically.
  std::optional<LedgerRecord> expected;
};

struct BenchWrite {
  // In key order.
  std::vector<BenchRecord> records;
  // On keys of `records` that exist.
  std::vector<BenchCondition> conditions;
  LedgerUpdate ledger;
};

// One thread's connections to the system under test. Call from the event loop; completions never run inline.
class Backend {
 public:
  virtual ~Backend() = default;

  // A linearizable read in one round trip. Returns the values in the order of `keys`.
  virtual void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<BenchValue>> done) = 0;
  // Durable and atomic. If a condition fails, the error is kAborted and the write has no effect.
  virtual void write_records(BenchWrite write, Completion<> done) = 0;
  virtual void read_ledger(Completion<LedgerRecord> done) = 0;
};

struct BackendOptions {
  // Twinstore: the path of a client.json. PostgreSQL: a libpq connection string. etcd: the leader's
  // host:port.
  std::string target;
  // etcd only.
  std::string ca_file;
  // Twinstore only: every key begins with KEYSPACE/KEY_PREFIX/.
  std::string keyspace = "north";
  std::string key_prefix = "bench";
  // Twinstore only: commits have no outcome key, so each also locks the volume of the name "KEYSPACE/".
  bool omits_outcome_key = false;
  // Twinstore only: a commit that is saved in two disk groups of one site counts too.
  bool allows_one_site = false;
  // Twinstore only: by node URL, the URL of the relay through which clients of the other site reach it.
  std::map<std::string, std::string> relay_urls;
  // PostgreSQL's pool, or the most connections to each Twinstore node.
  size_t connections_per_thread = 128;
};

inline constexpr Duration kBenchCallTimeout = 10s;

// A commit on one site is cheaper than what the other systems do, so it does not count.
Result<> check_two_site_commit(const v1::CommitResponse& response);

Result<std::unique_ptr<Backend>> create_twinstore_backend(EventLoop& loop, const BackendOptions& options);
// Needs the tables that bench/systems.py creates.
Result<std::unique_ptr<Backend>> create_postgresql_backend(EventLoop& loop, const BackendOptions& options);
// Ledger calls and conditions fail with kUnimplemented.
Result<std::unique_ptr<Backend>> create_etcd_backend(EventLoop& loop, const BackendOptions& options);

}  // namespace twinstore
