#include "replication/fetch_server.h"

#include <algorithm>

#include "common/check.h"

namespace twinstore {

wire::PeerMessage make_fetch_reply(const wire::Fetch& fetch, wire::FetchReply::Status status) {
  wire::PeerMessage message;
  wire::FetchReply& reply = *message.mutable_fetch_reply();
  reply.set_volume(fetch.volume());
  reply.set_target_disk(fetch.target_disk());
  reply.set_fetch_id(fetch.fetch_id());
  reply.set_status(status);
  return message;
}

void FetchServer::handle_fetch(NodeId requester, const wire::Fetch& fetch) {
  const WorkClass work_class = fetch.is_urgent() ? WorkClass::kCounter : WorkClass::kResync;
  if (fetch.has_entries()) {
    serve_entries(requester, fetch, work_class);
  } else if (replica_.get_applied().index < fetch.snapshot().minimum_index()) {
    context_.transport.send(requester, Lane::kBulk,
                            make_fetch_reply(fetch, wire::FetchReply::STATUS_UNAVAILABLE));
  } else {
    serve_chunk(requester, fetch, work_class);
  }
}

void FetchServer::serve_entries(NodeId requester, const wire::Fetch& fetch, WorkClass work_class) {
  const wire::EntryRun& run = fetch.entries();
  replica_.get_disk().store.read_log(
      fetch.volume(), {run.epoch(), run.first(), run.last()}, fetch.max_bytes(), work_class,
      lifetime_.bind([this, requester, fetch](const std::vector<LogEntry>& entries) {
        if (entries.empty()) TWINSTORE_PROBE("resync.log_trimmed");
        wire::PeerMessage message = make_fetch_reply(
            fetch, entries.empty() ? wire::FetchReply::STATUS_TRIMMED : wire::FetchReply::STATUS_OK);
        for (const LogEntry& entry : entries) message.mutable_fetch_reply()->add_entries(*entry.payload);
        context_.pacer.send_reply(requester, fetch, std::move(message));
      }));
}

void FetchServer::add_cells(CellPage page, uint64_t max_version, wire::FetchReply& reply) const {
  reply.set_is_last_chunk(page.is_last);
  if (!page.cells.empty()) reply.set_next_key(page.cells.back().first + '\0');
  for (auto& [key, value] : page.cells) {
    if (max_version != 0 && replica_.get_state_machine().get_cell_version(value) > max_version) {
      TWINSTORE_PROBE("resync.omit_logged_cell");
      continue;
    }
    wire::Cell& cell = *reply.add_cells();
    cell.set_key(std::move(key));
    cell.set_value(std::move(value));
  }
}

void FetchServer::serve_chunk(NodeId requester, const wire::Fetch& fetch, WorkClass work_class) {
  const CellScan scan{.space = replica_.get_cells().get_space(),
                      .start_key = fetch.snapshot().start_key(),
                      .max_bytes = fetch.snapshot().omits_cells() ? 1 : fetch.max_bytes(),
                      .estimates_size = fetch.snapshot().needs_state()};
  auto send_page =
      lifetime_.bind([this, requester, fetch, generation = scan.space.generation,
                      checkpoint = replica_.make_checkpoint(fetch.snapshot().needs_state())](CellPage page) {
        const bool is_replaced = generation != replica_.get_cells().get_space().generation;
        wire::PeerMessage message = make_fetch_reply(
            fetch, is_replaced ? wire::FetchReply::STATUS_UNAVAILABLE : wire::FetchReply::STATUS_OK);
        wire::FetchReply& reply = *message.mutable_fetch_reply();
        *reply.mutable_checkpoint() = checkpoint;
        reply.set_newest_index(std::max(replica_.get_applied().index, replica_.get_consistent_index()));
        reply.set_volume_bytes(page.range_bytes);
        if (!fetch.snapshot().omits_cells())
          add_cells(std::move(page), fetch.snapshot().max_version(), reply);
        context_.pacer.send_reply(requester, fetch, std::move(message));
      });
  // The scan reads the store, which must first hold everything up to the checkpoint.
  replica_.write_checkpoint(lifetime_.bind([this, scan, work_class, send_page = std::move(send_page)] {
    replica_.get_disk().store.scan(scan, work_class, send_page);
  }));
}

}  // namespace twinstore
