#include <absl/strings/escaping.h>

#include <map>
#include <random>

#include "client/client.h"
#include "tests/conformance/drivers/cpp_driver.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore::conformance {
namespace {

class PolicyDriver final : public Runtime, public HttpClient {
 public:
  [[nodiscard]] Time now() const override { return now_; }
  [[nodiscard]] uint64_t get_wall_micros() const override { return now_ / 1us; }
  uint64_t generate_random() override { return generator_(); }
  void post(Task task) override { schedule(0s, std::move(task)); }

  void schedule(Duration delay, Task task) override {
    timers_[++last_id_] = std::move(task);
    events_.push_back({{"type", "timer"}, {"id", last_id_}, {"time_us", (now_ + delay + 999ns) / 1us}});
  }

  void send(const std::string& origin, HttpRequest request, Duration timeout,
            Completion<HttpResponse> done) override {
    json::object headers;
    for (const auto& [name, value] : request.headers) headers[name] = value;
    events_.push_back({{"type", "request"},
                       {"id", ++last_id_},
                       {"url", origin},
                       {"path", request.target},
                       {"headers", headers},
                       {"body", absl::BytesToHexString(request.body)},
                       {"deadline_us", (now_ + timeout) / 1us}});
    exchanges_[last_id_] = {std::move(request), now_, std::move(done)};
  }

  json::array handle_command(const json::object& command) {
    now_ = get_integer(command, "time_us") * 1us;
    const std::string operation = get_text(command, "op");
    const int64_t id = get_integer(command, "id");
    if (operation == "reset") {
      clients_.clear();
      timers_.clear();
      exchanges_.clear();
      generator_.seed(get_integer(command, "seed"));
    } else if (operation == "create") {
      create_client(command);
    } else if (operation == "call") {
      start_call(id, command);
    } else if (operation == "fire") {
      timers_.extract(id).mapped()();
    } else {
      handle_exchange_event(id, operation, command);
    }
    return std::exchange(events_, {});
  }

 private:
  struct Exchange {
    HttpRequest request;
    Time start_time{};
    Completion<HttpResponse> done;
  };

  void create_client(const json::object& command) {
    ClientConfig config{.token = "secret", .home_site = get_text(command, "home_site"), .office = "office17"};
    for (const auto& [site, urls] : command.at("sites").as_object())
      config.sites[site] = json::value_to<std::vector<std::string>>(urls);
    clients_.push_back(std::make_unique<Client>(*this, *this, std::move(config)));
  }

  void start_call(int64_t id, const json::object& command) {
    Client& client = *clients_.at(get_integer(command, "client"));
    const CallOptions options{.timeout = get_integer(command, "timeout_ms") * 1ms};
    const auto done = [this, id](const auto& result) {
      json::object event = result ? json::object() : describe_error(result.error());
      event["type"] = "result";
      event["id"] = id;
      events_.push_back(std::move(event));
    };
    const std::string method = get_text(command, "method");
    const std::string key = get_text(command, "key");
    if (method == "Get") {
      v1::GetRequest request;
      request.add_keys(key);
      client.get(request, options, done);
    } else if (method == "Commit") {
      v1::CommitRequest request;
      request.add_mutations()->set_key(key);
      client.commit(request, options, done);
    } else if (method == "Scan") {
      v1::ScanRequest request;
      request.set_prefix(key);
      request.set_single_page(true);
      client.scan(request, options, done);
    } else if (method == "GetTransaction") {
      v1::GetTransactionRequest request;
      request.set_outcome_key(key);
      request.set_abort_if_absent(true);
      client.get_transaction(request, options, done);
    } else {
      v1::AddKeyspaceRequest request;
      request.set_name(key);
      client.call_admin<v1::GetStatusResponse>(method, request, options, done);
    }
  }

  // Keeps the contract of HttpClient::send().
  void handle_exchange_event(int64_t id, const std::string& operation, const json::object& command) {
    const Exchange& exchange = exchanges_.at(id);
    Result<HttpResponse> result;
    if (operation == "progress") {
      *exchange.request.progress_time = now_;
      return;
    }
    if (operation == "connect") {
      if (now_ <= exchange.request.get_max_send_time()) return;
      events_.push_back({{"type", "withdraw"}, {"id", id}});
      result = make_error(ErrorCode::kResourceExhausted, "no connection in time");
    } else if (operation == "fail") {
      const ErrorCode code =
          command.at("is_timeout").as_bool() ? ErrorCode::kDeadlineExceeded : ErrorCode::kUnknown;
      result = make_error(command.at("is_sent").as_bool() ? code : ErrorCode::kUnavailable, "no response");
    } else {
      result->status = static_cast<int>(get_integer(command, "status"));
      result->body = absl::HexStringToBytes(get_text(command, "body"));
      for (const auto& [name, value] : command.at("headers").as_object())
        result->headers.emplace_back(name, value.as_string().subview());
    }
    exchanges_.extract(id).mapped().done(std::move(result));
  }

  Time now_{};
  std::mt19937_64 generator_{1};  // NOLINT(bugprone-random-generator-seed): scenarios must replay.
  int64_t last_id_ = 0;
  json::array events_;
  std::map<int64_t, Task> timers_;
  std::map<int64_t, Exchange> exchanges_;
  std::vector<std::unique_ptr<Client>> clients_;
};

}  // namespace

void run_policy_driver() {
  PolicyDriver driver;
  while (const auto command = read_command()) write_reply(driver.handle_command(*command));
}

}  // namespace twinstore::conformance
