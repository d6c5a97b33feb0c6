// BlockingClient and Importer, against a stub server.
#include "client/blocking_client.h"

#include <sys/wait.h>
#include <unistd.h>

#include <future>
#include <latch>
#include <mutex>
#include <thread>

#include "backup/restore_task.h"
#include "backup/snapshot_backup.h"
#include "import/importer.h"
#include "net/http_server.h"
#include "tests/net/cluster_fixture.h"
#include "twinstore/wire/outcome.pb.h"

namespace twinstore {
namespace {

// The only record that exists. It changes constantly, so every condition on it fails.
constexpr const char* kBusyKey = "north/busy";

// `busy_version` is the version of kBusyKey.
std::string build_response(const std::string& target, const std::string& body, uint64_t busy_version) {
  if (v1::GetRequest request; target.ends_with("/Get") && request.ParseFromString(body)) {
    v1::GetResponse response;
    for (const std::string& key : request.keys()) {
      v1::Record& record = *response.add_records();
      record.set_key(key);
      record.set_version(key == kBusyKey ? busy_version : 0);
    }
    return response.SerializeAsString();
  }
  // The routes are from an outdated map, without any keyspace.
  if (v1::ListRestoresResponse response; target.ends_with("/ListRestores")) {
    response.add_keyspaces()->set_name("east");
    return response.SerializeAsString();
  }
  if (v1::ScanRequest request; target.ends_with("/Scan") && request.ParseFromString(body)) {
    v1::ScanResponse response;
    if (request.page_token().empty()) response.add_partition_tokens("token");
    return response.SerializeAsString();
  }
  v1::CommitResponse response;
  if (target.ends_with("/GetTransaction")) response.set_outcome(v1::OUTCOME_NOT_FOUND);
  if (v1::CommitRequest request; target.ends_with("/Commit") && request.ParseFromString(body)) {
    const bool has_conflict = std::ranges::count(request.conditions(), kBusyKey, &v1::Condition::key) > 0;
    response.set_outcome(has_conflict ? v1::OUTCOME_CONDITION_FAILED : v1::OUTCOME_COMMITTED);
  }
  return response.SerializeAsString();
}

class BlockingClientTest : public ClusterFixture, public HttpHandler {
 public:
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override {
    if (head.target.ends_with("/ReadChanges")) {
      return [this](const std::string&, const HttpResponder& respond) {
        // The refusal ends a follower that makes no progress.
        if (++page_request_count > 20)
          return respond({403,
                          {{"twinstore-not-applied", "true"}, {"content-type", "application/json"}},
                          R"({"code": "permission_denied"})"});
        v1::ReadChangesResponse page;
        page.set_is_caught_up(!has_unavailable_volume);
        page.set_has_unavailable_volume(has_unavailable_volume);
        if (has_unavailable_volume) page.set_next_token(std::to_string(page_request_count));
        loop.schedule(500ms, [respond, page] { respond({200, {}, page.SerializeAsString()}); });
      };
    }
    return [this, target = head.target](const std::string& body, const HttpResponder& respond) {
      uploaded_bytes += body.size();
      const std::scoped_lock lock(commits_mutex);
      if (target.ends_with("/Commit")) EXPECT_TRUE(commits.emplace_back().ParseFromString(body));
      uplink_idle_time =
          std::max(uplink_idle_time, loop.now()) + upload_time_per_byte.load() * std::ssize(body);
      loop.schedule(
          uplink_idle_time - loop.now(),
          [respond, reply = build_response(target, body, commits.size() + 1)] { respond({200, {}, reply}); });
    };
  }
  [[nodiscard]] HandlerLoad get_load() const override { return HandlerLoad::kNormal; }

 protected:
  void SetUp() override {
    HttpServerOptions options;
    options.listen_address = "127.0.0.1:0";
    server = HttpServer::start(loop, load_tls(TlsRole::kHttpServer, "north-01"), options, *this).value();
    config.sites["north"] = {fmt::format("https://127.0.0.1:{}", server->get_port())};
    config.ca_file = root / "ca/ca.pem";
    client = BlockingClient::create(config).value();
    server_thread = std::thread([this] { loop.run(); });
  }

  void TearDown() override {
    loop.stop();
    server_thread.join();
  }

  const CallOptions call_options{.timeout = 60s};
  int page_request_count = 0;
  // Each page then has a new token, as if another volume took writes.
  std::atomic<bool> has_unavailable_volume = false;
  // All requests share one modelled uplink.
  std::atomic<Duration> upload_time_per_byte{};
  Time uplink_idle_time{};
  std::atomic<size_t> uploaded_bytes = 0;
  std::mutex commits_mutex;
  std::vector<v1::CommitRequest> commits;
  ClientConfig config;
  std::unique_ptr<HttpServer> server;
  std::unique_ptr<BlockingClient> client;
  std::thread server_thread;
};

TEST_F(BlockingClientTest, BackupHasTheOutcomesOfAKeyspaceThatTheRoutesLack) {
  const auto ignore_message = [](const std::string&) {};
  Repository repository = Repository::open(root / "backup", "").value();
  const Result<wire::BackupManifest> manifest =
      create_backup([&] { return BlockingClient::create(config); }, call_options, repository, {},
                    {ignore_message, ignore_message});
  ASSERT_TRUE(manifest) << manifest.error().message;
  ASSERT_EQ(manifest->partitions_size(), 2);
  EXPECT_EQ(manifest->partitions(1).outcome_keyspace(), "east");
}

TEST_F(BlockingClientTest, ExceptionOfBuildMutationsReachesTheCaller) {
  const auto build_mutations = [](const v1::GetResponse&, v1::CommitRequest&) -> Result<> {
    throw std::out_of_range("no license");
  };
  using Keys = std::vector<std::string>;
  for (const Keys& keys : {Keys{"north/a"}, Keys{"north/a", "north/b"}}) {
    const Transaction transaction{"", keys, build_mutations};
    EXPECT_THROW(std::ignore = client->run_transaction(transaction, call_options), std::out_of_range);
  }
}

TEST_F(BlockingClientTest, FollowerReceivesAPageThatTakesLongerThanItsTimeout) {
  const auto stop_following = [](const v1::ReadChangesResponse&) -> Result<bool> { return false; };
  EXPECT_TRUE(client->follow_changes({}, stop_following, {.timeout = 200ms}));
}

TEST_F(BlockingClientTest, FollowerFailsWhenTheCompleteVersionStalls) {
  const auto keep_following = [](const v1::ReadChangesResponse&) -> Result<bool> { return true; };
  const Result<> result = client->follow_changes({}, keep_following, {.timeout = 10s}, true);
  EXPECT_EQ(result.error().code, ErrorCode::kDeadlineExceeded);
}

TEST_F(BlockingClientTest, FollowerFailsWhenOneVolumeIsUnavailableAndAnotherTakesWrites) {
  has_unavailable_volume = true;
  const auto keep_following = [](const v1::ReadChangesResponse&) -> Result<bool> { return true; };
  const Result<> result = client->follow_changes({}, keep_following, {.timeout = 10s}, true);
  EXPECT_EQ(result.error().code, ErrorCode::kDeadlineExceeded);
}

TEST_F(BlockingClientTest, CallWithAnInternalPriorityFails) {
  for (const WorkClass priority : {WorkClass::kResync, WorkClass::kScrub})
    EXPECT_EQ(client->get({}, {.priority = priority}).error().code, ErrorCode::kInvalidArgument);
}

TEST_F(BlockingClientTest, CallInAForkedChildFails) {
  v1::GetRequest request;
  request.add_keys("north/a");
  ASSERT_TRUE(client->get(request, call_options));
  const pid_t child = fork();
  if (child == 0) {
    alarm(60);
    const Result<v1::GetResponse> response = client->get(request);
    client.reset();
    _exit(!response && response.error().code == ErrorCode::kInvalidArgument ? 0 : 1);
  }
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(client->get(request, call_options));
}

TEST_F(BlockingClientTest, ImportSucceedsOnAnUplinkThatCannotCarryAllBatchesWithinTheTimeout) {
  // The upload takes 12 s.
  constexpr uint64_t kRowCount = 12000;
  upload_time_per_byte = 1us;
  Importer importer(*client, {.timeout = 9s}, "job-", false, [](const std::string&) {});
  for (uint64_t index = 0; index < 4 * kRowCount; ++index) {
    v1::Record record;
    record.set_key(fmt::format("north/{}", index));
    // As in a rerun, the first rows are unchanged, so their batches say nothing about the uplink.
    if (index >= 3 * kRowCount) record.mutable_value()->mutable_data()->resize(1000);
    ASSERT_TRUE(importer.add_row(index + 1, record));
  }
  const Result<> finished = importer.finish_import();
  ASSERT_TRUE(finished) << finished.error().message;
  EXPECT_EQ(importer.get_counts().written_count, kRowCount);
}

TEST_F(BlockingClientTest, RestoreSucceedsOnAnUplinkThatCannotCarryAllBatchesWithinTheTimeout) {
  // The outcomes take 15 s to upload.
  constexpr uint64_t kOutcomeCount = 5000;
  upload_time_per_byte = 3us;
  wire::StoredOutcome outcome;
  outcome.mutable_error()->resize(1000, 'x');
  const auto read_outcomes = [&](const KeyRange&, const RestoreSource::RecordHandler& handle_record) {
    Result<> handled;
    for (uint64_t index = 0; handled && index < kOutcomeCount; ++index) {
      v1::Record record;
      record.set_key(fmt::format("#{:04}", index));
      record.mutable_value()->set_data(outcome.SerializeAsString());
      handled = handle_record(record);
    }
    return handled;
  };
  wire::RestoreTask task;
  task.mutable_restore()->set_id("restore");
  task.mutable_restore()->set_source_cluster_id("source");
  task.mutable_outcomes()->mutable_range()->set_keyspace("north");
  const Result<RestoreCounts> restored = run_restore_task(task, {.client = *client,
                                                                 .options = {.timeout = 9s},
                                                                 .read_range = read_outcomes,
                                                                 .report_progress = [](uint64_t) {}});
  EXPECT_TRUE(restored) << restored.error().message;
  EXPECT_GT(uploaded_bytes, kOutcomeCount * outcome.error().size());
  // A batch that times out is sent again.
  EXPECT_LT(uploaded_bytes, kOutcomeCount * outcome.error().size() * 11 / 10);
}

TEST(TransferWindowTest, WaitingCallsShareTheTimeoutOfTheCallInFlight) {
  constexpr size_t kCallBytes = size_t{1} << 20;
  TransferWindow window(1s);
  std::atomic<int> call_count = 0;
  std::latch started(4);
  const auto run_call = [&] {
    started.count_down();
    return window.run_call(kCallBytes, [&]() -> Result<> {
      ++call_count;
      started.wait();
      std::this_thread::sleep_for(2s);
      return make_error(ErrorCode::kDeadlineExceeded, "timeout");
    });
  };
  std::array<std::future<Result<>>, 4> calls;
  for (auto& call : calls) call = std::async(std::launch::async, run_call);
  for (auto& call : calls) EXPECT_EQ(call.get().error().code, ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(call_count, 1);
  EXPECT_TRUE(window.run_call(kCallBytes, [] { return Result<>(); }));
}

TEST_F(BlockingClientTest, ImportSkipsTheRowOfABusyRecord) {
  // With 200 other rows, the busy one shares its batch.
  for (const uint64_t row_count : {0, 200}) {
    Importer importer(*client, call_options, "job-", false, [](const std::string&) {});
    for (uint64_t index = 0; index <= row_count; ++index) {
      v1::Record record;
      record.set_key(index == 0 ? kBusyKey : fmt::format("north/{}", index));
      record.mutable_value()->set_text("text");
      ASSERT_TRUE(importer.add_row(index + 1, record));
    }
    ASSERT_TRUE(importer.finish_import());
    EXPECT_EQ(importer.get_counts().written_count, row_count);
    EXPECT_EQ(importer.get_counts().conflict_count, 1);
  }
}

TEST_F(BlockingClientTest, OverwritingImportSkipsOnlyARecordThatKeepsChanging) {
  std::vector<uint64_t> skipped_lines;
  const auto handle_conflict = [&](const RecordRow& row, uint64_t) {
    skipped_lines.push_back(row.line_number);
    return Result<>();
  };
  Importer importer(*client, call_options, "job-", true, [](const std::string&) {}, handle_conflict);
  for (uint64_t index = 0; index <= 200; ++index) {
    v1::Record record;
    record.set_key(index == 0 ? kBusyKey : fmt::format("north/{}", index));
    record.mutable_value()->set_text("text");
    ASSERT_TRUE(importer.add_row(index + 1, record));
  }
  ASSERT_TRUE(importer.finish_import());
  EXPECT_EQ(importer.get_counts().written_count, 200);
  EXPECT_THAT(skipped_lines, testing::ElementsAre(1));
  // Without its conditions, a delayed commit of an interrupted import would replace later writes.
  const std::scoped_lock lock(commits_mutex);
  for (const v1::CommitRequest& commit : commits) {
    EXPECT_TRUE(std::ranges::equal(commit.conditions(), commit.mutations(), {}, &v1::Condition::key,
                                   &v1::Mutation::key));
  }
}

}  // namespace
}  // namespace twinstore
