#pragma once

#include <map>

#include "replication/context.h"

namespace twinstore {

// Builds one OwnerScanRequest for each node that has some of a round's volumes.
class OwnerScanRound {
 public:
  // `header` holds the fields that all the requests share.
  OwnerScanRound(const NodeContext& context, wire::OwnerScanRequest header)
      : context_(context), header_(std::move(header)) {}

  void add_volume(NodeId node, VolumeId volume) { get_request(node, volume).add_volumes(volume); }
  void add_read(NodeId node, const wire::ScanRead& read) {
    *get_request(node, read.volume()).add_reads() = read;
  }
  // Returns their number.
  int send_requests();

 private:
  wire::OwnerScanRequest& get_request(NodeId node, VolumeId volume);

  const NodeContext& context_;
  const wire::OwnerScanRequest header_;
  std::map<NodeId, wire::PeerMessage> messages_;
};

}  // namespace twinstore
