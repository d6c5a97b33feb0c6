// Measures the latency and the reruns of the C++ transaction helper against a running cluster.

#include <CLI/CLI.hpp>
#include <atomic>
#include <thread>

#include "client/blocking_client.h"
#include "common/check.h"
#include "lab/workload/zipf_distribution.h"
#include "net/event_loop.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

using Clock = std::chrono::steady_clock;

struct Arguments {
  std::string config_path;
  std::string workload = "update";
  std::string keyspace = "north";
  bool reads_owners = false;
  bool has_north_clients = false;
  int client_count = 20;
  int key_count = 100'000;
  double zipf_exponent = 0;
  double rate = 0;
  double duration_seconds = 5;
};

// Removes `nearest_copy`, so that both variants run the same helper.
class ReadRewriter final : public HttpClient {
 public:
  ReadRewriter(std::unique_ptr<HttpClient> inner, bool reads_owners)
      : inner_(std::move(inner)), reads_owners_(reads_owners) {}

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override {
    if (request.target.ends_with("/Get")) rewrite_body(v1::GetRequest(), request.body);
    if (request.target.ends_with("/Scan")) rewrite_body(v1::ScanRequest(), request.body);
    inner_->send(origin, std::move(request), timeout, std::move(done));
  }

 private:
  void rewrite_body(auto message, std::string& body) const {
    TWINSTORE_CHECK(message.ParseFromString(body));
    if (reads_owners_) message.clear_nearest_copy();
    body = message.SerializeAsString();
  }

  std::unique_ptr<HttpClient> inner_;
  const bool reads_owners_;
};

class Benchmark {
 public:
  Benchmark(const Arguments& arguments, BlockingClient& client, BlockingClient& north_client)
      : arguments_(arguments),
        client_(client),
        north_client_(north_client),
        run_id_(client.generate_transaction_id().substr(0, 8)),
        keys_(arguments.key_count, arguments.zipf_exponent) {}

  void load_records() {
    constexpr int kBatchCount = 1000;
    for (int first = 0; first < arguments_.key_count; first += kBatchCount) {
      v1::CommitRequest request;
      request.set_transaction_id(client_.generate_transaction_id());
      for (int index = first; index < std::min(first + kBatchCount, arguments_.key_count); ++index) {
        v1::Mutation& mutation = *request.add_mutations();
        mutation.set_key(make_key(index));
        mutation.mutable_put()->set_text("");
      }
      client_.commit(request, {.timeout = 60s}).value();
    }
    // Until the copies have applied the records.
    std::this_thread::sleep_for(1s);
  }

  void measure() {
    const Clock::time_point start = Clock::now();
    {
      std::vector<std::jthread> threads;
      threads.reserve(arguments_.client_count);
      for (int index = 0; index < arguments_.client_count; ++index)
        threads.emplace_back(&Benchmark::run_client, this, index, start);
    }
    const double seconds = std::chrono::duration<double>(Clock::now() - start).count();
    TWINSTORE_CHECK(!latencies_ms_.empty());
    std::ranges::sort(latencies_ms_);
    const size_t count = latencies_ms_.size();
    fmt::print("{:.0f} tx/s, p50 {:.1f} ms, p90 {:.1f} ms, p99 {:.1f} ms, {:.3f} reruns each, {} failed\n",
               count / seconds, latencies_ms_[count / 2], latencies_ms_[count * 9 / 10],
               latencies_ms_[count * 99 / 100], (static_cast<double>(run_count_) / count) - 1,
               failure_count_.load());
    check_records();
  }

 private:
  [[nodiscard]] bool takes_stock() const { return arguments_.workload.starts_with("stock"); }

  [[nodiscard]] std::string make_prefix(uint64_t index) const {
    if (arguments_.workload == "stock-per-counter") index %= arguments_.client_count;
    if (arguments_.workload == "stock-first" || arguments_.workload == "stock-random") index = 0;
    return fmt::format("{}/{}/{{{}}}/", arguments_.keyspace, run_id_, index);
  }
  [[nodiscard]] std::string make_key(uint64_t index) const {
    return fmt::format("{}{:08}", make_prefix(index), index);
  }

  // Reads a customer's holds and then the customer's record, to which it appends one byte.
  Result<> update_record(BlockingTransaction& transaction, uint64_t index) const {
    return transaction.scan(make_prefix(index) + "hold/")
        .and_then([&](const auto&) { return transaction.get(make_key(index)); })
        .map([&](v1::Record record) {
          *record.mutable_value()->mutable_text() += 'x';
          if (arguments_.workload == "update") transaction.put(record.key(), record.value());
        });
  }

  Result<> take_stock(BlockingTransaction& transaction, int client_index, std::mt19937_64& random) const {
    v1::ScanRequest range;
    range.set_prefix(make_prefix(client_index));
    if (arguments_.workload == "stock-random") range.set_start_key(make_key(keys_.draw_index(random)));
    range.set_limit(1);
    return transaction.scan(range).and_then([&](const std::vector<v1::Record>& records) -> Result<> {
      if (records.empty()) return make_error(ErrorCode::kNotFound, "the stock is empty");
      transaction.remove(records[0].key());
      return {};
    });
  }

  void run_client(int client_index, Clock::time_point start) {
    std::mt19937_64 random(std::random_device{}());
    const bool is_measured = !arguments_.has_north_clients || client_index % 2 == 0;
    const auto end = start + std::chrono::duration<double>(arguments_.duration_seconds);
    for (Clock::time_point time = start; Clock::now() < end;) {
      if (arguments_.rate > 0) {
        const double pause = std::exponential_distribution(arguments_.rate / arguments_.client_count)(random);
        time += std::chrono::duration_cast<Duration>(std::chrono::duration<double>(pause));
        std::this_thread::sleep_until(time);
      }
      const Clock::time_point call_time = Clock::now();
      const uint64_t index = keys_.draw_index(random);
      const auto result = (is_measured ? client_ : north_client_)
                              .run_transaction(
                                  [&](BlockingTransaction& transaction) {
                                    run_count_ += is_measured ? 1 : 0;
                                    return takes_stock() ? take_stock(transaction, client_index, random)
                                                         : update_record(transaction, index);
                                  },
                                  {}, {.timeout = 30s});
      ++(result ? commit_count_ : failure_count_);
      if (!is_measured) continue;
      const std::scoped_lock lock(mutex_);
      latencies_ms_.push_back(std::chrono::duration<double, std::milli>(Clock::now() - call_time).count());
    }
  }

  // Each committed transaction has removed one record, or has added one byte.
  void check_records() {
    v1::ScanRequest request;
    request.set_prefix(fmt::format("{}/{}/", arguments_.keyspace, run_id_));
    size_t write_count = arguments_.key_count;
    const auto count_writes = [&](const v1::ScanResponse& page) -> Result<> {
      for (const v1::Record& record : page.records()) write_count += record.value().text().size() - 1;
      return {};
    };
    TWINSTORE_CHECK(client_.scan(request, count_writes, {.timeout = 30s}));
    TWINSTORE_CHECK(write_count == (arguments_.workload == "read" ? 0 : commit_count_.load()));
  }

  const Arguments& arguments_;
  BlockingClient& client_;
  BlockingClient& north_client_;
  const std::string run_id_;
  const ZipfDistribution keys_;
  std::atomic<uint64_t> run_count_ = 0;
  std::atomic<uint64_t> commit_count_ = 0;
  std::atomic<uint64_t> failure_count_ = 0;
  std::mutex mutex_;
  std::vector<double> latencies_ms_;
};

void run_benchmark(const Arguments& arguments) {
  ClientConfig config = read_client_config(arguments.config_path).value();
  config.home_site = "south";
  EventLoop loop;
  const auto tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = config.ca_file}).value();
  ReadRewriter http_client(make_http_client(loop, tls), arguments.reads_owners);
  Client core(loop, http_client, config);
  BlockingClient client(core);
  config.home_site = "north";
  Client north_core(loop, http_client, config);
  BlockingClient north_client(north_core);
  const std::jthread loop_thread([&] { loop.run(); });
  Benchmark benchmark(arguments, client, north_client);
  benchmark.load_records();
  benchmark.measure();
  loop.stop();
}

}  // namespace
}  // namespace twinstore

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape): a failed call ends the benchmark.
  twinstore::Arguments arguments;
  CLI::App app("Runs transactions from clients in the south, and checks the records afterwards");
  app.option_defaults()->always_capture_default();
  app.add_option("--config", arguments.config_path, "Path of client.json")->required();
  app.add_option("--workload", arguments.workload)
      ->check(CLI::IsMember({"update", "read", "stock-first", "stock-random", "stock-per-counter"}));
  app.add_option("--keyspace", arguments.keyspace);
  app.add_flag("--read-owners", arguments.reads_owners, "Instead of the nearest copy");
  app.add_flag("--north-clients", arguments.has_north_clients, "Half are in the north, and are not measured");
  app.add_option("--clients", arguments.client_count)->check(CLI::PositiveNumber);
  app.add_option("--keys", arguments.key_count)->check(CLI::PositiveNumber);
  app.add_option("--zipf", arguments.zipf_exponent, "0 is uniform");
  app.add_option("--rate", arguments.rate, "Transactions per second; 0 is as fast as possible");
  app.add_option("--duration-s", arguments.duration_seconds);
  CLI11_PARSE(app, argc, argv);
  twinstore::run_benchmark(arguments);
}
