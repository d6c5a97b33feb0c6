#pragma once

#include <map>

#include "replication/context.h"
#include "replication/pacing/transfer_window.h"

namespace twinstore {

// Copies values into the caches of other nodes, in fragments on the bulk lanes. A value crosses the link
// once, under a window that keeps the link's queue short.
class ValueSender {
 public:
  struct Value {
    ValueId id;
    Payload bytes;
  };

  // One value on its way to a node, and through it to others. Destroying it cancels it.
  class Transfer {
   public:
    [[nodiscard]] bool is_sent() const { return recipients_.empty() || sent_bytes_ == bytes_->size(); }
    // Every recipient has the value, or has timed out.
    [[nodiscard]] bool is_finished() const { return get_min_received_bytes() == bytes_->size(); }

   private:
    friend class ValueSender;

    [[nodiscard]] size_t get_min_received_bytes() const;
    [[nodiscard]] size_t get_unacknowledged_bytes() const;

    Payload bytes_;
    // The fields that all fragments share.
    wire::ValueFragment head_;
    // Each with its received bytes. The first forwards to the others.
    std::vector<std::pair<NodeId, size_t>> recipients_;
    // Its first recipient is never given up.
    bool is_required_ = false;
    bool crosses_link_ = false;
    size_t sent_bytes_ = 0;
    Time progress_time_{};
    Task on_progress_;
  };
  using Transfers = std::vector<std::shared_ptr<Transfer>>;

  explicit ValueSender(const NodeContext& context)
      : context_(context), next_sequence_(context.leases.get_process_id() >> kSequenceShift) {}

  // Sends `value` until the first of `nodes` has it, and to the others until they time out. `on_progress`
  // never runs inline.
  void send_value(const Value& value, VolumeId volume, WorkClass priority, const std::vector<NodeId>& nodes,
                  const Task& on_progress, Transfers& transfers);
  // Stores, forwards and acknowledges a fragment from any node.
  void handle_fragment(wire::PeerMessage& message) const;
  void handle_ack(NodeId sender, const wire::ValueAck& ack);
  void tick();

 private:
  // The random start tells apart the acknowledgements that an earlier process is still due, and leaves room
  // to count below the priority's bits.
  static constexpr int kSequenceShift = 9;

  void send_fragments();
  void send_fragment(Transfer& transfer, size_t max_bytes);
  void report_progress(const Transfer& transfer);

  const NodeContext& context_;
  // By transfer id, which orders them by priority and then by age.
  std::map<uint64_t, std::weak_ptr<Transfer>> transfers_;
  uint64_t next_sequence_;
  TransferWindow window_;
  Lifetime lifetime_;
};

}  // namespace twinstore
