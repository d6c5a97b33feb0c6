#pragma once

#include "cluster/cluster_map.h"
#include "common/commit_limits.h"
#include "common/memory_budget.h"
#include "common/message_cache.h"
#include "common/runtime.h"
#include "common/transport.h"
#include "replication/in_flight_messages.h"
#include "replication/lease_table.h"
#include "replication/link_scheduler.h"
#include "replication/message_assembler.h"
#include "replication/pacing/resync_pacer.h"
#include "replication/read_backlog.h"
#include "replication/value_cache.h"
#include "storage/disk_store.h"

namespace twinstore {

// The period at which a node calls tick() on its parts.
inline constexpr Duration kTickInterval = 20ms;

// The services of one node that all its volumes share. They outlive the volumes.
struct NodeContext {
  NodeId node;
  Runtime& runtime;
  Transport& transport;
  const ClusterMap& map;
  LeaseTable& leases;
  const ElapsedClock& elapsed_clock;
  ResyncPacer& pacer;
  CommitLimits commit_limits{};
  MemoryBudget memory{};
  mutable InFlightMessages in_flight{runtime, transport};
  mutable LinkScheduler link{node, runtime, transport, map, leases, elapsed_clock, in_flight};
  mutable MessageAssembler fragments{runtime, transport};
  mutable ValueCache values{runtime, map};
  mutable MessageCache messages{};

  // Returns an empty message to fill and send at once. See MessageCache for the kinds.
  wire::PeerMessage& reset_message(wire::PeerMessage::KindCase kind) const {
    return *messages.reset_message(kind);
  }

  void send_to_disk(DiskId disk, Lane lane, wire::PeerMessage message) const {
    transport.send(map.get_disk(disk).node(), lane, message);
  }

  // Whether a read that `asked_disk` has not answered in time must wait instead of going to `next_disk`: the
  // reply may be arriving, and a second one would share the link with it.
  [[nodiscard]] bool should_await_bulk_reply(DiskId asked_disk, DiskId next_disk,
                                             Lane lane = Lane::kBulk) const {
    const wire::DiskInfo* asked = map.find_disk(asked_disk);
    return asked != nullptr && asked->state() == wire::DISK_STATE_UP &&
           map.are_in_different_sites(node, map.get_disk(next_disk).node()) &&
           leases.get_unreachable_duration(asked->node()) == 0ns &&
           (transport.is_receiving_message(asked->node(), lane) || fragments.is_receiving(asked->node()));
  }

  // To every node, this one included.
  void broadcast(const wire::PeerMessage& message) const {
    for (const auto& [id, info] : map.get_nodes()) transport.send(id, Lane::kData, message);
  }

  // Sends to the owner in this node's map, which handles the message once its own map is as recent.
  // Returns the owner's node, or 0 if there is none.
  NodeId send_to_owner(VolumeId volume, wire::PeerMessage& message) const {
    const wire::VolumeConfig& config = map.get_volume(volume).config();
    if (config.owner() == 0) return 0;
    const NodeId owner = map.get_disk(config.owner()).node();
    message.set_required_revision(std::max(message.required_revision(), config.revision()));
    transport.send(owner, Lane::kData, message);
    return owner;
  }
  NodeId send_to_owner(VolumeId volume, wire::PeerMessage&& message) const {
    return send_to_owner(volume, message);
  }
};

// An open disk of this node. The store outlives the disk's replicas.
struct LocalDisk {
  DiskId id;
  Incarnation incarnation;
  DiskStore& store;
  std::shared_ptr<ReadBacklog> read_backlog = std::make_shared<ReadBacklog>();
  // Set by HistoryCheck. The node then closes the disk.
  std::shared_ptr<bool> has_diverged_copy = std::make_shared<bool>(false);
};

}  // namespace twinstore
