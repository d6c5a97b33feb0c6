#pragma once

#include <map>
#include <set>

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

  void handle_staged_cells(DiskId disk, const wire::StagedCells& page);
  void tick();

  // The replica's last position is then durably in the volume's `salvage_epoch`.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The copies that it reads from now.
  [[nodiscard]] const std::vector<DiskId>& get_sources() const { return sources_; }

 private:
  // Entries that no copy holds. Unfinished snapshots from after its start have some of their writes.
  struct Gap {
    // Of the first entry after it, if there is one.
    std::optional<LogIndex> next_index;
    // The snapshots that remain to be copied over the base, by index.
    std::set<std::pair<LogIndex, DiskId>> snapshots;
    bool is_filled = false;
    std::string next_key;
    Time resend_time{};
  };

  [[nodiscard]] bool is_lost(DiskId disk) const;
  void close_next_gap();
  bool try_fill_gap();
  void request_staged_cells();
  void cross_gap();

  const NodeContext& context_;
  Replica& replica_;
  GapFetcher& fetcher_;
  const std::map<DiskId, wire::SealReply>& replies_;
  std::vector<DiskId> sources_;
  std::optional<Gap> gap_;
  bool is_finishing_ = false;
  bool is_finished_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
