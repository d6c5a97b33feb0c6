#include "replication/lineage.h"

#include <algorithm>

#include "cluster/cluster_map.h"

namespace twinstore {
namespace {

// Returns -1 for an index before the first row.
int find_row(const wire::Lineage& lineage, LogIndex index) {
  const auto& indexes = lineage.first_indexes();
  return static_cast<int>(std::ranges::upper_bound(indexes, index) - indexes.begin()) - 1;
}

void remove_first_rows(wire::Lineage& lineage, int count) {
  if (count <= 0) return;
  lineage.mutable_nonces()->Resize(lineage.epochs_size(), 0);
  lineage.mutable_nonces()->ExtractSubrange(0, count, nullptr);
  lineage.mutable_epochs()->ExtractSubrange(0, count, nullptr);
  lineage.mutable_first_indexes()->ExtractSubrange(0, count, nullptr);
}

}  // namespace

Epoch get_last_epoch(const wire::Lineage& lineage) {
  return lineage.epochs().empty() ? 0 : *lineage.epochs().rbegin();
}

Epoch get_epoch_at(const wire::Lineage& lineage, LogIndex index) {
  const int row = find_row(lineage, index);
  return row < 0 ? 0 : lineage.epochs(row);
}

uint32_t get_nonce_at(const wire::Lineage& lineage, LogIndex index) {
  const int row = find_row(lineage, index);
  return row < 0 || row >= lineage.nonces_size() ? 0 : lineage.nonces(row);
}

uint32_t get_epoch_nonce(const wire::VolumeConfig& config) {
  return static_cast<uint32_t>(find_member(config, config.owner())->incarnation());
}

std::optional<LogRun> clip_run(const wire::Lineage& lineage, LogRun run) {
  const auto found = std::ranges::lower_bound(lineage.epochs(), run.epoch);
  if (found == lineage.epochs().end() || *found != run.epoch) return std::nullopt;
  const int row = static_cast<int>(found - lineage.epochs().begin());
  run.first = std::max(run.first, lineage.first_indexes(row));
  if (row + 1 < lineage.epochs_size()) run.last = std::min(run.last, lineage.first_indexes(row + 1) - 1);
  return run.first <= run.last ? std::optional(run) : std::nullopt;
}

wire::Lineage extend_lineage(wire::Lineage lineage, LogIndex last_index, Epoch epoch, uint32_t nonce) {
  while (!lineage.epochs().empty() && *lineage.first_indexes().rbegin() > last_index) {
    lineage.mutable_epochs()->RemoveLast();
    lineage.mutable_first_indexes()->RemoveLast();
  }
  lineage.mutable_nonces()->Resize(lineage.epochs_size(), 0);
  lineage.add_nonces(nonce);
  lineage.add_epochs(epoch);
  lineage.add_first_indexes(last_index + 1);
  return lineage;
}

void prune_lineage(wire::Lineage& lineage, LogIndex commit_index) {
  remove_first_rows(lineage, find_row(lineage, commit_index) + 1 - kMinLineageRowCount);
}

wire::Lineage get_lineage_suffix(wire::Lineage lineage, LogIndex index) {
  remove_first_rows(lineage, find_row(lineage, index));
  return lineage;
}

void prepend_ancestors(wire::Lineage& lineage, const wire::Lineage& source, LogIndex min_index) {
  if (lineage.epochs().empty() || lineage.first_indexes(0) <= min_index) return;
  const auto shared = std::ranges::lower_bound(source.epochs(), lineage.epochs(0));
  if (shared == source.epochs().end() || *shared != lineage.epochs(0)) return;
  const int shared_row = static_cast<int>(shared - source.epochs().begin());
  lineage.set_first_indexes(0, std::min(lineage.first_indexes(0), source.first_indexes(shared_row)));
  wire::Lineage result;
  for (int row = std::max(find_row(source, min_index), 0); row < shared_row; ++row) {
    result.add_epochs(source.epochs(row));
    result.add_first_indexes(source.first_indexes(row));
    result.add_nonces(get_nonce_at(source, source.first_indexes(row)));
  }
  result.MergeFrom(lineage);
  lineage = std::move(result);
}

wire::Lineage recover_lineage(wire::Lineage logged, const wire::ReplicaHeader& header) {
  wire::Lineage stored = header.lineage();
  // A header of release 0.3.0 proves only the epoch at its own index.
  if (const wire::Checkpoint& base = header.checkpoint(); get_last_epoch(stored) < base.epoch())
    stored = extend_lineage({}, base.index() - 1, base.epoch());
  if (get_last_epoch(stored) <= get_last_epoch(logged)) return logged;
  prepend_ancestors(stored, logged, 0);
  return stored;
}

}  // namespace twinstore
