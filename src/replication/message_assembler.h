#pragma once

#include <map>
#include <optional>

#include "common/transport.h"

namespace twinstore {

// Acknowledges and joins the fragments that other nodes' LinkSchedulers send. A message that lacks a fragment
// is lost.
class MessageAssembler {
 public:
  MessageAssembler(Runtime& runtime, Transport& transport) : runtime_(runtime), transport_(transport) {}

  // Returns the message that `fragment` completes.
  std::optional<wire::PeerMessage> add_fragment(NodeId sender, wire::MessageFragment& fragment);
  // Whether `sender` is transmitting, and has further data for this node.
  [[nodiscard]] bool is_receiving(NodeId sender) const;
  void tick();

 private:
  struct PartialMessage {
    std::string bytes;
    Time arrival_time{};
  };

  Runtime& runtime_;
  Transport& transport_;
  // By sender and message id.
  std::map<std::pair<NodeId, uint64_t>, PartialMessage> partial_messages_;
  // Until when a further fragment is expected.
  std::map<NodeId, Time> receiving_end_times_;
};

}  // namespace twinstore
