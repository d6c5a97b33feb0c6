#pragma once

#include <map>

#include "replication/gap_fetcher.h"
#include "replication/replica.h"

namespace twinstore {

// Recovery after an operator accepted data loss. It applies, in log order, everything of one history that any
// copy holds, and skips only the entries that none has. Its progress is in the replica, so it can start again
// at any point.
class Salvage {
 public:
  // `replies` has every copy that is not lost, and outlives the salvage. `lineage` is the latest history.
  Salvage(const NodeContext& context, Replica& replica, GapFetcher& fetcher,
          const std::map<DiskId, wire::SealReply>& replies, const wire::Lineage& lineage);

  void tick();

  // The replica's last position is then durably in the volume's `salvage_epoch`.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The copies that hold the next missing entry.
  [[nodiscard]] const std::vector<DiskId>& get_sources() const { return sources_; }

 private:
  // The first index from `index` on that the copy holds in its base or its log.
  [[nodiscard]] std::optional<LogIndex> find_stored_index(const wire::SealReply& reply, LogIndex index) const;
  // Copies the cells of an unfinished snapshot over the base. They are newer than the entries in the gap.
  void merge_staged_cells(std::string start_key, Task on_merged);
  void cross_gap(std::optional<LogIndex> next_index);

  const NodeContext& context_;
  Replica& replica_;
  GapFetcher& fetcher_;
  const std::map<DiskId, wire::SealReply>& replies_;
  std::vector<DiskId> sources_;
  bool is_busy_ = false;
  bool is_finished_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
