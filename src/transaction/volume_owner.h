#pragma once

#include "transaction/commit_replay.h"
#include "transaction/direct/direct_committer.h"
#include "transaction/foreign_cell_purger.h"
#include "transaction/log_excluder.h"
#include "transaction/participant.h"
#include "transaction/read_server.h"
#include "transaction/snapshot/scan_server.h"
#include "upgrade/transaction/format2_settler.h"

namespace twinstore {

// Serves a volume's reads and transactions, for as long as its mirror serves. It opens once it has applied
// the transactions that earlier owners locked for and did not log.
class VolumeOwner {
 public:
  // `retry_messages` runs when a message that had to wait may be handled, and never within the constructor.
  VolumeOwner(const NodeContext& node, HybridClock& clock, AppliedOutbox& outbox, Replica& replica,
              Mirror& mirror, VolumeState& state, DeadLogDetector& dead_logs, Task retry_messages);

  // Call once, with the result of the takeover barrier.
  void take_over(std::vector<wire::Commit> unreleased_commits);
  [[nodiscard]] bool is_open() const { return is_open_; }

  // Returns false, and leaves `message` unchanged, if it must wait.
  bool handle_message(NodeId sender, wire::PeerMessage& message);
  // Call after the mirror may have committed entries.
  void handle_commit();
  void tick();
  [[nodiscard]] uint32_t get_blocked_count() const { return participant_.get_blocked_count(); }
  [[nodiscard]] bool has_excluded_dead_logs() const { return excluder_.has_excluded_dead_logs(); }
  [[nodiscard]] bool is_stalled() const { return writer_.is_stalled(); }
  [[nodiscard]] bool has_foreign_cells() const { return purger_.has_foreign_cells(); }
  // The two volumes of a split may keep different parts of the uncommitted entries. So no transaction may
  // depend on this volume's log alone for its decision, now or while the split is pending (S8).
  [[nodiscard]] bool can_be_split() const;
  [[nodiscard]] OwnerContext& get_context() { return context_; }

 private:
  void dispatch_message(NodeId sender, wire::PeerMessage& message);
  void replay_if_ready();

  OwnerContext context_;
  StagedValueSet values_;
  CommitWriter writer_{context_, values_};
  CommitReplay replay_{context_.records, std::bind_front(&CommitWriter::write_commit, &writer_)};
  Participant participant_{context_, writer_};
  DirectCommitter direct_committer_{context_, writer_, [this] { handle_commit(); }};
  ReadServer read_server_{context_};
  ScanServer scan_server_{context_, participant_};
  Format2Settler settler_{context_};
  // From take_over() until their replay starts.
  std::optional<std::vector<wire::Commit>> unreleased_commits_;
  const Task retry_messages_;
  LogExcluder excluder_;
  ForeignCellPurger purger_;
  bool is_open_ = false;
};

}  // namespace twinstore
