#pragma once

#include "node/hosted_volume.h"
#include "transaction/forwarded_commit_server.h"
#include "transaction/pending_write_index.h"

namespace twinstore {

// A copy of a commit log. Its owner coordinates transactions.
class HostedCommitLog final : public HostedVolume {
 public:
  HostedCommitLog(const NodeContext& context, HybridClock& clock, LocalDisk disk, const StoredVolume& stored)
      : HostedVolume(context, disk, stored, std::make_unique<CommitLogState>()), clock_(clock) {}

  [[nodiscard]] bool is_serving() const override { return coordinator_.has_value(); }
  void apply_map() override;
  void tick() override;
  // Null unless it serves.
  [[nodiscard]] CommitCoordinator* find_coordinator() { return coordinator_ ? &*coordinator_ : nullptr; }

 private:
  void handle_ownership(Mirror* mirror) override;
  bool try_handle_message(NodeId sender, wire::PeerMessage& message) override;
  void answer_pending_writes(NodeId sender, const wire::PendingWritesRequest& request);
  // For an owner that does not serve, because it has one failure domain left (L17).
  void answer_query(const wire::HolderNotice& query);
  PendingWriteIndex& get_pending_writes();

  HybridClock& clock_;
  std::optional<CommitCoordinator> coordinator_;
  std::optional<ForwardedCommitServer> forwarded_commits_;
  std::optional<PendingWriteIndex> pending_writes_;
};

}  // namespace twinstore
