#include "client/restore_session.h"

#include "client/stored_record_reader.h"
#include "common/token.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

constexpr int kMaxBatchOutcomeCount = 2000;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
constexpr size_t kMaxPendingBatchCount = 8;

}  // namespace

Result<v1::ScanRequest> RestoreSession::begin_restore() {
  v1::ScanRequest scan = make_range_scan(restore_);
  scan.set_partition_count(1);
  const Result<v1::ScanResponse> snapshot = client_.scan_bulk_page(scan, options_, [] {});
  if (!snapshot) return tl::unexpected(snapshot.error());
  scan.clear_partition_count();
  if (!snapshot->partition_tokens().empty()) scan.set_page_token(snapshot->partition_tokens(0));
  restore_.set_id(generate_random_hex(16));
  // A range without volumes has no snapshot.
  restore_.set_begin_version(snapshot->snapshot_version());
  v1::BeginRestoreRequest request;
  *request.mutable_restore() = restore_;
  return change_map("BeginRestore", request).map([&] { return scan; });
}

Result<> RestoreSession::restore_outcomes(const std::string& keyspace, const OutcomeSource& read_outcomes) {
  StoredRecordReader stored(client_, options_, make_outcome_scan(keyspace));
  v1::PutOutcomesRequest batch;
  size_t batch_bytes = 0;
  std::deque<std::future<Result<>>> pending_batches;
  const auto send_batch = [&](size_t remaining_count) -> Result<> {
    if (!batch.outcomes().empty()) {
      batch.set_keyspace(keyspace);
      batch.set_source_cluster_id(restore_.source_cluster_id());
      batch_bytes = 0;
      pending_batches.push_back(std::async(std::launch::async, [this, request = std::exchange(batch, {})] {
        return retry_while_busy([&] { return client_.put_outcomes(request, options_); },
                                [](const Error&) { return true; });
      }));
    }
    for (; pending_batches.size() > remaining_count; pending_batches.pop_front()) {
      if (Result<> sent = pending_batches.front().get(); !sent) return sent;
    }
    return {};
  };
  std::string previous_key;
  const auto add_outcome = [&](v1::Record& outcome) -> Result<> {
    // An outcome from disk format 2 may be in two volumes of a keyspace.
    if (std::exchange(previous_key, outcome.key()) == outcome.key()) return {};
    Result<const v1::Record*> existing = stored.peek_record();
    for (; existing && *existing != nullptr && (*existing)->key() < outcome.key();
         existing = stored.peek_record())
      stored.skip_record();
    if (!existing) return tl::unexpected(existing.error());
    if (*existing != nullptr && (*existing)->key() == outcome.key() &&
        is_same_value((*existing)->value(), outcome.value()))
      return {};
    v1::PutOutcomesRequest::Outcome& entry = *batch.add_outcomes();
    entry.set_transaction_id(outcome.key().substr(1));
    entry.set_value(std::move(*outcome.mutable_value()->mutable_data()));
    batch_bytes += entry.ByteSizeLong();
    if (batch.outcomes_size() < kMaxBatchOutcomeCount && batch_bytes < kMaxBatchBytes) return {};
    return send_batch(kMaxPendingBatchCount);
  };
  return read_outcomes(add_outcome).and_then([&] { return send_batch(0); });
}

Result<> RestoreSession::finish_restore(const ImportCounts& counts) {
  v1::FinishRestoreRequest request;
  request.set_id(restore_.id());
  request.set_end_version(counts.max_version);
  request.set_changed_record_count(counts.written_count);
  return change_map("FinishRestore", request);
}

Result<> RestoreSession::change_map(std::string_view method, const google::protobuf::Message& request) {
  const auto change = client_.call_admin<v1::ChangeResponse>(method, request, options_);
  if (!change) return tl::unexpected(change.error());
  v1::GetStatusRequest query;
  query.set_omit_volumes(true);
  for (const auto deadline = std::chrono::steady_clock::now() + options_.timeout;;) {
    const auto status = client_.call_admin<v1::GetStatusResponse>("GetStatus", query, options_);
    if (!status) return tl::unexpected(status.error());
    const auto is_lagging = [&](const v1::NodeStatus& node) {
      return node.state() == v1::COMPONENT_STATE_UP && node.map_revision() < change->map_revision();
    };
    if (status->map_revision() >= change->map_revision() && std::ranges::none_of(status->nodes(), is_lagging))
      return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "map revision {} has not reached every node",
                        change->map_revision());
    }
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace twinstore
