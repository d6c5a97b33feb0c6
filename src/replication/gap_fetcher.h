#pragma once

#include <algorithm>
#include <deque>
#include <vector>

#include "replication/replica.h"

namespace twinstore {

// Closes a replica's gap from other copies, one request at a time: from their logs, or from a snapshot
// when the replica is empty or the logs are trimmed. Its progress is stored in the replica, so it resumes
// after a change of source or epoch and after a restart. It also paces the replay of the replica's own log.
//
// A snapshot's next chunk is fetched while the previous one is stored. Its chunks leave out the cells that
// the replica's old base has.
class GapFetcher {
 public:
  GapFetcher(const NodeContext& context, Replica& replica) : context_(context), replica_(replica) {}

  // Fetches from `sources`, the least busy first, until the replica is complete through `last_index` and its
  // own last entry. An urgent fetcher needs no permit, and goes first at its source. No sources pauses it.
  void set_goal(std::vector<DiskId> sources, LogIndex last_index, bool is_urgent);
  void handle_reply(wire::FetchReply& reply);
  void tick();

  // Whether these are the sources of a goal that is not urgent, in any order.
  [[nodiscard]] bool has_sources(const std::vector<DiskId>& sources) const {
    return !is_urgent_ && std::ranges::is_permutation(sources, sources_);
  }
  // Whether the latest pass over all sources made no progress.
  [[nodiscard]] bool is_stalled() const { return is_stalled_; }

 private:
  static constexpr Duration kMinReviewInterval = 1s;

  // One pass tries each source's log and then each source's snapshot, or the reverse.
  struct Cursor {
    size_t step = 0;
    bool prefers_snapshot = false;
    bool is_log_trimmed = false;
    // A source could not continue the staged snapshot.
    bool is_staging_refused = false;
    // A source lacks the entries of find_staging_gap().
    bool is_staging_gap_trimmed = false;
    bool starts_new_snapshot = false;
    // A source that timed out is not tried first again.
    bool has_timed_out = false;
  };

  // Where the next chunk of the staged snapshot starts.
  struct ChunkPosition {
    std::string key;
    uint64_t remaining_bytes = 0;
  };

  void request_next();
  void request_replay();
  void replay_entries();
  void send_fetch();
  void send_outstanding();
  // Repeats a refused fetch of entries at a disk that may have taken only the log. False if none is left.
  bool try_next_log_holder();
  // `preferred_source` stays first unless another is much less busy. It may be 0.
  void sort_sources(DiskId preferred_source);
  [[nodiscard]] Duration get_source_delay(DiskId source) const;
  // Repeats `outstanding_` if another source has become much less busy, or if its reply would now rank lower.
  void review_fetch();
  bool try_change_source();
  [[nodiscard]] bool is_last_copy() const;
  // Also forgets the chunks that are being stored.
  void cancel_requests();
  void handle_failure();
  void handle_success();
  void record_progress();
  bool store_entries(wire::FetchReply& reply);
  void finish_entries();
  bool store_state(wire::FetchReply& reply);
  bool store_chunk(wire::FetchReply& reply);
  void finish_chunk(const IngestResult& result, ChunkPosition start, const ChunkPosition& end);
  // Whether the chunks that are being stored allow another request.
  [[nodiscard]] bool can_request() const;
  [[nodiscard]] ChunkPosition get_chunk_position(const wire::ReplicaHeader::Staging& staging) const;
  // The entries between the contiguous ones and the last.
  [[nodiscard]] LogIndex get_backlog() const;
  [[nodiscard]] bool is_snapshot_step() const;
  [[nodiscard]] const wire::ReplicaHeader::Staging* find_continued_staging() const;
  // Missing entries after the staged checkpoint. They come before any further chunk, because chunks omit what
  // they write, and the last chunk drops the old base.
  [[nodiscard]] std::optional<LogRun> find_staging_gap() const;
  [[nodiscard]] DiskId get_source() const { return sources_[cursor_.step % sources_.size()]; }
  [[nodiscard]] ResyncDemand make_fetch_demand() const;
  // Without the size of the gap.
  [[nodiscard]] ResyncDemand make_demand(ResyncPath path) const;

  const NodeContext& context_;
  Replica& replica_;
  std::vector<DiskId> sources_;
  LogIndex last_index_ = 0;
  bool is_urgent_ = false;

  Cursor cursor_;
  // After the chunks that the store was given. If empty, the snapshot continues after the durable ones.
  std::optional<ChunkPosition> chunk_position_;
  // One for each chunk that is being stored, oldest first. It is null if the fetch was urgent.
  std::deque<std::unique_ptr<ResyncPermit>> chunk_permits_;
  // The latest reply was a chunk, and not the last.
  bool expects_chunk_ = false;
  // The end of the latest chunk whose cells the base lacked; empty for the last. The chunks before it are
  // fetched whole.
  std::optional<std::string> base_gap_end_;
  // Set from the request for a permit until the reply is stored, or the store is given its chunk.
  bool is_busy_ = false;
  bool is_stalled_ = false;
  std::unique_ptr<ResyncPermit> permit_;
  std::optional<wire::Fetch> outstanding_;
  // The disk that `outstanding_` went to instead of the source, or 0.
  DiskId log_holder_ = 0;
  // In the latest reply; a guess before the first.
  size_t mean_entry_bytes_ = 1024;
  // Of the entries fetched since this fetcher last flushed the store.
  uint64_t unflushed_bytes_ = 0;
  // Of `outstanding_`, when it was sent.
  uint64_t reply_rank_ = 0;
  // The source that a fetch last left, and its delay then. An idle source reports none, however slow it is.
  std::pair<DiskId, Duration> abandoned_source_;
  // It doubles with each fetch that changes its source, so a reply that is slow from every source arrives.
  Duration review_interval_ = kMinReviewInterval;
  Time review_time_{};
  Time timeout_time_{};
  Time resume_time_{};
  Lifetime lifetime_;
};

// The in-sync members that `target`, a syncing member, should fetch from now. It uses its own site's if
// there are any. Otherwise one member per site crosses the link, and the others wait for it.
std::vector<DiskId> choose_resync_sources(const ClusterMap& map, VolumeId volume, DiskId target);

}  // namespace twinstore
