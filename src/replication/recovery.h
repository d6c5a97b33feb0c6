#pragma once

#include <map>

#include "replication/gap_fetcher.h"
#include "replication/history_check.h"
#include "replication/replica.h"
#include "replication/salvage.h"

namespace twinstore {

// Asks `disk` for a wire::SealReply of the volume's current epoch.
void send_seal(const NodeContext& context, const wire::VolumeInfo& volume, DiskId disk);

// Run by an owner that is not in sync, for one epoch: seals the other copies, finds a history that holds
// every committed entry, and assembles it in the local replica. Without enough evidence it waits.
class Recovery {
 public:
  Recovery(const NodeContext& context, Replica& replica, GapFetcher& fetcher, HistoryCheck& history_check);

  void handle_reply(const wire::SealReply& reply);
  void tick();

  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] bool uses_single_survivor() const { return uses_single_survivor_; }
  // If recovery is blocked, names the disks that it waits for, or asks for a new epoch.
  void fill_report(wire::VolumeReport& report) const;

 private:
  [[nodiscard]] bool is_sealed(DiskId disk) const;
  [[nodiscard]] std::vector<DiskId> get_unsealed_disks() const;
  void choose_history();
  void start_salvage(const wire::VolumeInfo& volume, const wire::SealReply& winner);
  // Whether fetching could only trade this copy's unfinished snapshot for an older base, since the copies do
  // not add up to the chosen history. A salvage may still need that snapshot.
  [[nodiscard]] bool would_waste_snapshot() const;
  [[nodiscard]] bool is_stalled() const { return fetcher_.is_stalled() || would_waste_snapshot(); }
  void update_sources();
  [[nodiscard]] bool is_choice_outdated() const;

  const NodeContext& context_;
  Replica& replica_;
  GapFetcher& fetcher_;
  HistoryCheck& history_check_;
  const Time start_time_;
  Time next_seal_time_{};
  std::map<DiskId, wire::SealReply> replies_;
  // The last index of the chosen history.
  std::optional<LogIndex> last_index_;
  // The winner's last entry.
  std::optional<LogPosition> chosen_position_;
  bool uses_single_survivor_ = false;
  // Replaces the choice of a history after an operator accepted data loss.
  std::optional<Salvage> salvage_;
};

}  // namespace twinstore
