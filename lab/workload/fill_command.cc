#include "lab/workload/fill_command.h"

#include <spdlog/spdlog.h>

#include <cmath>
#include <random>

#include "cli/path_argument.h"
#include "client/client.h"
#include "lab/workload/job_queue.h"
#include "lab/workload/payload.h"
#include "lab/workload/spec.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

constexpr size_t kCommitBytes = size_t{512} << 10;
constexpr size_t kMinRecordBytes = 300;
constexpr size_t kMaxRecordBytes = 1000;
constexpr Duration kCallTimeout = 20s;
constexpr Duration kProgressTimeout = 120s;

struct FillArguments {
  std::string config_path;
  std::string kind = "photos";
  uint64_t megabytes = 0;
  uint32_t thread_count = 4;
  uint32_t concurrency = 32;
};

// Fixed field names around random numbers, dates and words. zstd compresses a run of them about 3:1.
std::string make_json_record(size_t size, std::mt19937_64& random) {
  constexpr std::array kActions = {"issued", "renewed", "transferred", "suspended", "inspected", "amended"};
  std::string record =
      fmt::format(R"({{"vin":"{:017X}","plate":"{:07X}","history":[)", random(), random() % (1 << 28));
  while (record.size() < size) {
    fmt::format_to(
        std::back_inserter(record),
        R"({{"action":"{}","date":"20{:02}-{:02}-{:02}","receipt":"{:016x}","fee":{},"signature":"{:016x}{:016x}{:016x}"}},)",
        kActions[random() % kActions.size()], random() % 27, 1 + random() % 12, 1 + random() % 28, random(),
        random() % 500, random(), random(), random());
  }
  record.back() = ']';
  return record + '}';
}

std::string make_value(std::string_view kind, std::string_view key, std::mt19937_64& random) {
  if (kind == "photos") {
    const WorkloadSpec spec;
    std::uniform_real_distribution exponent(std::log(spec.min_photo_bytes), std::log(spec.max_photo_bytes));
    return make_payload(key, 0, static_cast<size_t>(std::exp(exponent(random))));
  }
  const size_t size = std::uniform_int_distribution(kMinRecordBytes, kMaxRecordBytes)(random);
  return kind == "json" ? make_json_record(size, random) : make_payload(key, 0, size);
}

// The records share a tag, so the commit writes one volume. It depends only on the arguments.
v1::CommitRequest make_commit(std::string_view kind, const std::string& keyspace, uint64_t seed) {
  std::mt19937_64 random(seed);
  v1::CommitRequest request;
  request.set_transaction_id(fmt::format("fill-{:016x}", seed));
  for (size_t byte_count = 0; byte_count < kCommitBytes;) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(fmt::format("{}/fill/{{{:016x}}}/{:04}", keyspace, seed, request.mutations_size()));
    mutation.mutable_put()->set_data(make_value(kind, mutation.key(), random));
    byte_count += mutation.key().size() + mutation.put().data().size();
  }
  request.set_outcome_key(request.mutations(0).key());
  return request;
}

class Filler {
 public:
  explicit Filler(FillArguments arguments)
      : arguments_(std::move(arguments)), threads_(arguments_.thread_count) {
    const ClientConfig config = get_value_or_exit(read_client_config(arguments_.config_path));
    for (LoopThread& thread : threads_) {
      const auto tls = get_value_or_exit(TlsContext::load(TlsRole::kHttpClient, {.ca_file = config.ca_file}));
      thread.run_task([&] {
        http_clients_.push_back(make_http_client(thread.get_loop(), tls));
        clients_.emplace_back(thread.get_loop(), *http_clients_.back(), config);
      });
    }
  }
  ~Filler() {
    for (LoopThread& thread : threads_) thread.stop();
  }

  // Returns the bytes of the keys and values stored. Each volume is equally likely to take a commit.
  Result<uint64_t> fill_cluster() {
    return list_volume_keyspaces().and_then([this](const std::vector<std::string>& keyspaces) {
      // The last record takes a commit past kCommitBytes, so jobs end early once the total is reached.
      const uint64_t goal_bytes = arguments_.megabytes * 1'000'000;
      const uint64_t first_seed = std::mt19937_64(std::random_device()())();
      const auto start_job = [&](size_t thread_index, size_t job_index, Completion<> done) {
        if (stored_bytes_ >= goal_bytes) return threads_[thread_index].get_loop().post([done] { done({}); });
        const uint64_t seed = first_seed + job_index;
        const std::string& keyspace = keyspaces[std::mt19937_64(~seed)() % keyspaces.size()];
        send_commit(clients_[thread_index], make_commit(arguments_.kind, keyspace, seed), std::move(done));
      };
      return run_jobs(threads_, goal_bytes / kCommitBytes + 1, arguments_.concurrency, kProgressTimeout,
                      start_job)
          .map([this] { return stored_bytes_.load(); });
    });
  }

 private:
  // The keyspace of each volume.
  Result<std::vector<std::string>> list_volume_keyspaces() {
    std::vector<std::string> keyspaces;
    const auto start_job = [&](size_t thread_index, size_t, const Completion<>& done) {
      clients_[thread_index].get_routes({}, [&, done](const Result<v1::GetRoutesResponse>& routes) {
        done(routes.map([&](const v1::GetRoutesResponse& response) {
          for (const auto& keyspace : response.keyspaces())
            keyspaces.insert(keyspaces.end(), keyspace.owners_size(), keyspace.name());
        }));
      });
    };
    return run_jobs(threads_, 1, 1, kCallTimeout, start_job).map([&] { return keyspaces; });
  }

  void send_commit(Client& client, const v1::CommitRequest& request, Completion<> done) {
    uint64_t byte_count = 0;
    for (const v1::Mutation& mutation : request.mutations())
      byte_count += mutation.key().size() + mutation.put().data().size();
    client.commit(request, {.timeout = kCallTimeout},
                  [this, byte_count, done = std::move(done)](const Result<v1::CommitResponse>& reply) {
                    done(reply.map([&](const auto&) { stored_bytes_ += byte_count; }));
                  });
  }

  const FillArguments arguments_;
  std::deque<LoopThread> threads_;
  // Element i of both runs on threads_[i].
  std::vector<std::unique_ptr<HttpClient>> http_clients_;
  std::deque<Client> clients_;
  std::atomic<uint64_t> stored_bytes_ = 0;
};

void run_fill(const FillArguments& arguments) {
  const auto start_time = std::chrono::steady_clock::now();
  const uint64_t byte_count = get_value_or_exit(Filler(arguments).fill_cluster());
  fmt::print("Stored {} MB of {} in {} s\n", byte_count / 1'000'000, arguments.kind,
             (std::chrono::steady_clock::now() - start_time) / 1s);
}

}  // namespace

void add_fill_command(CLI::App& app) {
  const auto arguments = std::make_shared<FillArguments>();
  CLI::App& command =
      *app.add_subcommand("fill", "Store generated records at the token's highest priority, for a benchmark");
  command.add_option("--config", arguments->config_path, "The cluster's client.json")
      ->check(check_path_argument)
      ->required();
  command.add_option("--megabytes", arguments->megabytes, "The size of all keys and values")
      ->check(CLI::Range(uint64_t{1}, uint64_t{100'000'000}))
      ->required();
  command
      .add_option(
          "--kind", arguments->kind,
          "photos: 10 to 600 KB; records: 300 to 1,000 random bytes; json: the same sizes, compressible")
      ->check(CLI::IsMember({"photos", "records", "json"}))
      ->capture_default_str();
  command.add_option("--threads", arguments->thread_count, "Generator threads")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
  command.add_option("--concurrency", arguments->concurrency, "Commits of 512 KiB in flight")
      ->check(CLI::Range(1, 4096))
      ->capture_default_str();
  command.callback([arguments] { run_fill(*arguments); });
}

}  // namespace twinstore
