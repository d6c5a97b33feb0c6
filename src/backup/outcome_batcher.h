#pragma once

// A commit has cells in several volumes, and a transaction over all of them costs each volume a lock, a vote
// and a log entry for about one cell. A restore therefore writes each volume's cells by themselves, in stages
// that keep two rules at any interruption:
//
// - Every state other than uncertain is true, because all cells are marked before the first record.
// - While any cell is uncertain about a key, so is a cell in that key's keyspace, where the next restore of
//   the key finds the commit. Those cells are marked first, and made certain last.

#include <array>
#include <deque>
#include <map>

#include "backup/restore_source.h"
#include "cluster/stored_outcome.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore {

// Divides the results of OutcomeRestorer::plan_cell() into PutOutcomes calls for one volume each.
class OutcomeBatcher {
 public:
  struct Batch {
    v1::PutOutcomesRequest::CellFilter filter;
    std::vector<const v1::PutOutcomesRequest::Outcome*> outcomes;
    size_t byte_count = 0;
  };
  // Its batches may run in any order, once those of the earlier stages have succeeded.
  using Stage = std::vector<Batch>;

  // `header` has all fields but the outcomes and the filter. Wrong `volume_counts` only cost time.
  OutcomeBatcher(v1::PutOutcomesRequest header, VolumeCounts volume_counts)
      : header_(std::move(header)), volume_counts_(std::move(volume_counts)) {}

  // Call it in ascending order of cell_id.
  void add_outcome(v1::PutOutcomesRequest::Outcome outcome);
  [[nodiscard]] const auto& get_stages() const { return stages_; }
  [[nodiscard]] v1::PutOutcomesRequest make_request(const Batch& batch) const;
  void clear_outcomes();

 private:
  // Adds the latest outcome to the batch of `cell`'s volume.
  void add_cell(size_t stage, const OutcomeCellId& cell);

  const v1::PutOutcomesRequest header_;
  const VolumeCounts volume_counts_;
  std::deque<v1::PutOutcomesRequest::Outcome> outcomes_;
  std::array<Stage, 3> stages_;
  // By stage, keyspace and volume index: the index of the latest batch.
  std::map<std::tuple<size_t, std::string, uint32_t>, size_t> batch_indexes_;
};

}  // namespace twinstore
