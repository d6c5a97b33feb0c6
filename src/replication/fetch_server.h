#pragma once

#include "replication/replica.h"

namespace twinstore {

// Answers other copies' requests for a replica's log entries and snapshot chunks. It keeps no state
// between requests. Any copy may answer, since the requester checks the reply against its lineage.
class FetchServer {
 public:
  FetchServer(const NodeContext& context, Replica& replica) : context_(context), replica_(replica) {}

  void handle_fetch(NodeId requester, const wire::Fetch& fetch);

 private:
  void serve_entries(NodeId requester, const wire::Fetch& fetch, WorkClass work_class);
  void serve_chunk(NodeId requester, const wire::Fetch& fetch, WorkClass work_class);
  void add_cells(CellPage page, uint64_t max_version, wire::FetchReply& reply) const;

  const NodeContext& context_;
  Replica& replica_;
  Lifetime lifetime_;
};

// A reply to `fetch` that holds no data.
wire::PeerMessage make_fetch_reply(const wire::Fetch& fetch, wire::FetchReply::Status status);

}  // namespace twinstore
