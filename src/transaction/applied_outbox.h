#pragma once

#include <map>

#include "replication/context.h"

namespace twinstore {

// Collects what a node's volumes have committed, into one message per commit log.
class AppliedOutbox {
 public:
  explicit AppliedOutbox(const NodeContext& context) : context_(context) {}

  void add_record(VolumeId log, VolumeId volume, Timestamp timestamp, bool is_in_both_sites) {
    wire::Applied& applied = *messages_[log].mutable_applied();
    applied.set_log(log);
    applied.add_volumes(volume);
    applied.add_timestamps(timestamp);
    applied.add_is_in_both_sites(is_in_both_sites);
  }

  // A log repeats the decisions that a lost message would have answered.
  void flush() {
    for (auto& [log, message] : std::exchange(messages_, {})) {
      // A log that lacks a split would take the parent's report for that of both volumes (S3).
      message.set_required_revision(context_.map.get_splits().get_revision());
      context_.send_to_owner(log, std::move(message));
    }
  }

 private:
  const NodeContext& context_;
  std::map<VolumeId, wire::PeerMessage> messages_;
};

}  // namespace twinstore
