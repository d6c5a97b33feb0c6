#include "lab/workload/worker.h"

#include <cmath>
#include <ranges>

#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr size_t kMaxMessageCount = 3;
// Divided among the workers.
constexpr size_t kMaxConnectionsPerNode = 2560;
// Divided among the offices. It keeps the generator within its file descriptors.
constexpr double kMisbehavingConnectionCount = 8000;

// A lookup names no priority, which means the token's highest. That also tells its HTTP attempts from
// those of counter transactions.
constexpr std::array<std::optional<WorkClass>, kTrafficClassCount> kPriorities = {
    WorkClass::kCounter, std::nullopt, WorkClass::kBatch, WorkClass::kReport};

size_t get_connections_per_node(const WorkloadSpec& spec, const ClientConfig& config, uint32_t worker_index) {
  size_t node_count = 0;
  for (const auto& [name, urls] : config.sites) node_count += urls.size();
  const size_t total_per_node = (spec.connection_count + node_count - 1) / node_count;
  return std::max<size_t>(1, (total_per_node + worker_index) / spec.thread_count);
}

}  // namespace

std::vector<std::string> list_site_names(const ClientConfig& config) {
  const auto names = std::views::keys(config.sites);
  return {names.begin(), names.end()};
}

Worker::Worker(EventLoop& loop, const std::shared_ptr<TlsContext>& tls, const WorkloadSpec& spec,
               const ClientConfig& config, std::vector<Office> offices, uint32_t worker_index,
               History* history)
    : loop_(loop),
      spec_(spec),
      config_(config),
      sites_(list_site_names(config)),
      offices_(std::move(offices)),
      worker_index_(worker_index),
      history_(history),
      generator_(spec, sites_, worker_index),
      random_(spec.seed * spec.thread_count + worker_index),
      arrival_queue_(loop),
      handle_wrong_answer_([this](const Error& error) {
        ++wrong_answer_count_;
        add_message("Wrong answer: " + error.message);
      }),
      connections_(loop, tls, get_connections_per_node(spec, config, worker_index),
                   kMaxConnectionsPerNode / spec.thread_count,
                   std::bind_front(&Worker::observe_attempt, this)),
      bulk_connections_(make_http_client(loop, tls)) {
  std::vector<double> shares;
  for (const Office& office : offices_) {
    shares.push_back(office.share);
    share_ += office.share;
    ClientConfig office_config = config;
    office_config.home_site = sites_[office.site];
    office_config.office =
        spec.office_name.empty() ? fmt::format("office{}", office.index) : spec.office_name;
    misbehaving_clients_.emplace_back(
        loop, tls, office_config, static_cast<size_t>(std::ceil(kMisbehavingConnectionCount * office.share)),
        spec.has_shared_address, std::bind_front(&Worker::observe_attempt, this));
    clients_.push_back(std::make_unique<Client>(loop, connections_, office_config));
    if (spec.lookup_token.empty()) continue;
    office_config.token = spec.lookup_token;
    lookup_clients_.push_back(std::make_unique<Client>(loop, connections_, std::move(office_config)));
  }
  office_distribution_ = {shares.begin(), shares.end()};
  for (size_t index = 0; index < kTrafficClassCount; ++index) {
    processes_.emplace_back(
        loop, random_(),
        std::bind_front(&Worker::create_arrival, this, static_cast<TrafficClass>(index), false));
  }
}

void Worker::fetch_routes(v1::GetRoutesResponse& routes, Completion<> done) {
  misbehaving_clients_.front().call_method(
      "GetRoutes", v1::GetRoutesRequest(), {}, [&routes, done](const Result<std::string>& body) {
        done(body.and_then(
            [&](const std::string& bytes) { return decode_message(bytes, Codec::kProtobuf, routes); }));
      });
}

Session Worker::make_bulk_session(const std::string& site, WorkClass priority, Duration timeout) {
  auto& client = bulk_clients_[site];
  if (!client) {
    ClientConfig config = config_;
    config.home_site = site;
    std::erase_if(config.sites, [&](const auto& entry) { return !site.empty() && entry.first != site; });
    client = std::make_unique<Client>(loop_, *bulk_connections_, std::move(config));
  }
  return {client.get(), nullptr, history_, &handle_wrong_answer_, priority, loop_.now() + timeout};
}

std::function<void(const Result<HttpResponse>&)> Worker::observe_attempt(const HttpRequest& request) {
  if (phases_.empty() || request.target.ends_with("/GetRoutes")) return [](const Result<HttpResponse>&) {};
  std::optional<WorkClass> priority;
  if (const auto name = find_header(request.headers, "twinstore-priority"))
    priority = parse_priority(*name).value();
  ClassResults& results = phases_.back()[std::ranges::find(kPriorities, priority) - kPriorities.begin()];
  ++results.attempt_count;
  return [&results](const Result<HttpResponse>& reply) {
    results.busy_reply_count += reply && reply->status == 429;
    results.silent_timeout_count += !reply && reply.error().code == ErrorCode::kDeadlineExceeded;
  };
}

void Worker::set_rate(TrafficClass traffic_class, double total_rate) {
  processes_[static_cast<size_t>(traffic_class)].set_rate(total_rate * share_);
}

void Worker::set_concurrency(TrafficClass traffic_class, size_t arrival_count) {
  closed_loops_[static_cast<size_t>(traffic_class)].target_count = arrival_count;
  fill_closed_loop(traffic_class);
}

void Worker::fill_closed_loop(TrafficClass traffic_class) {
  ClosedLoop& closed_loop = closed_loops_[static_cast<size_t>(traffic_class)];
  while (closed_loop.active_count < closed_loop.target_count) {
    ++closed_loop.active_count;
    create_arrival(traffic_class, true, loop_.now());
  }
}

void Worker::create_arrival(TrafficClass traffic_class, bool is_closed_loop, Time scheduled_start) {
  const auto class_index = static_cast<size_t>(traffic_class);
  const size_t office_index = office_distribution_(random_);
  const Office& office = offices_[office_index];
  const bool has_own_token = traffic_class == TrafficClass::kLookup && !lookup_clients_.empty();
  const bool is_misbehaving =
      std::bernoulli_distribution(spec_.misbehaving_fraction)(random_) && !has_own_token;
  const bool is_background = traffic_class == TrafficClass::kBatch || traffic_class == TrafficClass::kReport;
  const auto& clients = has_own_token ? lookup_clients_ : clients_;
  const auto arrival = std::make_shared<Arrival>(Arrival{
      .session = {clients[office_index].get(), is_misbehaving ? &misbehaving_clients_[office_index] : nullptr,
                  history_, &handle_wrong_answer_,
                  traffic_class == TrafficClass::kBatch && is_priority_raised_ ? WorkClass::kCounter
                                                                               : kPriorities[class_index],
                  scheduled_start + (is_background ? spec_.background_timeout : spec_.counter_timeout)},
      .scheduled_start = scheduled_start,
      .results = &phases_.back()[class_index]});
  ++arrival->results->scheduled_count;
  ++in_flight_count_;
  if (is_closed_loop) {
    arrival->closed_loop = traffic_class;
    return start_arrival(arrival, traffic_class, office);
  }
  arrival_queue_.push_task(scheduled_start, scheduled_start + spec_.counter_timeout,
                           [=, this, &office] { start_arrival(arrival, traffic_class, office); });
}

void Worker::start_arrival(const ArrivalPointer& arrival, TrafficClass traffic_class, const Office& office) {
  if (loop_.now() >= arrival->session.deadline) {
    return finish_arrival(*arrival,
                          make_error(ErrorCode::kInternal, "the generator is behind by a whole timeout"));
  }

  switch (traffic_class) {
    case TrafficClass::kCounter:
      arrival->site_count = &site_transaction_counts_[sites_[office.site]];
      arrival->plan = generator_.plan_counter_transaction(office);
      return run_transaction_round(arrival);
    case TrafficClass::kBatch:
      arrival->plan = generator_.plan_batch_renewal(office);
      return run_transaction_round(arrival);
    case TrafficClass::kLookup:
      arrival->plan.read_keys = generator_.plan_lookup(office);
      return run_transaction_round(arrival);
    case TrafficClass::kReport:
      return scan_pages(arrival, generator_.plan_report(office), spec_.report_page_count, "");
  }
}

void Worker::run_transaction_round(const ArrivalPointer& arrival) {
  arrival->session.get_records(arrival->plan.read_keys,
                               [this, arrival](const Result<v1::GetResponse>& reply) {
                                 if (!reply) return finish_arrival(*arrival, tl::unexpected(reply.error()));
                                 if (arrival->plan.writes.empty()) return finish_arrival(*arrival, {});
                                 commit_transaction(arrival, *reply);
                               });
}

void Worker::commit_transaction(const ArrivalPointer& arrival, const v1::GetResponse& records) {
  v1::CommitRequest request = build_commit_request(
      fmt::format("{}-{}-{}", spec_.run_id, worker_index_, ++transaction_count_), arrival->plan.writes);
  // A draw advances `random_`, which also selects the offices, so the default makes none.
  if (spec_.plain_commit_fraction > 0 && std::bernoulli_distribution(spec_.plain_commit_fraction)(random_)) {
    request.clear_outcome_key();
    request.clear_attempt();
  }
  for (const v1::Record& record : records.records()) {
    v1::Condition& condition = *request.add_conditions();
    condition.set_key(record.key());
    condition.set_version(record.version());
  }
  size_t bytes = 0;
  for (const v1::Mutation& mutation : request.mutations()) bytes += mutation.ByteSizeLong();
  arrival->session.commit_transaction(
      std::move(request), [this, arrival, bytes](const Result<v1::CommitResponse>& reply) {
        if (!reply) return finish_arrival(*arrival, tl::unexpected(reply.error()));
        ClassResults& results = *arrival->results;
        if (reply->outcome() == v1::OUTCOME_COMMITTED) {
          ++(reply->durability() == v1::DURABILITY_TWO_SITES ? results.two_sites_count
                                                             : results.two_disk_groups_count);
          results.committed_bytes += bytes;
          if (reply->durability() != v1::DURABILITY_TWO_SITES) results.two_disk_groups_bytes += bytes;
          return finish_arrival(*arrival, {});
        }
        ++results.conflict_count;
        if (loop_.now() < arrival->session.deadline) return run_transaction_round(arrival);
        finish_arrival(*arrival, make_error(ErrorCode::kAborted, "conditions failed until the timeout"));
      });
}

void Worker::scan_pages(const ArrivalPointer& arrival, const v1::ScanRequest& request, uint32_t page_count,
                        const std::string& last_key) {
  arrival->session.scan_page(request, [=, this](const Result<v1::ScanResponse>& page) {
    if (!page) return finish_arrival(*arrival, tl::unexpected(page.error()));
    arrival->results->max_staleness_ms = std::max(arrival->results->max_staleness_ms, page->staleness_ms());
    if (!page->records().empty() && page->records(0).key() <= last_key) {
      handle_wrong_answer_(
          {.message = fmt::format("a Scan page starts at or before {}, the previous key", last_key)});
    }
    if (page->next_page_token().empty()) return finish_arrival(*arrival, {});
    v1::ScanRequest next_request = request;
    next_request.set_page_token(page->next_page_token());
    if (page_count == 1) {
      next_request.set_release_snapshot(true);
      return arrival->session.scan_page(next_request,
                                        [=, this](const auto&) { finish_arrival(*arrival, {}); });
    }
    scan_pages(arrival, next_request, page_count - 1,
               page->records().empty() ? last_key : page->records().rbegin()->key());
  });
}

void Worker::finish_arrival(const Arrival& arrival, const Result<>& result) {
  ClassResults& results = *arrival.results;
  results.latency.record(result ? loop_.now() - arrival.scheduled_start : Duration::max());
  if (result) {
    ++results.succeeded_count;
    if (arrival.site_count != nullptr) ++*arrival.site_count;
  } else if (const ErrorCode code = result.error().code;
             code == ErrorCode::kResourceExhausted || code == ErrorCode::kUnavailable) {
    ++results.refused_count;
  } else if (code == ErrorCode::kDeadlineExceeded || code == ErrorCode::kUnknown) {
    ++results.timed_out_count;
  } else {
    ++results.error_count;
    // A wrong answer already has its message.
    if (code != ErrorCode::kDataLoss)
      add_message(fmt::format("Error: {}: {}", get_error_code_name(code), result.error().message));
  }
  if (arrival.closed_loop) {
    --closed_loops_[static_cast<size_t>(*arrival.closed_loop)].active_count;
    fill_closed_loop(*arrival.closed_loop);
  }
  if (--in_flight_count_ == 0 && idle_callback_) std::exchange(idle_callback_, nullptr)();
}

void Worker::wait_until_idle(Task done) {
  if (in_flight_count_ == 0) return done();
  idle_callback_ = std::move(done);
}

void Worker::add_message(std::string message) {
  if (messages_.size() < kMaxMessageCount) messages_.push_back(std::move(message));
}

void Worker::merge_results(WorkloadResults& results) const {
  for (size_t phase = 0; phase < phases_.size(); ++phase) {
    for (size_t index = 0; index < kTrafficClassCount; ++index)
      results.phases[phase].classes[index].merge(phases_[phase][index]);
  }
  for (const auto& [site, count] : site_transaction_counts_) results.site_transaction_counts[site] += count;
  results.wrong_answer_count += wrong_answer_count_;
  results.messages.insert(results.messages.end(), messages_.begin(), messages_.end());
}

}  // namespace twinstore
