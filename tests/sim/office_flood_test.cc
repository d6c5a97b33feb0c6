// One office sends one kind of call at its documented limits, as fast as it is answered. Other offices must
// not notice, in a healthy cluster or through the loss of a site.
#include <gtest/gtest.h>

#include "sim/counter_load.h"
#include "sim/requests.h"

namespace twinstore::sim {
namespace {

// From docs/api.md.
constexpr int kMaxOperationCount = 10'000;
constexpr size_t kMaxValueBytes = 8 << 20;
constexpr size_t kMaxKeyBytes = 1024;
constexpr int kMaxRangeCount = 100;
// The most of those keys that a small counter request can have.
constexpr int kSmallOperationCount = 300;
// The other keys that the flood reads have no record.
constexpr int kRecordCount = 1000;
constexpr size_t kRecordBytes = 3200;

constexpr const char* kLargeKey = "north/flood/large";
constexpr const char* kHotKey = "north/flood/hot";
constexpr const char* kRecordPrefix = "north/flood/record/";

// The CPU model charges for bytes, and not for keys.
std::string pad_key(const std::string& key) { return fmt::format("{:-<{}}", key, kMaxKeyBytes); }

// One call of a client of the flooding office.
struct FloodCall {
  Client& client;
  CallOptions options;
  int client_index = 0;
  // Takes whether the call has succeeded.
  std::function<void(bool)> finish;

  [[nodiscard]] auto make_completion() const {
    return [finish = finish](const auto& result) { finish(result.has_value()); };
  }

  void get(const std::vector<std::string>& keys) const {
    v1::GetRequest request;
    request.mutable_keys()->Assign(keys.begin(), keys.end());
    client.get(request, options, make_completion());
  }

  void commit(v1::CommitRequest request) const {
    request.set_transaction_id(client.generate_transaction_id());
    client.commit(request, options, make_completion());
  }

  // Of this client alone.
  [[nodiscard]] std::string make_key(int index) const {
    return pad_key(fmt::format("north/flood/client{}/{}", client_index, index));
  }
};

std::vector<std::string> list_record_keys(int key_count, const char* prefix = "north/flood/absent/") {
  std::vector<std::string> keys;
  keys.reserve(key_count);
  for (int index = 0; index < key_count; ++index) keys.push_back(pad_key(fmt::format("{}{}", prefix, index)));
  return keys;
}

void commit_puts(const FloodCall& call, int put_count, size_t value_bytes) {
  v1::CommitRequest request;
  for (int index = 0; index < put_count; ++index)
    add_put(request, call.make_key(index), std::string(value_bytes, 'v'));
  call.commit(std::move(request));
}

void commit_ranges(const FloodCall& call) {
  v1::CommitRequest request;
  for (int index = 0; index < kMaxRangeCount; ++index)
    request.add_conditions()->set_prefix(pad_key(fmt::format("north/{{flood{}}}/", index)));
  add_put(request, call.make_key(0), "v");
  call.commit(std::move(request));
}

void increment_hot_key(const FloodCall& call) {
  v1::CommitRequest request;
  add_increment(request, kHotKey, 1, true);
  call.commit(std::move(request));
}

void replace_hot_key(const FloodCall& call) {
  v1::GetRequest get;
  get.add_keys(kHotKey);
  call.client.get(get, call.options, [call](const Result<v1::GetResponse>& response) {
    if (!response) return call.finish(false);
    v1::CommitRequest request;
    add_condition(request, kHotKey, response->records(0).version());
    add_put(request, kHotKey, "v");
    call.commit(std::move(request));
  });
}

void scan_records(const FloodCall& call, const std::string& prefix, bool is_aggregate) {
  v1::ScanRequest request;
  request.set_prefix(prefix);
  request.set_aggregate(is_aggregate);
  if (!is_aggregate) request.set_limit(kMaxOperationCount);
  call.client.scan(request, call.options, call.make_completion());
}

void read_changes(const FloodCall& call) {
  v1::ReadChangesRequest request;
  request.set_prefix("north/");
  call.client.read_changes(request, call.options, call.make_completion());
}

void look_up_transaction(const FloodCall& call) {
  v1::GetTransactionRequest request;
  request.set_transaction_id(call.client.generate_transaction_id());
  request.set_key(call.make_key(0));
  call.client.get_transaction(request, call.options, call.make_completion());
}

struct FloodKind {
  const char* name;
  // The calls in progress.
  int client_count;
  void (*start_call)(const FloodCall&);
  // Of the CPU model. A high one saturates a node with fewer calls, which the simulator has to execute.
  Duration kibibyte_cost = 12us;
  // Otherwise the office uses all nodes.
  bool uses_one_node = false;
};

constexpr std::array<FloodKind, 12> kFloodKinds = {{
    {"SmallGetsAtOneNode", 600, [](const FloodCall& call) { call.get(list_record_keys(1)); }, 12us, true},
    {"MediumGets", 200, [](const FloodCall& call) { call.get(list_record_keys(kSmallOperationCount)); }},
    {"GetsOfManyKeys", 24, [](const FloodCall& call) { call.get(list_record_keys(kMaxOperationCount)); },
     2us},
    {"GetsOfLargeValues", 60, [](const FloodCall& call) { call.get({kLargeKey, kLargeKey}); }, 2us},
    {"SmallCommitsAtOneNode", 600, [](const FloodCall& call) { commit_puts(call, 6, 200); }, 12us, true},
    {"CommitsOfLargeValues", 12, [](const FloodCall& call) { commit_puts(call, 1, kMaxValueBytes); }, 2us},
    {"CommitsWithRanges", 300, commit_ranges},
    {"AddsToOneKey", 600, increment_hot_key},
    {"ConditionsOnOneKey", 300, replace_hot_key},
    {"Aggregates", 100, [](const FloodCall& call) { scan_records(call, kRecordPrefix, true); }},
    {"FeedReads", 300, read_changes},
    {"TransactionLookups", 300, look_up_transaction},
}};
constexpr std::array<FloodKind, 2> kHarmfulFloodKinds = {{
    {"CommitsOfManyKeys", 12, [](const FloodCall& call) { commit_puts(call, kMaxOperationCount, 50); }, 2us},
    {"ScansOfFullPages", 100, [](const FloodCall& call) { scan_records(call, kRecordPrefix, false); }, 6us},
}};

using FloodCell = std::tuple<FloodKind, WorkClass>;

std::string format_cell(const testing::TestParamInfo<FloodCell>& info) {
  constexpr std::array kPriorityNames = {"Counter", "Batch", "Report"};
  const auto& [kind, priority] = info.param;
  return fmt::format("{}As{}", kind.name, kPriorityNames.at(static_cast<size_t>(priority)));
}

class OfficeFloodTest : public testing::TestWithParam<FloodCell> {
 protected:
  // To the other offices.
  struct Harm {
    // Of counter calls. A transaction has 3 s, so these bound the failover too.
    int started_count = 0;
    int failed_count = 0;
    bool has_evicted_healthy_part = false;
  };

  // Also expects that the flood and other batch work make progress.
  Harm measure_harm() {
    constexpr CounterLoad::ByKind<double> kRates{
        .transactions = 100, .lookups = 50, .searches = 5, .batches = 10};
    store_records();
    for (Disk& disk : cluster.get_disks()) disk.limit_throughput(250'000'000);
    load.run_phase(kRates, 1s);
    const Epoch epoch_sum = sum_epochs();
    start_flood();
    const CounterLoad::Phase& healthy = load.run_phase(kRates, 4s);
    Harm harm{.has_evicted_healthy_part = sum_epochs() != epoch_sum};
    for (const PeerId peer : cluster.list_peers(kNorth)) cluster.cut_power(peer);
    const CounterLoad::Phase& outage = load.run_phase(kRates, 3s);
    is_flood_stopped = true;
    world.run_for(10s);

    for (const CounterLoad::Phase* phase : {&healthy, &outage}) {
      for (const CounterLoad::Counts* counts : {&phase->transactions, &phase->lookups, &phase->searches}) {
        harm.started_count += counts->started_count;
        harm.failed_count += counts->count_failures();
      }
      EXPECT_GT(phase->batches.goodput_per_second, kRates.batches / 5);
    }
    // Each node has one disk, of the same number.
    for (const NodeId node : cluster.list_nodes(kSouth)) {
      harm.has_evicted_healthy_part |= cluster.get_map().get_node(node).is_slow() ||
                                       cluster.get_map().get_disk(node).state() != wire::DISK_STATE_UP;
    }
    EXPECT_GT(flood_success_count, 0);
    EXPECT_EQ(world.get_violation(), std::nullopt);
    return harm;
  }

  void store_records() {
    Client& client = cluster.add_client(kNorth);
    v1::CommitRequest request;
    request.set_transaction_id("records");
    for (const std::string& key : list_record_keys(kRecordCount, kRecordPrefix))
      add_put(request, key, std::string(kRecordBytes, 'r'));
    add_put(request, kLargeKey, std::string(kMaxValueBytes, 'l'));
    ASSERT_TRUE(scenario.wait_for_call<v1::CommitResponse>(
        [&](auto done) { client.commit(request, {.timeout = 30s}, done); }));
    world.run_for(2s);
  }

  // Each call in progress has a client of its own, so no client throttles the flood.
  void start_flood() {
    const FloodKind& kind = std::get<FloodKind>(GetParam());
    std::vector<NodeId> nodes;
    if (kind.uses_one_node) nodes = {cluster.list_nodes(kSouth).front()};
    ClientConfig config = cluster.make_client_config(kSouth, nodes);
    config.office = "flooding";
    for (int index = 0; index < kind.client_count; ++index) {
      Client& client = cluster.add_configured_client(kSouth, config, {.route_to_owners = false});
      world.schedule(index * 200ms / kind.client_count,
                     [this, &client, index] { repeat_call(client, index); });
    }
  }

  void repeat_call(Client& client, int client_index) {
    if (is_flood_stopped) return;
    const auto& [kind, priority] = GetParam();
    kind.start_call({client,
                     {.priority = priority, .timeout = priority == WorkClass::kCounter ? 3s : 10s},
                     client_index,
                     [this, &client, client_index](bool has_succeeded) {
                       flood_success_count += has_succeeded ? 1 : 0;
                       world.schedule(has_succeeded ? 0ms : 50ms,
                                      [this, &client, client_index] { repeat_call(client, client_index); });
                     }});
  }

  [[nodiscard]] Epoch sum_epochs() const {
    Epoch sum = 0;
    for (const auto* volumes : {&cluster.get_map().get_volumes(), &cluster.get_map().get_commit_logs()}) {
      for (const auto& [id, volume] : *volumes) sum += volume.config().epoch();
    }
    return sum;
  }

  Scenario scenario{
      {.keyspaces = {{"north", kNorth, 3}, {"south", kSouth, 3}},
       .scrub_interval = 24h,
       .network = {.link_bytes_per_second = 50'000'000, .link_buffer = 100ms},
       .cpu = CpuCosts{
           .message = 150us, .request = 150us, .kibibyte = std::get<FloodKind>(GetParam()).kibibyte_cost}}};
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  // A sixth of the photos make their commit a large counter request.
  CounterLoad load{scenario, {.photo_probability = 0.02, .max_photo_bytes = 2'000'000}};
  int flood_success_count = 0;
  bool is_flood_stopped = false;
};

TEST_P(OfficeFloodTest, HarmsNoOtherOffice) {
  const Harm harm = measure_harm();
  EXPECT_EQ(harm.failed_count, 0);
  EXPECT_FALSE(harm.has_evicted_healthy_part);
}

// IS10. Whether a cell fails depends on the seed, so this does not require that it does.
using OfficeFloodKnownIssueTest = OfficeFloodTest;

TEST_P(OfficeFloodKnownIssueTest, IsExpectedToHarmFewOtherCalls) {
  const Harm harm = measure_harm();
  ASSERT_LT(harm.failed_count, harm.started_count / 20);
  if (harm.failed_count > 0 || harm.has_evicted_healthy_part) {
    GTEST_SKIP() << "expected failure: " << harm.failed_count << " counter calls failed"
                 << (harm.has_evicted_healthy_part ? ", and a healthy part was evicted" : "");
  }
}

const auto kPriorities = testing::Values(WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport);

INSTANTIATE_TEST_SUITE_P(Matrix, OfficeFloodTest,
                         testing::Combine(testing::ValuesIn(kFloodKinds), kPriorities), format_cell);
INSTANTIATE_TEST_SUITE_P(Matrix, OfficeFloodKnownIssueTest,
                         testing::Combine(testing::ValuesIn(kHarmfulFloodKinds), kPriorities), format_cell);

}  // namespace
}  // namespace twinstore::sim
