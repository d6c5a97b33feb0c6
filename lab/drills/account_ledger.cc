#include "lab/drills/account_ledger.h"

#include <random>

#include "lab/drills/drill.h"

namespace twinstore {
namespace {

constexpr std::string_view kPrefix = "state/drill-ledger/";
constexpr int kAccountCount = 1000;
// Each transfer also adds 1 to one of these records, so a report shows how many transfers it includes.
constexpr int kTallyCount = 50;
constexpr uint32_t kPageRecordCount = 100;
constexpr int kTransferThreadCount = 8;
constexpr Duration kTransferInterval = 5ms;
constexpr Duration kReportInterval = 100ms;
constexpr CallOptions kReportOptions{.priority = WorkClass::kReport, .timeout = 10s};
// Staleness is in whole milliseconds, and is computed before the reply is sent.
constexpr Duration kStalenessTolerance = 2ms;

std::string make_key(std::string_view table, uint64_t index) {
  return fmt::format("{}{}/{:04}", kPrefix, table, index);
}

void add_amount(v1::CommitRequest& request, const std::string& key, int64_t amount,
                bool is_exclusive = false) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(key);
  mutation.mutable_add()->set_delta(amount);
  mutation.mutable_add()->set_return_value(is_exclusive);
}

}  // namespace

AccountLedger::AccountLedger(const ClientConfig& config) {
  clients_.push_back(get_value_or_throw(BlockingClient::create(config)));
  for (const auto& [site, urls] : config.sites) {
    ClientConfig site_config = config;
    site_config.sites = {{site, urls}};
    site_config.home_site = site;
    clients_.push_back(get_value_or_throw(BlockingClient::create(site_config)));
  }
  v1::CommitRequest request;
  request.set_transaction_id(clients_.front()->generate_transaction_id());
  for (int index = 0; index < kAccountCount; ++index) add_amount(request, make_key("account", index), 0);
  get_value_or_throw(clients_.front()->commit(request, {.timeout = 30s}));

  for (int index = 0; index < kTransferThreadCount; ++index)
    threads_.emplace_back(
        [this, index](const std::stop_token& stop_token) { run_transfers(stop_token, index); });
  for (const auto& client : clients_) {
    threads_.emplace_back([this, &client](const std::stop_token& stop_token) {
      for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kReportInterval))
        std::ignore = run_report(*client, [] {});
    });
  }
}

AccountLedger::Results AccountLedger::stop() {
  for (std::jthread& thread : threads_) thread.request_stop();
  threads_.clear();
  results_.transfer_count = acknowledgement_times_.size();
  return results_;
}

void AccountLedger::run_transfers(const std::stop_token& stop_token, uint64_t seed) {
  std::mt19937_64 random(seed);
  for (; !stop_token.stop_requested(); std::this_thread::sleep_for(kTransferInterval)) {
    const uint64_t source = random() % kAccountCount;
    const uint64_t target = (source + 1 + random() % (kAccountCount - 1)) % kAccountCount;
    const auto amount = static_cast<int64_t>(1 + random() % 1'000'000);
    v1::CommitRequest request;
    request.set_transaction_id(clients_.front()->generate_transaction_id());
    add_amount(request, make_key("account", source), -amount, random() % 2 == 0);
    add_amount(request, make_key("account", target), amount, random() % 2 == 0);
    add_amount(request, make_key("tally", random() % kTallyCount), 1);
    if (!clients_.front()->commit(request)) continue;
    const std::lock_guard lock(mutex_);
    acknowledgement_times_.push_back(Clock::now());
  }
}

Result<> AccountLedger::run_report(BlockingClient& client, const std::function<void()>& interrupt) {
  v1::ScanRequest request;
  request.set_prefix(std::string(kPrefix));
  request.set_limit(kPageRecordCount);
  int page_count = 0;
  int account_count = 0;
  int64_t total = 0;
  int64_t transfer_count = 0;
  uint64_t staleness_ms = 0;
  const Clock::time_point start = Clock::now();
  Result<> result = client.scan(
      request,
      [&](const v1::ScanResponse& page) -> Result<> {
        if (++page_count == 1) staleness_ms = page.staleness_ms();
        for (const v1::Record& record : page.records()) {
          const bool is_account = record.key().substr(kPrefix.size()).starts_with("account");
          account_count += is_account ? 1 : 0;
          (is_account ? total : transfer_count) += record.value().integer();
        }
        if (page_count == 2) interrupt();
        return {};
      },
      kReportOptions);

  const std::lock_guard lock(mutex_);
  const auto record_problem = [&](uint64_t& count, const std::string& problem) {
    ++count;
    if (results_.first_problem.empty()) results_.first_problem = problem;
    return make_error(ErrorCode::kUnknown, "{}", problem);
  };
  if (!result) {
    const ErrorCode code = result.error().code;
    if (code != ErrorCode::kResourceExhausted && code != ErrorCode::kUnavailable &&
        code != ErrorCode::kAborted)
      return record_problem(results_.failed_count, result.error().message);
    ++results_.refused_count;
    return result;
  }
  ++results_.report_count;
  results_.max_staleness_ms = std::max(results_.max_staleness_ms, staleness_ms);
  const auto expected_count =
      std::ranges::lower_bound(acknowledgement_times_, start - staleness_ms * 1ms - kStalenessTolerance) -
      acknowledgement_times_.begin();
  if (total == 0 && account_count == kAccountCount && transfer_count >= expected_count) return {};
  results_.first_problem.clear();
  return record_problem(
      results_.wrong_count,
      fmt::format(
          "a report of staleness {} ms has {} of {} accounts, total {}, and {} of at least {} transfers",
          staleness_ms, account_count, kAccountCount, total, transfer_count, expected_count));
}

}  // namespace twinstore
