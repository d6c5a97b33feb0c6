#pragma once

#include <deque>

#include "client/start_queue.h"
#include "lab/workload/connection_set.h"
#include "lab/workload/poisson_process.h"
#include "lab/workload/registry.h"
#include "lab/workload/results.h"
#include "lab/workload/session.h"

namespace twinstore {

// In the order that Office::site indexes.
std::vector<std::string> list_site_names(const ClientConfig& config);

// Generates the arrivals of some of the offices on one event loop. Call from that loop.
class Worker {
 public:
  // `offices` is not empty. `history` may be null.
  Worker(EventLoop& loop, const std::shared_ptr<TlsContext>& tls, const WorkloadSpec& spec,
         const ClientConfig& config, std::vector<Office> offices, uint32_t worker_index, History* history);

  void open_connections(Task done) { connections_.open_connections(config_, std::move(done)); }
  void begin_phase() { phases_.emplace_back(); }
  // `total_rate` is that of all workers together. A phase must have begun if it is above 0.
  void set_rate(TrafficClass traffic_class, double total_rate);
  void set_concurrency(TrafficClass traffic_class, size_t arrival_count);
  void set_misbehaving_fraction(double fraction) { spec_.misbehaving_fraction = fraction; }
  void set_priority_raised(bool is_raised) { is_priority_raised_ = is_raised; }
  // Calls `done` once no arrival is in flight.
  void wait_until_idle(Task done);
  // `results` has one entry for each phase begun.
  void merge_results(WorkloadResults& results) const;

  // Client has no GetRoutes call, so this uses the misbehaving client. `routes` must outlive the call.
  void fetch_routes(v1::GetRoutesResponse& routes, Completion<> done);
  // A session for calls outside any phase, through a client that knows only the nodes of `site`, or all
  // nodes if `site` is empty.
  Session make_bulk_session(const std::string& site, WorkClass priority, Duration timeout);

 private:
  struct Arrival {
    Session session;
    Time scheduled_start;
    ClassResults* results;
    // Set if it belongs to that class's closed loop.
    std::optional<TrafficClass> closed_loop;
    // Counts its success toward a site; null for all but counter transactions.
    uint64_t* site_count = nullptr;
    TransactionPlan plan;
  };
  using ArrivalPointer = std::shared_ptr<Arrival>;

  std::function<void(const Result<HttpResponse>&)> observe_attempt(const HttpRequest& request);
  void fill_closed_loop(TrafficClass traffic_class);
  void create_arrival(TrafficClass traffic_class, bool is_closed_loop, Time scheduled_start);
  void start_arrival(const ArrivalPointer& arrival, TrafficClass traffic_class, const Office& office);
  void run_transaction_round(const ArrivalPointer& arrival);
  void commit_transaction(const ArrivalPointer& arrival, const v1::GetResponse& records);
  void scan_pages(const ArrivalPointer& arrival, const v1::ScanRequest& request, uint32_t page_count,
                  const std::string& last_key);
  void finish_arrival(const Arrival& arrival, const Result<>& result);
  void add_message(std::string message);

  EventLoop& loop_;
  WorkloadSpec spec_;
  ClientConfig config_;
  std::vector<std::string> sites_;
  std::vector<Office> offices_;
  uint32_t worker_index_;
  History* history_;

  RegistryGenerator generator_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> office_distribution_;
  // This worker's fraction of all arrivals.
  double share_ = 0;
  // By TrafficClass.
  std::deque<PoissonProcess> processes_;
  StartQueue arrival_queue_;
  struct ClosedLoop {
    size_t target_count = 0;
    size_t active_count = 0;
  };
  std::array<ClosedLoop, kTrafficClassCount> closed_loops_;
  bool is_priority_raised_ = false;
  uint64_t transaction_count_ = 0;
  size_t in_flight_count_ = 0;
  Task idle_callback_;

  // A deque, because arrivals point into it.
  std::deque<std::array<ClassResults, kTrafficClassCount>> phases_;
  std::map<std::string, uint64_t> site_transaction_counts_;
  uint64_t wrong_answer_count_ = 0;
  std::vector<std::string> messages_;
  std::function<void(const Error&)> handle_wrong_answer_;

  ConnectionSet connections_;
  // One per office: each has its own routes, view of failed nodes, and retry budget.
  std::vector<std::unique_ptr<Client>> clients_;
  // Likewise, or empty without WorkloadSpec::lookup_token.
  std::vector<std::unique_ptr<Client>> lookup_clients_;
  std::deque<MisbehavingClient> misbehaving_clients_;
  std::unique_ptr<HttpClient> bulk_connections_;
  std::map<std::string, std::unique_ptr<Client>> bulk_clients_;
};

}  // namespace twinstore
