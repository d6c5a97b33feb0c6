#include "replication/salvage_source.h"

#include "replication/entry_body.h"
#include "storage/value_reference.h"

namespace twinstore {
namespace {

using ReadCallback = std::function<void(wire::SalvageRead)>;

void read_epoch_state(Replica& replica, wire::SalvageRead reply, ReadCallback done) {
  const LogRun run{reply.epoch(), reply.index(), reply.index()};
  replica.get_disk().store.read_log(
      replica.get_volume(), run, 1, WorkClass::kBatch,
      [reply = std::move(reply), done = std::move(done)](const std::vector<LogEntry>& entries) mutable {
        const EntryBody body = entries.empty() ? EntryBody() : decode_entry_body(*entries.front().payload);
        if (!body.command.empty()) {
          reply.mutable_state()->set_index(body.commit_index);
          reply.mutable_state()->set_state(std::string(body.command));
        }
        done(std::move(reply));
      });
}

void read_cells(Replica& replica, CellSpace space, wire::SalvageRead reply, ReadCallback done) {
  constexpr size_t kPageBytes = 1 << 20;
  std::string start_key = reply.start_key();
  replica.get_disk().store.scan({.space = space, .start_key = std::move(start_key), .max_bytes = kPageBytes},
                                WorkClass::kBatch,
                                [reply = std::move(reply), done = std::move(done)](CellPage page) mutable {
                                  for (auto& [key, value] : page.cells) {
                                    if (!reply.accepts_placeholders() && find_placeholder(value)) return;
                                    wire::Cell& cell = *reply.add_cells();
                                    cell.set_key(std::move(key));
                                    cell.set_value(std::move(value));
                                  }
                                  done(std::move(reply));
                                });
}

}  // namespace

void serve_salvage_read(Replica& replica, const wire::SalvageRead& request, ReadCallback done) {
  if (request.kind() == wire::SalvageRead::KIND_EPOCH_STATE)
    return read_epoch_state(replica, request, std::move(done));
  const wire::ReplicaHeader::Staging* staging = replica.find_staging();
  const bool is_staged = staging != nullptr && staging->checkpoint().index() == request.index();
  if (!is_staged && replica.get_applied().index < request.index()) return done(request);
  if (request.kind() == wire::SalvageRead::KIND_SNAPSHOT_CELLS) {
    CellSpace space = replica.get_cells().get_space();
    if (is_staged) ++space.generation;
    return read_cells(replica, space, request, std::move(done));
  }
  wire::SalvageRead reply = request;
  *reply.mutable_state() = is_staged ? staging->checkpoint() : replica.make_checkpoint(true);
  done(std::move(reply));
}

}  // namespace twinstore
