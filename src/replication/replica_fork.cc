#include "replication/replica_fork.h"

#include "common/check.h"
#include "common/stored_message.h"

namespace twinstore {
namespace {

constexpr size_t kReadBytes = size_t{4} << 20;
// Leaves room for the generations of later snapshots.
constexpr uint32_t kGenerationLimit = 1U << 30;

// The latest epoch of which `store` has any trace in `volume`. Damage may take a lineage and leave its
// entries.
Epoch get_newest_epoch(const DiskStore& store, VolumeId volume, const wire::Lineage& lineage) {
  const std::vector<LogRun> runs = store.get_runs(volume);
  return std::max(get_last_epoch(lineage), runs.empty() ? 0 : runs.back().epoch);
}

bool contains_last_row(const wire::Lineage& lineage, const wire::Lineage& other) {
  const LogIndex index = *other.first_indexes().rbegin();
  return get_epoch_at(lineage, index) == get_last_epoch(other) &&
         get_nonce_at(lineage, index) == get_nonce_at(other, index);
}

}  // namespace

bool needs_fork(const Replica& parent, const wire::VolumeOrigin& origin, const StoredVolume& child) {
  const DiskStore& store = parent.get_disk().store;
  const wire::Lineage& lineage = parent.get_lineage();
  const auto child_header = parse_stored<wire::ReplicaHeader>(child.header);
  const wire::Lineage child_lineage =
      recover_lineage(parse_stored<wire::Lineage>(child.metadata), child_header);
  const Epoch newest_epoch = std::max(get_newest_epoch(store, parent.get_volume(), lineage),
                                      get_newest_epoch(store, child.id, child_lineage));
  if (lineage.epochs().empty() || newest_epoch >= origin.epoch()) return false;
  const bool has_lost_cells = parent.get_applied().index == 0 && child_header.checkpoint().index() != 0;
  // Every member had finished its migration at the split, so such a disk was none, or was rolled back.
  return !contains_last_row(child_lineage, lineage) && !has_lost_cells && !store.get_health().is_migrating;
}

// The generation is random, because the store may still be deleting the files of an interrupted fork.
ReplicaFork::ReplicaFork(Runtime& runtime, Replica& parent, VolumeId child,
                         std::function<void(StoredVolume)> done)
    : parent_(parent),
      store_(parent.get_disk().store),
      child_{child, static_cast<uint32_t>(runtime.generate_random() % kGenerationLimit)},
      done_(std::move(done)) {
  TWINSTORE_PROBE("split.fork_replica");
  store_.remove_volume(child);
  // The store lists an entry only once it is synced.
  store_.append(parent_.get_volume(), {}, lifetime_.bind([this] { copy_entries(1); }));
}

void ReplicaFork::copy_entries(LogIndex first_index) {
  // The parent may be replaying its log, and the store may trim what it has applied.
  if (parent_.is_base_usable()) first_index = std::max(first_index, parent_.get_applied().index + 1);
  for (const LogRun& stored : store_.get_runs(parent_.get_volume())) {
    const std::optional<LogRun> run =
        clip_run(parent_.get_lineage(), {stored.epoch, std::max(stored.first, first_index), stored.last});
    if (!run) continue;
    TWINSTORE_PROBE("split.copy_unapplied_entries");
    auto append_entries = [this, first_index](std::vector<LogEntry> entries) {
      const LogIndex next_index = entries.empty() ? first_index : entries.back().index + 1;
      store_.append(child_.volume, std::move(entries), [] {});
      // Without entries, the append does not wait for others to share its sync.
      store_.append(child_.volume, {}, lifetime_.bind([this, next_index] { copy_entries(next_index); }));
    };
    return store_.read_log(parent_.get_volume(), *run, kReadBytes, WorkClass::kCounter,
                           lifetime_.bind(std::move(append_entries)));
  }
  fork_cells();
}

void ReplicaFork::fork_cells() {
  parent_.write_checkpoint(nullptr);
  auto header = parse_stored<wire::ReplicaHeader>(parent_.make_header());
  header.set_generation(child_.generation);
  header.clear_staging();
  header.clear_lineage();
  const std::string bytes = header.SerializeAsString();
  store_.fork_cells(parent_.get_cells().get_space(),
                    {.space = child_, .header = bytes, .applied_index = parent_.get_applied().index},
                    lifetime_.bind([this, bytes] { write_lineage(bytes); }));
}

void ReplicaFork::write_lineage(std::string header) {
  StoredVolume child{child_.volume, parent_.get_lineage().SerializeAsString(), std::move(header)};
  store_.write_metadata(child.id, child.metadata);
  store_.append(child_.volume, {}, lifetime_.bind([done = done_, child] { done(child); }));
}

}  // namespace twinstore
