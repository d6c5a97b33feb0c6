#include "client/call_dispatcher.h"

#include <algorithm>
#include <utility>

#include "client/busy_retry.h"
#include "common/check.h"
#include "common/request_trace.h"

namespace twinstore {
namespace {

constexpr size_t kMaxAttemptsInFlight = 4;
constexpr size_t kMaxRefusalMessageCount = 3;
constexpr Duration kFirstCheckDelay = 100ms;
constexpr Duration kCheckInterval = 40ms;
constexpr Duration kMinHedgeDelay = 300ms;
// Allows for 10 MB/s before a large request counts as slow.
constexpr Duration kHedgeDelayPerByte = 100ns;
constexpr int kBusyStatus = 429;
constexpr Duration kOverloadPeriod = 1s;
constexpr Duration kMinBackoff = 10ms;
constexpr Duration kMaxBackoff = 100ms;
// A retry with less time left would probably just turn a refusal into an unknown outcome.
constexpr Duration kMinRetryTimeout = 50ms;
// A busy node answers slowly, so a retry after its refusal needs this fraction of the call's timeout, or this
// multiple of the refusal's latency, up to half of the timeout.
constexpr int kBusyRetryTimeoutDivisor = 10;
constexpr int kBusyLatencyFactor = 4;
// A throttled call starts with at least its timeout divided by this left.
constexpr int kThrottleTimeoutDivisor = 3;
// While the event loop is further behind, new calls start after the replies that are ready.
constexpr Duration kMaxLoopDelay = 50ms;
constexpr Duration kMaxRoutesAge = 2s;
constexpr Duration kMaxRoutesAgeAfterFailure = 200ms;
// A node needs this long to try every controller.
constexpr Duration kBetterReplyTimeout = 1500ms;

size_t get_priority_index(std::optional<WorkClass> priority) {
  return static_cast<size_t>(priority.value_or(WorkClass::kCounter));
}

}  // namespace

CallDispatcher::CallDispatcher(Runtime& runtime, HttpClient& http_client, ClientConfig config,
                               ClientOptions options)
    : runtime_(runtime),
      http_client_(http_client),
      config_(std::move(config)),
      options_(std::move(options)),
      authorization_("Bearer " + config_.token),
      endpoints_(runtime, http_client, config_),
      retry_tokens_(options_.max_retry_tokens) {
  overload_end_times_.fill(Time::min());
}

void CallDispatcher::start_call(CallRequest request, CallOptions options, Completion<std::string> done) {
  if (options.priority > WorkClass::kReport) {
    return runtime_.schedule(Duration::zero(), lifetime_.bind([done = std::move(done)] {
      done(make_error(ErrorCode::kInvalidArgument,
                      "CallOptions::priority must be kCounter, kBatch or kReport"));
    }));
  }
  ++statistics_.call_count;
  retry_tokens_ = std::min(retry_tokens_ + options_.retry_ratio, options_.max_retry_tokens);
  Endpoint* owner = endpoints_.find_owner(std::exchange(request.routing_key, {}), request.routing_hash);
  if (request.prefers_confirmed_node) owner = confirmed_endpoint_;
  if (options.node_affinity) owner = endpoints_.find_affine_endpoint(*options.node_affinity);
  const CallPointer call = create_call(std::move(request), options, std::move(done));
  call->preferred = owner;
  call->avoided = owner;
  if (options.timeout <= Duration::zero()) {
    call->last_error = {ErrorCode::kUnavailable, "the timeout elapsed before the request was sent"};
    return schedule_advance(call, Duration::zero());
  }
  if (!call->request.is_idempotent) {
    // This call cannot fail over once sent, so it goes to a node that has just answered.
    return request_routes(options.timeout / 2, nullptr, [this, call](Result<std::string> routes) {
      call->preferred = endpoints_.get_last_responder();
      if (!routes) {
        call->last_error = std::move(routes.error());
        if (is_outcome_unknown(call->last_error)) call->last_error.code = ErrorCode::kUnavailable;
        return fail_call(*call);
      }
      send_attempt(call, *call->preferred);
    });
  }
  if (start_queue_.is_empty() && runtime_.get_load().queueing_delay < kMaxLoopDelay)
    return send_first_attempt(call);
  const Time expiry = call->start_time + (call->deadline - call->start_time) / 2;
  start_queue_.push_task(call->start_time, expiry, [this, call, expiry] {
    if (runtime_.now() < expiry) return send_first_attempt(call);
    call->last_error = {ErrorCode::kResourceExhausted,
                        "the client's event loop is overloaded, so the request was not sent"};
    fail_call(*call);
  });
}

void CallDispatcher::send_first_attempt(const CallPointer& call) {
  Endpoint* owner = call->preferred;
  const bool is_owner_suspect = owner != nullptr && owner->is_suspect;
  refresh_routes(is_owner_suspect ? kMaxRoutesAgeAfterFailure : kMaxRoutesAge,
                 is_owner_suspect ? owner : nullptr);
  send_throttled_attempt(call,
                         owner != nullptr && !is_owner_suspect
                             ? *owner
                             : *endpoints_.select_endpoint(owner, [](const Endpoint&) { return false; }));
}

void CallDispatcher::start_ranked_call(const CallRequest& request, CallOptions options,
                                       ReplyRanker rank_reply, Completion<std::string> done) {
  start_call(request, options, [=, this, done = std::move(done)](Result<std::string> reply) mutable {
    if (reply && rank_reply(*reply) != kConfirmedRank)
      return find_better_reply(request, options, rank_reply, std::move(*reply), std::move(done));
    if (reply) confirmed_endpoint_ = endpoints_.get_last_responder();
    done(std::move(reply));
  });
}

void CallDispatcher::find_better_reply(const CallRequest& request, CallOptions options,
                                       ReplyRanker rank_reply, std::string reply,
                                       Completion<std::string> done) {
  struct Search {
    uint32_t best_rank;
    std::string best_reply;
    size_t pending_count;
    Completion<std::string> done;
  };
  const auto search = std::make_shared<Search>(
      Search{rank_reply(reply), std::move(reply), endpoints_.get_endpoints().size(), std::move(done)});
  const auto handle_reply = [this, search, rank_reply](Result<std::string> other) {
    if (!search->done) return;
    if (const uint32_t rank = other ? rank_reply(*other) : 0; other && rank >= search->best_rank) {
      search->best_rank = rank;
      search->best_reply = std::move(*other);
    }
    const bool is_confirmed = search->best_rank == kConfirmedRank;
    if (is_confirmed) confirmed_endpoint_ = endpoints_.get_last_responder();
    if (is_confirmed || --search->pending_count == 0)
      std::exchange(search->done, nullptr)(std::move(search->best_reply));
  };
  options.timeout = std::min(options.timeout, kBetterReplyTimeout);
  // These calls can outlive the first one's completion.
  options.request_id = nullptr;
  for (Endpoint& endpoint : endpoints_.get_endpoints())
    send_attempt(create_call(request, options, handle_reply), endpoint);
}

CallDispatcher::CallPointer CallDispatcher::create_call(CallRequest request, CallOptions options,
                                                        Completion<std::string> done) {
  const Time now = runtime_.now();
  return std::make_shared<Call>(Call{.request = std::move(request),
                                     .priority = options.priority,
                                     .request_id = options.request_id,
                                     .start_time = now,
                                     .deadline = compute_deadline(now, options.timeout),
                                     .done = std::move(done),
                                     .next_attempt_time = now});
}

// Starts another attempt, waits or fails. Every attempt ends by the deadline and then comes here, so a call
// needs no deadline timer.
void CallDispatcher::advance_call(const CallPointer& call) {
  const Time now = runtime_.now();
  const Time last_start_time = call->deadline - (call->failure_count > 0 ? kMinRetryTimeout : 0ms);
  if (std::max(now, call->next_attempt_time) >= last_start_time) {
    if (call->attempts_in_flight.empty()) fail_call(*call);
  } else if (now < call->next_attempt_time) {
    schedule_advance(call, call->next_attempt_time - now);
  } else if (call->attempts_in_flight.empty()) {
    send_throttled_attempt(
        call, call->preferred != nullptr && !call->preferred->is_suspect
                  ? *call->preferred
                  : *endpoints_.select_endpoint(call->avoided, [](const Endpoint&) { return false; }));
  } else if (Endpoint* endpoint = select_additional_endpoint(*call)) {
    statistics_.hedge_count += call->is_background ? 0 : 1;
    send_attempt(call, *endpoint);
    refresh_routes(kMaxRoutesAgeAfterFailure, call->attempts_in_flight.front().endpoint);
  } else {
    schedule_advance(call, std::max(kCheckInterval, (now - call->start_time) / 10));
  }
}

void CallDispatcher::schedule_advance(const CallPointer& call, Duration delay) {
  runtime_.schedule(delay, lifetime_.bind([this, call, generation = ++call->timer_generation] {
    if (call->done && call->timer_generation == generation) advance_call(call);
  }));
}

// Returns where to send an attempt beside those in flight, or null to keep waiting.
Endpoint* CallDispatcher::select_additional_endpoint(Call& call) {
  // Another attempt would take half of the link from this transfer, and a probe would wait behind it.
  if (call.progress_time && runtime_.now() - *call.progress_time < kMinHedgeDelay) return nullptr;
  const Attempt* live_attempt = nullptr;
  for (const Attempt& attempt : call.attempts_in_flight) {
    endpoints_.probe_if_silent(*attempt.endpoint);
    if (!attempt.endpoint->is_suspect) live_attempt = &attempt;
  }
  if (call.attempts_in_flight.size() >= kMaxAttemptsInFlight) return nullptr;
  const auto is_unusable = [&](const Endpoint& endpoint) {
    return endpoint.is_suspect || std::ranges::any_of(call.attempts_in_flight, [&](const Attempt& attempt) {
             const bool is_live_at_site =
                 !attempt.endpoint->is_suspect && attempt.endpoint->site == endpoint.site;
             return attempt.endpoint == &endpoint || is_live_at_site;
           });
  };
  if (live_attempt == nullptr) {
    TWINSTORE_PROBE("client.failover_from_silent_node");
    // After two silent nodes, many may be blocked or removed, and attempts at random would exhaust
    // kMaxAttemptsInFlight. So all are probed, and only one that has replied during the call is selected.
    const auto needs_probe = [&](const Endpoint& endpoint) {
      return call.attempts_in_flight.size() > 1 && endpoint.last_reply_time < call.start_time;
    };
    for (Endpoint& endpoint : endpoints_.get_endpoints()) {
      if (needs_probe(endpoint)) endpoints_.probe_if_silent(endpoint);
    }
    return endpoints_.select_endpoint(call.attempts_in_flight.back().endpoint, [&](const Endpoint& endpoint) {
      return is_unusable(endpoint) || needs_probe(endpoint);
    });
  }

  // The node is alive, but it may be cut off from the site that now owns the data.
  const LatencyEstimate& latency = get_latency_estimate(call);
  const Duration hedge_delay = std::max(kMinHedgeDelay, latency.mean + 4 * latency.deviation) +
                               kHedgeDelayPerByte * static_cast<int64_t>(call.request.body.size());
  const Time now = runtime_.now();
  // Other classes wait for admission on a live node, and a second copy would only add to its load.
  const bool is_counter = call.priority.value_or(WorkClass::kCounter) == WorkClass::kCounter;
  if (!call.request.is_hedged || !is_counter || now - live_attempt->start_time < hedge_delay) return nullptr;
  // After a busy reply the delay is probably a backlog, in which a second copy would displace another call.
  if (now < overload_end_times_[get_priority_index(call.priority)]) return nullptr;
  return endpoints_.select_endpoint(live_attempt->endpoint, is_unusable);
}

CallThrottle* CallDispatcher::find_throttle(const Call& call, const Endpoint& endpoint) {
  if (call.priority.value_or(WorkClass::kCounter) != WorkClass::kCounter) return nullptr;
  return &throttles_[&endpoint].try_emplace(call.request.target, runtime_, endpoint).first->second;
}

void CallDispatcher::send_throttled_attempt(const CallPointer& call, Endpoint& endpoint) {
  CallThrottle* throttle = find_throttle(*call, endpoint);
  // Giving up would leave a write's outcome unknown.
  if (throttle == nullptr || throttle->can_start_attempt() ||
      (call->ambiguous_error && !call->request.is_read_only))
    return send_attempt(call, endpoint);
  ++call->timer_generation;
  const Time expiry = call->deadline - (call->deadline - call->start_time) / kThrottleTimeoutDivisor;
  throttle->wait_for_start(expiry, [this, call, throttle, &endpoint](CallThrottle::WaitResult result) {
    if (result == CallThrottle::WaitResult::kMayStart) return send_attempt(call, endpoint);
    call->last_error = {ErrorCode::kResourceExhausted,
                        fmt::format("{} is overloaded, so the request was not sent", endpoint.url),
                        static_cast<uint32_t>(throttle->get_retry_delay() / 1ms)};
    result == CallThrottle::WaitResult::kExpired ? fail_call(*call) : advance_call(call);
  });
}

void CallDispatcher::send_attempt(const CallPointer& call, Endpoint& endpoint) {
  const Attempt attempt{&endpoint, runtime_.now(), find_throttle(*call, endpoint)};
  if (attempt.throttle != nullptr) attempt.throttle->record_start();
  const Duration timeout = std::max<Duration>(call->deadline - attempt.start_time, 1ms);
  HttpRequest request{.target = call->request.target, .body = call->request.body};
  request.progress_time = {call, &call->progress_time};
  request.max_queue_time = timeout / 2;
  request.max_send_time = {call, &call->max_send_time};
  request.headers.reserve(6);
  request.headers.emplace_back("authorization", authorization_);
  request.headers.emplace_back("content-type", get_content_type(Codec::kProtobuf));
  request.headers.emplace_back("connect-protocol-version", "1");
  request.headers.emplace_back("connect-timeout-ms", std::to_string(timeout / 1ms));
  if (!config_.office.empty()) request.headers.emplace_back("twinstore-office", config_.office);
  if (!config_.actor.empty()) request.headers.emplace_back(kActorHeader, encode_actor(config_.actor));
  if (call->priority) request.headers.emplace_back("twinstore-priority", get_priority_name(*call->priority));
  statistics_.attempt_count += call->is_background ? 0 : 1;
  call->attempts_in_flight.push_back(attempt);
  http_client_.send(endpoint.url, std::move(request), timeout,
                    lifetime_.bind([this, call, attempt](Result<HttpResponse> response) {
                      handle_response(call, attempt, std::move(response));
                    }));
  if (call->request.is_idempotent) schedule_advance(call, kFirstCheckDelay);
}

void CallDispatcher::handle_response(const CallPointer& call, Attempt attempt,
                                     Result<HttpResponse> response) {
  Endpoint& endpoint = *attempt.endpoint;
  if (response) {
    endpoints_.record_reply(endpoint);
    endpoint.is_slow = find_header(response->headers, kSlowNodeHeader).has_value();
    if (endpoint.is_slow) refresh_routes(kMaxRoutesAgeAfterFailure, &endpoint);
    // After a failback, every call to a former owner costs two more nodes' time and crosses the link.
    if (&endpoint == call->preferred && find_header(response->headers, kNotOwnerHeader))
      refresh_routes(kMaxRoutesAgeAfterFailure, nullptr);
  } else if (response.error().code != ErrorCode::kDeadlineExceeded &&
             response.error().code != ErrorCode::kResourceExhausted &&
             endpoint.last_reply_time <= attempt.start_time) {
    endpoint.is_suspect = true;
  }
  const bool is_overloaded = response && find_header(response->headers, kOverloadedHeader);
  if (is_overloaded)
    overload_end_times_[get_priority_index(call->priority)] = runtime_.now() + kOverloadPeriod;
  const bool is_throttled = is_overloaded && attempt.throttle != nullptr && response->status == kBusyStatus;
  if (is_throttled) {
    attempt.throttle->record_overload(parse_error_response(*response).retry_after_ms * 1ms);
  } else if (attempt.throttle != nullptr) {
    attempt.throttle->record_reply(response && response->status == 200);
  }
  if (!call->done) return;
  call->attempts_in_flight.erase(std::ranges::find(call->attempts_in_flight, &endpoint, &Attempt::endpoint));
  if (response && call->request_id != nullptr) {
    if (const auto id = find_header(response->headers, kRequestIdHeader)) *call->request_id = *id;
  }

  if (response && response->status == 200) {
    if (call->request.is_hedged) {
      LatencyEstimate& latency = get_latency_estimate(*call);
      const Duration difference = runtime_.now() - attempt.start_time - latency.mean;
      latency.mean += difference / 32;
      latency.deviation += (std::chrono::abs(difference) - latency.deviation) / 32;
    }
    // The pending timer keeps the call alive, but need not keep its body.
    std::string().swap(call->request.body);
    return std::exchange(call->done, nullptr)(std::move(response->body));
  }
  call->last_error = response ? parse_error_response(*response) : std::move(response.error());
  if (!response && call->last_error.message.find(endpoint.url) == std::string::npos) {
    call->last_error.message = fmt::format("{}: {}", endpoint.url, call->last_error.message);
  }
  if (call->last_error.code == ErrorCode::kResourceExhausted) {
    call->busy_error = call->last_error;
    const Duration timeout = call->deadline - call->start_time;
    const Duration margin = std::clamp(kBusyLatencyFactor * (runtime_.now() - attempt.start_time),
                                       timeout / kBusyRetryTimeoutDivisor, timeout / 2);
    call->send_deadline = std::min(call->send_deadline.value_or(call->deadline), call->deadline - margin);
  }
  if (is_outcome_unknown(call->last_error)) {
    call->ambiguous_error = call->last_error;
  } else if (call->refusal_messages.size() < kMaxRefusalMessageCount &&
             std::ranges::count(call->refusal_messages, call->last_error.message) == 0) {
    call->refusal_messages.push_back(call->last_error.message);
  }
  call->max_send_time = call->ambiguous_error ? std::nullopt : call->send_deadline;
  plan_retry(*call, endpoint, call->last_error, is_throttled);
  if (call->request.is_read_only && call->next_attempt_time == Time::max()) return fail_call(*call);
  advance_call(call);
}

void CallDispatcher::plan_retry(Call& call, Endpoint& endpoint, const Error& error, bool is_throttled) {
  const Time now = runtime_.now();
  const auto delay_retry = [&](Duration delay) {
    const Duration jitter(runtime_.generate_random() % (delay.count() / 2 + 1));
    call.next_attempt_time = std::max(call.next_attempt_time, now + delay + jitter);
  };
  const Duration backoff = std::min(kMinBackoff * (1 << std::min(call.failure_count, 10)),
                                    kMaxBackoff + (now - call.start_time) / 16);
  ++call.failure_count;
  const bool is_transient = error.code == ErrorCode::kUnavailable;
  const bool is_lost = error.code == ErrorCode::kUnknown || error.code == ErrorCode::kDeadlineExceeded;

  if (error.code == ErrorCode::kResourceExhausted && !error.is_disk_full) {
    ++statistics_.busy_reply_count;
    overload_end_times_[get_priority_index(call.priority)] = now + kOverloadPeriod;
    delay_retry(std::max<Duration>(backoff, std::chrono::milliseconds(error.retry_after_ms)));
    // Giving up would leave the outcome unknown. Like failover, these resends are bounded by the backoff.
    if (call.ambiguous_error && !call.request.is_read_only) return;
    if (call.next_attempt_time > call.send_deadline)
      call.next_attempt_time = std::max(call.next_attempt_time, call.deadline);
    // A throttle bounds the retries that pass through it, and the rules for hedges those beside an attempt.
    if (!is_throttled && call.attempts_in_flight.empty() && call.next_attempt_time < call.deadline &&
        !take_retry_token()) {
      call.next_attempt_time = call.deadline;
    }
  } else if (is_transient || (is_lost && call.request.is_idempotent)) {
    // Failover is never charged to the budget; the backoff bounds its rate.
    call.preferred = nullptr;
    call.avoided = &endpoint;
    if (call.failure_count > 1) delay_retry(backoff);
    refresh_routes(kMaxRoutesAgeAfterFailure, &endpoint);
  } else {
    call.next_attempt_time = Time::max();
  }
}

void CallDispatcher::fail_call(Call& call) {
  Error error = std::move(call.last_error);
  // The last attempt had only the rest of the timeout, so its failure must not hide why the others failed.
  const bool should_name_refusals = is_transient(error);
  const bool may_report_busy = call.request.is_read_only || error.code == ErrorCode::kUnavailable;
  if (should_name_refusals && may_report_busy && call.busy_error) error = *call.busy_error;
  if (call.ambiguous_error && !call.request.is_read_only) {
    const std::string later_error = is_outcome_unknown(error) ? "" : "; then " + error.message;
    error = {call.ambiguous_error->code,
             fmt::format("the outcome is unknown: {}{}", call.ambiguous_error->message, later_error)};
  }
  for (const std::string& message : call.refusal_messages) {
    if (should_name_refusals && error.message.find(message) == std::string::npos)
      error.message += "; an earlier attempt failed: " + message;
  }
  std::exchange(call.done, nullptr)(tl::unexpected(std::move(error)));
}

CallDispatcher::LatencyEstimate& CallDispatcher::get_latency_estimate(const Call& call) {
  return latency_estimates_[get_priority_index(call.priority)];
}

bool CallDispatcher::take_retry_token() {
  if (retry_tokens_ < 1) {
    ++statistics_.denied_retry_count;
    return false;
  }
  retry_tokens_ -= 1;
  return true;
}

void CallDispatcher::refresh_routes(Duration max_age, const Endpoint* avoided) {
  if (!options_.route_to_owners || is_refreshing_routes_) return;
  const Time now = runtime_.now();
  if (routes_request_time_ && now - *routes_request_time_ < max_age) return;
  routes_request_time_ = now;
  is_refreshing_routes_ = true;
  request_routes(1s, avoided, [this](Result<std::string> body) {
    is_refreshing_routes_ = false;
    v1::GetRoutesResponse routes;
    if (!body || !routes.ParseFromString(*body)) return;
    endpoints_.update_routes(routes);
    if (options_.observe_routes) options_.observe_routes(routes);
  });
}

void CallDispatcher::request_routes(Duration timeout, const Endpoint* avoided, Completion<std::string> done) {
  const CallPointer call = create_call({.target = fmt::format("{}GetRoutes", kRecordServicePath)},
                                       {.timeout = timeout}, std::move(done));
  call->is_background = true;
  call->avoided = avoided;
  advance_call(call);
}

}  // namespace twinstore
