#pragma once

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

struct LedgerRecord {
  int64_t total = 0;
  // Changes with every write.
  uint64_t version = 0;
};

struct LedgerUpdate {
  // 0 leaves the ledger unchanged.
  int64_t delta = 0;
  // If set, the transaction stores `expected->total + delta` on condition that the ledger is unchanged, and
  // otherwise fails with kAborted and has no effect. If unset, it adds atomically.
  std::optional<LedgerRecord> expected;
};

// One thread's connections to the system under test. Call from the event loop; completions never run inline.
class Backend {
 public:
  virtual ~Backend() = default;

  // A linearizable read in one round trip. Returns the values in the order of `keys`; an absent one is empty.
  virtual void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<std::string>> done) = 0;
  // Durably and atomically stores `records`, which are in key order, and applies `ledger`.
  virtual void write_records(std::vector<BenchRecord> records, const LedgerUpdate& ledger,
                             Completion<> done) = 0;
  virtual void read_ledger(Completion<LedgerRecord> done) = 0;
};

struct BackendOptions {
  // Twinstore: the path of a client.json. PostgreSQL: a libpq connection string. etcd: the leader's
  // host:port.
  std::string target;
  // etcd only.
  std::string ca_file;
  // Twinstore only.
  std::string keyspace = "north";
  // Twinstore only: commits have no outcome key, so each also locks the volume of the name "KEYSPACE/".
  bool omits_outcome_key = false;
  // PostgreSQL only.
  size_t connections_per_thread = 16;
};

inline constexpr Duration kBenchCallTimeout = 10s;

// A commit on one site is cheaper than what the other systems do, so it does not count.
Result<> check_two_site_commit(const v1::CommitResponse& response);

Result<std::unique_ptr<Backend>> create_twinstore_backend(EventLoop& loop, const BackendOptions& options);
// Needs the tables that bench/systems.py creates.
Result<std::unique_ptr<Backend>> create_postgresql_backend(EventLoop& loop, const BackendOptions& options);
// etcd has no atomic add, so ledger calls fail with kUnimplemented.
Result<std::unique_ptr<Backend>> create_etcd_backend(EventLoop& loop, const BackendOptions& options);

}  // namespace twinstore
