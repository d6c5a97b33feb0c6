#include "lab/workload/misbehaving_client.h"

#include <xxhash.h>

#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 250ms;
constexpr Duration kRetryDelay = 10ms;

// On one machine, each office dials from a loopback address of its own, as it would from its own network.
std::string select_local_address(const std::string& url, const std::string& office) {
  if (!url.starts_with("https://127.")) return "";
  const uint64_t hash = XXH3_64bits(office.data(), office.size());
  return fmt::format("127.{}.{}.{}", 128 + hash % 127, (hash >> 16) % 256, 1 + (hash >> 32) % 254);
}

}  // namespace

struct MisbehavingClient::Call {
  HttpRequest request;
  Time deadline;
  // Empty once the call has ended.
  Completion<std::string> done;
  // Attempts that are in flight or ended with an unknown outcome.
  size_t open_attempt_count = 0;
  // Only the latest scheduled attempt is sent.
  uint64_t timer_generation = 0;
  Error last_refusal{ErrorCode::kUnavailable, "no attempt was sent"};

  void finish(Result<std::string> result) {
    if (!done) return;
    if (!result && open_attempt_count > 0)
      result = make_error(ErrorCode::kDeadlineExceeded, "an attempt has no outcome");
    std::exchange(done, nullptr)(std::move(result));
  }
};

MisbehavingClient::MisbehavingClient(EventLoop& loop, std::shared_ptr<TlsContext> tls,
                                     const ClientConfig& config, size_t max_connection_count,
                                     bool has_shared_address, AttemptObserver observer)
    : loop_(loop),
      tls_(std::move(tls)),
      token_(config.token),
      office_(config.office),
      max_connection_count_(max_connection_count),
      observer_(std::move(observer)) {
  for (const auto& [site, urls] : config.sites) urls_.insert(urls_.end(), urls.begin(), urls.end());
  if (!has_shared_address) local_address_ = select_local_address(urls_.front(), office_);
}

void MisbehavingClient::call_method(std::string_view method, const google::protobuf::Message& request,
                                    CallOptions options, Completion<std::string> done) {
  auto call = std::make_shared<Call>();
  call->request = {.target = fmt::format("{}{}", kRecordServicePath, method),
                   .headers = {{"authorization", "Bearer " + token_},
                               {"content-type", std::string(get_content_type(Codec::kProtobuf))}},
                   .body = request.SerializeAsString()};
  call->request.headers.emplace_back("twinstore-office", office_);
  if (options.priority)
    call->request.headers.emplace_back("twinstore-priority", get_priority_name(*options.priority));
  call->deadline = loop_.now() + options.timeout;
  call->done = std::move(done);
  loop_.schedule(options.timeout,
                 lifetime_.bind([call] { call->finish(tl::unexpected(call->last_refusal)); }));
  send_attempt(call);
}

void MisbehavingClient::schedule_attempt(const std::shared_ptr<Call>& call, Duration delay) {
  loop_.schedule(delay, lifetime_.bind([this, call, generation = ++call->timer_generation] {
    if (generation == call->timer_generation) send_attempt(call);
  }));
}

void MisbehavingClient::send_attempt(const std::shared_ptr<Call>& call) {
  const auto timeout = std::chrono::floor<std::chrono::milliseconds>(call->deadline - loop_.now());
  if (!call->done || timeout <= 0ms) return;
  schedule_attempt(call, kResendInterval);
  if (connections_.size() >= max_connection_count_) return;

  HttpRequest request = call->request;
  request.headers.emplace_back("connect-timeout-ms", std::to_string(timeout.count()));
  const auto observe_reply = observer_(request);
  const uint64_t attempt = ++attempt_count_;
  ++call->open_attempt_count;
  connections_[attempt] = make_http_client(loop_, tls_, {.local_address = local_address_});
  connections_[attempt]->send(
      urls_[loop_.generate_random() % urls_.size()], std::move(request), timeout,
      [this, call, attempt, observe_reply](Result<HttpResponse> reply) {
        // The call that follows a reply may use this connection's slot.
        loop_.post([client = std::shared_ptr(std::move(connections_.extract(attempt).mapped()))] {});
        observe_reply(reply);
        handle_reply(call, std::move(reply));
      });
}

void MisbehavingClient::handle_reply(const std::shared_ptr<Call>& call, Result<HttpResponse> reply) {
  if (reply && reply->status == 200) return call->finish(std::move(reply->body));
  const Error error = reply ? parse_error_response(*reply) : reply.error();
  if (!is_outcome_unknown(error)) {
    --call->open_attempt_count;
    call->last_refusal = error;
  }
  schedule_attempt(call, kRetryDelay);
}

}  // namespace twinstore
