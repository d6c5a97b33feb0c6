// Shared snapshots and aggregates of BlockingClient.

#include "client/snapshot.h"

#include "client/blocking_client.h"

namespace twinstore {
namespace {

// The server keeps a snapshot for this long after a request.
constexpr Duration kMaxPagePause = 60s;
// Two renewals in a row may fail.
constexpr Duration kRenewalInterval = kMaxPagePause / 4;
// A snapshot keeps overwritten records on the disks, so a stopped caller must not hold it for days.
constexpr int kMaxRenewalCount = 1h / kRenewalInterval;

struct Renewal {
  v1::ScanRequest request;
  CallOptions options;
};

void schedule_renewal(Client& client, const std::weak_ptr<const Renewal>& weak_renewal, int remaining_count) {
  if (remaining_count == 0) return;
  client.get_runtime().schedule(kRenewalInterval, [&client, weak_renewal, remaining_count] {
    const std::shared_ptr<const Renewal> renewal = weak_renewal.lock();
    if (!renewal) return;
    client.scan(renewal->request, renewal->options, [](const auto&) {});
    schedule_renewal(client, weak_renewal, remaining_count - 1);
  });
}

}  // namespace

std::shared_ptr<const void> start_snapshot_renewal(Client& client, v1::ScanRequest request,
                                                   std::optional<WorkClass> priority) {
  if (request.page_token().empty()) return nullptr;
  request.set_renew_snapshot(true);
  const auto renewal = std::make_shared<const Renewal>(std::move(request), CallOptions{.priority = priority});
  client.get_runtime().post([&client, weak_renewal = std::weak_ptr(renewal)] {
    if (!weak_renewal.expired()) schedule_renewal(client, weak_renewal, kMaxRenewalCount);
  });
  return renewal;
}

Result<v1::Totals> BlockingClient::aggregate(v1::ScanRequest request, CallOptions options) {
  request.set_aggregate(true);
  std::optional<v1::Totals> totals;
  const auto store_totals = [&](const v1::ScanResponse& page) -> Result<> {
    if (page.has_totals()) totals = page.totals();
    if (totals || (page.records().empty() && !page.next_page_token().empty())) return {};
    return make_error(ErrorCode::kUnimplemented, "the node does not support aggregate; upgrade the cluster");
  };
  return scan(std::move(request), store_totals, options).map([&] { return totals.value(); });
}

Result<> BlockingClient::read_snapshot(const std::vector<std::string>& prefixes,
                                       const std::function<Result<>(const Snapshot&)>& function,
                                       CallOptions options) {
  if (prefixes.empty()) return make_error(ErrorCode::kInvalidArgument, "prefixes is empty");
  const auto never_retry = [](const Error&) { return false; };
  v1::ScanRequest request;
  request.mutable_snapshot_prefixes()->Assign(prefixes.begin(), prefixes.end());
  const Result<v1::ScanResponse> opened = scan_page(request, options, never_retry);
  if (!opened) return tl::unexpected(opened.error());
  if (opened->snapshot_token().empty())
    return make_error(ErrorCode::kUnimplemented, "the node does not support snapshots; upgrade the cluster");
  request.Clear();
  request.set_page_token(opened->snapshot_token());
  auto renewal = start_snapshot_renewal(client_, request, options.priority);
  const Result<> result = function({opened->snapshot_token(), opened->snapshot_version()});
  renewal.reset();
  // If this fails, the snapshot expires by itself.
  request.set_release_snapshot(true);
  std::ignore = scan_page(request, {options.priority, kReleaseTimeout}, never_retry);
  return result;
}

}  // namespace twinstore
