#pragma once

#include <map>
#include <vector>

#include "replication/replica.h"

namespace twinstore {

// A commit log writes no cells, so a complete copy of it is wholly in memory. This answers recoveries from
// there when the copy's disk has failed or hangs, and so a log survives the loss of all its disks (L18). Each
// answer is one that the copy could have given just before its disk stopped.
class RetainedLogs {
 public:
  explicit RetainedLogs(const NodeContext& context) : context_(context) {}

  // The disk of `replica` has failed. Ignores all but the complete copies of commit logs.
  void add_copy(const Replica& replica);
  // The disk is open again, and answers for itself.
  void remove_disk(DiskId disk);
  // Drops the copies that no recovery needs or may use.
  void apply_map();

  void handle_seal(NodeId sender, const wire::Seal& seal) const;
  // `replica` is the addressed copy if its disk is attached. Returns false if only a disk can answer.
  bool try_handle_fetch(NodeId sender, const wire::Fetch& fetch, const Replica* replica) const;
  void fill_report(wire::NodeReport& report) const;

 private:
  struct Image {
    Incarnation incarnation = 0;
    wire::Lineage lineage;
    wire::Checkpoint checkpoint;
    // The synced ones after the checkpoint.
    std::vector<LogEntry> entries;
    // The log's epoch in the map when the disk failed.
    Epoch epoch = 0;
  };

  [[nodiscard]] Image capture_image(const Replica& replica, bool with_state) const;
  static wire::PeerMessage make_reply(const Image& image, const wire::Fetch& fetch);

  const NodeContext& context_;
  std::map<std::pair<VolumeId, DiskId>, Image> images_;
};

}  // namespace twinstore
