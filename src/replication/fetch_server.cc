#include "replication/fetch_server.h"

#include <algorithm>

#include "cluster/outvoted_copy.h"
#include "common/check.h"

namespace twinstore {
namespace {

// A longer reply to an urgent fetch is paced across the link, so that it cannot delay heartbeats.
constexpr size_t kMaxUnpacedReplyBytes = 16 << 10;
constexpr Duration kPendingNoticeInterval = kFetchTimeout / 5;

}  // namespace

wire::PeerMessage make_fetch_reply(const wire::Fetch& fetch, wire::FetchReply::Status status) {
  wire::PeerMessage message;
  wire::FetchReply& reply = *message.mutable_fetch_reply();
  reply.set_volume(fetch.volume());
  reply.set_target_disk(fetch.target_disk());
  reply.set_fetch_id(fetch.fetch_id());
  reply.set_status(status);
  return message;
}

wire::FetchReply copy_reply_head(const wire::FetchReply& reply) {
  wire::FetchReply head;
  head.set_volume(reply.volume());
  head.set_target_disk(reply.target_disk());
  head.set_fetch_id(reply.fetch_id());
  return head;
}

// The bound keeps a disk that hung for long from repelling its node's fetches for longer still.
void FetchServer::record_delay(const ActiveRead& read) const {
  context_.pacer.record_read_delay(std::min(context_.runtime.now() - read.start_time, kFetchTimeout));
}

void FetchServer::tick() {
  streams_.remove_if([](const ChunkStream& stream) { return stream.is_unused(); });
  const Time now = context_.runtime.now();
  for (auto& [id, read] : active_reads_) {
    record_delay(read);
    if (now < read.notice_time) continue;
    // A hung disk lets the fetch time out, so that the requester tries another source.
    const DiskHealth health = replica_.get_disk().store.get_health();
    if (std::max(health.stall, health.io_stall) >= kFetchTimeout) continue;
    read.notice_time = now + kPendingNoticeInterval;
    context_.transport.send(read.requester, Lane::kData,
                            make_fetch_reply(read.fetch, wire::FetchReply::STATUS_PENDING));
  }
}

void FetchServer::send_reply(NodeId requester, const wire::Fetch& fetch, wire::PeerMessage reply) {
  if (const auto read = active_reads_.extract(fetch.fetch_id())) record_delay(read.mapped());
  send_fetch_reply(context_, requester, fetch, std::move(reply));
}

void send_fetch_reply(const NodeContext& context, NodeId requester, const wire::Fetch& fetch,
                      wire::PeerMessage reply) {
  if (reply.fetch_reply().status() != wire::FetchReply::STATUS_OK) {
    context.transport.send(requester, Lane::kData, make_fetch_reply(fetch, reply.fetch_reply().status()));
  } else if (fetch.is_urgent() && (!context.map.are_in_different_sites(context.node, requester) ||
                                   reply.ByteSizeLong() <= kMaxUnpacedReplyBytes)) {
    context.transport.send(requester, Lane::kBulk, reply);
  } else {
    context.pacer.send_reply(requester, fetch, std::move(reply));
  }
}

void FetchServer::handle_fetch(NodeId requester, const wire::Fetch& fetch) {
  const WorkClass work_class = fetch.is_urgent() ? WorkClass::kCounter : WorkClass::kResync;
  const Time now = context_.runtime.now();
  active_reads_[fetch.fetch_id()] = {requester, fetch, now, now + kPendingNoticeInterval};
  if (fetch.has_entries()) {
    serve_entries(requester, fetch, work_class);
  } else if (replica_.get_applied().index < fetch.snapshot().minimum_index() ||
             is_outvoted(context_.map.get_volume(fetch.volume()), replica_.get_disk().id)) {
    send_reply(requester, fetch, make_fetch_reply(fetch, wire::FetchReply::STATUS_UNAVAILABLE));
  } else if (fetch.snapshot().needs_state()) {
    serve_state(requester, fetch, work_class);
  } else {
    serve_chunk(requester, fetch);
  }
}

void FetchServer::serve_entries(NodeId requester, const wire::Fetch& fetch, WorkClass work_class) {
  const wire::EntryRun& run = fetch.entries();
  replica_.get_disk().store.read_partial_log(
      fetch.volume(), {run.epoch(), run.first(), run.last()}, fetch.max_bytes(), work_class,
      make_fetch_filter(fetch),
      lifetime_.bind([this, requester, fetch](const std::vector<LogEntry>& entries) {
        if (entries.empty()) TWINSTORE_PROBE("resync.log_trimmed");
        wire::PeerMessage message = make_fetch_reply(
            fetch, entries.empty() ? wire::FetchReply::STATUS_TRIMMED : wire::FetchReply::STATUS_OK);
        for (const LogEntry& entry : entries) message.mutable_fetch_reply()->add_entries(*entry.payload);
        send_reply(requester, fetch, std::move(message));
      }));
}

void FetchServer::serve_state(NodeId requester, const wire::Fetch& fetch, WorkClass work_class) {
  wire::PeerMessage message = make_fetch_reply(fetch, wire::FetchReply::STATUS_OK);
  wire::FetchReply& reply = *message.mutable_fetch_reply();
  *reply.mutable_checkpoint() = replica_.make_checkpoint(true);
  reply.set_newest_index(std::max(replica_.get_applied().index, replica_.get_consistent_index()));
  auto send_state = lifetime_.bind(
      [this, requester, fetch, message = std::move(message)](const ExportedCells& estimate) mutable {
        message.mutable_fetch_reply()->set_remaining_bytes(estimate.remaining_bytes);
        send_reply(requester, fetch, std::move(message));
      });
  // The estimate covers only what the store holds.
  replica_.write_checkpoint(lifetime_.bind([this, work_class, send_state = std::move(send_state)]() mutable {
    replica_.get_disk().store.export_cells({.space = replica_.get_cells().get_space()}, work_class,
                                           std::move(send_state));
  }));
}

void FetchServer::serve_chunk(NodeId requester, const wire::Fetch& fetch) {
  auto stream =
      std::ranges::find_if(streams_, [&](const ChunkStream& other) { return other.can_serve(fetch); });
  if (stream == streams_.end()) {
    streams_.remove_if([&](const ChunkStream& other) { return other.is_idle_for(fetch.target_disk()); });
    stream = streams_.emplace(streams_.end(), context_.runtime, replica_, fetch);
  }
  stream->take_chunk([this, requester, fetch](wire::FetchReply chunk) {
    wire::PeerMessage message;
    *message.mutable_fetch_reply() = std::move(chunk);
    message.MergeFrom(make_fetch_reply(fetch, wire::FetchReply::STATUS_OK));
    send_reply(requester, fetch, std::move(message));
  });
}

}  // namespace twinstore
