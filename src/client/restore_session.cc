#include "client/restore_session.h"

#include <set>

#include "client/stored_record_reader.h"
#include "client/transfer_window.h"
#include "common/key_range.h"
#include "common/keys.h"
#include "common/outcome_merger.h"
#include "common/page_token.h"
#include "common/text.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {
namespace {

constexpr int kMaxBatchOutcomeCount = 2000;
constexpr size_t kMaxBatchBytes = size_t{512} << 10;
constexpr size_t kMaxPendingBatchCount = 8;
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

// The start of an outcome's key that all slots of its transaction id share. They are adjacent in key order.
std::string_view get_chain_key(const v1::Record& outcome) {
  return std::string_view(outcome.key()).substr(0, outcome.key().find('\0', 1));
}

Result<> parse_outcome(const v1::Record& record, OutcomeMerger::Outcomes& outcomes) {
  const auto [entry, is_new] = outcomes.try_emplace(record.key().substr(1));
  // An outcome from disk format 2 may be in two volumes of a keyspace.
  if (!is_new || entry->second.ParseFromString(record.value().data())) return {};
  return make_error(ErrorCode::kInvalidArgument, "the value for transactionId {} is not a stored outcome",
                    quote_text(entry->first));
}

}  // namespace

Result<ClusterIdentity> identify_clusters(BlockingClient& client, CallOptions options, v1::Restore& restore) {
  const auto routes = client.get_routes(options);
  if (!routes) return tl::unexpected(routes.error());
  const auto list =
      client.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options);
  if (!list) return tl::unexpected(list.error());
  ClusterIdentity cluster{routes->cluster_id(), list->creation_micros()};
  // A backup of release 0.2.0 has only the cluster's id. One from before this cluster's creation is
  // another's.
  if (restore.source_cluster_id() == cluster.id && restore.source_creation_micros() == 0 &&
      restore.source_version() >= cluster.creation_micros)
    restore.set_source_creation_micros(cluster.creation_micros);
  return cluster;
}

Result<> RestoreSession::begin_restore() {
  const Result<ClusterIdentity> cluster = identify_clusters(client_, options_, restore_);
  if (!cluster) return tl::unexpected(cluster.error());
  cluster_ = *cluster;
  source_ = get_source_cluster(restore_, cluster_);
  const Result<v1::ScanResponse> snapshot = probe_snapshot(make_range_scan(restore_));
  if (!snapshot) return tl::unexpected(snapshot.error());
  if (!snapshot->partition_tokens().empty()) {
    // Partitions stay on the owners only if a volume refuses writes. An unfinished restore would fail
    // resends.
    if (const auto position = parse_page_token(snapshot->partition_tokens(0));
        position && position->owner_instance() != 0) {
      return make_error(ErrorCode::kUnavailable,
                        "a volume of the key range has one failure domain left, and a write needs two");
    }
  }
  restore_.set_id(generate_restore_id());
  // A range without volumes has no snapshot.
  restore_.set_begin_version(snapshot->snapshot_version());
  restore_.set_lacks_outcomes(imports_outcomes(restore_, cluster_));
  return announce_restore();
}

Result<v1::ScanResponse> RestoreSession::probe_snapshot(v1::ScanRequest scan) {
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

Result<> RestoreSession::update_compared_version() {
  v1::ScanRequest scan = make_range_scan(restore_);
  // A prefix with a key tag selects one volume, whereas outcomes are in every volume of its keyspace.
  if (const std::string_view keyspace = get_keyspace_name(restore_.prefix()); !keyspace.empty())
    scan.set_prefix(std::string(keyspace) + '/');
  return probe_snapshot(std::move(scan)).map([&](const v1::ScanResponse& snapshot) {
    compared_version_ = snapshot.snapshot_version();
  });
}

Result<> RestoreSession::announce_restore() {
  v1::BeginRestoreRequest request;
  *request.mutable_restore() = restore_;
  return change_map("BeginRestore", request);
}

Result<> RestoreSession::restore_outcomes(const std::string& keyspace, const OutcomeSource& read_outcomes,
                                          bool has_outcomes) {
  while (true) {
    const auto list =
        client_.call_admin<v1::ListRestoresResponse>("ListRestores", v1::ListRestoresRequest(), options_);
    if (!list) return tl::unexpected(list.error());
    const OutcomeMerger merger(RestoreHistory(list->restores(), cluster_), restore_, keyspace);
    StoredRecordReader stored(client_, options_, make_outcome_scan(keyspace));
    // Once the keyspace's owners have opened this snapshot, no former owner, whose map may lack the restore,
    // has a lease to serve outcomes.
    if (const Result<const v1::Record*> first = stored.peek_record(); !first)
      return tl::unexpected(first.error());
    if (!has_outcomes || source_.id.empty()) return {};
    bool is_stale = false;
    Result<> merged = merge_outcomes(merger, stored, read_outcomes, is_stale);
    if (!is_stale) return merged;
    // The list may also be ahead of the map of the node that refused it.
    std::this_thread::sleep_for(kMapPollInterval);
  }
}

Result<> RestoreSession::merge_outcomes(const OutcomeMerger& merger, StoredRecordReader& stored,
                                        const OutcomeSource& read_outcomes, bool& is_stale) {
  v1::PutOutcomesRequest batch = merger.get_empty_batch();
  size_t batch_bytes = 0;
  TransferWindow window(options_.timeout);
  std::deque<std::future<Result<>>> pending_batches;
  const auto send_batch = [&](size_t remaining_count) -> Result<> {
    if (!batch.outcomes().empty()) {
      batch_bytes = 0;
      pending_batches.push_back(std::async(
          std::launch::async, [this, &window, request = std::exchange(batch, merger.get_empty_batch())] {
            const auto put_outcomes = [&] { return client_.put_outcomes(request, options_); };
            return retry_while_busy([&] { return window.run_call(request.ByteSizeLong(), put_outcomes); },
                                    [](const Error&) { return true; });
          }));
    }
    for (; pending_batches.size() > remaining_count; pending_batches.pop_front()) {
      if (Result<> sent = pending_batches.front().get(); !sent) {
        is_stale = sent.error().code == ErrorCode::kAborted;
        return sent;
      }
    }
    return {};
  };
  // Both sides pass their outcomes to add_outcome() in one order of chain keys.
  std::string chain_key;
  OutcomeMerger::Outcomes stored_chain;
  OutcomeMerger::Outcomes restored_chain;
  const auto merge_chains = [&]() -> Result<> {
    for (auto& entry :
         merger.merge_outcomes(std::exchange(stored_chain, {}), std::exchange(restored_chain, {}))) {
      batch_bytes += entry.ByteSizeLong();
      *batch.add_outcomes() = std::move(entry);
      if (batch.outcomes_size() < kMaxBatchOutcomeCount && batch_bytes < kMaxBatchBytes) continue;
      if (Result<> sent = send_batch(kMaxPendingBatchCount); !sent) return sent;
    }
    return {};
  };
  const auto add_outcome = [&](const v1::Record& outcome, OutcomeMerger::Outcomes& chain) -> Result<> {
    if (get_chain_key(outcome) != chain_key) {
      if (Result<> merged = merge_chains(); !merged) return merged;
      chain_key = get_chain_key(outcome);
    }
    return parse_outcome(outcome, chain);
  };
  // Adds the cluster's outcomes up to the end of the chain of `limit`, or all if it is null.
  const auto add_stored_outcomes = [&](const v1::Record* limit) -> Result<> {
    for (;; stored.skip_record()) {
      const Result<const v1::Record*> next = stored.peek_record();
      if (!next) return tl::unexpected(next.error());
      if (*next == nullptr || (limit != nullptr && get_chain_key(**next) > get_chain_key(*limit))) return {};
      if (Result<> added = add_outcome(**next, stored_chain); !added) return added;
    }
  };
  const auto add_restored_outcome = [&](const v1::Record& outcome) {
    return add_stored_outcomes(&outcome).and_then([&] { return add_outcome(outcome, restored_chain); });
  };
  return read_outcomes(add_restored_outcome)
      .and_then([&] { return add_stored_outcomes(nullptr); })
      .and_then(merge_chains)
      .and_then([&] { return send_batch(0); });
}

Result<> RestoreSession::begin_records(const std::function<Result<>()>& restore_all_outcomes) {
  if (Result<> updated = update_compared_version(); !updated) return updated;
  if (!restore_.lacks_outcomes()) return {};
  restore_.clear_lacks_outcomes();
  restore_.set_outcomes_version(compared_version_);
  return announce_restore().and_then(restore_all_outcomes).and_then([&] {
    return update_compared_version();
  });
}

void RestoreSession::record_difference(std::string_view key, bool is_kept) {
  v1::KeyHashes& keys = is_kept ? kept_keys_ : written_keys_;
  if (keys.hashes_size() <= kMaxKeyHashCount) keys.add_hashes(hash_restored_key(key));
}

Result<> RestoreSession::finish_restore(const ImportCounts& counts) {
  v1::FinishRestoreRequest request;
  request.set_id(restore_.id());
  request.set_end_version(std::max(counts.max_version, compared_version_));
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
    std::this_thread::sleep_for(kMapPollInterval);
  }
}

}  // namespace twinstore
