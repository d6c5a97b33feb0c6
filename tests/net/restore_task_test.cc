// A restore task that is stopped or delayed, against a stub server.
#include "backup/restore_task.h"

#include <future>
#include <mutex>
#include <thread>

#include "net/http_server.h"
#include "tests/net/cluster_fixture.h"
#include "twinstore/wire/outcome.pb.h"

namespace twinstore {
namespace {

constexpr Duration kWaitTimeout = 60s;

v1::Record make_record(std::string key, std::string text, uint64_t version = 0) {
  v1::Record record;
  record.set_key(std::move(key));
  record.mutable_value()->set_text(std::move(text));
  record.set_version(version);
  return record;
}

// The server has one volume. It refuses each call of `busy_method_` as busy.
class RestoreTaskTest : public ClusterFixture, public HttpHandler {
 public:
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override {
    return [this, method = head.target.substr(head.target.rfind('/') + 1)](const std::string& body,
                                                                           const HttpResponder& respond) {
      const std::scoped_lock lock(mutex_);
      if (method != busy_method_) return respond({200, {}, build_response(method, body)});
      ++refusal_count_;
      respond({429,
               {{"twinstore-not-applied", "true"}, {"content-type", "application/json"}},
               R"({"code": "resource_exhausted"})"});
    };
  }
  [[nodiscard]] HandlerLoad get_load() const override { return HandlerLoad::kNormal; }

 protected:
  void SetUp() override {
    HttpServerOptions options;
    options.listen_address = "127.0.0.1:0";
    server_ = HttpServer::start(loop, load_tls(TlsRole::kHttpServer, "north-01"), options, *this).value();
    ClientConfig config;
    config.sites["north"] = {fmt::format("https://127.0.0.1:{}", server_->get_port())};
    config.ca_file = root / "ca/ca.pem";
    client_ = BlockingClient::create(config).value();
    server_thread_ = std::thread([this] { loop.run(); });
    task_.mutable_restore()->set_id("restore");
    task_.mutable_restore()->set_prefix("north/");
  }

  void TearDown() override {
    loop.stop();
    server_thread_.join();
  }

  // Runs `task_` on a backup with `record_count` copies of `text`.
  std::future<Result<RestoreCounts>> start_task(int record_count, const std::string& text) {
    const auto read_range = [=, this](const KeyRange&, const RestoreSource::RecordHandler& handle_record) {
      Result<> handled;
      for (int index = 0; handled && index < record_count; ++index) {
        ++read_count_;
        v1::Record record = make_record(fmt::format("north/{:03}", index), text);
        handled = handle_record(record);
      }
      return handled;
    };
    return std::async(std::launch::async, [=, this] {
      return run_restore_task(task_, {.client = *client_,
                                      .options = {.timeout = kWaitTimeout},
                                      .stop = stop_.get_token(),
                                      .read_range = read_range,
                                      .report_progress = [](uint64_t) {}});
    });
  }

  // Runs `task_` on a backup with `outcome_count` failures of 4 KiB, and keeps its latest progress.
  std::future<Result<RestoreCounts>> start_outcome_task(int outcome_count) {
    task_.mutable_outcomes()->mutable_range()->set_keyspace("north");
    const auto read_range = [=, this](const KeyRange& range,
                                      const RestoreSource::RecordHandler& handle_cell) {
      wire::StoredOutcome failure;
      failure.mutable_error()->resize(4096, 'x');
      v1::Record cell;
      cell.mutable_value()->set_data(failure.SerializeAsString());
      Result<> handled;
      for (int index = 0; handled && index < outcome_count; ++index) {
        cell.set_key(fmt::format("\x01{:09}", index));
        if (cell.key() < range.start) continue;
        ++read_count_;
        handled = handle_cell(cell);
      }
      return handled;
    };
    return std::async(std::launch::async, [=, this] {
      return run_restore_task(task_,
                              {.client = *client_,
                               .options = {.timeout = kWaitTimeout},
                               .stop = stop_.get_token(),
                               .read_range = read_range,
                               .report_progress = [](uint64_t) {},
                               .save_progress = [this](const RestoreCounts& counts) { progress_ = counts; }});
    });
  }

  void set_busy_method(std::string method) {
    const std::scoped_lock lock(mutex_);
    busy_method_ = std::move(method);
  }

  void wait_for_refusals(int count) const {
    for (const auto deadline = std::chrono::steady_clock::now() + kWaitTimeout; refusal_count_ < count;) {
      ASSERT_LT(std::chrono::steady_clock::now(), deadline);
      std::this_thread::sleep_for(10ms);
    }
  }

  void put_record(const v1::Record& record) {
    const std::scoped_lock lock(mutex_);
    records_[record.key()] = record;
  }

  size_t count_records() {
    const std::scoped_lock lock(mutex_);
    return records_.size();
  }

  wire::RestoreTask task_;
  std::stop_source stop_;
  std::atomic<int> read_count_ = 0;
  std::atomic<int> put_outcome_count_ = 0;
  RestoreCounts progress_;

 private:
  [[nodiscard]] v1::Record get_record(const std::string& key) const {
    v1::Record absent;
    absent.set_key(key);
    return records_.contains(key) ? records_.at(key) : absent;
  }

  v1::CommitResponse commit_mutations(const v1::CommitRequest& request) {
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
    for (const v1::Condition& condition : request.conditions()) {
      if (get_record(condition.key()).version() != condition.version()) return response;
    }
    for (const v1::Mutation& mutation : request.mutations()) {
      records_.erase(mutation.key());
      if (mutation.has_put()) records_[mutation.key()] = make_record(mutation.key(), "written", 100);
    }
    response.set_outcome(v1::OUTCOME_COMMITTED);
    return response;
  }

  std::string build_response(const std::string& method, const std::string& body) {
    if (v1::CommitRequest request; method == "Commit" && request.ParseFromString(body))
      return commit_mutations(request).SerializeAsString();
    if (v1::GetRequest request; method == "Get" && request.ParseFromString(body)) {
      v1::GetResponse response;
      for (const std::string& key : request.keys()) *response.add_records() = get_record(key);
      return response.SerializeAsString();
    }
    if (v1::PutOutcomesRequest request; method == "PutOutcomes" && request.ParseFromString(body))
      put_outcome_count_ += request.outcomes_size();
    if (method != "Scan") return "";
    v1::ScanResponse response;
    for (const auto& [key, record] : records_) *response.add_records() = record;
    return response.SerializeAsString();
  }

  // Guards the next two fields.
  std::mutex mutex_;
  std::map<std::string, v1::Record> records_;
  std::string busy_method_;
  std::atomic<int> refusal_count_ = 0;
  std::unique_ptr<HttpServer> server_;
  std::unique_ptr<BlockingClient> client_;
  std::thread server_thread_;
};

TEST_F(RestoreTaskTest, DelayedDeletionForSpaceKeepsTheValueThatALaterTaskHasRestored) {
  put_record(make_record("north/000", "large and faulty", 1));
  put_record(make_record("north/001", "large and faulty", 1));
  task_.set_frees_space(true);
  set_busy_method("Get");
  auto result = start_task(2, "valid");
  wait_for_refusals(1);
  put_record(make_record("north/000", "valid", 2));
  set_busy_method("");
  EXPECT_TRUE(result.get());
  EXPECT_EQ(count_records(), 1);
}

TEST_F(RestoreTaskTest, StopDiscardsTheQueuedBatches) {
  set_busy_method("Commit");
  auto result = start_task(20, std::string(size_t{1} << 20, 'x'));
  wait_for_refusals(5);
  stop_.request_stop();
  set_busy_method("");
  EXPECT_FALSE(result.get());
  // One commit may be in flight.
  EXPECT_LE(count_records(), 1);
}

TEST_F(RestoreTaskTest, StopEndsTheWaitForABusyCluster) {
  for (const char* method : {"Scan", "Get", "Commit"}) {
    stop_ = {};
    set_busy_method(method);
    auto result = start_task(1, "valid");
    EXPECT_EQ(result.wait_for(500ms), std::future_status::timeout) << method;
    stop_.request_stop();
    EXPECT_EQ(result.wait_for(kWaitTimeout), std::future_status::ready) << method;
    set_busy_method("");
    EXPECT_FALSE(result.get()) << method;
  }
}

TEST_F(RestoreTaskTest, QueuedBatchesHoldAtMost32MiB) {
  set_busy_method("Get");
  auto result = start_task(20, std::string(size_t{4} << 20, 'x'));
  wait_for_refusals(10);
  // One more record waits for room.
  EXPECT_LE(read_count_, 8);
  set_busy_method("");
  EXPECT_TRUE(result.get());
  EXPECT_EQ(count_records(), 20);
}

TEST_F(RestoreTaskTest, TaskWithFiveDaysOfOutcomesBuffersAtMost32MiBAndStops) {
  set_busy_method("PutOutcomes");
  auto result = start_outcome_task(500'000'000);
  wait_for_refusals(100);
  EXPECT_LE(read_count_, (32 << 20) / 4096);
  stop_.request_stop();
  EXPECT_FALSE(result.get());
}

TEST_F(RestoreTaskTest, MovedTaskContinuesAfterTheOutcomesThatItHasWritten) {
  constexpr int kOutcomeCount = 20'000;
  ASSERT_TRUE(start_outcome_task(kOutcomeCount).get());
  EXPECT_EQ(put_outcome_count_.exchange(0), kOutcomeCount);
  const uint64_t saved_count = progress_.equal_count();
  ASSERT_GT(saved_count, kOutcomeCount / 2);
  *task_.mutable_progress() = progress_;
  EXPECT_EQ(start_outcome_task(kOutcomeCount).get().value().equal_count(), kOutcomeCount);
  EXPECT_EQ(put_outcome_count_, kOutcomeCount - saved_count);
}

}  // namespace
}  // namespace twinstore
