#include "transaction/commit_replay.h"

#include <algorithm>

#include "transaction/record_operation.h"

namespace twinstore {

void CommitReplay::start(std::vector<wire::Commit> commits, Task done) {
  std::erase_if(commits, [&](const wire::Commit& commit) {
    writer_.report_if_applied(commit.log(), commit.timestamp());
    return owner_.state.has_applied(commit.log(), commit.timestamp());
  });
  // Of two writes that do not commute, the later one has the higher timestamp.
  std::ranges::stable_sort(commits, {}, &wire::Commit::timestamp);
  commits_ = std::move(commits);
  done_ = std::move(done);
  run_loads(&CommitReplay::find_superseded_writes, &CommitReplay::remove_superseded_writes);
}

void CommitReplay::run_loads(void (CommitReplay::*start_loads)(), void (CommitReplay::*next)()) {
  next_step_ = next;
  load_count_ = 1;
  (this->*start_loads)();
  finish_load();
}

void CommitReplay::finish_load() {
  if (--load_count_ == 0) (this->*next_step_)();
}

// What a salvage found behind its gap is newer than the records in it, and its sums include their adds.
void CommitReplay::find_superseded_writes() {
  for (wire::Commit& commit : commits_) {
    if (!owner_.state.may_be_in_gap(commit.log(), commit.timestamp())) continue;
    TWINSTORE_PROBE("takeover.replay_from_gap");
    commit.set_is_from_gap(true);
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      ++load_count_;
      owner_.records.read_head(mutation.key, [this, &commit, mutation](const RecordHead& head) {
        if (head.version >= commit.timestamp()) superseded_mutations_.insert(mutation.encoded.data());
        finish_load();
      });
    }
  }
}

void CommitReplay::remove_superseded_writes() {
  for (wire::Commit& commit : commits_) {
    if (!commit.is_from_gap()) continue;
    std::string remaining;
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      if (superseded_mutations_.erase(mutation.encoded.data()) == 0) remaining += mutation.encoded;
    }
    commit.set_mutations(std::move(remaining));
  }
  run_loads(&CommitReplay::begin_adds, &CommitReplay::write_commits);
}

void CommitReplay::begin_adds() {
  for (const wire::Commit& commit : commits_) {
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      if (!mutation.is_add()) continue;
      ++load_count_;
      owner_.records.begin_add(mutation.key, mutation.delta, [this] { finish_load(); });
    }
  }
}

void CommitReplay::write_commits() {
  for (wire::Commit& commit : std::exchange(commits_, {})) {
    TWINSTORE_PROBE("takeover.replay_commit");
    writer_.write_commit(std::move(commit));
  }
  done_();
}

}  // namespace twinstore
