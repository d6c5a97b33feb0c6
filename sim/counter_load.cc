#include "sim/counter_load.h"

#include "common/check.h"
#include "common/token.h"
#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr Duration kTimeout = 3s;
constexpr Duration kBatchTimeout = 10s;
constexpr int kBatchRecordCount = 100;
constexpr size_t kSharedReadCount = 3;
constexpr size_t kSharedWriteCount = 6;
// How soon a client that ignores the retry delay starts again, and how often.
constexpr Duration kStormRetryDelay = 50ms;
constexpr int kMaxStormRetryCount = 3;

template <typename Response>
const Error* find_error(const Result<Response>& result) {
  return result ? nullptr : &result.error();
}

// The history checker identifies a write by its value.
void add_unique_put(v1::CommitRequest& commit, const std::string& key, size_t value_bytes) {
  add_put(commit, key, fmt::format("{:-<{}}", commit.transaction_id(), value_bytes));
}

}  // namespace

Duration CounterLoad::Counts::compute_percentile(double fraction) const {
  std::vector<Duration> latencies = success_latencies;
  latencies.resize(started_count, Duration::max());
  std::ranges::sort(latencies);
  return latencies.at(static_cast<size_t>(fraction * (started_count - 1)));
}

CounterLoad::CounterLoad(Scenario& scenario, CounterLoadOptions options)
    : scenario_(scenario), world_(scenario.get_world()), random_(world_.get_random()), options_(options) {
  for (int index = 0; index < options.office_count; ++index)
    clients_.push_back(&scenario.add_client({}, index % 2));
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

CounterLoad::Finish CounterLoad::begin_call(Counts Phase::* kind) {
  ++call_count_;
  Counts& counts = phases_.back().*kind;
  ++counts.started_count;
  return [this, kind, &counts, start_time = world_.now()](const Error* error) {
    if (error != nullptr) {
      ++(error->code == ErrorCode::kResourceExhausted ? counts.refused_count : counts.timed_out_count);
      return;
    }
    ++counts.succeeded_count;
    counts.success_latencies.push_back(world_.now() - start_time);
    if (current_phase_ != nullptr) ++(current_phase_->*kind).goodput_per_second;
  };
}

std::string CounterLoad::draw_keyspace() {
  return random_.choose(scenario_.get_cluster().get_options().keyspaces).name;
}

std::string CounterLoad::draw_shared_key(double skew) {
  const double power = 1 - skew;
  const auto rank = static_cast<size_t>(std::pow(
      std::lerp(1, std::pow(options_.shared_key_count + 1, power), random_.draw_fraction()), 1 / power));
  const std::vector<KeyspaceSpec>& keyspaces = scenario_.get_cluster().get_options().keyspaces;
  return fmt::format("{}/shared/{}", keyspaces[rank % keyspaces.size()].name, rank);
}

void CounterLoad::start_shared_transaction(const Finish& finish) {
  RecordingClient& client = *random_.choose(clients_);
  v1::CommitRequest commit;
  commit.set_transaction_id(client.get_client().generate_transaction_id());
  std::vector<std::string> keys;
  while (keys.size() < kSharedWriteCount) {
    const std::string key = draw_shared_key(options_.transaction_skew);
    if (std::ranges::count(keys, key) == 0)
      add_unique_put(commit, keys.emplace_back(key), options_.value_bytes);
  }
  commit.set_outcome_key(keys.front());
  commit.set_attempt(1);
  keys.resize(kSharedReadCount);
  const auto add_conditions = [commit](const v1::GetResponse& response) {
    v1::CommitRequest conditional = commit;
    for (const v1::Record& record : response.records())
      add_condition(conditional, record.key(), record.version());
    return conditional;
  };
  run_transaction(client, keys, add_conditions, finish);
}

void CounterLoad::start_transaction(const Finish& finish) {
  if (options_.shared_key_count > 0) return start_shared_transaction(finish);
  RecordingClient& client = *random_.choose(clients_);
  const std::string prefix = fmt::format("{}/{{c{}}}/", draw_keyspace(), call_count_);
  const std::vector keys = {prefix + "license", prefix + "receipt"};
  v1::CommitRequest commit;
  commit.set_transaction_id(client.get_client().generate_transaction_id());
  for (const std::string& key : keys) {
    add_condition(commit, key, 0);
    add_unique_put(commit, key, options_.value_bytes);
  }
  if (random_.draw_chance(options_.photo_probability)) {
    const double size = static_cast<double>(options_.max_photo_bytes) / std::pow(60, random_.draw_fraction());
    add_unique_put(commit, prefix + "photo", static_cast<size_t>(size));
  }
  if (random_.draw_chance(options_.hot_key_probability))
    add_increment(commit, scenario_.get_cluster().get_options().keyspaces.back().name + "/number", 1, true);
  run_transaction(client, keys, [commit](const v1::GetResponse&) { return commit; }, finish);
}

void CounterLoad::run_transaction(RecordingClient& client, const std::vector<std::string>& keys,
                                  const std::function<v1::CommitRequest(const v1::GetResponse&)>& make_commit,
                                  const Finish& finish) {
  const Time deadline = world_.now() + kTimeout;
  send_request<v1::GetResponse>(
      std::bind_front(&RecordingClient::get, &client, keys), deadline, 0,
      [=, this, &client](const Result<v1::GetResponse>& response) {
        if (!response) return finish(&response.error());
        send_request<v1::CommitResponse>(
            std::bind_front(&RecordingClient::commit, &client, make_commit(*response)), deadline, 0,
            [finish](const auto& result) { finish(find_error(result)); });
      });
}

void CounterLoad::add_lookup_agency(const std::string& role, int client_count) {
  v1::CreateTokenRequest request;
  request.mutable_token()->set_name("agency");
  request.mutable_token()->set_role(role);
  request.mutable_token()->set_highest_priority("counter");
  request.set_hash(hash_token("agency"));
  TWINSTORE_CHECK(scenario_.wait_for_call<v1::ChangeResponse>([&](auto done) {
    clients_.front()->get_client().call_admin<v1::ChangeResponse>("CreateToken", request, {}, done);
  }));
  Cluster& cluster = scenario_.get_cluster();
  for (int index = 0; index < client_count; ++index) {
    ClientConfig config = cluster.make_client_config(index % 2);
    config.token = "agency";
    agency_clients_.emplace_back(cluster, scenario_.get_history(),
                                 cluster.add_configured_client(index % 2, config, {}));
  }
}

void CounterLoad::start_lookup(const Finish& finish) {
  RecordingClient& client =
      agency_clients_.empty() ? *random_.choose(clients_) : random_.choose(agency_clients_);
  const std::string keyspace = draw_keyspace();
  client.get({options_.shared_key_count > 0
                  ? draw_shared_key(options_.lookup_skew)
                  : fmt::format("{}/{{c{}}}/license", keyspace, random_.draw_index(call_count_))},
             {.timeout = kTimeout}, [finish](const auto& result) { finish(find_error(result)); });
}

void CounterLoad::start_search(const Finish& finish) {
  v1::ScanRequest scan;
  scan.set_prefix(fmt::format("{}/name/{}", draw_keyspace(), call_count_));
  scan.set_limit(20);
  random_.choose(clients_)->scan(scan, {.timeout = kTimeout},
                                 [finish](const auto& result) { finish(find_error(result)); });
}

void CounterLoad::start_batch(const Finish& finish) {
  RecordingClient& client = *random_.choose(clients_);
  const std::string keyspace = draw_keyspace();
  v1::CommitRequest commit;
  commit.set_transaction_id(client.get_client().generate_transaction_id());
  for (int index = 0; index < kBatchRecordCount; ++index)
    add_unique_put(commit, fmt::format("{}/{{b{}}}/{}", keyspace, call_count_ % 64, index),
                   options_.value_bytes);
  client.commit(commit, {WorkClass::kBatch, kBatchTimeout},
                [finish](const auto& result) { finish(find_error(result)); });
}

const CounterLoad::Phase& CounterLoad::run_phase(const ByKind<double>& rates, Duration duration,
                                                 const std::function<bool()>& is_done) {
  const std::array sources = {
      std::tuple(rates.transactions, &Phase::transactions, &CounterLoad::start_transaction),
      std::tuple(rates.lookups, &Phase::lookups, &CounterLoad::start_lookup),
      std::tuple(rates.searches, &Phase::searches, &CounterLoad::start_search),
      std::tuple(rates.batches, &Phase::batches, &CounterLoad::start_batch)};
  const double total_rate = rates.transactions + rates.lookups + rates.searches + rates.batches;
  Phase& phase = *(current_phase_ = &phases_.emplace_back());
  const Time start = world_.now();
  while (!world_.get_violation() && !(is_done && is_done())) {
    const auto interval =
        std::chrono::ceil<Duration>(-std::log1p(-random_.draw_fraction()) / total_rate * 1s);
    world_.run_for(std::min(interval, start + duration - world_.now()));
    if (world_.now() >= start + duration) break;
    double position = random_.draw_fraction() * total_rate;
    for (const auto& [rate, kind, start_call] : sources) {
      if (position >= 0 && position < rate) (this->*start_call)(begin_call(kind));
      position -= rate;
    }
  }
  current_phase_ = nullptr;
  for (const auto& [rate, kind, start_call] : sources)
    (phase.*kind).goodput_per_second /= (world_.now() - start) / 1.0s;
  return phase;
}

ClientStatistics CounterLoad::sum_client_statistics() const {
  ClientStatistics sum;
  for (const RecordingClient* client : clients_) {
    sum.busy_reply_count += client->get_client().get_statistics().busy_reply_count;
    sum.hedge_count += client->get_client().get_statistics().hedge_count;
  }
  return sum;
}

double CounterLoad::measure_capacity(int client_count, Duration duration) {
  const Counts& counts = phases_.emplace_back().transactions;
  const Time end = world_.now() + 1s + duration;
  for (int index = 0; index < client_count; ++index) run_closed_loop(end);
  world_.run_for(1s);
  const int earlier_count = counts.succeeded_count;
  world_.run_for(duration);
  const double capacity = (counts.succeeded_count - earlier_count) / (duration / 1.0s);
  world_.run_for(kTimeout);
  return capacity;
}

void CounterLoad::run_closed_loop(Time end) {
  if (world_.now() >= end) return;
  start_transaction([this, end, finish = begin_call(&Phase::transactions)](const Error* error) {
    finish(error);
    run_closed_loop(end);
  });
}

}  // namespace twinstore::sim
