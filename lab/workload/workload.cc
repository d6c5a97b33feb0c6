#include "lab/workload/workload.h"

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <mutex>

#include "common/cpu_affinity.h"
#include "common/keys.h"
#include "lab/workload/job_queue.h"
#include "lab/workload/worker.h"

namespace twinstore {
namespace {

constexpr size_t kBulkConcurrency = 24;
constexpr size_t kMaxChunkRecords = 500;
constexpr size_t kPreloadChunkBytes = size_t{512} << 10;
// An upper bound on the reply, well below kMaxRequestBytes.
constexpr size_t kReadBackChunkBytes = size_t{4} << 20;
constexpr size_t kMaxSmallRecordBytes = 4096;
constexpr Duration kBulkCallTimeout = 20s;
constexpr Duration kPreloadTimeout = 60s;
constexpr Duration kRoutesTimeout = 10s;

using Chunk = std::vector<PlannedWrite>;

void pin_thread(const std::vector<int>& cpus) {
  if (cpus.empty()) return;
  if (const Result<> result = set_cpu_affinity(cpus); !result) spdlog::warn("{}", result.error().message);
}

// Threads that share an OpenSSL 3.0 library context spend much of each handshake on its locks. The contexts
// are never freed, because TLS objects outlive their thread.
void select_openssl_context(uint32_t thread_index) {
  static std::mutex mutex;
  static auto* const kContexts = new std::map<uint32_t, OSSL_LIB_CTX*>();
  const std::lock_guard lock(mutex);
  OSSL_LIB_CTX*& context = (*kContexts)[thread_index];
  if (context == nullptr) context = OSSL_LIB_CTX_new();
  OSSL_LIB_CTX_set0_default(context);
}

class RegistryWorkload final : public Workload {
 public:
  RegistryWorkload(WorkloadSpec spec, ClientConfig config)
      : spec_(std::move(spec)), config_(std::move(config)) {
    spec_.thread_count = std::min(spec_.thread_count, spec_.office_count);
    threads_.resize(spec_.thread_count);
    if (spec_.run_id.empty()) spec_.run_id = fmt::format("{:08x}", std::random_device()());
  }

  ~RegistryWorkload() override {
    for (LoopThread& thread : threads_) thread.stop();
  }

  Result<> create_workers() {
    const std::vector<std::string> sites = list_site_names(config_);
    std::vector<Office> senders = make_offices(spec_, sites.size());
    if (!spec_.office_site.empty()) {
      std::erase_if(senders, [&](const Office& office) { return sites[office.site] != spec_.office_site; });
      if (senders.size() < threads_.size()) {
        return make_error(ErrorCode::kInvalidArgument, "site {} has {} offices; {} threads need one each",
                          spec_.office_site, senders.size(), threads_.size());
      }
      double total_share = 0;
      for (const Office& office : senders) total_share += office.share;
      for (Office& office : senders) office.share /= total_share;
    }
    std::vector<std::vector<Office>> offices(threads_.size());
    for (size_t index = 0; index < senders.size(); ++index)
      offices[index % offices.size()].push_back(senders[index]);
    for (uint32_t index = 0; index < threads_.size(); ++index) {
      Result<std::shared_ptr<TlsContext>> tls;
      threads_[index].run_task([&] {
        pin_thread(spec_.cpus);
        select_openssl_context(index);
        tls = TlsContext::load(TlsRole::kHttpClient, {.ca_file = config_.ca_file});
        if (!tls) return;
        workers_.emplace_back(threads_[index].get_loop(), *tls, spec_, config_, offices[index], index,
                              spec_.records_history ? &history_ : nullptr);
      });
      if (!tls) return tl::unexpected(tls.error());
    }
    return load_volume_counts();
  }

  Result<> preload() override {
    RegistryGenerator generator(spec_, list_site_names(config_), spec_.thread_count);
    const std::vector<Chunk> chunks = split_by_volume(generator.plan_preload(), kPreloadChunkBytes);
    const std::string id_prefix = fmt::format("{}-preload{}", spec_.run_id, ++preload_count_);
    return run_jobs(
        threads_, chunks.size(), kBulkConcurrency, kPreloadTimeout,
        [&](size_t thread_index, size_t chunk_index, const Completion<>& done) {
          workers_[thread_index]
              .make_bulk_session("", WorkClass::kBatch, kBulkCallTimeout)
              .commit_transaction(
                  build_commit_request(fmt::format("{}-{}", id_prefix, chunk_index), chunks[chunk_index]),
                  [done](const Result<v1::CommitResponse>& reply) { done(reply.map([](const auto&) {})); });
        });
  }

  void start(const std::string& phase_name) override {
    wait_for_workers(&Worker::open_connections);
    mark_phase(phase_name);
    is_running_ = true;
    apply_rates();
  }

  void mark_phase(const std::string& phase_name) override {
    if (is_running_) phases_.back().end = now();
    phases_.push_back({.name = phase_name, .start = now(), .end = now()});
    visit_workers([](Worker& worker) { worker.begin_phase(); });
  }

  void set_rate(TrafficClass traffic_class, double arrivals_per_second) override {
    spec_.rates[static_cast<size_t>(traffic_class)] = arrivals_per_second;
    apply_rates();
  }

  void set_concurrency(TrafficClass traffic_class, size_t arrival_count) override {
    size_t index = 0;
    visit_workers([&](Worker& worker) {
      worker.set_concurrency(traffic_class, (arrival_count + index++) / workers_.size());
    });
  }

  void set_misbehaving_fraction(double fraction) override {
    visit_workers([&](Worker& worker) { worker.set_misbehaving_fraction(fraction); });
  }

  void set_priority_raised(bool is_raised) override {
    visit_workers([&](Worker& worker) { worker.set_priority_raised(is_raised); });
  }

  void stop() override {
    if (!std::exchange(is_running_, false)) return;
    apply_rates();
    for (size_t index = 0; index < kTrafficClassCount; ++index)
      set_concurrency(static_cast<TrafficClass>(index), 0);
    phases_.back().end = now();
    wait_for_workers(&Worker::wait_until_idle);
  }

  Result<size_t> read_back(Duration timeout, const std::string& site) override {
    if (!spec_.records_history)
      return make_error(ErrorCode::kFailedPrecondition, "read_back needs records_history");
    if (!site.empty() && !config_.sites.contains(site)) {
      return make_error(ErrorCode::kInvalidArgument, "site {} is not in the client configuration", site);
    }
    Chunk records;
    for (std::string& key : history_.get_written_keys()) {
      const int64_t max_bytes = is_photo_key(key) ? spec_.max_photo_bytes : kMaxSmallRecordBytes;
      records.push_back({.key = std::move(key), .amount = max_bytes});
    }
    const size_t key_count = records.size();
    const std::vector<Chunk> chunks = split_by_volume(std::move(records), kReadBackChunkBytes);
    const auto read_chunk = [&](size_t thread_index, size_t chunk_index, const Completion<>& done) {
      std::vector<std::string> keys;
      for (const PlannedWrite& record : chunks[chunk_index]) keys.push_back(record.key);
      workers_[thread_index]
          .make_bulk_session(site, WorkClass::kCounter, std::min(timeout, kBulkCallTimeout))
          .get_records(keys,
                       [done](const Result<v1::GetResponse>& reply) { done(reply.map([](const auto&) {})); });
    };
    return run_jobs(threads_, chunks.size(), kBulkConcurrency, timeout, read_chunk).map([&] {
      return key_count;
    });
  }

  WorkloadResults get_results() override {
    WorkloadResults results{.phases = phases_};
    if (is_running_) results.phases.back().end = now();
    visit_workers([&](const Worker& worker) { worker.merge_results(results); });
    return results;
  }

  [[nodiscard]] const History& get_history() const override { return history_; }
  [[nodiscard]] Time now() const override { return clock_.now(); }

 private:
  void visit_workers(const std::function<void(Worker&)>& visit) {
    for (size_t index = 0; index < workers_.size(); ++index)
      threads_[index].run_task([&] { visit(workers_[index]); });
  }

  void wait_for_workers(void (Worker::*start)(Task)) {
    std::vector<std::future<void>> futures(workers_.size());
    for (size_t index = 0; index < workers_.size(); ++index) {
      futures[index] = threads_[index].start_task(std::bind_front(start, &workers_[index]));
    }
    for (auto& future : futures) future.wait();
  }

  void apply_rates() {
    visit_workers([&](Worker& worker) {
      for (size_t index = 0; index < kTrafficClassCount; ++index) {
        worker.set_rate(static_cast<TrafficClass>(index), is_running_ ? spec_.rates[index] : 0);
      }
    });
  }

  Result<> load_volume_counts() {
    v1::GetRoutesResponse routes;
    const auto result =
        run_jobs(threads_, 1, 1, kRoutesTimeout, [&](size_t thread_index, size_t, const Completion<>& done) {
          workers_[thread_index].fetch_routes(routes, done);
        });
    if (!result)
      return make_error(result.error().code, "cannot fetch the cluster's routes: {}", result.error().message);
    for (const auto& keyspace : routes.keyspaces())
      history_.set_volume_count(keyspace.name(), keyspace.owners_size());
    std::vector<std::string> keyspaces = list_site_names(config_);
    keyspaces.emplace_back(kStatewideKeyspace);
    for (const std::string& keyspace : keyspaces) {
      const auto found = history_.get_volume_counts().find(keyspace);
      if (found != history_.get_volume_counts().end() && found->second > 0) continue;
      return make_error(ErrorCode::kFailedPrecondition, "the workload needs a keyspace named {}", keyspace);
    }
    return {};
  }

  // Returns chunks that each lie in one volume, in an order that spreads the load over the volumes.
  [[nodiscard]] std::vector<Chunk> split_by_volume(Chunk records, int64_t max_bytes) const {
    std::vector<Chunk> chunks;
    // By volume: the index of its latest chunk, and that chunk's size in bytes.
    std::map<std::pair<std::string_view, uint32_t>, std::pair<size_t, int64_t>> open_chunks;
    for (PlannedWrite& record : records) {
      const auto& [keyspace, volume_count] =
          *history_.get_volume_counts().find(get_keyspace_name(record.key));
      const auto [entry, is_new] =
          open_chunks.try_emplace({keyspace, get_volume_index(record.key, volume_count)});
      auto& [chunk_index, byte_count] = entry->second;
      if (is_new || chunks[chunk_index].size() == kMaxChunkRecords ||
          byte_count + record.amount > max_bytes) {
        entry->second = {chunks.size(), 0};
        chunks.emplace_back();
      }
      byte_count += record.amount;
      chunks[chunk_index].push_back(std::move(record));
    }
    return chunks;
  }

  WorkloadSpec spec_;
  ClientConfig config_;
  History history_;
  // Never run; only its clock is used.
  EventLoop clock_;
  std::deque<LoopThread> threads_;
  // workers_[i] runs on threads_[i].
  std::deque<Worker> workers_;
  std::vector<PhaseResults> phases_;
  bool is_running_ = false;
  size_t preload_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Workload>> Workload::create(const WorkloadSpec& spec,
                                                   const std::string& client_config_path) {
  const auto config =
      validate_workload_spec(spec).and_then([&] { return read_client_config(client_config_path); });
  if (!config) return tl::unexpected(config.error());
  auto workload = std::make_unique<RegistryWorkload>(spec, *config);
  if (const auto result = workload->create_workers(); !result) return tl::unexpected(result.error());
  return workload;
}

}  // namespace twinstore
