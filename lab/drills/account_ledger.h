#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "client/blocking_client.h"

namespace twinstore {

// Accounts in many volumes, with threads that move money between them and threads that run reports on them.
// A report is right if the balances total 0, and if it includes every transfer that was acknowledged before
// the time that its staleness names.
class AccountLedger {
 public:
  struct Results {
    uint64_t transfer_count = 0;
    uint64_t report_count = 0;
    // Reports that ended with busy, unavailable or aborted; and with any other error.
    uint64_t refused_count = 0;
    uint64_t failed_count = 0;
    uint64_t wrong_count = 0;
    // Of a first page.
    uint64_t max_staleness_ms = 0;
    std::string first_problem;
  };

  // Creates the accounts and starts the threads. One report thread uses only the nodes of each site.
  // Throws DrillError.
  explicit AccountLedger(const ClientConfig& config);

  // Runs one report, and calls `interrupt` after its second page. Fails unless it completed and was right.
  Result<> run_report(const std::function<void()>& interrupt) {
    return run_report(*clients_.front(), interrupt);
  }
  // Stops the threads.
  Results stop();

 private:
  using Clock = std::chrono::steady_clock;

  void run_transfers(const std::stop_token& stop_token, uint64_t seed);
  Result<> run_report(BlockingClient& client, const std::function<void()>& interrupt);

  // For all nodes, and then for each site's.
  std::vector<std::unique_ptr<BlockingClient>> clients_;
  std::mutex mutex_;
  Results results_;
  // Of each transfer, ascending.
  std::vector<Clock::time_point> acknowledgement_times_;
  std::vector<std::jthread> threads_;
};

}  // namespace twinstore
