#include "transaction/commit_writer.h"

#include "transaction/direct/direct_entry.h"

namespace twinstore {
namespace {

size_t estimate_bytes(const wire::Commit& commit) {
  constexpr size_t kOverheadBytes = 256;
  return kOverheadBytes + commit.mutations().size() + commit.outcome().size();
}

}  // namespace

CommitWriter::CommitWriter(OwnerContext& owner, StagedValueSet& values) : owner_(owner), values_(values) {
  owner_.state.set_observer(this);
  owner_.find_pending_commits = std::bind_front(&CommitWriter::find_pending_commits, this);
}

CommitWriter::~CommitWriter() { owner_.state.set_observer(nullptr); }

void CommitWriter::log_commit(wire::Commit&& commit, Task on_applied) {
  const ValueOffsets values = values_.resolve_commit(commit);
  owner_.clock.observe(commit.timestamp());
  // A takeover replays its commits in timestamp order, before any vote.
  commit.set_later_commit_offset(
      owner_.vote_timestamps.empty() ? 1 : commit.timestamp() - *owner_.vote_timestamps.begin());
  owner_.max_logged_timestamp = std::max(owner_.max_logged_timestamp, commit.timestamp());
  commit.set_earlier_commit_offset(owner_.max_logged_timestamp - commit.timestamp());
  owner_.overwrites.record_commit(commit.mutations(), commit.timestamp());
  owner_.records.add_sums(commit);
  if (logged_.empty()) progress_time_ = owner_.node.runtime.get_task_time();
  logged_bytes_ += estimate_bytes(commit);
  const LoggedCommit& logged = logged_.emplace_back(std::move(commit), std::move(on_applied));
  if (logged.on_applied)
    return owner_.log.add_entry(make_direct_entry(logged.commit, values, owner_.node.runtime));
  publish_writes(logged);
  values.empty() ? owner_.log.add_command(CommandKind::kCommit, logged.commit)
                 : owner_.log.add_entry(make_commit_entry(logged.commit, values));
  owner_.records.end_adds(logged.commit);
}

void CommitWriter::publish_writes(const LoggedCommit& logged) {
  owner_.records.add_writes(logged.writes);
  owner_.snapshots.record_commit(logged.commit.mutations(), logged.commit.timestamp());
  for (const RecordWrite& write : logged.writes) {
    if (write.is_outcome) owner_.snapshots.record_outcome(write);
  }
}

void CommitWriter::handle_applied_commit() {
  if (logged_.front().on_applied) {
    publish_writes(logged_.front());
    logged_.front().on_applied();
  }
  const wire::Commit& commit = logged_.front().commit;
  owner_.durability.record_commit(commit.timestamp());
  report_if_applied(commit.log(), commit.timestamp());
  owner_.records.remove_writes(logged_.front().writes);
  logged_bytes_ -= estimate_bytes(commit);
  logged_.pop_front();
  progress_time_ = owner_.node.runtime.get_task_time();
}

std::optional<std::vector<const wire::Commit*>> CommitWriter::find_pending_commits(
    Timestamp timestamp) const {
  if (!owner_.vote_timestamps.empty() && *owner_.vote_timestamps.begin() <= timestamp) return std::nullopt;
  std::vector<const wire::Commit*> commits;
  commits.reserve(logged_.size());
  for (const LoggedCommit& logged : logged_) {
    // A direct commit is undecided until its entry commits.
    if (logged.on_applied) return std::nullopt;
    commits.push_back(&logged.commit);
  }
  return commits;
}

void CommitWriter::report_if_applied(VolumeId log, Timestamp timestamp) {
  if (!owner_.state.has_applied(log, timestamp)) return;
  owner_.outbox.add_record(log, owner_.volume, timestamp,
                           owner_.durability.get_durability(timestamp) == v1::DURABILITY_TWO_SITES);
}

bool CommitWriter::is_stalled() const {
  constexpr Duration kMinStall = 500ms;
  return !logged_.empty() && owner_.node.runtime.now() - progress_time_ >= kMinStall;
}

bool CommitWriter::has_credit(WorkClass work_class) const {
  return logged_bytes_ <
             owner_.node.commit_limits.get_budget(work_class != WorkClass::kCounter).credit_bytes &&
         !owner_.mirror.is_backlogged();
}

}  // namespace twinstore
