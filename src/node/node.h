#pragma once

#include <vector>

#include "common/http.h"
#include "common/runtime.h"
#include "common/state_file.h"
#include "common/timing.h"
#include "common/transport.h"
#include "storage/disk_store.h"

namespace twinstore {

struct NodeOptions {
  NodeId id = 0;
  std::vector<DiskId> disks;
  // The caller has given their addresses to the transport.
  std::vector<PeerId> controllers;
  Timing timing;
};

// A storage node: holds replicas, serves clients and coordinates transactions. It does no I/O of its
// own, and starts when constructed.
class Node : public PeerHandler {
 public:
  Node(NodeOptions options, Runtime& runtime, Transport& transport, DiskOpener& disk_opener,
       StateFile& state_file);

  void handle_message(PeerId sender, wire::PeerMessage& message) override;
  HttpHandler& get_http_handler();
};

}  // namespace twinstore
