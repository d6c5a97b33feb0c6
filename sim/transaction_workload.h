#pragma once

#include "client/transaction.h"
#include "sim/scenario.h"

namespace twinstore::sim {

struct TransactionWorkloadOptions {
  int client_count = 4;
  // Per keyspace.
  int tag_count = 1;
  // Per tag: this many registers and counters each.
  int key_count = 3;
  // A client waits up to this long between calls.
  Duration max_think_time = 50ms;
  // Of a plain commit without conditions, and of a report. The other calls are transaction functions.
  double blind_write_probability = 0.3;
  double report_probability = 0.1;
};

// Closed-loop clients of the transaction helper and of shared snapshots, on a few tags. The history gets
// what each function saw, and not what the helper sent, so its checker covers the helper too. It must outlive
// the simulation's last event.
class TransactionWorkload {
 public:
  // Starts the clients.
  TransactionWorkload(Scenario& scenario, TransactionWorkloadOptions options);

  // Calls in flight still finish.
  void stop() { is_stopped_ = true; }

 private:
  struct FunctionCall;
  struct Report;

  void schedule_call(RecordingClient& client);
  void write_blindly(RecordingClient& client);
  void join_insert_round(RecordingClient& client);
  void start_transaction(RecordingClient& client, FunctionCall plan);
  void scan_and_insert(const std::shared_ptr<FunctionCall>& call, TransactionContext& context,
                       Completion<> done);
  void read_next(const std::shared_ptr<FunctionCall>& call, TransactionContext& context, int remaining_count,
                 Completion<> done);
  void finish_function(FunctionCall& call, TransactionContext& context, const Completion<>& done);
  void write_mutations(FunctionCall& call, TransactionContext& context, const Completion<>& done);
  void record_result(FunctionCall& call, const Result<v1::CommitResponse>& result);
  void start_report(RecordingClient& client);
  void continue_report(const std::shared_ptr<Report>& report, v1::ScanRequest request);
  void finish_report(Report& report, bool is_complete);

  std::string draw_prefix();
  std::string draw_key(const std::string& prefix);
  // Its adds to the accounts, which are outside the tags, total zero.
  v1::CommitRequest draw_mutations(const std::string& prefix);
  CallOptions draw_call_options();

  Cluster& cluster_;
  World& world_;
  History& history_;
  Random& random_;
  const TransactionWorkloadOptions options_;
  std::deque<RecordingClient> clients_;
  uint64_t id_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinstore::sim
