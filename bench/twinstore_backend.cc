#include "bench/backend.h"
#include "client/client.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr CallOptions kCallOptions{.timeout = kBenchCallTimeout};

// Sends the requests for the other site's nodes through their relays, which add the link's delay.
class RelayingHttpClient final : public HttpClient {
 public:
  RelayingHttpClient(std::unique_ptr<HttpClient> inner, const ClientConfig& config,
                     std::map<std::string, std::string> relay_urls)
      : inner_(std::move(inner)), relay_urls_(std::move(relay_urls)) {
    if (config.home_site.empty()) return;
    for (const std::string& url : config.sites.at(config.home_site)) relay_urls_.erase(url);
  }

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override {
    const auto relay = relay_urls_.find(origin);
    inner_->send(relay == relay_urls_.end() ? origin : relay->second, std::move(request), timeout,
                 std::move(done));
  }

 private:
  std::unique_ptr<HttpClient> inner_;
  std::map<std::string, std::string> relay_urls_;
};

class TwinstoreBackend final : public Backend {
 public:
  TwinstoreBackend(EventLoop& loop, std::shared_ptr<TlsContext> tls, const ClientConfig& config,
                   BackendOptions options)
      : options_(std::move(options)),
        http_client_(make_http_client(loop, std::move(tls),
                                      {.max_connections_per_origin = options_.connections_per_thread}),
                     config, options_.relay_urls),
        client_(loop, http_client_, config) {}

  void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<BenchValue>> done) override {
    v1::GetRequest request;
    for (const uint32_t key : keys) request.add_keys(make_key(key));
    client_.get(request, kCallOptions, [done = std::move(done)](Result<v1::GetResponse> reply) {
      done(reply.map([](v1::GetResponse& response) {
        std::vector<BenchValue> values;
        for (auto& record : *response.mutable_records())
          values.push_back({std::move(*record.mutable_value()->mutable_data()), record.version()});
        return values;
      }));
    });
  }

  void write_records(BenchWrite write, Completion<> done) override {
    v1::CommitRequest request;
    request.set_transaction_id(client_.generate_transaction_id());
    const auto add_condition = [&](std::string key, uint64_t version) {
      v1::Condition& condition = *request.add_conditions();
      condition.set_key(std::move(key));
      condition.set_version(version);
    };
    for (const BenchCondition& condition : write.conditions)
      add_condition(make_key(condition.key), condition.version);
    for (BenchRecord& record : write.records) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(make_key(record.key));
      mutation.mutable_put()->set_data(std::move(record.value));
    }
    if (const LedgerUpdate& ledger = write.ledger; ledger.delta != 0) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(make_key("ledger"));
      if (ledger.expected) {
        mutation.mutable_put()->set_integer(ledger.expected->total + ledger.delta);
        add_condition(mutation.key(), ledger.expected->version);
      } else {
        mutation.mutable_add()->set_delta(ledger.delta);
      }
    }
    if (!options_.omits_outcome_key) {
      request.set_outcome_key(request.mutations(0).key());
      request.set_attempt(1);
    }
    client_.commit(request, kCallOptions,
                   [this, done = std::move(done)](const Result<v1::CommitResponse>& reply) {
                     if (reply && reply->outcome() == v1::OUTCOME_CONDITION_FAILED)
                       return done(make_error(ErrorCode::kAborted, "a condition failed"));
                     if (reply && reply->outcome() == v1::OUTCOME_COMMITTED && options_.allows_one_site)
                       return done({});
                     done(reply.and_then(check_two_site_commit));
                   });
  }

  void read_ledger(Completion<LedgerRecord> done) override {
    v1::GetRequest request;
    request.add_keys(make_key("ledger"));
    client_.get(request, kCallOptions, [done = std::move(done)](const Result<v1::GetResponse>& reply) {
      done(reply.map([](const v1::GetResponse& response) {
        const v1::Record& record = response.records().at(0);
        return LedgerRecord{.total = record.value().integer(), .version = record.version()};
      }));
    });
  }

 private:
  [[nodiscard]] std::string make_key(const auto& name) const {
    return fmt::format("{}/{}/{}", options_.keyspace, options_.key_prefix, name);
  }

  BackendOptions options_;
  RelayingHttpClient http_client_;
  Client client_;
};

}  // namespace

Result<> check_two_site_commit(const v1::CommitResponse& response) {
  if (response.outcome() == v1::OUTCOME_COMMITTED && response.durability() == v1::DURABILITY_TWO_SITES)
    return {};
  return make_error(ErrorCode::kUnknown, "the commit is not durable at two sites: {}",
                    response.ShortDebugString());
}

Result<std::unique_ptr<Backend>> create_twinstore_backend(EventLoop& loop, const BackendOptions& options) {
  const auto config = read_client_config(options.target);
  if (!config) return tl::unexpected(config.error());
  const auto tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = config->ca_file});
  if (!tls) return tl::unexpected(tls.error());
  return std::make_unique<TwinstoreBackend>(loop, *tls, *config, options);
}

}  // namespace twinstore
