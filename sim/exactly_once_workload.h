#pragma once

#include <deque>

#include "sim/observed_client.h"
#include "sim/restore_operator.h"
#include "sim/scenario.h"

namespace twinstore::sim {

struct ExactlyOnceOptions {
  int caller_count = 3;
  Duration max_think_time = 100ms;
  // Of a request that is sent again much later.
  double duplicate_probability = 0.05;
  // Absent: no backups and restores.
  std::optional<Duration> restore_interval;
  // Whether restores may cover keys of other workloads, such as a whole keyspace.
  bool restores_all_keys = false;
};

// Runs each transaction many times, as applications do after an unknown outcome: with other mutations,
// attempts, tokens and clients, through the transaction helper and without it, between lookups, aborts,
// restores and undos. ExactlyOnceModel checks the answers. It must outlive the simulation's last event.
class ExactlyOnceWorkload {
 public:
  // Runs the simulation until the tokens exist, and then starts the callers.
  ExactlyOnceWorkload(Scenario& scenario, ExactlyOnceOptions options);

  // Call after the faults have ended. Calls and restores in progress go on.
  void stop();
  // For a healthy cluster: requires that every failed restore can be completed.
  void complete_failed_restores();
  // The same, and that the transactions then get answers.
  void require_final_answers();
  // Reports the model's first violation to the world.
  void check_model();

 private:
  // How a transaction's requests name it.
  enum class Naming : uint8_t {
    // An outcome key that the application has chosen.
    kOutcomeKey,
    // One that a library has chosen, together with the keyspaces' names.
    kLibraryKey,
    // The name of the keyspace that every variant mutates.
    kKeyspace,
  };
  struct Plan {
    Naming naming;
    // The helper reads it first.
    std::string first_key;
    // The bit of the region of `first_key` and of the outcome key.
    uint32_t home_mask;
    // For each variant: the mutations, and a bit for each of their regions.
    std::vector<v1::CommitRequest> requests;
    std::vector<uint32_t> region_masks;
    uint32_t next_attempt = 0;
  };
  struct Caller {
    // A bit for each region that the token may write, and for each whose whole keyspace it may write.
    uint32_t region_mask;
    uint32_t keyspace_region_mask;
    std::unique_ptr<ObservedClient> client;
  };

  void create_tokens();
  void add_caller(const std::string& token, uint32_t region_mask, uint32_t keyspace_region_mask);
  void add_transaction();
  void schedule_call();
  void start_call(Task done);
  void schedule_guard_write();

  void send_commit(size_t index, Task done);
  void run_helper(size_t index, Task done);
  void send_lookup(size_t index, bool aborts, Task done);
  void undo_write(size_t index, Task done);

  // One that may run `variant` of the transaction.
  Caller& draw_caller(size_t index, int variant);
  int draw_variant();
  CallOptions draw_call_options();

  Scenario& scenario_;
  World& world_;
  Random& random_;
  const ExactlyOnceOptions options_;
  ExactlyOnceModel model_;
  // The prefix of each region. A token may write some regions, and a restore usually covers one.
  std::vector<std::string> regions_;
  // Transactions have conditions on this key, which is put and deleted in turn.
  std::string guard_key_;
  Timestamp guard_version_ = 0;
  std::deque<Plan> plans_;
  // The first has the admin token.
  std::deque<Caller> callers_;
  std::optional<RestoreOperator> operator_;
  Timestamp last_undo_version_ = 0;
  bool is_stopped_ = false;
  Time stop_time_{};
};

}  // namespace twinstore::sim
