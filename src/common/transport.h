#pragma once

#include <cstddef>
#include <set>
#include <string>

#include "common/ids.h"
#include "common/runtime.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// Each lane has its own connection, so that bulk data delays neither heartbeats nor live writes, and
// counters' bulk data does not queue behind that of other classes.
enum class Lane : uint8_t { kControl, kData, kBulk, kCounterBulk };
inline constexpr int kLaneCount = 4;

constexpr bool is_bulk_lane(Lane lane) { return lane == Lane::kBulk || lane == Lane::kCounterBulk; }
constexpr Lane choose_bulk_lane(WorkClass priority) {
  return priority == WorkClass::kCounter ? Lane::kCounterBulk : Lane::kBulk;
}

// Authenticated messages between nodes and controllers. Call from the event loop.
class Transport {
 public:
  virtual ~Transport() = default;

  // Sets the host:port at which `peer` listens. Repeating the same address has no effect.
  virtual void set_peer_address(PeerId peer, const std::string& address) = 0;

  // Queues `message` and never calls a handler inline; `peer` may be this process. Messages of one lane
  // normally arrive in order, but any may be lost (broken connection, full queue, unknown peer).
  virtual void send(PeerId peer, Lane lane, const wire::PeerMessage& message) = 0;

  // Bytes accepted by send() and not yet written to the network.
  [[nodiscard]] virtual size_t get_queued_bytes(PeerId peer, Lane lane) const = 0;

  // All bytes that have entered that queue. The count never falls.
  [[nodiscard]] virtual uint64_t get_accepted_bytes(PeerId /*peer*/, Lane /*lane*/) const { return 0; }

  // The accepted bytes that may still reach `peer`: it has not acknowledged them, and they are not lost.
  [[nodiscard]] virtual size_t get_unacknowledged_bytes(PeerId peer, Lane lane) const {
    return get_queued_bytes(peer, lane);
  }

  // Whether a message from `peer` has begun to arrive on `lane`, and is incomplete.
  [[nodiscard]] virtual bool is_receiving_message(PeerId /*peer*/, Lane /*lane*/) const { return false; }

  // Whether the data lane to `peer` has carried no large message for seconds although the control lane works.
  [[nodiscard]] virtual bool is_data_lane_stalled(PeerId /*peer*/) const { return false; }

  // Bytes read from `peer` on the lanes other than kControl, unfinished messages included. The count falls
  // when a connection closes.
  [[nodiscard]] virtual uint64_t get_received_data_bytes(PeerId /*peer*/) const { return 0; }

  // Identifies the process of `peer` that has a connection on kControl; absent if none has. A process that
  // exits closes its connections at once.
  [[nodiscard]] virtual std::optional<uint64_t> find_connected_process(PeerId /*peer*/) const { return 0; }

  // The peers as which two processes are running. Only the one that connected first is heard.
  [[nodiscard]] virtual std::set<PeerId> list_duplicate_peers() const { return {}; }
};

// The event loop and the connections of a node's bulk thread. Other threads may only call `runtime.post()`.
struct BulkServices {
  Runtime& runtime;
  Transport& transport;
};

class PeerHandler {
 public:
  virtual ~PeerHandler() = default;
  // The handler may move fields out of `message`.
  virtual void handle_message(PeerId sender, wire::PeerMessage& message) = 0;
};

}  // namespace twinstore
