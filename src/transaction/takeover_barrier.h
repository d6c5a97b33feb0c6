#pragma once

#include <map>
#include <span>

#include "transaction/attempt_id.h"
#include "transaction/hybrid_clock.h"
#include "transaction/owner_call.h"

namespace twinstore {

// Locks are lost with their owner, so a new owner must first learn every transaction that committed under
// them. It asks every commit log (L1), with one message for all the volumes that this node took over
// together.
class TakeoverBarrier {
 public:
  // Receives the volume's parts of all unreleased records.
  using Callback = std::function<void(std::vector<wire::Commit>)>;

  TakeoverBarrier(const NodeContext& context, HybridClock& clock)
      : context_(context), clock_(clock), next_call_id_(context.runtime.generate_random()) {}

  // The map names this node as the owner. `done` never runs inline, nor after the volume's tenure has ended.
  void add_volume(VolumeId volume, Callback done);
  // The start of the owner's epoch has committed, and the volume then excluded `logs`, which are ascending.
  // It does not wait for their replies (X3).
  void skip_logs(VolumeId volume, std::span<const VolumeId> logs);
  void handle_reply(wire::BarrierReply& reply);
  // Also call after a map change.
  void tick();

 private:
  struct Takeover {
    Tenure tenure{};
    Callback done;
    std::vector<wire::Commit> commits;
    std::vector<VolumeId> skipped_logs;
  };

  struct Round {
    std::map<VolumeId, Takeover> volumes;
    // The logs that have not answered.
    std::map<VolumeId, OwnerCall> logs;
  };

  void send_request(uint64_t call_id, const Round& round, VolumeId log, OwnerCall& call) const;
  // Removes the volumes that wait for no further reply, and runs their callbacks.
  void finish_takeovers(Round& round) const;

  const NodeContext& context_;
  HybridClock& clock_;
  uint64_t next_call_id_;
  // It starts at the next tick.
  Round next_round_;
  std::map<uint64_t, Round> rounds_;
};

}  // namespace twinstore
