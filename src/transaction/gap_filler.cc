#include "transaction/gap_filler.h"

#include "common/check.h"
#include "transaction/record_operation.h"

namespace twinstore {

GapFiller::GapFiller(VolumeState& state, CellBuffer& cells, std::vector<wire::Commit> commits,
                     Epoch next_epoch)
    : state_(state), cells_(cells), commits_(state.select_missing_commits(std::move(commits))) {
  // One that voted earlier and was logged after the gap does no harm, because its entry holds values.
  std::erase_if(commits_, [&](const wire::Commit& commit) { return commit.vote_epoch() >= next_epoch; });
  for (const wire::Commit& commit : commits_) {
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      if (!mutation.is_add()) continue;
      ++load_count_;
      records_.begin_add(mutation.key, mutation.delta, [this] { --load_count_; });
    }
  }
}

bool GapFiller::try_apply() {
  if (load_count_ > 0) return false;
  for (wire::Commit& commit : std::exchange(commits_, {})) {
    TWINSTORE_PROBE("salvage.apply_record_at_gap");
    records_.add_sums(commit);
    // The next sum of each key starts from this one.
    const WriteList writes(commit);
    records_.add_writes(writes);
    records_.remove_writes(writes);
    state_.apply_commit(commit, cells_);
  }
  return true;
}

}  // namespace twinstore
