#pragma once

#include <map>

#include "replication/context.h"

namespace twinstore {

// Builds one OwnerScanRequest for each node that owns some of a round's volumes.
class OwnerScanRound {
 public:
  // `header` holds the fields that all the requests share.
  OwnerScanRound(const NodeContext& context, wire::OwnerScanRequest header)
      : context_(context), header_(std::move(header)) {}

  // These ignore a volume that has no owner.
  void add_volume(VolumeId volume);
  void add_read(const wire::ScanRead& read);
  void send_requests();

 private:
  wire::OwnerScanRequest* find_request(VolumeId volume);

  const NodeContext& context_;
  const wire::OwnerScanRequest header_;
  std::map<NodeId, wire::PeerMessage> messages_;
};

}  // namespace twinstore
