#pragma once

#include <deque>

#include "sim/scenario.h"

namespace twinstore::sim {

struct CounterLoadOptions {
  int office_count = 20;
  // Of each of the two records that a transaction reads and writes.
  size_t value_bytes = 500;
  // The share of transactions that also store a photo, and its size, which is log-uniform from a sixtieth of
  // this.
  double photo_probability = 0;
  size_t max_photo_bytes = 600'000;
  // The share of transactions that also take the next number from one record.
  double hot_key_probability = 0;
  // If not 0, all calls use this many shared keys, by a Zipf distribution with these exponents below 1. A
  // transaction then reads three records and writes six, and a failed condition counts as a result.
  int shared_key_count = 0;
  double transaction_skew = 0;
  double lookup_skew = 0;
  // If set, the application repeats a refused call at once, outside its client's retry budget.
  bool ignores_retry_delay = false;
};

// Open-loop traffic from offices near both sites, recorded in the scenario's history. It must outlive the
// simulation's last event.
class CounterLoad {
 public:
  template <typename Value>
  struct ByKind {
    // Reads two records of its own, and commits them within what is left of 3 s.
    Value transactions{};
    // A counter's read of one record, and its scan of a prefix in all volumes of a keyspace.
    Value lookups{};
    Value searches{};
    // A batch commit of 100 records, with a timeout of 10 s.
    Value batches{};
  };

  // Of the calls that began in one phase. They are final once the last has ended.
  struct Counts {
    int started_count = 0;
    int succeeded_count = 0;
    int refused_count = 0;
    // Those that ended without a result or a busy reply.
    int timed_out_count = 0;
    std::vector<Duration> success_latencies;
    // The successes that ended in the phase, whenever they began.
    double goodput_per_second = 0;

    [[nodiscard]] int count_failures() const { return started_count - succeeded_count; }
    [[nodiscard]] Duration compute_percentile(double fraction) const;
  };
  using Phase = ByKind<Counts>;

  CounterLoad(Scenario& scenario, CounterLoadOptions options);

  // Runs the simulation under Poisson arrivals at these rates a second. The phase ends early once `is_done`,
  // if set, returns true. The result keeps its address.
  const Phase& run_phase(const ByKind<double>& rates, Duration duration,
                         const std::function<bool()>& is_done = nullptr);
  // Further lookups come from the clients of another agency, with a token of `role`.
  void add_lookup_agency(const std::string& role, int client_count);
  [[nodiscard]] ClientStatistics sum_client_statistics() const;
  // The commits per second while `client_count` clients each start a transaction when their last has ended.
  double measure_capacity(int client_count, Duration duration);

 private:
  template <typename Response>
  using Sender = std::function<void(CallOptions, Completion<Response>)>;
  // The error is null for a success.
  using Finish = std::function<void(const Error*)>;

  template <typename Response>
  void send_request(const Sender<Response>& send, Time deadline, int retry_count,
                    const Completion<Response>& done);
  Finish begin_call(Counts Phase::* kind);
  std::string draw_keyspace();
  std::string draw_shared_key(double skew);
  void start_transaction(const Finish& finish);
  void start_shared_transaction(const Finish& finish);
  // Reads `keys`, and sends the commit that `make_commit` returns for their records.
  void run_transaction(RecordingClient& client, const std::vector<std::string>& keys,
                       const std::function<v1::CommitRequest(const v1::GetResponse&)>& make_commit,
                       const Finish& finish);
  void start_lookup(const Finish& finish);
  void start_search(const Finish& finish);
  void start_batch(const Finish& finish);
  void run_closed_loop(Time end);

  Scenario& scenario_;
  World& world_;
  Random& random_;
  const CounterLoadOptions options_;
  std::vector<RecordingClient*> clients_;
  std::deque<RecordingClient> agency_clients_;
  std::deque<Phase> phases_;
  // Receives the successes that end now. Null between phases.
  Phase* current_phase_ = nullptr;
  uint64_t call_count_ = 0;
};

}  // namespace twinstore::sim
