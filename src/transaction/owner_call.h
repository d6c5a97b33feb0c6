#pragma once

#include "common/request_context.h"
#include "replication/context.h"

namespace twinstore {

// Tracks one idempotent message to a volume's owner, and tells when to send it again.
class OwnerCall {
 public:
  void send(const NodeContext& context, VolumeId volume, wire::PeerMessage& message);
  void send(const NodeContext& context, VolumeId volume, wire::PeerMessage&& message) {
    send(context, volume, message);
  }
  // Another node has sent the message.
  void record_send(const NodeContext& context, VolumeId volume);
  // Since the latest send().
  [[nodiscard]] bool has_owner_changed(const NodeContext& context, VolumeId volume) const;
  // True at once after a change of owner, and after a growing timeout in case the message was lost.
  [[nodiscard]] bool needs_resend(const NodeContext& context, VolumeId volume, Time now) const;

 private:
  NodeId node_ = 0;
  Epoch owner_since_epoch_ = 0;
  Time resend_time_{};
  Duration timeout_ = 150ms;
};

// The lane for a reply to `node` that holds `bytes` of records.
Lane choose_reply_lane(const NodeContext& context, NodeId node, WorkClass priority, size_t bytes);

// Fails with kUnavailable if waiting for the volume is pointless, so that the client tries elsewhere.
Result<> check_volume_available(const NodeContext& context, VolumeId volume, bool needs_log);

// Fails with kUnavailable if `volume` was split after a request was divided with its `split_count`.
Result<> check_split_count(const ClusterMap& map, VolumeId volume, uint32_t split_count);

// Whether a request must be answered now, for the reply to leave before its deadline.
inline bool is_due(const RequestContext& request, Time now) {
  return now + 2 * kTickInterval >= request.deadline;
}

}  // namespace twinstore
