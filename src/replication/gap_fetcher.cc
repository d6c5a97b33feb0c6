#include "replication/gap_fetcher.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "cluster/outvoted_copy.h"
#include "cluster/repair_priority.h"
#include "common/check.h"
#include "replication/fetch_server.h"
#include "replication/pacing/fetch_scheduler.h"
#include "replication/pacing/reply_rank.h"

namespace twinstore {
namespace {

// One event applies all entries of a reply.
constexpr size_t kEntryFetchBytes = 256 << 10;
// A source has read the next chunk ahead, so another takes over only if its queue is shorter by this much and
// by half.
constexpr Duration kSourceChangeMargin = 50ms;
constexpr Duration kStallBackoff = 100ms;
constexpr uint64_t kFreeBytesPerUnflushedByte = 8;

// Fetched entries are trimmed only after a flush, and a gap can be much larger than the free space.
uint64_t get_max_unflushed_bytes(const DiskStore& store) {
  const DiskHealth health = store.get_health();
  if (health.capacity_bytes == 0) return UINT64_MAX;
  const uint64_t free_bytes = health.capacity_bytes - std::min(health.capacity_bytes, health.used_bytes);
  return 1 + (free_bytes / kFreeBytesPerUnflushedByte);
}

// The lowest working disk above `previous` that is or was a member without being in sync now, or 0. Such a
// disk keeps the entries that it could not apply.
DiskId find_next_log_holder(const ClusterMap& map, const wire::VolumeInfo& volume, DiskId previous) {
  std::set<DiskId> disks;
  for (const wire::StaleCopy& stale : volume.stale()) disks.insert(stale.disk());
  for (const wire::Member& member : volume.config().members()) {
    if (member.is_log_only()) disks.insert(member.disk());
  }
  const auto next = std::find_if(disks.upper_bound(previous), disks.end(), [&](DiskId disk) {
    return map.get_disk(disk).state() == wire::DISK_STATE_UP && !is_outvoted(volume, disk);
  });
  return next == disks.end() ? 0 : *next;
}

}  // namespace

std::vector<DiskId> choose_resync_sources(const ClusterMap& map, VolumeId volume, DiskId target) {
  const wire::VolumeConfig& config = map.get_volume(volume).config();
  const wire::Member& self = *find_member(config, target);
  if (self.is_in_sync() || self.is_log_only()) return {};
  std::vector<DiskId> local;
  std::vector<DiskId> remote;
  // The member that probably holds the most data crosses the link. Ties go to the lower disk for even volumes
  // and to the higher for odd ones, which spreads the work over the nodes.
  const wire::Member* link_user = nullptr;
  const auto get_rank = [volume](const wire::Member& member) {
    return std::tuple(~member.last_full_epoch(), member.copy_start_epoch(),
                      volume % 2 == 0 ? member.disk() : ~member.disk());
  };
  for (const wire::Member& member : config.members()) {
    const bool is_local = map.get_disk_site(member.disk()) == map.get_disk_site(target);
    if (member.is_in_sync()) {
      if (!is_outvoted(map.get_volume(volume), member.disk()))
        (is_local ? local : remote).push_back(member.disk());
    } else if (is_local && !member.is_log_only() &&
               (link_user == nullptr || get_rank(member) < get_rank(*link_user))) {
      link_user = &member;
    }
  }
  if (local.empty() && link_user != &self) return {};
  std::vector<DiskId> sources = local.empty() ? remote : local;
  // The owner's disk serves the reads, so it is the last choice.
  std::ranges::stable_partition(sources, [&](DiskId disk) { return disk != config.owner(); });
  return sources;
}

void GapFetcher::set_goal(std::vector<DiskId> sources, LogIndex last_index, bool is_urgent) {
  last_index_ = last_index;
  if (is_urgent == is_urgent_ && std::ranges::is_permutation(sources, sources_)) return;
  sources_ = std::move(sources);
  is_urgent_ = is_urgent;
  if (sources_.empty() && replica_.find_staging() != nullptr) replica_.flush_chunks();
  replica_.set_replay_paced(!sources_.empty() && !is_urgent);
  cancel_requests();
  cursor_ = {};
  abandoned_source_ = {};
  review_interval_ = kMinReviewInterval;
  // A snapshot without cells is cheaper to replace than the log after it is to fetch.
  if (const auto* staging = replica_.find_staging();
      staging != nullptr && get_chunk_position(*staging).key.empty())
    cursor_.starts_new_snapshot = replica_.find_gap_after(staging->checkpoint().index()).has_value();
}

void GapFetcher::cancel_requests() {
  lifetime_.reset();
  // Whether the store has accepted them is never known.
  if (!chunk_permits_.empty()) chunk_position_.reset();
  chunk_permits_.clear();
  is_busy_ = false;
  outstanding_.reset();
  permit_.reset();
}

void GapFetcher::tick() {
  if (sources_.empty()) return;
  const Time now = context_.runtime.now();
  if (outstanding_ &&
      (now >= timeout_time_ || context_.leases.get_unreachable_duration(
                                   context_.map.get_disk(outstanding_->source_disk()).node()) > 0ns)) {
    TWINSTORE_PROBE("resync.fetch_timeout");
    cursor_.has_timed_out = true;
    handle_failure();
  }
  if (outstanding_ && now >= review_time_) review_fetch();
  if (now >= resume_time_) request_next();
}

bool GapFetcher::is_snapshot_step() const {
  return (cursor_.step < sources_.size()) == cursor_.prefers_snapshot;
}

const wire::ReplicaHeader::Staging* GapFetcher::find_continued_staging() const {
  return cursor_.starts_new_snapshot ? nullptr : replica_.find_staging();
}

std::optional<LogRun> GapFetcher::find_staging_gap() const {
  const wire::ReplicaHeader::Staging* staging = find_continued_staging();
  // A recovery has checked that its sources add up.
  if (staging == nullptr || is_urgent_) return std::nullopt;
  return replica_.find_gap_after(staging->checkpoint().index());
}

bool GapFetcher::can_request() const {
  return chunk_permits_.empty() || (expects_chunk_ && chunk_permits_.size() < kMaxStoredChunkCount);
}

void GapFetcher::request_next() {
  if (!can_request()) return;
  if (!is_busy_ && !is_urgent_ && replica_.can_replay()) request_replay();
  if (is_busy_ || (replica_.is_base_usable() && !replica_.find_gap(last_index_))) return;
  if (cursor_.step == 0) {
    cursor_.prefers_snapshot = replica_.find_staging() != nullptr || replica_.get_contiguous_index() == 0 ||
                               !replica_.is_base_usable() || is_commit_log(replica_.get_volume());
  }
  is_busy_ = true;
  if (is_urgent_) {
    send_fetch();
    return;
  }
  context_.pacer.request_permit(make_fetch_demand(),
                                lifetime_.bind([this](std::unique_ptr<ResyncPermit> permit) {
                                  permit_ = std::move(permit);
                                  send_fetch();
                                }));
}

LogIndex GapFetcher::get_backlog() const {
  return std::max(replica_.get_last().index, replica_.get_contiguous_index()) -
         replica_.get_contiguous_index();
}

void GapFetcher::request_replay() {
  is_busy_ = true;
  ResyncDemand demand = make_demand(ResyncPath::kOwnLog);
  demand.missing_entry_count = get_backlog();
  demand.remaining_bytes = get_backlog() * mean_entry_bytes_;
  context_.pacer.request_permit(demand, lifetime_.bind([this](std::unique_ptr<ResyncPermit> permit) {
    permit_ = std::move(permit);
    replay_entries();
  }));
}

void GapFetcher::replay_entries() {
  // A permit also covers the entries that arrive meanwhile, so replays end one after another.
  if (!replica_.can_replay()) return handle_success();
  TWINSTORE_PROBE("resync.replay_entries");
  replica_.replay_entries(lifetime_.bind([this](size_t bytes) {
    permit_->record_progress(0, static_cast<int64_t>(bytes));
    replay_entries();
  }));
}

ResyncDemand GapFetcher::make_fetch_demand() const {
  const bool crosses_link =
      context_.map.get_disk_site(get_source()) != context_.map.get_disk_site(replica_.get_disk().id);
  ResyncDemand demand = make_demand(crosses_link ? ResyncPath::kLink : ResyncPath::kSite);
  if (const auto gap = replica_.find_gap(last_index_); gap && !is_snapshot_step()) {
    demand.missing_entry_count = gap->last - gap->first + 1;
    demand.remaining_bytes = *demand.missing_entry_count * mean_entry_bytes_;
  } else if (const auto* staging = find_continued_staging()) {
    demand.remaining_bytes = get_chunk_position(*staging).remaining_bytes;
    demand.total_bytes = staging->total_bytes();
  } else {
    // The earlier the state is taken, the more cells the snapshot omits.
    demand.missing_entry_count = 0;
  }
  return demand;
}

ResyncDemand GapFetcher::make_demand(ResyncPath path) const {
  const ClusterMap& map = context_.map;
  ResyncDemand demand{.volume = replica_.get_volume(), .target = replica_.get_disk().id, .path = path};
  demand.priority = get_repair_priority(map, demand.volume);
  const wire::VolumeConfig& config = map.get_volume(demand.volume).config();
  demand.awaits_failback = awaits_failback(map, demand.volume, demand.target);
  // Every takeover needs every commit log, so it ranks above even a last copy (L15).
  if (is_commit_log(demand.volume)) return demand;
  std::set<SiteId> sites;
  for (const wire::Member& member : config.members()) {
    if (!is_usable_copy(map.get_volume(demand.volume), member)) continue;
    ++demand.full_copy_count;
    sites.insert(map.get_disk_site(member.disk()));
  }
  demand.full_site_count = static_cast<int>(sites.size());
  return demand;
}

void GapFetcher::sort_sources(DiskId preferred_source) {
  std::ranges::stable_sort(sources_, {}, [&](DiskId source) {
    const Duration delay = std::max(get_source_delay(source),
                                    source == abandoned_source_.first ? abandoned_source_.second : 0ns);
    return source == preferred_source ? (delay / 2) - kSourceChangeMargin : delay;
  });
}

Duration GapFetcher::get_source_delay(DiskId source) const {
  return context_.pacer.get_source_delay(context_.map.get_disk(source).node());
}

bool GapFetcher::is_last_copy() const { return !is_urgent_ && make_fetch_demand().full_copy_count <= 1; }

void GapFetcher::review_fetch() {
  review_time_ = context_.runtime.now() + review_interval_;
  if (is_urgent_ || is_commit_log(replica_.get_volume()) || log_holder_ != 0 ||
      outstanding_->snapshot().needs_state())
    return;
  // The reply keeps the rank that it was queued with, and may wait behind whole volumes.
  wire::Fetch current = *outstanding_;
  current.set_is_last_copy(is_last_copy());
  if (!try_change_source() && rank_reply(context_.map, current) >= reply_rank_) return;
  outstanding_.reset();
  send_fetch();
}

bool GapFetcher::try_change_source() {
  // A later step of a pass follows a failure of the first source.
  if (cursor_.step % sources_.size() != 0) return false;
  const DiskId source = get_source();
  sort_sources(source);
  if (get_source() == source) return false;
  TWINSTORE_PROBE("resync.change_source");
  abandoned_source_ = {source, get_source_delay(source)};
  review_interval_ *= 2;
  // A source queues one reply for each copy, so this short one replaces the data that it has yet to send.
  wire::PeerMessage message;
  wire::Fetch& cancellation = *message.mutable_fetch() = *outstanding_;
  cancellation.set_fetch_id(outstanding_->fetch_id() - 1);
  cancellation.clear_snapshot();
  cancellation.mutable_snapshot()->set_needs_state(true);
  context_.send_to_disk(source, Lane::kData, std::move(message));
  return true;
}

void GapFetcher::send_fetch() {
  if (const DiskHealth health = replica_.get_disk().store.get_health();
      permit_ && !permit_->check_space(health.used_bytes, health.capacity_bytes)) {
    permit_.reset();
    is_busy_ = false;
    resume_time_ = context_.runtime.now() + kStallBackoff;
    // The logs may still complete a stale copy, and need no space beside it.
    if (replica_.is_base_usable() && replica_.get_contiguous_index() != 0) handle_failure();
    return;
  }
  if (!is_urgent_ && cursor_.step % sources_.size() == 0) sort_sources(expects_chunk_ ? sources_.front() : 0);
  wire::Fetch fetch;
  fetch.set_volume(replica_.get_volume());
  fetch.set_source_disk(get_source());
  fetch.set_target_disk(replica_.get_disk().id);
  fetch.set_fetch_id(context_.runtime.generate_random());
  fetch.set_max_bytes(kChunkFetchBytes);
  fetch.set_is_urgent(is_urgent_);
  fetch.set_is_last_copy(is_last_copy());

  const std::optional<LogRun> gap = replica_.is_base_usable() ? replica_.find_gap(last_index_) : std::nullopt;
  const auto request_entries = [&](const LogRun& run) {
    fetch.set_max_bytes(
        std::min<uint64_t>(kEntryFetchBytes, get_max_unflushed_bytes(replica_.get_disk().store)));
    fetch.mutable_entries()->set_epoch(run.epoch);
    fetch.mutable_entries()->set_first(run.first);
    fetch.mutable_entries()->set_last(run.last);
    context_.values.list_held_values(fetch);
  };
  if (!is_snapshot_step()) {
    if (!gap) return handle_failure();
    request_entries(*gap);
  } else if (const std::optional<LogRun> staging_gap = find_staging_gap()) {
    request_entries(*staging_gap);
  } else if (const auto* staging = find_continued_staging()) {
    wire::Fetch::SnapshotChunk& chunk = *fetch.mutable_snapshot();
    chunk.set_max_version(staging->checkpoint().max_version());
    chunk.set_minimum_index(staging->checkpoint().index());
    chunk.set_start_key(get_chunk_position(*staging).key);
    // This version is only a guess of what the base has. The digest of each chunk decides.
    if (!base_gap_end_ || (!base_gap_end_->empty() && chunk.start_key() >= *base_gap_end_))
      chunk.set_base_version(replica_.get_state_machine().get_min_later_version());
  } else if (cursor_.prefers_snapshot || cursor_.is_log_trimmed) {
    fetch.mutable_snapshot()->set_minimum_index(gap ? gap->first : 1);
    fetch.mutable_snapshot()->set_needs_state(true);
  } else {
    // A source that is merely slow or busy is no reason for a full copy.
    return handle_failure();
  }
  outstanding_ = std::move(fetch);
  log_holder_ = 0;
  send_outstanding();
}

void GapFetcher::send_outstanding() {
  wire::PeerMessage message;
  *message.mutable_fetch() = *outstanding_;
  reply_rank_ = rank_reply(context_.map, *outstanding_);
  review_time_ = context_.runtime.now() + review_interval_;
  timeout_time_ = context_.runtime.now() + kFetchTimeout;
  context_.send_to_disk(outstanding_->source_disk(), Lane::kData, std::move(message));
}

// Beside a volume's last full copy, a stale one is never deleted (C12), so a snapshot may never fit.
bool GapFetcher::try_next_log_holder() {
  if (!outstanding_->has_entries() || !outstanding_->is_last_copy() || is_commit_log(replica_.get_volume()))
    return false;
  log_holder_ =
      find_next_log_holder(context_.map, context_.map.get_volume(replica_.get_volume()), log_holder_);
  if (log_holder_ == 0) return false;
  outstanding_->set_source_disk(log_holder_);
  outstanding_->set_fetch_id(outstanding_->fetch_id() + 1);
  send_outstanding();
  return true;
}

void GapFetcher::handle_reply(wire::FetchReply& reply) {
  if (!outstanding_ || reply.fetch_id() != outstanding_->fetch_id()) return;
  timeout_time_ = context_.runtime.now() + kFetchTimeout;
  if (reply.status() == wire::FetchReply::STATUS_PENDING) return;
  cursor_.is_staging_refused |= reply.status() == wire::FetchReply::STATUS_UNAVAILABLE &&
                                outstanding_->has_snapshot() && !outstanding_->snapshot().needs_state();
  cursor_.is_log_trimmed |= reply.status() == wire::FetchReply::STATUS_TRIMMED;
  cursor_.is_staging_gap_trimmed |= reply.status() == wire::FetchReply::STATUS_TRIMMED && is_snapshot_step();
  if (reply.status() != wire::FetchReply::STATUS_OK) {
    if (!try_next_log_holder()) handle_failure();
    return;
  }
  if (outstanding_->has_entries()) {
    if (!store_entries(reply)) return handle_failure();
  } else {
    // The source may already be in a later epoch than this replica has adopted.
    const wire::Checkpoint& source = reply.checkpoint();
    if (get_epoch_at(replica_.get_lineage(), source.index()) != source.epoch() ||
        !(outstanding_->snapshot().needs_state() ? store_state(reply) : store_chunk(reply))) {
      return handle_failure();
    }
  }
  outstanding_.reset();
  request_next();
}

bool GapFetcher::store_entries(wire::FetchReply& reply) {
  const wire::EntryRun& requested = outstanding_->entries();
  const size_t reply_bytes = reply.ByteSizeLong();
  if (!context_.values.try_restore_values(reply)) return false;
  std::vector<LogEntry> entries;
  for (std::string& payload : *reply.mutable_entries()) {
    const LogIndex index = requested.first() + entries.size();
    if (get_epoch_at(replica_.get_lineage(), index) != requested.epoch()) break;
    entries.push_back({requested.epoch(), index, std::make_shared<const std::string>(std::move(payload))});
  }
  if (entries.empty()) return false;
  TWINSTORE_PROBE("resync.store_entries");
  if (permit_) permit_->record_progress(reply_bytes, static_cast<int64_t>(reply_bytes));
  mean_entry_bytes_ = reply_bytes / reply.entries_size();
  unflushed_bytes_ += reply_bytes;
  replica_.append_fetched(std::move(entries), lifetime_.bind([this] { finish_entries(); }));
  return true;
}

void GapFetcher::finish_entries() {
  DiskStore& store = replica_.get_disk().store;
  if (unflushed_bytes_ < get_max_unflushed_bytes(store)) return handle_success();
  unflushed_bytes_ = 0;
  replica_.write_checkpoint(nullptr);
  store.flush(replica_.get_volume(), lifetime_.bind([this] { handle_success(); }));
}

bool GapFetcher::store_state(wire::FetchReply& reply) {
  if (replica_.is_base_usable() && reply.checkpoint().index() <= replica_.get_contiguous_index())
    return false;
  // The chunks that are being stored belong to the snapshot that this one replaces.
  cancel_requests();
  is_busy_ = true;
  cursor_.starts_new_snapshot = false;
  chunk_position_.reset();
  base_gap_end_.reset();
  replica_.start_staging(reply);
  // A commit log has no cells, and its source may have no disk to export them from (L18).
  if (is_commit_log(replica_.get_volume())) {
    cursor_ = {};
    replica_.finish_staging();
  }
  context_.runtime.post(lifetime_.bind([this] { handle_success(); }));
  return true;
}

GapFetcher::ChunkPosition GapFetcher::get_chunk_position(const wire::ReplicaHeader::Staging& staging) const {
  return chunk_position_.value_or(ChunkPosition{staging.next_key(), staging.remaining_bytes()});
}

bool GapFetcher::store_chunk(wire::FetchReply& reply) {
  const wire::ReplicaHeader::Staging* staging = replica_.find_staging();
  if (staging == nullptr) return false;
  TWINSTORE_PROBE("resync.store_chunk");
  const ChunkPosition start = get_chunk_position(*staging);
  const ChunkPosition end{reply.next_key(), reply.remaining_bytes()};
  if (permit_) {
    permit_->record_progress(reply.ByteSizeLong(),
                             static_cast<int64_t>(start.remaining_bytes - end.remaining_bytes));
  }
  if (!chunk_permits_.empty()) TWINSTORE_PROBE("resync.pipeline_chunk");
  chunk_permits_.push_back(std::move(permit_));
  chunk_position_ = end;
  expects_chunk_ = !end.key.empty();
  is_busy_ = false;
  replica_.ingest_chunk(
      reply, is_urgent_ ? WorkClass::kCounter : WorkClass::kResync,
      lifetime_.bind([this, start, end](const IngestResult& result) { finish_chunk(result, start, end); }));
  return true;
}

void GapFetcher::finish_chunk(const IngestResult& result, ChunkPosition start, const ChunkPosition& end) {
  if (replica_.find_staging() == nullptr || !(result.is_valid || result.is_base_different)) {
    cancel_requests();
    return handle_failure();
  }
  if (result.is_base_different) {
    TWINSTORE_PROBE("resync.refetch_whole_chunk");
    cancel_requests();
    chunk_position_ = std::move(start);
    base_gap_end_ = end.key;
    return request_next();
  }
  chunk_permits_.pop_front();
  if (result.is_complete) {
    cursor_ = {};
    chunk_position_.reset();
    replica_.finish_staging();
  } else if (result.durable_key) {
    replica_.advance_staging(*result.durable_key, end.remaining_bytes);
  }
  record_progress();
  request_next();
}

void GapFetcher::record_progress() {
  if (!is_urgent_ && !cursor_.has_timed_out) cursor_.step -= cursor_.step % sources_.size();
  is_stalled_ = false;
  cursor_.is_staging_gap_trimmed = false;
}

void GapFetcher::handle_success() {
  record_progress();
  permit_.reset();
  is_busy_ = false;
  request_next();
}

void GapFetcher::handle_failure() {
  outstanding_.reset();
  permit_.reset();
  is_busy_ = false;
  expects_chunk_ = false;
  if (++cursor_.step < 2 * sources_.size()) return;
  // In a recovery the sources do not advance, so they may never reach the index of a snapshot that was
  // begun from a copy that is now lost.
  cursor_ = {.starts_new_snapshot = is_urgent_ ? cursor_.is_staging_refused : cursor_.is_staging_gap_trimmed};
  if (!std::exchange(is_stalled_, true) && replica_.find_staging() != nullptr) replica_.flush_chunks();
  resume_time_ = context_.runtime.now() + kStallBackoff;
}

}  // namespace twinstore
