#include "net/data_lane.h"

namespace twinstore {
namespace {

// One task of the node's loop handles at most this many, so that timers and heartbeats can come between.
constexpr size_t kMaxIncomingBatchCount = 64;
// Beyond this the node's loop is far behind, and messages are dropped.
constexpr size_t kMaxIncomingBytes = 256 << 20;
constexpr Duration kBacklogInterval = 5ms;
// A shorter queue has usually been written by the time anyone could ask.
constexpr size_t kMinPublishedBytes = 16 << 10;

}  // namespace

DataLane::DataLane(PeerId self, EventLoop& loop, Transport& main_transport, PeerThread& thread)
    : self_(self), loop_(loop), main_transport_(main_transport), thread_(thread) {}

void DataLane::start(PeerHandler& handler) {
  handler_ = &handler;
  thread_.start(*this);
}

void DataLane::set_peer_address(PeerId peer, const std::string& address) {
  main_transport_.set_peer_address(peer, address);
  thread_.get_services().runtime.post(
      [this, peer, address] { thread_.get_services().transport.set_peer_address(peer, address); });
}

void DataLane::send(PeerId peer, Lane lane, wire::PeerMessage message) {
  if (!is_on_thread(peer, lane)) return main_transport_.send(peer, lane, std::move(message));
  if (outgoing_.empty()) loop_.post_at_end_of_turn([this] { post_outgoing(); });
  const size_t bytes = message.ByteSizeLong();
  backlogs_[peer].posted_bytes.fetch_add(bytes, std::memory_order_relaxed);
  outgoing_.push_back({peer, bytes, std::move(message)});
}

size_t DataLane::get_queued_bytes(PeerId peer, Lane lane) const {
  if (!is_on_thread(peer, lane)) return main_transport_.get_queued_bytes(peer, lane);
  return backlogs_[peer].posted_bytes + backlogs_[peer].queued_bytes;
}

void DataLane::post_outgoing() {
  auto batch = std::make_shared<Batch>(std::exchange(outgoing_, {}));
  outgoing_.reserve(batch->size());
  thread_.get_services().runtime.post([this, batch = std::move(batch)] { send_batch(*batch); });
}

void DataLane::send_batch(Batch& batch) {
  const BulkServices services = thread_.get_services();
  for (Envelope& envelope : batch) {
    services.transport.send(envelope.peer, Lane::kData, std::move(envelope.message));
    Backlog& backlog = backlogs_[envelope.peer];
    if (const size_t bytes = services.transport.get_queued_bytes(envelope.peer, Lane::kData);
        bytes >= kMinPublishedBytes) {
      backlog.queued_bytes = bytes;
      if (backlogged_peers_.empty())
        services.runtime.schedule(kBacklogInterval, [this] { publish_backlogs(); });
      backlogged_peers_.insert(envelope.peer);
    }
    backlog.posted_bytes.fetch_sub(envelope.bytes, std::memory_order_relaxed);
  }
}

void DataLane::publish_backlogs() {
  const BulkServices services = thread_.get_services();
  std::erase_if(backlogged_peers_, [&](PeerId peer) {
    return (backlogs_[peer].queued_bytes = services.transport.get_queued_bytes(peer, Lane::kData)) == 0;
  });
  if (!backlogged_peers_.empty()) services.runtime.schedule(kBacklogInterval, [this] { publish_backlogs(); });
}

void DataLane::handle_message(PeerId sender, wire::PeerMessage& message) {
  if (incoming_bytes_.load(std::memory_order_relaxed) > kMaxIncomingBytes) return;
  if (incoming_.empty()) thread_.get_services().runtime.post([this] { post_incoming(); });
  incoming_.push_back({sender, sizeof(Envelope) + message.ByteSizeLong(), std::move(message)});
  if (incoming_.size() >= kMaxIncomingBatchCount) post_incoming();
}

void DataLane::post_incoming() {
  if (incoming_.empty()) return;
  auto batch = std::make_shared<Batch>(std::exchange(incoming_, {}));
  incoming_.reserve(batch->size());
  size_t bytes = 0;
  for (const Envelope& envelope : *batch) bytes += envelope.bytes;
  incoming_bytes_ += bytes;
  loop_.post([this, bytes, batch = std::move(batch)] {
    for (Envelope& envelope : *batch) handler_->handle_message(envelope.peer, envelope.message);
    incoming_bytes_ -= bytes;
  });
}

}  // namespace twinstore
