#include "replication/gap_fetcher.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "common/check.h"

namespace twinstore {
namespace {

constexpr size_t kUrgentFetchBytes = 1 << 20;
// Each permit for a replay shortens the backlog by this much.
constexpr LogIndex kReplayEntryCount = 256;
constexpr Duration kFetchTimeout = 5s;
constexpr Duration kStallBackoff = 100ms;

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
  if (sources == sources_ && is_urgent == is_urgent_) return;
  sources_ = std::move(sources);
  is_urgent_ = is_urgent;
  replica_.set_replay_paced(!sources_.empty() && !is_urgent);
  lifetime_.reset();
  cursor_ = {};
  // A snapshot without cells is cheaper to replace than the log after it is to fetch.
  if (const auto* staging = replica_.find_staging(); staging != nullptr && staging->next_key().empty())
    cursor_.starts_new_snapshot = !replica_.has_entries_after(staging->checkpoint().index());
  is_busy_ = false;
  outstanding_.reset();
  permit_.reset();
}

void GapFetcher::tick() {
  if (sources_.empty()) return;
  const Time now = context_.runtime.now();
  if (outstanding_ && (now >= timeout_time_ || context_.leases.get_unreachable_duration(
                                                   context_.map.get_disk(get_source()).node()) > 0ns)) {
    TWINSTORE_PROBE("resync.fetch_timeout");
    handle_failure();
  }
  if (now >= resume_time_) request_next();
}

bool GapFetcher::is_snapshot_step() const {
  return (cursor_.step < sources_.size()) == cursor_.prefers_snapshot;
}

const wire::ReplicaHeader::Staging* GapFetcher::find_continued_staging() const {
  return cursor_.starts_new_snapshot ? nullptr : replica_.find_staging();
}

void GapFetcher::request_next() {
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
  // A permit also covers the entries that arrive meanwhile, so the replay ends at any budget.
  cursor_.backlog_goal =
      std::max(std::min(cursor_.backlog_goal, get_backlog()), kReplayEntryCount) - kReplayEntryCount;
  ResyncDemand demand = make_demand(replica_.get_disk().id);
  demand.missing_entry_count = get_backlog();
  demand.remaining_bytes = get_backlog() * mean_entry_bytes_;
  context_.pacer.request_permit(demand, lifetime_.bind([this](std::unique_ptr<ResyncPermit> permit) {
    permit_ = std::move(permit);
    replay_entries(0);
  }));
}

void GapFetcher::replay_entries(size_t replayed_bytes) {
  if (get_backlog() <= cursor_.backlog_goal || !replica_.can_replay()) {
    permit_->record_reply(std::min(replayed_bytes, permit_->get_max_bytes()), 0ns);
    return handle_success();
  }
  TWINSTORE_PROBE("resync.replay_entries");
  replica_.replay_entries(
      lifetime_.bind([this, replayed_bytes](size_t bytes) { replay_entries(replayed_bytes + bytes); }));
}

ResyncDemand GapFetcher::make_fetch_demand() const {
  ResyncDemand demand = make_demand(get_source());
  if (const auto gap = replica_.find_gap(last_index_); gap && !is_snapshot_step()) {
    demand.missing_entry_count = gap->last - gap->first + 1;
    demand.remaining_bytes = *demand.missing_entry_count * mean_entry_bytes_;
  } else if (const auto* staging = find_continued_staging()) {
    demand.remaining_bytes = staging->remaining_bytes();
  } else {
    // The earlier the state is taken, the more cells the snapshot omits.
    demand.missing_entry_count = 0;
  }
  return demand;
}

ResyncDemand GapFetcher::make_demand(DiskId source) const {
  const ClusterMap& map = context_.map;
  ResyncDemand demand{.volume = replica_.get_volume(), .source = source, .target = replica_.get_disk().id};
  demand.crosses_link = map.get_disk_site(demand.source) != map.get_disk_site(demand.target);
  const wire::VolumeConfig& config = map.get_volume(demand.volume).config();
  const SiteId home_site = map.get_home_site(demand.volume);
  demand.is_home_copy = map.get_disk_site(demand.target) == home_site;
  demand.awaits_failback =
      demand.is_home_copy && config.owner() != 0 && map.get_disk_site(config.owner()) != home_site;
  std::set<SiteId> sites;
  for (const wire::Member& member : config.members()) {
    if (!member.is_in_sync()) continue;
    ++demand.full_copy_count;
    sites.insert(map.get_disk_site(member.disk()));
  }
  demand.full_site_count = static_cast<int>(sites.size());
  return demand;
}

void GapFetcher::send_fetch() {
  wire::PeerMessage message;
  wire::Fetch& fetch = *message.mutable_fetch();
  fetch.set_volume(replica_.get_volume());
  fetch.set_source_disk(get_source());
  fetch.set_target_disk(replica_.get_disk().id);
  fetch.set_fetch_id(context_.runtime.generate_random());
  fetch.set_max_bytes(permit_ ? permit_->get_max_bytes() : kUrgentFetchBytes);
  fetch.set_is_urgent(is_urgent_);
  if (!is_urgent_) {
    const ResyncDemand demand = make_fetch_demand();
    fetch.set_is_last_copy(demand.full_copy_count <= 1);
    fetch.set_awaits_failback(demand.awaits_failback);
  }

  const std::optional<LogRun> gap = replica_.is_base_usable() ? replica_.find_gap(last_index_) : std::nullopt;
  if (!is_snapshot_step()) {
    if (!gap) return handle_failure();
    fetch.mutable_entries()->set_epoch(gap->epoch);
    fetch.mutable_entries()->set_first(gap->first);
    fetch.mutable_entries()->set_last(gap->last);
  } else if (const auto* staging = find_continued_staging()) {
    fetch.mutable_snapshot()->set_max_version(staging->checkpoint().max_version());
    fetch.mutable_snapshot()->set_minimum_index(staging->checkpoint().index());
    fetch.mutable_snapshot()->set_start_key(staging->next_key());
  } else if (cursor_.prefers_snapshot || cursor_.is_log_trimmed) {
    fetch.mutable_snapshot()->set_minimum_index(gap ? gap->first : 1);
    fetch.mutable_snapshot()->set_needs_state(true);
    fetch.mutable_snapshot()->set_omits_cells(!is_urgent_);
  } else {
    // A source that is merely slow or busy is no reason for a full copy.
    return handle_failure();
  }
  outstanding_ = fetch;
  partial_reply_.clear();
  timeout_time_ = context_.runtime.now() + kFetchTimeout;
  context_.send_to_disk(get_source(), Lane::kBulk, std::move(message));
}

void GapFetcher::handle_reply(wire::FetchReply& reply) {
  if (!outstanding_ || reply.fetch_id() != outstanding_->fetch_id()) return;
  if (reply.has_fragment()) return handle_fragment(reply.fragment());
  if (permit_) permit_->record_reply(reply.ByteSizeLong(), reply.loop_delay_us() * 1us);
  cursor_.is_staging_refused |= reply.status() == wire::FetchReply::STATUS_UNAVAILABLE &&
                                outstanding_->has_snapshot() && !outstanding_->snapshot().needs_state();
  cursor_.is_log_trimmed |= reply.status() == wire::FetchReply::STATUS_TRIMMED;
  if (reply.status() == wire::FetchReply::STATUS_OK &&
      (outstanding_->has_entries() ? store_entries(reply) : store_chunk(reply))) {
    outstanding_.reset();
  } else {
    handle_failure();
  }
}

void GapFetcher::handle_fragment(const wire::FetchReply::Fragment& fragment) {
  if (fragment.offset() < partial_reply_.size()) return;
  if (fragment.offset() > partial_reply_.size()) return handle_failure();
  timeout_time_ = context_.runtime.now() + kFetchTimeout;
  partial_reply_ += fragment.data();
  if (partial_reply_.size() < fragment.total_bytes()) return;
  wire::FetchReply reply;
  if (!reply.ParseFromString(std::exchange(partial_reply_, {}))) return handle_failure();
  handle_reply(reply);
}

bool GapFetcher::store_entries(wire::FetchReply& reply) {
  const wire::EntryRun& requested = outstanding_->entries();
  const size_t reply_bytes = reply.ByteSizeLong();
  std::vector<LogEntry> entries;
  for (std::string& payload : *reply.mutable_entries()) {
    const LogIndex index = requested.first() + entries.size();
    if (get_epoch_at(replica_.get_lineage(), index) != requested.epoch()) break;
    entries.push_back({requested.epoch(), index, std::make_shared<const std::string>(std::move(payload))});
  }
  if (entries.empty()) return false;
  TWINSTORE_PROBE("resync.store_entries");
  mean_entry_bytes_ = reply_bytes / reply.entries_size();
  replica_.append_fetched(std::move(entries), lifetime_.bind([this] { handle_success(); }));
  return true;
}

bool GapFetcher::store_chunk(wire::FetchReply& reply) {
  const wire::Checkpoint& source = reply.checkpoint();
  const bool is_first = outstanding_->snapshot().needs_state();
  // The source may already be in a later epoch than this replica has adopted.
  if (get_epoch_at(replica_.get_lineage(), source.index()) != source.epoch()) return false;
  if (is_first ? replica_.is_base_usable() && source.index() <= replica_.get_contiguous_index()
               : replica_.find_staging() == nullptr ||
                     replica_.find_staging()->next_key() != outstanding_->snapshot().start_key()) {
    return false;
  }
  TWINSTORE_PROBE("resync.store_chunk");
  cursor_.starts_new_snapshot = false;
  if (reply.is_last_chunk()) cursor_ = {};
  replica_.install_chunk(reply, is_first, lifetime_.bind([this] { handle_success(); }));
  return true;
}

void GapFetcher::handle_success() {
  permit_.reset();
  is_busy_ = false;
  is_stalled_ = false;
  request_next();
}

void GapFetcher::handle_failure() {
  outstanding_.reset();
  permit_.reset();
  is_busy_ = false;
  if (++cursor_.step < 2 * sources_.size()) return;
  // In a recovery the sources do not advance, so they may never reach the index of a snapshot that was
  // begun from a copy that is now lost.
  cursor_ = {.starts_new_snapshot = is_urgent_ && cursor_.is_staging_refused};
  is_stalled_ = true;
  resume_time_ = context_.runtime.now() + kStallBackoff;
}

}  // namespace twinstore
