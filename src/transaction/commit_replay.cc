#include "transaction/commit_replay.h"

#include "common/check.h"
#include "transaction/record_operation.h"

namespace twinstore {

void CommitReplay::start(std::vector<wire::Commit> commits, Task done) {
  commits_ = std::move(commits);
  done_ = std::move(done);
  load_count_ = 1;
  for (const wire::Commit& commit : commits_) {
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      if (!mutation.is_add()) continue;
      ++load_count_;
      records_.begin_add(mutation.key, mutation.delta, [this] { finish_load(); });
    }
  }
  finish_load();
}

void CommitReplay::finish_load() {
  if (--load_count_ > 0) return;
  for (wire::Commit& commit : std::exchange(commits_, {})) {
    TWINSTORE_PROBE("takeover.replay_commit");
    write_commit_(std::move(commit));
  }
  done_();
}

}  // namespace twinstore
