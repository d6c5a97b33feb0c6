#pragma once

#include <deque>
#include <set>

#include "sim/recording_client.h"

namespace twinstore::sim {

struct WorkloadOptions {
  int client_count = 4;
  // Per keyspace: this many registers, counters and accounts each.
  int key_count = 3;
  int max_transaction_keys = 3;
  // A client waits up to this long between calls.
  Duration max_think_time = 100ms;
  // Of a put that is padded to tens of kilobytes.
  double large_value_probability = 0;
  // Of a transaction that has an outcome key.
  double outcome_key_probability = 0;
  // If set, no transaction is sent again or looked up later, since its outcome may have expired.
  bool has_expiring_outcomes = false;

  // Relative frequencies.
  int get_weight = 6;
  int write_weight = 3;
  int conditional_write_weight = 3;
  int transfer_weight = 2;
  int resend_weight = 1;
  int get_transaction_weight = 1;
  int scan_weight = 1;
};

// Closed-loop clients on a few hot keys. Every put has a distinct value, and transfers between accounts
// keep their total at zero. It must outlive the simulation's last event.
class Workload {
 public:
  // Starts the clients.
  Workload(Cluster& cluster, History& history, WorkloadOptions options);

  // Calls in flight still finish.
  void stop() { is_stopped_ = true; }

 private:
  void schedule_call(RecordingClient& client);
  void start_call(RecordingClient& client);
  void schedule_status_call(RecordingClient& client);

  void read_keys(RecordingClient& client);
  void write_keys(RecordingClient& client, v1::CommitRequest request);
  void write_conditionally(RecordingClient& client);
  void transfer_amount(RecordingClient& client);
  void resend_request(RecordingClient& client);
  void check_stored_outcome(RecordingClient& client);
  void check_account_total(RecordingClient& client);
  void send_commit(RecordingClient& client, v1::CommitRequest request);

  // Distinct keys. `kinds` holds 'r' for registers, 'c' for counters and 'a' for accounts.
  std::vector<std::string> draw_keys(std::string_view kinds);
  CallOptions draw_call_options();
  const v1::CommitRequest& draw_recent_request();
  std::string make_value();

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const WorkloadOptions options_;
  std::deque<RecordingClient> clients_;
  std::deque<v1::CommitRequest> requests_;
  // The transactions whose outcome a client has received.
  std::set<std::string> finished_ids_;
  uint64_t value_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinstore::sim
