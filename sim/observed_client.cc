#include "sim/observed_client.h"

#include "common/check.h"

namespace twinstore::sim {
namespace {

using Call = ExactlyOnceModel::Call;

constexpr Duration kMaxDuplicateDelay = 4s;

Result<v1::CommitResponse> decode_response(const Result<HttpResponse>& response) {
  if (!response) return tl::unexpected(response.error());
  if (response->status != 200) return tl::unexpected(parse_error_response(*response));
  v1::CommitResponse message;
  TWINSTORE_CHECK(message.ParseFromString(response->body));
  return message;
}

}  // namespace

ObservedClient::ObservedClient(Cluster& cluster, ExactlyOnceModel& model, const ClientConfig& config,
                               SiteId site, double duplicate_probability)
    : cluster_(cluster),
      world_(cluster.get_world()),
      model_(model),
      duplicate_probability_(duplicate_probability),
      machine_(world_, 0, config.office, site),
      http_client_(cluster.get_http_network().add_client(machine_)),
      client_(machine_, *this, config, {.route_to_owners = world_.get_random().draw_chance(0.5)}) {
  machine_.start_process();
}

std::optional<Call> ObservedClient::describe_request(const HttpRequest& request) const {
  Call call;
  std::function<bool(const ExactlyOnceModel::Transaction&)> is_match;
  v1::CommitRequest commit;
  v1::GetTransactionRequest lookup;
  if (request.target.ends_with("/Commit") && commit.ParseFromString(request.body) &&
      !commit.mutations().empty()) {
    const v1::Mutation& mutation = commit.mutations(0);
    call.variant =
        static_cast<int>(mutation.has_add() ? mutation.add().delta() : mutation.put().integer()) - 1;
    call.attempt = commit.attempt();
    call.outcome_key = commit.outcome_key();
    call.conditions.assign(commit.conditions().begin(), commit.conditions().end());
    is_match = [&](const auto& transaction) {
      return transaction.id == commit.transaction_id() &&
             std::ranges::count(transaction.variants.at(call.variant), mutation.key()) > 0;
    };
  } else if (request.target.ends_with("/GetTransaction") && lookup.ParseFromString(request.body)) {
    call.kind = lookup.abort_if_absent() ? Call::Kind::kAbort : Call::Kind::kLookup;
    call.key = lookup.key();
    is_match = [&](const auto& transaction) {
      return transaction.id == lookup.transaction_id() &&
             (transaction.outcome_key == lookup.outcome_key() || !lookup.key().empty());
    };
  } else {
    return std::nullopt;
  }
  const auto transaction = std::ranges::find_if(model_.transactions, is_match);
  if (transaction == model_.transactions.end()) return std::nullopt;
  call.transaction = transaction - model_.transactions.begin();
  return call;
}

void ObservedClient::send(const std::string& origin, HttpRequest request, Duration timeout,
                          Completion<HttpResponse> done) {
  const std::optional<Call> call = describe_request(request);
  if (!call) return http_client_.send(origin, std::move(request), timeout, std::move(done));
  Random& random = world_.get_random();
  if (random.draw_chance(duplicate_probability_)) {
    const std::string other_origin = "https://" + random.choose(cluster_.get_topology().nodes).client_address;
    machine_.schedule(random.draw_logarithmic_duration(1ms, kMaxDuplicateDelay), [=, this] {
      world_.trace("delayed duplicate");
      send_call(*call, other_origin, request, timeout, [](const auto&) {});
    });
  }
  send_call(*call, origin, std::move(request), timeout, std::move(done));
}

void ObservedClient::send_call(Call call, const std::string& origin, HttpRequest request, Duration timeout,
                               Completion<HttpResponse> done) {
  call.start = world_.now();
  Call& sent = model_.calls.emplace_back(std::move(call));
  http_client_.send(
      origin, std::move(request), timeout, [this, &sent, origin, done](Result<HttpResponse> response) {
        const Result<v1::CommitResponse> result = decode_response(response);
        sent.finish(result, world_.now());
        world_.add_to_digest(static_cast<uint64_t>(sent.reply));
        const ExactlyOnceModel::Transaction& transaction = model_.transactions[sent.transaction];
        if (world_.is_tracing())
          world_.trace("{} to {}: {}", transaction.get_name(), origin, sent.describe());
        if (sent.reply == ExactlyOnceModel::Reply::kCommitted && sent.kind == Call::Kind::kCommit)
          cluster_.get_checker().check_acknowledgement(transaction.id, *result, transaction.outcome_key);
        done(std::move(response));
      });
}

}  // namespace twinstore::sim
