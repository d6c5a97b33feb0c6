#include "backup/restore_session.h"

#include <set>

#include "backup/restore_source.h"
#include "backup/stored_record_reader.h"
#include "common/key_range.h"
#include "common/page_token.h"
#include "import/transfer_window.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

// A batch is one commit that may touch a volume for each outcome. These limits keep its cost below admission
// control's kLargeCost, from which slow commits run one at a time in the whole cluster.
constexpr int kMaxBatchOutcomeCount = 200;
constexpr size_t kMaxBatchBytes = size_t{64} << 10;
constexpr size_t kMaxPendingBatchCount = 64;
constexpr Duration kMapPollInterval = 50ms;

// Whether a node that is up, or that owns a volume of a keyspace in `range`, may lack map `revision`.
bool has_lagging_node(const v1::GetStatusResponse& status, const KeyRange& range, uint64_t revision) {
  std::set<std::string_view> owner_disks;
  for (const v1::VolumeStatus& volume : status.volumes()) {
    if (range.overlaps_keyspace(volume.keyspace())) owner_disks.insert(volume.owner_disk());
  }
  std::set<std::string_view> owner_nodes;
  for (const v1::DiskStatus& disk : status.disks()) {
    if (owner_disks.contains(disk.name())) owner_nodes.insert(disk.node());
  }
  return std::ranges::any_of(status.nodes(), [&](const v1::NodeStatus& node) {
    return (node.state() == v1::COMPONENT_STATE_UP || owner_nodes.contains(node.name())) &&
           node.map_revision() < revision;
  });
}

// Returns the next cell, unless that is after `limit`. An outcome from disk format 2 may be in two volumes of
// a keyspace, and the later one counts.
Result<std::optional<v1::Record>> read_cell(StoredRecordReader& reader, const v1::Record* limit) {
  for (std::optional<v1::Record> cell;; reader.skip_record()) {
    const Result<const v1::Record*> next = reader.peek_record();
    if (!next) return tl::unexpected(next.error());
    const v1::Record* last = cell ? &*cell : limit;
    if (*next == nullptr || (last != nullptr && (*next)->key() > last->key())) return cell;
    if (!cell || (*next)->version() > cell->version()) cell = **next;
  }
}

// Sends outcomes in batches, several at a time.
class OutcomeSender {
 public:
  // `empty_batch` has all fields but the outcomes.
  OutcomeSender(BlockingClient& client, CallOptions options, const v1::PutOutcomesRequest& empty_batch)
      : client_(client), options_(options), empty_batch_(empty_batch), batch_(empty_batch) {}

  Result<> add_outcome(v1::PutOutcomesRequest::Outcome outcome) {
    batch_bytes_ += outcome.ByteSizeLong();
    *batch_.add_outcomes() = std::move(outcome);
    if (batch_.outcomes_size() < kMaxBatchOutcomeCount && batch_bytes_ < kMaxBatchBytes) return {};
    return send_batch(kMaxPendingBatchCount);
  }

  // Returns once at most `remaining_count` batches are unanswered.
  Result<> send_batch(size_t remaining_count) {
    if (!batch_.outcomes().empty()) {
      batch_bytes_ = 0;
      pending_batches_.push_back(
          std::async(std::launch::async, [this, request = std::exchange(batch_, empty_batch_)] {
            const auto put_outcomes = [&] { return client_.put_outcomes(request, options_); };
            return retry_while_busy([&] { return window_.run_call(request.ByteSizeLong(), put_outcomes); },
                                    [](const Error&) { return true; });
          }));
    }
    for (; pending_batches_.size() > remaining_count; pending_batches_.pop_front()) {
      if (Result<> sent = pending_batches_.front().get(); !sent) return sent;
    }
    return {};
  }

 private:
  BlockingClient& client_;
  const CallOptions options_;
  const v1::PutOutcomesRequest empty_batch_;
  v1::PutOutcomesRequest batch_;
  size_t batch_bytes_ = 0;
  TransferWindow window_{options_.timeout};
  // Last, because destroying them waits for the batches.
  std::deque<std::future<Result<>>> pending_batches_;
};

}  // namespace

Result<v1::ListRestoresResponse> fetch_restores(BlockingClient& client, CallOptions options) {
  return client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options);
}

Result<ClusterIdentity> identify_clusters(BlockingClient& client, CallOptions options, v1::Restore& restore) {
  const auto routes = client.get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  const auto list = fetch_restores(client, options);
  if (!list) return tl::unexpected(list.error());
  ClusterIdentity cluster{routes->cluster_id(), list->creation_micros()};
  // A backup of release 0.2.0 has only the cluster's id. One from before this cluster's creation is
  // another's.
  if (restore.source_cluster_id() == cluster.id && restore.source_creation_micros() == 0 &&
      restore.source_version() >= cluster.creation_micros)
    restore.set_source_creation_micros(cluster.creation_micros);
  return cluster;
}

Result<std::vector<RestoreSession>> RestoreSession::begin_sessions(BlockingClient& client,
                                                                   CallOptions options, v1::Restore restore,
                                                                   bool has_outcomes,
                                                                   const std::vector<v1::Restore>& ranges) {
  const Result<ClusterIdentity> cluster = identify_clusters(client, options, restore);
  if (!cluster) return tl::unexpected(cluster.error());
  RestoreSession whole(client, options, restore);
  const Result<v1::ScanResponse> snapshot = whole.probe_snapshot();
  if (!snapshot) return tl::unexpected(snapshot.error());
  if (!snapshot->partition_tokens().empty()) {
    // Partitions stay on the owners only if a volume refuses writes. An unfinished restore would block its
    // range.
    if (const auto position = parse_page_token(snapshot->partition_tokens(0));
        position && position->owner_instance() != 0) {
      return make_error(ErrorCode::kUnavailable,
                        "a volume of the key range has one failure domain left, and a write needs two");
    }
  }
  // A range without volumes has no snapshot.
  restore.set_begin_version(snapshot->snapshot_version());
  restore.set_updates_outcomes(true);
  std::vector<RestoreSession> sessions;
  sessions.reserve(ranges.size());
  for (const v1::Restore& range : ranges)
    sessions.push_back({client, options, replace_range(restore, range)});
  for (RestoreSession& session : sessions) session.restore_.set_id(generate_restore_id());
  // The second snapshot waits for the writes that their owners admitted before they knew of the restore.
  return whole.announce_restores(sessions)
      .and_then([&] { return whole.probe_snapshot(); })
      .and_then([&](const v1::ScanResponse&) { return fetch_restores(client, options); })
      .map([&](const v1::ListRestoresResponse& list) {
        for (RestoreSession& session : sessions) {
          session.restorer_ =
              std::make_unique<OutcomeRestorer>(session.restore_, *cluster, list.restores(), has_outcomes);
        }
        return std::move(sessions);
      });
}

Result<v1::ScanResponse> RestoreSession::probe_snapshot() {
  v1::ScanRequest scan = make_range_scan(restore_);
  scan.set_partition_count(1);
  Result<v1::ScanResponse> snapshot = client_.scan_bulk_page(scan, options_, [] {});
  if (snapshot && !snapshot->partition_tokens().empty()) {
    scan.clear_partition_count();
    scan.set_page_token(snapshot->partition_tokens(0));
    scan.set_release_snapshot(true);
    // If this fails, the snapshot expires.
    std::ignore = client_.scan_bulk_page(scan, {options_.priority, BlockingClient::kReleaseTimeout}, [] {});
  }
  return snapshot;
}

Result<> RestoreSession::restore_outcomes(RestorePhase phase, const std::string& keyspace,
                                          const OutcomeSource& read_outcomes) {
  v1::PutOutcomesRequest empty_batch;
  empty_batch.set_keyspace(keyspace);
  empty_batch.set_restore_id(restore_.id());
  OutcomeSender sender(client_, options_, empty_batch);
  StoredRecordReader reader(client_, options_, make_outcome_scan(keyspace));
  std::string last_restored_key;
  const auto add_cell = [&](const v1::Record* stored, const v1::Record* restored) {
    return restorer_->plan_cell(phase, stored, restored).and_then([&](auto outcome) {
      return outcome ? sender.add_outcome(std::move(*outcome)) : Result<>();
    });
  };
  // Adds the cluster's cells before `restored`, and then that one. Null stands for the end.
  const auto add_cells_through = [&](const v1::Record* restored) -> Result<> {
    // See read_cell().
    if (restored != nullptr && std::exchange(last_restored_key, restored->key()) == restored->key())
      return {};
    while (true) {
      const Result<std::optional<v1::Record>> stored = read_cell(reader, restored);
      if (!stored) return tl::unexpected(stored.error());
      if (!*stored) return restored == nullptr ? Result<>() : add_cell(nullptr, restored);
      if (restored != nullptr && (*stored)->key() == restored->key()) return add_cell(&**stored, restored);
      if (Result<> added = add_cell(&**stored, nullptr); !added) return added;
    }
  };
  return read_outcomes([&](const v1::Record& restored) { return add_cells_through(&restored); })
      .and_then([&] { return add_cells_through(nullptr); })
      .and_then([&] { return sender.send_batch(0); });
}

Result<> RestoreSession::finish_records(const ImportCounts& counts) {
  return probe_snapshot().and_then([&](const v1::ScanResponse& snapshot) {
    restore_.set_records_version(std::max(counts.max_version, snapshot.snapshot_version()));
    return announce_restores({this, 1});
  });
}

Result<> RestoreSession::finish_restore(const ImportCounts& counts) {
  v1::FinishRestoreRequest request;
  request.set_id(restore_.id());
  request.set_end_version(restore_.records_version());
  request.set_changed_record_count(counts.written_count);
  return change_map("FinishRestore", request);
}

Result<> RestoreSession::announce_restores(std::span<const RestoreSession> sessions) {
  v1::BeginRestoreRequest request;
  for (const RestoreSession& session : sessions) {
    v1::Restore& restore =
        request.has_restore() ? *request.add_further_restores() : *request.mutable_restore();
    (restore = session.restore_).clear_source_restores();
  }
  return change_map("BeginRestore", request);
}

Result<> RestoreSession::change_map(std::string_view method, const google::protobuf::Message& request) {
  const auto change = client_.call_admin<v1::ChangeResponse>(method, request, options_);
  if (!change) return tl::unexpected(change.error());
  const v1::GetStatusRequest query;
  for (const auto deadline = std::chrono::steady_clock::now() + options_.timeout;;) {
    const auto status = client_.call_admin<v1::GetStatusResponse>("GetStatus", query, options_);
    if (!status) return tl::unexpected(status.error());
    if (status->map_revision() >= change->map_revision() &&
        !has_lagging_node(*status, KeyRange::from_bounds(restore_), change->map_revision()))
      return {};
    if (std::chrono::steady_clock::now() > deadline) {
      return make_error(ErrorCode::kDeadlineExceeded, "map revision {} has not reached every node",
                        change->map_revision());
    }
    std::this_thread::sleep_for(kMapPollInterval);
  }
}

}  // namespace twinstore
