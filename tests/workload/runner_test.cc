#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "common/connect_protocol.h"
#include "lab/check/checker.h"
#include "lab/workload/loop_thread.h"
#include "lab/workload/workload.h"
#include "net/certificate_authority.h"
#include "net/http_server.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

// A single-copy store behind the record API, with faults that a test switches on.
class FakeStore final : public HttpHandler {
 public:
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override {
    if (refuses_batch && find_header(head.headers, "twinstore-priority") == "batch") {
      return tl::unexpected(make_error_response({ErrorCode::kResourceExhausted, "busy", 1000}));
    }
    if (head.target.ends_with("/Get") || head.target.ends_with("/Commit")) {
      // Only lookups name no priority.
      const bool is_lookup = !find_header(head.headers, "twinstore-priority");
      EXPECT_EQ(find_header(head.headers, "authorization"), is_lookup ? "Bearer reader" : "Bearer test");
    }
    return [this, target = head.target](const std::string& body, const HttpResponder& respond) {
      respond({.body = execute_call(target.substr(target.rfind('/') + 1), body)});
    };
  }

  std::atomic<bool> refuses_batch = false;
  std::atomic<bool> drops_receipts = false;

 private:
  std::string execute_call(const std::string& method, const std::string& body) {
    if (method == "Get") return get_records(parse_request<v1::GetRequest>(body)).SerializeAsString();
    if (method == "Commit")
      return commit_transaction(parse_request<v1::CommitRequest>(body)).SerializeAsString();
    if (method == "Scan") return scan_page(parse_request<v1::ScanRequest>(body)).SerializeAsString();
    v1::GetRoutesResponse routes;
    for (const char* name : {"north", "south", "state"}) {
      auto& keyspace = *routes.add_keyspaces();
      keyspace.set_name(name);
      keyspace.mutable_owners()->Resize(4, -1);
    }
    return routes.SerializeAsString();
  }

  template <typename Request>
  static Request parse_request(const std::string& body) {
    Request request;
    EXPECT_TRUE(request.ParseFromString(body));
    return request;
  }

  v1::Record read_record(const std::string& key) {
    v1::Record record = records_.contains(key) ? records_[key] : v1::Record();
    record.set_key(key);
    return record;
  }

  v1::GetResponse get_records(const v1::GetRequest& request) {
    v1::GetResponse response;
    for (const std::string& key : request.keys()) *response.add_records() = read_record(key);
    return response;
  }

  v1::ScanResponse scan_page(const v1::ScanRequest& request) {
    v1::ScanResponse response;
    for (auto entry = records_.lower_bound(request.start_key());
         entry != records_.end() && entry->first.starts_with(request.prefix()); ++entry) {
      *response.add_records() = read_record(entry->first);
    }
    return response;
  }

  v1::CommitResponse commit_transaction(const v1::CommitRequest& request) {
    v1::CommitResponse& response = outcomes_[request.transaction_id()];
    if (response.outcome() == v1::OUTCOME_COMMITTED) return response;
    response.clear_conflicts();
    for (const v1::Condition& condition : request.conditions()) {
      const v1::Record record = read_record(condition.key());
      if (record.version() == condition.version()) continue;
      response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
      *response.add_conflicts() = record;
    }
    if (response.outcome() == v1::OUTCOME_CONDITION_FAILED) return response;
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_durability(v1::DURABILITY_TWO_SITES);
    response.set_version(++last_version_);
    for (const v1::Mutation& mutation : request.mutations()) {
      if (mutation.has_delete_() ||
          (drops_receipts && mutation.key().find("/receipt/") != std::string::npos)) {
        records_.erase(mutation.key());
        continue;
      }
      v1::Record& record = records_[mutation.key()];
      record.set_version(last_version_);
      if (mutation.has_put()) *record.mutable_value() = mutation.put();
      if (mutation.has_add())
        record.mutable_value()->set_integer(record.value().integer() + mutation.add().delta());
      if (!mutation.add().return_value()) continue;
      v1::AddResult& result = *response.add_results();
      result.set_key(mutation.key());
      result.set_value(record.value().integer());
    }
    return response;
  }

  std::map<std::string, v1::Record> records_;
  std::map<std::string, v1::CommitResponse> outcomes_;
  Timestamp last_version_ = 0;
};

class WorkloadRunnerTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto authority = CertificateAuthority::create("test");
    const std::string key = generate_key_pem();
    const TlsFiles files{.ca_file = directory_ / "ca.pem",
                         .certificate_file = directory_ / "certificate.pem",
                         .key_file = directory_ / "key.pem"};
    std::ofstream(files.ca_file) << authority.get_certificate_pem();
    std::ofstream(files.certificate_file)
        << authority.issue_certificate({"store", 1, {"127.0.0.1"}, key}).value();
    std::ofstream(files.key_file) << key;
    thread_.run_task([&] {
      for (auto& server : servers_) {
        server = HttpServer::start(thread_.get_loop(), TlsContext::load(TlsRole::kHttpServer, files).value(),
                                   {.listen_address = "127.0.0.1:0"}, store_)
                     .value();
      }
    });
    std::ofstream(directory_ / "client.json") << fmt::format(
        R"({{"sites": {{"north": ["https://127.0.0.1:{}"], "south": ["https://127.0.0.1:{}"]}}, "ca_file": "ca.pem", "token": "test"}})",
        servers_[0]->get_port(), servers_[1]->get_port());
    const WorkloadSpec spec{.connection_count = 40,
                            .thread_count = 2,
                            .office_count = 6,
                            .customer_count = 400,
                            .rates = {200, 100, 0, 0},
                            .min_batch_records = 5,
                            .max_batch_records = 10,
                            .counter_timeout = 60s,
                            .preload_bytes = 3'000'000,
                            .lookup_token = "reader"};
    auto workload = Workload::create(spec, directory_ / "client.json");
    ASSERT_TRUE(workload) << workload.error().message;
    workload_ = *std::move(workload);
  }

  void TearDown() override { thread_.stop(); }

  // Waits until `field` of the current phase reaches `count`.
  void wait_for_count(TrafficClass traffic_class, uint64_t ClassResults::* field, uint64_t count) {
    const Time deadline = workload_->now() + 60s;
    while (workload_->get_results().phases.back().get_class(traffic_class).*field < count) {
      ASSERT_LT(workload_->now(), deadline) << format_workload_results(workload_->get_results());
      std::this_thread::sleep_for(20ms);
    }
  }

  CheckReport finish_run() {
    workload_->stop();
    EXPECT_TRUE(workload_->read_back(60s, "south"));
    EXPECT_EQ(workload_->get_results().wrong_answer_count, 0)
        << format_workload_results(workload_->get_results());
    return check_history(workload_->get_history());
  }

  TemporaryDirectory temporary_directory_;
  std::filesystem::path directory_ = temporary_directory_.get_path();
  FakeStore store_;
  LoopThread thread_;
  std::array<std::unique_ptr<HttpServer>, 2> servers_;
  std::unique_ptr<Workload> workload_;
};

TEST_F(WorkloadRunnerTest, RunsEveryClassAgainstACorrectStore) {
  ASSERT_TRUE(workload_->preload());
  workload_->start("healthy");
  thread_.run_task(
      [&] { EXPECT_GE(servers_[0]->get_connection_count() + servers_[1]->get_connection_count(), 40); });
  workload_->set_rate(TrafficClass::kBatch, 10);
  workload_->set_rate(TrafficClass::kReport, 10);
  for (int index = 0; index < kTrafficClassCount; ++index)
    wait_for_count(static_cast<TrafficClass>(index), &ClassResults::succeeded_count, 5);

  // Low rates, because each misbehaving attempt costs a handshake and two file descriptors.
  workload_->stop();
  for (int index = 0; index < kTrafficClassCount; ++index)
    workload_->set_rate(static_cast<TrafficClass>(index), 4);
  workload_->set_misbehaving_fraction(1);
  store_.refuses_batch = true;
  workload_->start("overload");
  wait_for_count(TrafficClass::kBatch, &ClassResults::busy_reply_count, 50);
  wait_for_count(TrafficClass::kCounter, &ClassResults::succeeded_count, 50);
  store_.refuses_batch = false;

  const CheckReport report = finish_run();
  EXPECT_TRUE(report.is_valid()) << format_check_report(report);
  EXPECT_EQ(report.unverified_key_count, 0);
  const ClassResults counters = workload_->get_results().get_total(TrafficClass::kCounter);
  EXPECT_EQ(counters.succeeded_count, counters.scheduled_count);
  EXPECT_EQ(counters.two_sites_count, counters.scheduled_count);
  EXPECT_GE(counters.attempt_count, 2 * counters.scheduled_count);
  EXPECT_EQ(counters.busy_reply_count, 0);
}

TEST_F(WorkloadRunnerTest, ReadBackFindsLostWrites) {
  store_.drops_receipts = true;
  workload_->start("lossy");
  wait_for_count(TrafficClass::kCounter, &ClassResults::succeeded_count, 10);
  EXPECT_TRUE(finish_run().has_anomaly(AnomalyKind::kLostWrite));
}

}  // namespace
}  // namespace twinstore
