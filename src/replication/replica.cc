#include "replication/replica.h"

#include <algorithm>

#include "common/check.h"
#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "storage/value_reference.h"

namespace twinstore {
namespace {

constexpr Duration kCheckpointInterval = 1s;
constexpr size_t kCheckpointBytes = 1 << 20;
// A snapshot copies the buffered writes, so more than this go to the store before a pin.
constexpr size_t kMaxPinnedBufferBytes = 16 << 10;
// Each checkpoint rewrites the header, which is large on a busy commit log, so it follows this many times as
// many bytes of cells or records.
constexpr size_t kCellBytesPerHeaderByte = 16;
// One event applies all that one read returns, and live writes wait meanwhile.
// The reads grow only while the replay falls behind.
constexpr size_t kMinLoadBytes = 32 << 10;
constexpr size_t kMaxLoadBytes = 4 << 20;
constexpr size_t kMaxEarlyBytes = 1 << 20;
// A snapshot's position is made durable after this many bytes of chunks.
constexpr size_t kStagingFlushBytes = 16 << 20;
// The loader pauses while the store is this many batches behind.
constexpr size_t kMaxUnfinishedWrites = 4;

}  // namespace

Replica::Replica(Runtime& runtime, LocalDisk disk, const StoredVolume& stored, StateMachine& state_machine)
    : runtime_(runtime),
      disk_(disk),
      volume_(stored.id),
      state_machine_(state_machine),
      header_(parse_stored<wire::ReplicaHeader>(stored.header)),
      cells_(runtime, disk.store, {stored.id, header_.generation()}, disk.read_backlog),
      lineage_(recover_lineage(parse_stored<wire::Lineage>(stored.metadata), header_)),
      applied_{header_.checkpoint().epoch(), header_.checkpoint().index()},
      checkpoint_index_(applied_.index),
      next_checkpoint_time_(runtime.now() + draw_interval(runtime, kCheckpointInterval)) {
  state_machine_.restore(header_.checkpoint().state());
  header_.clear_checkpoint();
  for (const LogRun& run : get_valid_runs()) last_synced_index_ = run.last;
}

std::vector<LogRun> Replica::get_valid_runs() const {
  std::vector<LogRun> runs;
  for (const LogRun& run : disk_.store.get_runs(volume_)) {
    if (const auto valid = clip_run(lineage_, run)) runs.push_back(*valid);
  }
  return runs;
}

LogPosition Replica::get_last() const {
  const LogIndex index = std::max(last_synced_index_, is_base_usable() ? applied_.index : 0);
  return {get_epoch_at(lineage_, index), index};
}

bool Replica::is_base_usable() const {
  return !is_base_rejected_ && get_epoch_at(lineage_, applied_.index) == applied_.epoch;
}

void Replica::set_base_rejected(bool is_rejected) {
  if (std::exchange(is_base_rejected_, is_rejected) || !is_rejected) return;
  unapplied_.clear();
  unapplied_bytes_ = 0;
  stop_trimming();
}

bool Replica::is_base_diverged() const {
  // A base before the lineage's first row is unusable too, but precedes all of its entries.
  return !is_base_usable() && get_epoch_at(lineage_, applied_.index) != 0;
}

bool Replica::is_complete() const {
  return is_base_usable() && volatile_repair_count_ == 0 &&
         get_contiguous_index() >= std::max(last_synced_index_, get_consistent_index());
}

std::optional<LogRun> Replica::find_gap(LogIndex last_index) const {
  return find_gap_at(get_contiguous_index() + 1, last_index);
}

std::optional<LogRun> Replica::find_gap_at(LogIndex first, LogIndex last_index) const {
  LogRun gap{get_epoch_at(lineage_, first), first, std::max(last_index, last_synced_index_)};
  if (gap.first > gap.last) return std::nullopt;
  for (const LogRun& run : get_valid_runs()) {
    if (run.last < first) continue;
    if (run.first <= first) return std::nullopt;
    gap.last = std::min(gap.last, run.first - 1);
  }
  return clip_run(lineage_, gap).value_or(gap);
}

std::optional<LogRun> Replica::find_gap_after(LogIndex index) const {
  for (const LogRun& run : get_valid_runs()) {
    if (run.first <= index + 1) index = std::max(index, run.last);
  }
  return find_gap_at(index + 1, 0);
}

LogIndex Replica::get_oldest_needed_index() const {
  // A crash may still bring back the base that a snapshot or a salvage has replaced.
  if (has_volatile_repair()) return 0;
  // The log keeps every entry after the durable base, which may be much older than the applied index.
  LogIndex index = applied_.index;
  for (const LogRun& run : get_valid_runs()) index = std::min(index, run.first - 1);
  return index;
}

void Replica::adopt_lineage(wire::Lineage lineage) {
  prepend_ancestors(lineage, lineage_, get_oldest_needed_index());
  lineage_ = std::move(lineage);
  disk_.store.write_metadata(volume_, lineage_.SerializeAsString());
  *header_.mutable_lineage() = get_lineage_suffix(lineage_, is_base_usable() ? applied_.index : 0);
  while (!unapplied_.empty() && unapplied_.back().epoch != get_epoch_at(lineage_, unapplied_.back().index)) {
    TWINSTORE_PROBE("replica.drop_uncommitted_entry");
    unapplied_bytes_ -= unapplied_.back().payload->size();
    unapplied_.pop_back();
  }
  // The new history's own commit index follows with its entries.
  commit_index_ = 0;
  early_entries_.clear();
  early_bytes_ = 0;
  has_gap_ = false;
  last_synced_index_ = 0;
  for (const LogRun& run : get_valid_runs()) last_synced_index_ = run.last;
  if (is_base_diverged()) stop_trimming();
}

// This copy acknowledges entries at indexes that its base has passed, and counts as one of their two domains.
void Replica::stop_trimming() {
  TWINSTORE_PROBE("replica.stop_trimming");
  ++trim_flush_count_;
  write_checkpoint(nullptr);
  disk_.store.flush(volume_, lifetime_.bind([this] {
    if (--trim_flush_count_ != 0) return;
    for (auto& [entries, on_synced] : std::exchange(deferred_appends_, {}))
      store_entries(std::move(entries), std::move(on_synced));
  }));
}

void Replica::append(std::vector<LogEntry> entries, Task on_synced) {
  for (const LogEntry& entry : entries) {
    if (entry.index == get_contiguous_index() + 1) {
      add_contiguous(entry);
    } else if (entry.index > get_contiguous_index() && !has_gap_ && early_bytes_ < kMaxEarlyBytes) {
      if (early_entries_.emplace(entry.index, entry).second) early_bytes_ += entry.payload->size();
    }
  }
  if (trim_flush_count_ == 0) return store_entries(std::move(entries), std::move(on_synced));
  deferred_appends_.emplace_back(std::move(entries), std::move(on_synced));
}

void Replica::store_entries(std::vector<LogEntry> entries, Task on_synced) {
  const LogPosition last =
      entries.empty() ? LogPosition() : LogPosition{entries.back().epoch, entries.back().index};
  disk_.store.append(volume_, std::move(entries),
                     lifetime_.bind([this, last, on_synced = std::move(on_synced)] {
                       if (get_epoch_at(lineage_, last.index) == last.epoch) {
                         last_synced_index_ = std::max(last_synced_index_, last.index);
                       } else if (const std::vector<LogRun> runs = get_valid_runs(); !runs.empty()) {
                         // The history changed during the sync, and may have kept the first of these entries.
                         last_synced_index_ = std::max(last_synced_index_, runs.back().last);
                       }
                       on_synced();
                     }));
}

void Replica::append_fetched(std::vector<LogEntry> entries, Task on_synced) {
  ++volatile_repair_count_;
  append(std::move(entries), [this, on_synced = std::move(on_synced)] {
    --volatile_repair_count_;
    apply_committed();
    load_entries();
    on_synced();
  });
}

void Replica::add_contiguous(LogEntry entry) {
  if (!is_base_usable() || entry.index != get_contiguous_index() + 1 ||
      entry.epoch != get_epoch_at(lineage_, entry.index)) {
    return;
  }
  unapplied_bytes_ += entry.payload->size();
  unapplied_.push_back(std::move(entry));
}

void Replica::advance_commit(LogIndex commit_index) {
  commit_index_ = std::max(commit_index_, commit_index);
  apply_committed();
}

void Replica::apply_committed() {
  while (!unapplied_.empty() && applied_.index < commit_index_) {
    if (cells_.get_buffered_bytes() > kMaxPinnedBufferBytes &&
        unapplied_.front().payload->starts_with(kSnapshotStepEntryKind))
      write_checkpoint(nullptr);
    const LogEntry entry = std::move(unapplied_.front());
    unapplied_.pop_front();
    unapplied_bytes_ -= entry.payload->size();
    if (is_commit_log(volume_)) applied_record_bytes_ += entry.payload->size();
    cells_.set_exact(applied_.index >= get_consistent_index());
    cells_.set_entry_index(entry.index);
    applied_ = {entry.epoch, entry.index};
    const std::string_view command = decode_entry_body(*entry.payload).command;
    entry.epoch < header_.salvage().epoch() ? apply_salvaged(entry, command)
                                            : state_machine_.apply(command, cells_);
  }
  if (cells_.get_buffered_bytes() + applied_record_bytes_ >=
      std::max(kCheckpointBytes, kCellBytesPerHeaderByte * header_bytes_))
    write_checkpoint(nullptr);
}

void Replica::load_entries() {
  if (is_loading_ || !is_base_usable()) return;
  while (!early_entries_.empty() && early_entries_.begin()->first <= get_contiguous_index() + 1) {
    LogEntry entry = std::move(early_entries_.extract(early_entries_.begin()).mapped());
    early_bytes_ -= entry.payload->size();
    add_contiguous(std::move(entry));
  }
  apply_committed();
  if (get_contiguous_index() >= last_synced_index_) return;
  has_gap_ = !find_next_run();
  if (has_gap_) {
    early_entries_.clear();
    early_bytes_ = 0;
  } else if (!is_replay_paced_ && can_replay()) {
    replay_entries([](size_t /*bytes*/) {});
  }
}

std::optional<LogRun> Replica::find_next_run() const {
  const LogIndex first = get_contiguous_index() + 1;
  for (const LogRun& run : get_valid_runs()) {
    if (run.first <= first && first <= run.last) return LogRun{run.epoch, first, run.last};
  }
  return std::nullopt;
}

bool Replica::can_replay() const {
  return !is_loading_ && is_base_usable() && get_contiguous_index() < last_synced_index_ &&
         cells_.get_unfinished_write_count() < kMaxUnfinishedWrites && find_next_run();
}

void Replica::replay_entries(std::function<void(size_t bytes)> on_replayed) {
  is_loading_ = true;
  // A read must yield twice the entries that arrive meanwhile.
  const bool is_behind =
      load_bytes_ != 0 && 2 * (last_synced_index_ - load_start_index_) > loaded_entry_count_;
  load_bytes_ =
      std::clamp(is_behind ? 2 * load_bytes_ : load_bytes_ - load_bytes_ / 8, kMinLoadBytes, kMaxLoadBytes);
  load_start_index_ = last_synced_index_;
  disk_.store.read_log(
      volume_, find_next_run().value(), load_bytes_, WorkClass::kBatch,
      lifetime_.bind([this, on_replayed = std::move(on_replayed)](const std::vector<LogEntry>& entries) {
        is_loading_ = false;
        loaded_entry_count_ = entries.size();
        size_t bytes = 0;
        for (const LogEntry& entry : entries) {
          bytes += entry.payload->size();
          add_contiguous(entry);
        }
        if (!entries.empty()) {
          if (const LogEntry& last = entries.back(); last.epoch == get_epoch_at(lineage_, last.index))
            advance_commit(decode_entry_body(*last.payload).commit_index);
          load_entries();
        }
        on_replayed(bytes);
      }));
}

wire::Checkpoint Replica::make_checkpoint(bool with_state) const {
  wire::Checkpoint checkpoint;
  checkpoint.set_epoch(applied_.epoch);
  checkpoint.set_index(applied_.index);
  checkpoint.set_max_version(state_machine_.get_max_version());
  if (with_state) checkpoint.set_state(state_machine_.save());
  return checkpoint;
}

std::string Replica::make_header() {
  *header_.mutable_checkpoint() = make_checkpoint(true);
  std::string bytes = header_.SerializeAsString();
  header_.clear_checkpoint();
  header_bytes_ = bytes.size();
  return bytes;
}

void Replica::write_checkpoint(Task on_visible) {
  checkpoint_index_ = applied_.index;
  applied_record_bytes_ = 0;
  cells_.write_to_store(make_header(), get_trim_index(), std::move(on_visible));
  next_checkpoint_time_ = runtime_.now() + draw_interval(runtime_, kCheckpointInterval);
}

const wire::ReplicaHeader::Staging* Replica::find_staging() const {
  const wire::Checkpoint& checkpoint = header_.staging().checkpoint();
  const bool is_useful = header_.has_staging() &&
                         get_epoch_at(lineage_, checkpoint.index()) == checkpoint.epoch() &&
                         (!is_base_usable() || checkpoint.index() > get_contiguous_index());
  return is_useful ? &header_.staging() : nullptr;
}

void Replica::start_staging(wire::FetchReply& state) {
  discard_staging();
  wire::ReplicaHeader::Staging& staging = *header_.mutable_staging();
  *staging.mutable_checkpoint() = std::move(*state.mutable_checkpoint());
  staging.set_consistent_index(state.newest_index());
  staging.set_total_bytes(state.remaining_bytes());
  advance_staging("", state.remaining_bytes());
}

void Replica::ingest_chunk(wire::FetchReply& reply, WorkClass work_class,
                           std::function<void(IngestResult)> done) {
  wire::ReplicaHeader::Staging& staging = *header_.mutable_staging();
  staging.set_consistent_index(std::max(staging.consistent_index(), reply.newest_index()));
  unflushed_chunk_bytes_ += reply.chunk().size();
  disk_.store.ingest_cells({volume_, header_.generation() + 1}, std::move(*reply.mutable_chunk()), work_class,
                           std::move(done));
}

void Replica::flush_chunks() {
  disk_.store.ingest_cells({volume_, header_.generation() + 1}, "", WorkClass::kResync,
                           [](const IngestResult&) {});
}

void Replica::advance_staging(std::string durable_key, uint64_t remaining_bytes) {
  header_.mutable_staging()->set_next_key(std::move(durable_key));
  header_.mutable_staging()->set_remaining_bytes(remaining_bytes);
  write_checkpoint(nullptr);
  if (unflushed_chunk_bytes_ < kStagingFlushBytes) return;
  unflushed_chunk_bytes_ = 0;
  disk_.store.flush(volume_, [] {});
}

void Replica::discard_staging() {
  if (!header_.has_staging()) return;
  TWINSTORE_PROBE("replica.discard_staging");
  // The header names the staging until its cells are gone: after a crash in between, the next snapshot
  // would otherwise be installed on top of them.
  write_checkpoint(nullptr);
  header_.clear_staging();
  disk_.store.write({.space = cells_.get_space(),
                     .dropped_generation = header_.generation() + 1,
                     .header = make_header(),
                     .applied_index = get_trim_index()},
                    [] {});
}

void Replica::finish_staging() {
  const wire::Checkpoint& checkpoint = header_.staging().checkpoint();
  applied_ = {checkpoint.epoch(), checkpoint.index()};
  is_base_rejected_ = false;
  checkpoint_index_ = applied_.index;
  state_machine_.restore(checkpoint.state());
  unapplied_.clear();
  unapplied_bytes_ = 0;
  has_gap_ = false;
  header_.set_generation(header_.generation() + 1);
  header_.set_consistent_index(header_.staging().consistent_index());
  header_.clear_staging();
  cells_.reset(header_.generation());
  disk_.store.write({.space = cells_.get_space(),
                     .dropped_generation = header_.generation() - 1,
                     .header = make_header(),
                     .applied_index = applied_.index},
                    [] {});
  ++volatile_repair_count_;
  disk_.store.flush(volume_, lifetime_.bind([this] { --volatile_repair_count_; }));
}

void Replica::start_salvage(wire::Lineage lineage, const wire::VolumeInfo& volume) {
  const Epoch epoch = volume.salvage_epoch();
  presalvage_configs_ = volume.presalvage_configs();
  adopt_lineage(std::move(lineage));
  if (header_.salvage().epoch() != epoch) header_.clear_salvage();
  header_.mutable_salvage()->set_epoch(epoch);
}

void Replica::apply_salvaged(const LogEntry& entry, std::string_view command) {
  const uint64_t previous_version = state_machine_.get_max_version();
  state_machine_.apply(command, cells_);
  std::vector<uint64_t> absent_versions;
  collect_absent_versions(presalvage_configs_, state_machine_, entry, absent_versions);
  if (!absent_versions.empty())
    state_machine_.apply(state_machine_.make_discard_command(absent_versions), cells_);
  const uint64_t version = state_machine_.get_max_earlier_version();
  if (header_.salvage().has_lost_period() && header_.salvage().lost_period().end_micros() == 0 &&
      version > previous_version) {
    header_.mutable_salvage()->mutable_lost_period()->set_end_micros(version);
  }
}

void Replica::open_lost_period() {
  wire::ReplicaHeader::Salvage& salvage = *header_.mutable_salvage();
  if (!salvage.has_lost_period())
    salvage.mutable_lost_period()->set_start_micros(state_machine_.get_min_later_version());
  salvage.mutable_lost_period()->clear_end_micros();
}

bool Replica::try_fill_gap(const GapEnd& end) {
  open_lost_period();
  return state_machine_.try_fill_gap(end);
}

void Replica::put_salvaged_cell(const wire::Cell& cell) {
  const std::optional<ValueReference> placeholder = find_placeholder(cell.value());
  ByteReader head(placeholder ? placeholder->head.get_bytes() : cell.value());
  header_.set_max_salvaged_version(std::max(header_.max_salvaged_version(), head.read_integer<uint64_t>()));
  cells_.get_buffered().add_write(cell.key(), cell.value());
}

bool Replica::try_extend_lost_period() {
  const uint64_t end = header_.salvage().lost_period().end_micros();
  if (end == 0) return true;
  const std::optional<uint64_t> version = state_machine_.find_max_affected_version(end);
  if (version && *version >= end)
    header_.mutable_salvage()->mutable_lost_period()->set_end_micros(*version + 1);
  return version.has_value();
}

void Replica::skip_lost_entries(LogIndex last_index) {
  open_lost_period();
  applied_ = {get_epoch_at(lineage_, last_index), last_index};
  unapplied_.clear();
  unapplied_bytes_ = 0;
  has_gap_ = false;
  write_checkpoint(nullptr);
}

void Replica::finish_salvage(bool is_tail_lost, Task on_durable) {
  if (is_tail_lost || !is_base_usable()) open_lost_period();
  const LogPosition position{header_.salvage().epoch(), applied_.index + 1};
  wire::Lineage lineage = extend_lineage(lineage_, position.index - 1, position.epoch);
  lineage.clear_lost_period();
  if (header_.salvage().has_lost_period()) *lineage.mutable_lost_period() = header_.salvage().lost_period();
  adopt_lineage(std::move(lineage));
  // The lineage is durable before the header that depends on it, and the header before any later entry.
  ++volatile_repair_count_;
  disk_.store.append(volume_, {}, lifetime_.bind([this, position, on_durable = std::move(on_durable)] {
    applied_ = position;
    header_.clear_consistent_index();
    // A snapshot omits the cells above the state's version, and no log entry writes these.
    state_machine_.raise_max_version(header_.max_salvaged_version());
    write_checkpoint(nullptr);
    disk_.store.flush(volume_, lifetime_.bind([this, on_durable] {
      --volatile_repair_count_;
      on_durable();
    }));
  }));
}

void Replica::tick() {
  if (get_contiguous_index() < last_synced_index_ || !early_entries_.empty()) load_entries();
  if (header_.has_staging() && is_base_usable() && applied_.index >= header_.staging().checkpoint().index()) {
    discard_staging();
  }
  if (checkpoint_index_ == applied_.index) return;
  // A commit log's header holds its unreleased records, and can be large.
  const Duration delay = kCheckpointInterval *
                         (kCellBytesPerHeaderByte * state_machine_.get_retained_bytes() / kCheckpointBytes);
  if (runtime_.now() >= next_checkpoint_time_ + delay || can_free_segment()) write_checkpoint(nullptr);
}

bool Replica::can_free_segment() const {
  const std::optional<LogIndex> index = disk_.store.find_overdue_index(volume_);
  return index && checkpoint_index_ < *index && *index <= applied_.index &&
         applied_record_bytes_ >= state_machine_.get_retained_bytes();
}

}  // namespace twinstore
