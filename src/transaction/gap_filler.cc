#include "transaction/gap_filler.h"

#include "common/check.h"
#include "common/stored_message.h"
#include "transaction/record_operation.h"

namespace twinstore {

GapFiller::GapFiller(VolumeState& state, CellBuffer& cells, std::vector<wire::Commit> commits,
                     const GapEnd& end)
    : state_(state), cells_(cells), commits_(state.select_missing_commits(std::move(commits))) {
  const auto later_state = parse_stored<wire::VolumeCheckpoint>(end.state.value_or(""));
  AppliedRecords applied;
  applied.restore(later_state);
  // Without a state, the epoch of its vote is the only evidence of where a record was logged.
  std::erase_if(commits_, [&](const wire::Commit& commit) {
    return end.state ? !applied.contains(commit.log(), commit.timestamp())
                     : commit.vote_epoch() >= end.next_epoch;
  });
  ++load_count_;
  values_.load_values(cells_, commits_, [this] { --load_count_; });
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
    values_.resolve_commit(commit);
    records_.add_sums(commit);
    // The next sum of each key starts from this one.
    const WriteList writes(commit);
    records_.add_writes(writes);
    records_.remove_writes(writes);
    state_.apply_commit(commit, cells_);
  }
  return true;
}

AffectedAddFinder::AffectedAddFinder(CellBuffer& cells, const std::vector<wire::Commit>& commits,
                                     Timestamp gap_end) {
  for (const wire::Commit& commit : commits) {
    for (const ValueId& id : list_value_references(commit.mutations())) {
      ++load_count_;
      cells.read_head(
          make_staged_key(id), WorkClass::kCounter,
          lifetime_.bind([this, timestamp = commit.timestamp()](const std::optional<CellHead>& head) {
            --load_count_;
            if (!head) max_timestamp_ = std::max(max_timestamp_, timestamp);
          }));
    }
    for (const RecordOperation& mutation : decode_operations(commit.mutations())) {
      if (!mutation.is_add()) continue;
      ++load_count_;
      cells.read_head(mutation.key, WorkClass::kCounter,
                      lifetime_.bind([this, gap_end,
                                      timestamp = commit.timestamp()](const std::optional<CellHead>& head) {
                        --load_count_;
                        if (!head || ByteReader(head->get_bytes()).read_integer<Timestamp>() < gap_end)
                          max_timestamp_ = std::max(max_timestamp_, timestamp);
                      }));
    }
  }
}

}  // namespace twinstore
