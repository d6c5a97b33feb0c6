#pragma once

#include "transaction/decision_cleaner.h"
#include "transaction/participant.h"
#include "transaction/read_server.h"
#include "transaction/scan_server.h"

namespace twinstore {

// Serves a volume's reads and transactions, for as long as its mirror serves.
class VolumeOwner {
 public:
  VolumeOwner(const NodeContext& node, HybridClock& clock, const WatermarkTable& watermarks, Replica& replica,
              Mirror& mirror, VolumeState& state);

  // `message` is one for which get_addressed_volume() names this volume.
  void handle_message(NodeId sender, wire::PeerMessage& message);
  // Call after the mirror may have committed entries.
  void handle_commit();
  void tick();
  [[nodiscard]] uint32_t get_blocked_count() const { return participant_.get_blocked_count(); }
  [[nodiscard]] OwnerContext& get_context() { return context_; }

 private:
  void dispatch_message(NodeId sender, wire::PeerMessage& message);

  OwnerContext context_;
  Participant participant_;
  ReadServer read_server_;
  ScanServer scan_server_;
  DecisionCleaner cleaner_;
};

// The volume whose owner handles `message`; 0 if the message is not for an owner.
VolumeId get_addressed_volume(const wire::PeerMessage& message);

}  // namespace twinstore
