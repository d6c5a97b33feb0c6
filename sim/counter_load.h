#pragma once

#include <deque>

#include "sim/cluster.h"

namespace twinstore::sim {

struct CounterLoadOptions {
  int office_count = 20;
  // Of each of the two records that a transaction reads and writes.
  size_t value_bytes = 500;
  // The share of transactions that also store a photo of 10 to 600 KB.
  double photo_probability = 0;
  // If set, the application repeats a refused call at once, outside its client's retry budget.
  bool ignores_retry_delay = false;
};

// Open-loop counter transactions: each reads two records of its own, and commits them within what is left of
// 3 s. It must outlive the simulation's last event.
class CounterLoad {
 public:
  // Of the transactions that began in one phase.
  struct Counts {
    int started_count = 0;
    int committed_count = 0;
    int refused_count = 0;
    // Those that ended without a result or a busy reply.
    int timed_out_count = 0;
  };

  CounterLoad(Cluster& cluster, CounterLoadOptions options);

  // Runs the simulation under Poisson arrivals. The counts are final 3 s later, and keep their address.
  const Counts& run_phase(double transactions_per_second, Duration duration);
  // The commits per second while `client_count` clients each start a transaction when their last has ended.
  double measure_capacity(int client_count, Duration duration);

 private:
  template <typename Response>
  using Sender = std::function<void(CallOptions, Completion<Response>)>;

  template <typename Response>
  void send_request(const Sender<Response>& send, Time deadline, int retry_count,
                    const Completion<Response>& done);
  void start_transaction(Counts& counts, const Task& done);
  void run_closed_loop(Counts& counts, Time end);

  Cluster& cluster_;
  World& world_;
  Random& random_;
  const CounterLoadOptions options_;
  std::vector<Client*> clients_;
  std::deque<Counts> phases_;
  uint64_t transaction_count_ = 0;
};

}  // namespace twinstore::sim
