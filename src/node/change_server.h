#pragma once

#include "feed/change_reply_builder.h"
#include "node/volume_host.h"

namespace twinstore {

// Answers reads of the change feed from the logs of this node's copies. It holds nothing for a reader.
class ChangeServer {
 public:
  ChangeServer(const NodeContext& context, HybridClock& clock, VolumeHost& volumes)
      : context_(context), clock_(clock), volumes_(volumes) {}

  void handle_read(NodeId sender, const wire::ChangeRead& read);

 private:
  void read_entries(NodeId sender, const std::shared_ptr<ChangeReplyBuilder>& builder, bool is_current_owner);
  // The context of `copy`, if it is an owner that can log no closed timestamp.
  [[nodiscard]] const OwnerContext* find_stopped_owner(HostedVolume& copy) const;
  // Adds the commits beyond the end of a stopped owner's log, if they are all known and no later one can be
  // as low as they are.
  bool try_add_pending_commits(HostedVolume& copy, ChangeReplyBuilder& builder) const;
  // Has the owner log a timestamp that all its later commits exceed.
  void close_timestamp_if_due(VolumeId volume, HostedVolume& owner);
  void send_reply(NodeId sender, const wire::ChangeRead& read, wire::ChangeReadReply reply) const;
  void send_status(NodeId sender, const wire::ChangeRead& read, wire::ChangeReadReply::Status status) const;

  const NodeContext& context_;
  HybridClock& clock_;
  VolumeHost& volumes_;
  std::map<VolumeId, Time> next_close_times_;
  Lifetime lifetime_;
};

}  // namespace twinstore
