#include "bench/backend.h"
#include "client/client.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr CallOptions kCallOptions{.timeout = kBenchCallTimeout};
// For each thread. Without a low limit, a brief backlog starts thousands of TLS handshakes, which prolong it.
const HttpClientOptions kHttpOptions{.max_connections_per_origin = 32};

class TwinstoreBackend final : public Backend {
 public:
  TwinstoreBackend(EventLoop& loop, std::shared_ptr<TlsContext> tls, ClientConfig config,
                   BackendOptions options)
      : options_(std::move(options)),
        http_client_(make_http_client(loop, std::move(tls), kHttpOptions)),
        client_(loop, *http_client_, std::move(config)) {}

  void read_values(const std::vector<uint32_t>& keys, Completion<std::vector<std::string>> done) override {
    v1::GetRequest request;
    for (const uint32_t key : keys) request.add_keys(make_key(key));
    client_.get(request, kCallOptions, [done = std::move(done)](Result<v1::GetResponse> reply) {
      done(reply.map([](v1::GetResponse& response) {
        std::vector<std::string> values;
        for (auto& record : *response.mutable_records())
          values.push_back(std::move(*record.mutable_value()->mutable_data()));
        return values;
      }));
    });
  }

  void write_records(std::vector<BenchRecord> records, const LedgerUpdate& ledger,
                     Completion<> done) override {
    v1::CommitRequest request;
    request.set_transaction_id(client_.generate_transaction_id());
    for (BenchRecord& record : records) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(make_key(record.key));
      mutation.mutable_put()->set_data(std::move(record.value));
    }
    if (ledger.delta != 0) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(make_key("ledger"));
      if (ledger.expected) {
        mutation.mutable_put()->set_integer(ledger.expected->total + ledger.delta);
        v1::Condition& condition = *request.add_conditions();
        condition.set_key(mutation.key());
        condition.set_version(ledger.expected->version);
      } else {
        mutation.mutable_add()->set_delta(ledger.delta);
      }
    }
    if (!options_.omits_outcome_key) {
      request.set_outcome_key(request.mutations(0).key());
      request.set_attempt(1);
    }
    client_.commit(request, kCallOptions, [done = std::move(done)](const Result<v1::CommitResponse>& reply) {
      if (reply && reply->outcome() == v1::OUTCOME_CONDITION_FAILED)
        return done(make_error(ErrorCode::kAborted, "the ledger has changed"));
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
    return fmt::format("{}/bench/{}", options_.keyspace, name);
  }

  BackendOptions options_;
  std::unique_ptr<HttpClient> http_client_;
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
