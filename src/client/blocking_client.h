#pragma once

#include <functional>
#include <future>
#include <map>
#include <memory>

#include "client/blocking_transaction.h"
#include "client/busy_retry.h"
#include "client/client.h"
#include "client/snapshot.h"
#include "client/transaction.h"

namespace twinstore {

inline constexpr uint32_t kBulkPageRecordCount = 10000;
// The pause after a page of a change feed that is caught up.
inline constexpr Duration kChangePollInterval = 500ms;

// A Client on its own event loop thread, with HTTPS connections. Thread-safe; each method blocks until its
// call ends. See Client for retries and errors. In a forked child, calls fail with kInvalidArgument.
class BlockingClient {
 public:
  // For `release_snapshot`, whose failure only lets the snapshot expire.
  static constexpr Duration kReleaseTimeout = std::chrono::seconds(1);

  // Beyond `max_connections_per_node`, requests to a node wait for a free connection.
  static Result<std::unique_ptr<BlockingClient>> create(
      ClientConfig config, ClientOptions options = {},
      std::optional<size_t> max_connections_per_node = std::nullopt);
  // For the simulator: uses `client`, whose event loop the caller runs.
  explicit BlockingClient(Client& client);
  ~BlockingClient();

  Result<v1::GetResponse> get(const v1::GetRequest& request, CallOptions options = {});
  Result<v1::CommitResponse> commit(const v1::CommitRequest& request, CallOptions options = {});
  Result<v1::CommitResponse> get_transaction(const v1::GetTransactionRequest& request,
                                             CallOptions options = {});
  // Passes each page to `handle_page` in key order, until the last page or the first error. An error
  // from `handle_page` releases the snapshot. It may take up to an hour for one page.
  // `options.timeout` applies to each attempt at a page. After the first page, a busy refusal is retried for
  // as long as the snapshot lasts, because it would discard the pages read so far.
  Result<> scan(v1::ScanRequest request, const std::function<Result<>(const v1::ScanResponse&)>& handle_page,
                CallOptions options = {});
  // Counts and sums the range of `request` on the nodes. `options.timeout` applies as in scan().
  Result<v1::Totals> aggregate(v1::ScanRequest request, CallOptions options = {});
  // Opens one snapshot of `prefixes`, keeps it while `function` runs, and releases it.
  Result<> read_snapshot(const std::vector<std::string>& prefixes,
                         const std::function<Result<>(const Snapshot&)>& function, CallOptions options = {});
  // Reads one page of the largest size, by default through the same node each time. While the cluster is busy
  // it calls `on_busy`, waits and retries, without limit.
  Result<v1::ScanResponse> scan_bulk_page(v1::ScanRequest request, CallOptions options, const Task& on_busy);
  // Keeps the snapshot of the page token in `request` until the result is destroyed, and for an hour at most.
  [[nodiscard]] std::shared_ptr<const void> retain_snapshot(const v1::ScanRequest& request,
                                                            CallOptions options) {
    return start_snapshot_renewal(client_, request, options.priority);
  }
  // Reads one page, and repeats a busy refusal while `should_retry` agrees.
  Result<v1::ScanResponse> scan_page(const v1::ScanRequest& request, CallOptions options,
                                     const BusyHandler& should_retry);
  // A version that is at least that of every transaction acknowledged so far on keys with `prefix`.
  Result<uint64_t> read_current_version(const std::string& prefix, CallOptions options = {});
  // The same for the key range of `request`.
  Result<uint64_t> read_current_version(v1::ScanRequest request, CallOptions options = {});
  Result<v1::ReadChangesResponse> read_changes(const v1::ReadChangesRequest& request,
                                               CallOptions options = {});
  // Passes each page of a change feed to `handle_page`, until that returns false or an error. It pauses
  // while the feed is caught up, or the cluster is busy or unreachable. It fails with kAborted once the
  // position has expired. A reader that waits for a complete_version sets `fails_when_stalled`: the call then
  // fails with kDeadlineExceeded once that has not advanced for `options.timeout`, and at least 10 s, not
  // counting the time spent on a backlog or a busy cluster.
  Result<> follow_changes(v1::ReadChangesRequest request,
                          const std::function<Result<bool>(const v1::ReadChangesResponse&)>& handle_page,
                          CallOptions options = {}, bool fails_when_stalled = false);
  // See TransactionFunction. `function` runs on the calling thread, and its exception counts as an error.
  Result<v1::CommitResponse> run_transaction(const std::function<Result<>(BlockingTransaction&)>& function,
                                             const TransactionName& name = {}, CallOptions options = {});
  // `transaction.build_mutations` runs on the event loop thread, and must not call this client. Its
  // exception is treated as an error that it returns, and is rethrown on the calling thread.
  Result<v1::CommitResponse> run_transaction(Transaction transaction, CallOptions options = {});

  Result<v1::GetRoutesResponse> get_routes(CallOptions options = {});
  // By keyspace. Unlike get_routes(), it omits no keyspace that had a commit before the call.
  Result<std::map<std::string, uint32_t>> get_volume_counts(CallOptions options = {});
  Result<v1::GetStatisticsResponse> get_statistics(CallOptions options = {});
  Result<v1::SearchReadLogResponse> search_read_log(const v1::SearchReadLogRequest& request,
                                                    CallOptions options = {}) {
    return wait_for_call<v1::SearchReadLogResponse>(
        [&](Client& client, auto done) { client.search_read_log(request, options, std::move(done)); });
  }
  Result<> put_outcomes(const v1::PutOutcomesRequest& request, CallOptions options = {});
  template <typename Response>
  Result<Response> call_admin(std::string_view method, const google::protobuf::Message& request,
                              CallOptions options = {}) {
    return wait_for_call<Response>([&](Client& client, Completion<Response> done) {
      client.call_admin<Response>(method, request, options, std::move(done));
    });
  }
  template <typename Response>
  Result<Response> call_backup_service(std::string_view method, const google::protobuf::Message& request,
                                       CallOptions options = {}) {
    return wait_for_call<Response>([&](Client& client, Completion<Response> done) {
      client.call_backup_service<Response>(method, request, options, std::move(done));
    });
  }

  std::string generate_transaction_id();

 private:
  friend class BlockingTransaction;
  struct State;
  explicit BlockingClient(std::unique_ptr<State> state);

  Result<> post(std::function<void(Client&)> task);

  template <typename Response, typename Start>
  Result<Response> wait_for_call(const Start& start) {
    auto promise = std::make_shared<std::promise<Result<Response>>>();
    auto future = promise->get_future();
    const Result<> posted = post([&start, promise](Client& client) {
      start(client, [promise](Result<Response> result) { promise->set_value(std::move(result)); });
    });
    if (!posted) return tl::unexpected(posted.error());
    return future.get();
  }

  // Null if the caller runs the event loop.
  std::unique_ptr<State> state_;
  Client& client_;
  const uint32_t node_affinity_;
};

}  // namespace twinstore
