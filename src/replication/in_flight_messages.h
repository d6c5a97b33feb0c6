#pragma once

#include <map>
#include <set>
#include <span>
#include <vector>

#include "common/transport.h"

namespace twinstore {

// Remembers messages until their receivers have acknowledged them, or they are lost. Peers repeat
// their requests on a timer, and a second reply would lengthen the backlog that delays the first.
class InFlightMessages {
 public:
  // Equal for a message and its repetitions.
  struct Id {
    PeerId receiver = 0;
    wire::PeerMessage::KindCase kind{};
    VolumeId volume = 0;
    uint64_t call_id = 0;

    auto operator<=>(const Id&) const = default;
  };

  InFlightMessages(Runtime& runtime, Transport& transport) : runtime_(runtime), transport_(transport) {}

  [[nodiscard]] bool contains(const Id& id);
  // Drops `message` if contains(id).
  void send_once(const Id& id, Lane lane, const wire::PeerMessage& message);
  void send_once(const Id& id, Lane lane, wire::PeerMessage&& message) {
    send_once(id, lane, std::as_const(message));
  }
  // Sends one message that answers all of `ids`. It may be the last fragment of a large one.
  void send_message(PeerId receiver, std::span<const Id> ids, Lane lane, const wire::PeerMessage& message);
  void send_message(PeerId receiver, std::span<const Id> ids, Lane lane, wire::PeerMessage&& message) {
    send_message(receiver, ids, lane, std::as_const(message));
  }
  // For a message that waits outside the transport.
  void hold_ids(std::span<const Id> ids) { held_ids_.insert(ids.begin(), ids.end()); }
  void release_ids(std::span<const Id> ids);
  void tick();

 private:
  struct Entry {
    Lane lane = Lane::kData;
    // Transport::get_accepted_bytes() just after the message.
    uint64_t end_offset = 0;
    // How long the entry stays after the message has left the transport's queue.
    Duration retention{};
    Time last_queued_time{};
  };

  // Updates `entry`, and returns whether its message has arrived or is lost.
  bool has_ended(const Id& id, Entry& entry, Time now) const;
  void index_recent_entries();

  Runtime& runtime_;
  Transport& transport_;
  std::map<Id, Entry> entries_;
  std::multiset<Id> held_ids_;
  // Most end by the next tick, before any repetition asks for them.
  std::vector<std::pair<Id, Entry>> recent_entries_;
};

}  // namespace twinstore
