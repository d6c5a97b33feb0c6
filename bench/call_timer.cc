#include "bench/call_timer.h"

#include "bench/backend.h"
#include "bench/json_transcoder.h"
#include "client/client.h"
#include "lab/workload/job_queue.h"
#include "lab/workload/payload.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr CallOptions kCallOptions{.timeout = kBenchCallTimeout};
constexpr size_t kMaxThreadCount = 4;
constexpr Duration kJobTimeout = 600s;

using Records = google::protobuf::RepeatedPtrField<v1::Record>;

// One thread's client.
class Caller {
 public:
  Caller(EventLoop& loop, const std::shared_ptr<TlsContext>& tls, const ClientConfig& config,
         const CallTimerOptions& options)
      : options_(options),
        http_client_(make_http_client(loop, tls)),
        transcoder_(*http_client_),
        client_(loop, options.uses_json ? transcoder_ : *http_client_, config) {}

  void start_call(size_t group, Completion<> done) {
    v1::CommitRequest commit;
    if (options_.kind == CallKind::kPut) commit = make_commit(group);
    Runtime& runtime = client_.get_runtime();
    const auto finish = [this, &runtime, start = runtime.now(),
                         done = std::move(done)](const Result<>& result) {
      latency_.record(runtime.now() - start);
      done(result);
    };
    if (options_.kind == CallKind::kPut) return put_records(commit, finish);
    if (options_.kind == CallKind::kGet) return get_records(group, finish);
    v1::ScanRequest request;
    request.set_prefix(options_.is_tagged ? make_group_prefix(group) : options_.prefix);
    request.set_limit(kMaxScanLimit);
    const size_t group_count = options_.is_tagged ? 1 : options_.group_count;
    scan_records(request, group * options_.group_size, (group + group_count) * options_.group_size, finish);
  }

  [[nodiscard]] const LatencyHistogram& get_latency() const { return latency_; }

 private:
  static constexpr uint32_t kMaxScanLimit = 10'000;

  [[nodiscard]] std::string make_group_prefix(size_t group) const {
    return options_.prefix +
           (options_.is_tagged ? fmt::format("{{{:08}}}/", group) : fmt::format("{:08}/", group));
  }

  // Keys sort in the order of their indexes.
  [[nodiscard]] std::string make_key(size_t index) const {
    return fmt::format("{}{:05}", make_group_prefix(index / options_.group_size),
                       index % options_.group_size);
  }

  v1::CommitRequest make_commit(size_t group) {
    v1::CommitRequest request;
    request.set_transaction_id(client_.generate_transaction_id());
    for (size_t index = 0; index < options_.group_size; ++index) {
      v1::Mutation& mutation = *request.add_mutations();
      mutation.set_key(make_key((group * options_.group_size) + index));
      mutation.mutable_put()->set_data(make_payload(mutation.key(), 0, options_.value_bytes));
    }
    request.set_outcome_key(request.mutations(0).key());
    return request;
  }

  // `records` must be those from `first_index` on, and reach `end_index` exactly if `is_last`.
  [[nodiscard]] Result<> check_records(const Records& records, size_t first_index, size_t end_index,
                                       bool is_last) const {
    size_t index = first_index;
    for (const v1::Record& record : records) {
      if (record.key() != make_key(index) || !is_valid_payload(record.key(), record.value().data()))
        return make_error(ErrorCode::kDataLoss, "record {} is absent or wrong", make_key(index));
      ++index;
    }
    if (!is_last || index == end_index) return {};
    return make_error(ErrorCode::kDataLoss, "the records end at index {}; expected {}", index, end_index);
  }

  void put_records(const v1::CommitRequest& request, const Completion<>& done) {
    client_.commit(request, kCallOptions, [done](const Result<v1::CommitResponse>& reply) {
      done(reply.and_then(check_two_site_commit));
    });
  }

  void get_records(size_t group, const Completion<>& done) {
    const size_t first_index = group * options_.group_size;
    const size_t end_index = first_index + options_.group_size;
    v1::GetRequest request;
    for (size_t index = first_index; index < end_index; ++index) request.add_keys(make_key(index));
    client_.get(request, kCallOptions, [=, this](const Result<v1::GetResponse>& reply) {
      if (!reply) return done(tl::unexpected(reply.error()));
      done(check_records(reply->records(), first_index, end_index, true));
    });
  }

  void scan_records(const v1::ScanRequest& request, size_t first_index, size_t end_index,
                    const Completion<>& done) {
    client_.scan(request, kCallOptions, [=, this](const Result<v1::ScanResponse>& page) {
      if (!page) return done(tl::unexpected(page.error()));
      const bool is_last = page->next_page_token().empty();
      const Result<> result = check_records(page->records(), first_index, end_index, is_last);
      if (!result || is_last) return done(result);
      v1::ScanRequest next_request = request;
      next_request.set_page_token(page->next_page_token());
      scan_records(next_request, first_index + page->records_size(), end_index, done);
    });
  }

  const CallTimerOptions& options_;
  std::unique_ptr<HttpClient> http_client_;
  JsonTranscoder transcoder_;
  Client client_;
  LatencyHistogram latency_;
};

}  // namespace

Result<CallTimings> time_calls(const ClientConfig& config, const CallTimerOptions& options) {
  const auto tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = config.ca_file});
  if (!tls) return tl::unexpected(tls.error());
  std::deque<LoopThread> threads(std::min(options.concurrency, kMaxThreadCount));
  std::deque<Caller> callers;
  for (LoopThread& thread : threads)
    thread.run_task([&] { callers.emplace_back(thread.get_loop(), *tls, config, options); });

  const bool is_wide_scan = options.kind == CallKind::kScan && !options.is_tagged;
  CallTimings timings{.call_count = is_wide_scan ? 1 : options.group_count};
  const auto start = std::chrono::steady_clock::now();
  const Result<> result = run_jobs(threads, timings.call_count, options.concurrency, kJobTimeout,
                                   [&](size_t thread_index, size_t group, Completion<> done) {
                                     callers[thread_index].start_call(group, std::move(done));
                                   });
  timings.elapsed = std::chrono::duration_cast<Duration>(std::chrono::steady_clock::now() - start);
  for (LoopThread& thread : threads) thread.stop();
  for (const Caller& caller : callers) timings.latency.merge(caller.get_latency());
  return result.map([&] { return timings; });
}

}  // namespace twinstore
