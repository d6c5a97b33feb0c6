#pragma once

#include "common/runtime.h"
#include "common/state_file.h"
#include "common/timing.h"
#include "common/transport.h"
#include "controller/metadata_store.h"

namespace twinstore {

struct ControllerOptions {
  PeerId id = 0;
  // The settings, nodes and disks of revision 1, with no volumes. Used only while the store is empty,
  // and for the addresses of peers until a map is loaded.
  wire::MapUpdate initial_map;
  Timing timing;
};

// Decides placement, ownership and repair order. It does no I/O of its own, and starts when constructed.
class Controller : public PeerHandler {
 public:
  Controller(ControllerOptions options, Runtime& runtime, Transport& transport, MetadataStore& store,
             StateFile& state_file);

  void handle_message(PeerId sender, wire::PeerMessage& message) override;
};

}  // namespace twinstore
