#include "client/blocking_client.h"

#include <unistd.h>

#include <thread>

#include "common/token.h"
#include "net/event_loop.h"
#include "net/http_client.h"

namespace twinstore {

struct BlockingClient::State {
  EventLoop loop;
  std::unique_ptr<HttpClient> http_client;
  std::unique_ptr<Client> client;
  std::thread thread;
  pid_t process_id = getpid();
  uint32_t node_affinity = static_cast<uint32_t>(loop.generate_random());
};

Result<std::unique_ptr<BlockingClient>> BlockingClient::create(
    ClientConfig config, ClientOptions options, std::optional<size_t> max_connections_per_node) {
  auto tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = config.ca_file, .crl_file = config.crl_file});
  if (!tls) return tl::unexpected(tls.error());
  std::unique_ptr<State> state;
  try {
    state = std::make_unique<State>();
  } catch (const std::runtime_error& error) {
    // Asio throws if the process has no free descriptor.
    return make_error(ErrorCode::kResourceExhausted, "cannot create a client: {}", error.what());
  }
  HttpClientOptions http_options;
  if (max_connections_per_node) http_options.max_connections_per_origin = *max_connections_per_node;
  state->http_client = make_http_client(state->loop, *tls, http_options);
  state->client =
      std::make_unique<Client>(state->loop, *state->http_client, std::move(config), std::move(options));
  state->thread = std::thread([&loop = state->loop] { loop.run(); });
  return std::unique_ptr<BlockingClient>(new BlockingClient(std::move(state)));
}

BlockingClient::BlockingClient(std::unique_ptr<State> state)
    : state_(std::move(state)), client_(*state_->client), node_affinity_(state_->node_affinity) {}

BlockingClient::BlockingClient(Client& client)
    : client_(client), node_affinity_(client.get_runtime().generate_random()) {}

BlockingClient::~BlockingClient() {
  if (!state_) return;
  if (state_->process_id != getpid()) {
    // A forked child has no thread to join, and shares its epoll instance and sockets with the parent.
    std::ignore = state_.release();
    return;
  }
  state_->loop.stop();
  state_->thread.join();
}

Result<> BlockingClient::post(std::function<void(Client&)> task) {
  if (state_ && state_->process_id != getpid()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "this BlockingClient belongs to process {}; create another after fork()",
                      state_->process_id);
  }
  client_.get_runtime().post([this, task = std::move(task)] { task(client_); });
  return {};
}

Result<v1::GetResponse> BlockingClient::get(const v1::GetRequest& request, CallOptions options) {
  return wait_for_call<v1::GetResponse>(
      [&](Client& client, auto done) { client.get(request, options, done); });
}

Result<v1::CommitResponse> BlockingClient::commit(const v1::CommitRequest& request, CallOptions options) {
  return wait_for_call<v1::CommitResponse>(
      [&](Client& client, auto done) { client.commit(request, options, done); });
}

Result<v1::CommitResponse> BlockingClient::get_transaction(const v1::GetTransactionRequest& request,
                                                           CallOptions options) {
  return wait_for_call<v1::CommitResponse>(
      [&](Client& client, auto done) { client.get_transaction(request, options, done); });
}

Result<> BlockingClient::scan(v1::ScanRequest request,
                              const std::function<Result<>(const v1::ScanResponse&)>& handle_page,
                              CallOptions options) {
  // The server releases a snapshot after this long without a page.
  constexpr Duration kMaxPagePause = 60s;
  do {
    const auto deadline =
        std::chrono::steady_clock::now() + (request.page_token().empty() ? 0s : kMaxPagePause);
    const auto page = scan_page(request, options,
                                [&](const Error&) { return std::chrono::steady_clock::now() < deadline; });
    if (page) request.set_page_token(page->next_page_token());
    const Result<> handled = page.and_then([&](const v1::ScanResponse& response) {
      const auto renewal = retain_snapshot(request, options);
      return handle_page(response);
    });
    if (handled) continue;
    if (page && !request.page_token().empty()) {
      // If this fails, the snapshot expires by itself.
      request.set_release_snapshot(true);
      std::ignore =
          scan_page(request, {options.priority, kReleaseTimeout}, [](const Error&) { return false; });
    }
    return handled;
  } while (!request.page_token().empty());
  return {};
}

Result<v1::ScanResponse> BlockingClient::scan_bulk_page(v1::ScanRequest request, CallOptions options,
                                                        const Task& on_busy) {
  request.set_limit(kBulkPageRecordCount);
  request.set_allow_stale_pages(true);
  if (!options.node_affinity) options.node_affinity = node_affinity_;
  return scan_page(request, options, [&](const Error&) {
    on_busy();
    return true;
  });
}

Result<v1::ScanResponse> BlockingClient::scan_page(const v1::ScanRequest& request, CallOptions options,
                                                   const BusyHandler& should_retry) {
  const auto read_page = [&] {
    return wait_for_call<v1::ScanResponse>(
        [&](Client& client, auto done) { client.scan(request, options, done); });
  };
  return retry_while_busy(read_page, should_retry);
}

Result<uint64_t> BlockingClient::read_current_version(const std::string& prefix, CallOptions options) {
  v1::ScanRequest request;
  request.set_prefix(prefix);
  return read_current_version(std::move(request), options);
}

Result<uint64_t> BlockingClient::read_current_version(v1::ScanRequest request, CallOptions options) {
  request.set_partition_count(1);
  return scan_bulk_page(request, options, [] {}).map([&](const v1::ScanResponse& snapshot) {
    request.clear_partition_count();
    request.set_release_snapshot(true);
    for (const std::string& token : snapshot.partition_tokens()) {
      request.set_page_token(token);
      // If this fails, the snapshot expires by itself.
      std::ignore =
          scan_page(request, {options.priority, kReleaseTimeout}, [](const Error&) { return false; });
    }
    return snapshot.snapshot_version();
  });
}

Result<v1::ReadChangesResponse> BlockingClient::read_changes(const v1::ReadChangesRequest& request,
                                                             CallOptions options) {
  return wait_for_call<v1::ReadChangesResponse>(
      [&](Client& client, auto done) { client.read_changes(request, options, done); });
}

Result<> BlockingClient::follow_changes(
    v1::ReadChangesRequest request,
    const std::function<Result<bool>(const v1::ReadChangesResponse&)>& handle_page, CallOptions options,
    bool fails_when_stalled) {
  constexpr Duration kMaxPageTimeout = 600s;
  // A working feed's complete_version advances every 2 s.
  constexpr Duration kMinStallTimeout = 10s;
  const Duration initial_timeout = options.timeout;
  uint64_t complete_version = 0;
  Duration stall_duration{};
  while (true) {
    if (fails_when_stalled && stall_duration >= std::max(initial_timeout, kMinStallTimeout)) {
      return make_error(ErrorCode::kDeadlineExceeded,
                        "the change feed's completeVersion has not advanced for {} s; a volume may be "
                        "unavailable or refuse writes, which `twinstore status` shows",
                        stall_duration / 1s);
    }
    const auto start_time = std::chrono::steady_clock::now();
    const Result<v1::ReadChangesResponse> page = read_changes(request, options);
    const Duration read_duration = std::chrono::steady_clock::now() - start_time;
    if (page && page->complete_version() > complete_version) {
      complete_version = page->complete_version();
      stall_duration = {};
    } else if (page ? page->is_caught_up() : page.error().code == ErrorCode::kUnavailable) {
      stall_duration += read_duration + kChangePollInterval;
    } else if (page && (page->has_unavailable_volume() || page->next_token() == request.token())) {
      stall_duration += read_duration;
    }
    if (!page && is_transient(page.error())) {
      // A slow link may need longer for a large page.
      if (page.error().code == ErrorCode::kDeadlineExceeded && options.timeout < kMaxPageTimeout)
        options.timeout = std::min(2 * options.timeout, kMaxPageTimeout);
      std::this_thread::sleep_for(std::max<Duration>(page.error().retry_after_ms * 1ms, kChangePollInterval));
      continue;
    }
    const Result<bool> should_continue = page.and_then(handle_page);
    if (!should_continue.value_or(false)) return should_continue.map([](bool) {});
    request.set_token(page->next_token());
    if (page->is_caught_up()) {
      options.timeout = initial_timeout;
      std::this_thread::sleep_for(kChangePollInterval);
    }
  }
}

Result<v1::GetRoutesResponse> BlockingClient::get_routes(CallOptions options) {
  return wait_for_call<v1::GetRoutesResponse>(
      [&](Client& client, auto done) { client.get_routes(options, std::move(done)); });
}

Result<std::map<std::string, uint32_t>> BlockingClient::get_volume_counts(CallOptions options) {
  const auto list = call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options);
  if (!list) return tl::unexpected(list.error());
  std::map<std::string, uint32_t> counts;
  for (const auto& keyspace : list->keyspaces()) counts[keyspace.name()] = keyspace.volume_count();
  return counts;
}

Result<v1::GetStatisticsResponse> BlockingClient::get_statistics(CallOptions options) {
  return wait_for_call<v1::GetStatisticsResponse>(
      [&](Client& client, auto done) { client.get_statistics(options, std::move(done)); });
}

Result<> BlockingClient::put_outcomes(const v1::PutOutcomesRequest& request, CallOptions options) {
  return wait_for_call<v1::PutOutcomesResponse>(
             [&](Client& client, auto done) { client.put_outcomes(request, options, std::move(done)); })
      .map([](const auto&) {});
}

std::string BlockingClient::generate_transaction_id() {
  const Result<std::string> id =
      wait_for_call<std::string>([](Client& client, auto done) { done(client.generate_transaction_id()); });
  // Only a forked child gets an error.
  return id ? *id : generate_random_hex(16);
}

}  // namespace twinstore
