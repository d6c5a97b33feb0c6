#include "sim/counter_load.h"

#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr Duration kTimeout = 3s;
// How soon a client that ignores the retry delay starts again, and how often.
constexpr Duration kStormRetryDelay = 50ms;
constexpr int kMaxStormRetryCount = 3;

}  // namespace

CounterLoad::CounterLoad(Cluster& cluster, CounterLoadOptions options)
    : cluster_(cluster), world_(cluster.get_world()), random_(world_.get_random()), options_(options) {
  for (int index = 0; index < options.office_count; ++index)
    clients_.push_back(&cluster.add_client(index % 2));
}

template <typename Response>
void CounterLoad::send_request(const Sender<Response>& send, Time deadline, int retry_count,
                               const Completion<Response>& done) {
  send({.timeout = deadline - world_.now()}, [=, this](Result<Response> response) {
    const bool is_busy = !response && response.error().code == ErrorCode::kResourceExhausted;
    if (!is_busy || !options_.ignores_retry_delay || retry_count == kMaxStormRetryCount ||
        deadline - world_.now() < kTimeout / 2)
      return done(std::move(response));
    world_.schedule(kStormRetryDelay, [=, this] { send_request(send, deadline, retry_count + 1, done); });
  });
}

void CounterLoad::start_transaction(Counts& counts, const Task& done) {
  ++counts.started_count;
  Client& client = *random_.choose(clients_);
  const std::string prefix =
      fmt::format("{}/{{c{}}}/", random_.choose(cluster_.get_options().keyspaces).name, ++transaction_count_);
  v1::GetRequest read;
  v1::CommitRequest commit;
  commit.set_transaction_id(client.generate_transaction_id());
  for (const std::string& key : {prefix + "license", prefix + "receipt"}) {
    read.add_keys(key);
    add_condition(commit, key, 0);
    add_put(commit, key, std::string(options_.value_bytes, 'v'));
  }
  if (random_.draw_chance(options_.photo_probability))
    add_put(commit, prefix + "photo", std::string(random_.draw_logarithmic_duration(10us, 600us) / 1ns, 'p'));

  const auto finish = [&counts, done](const auto& result) {
    if (result) {
      ++counts.committed_count;
    } else {
      ++(result.error().code == ErrorCode::kResourceExhausted ? counts.refused_count
                                                              : counts.timed_out_count);
    }
    done();
  };
  const Time deadline = world_.now() + kTimeout;
  send_request<v1::GetResponse>(std::bind_front(&Client::get, &client, read), deadline, 0,
                                [=, this, &client](const Result<v1::GetResponse>& response) {
                                  if (!response) return finish(response);
                                  send_request<v1::CommitResponse>(
                                      std::bind_front(&Client::commit, &client, commit), deadline, 0, finish);
                                });
}

const CounterLoad::Counts& CounterLoad::run_phase(double transactions_per_second, Duration duration) {
  Counts& counts = phases_.emplace_back();
  const Time end = world_.now() + duration;
  while (!world_.get_violation()) {
    const auto interval =
        std::chrono::ceil<Duration>(-std::log1p(-random_.draw_fraction()) / transactions_per_second * 1s);
    world_.run_for(std::min(interval, end - world_.now()));
    if (world_.now() >= end) break;
    start_transaction(counts, [] {});
  }
  return counts;
}

double CounterLoad::measure_capacity(int client_count, Duration duration) {
  Counts& counts = phases_.emplace_back();
  const Time end = world_.now() + kTimeout + duration;
  for (int index = 0; index < client_count; ++index) run_closed_loop(counts, end);
  world_.run_for(kTimeout);
  const int earlier_count = counts.committed_count;
  world_.run_for(duration);
  const double capacity = (counts.committed_count - earlier_count) / (duration / 1.0s);
  world_.run_for(kTimeout);
  return capacity;
}

void CounterLoad::run_closed_loop(Counts& counts, Time end) {
  if (world_.now() < end) start_transaction(counts, [=, this, &counts] { run_closed_loop(counts, end); });
}

}  // namespace twinstore::sim
