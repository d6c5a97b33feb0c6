#include "backup/restore_session.h"

#include <set>

#include "backup/restore_source.h"
#include "backup/stored_record_reader.h"
#include "common/key_range.h"
#include "common/page_token.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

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
        const auto outcome_task = std::make_shared<wire::OutcomeTask>();
        outcome_task->set_cluster_id(cluster->id);
        *outcome_task->mutable_listing() = list;
        outcome_task->mutable_listing()->clear_keyspaces();
        for (RestoreSession& session : sessions) {
          session.outcome_task_ = outcome_task;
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

wire::RestoreTask RestoreSession::make_outcome_task(RestorePhase phase) const {
  wire::RestoreTask task;
  *task.mutable_restore() = restore_;
  *task.mutable_outcomes() = *outcome_task_;
  task.mutable_outcomes()->set_precedes_records(phase == RestorePhase::kMark);
  return task;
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
