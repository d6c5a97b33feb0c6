#include "client/restore_session.h"

#include <set>

#include "client/stored_record_reader.h"
#include "common/key_range.h"
#include "common/page_token.h"
#include "common/token.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

constexpr int kMaxBatchOutcomeCount = 2000;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
constexpr size_t kMaxPendingBatchCount = 8;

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

Result<> RestoreSession::identify_clusters() {
  const auto routes = client_.get_routes(options_);
  if (!routes) return tl::unexpected(routes.error());
  const auto list =
      client_.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options_);
  if (!list) return tl::unexpected(list.error());
  cluster_ = {routes->cluster_id(), list->creation_micros()};
  // A backup of release 0.2.0 has only the cluster's id. One from before this cluster's creation is
  // another's.
  if (restore_.source_cluster_id() == cluster_.id && restore_.source_creation_micros() == 0 &&
      restore_.source_version() >= cluster_.creation_micros)
    restore_.set_source_creation_micros(cluster_.creation_micros);
  source_ = get_source_cluster(restore_, cluster_);
  return {};
}

Result<> RestoreSession::begin_restore() {
  if (Result<> identified = identify_clusters(); !identified) return identified;
  v1::ScanRequest scan = make_range_scan(restore_);
  scan.set_partition_count(1);
  const Result<v1::ScanResponse> snapshot = client_.scan_bulk_page(scan, options_, [] {});
  if (!snapshot) return tl::unexpected(snapshot.error());
  if (!snapshot->partition_tokens().empty()) {
    scan.clear_partition_count();
    scan.set_page_token(snapshot->partition_tokens(0));
    scan.set_release_snapshot(true);
    // If this fails, the snapshot expires.
    std::ignore = client_.scan_bulk_page(scan, options_, [] {});
    // Partitions stay on the owners only if a volume refuses writes. An unfinished restore would fail
    // resends.
    if (const auto position = parse_page_token(scan.page_token());
        position && position->owner_instance() != 0) {
      return make_error(ErrorCode::kUnavailable,
                        "a volume of the key range has one failure domain left, and a write needs two");
    }
  }
  restore_.set_id(generate_random_hex(16));
  // A range without volumes has no snapshot.
  restore_.set_begin_version(snapshot->snapshot_version());
  restore_.set_lacks_outcomes(source_ != cluster_ && !source_.id.empty());
  return announce_restore();
}

Result<> RestoreSession::announce_restore() {
  v1::BeginRestoreRequest request;
  *request.mutable_restore() = restore_;
  return change_map("BeginRestore", request);
}

bool RestoreSession::has_outcome(const v1::Record& stored, const v1::Record& restored) const {
  wire::StoredOutcome stored_outcome;
  wire::StoredOutcome restored_outcome;
  if (stored.key() != restored.key() || !stored_outcome.ParseFromString(stored.value().data()) ||
      !restored_outcome.ParseFromString(restored.value().data()))
    return false;
  convert_outcome(restored_outcome, source_, cluster_);
  return is_same_execution(stored_outcome, restored_outcome);
}

Result<> RestoreSession::restore_outcomes(const std::string& keyspace, const OutcomeSource& read_outcomes) {
  StoredRecordReader stored(client_, options_, make_outcome_scan(keyspace));
  // Once the keyspace's owners have opened this snapshot, no former owner, whose map may lack the restore,
  // has a lease to serve outcomes.
  if (const Result<const v1::Record*> first = stored.peek_record(); !first)
    return tl::unexpected(first.error());
  v1::PutOutcomesRequest batch;
  size_t batch_bytes = 0;
  std::deque<std::future<Result<>>> pending_batches;
  const auto send_batch = [&](size_t remaining_count) -> Result<> {
    if (!batch.outcomes().empty()) {
      batch.set_keyspace(keyspace);
      batch.set_source_cluster_id(source_.id);
      batch.set_source_creation_micros(source_.creation_micros);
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
    if (*existing != nullptr && has_outcome(**existing, outcome)) return {};
    v1::PutOutcomesRequest::Outcome& entry = *batch.add_outcomes();
    entry.set_transaction_id(outcome.key().substr(1));
    entry.set_value(std::move(*outcome.mutable_value()->mutable_data()));
    record_absence(restore_, cluster_, *entry.mutable_value());
    batch_bytes += entry.ByteSizeLong();
    if (batch.outcomes_size() < kMaxBatchOutcomeCount && batch_bytes < kMaxBatchBytes) return {};
    return send_batch(kMaxPendingBatchCount);
  };
  return read_outcomes(add_outcome).and_then([&] { return send_batch(0); });
}

Result<> RestoreSession::begin_records() {
  if (!restore_.lacks_outcomes()) return {};
  restore_.clear_lacks_outcomes();
  return announce_restore();
}

void RestoreSession::record_difference(std::string_view key, bool is_kept) {
  v1::KeyHashes& keys = is_kept ? kept_keys_ : written_keys_;
  if (keys.hashes_size() <= kMaxKeyHashCount) keys.add_hashes(hash_restored_key(key));
}

Result<> RestoreSession::finish_restore(const ImportCounts& counts) {
  v1::FinishRestoreRequest request;
  request.set_id(restore_.id());
  request.set_end_version(counts.max_version);
  request.set_changed_record_count(counts.written_count);
  // A conflict is a key that was noted as written, but that another client created first.
  if (restore_.keeps_existing() && counts.conflict_count == 0) {
    if (written_keys_.hashes_size() <= kMaxKeyHashCount) *request.mutable_written_keys() = written_keys_;
    if (kept_keys_.hashes_size() <= kMaxKeyHashCount) *request.mutable_kept_keys() = kept_keys_;
  }
  return change_map("FinishRestore", request);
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
    std::this_thread::sleep_for(50ms);
  }
}

}  // namespace twinstore
