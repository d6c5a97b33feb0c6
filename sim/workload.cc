#include "sim/workload.h"

#include <algorithm>

#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr Duration kStatusInterval = 700ms;
constexpr size_t kRecentRequestCount = 20;

char get_key_kind(const std::string& key) { return key[key.find('/') + 1]; }

// No transaction changes its mutations, and no restore covers their keys.
bool is_final_refusal(const Error& error) {
  return error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kAlreadyExists ||
         error.code == ErrorCode::kFailedPrecondition;
}

}  // namespace

Workload::Workload(Cluster& cluster, History& history, WorkloadOptions options)
    : cluster_(cluster), world_(cluster.get_world()), random_(world_.get_random()), options_(options) {
  const std::vector<PeerId> nodes = cluster.list_nodes();
  for (int index = 0; index < options.client_count; ++index) {
    // A client that cannot fail over keeps asking a node that the others have abandoned.
    std::vector<NodeId> known_nodes;
    if (index >= 2 && random_.draw_chance(0.5)) known_nodes.push_back(random_.choose(nodes));
    Client& client =
        cluster.add_client(index % 2, known_nodes, {.route_to_owners = random_.draw_chance(0.5)});
    schedule_call(clients_.emplace_back(cluster, history, client));
  }
  schedule_status_call(clients_.emplace_back(cluster, history, cluster.add_client(kNorth)));
}

void Workload::schedule_call(RecordingClient& client) {
  client.get_client().get_runtime().schedule(random_.draw_duration(0ns, options_.max_think_time),
                                             [this, &client] {
                                               if (!is_stopped_) start_call(client);
                                             });
}

void Workload::schedule_status_call(RecordingClient& client) {
  world_.schedule(random_.draw_duration(0ns, 2 * kStatusInterval), [this, &client] {
    if (!is_stopped_) client.get_status({}, [this, &client](const auto&) { schedule_status_call(client); });
  });
}

void Workload::start_call(RecordingClient& client) {
  int64_t choice = random_.draw_integer(0, options_.get_weight + options_.write_weight +
                                               options_.conditional_write_weight + options_.transfer_weight +
                                               options_.resend_weight + options_.get_transaction_weight +
                                               options_.scan_weight - 1);
  const auto is_chosen = [&](int weight) { return (choice -= weight) < 0; };
  if (is_chosen(options_.get_weight)) return read_keys(client);
  if (is_chosen(options_.conditional_write_weight)) return write_conditionally(client);
  if (is_chosen(options_.transfer_weight)) return transfer_amount(client);
  if (is_chosen(options_.scan_weight)) return check_account_total(client);
  if (is_chosen(options_.write_weight) || requests_.empty() || options_.has_expiring_outcomes)
    return write_keys(client, {});
  if (is_chosen(options_.resend_weight)) return resend_request(client);
  check_stored_outcome(client);
}

std::vector<std::string> Workload::draw_keys(std::string_view kinds) {
  std::vector<std::string> keys;
  for (int64_t count = random_.draw_integer(1, options_.max_transaction_keys); count > 0; --count) {
    const std::string& keyspace = random_.choose(cluster_.get_options().keyspaces).name;
    const char kind = random_.choose(kinds);
    std::string key = fmt::format("{}/{}{}", keyspace, kind, random_.draw_index(options_.key_count));
    if (std::ranges::count(keys, key) == 0) keys.push_back(std::move(key));
  }
  return keys;
}

CallOptions Workload::draw_call_options() {
  return {.priority = random_.draw_chance(0.15) ? WorkClass::kBatch : WorkClass::kCounter,
          .timeout = random_.choose<Duration>({100ms, 300ms, 300ms, 1s, 3s})};
}

const v1::CommitRequest& Workload::draw_recent_request() {
  const size_t count =
      random_.draw_chance(0.2) ? requests_.size() : std::min(requests_.size(), kRecentRequestCount);
  return requests_[requests_.size() - 1 - random_.draw_index(count)];
}

std::string Workload::make_value() {
  std::string value = fmt::format("v{}", ++value_count_);
  if (random_.draw_chance(options_.large_value_probability))
    value.resize(random_.draw_integer(2'000, 60'000), '.');
  return value;
}

void Workload::read_keys(RecordingClient& client) {
  client.get(draw_keys("rrca"), draw_call_options(), [this, &client](const auto&) { schedule_call(client); });
}

void Workload::write_keys(RecordingClient& client, v1::CommitRequest request) {
  for (const std::string& key : draw_keys("rrc")) {
    if (get_key_kind(key) == 'c') {
      add_increment(request, key, random_.draw_integer(1, 1'000'000), random_.draw_chance(0.3));
    } else if (random_.draw_chance(0.1)) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(key);
      mutation.mutable_delete_();
    } else {
      add_put(request, key, make_value());
    }
  }
  send_commit(client, std::move(request));
}

void Workload::write_conditionally(RecordingClient& client) {
  client.get(draw_keys("rrc"), draw_call_options(), [this, &client](const Result<v1::GetResponse>& response) {
    if (!response) return schedule_call(client);
    v1::CommitRequest request;
    for (const v1::Record& record : response->records())
      add_condition(request, record.key(), record.version());
    if (random_.draw_chance(0.15)) return send_commit(client, std::move(request));
    write_keys(client, std::move(request));
  });
}

void Workload::transfer_amount(RecordingClient& client) {
  const std::vector<std::string> keys = draw_keys("a");
  if (keys.size() < 2) return schedule_call(client);
  v1::CommitRequest request;
  const int64_t amount = random_.draw_integer(1, 1'000'000);
  add_increment(request, keys[0], -amount);
  add_increment(request, keys[1], amount);
  send_commit(client, std::move(request));
}

void Workload::send_commit(RecordingClient& client, v1::CommitRequest request) {
  if (!request.mutations().empty() && request.transaction_id().empty()) {
    request.set_transaction_id(fmt::format("t{}", requests_.size() + 1));
    if (random_.draw_chance(options_.outcome_key_probability)) {
      request.set_outcome_key(random_.draw_chance(0.7) ? request.mutations(0).key() : draw_keys("r").front());
      request.set_uses_keyspace_names(random_.draw_chance(0.5));
    }
    requests_.push_back(request);
  }
  client.commit(request, draw_call_options(),
                [this, &client, request](const Result<v1::CommitResponse>& response) {
                  if (response) {
                    finished_ids_.insert(request.transaction_id());
                  } else if (is_final_refusal(response.error())) {
                    world_.report_violation("api: a valid request was refused: {}", response.error().message);
                  } else if (!is_stopped_ && !options_.has_expiring_outcomes && random_.draw_chance(0.4)) {
                    return send_commit(client, request);
                  }
                  schedule_call(client);
                });
}

void Workload::resend_request(RecordingClient& client) { send_commit(client, draw_recent_request()); }

void Workload::check_stored_outcome(RecordingClient& client) {
  const v1::CommitRequest& request = draw_recent_request();
  const bool is_finished = finished_ids_.contains(request.transaction_id());
  client.get_transaction(
      request, draw_call_options(), [&, is_finished](const Result<v1::CommitResponse>& response) {
        if (is_finished && response && response->outcome() == v1::OUTCOME_NOT_FOUND) {
          world_.report_violation("outcome: finished transaction {} is not found", request.transaction_id());
        }
        schedule_call(client);
      });
}

void Workload::check_account_total(RecordingClient& client) {
  v1::ScanRequest request;
  request.set_limit(random_.choose({4, 10, 1000}));
  CallOptions options = draw_call_options();
  if (random_.draw_chance(0.5)) options.priority = WorkClass::kReport;
  client.scan(request, options, [this, &client](const Result<v1::ScanResponse>& response) {
    schedule_call(client);
    if (!response) return;
    int64_t total = 0;
    std::string_view previous_key;
    for (const v1::Record& record : response->records()) {
      if (record.key() <= previous_key) world_.report_violation("scan: key {} is out of order", record.key());
      previous_key = record.key();
      if (get_key_kind(record.key()) == 'a') total += record.value().integer();
    }
    if (total != 0) world_.report_violation("scan: the accounts total {} instead of 0", total);
  });
}

}  // namespace twinstore::sim
