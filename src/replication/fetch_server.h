#pragma once

#include <list>

#include "replication/chunk_stream.h"

namespace twinstore {

// A fetch fails after this long without a reply or a sign of one.
inline constexpr Duration kFetchTimeout = 5s;

// Answers other copies' requests for a replica's log entries and snapshot chunks. No request depends on an
// earlier one. Any copy may answer, since the requester checks the reply against its lineage.
class FetchServer {
 public:
  FetchServer(const NodeContext& context, Replica& replica) : context_(context), replica_(replica) {}

  void handle_fetch(NodeId requester, const wire::Fetch& fetch);
  // Tells the requesters of unfinished reads to keep waiting, and ends unused streams.
  void tick();

 private:
  struct ActiveRead {
    NodeId requester = 0;
    wire::Fetch fetch;
    Time start_time{};
    Time notice_time{};
  };

  void record_delay(const ActiveRead& read) const;
  void serve_entries(NodeId requester, const wire::Fetch& fetch, WorkClass work_class);
  void serve_state(NodeId requester, const wire::Fetch& fetch, WorkClass work_class);
  void serve_chunk(NodeId requester, const wire::Fetch& fetch);
  void send_reply(NodeId requester, const wire::Fetch& fetch, wire::PeerMessage reply);

  const NodeContext& context_;
  Replica& replica_;
  // By fetch id.
  std::map<uint64_t, ActiveRead> active_reads_;
  std::list<ChunkStream> streams_;
  Lifetime lifetime_;
};

// A reply to `fetch` that holds no data.
wire::PeerMessage make_fetch_reply(const wire::Fetch& fetch, wire::FetchReply::Status status);
// Sends the reply to `fetch` at the pace that its urgency allows.
void send_fetch_reply(const NodeContext& context, NodeId requester, const wire::Fetch& fetch,
                      wire::PeerMessage reply);
// The fields of `reply` that name its fetch.
wire::FetchReply copy_reply_head(const wire::FetchReply& reply);

}  // namespace twinstore
