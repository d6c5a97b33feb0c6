#pragma once

#include <deque>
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

  void handle_read(DiskId disk, const wire::SalvageRead& reply);
  void tick();

  // The replica's last position is then durably in the volume's `salvage_epoch`.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // The copies that it reads from now.
  [[nodiscard]] const std::vector<DiskId>& get_sources() const { return sources_; }

 private:
  struct PendingRead {
    DiskId disk = 0;
    wire::SalvageRead request;
  };

  // Entries that no copy holds. Unfinished snapshots from after its start have some of their writes.
  struct Gap {
    // Of the first entry after it, if there is one.
    std::optional<LogIndex> next_index;
    // The state and then the cells of each snapshot, oldest first. Then the starts of the epochs after the
    // gap, until one has a state.
    std::deque<PendingRead> reads;
    // The state machine is applying the lost commands up to here.
    std::optional<GapEnd> pending_end;
    // It has applied them for the whole gap.
    bool is_filled = false;
    Time resend_time{};
  };

  [[nodiscard]] bool is_lost(DiskId disk) const;
  void close_next_gap();
  void open_gap(std::optional<LogIndex> next_index, const std::set<std::pair<LogIndex, DiskId>>& snapshots);
  // A copy that is not lost, and whose log has the entry at `index`, with the entries from there on.
  [[nodiscard]] std::optional<std::pair<DiskId, LogRun>> find_entry(LogIndex index) const;
  void advance_gap();
  void send_read();
  void handle_state(const wire::SalvageRead& reply);
  void handle_cells(const wire::SalvageRead& page);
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
