#include "replication/staged_cells.h"

namespace twinstore {

void read_staged_cells(Replica& replica, const wire::StagedCells& request,
                       std::function<void(wire::StagedCells)> done) {
  constexpr size_t kPageBytes = 1 << 20;
  const wire::ReplicaHeader::Staging* staging = replica.find_staging();
  CellSpace space = replica.get_cells().get_space();
  if (staging != nullptr && staging->checkpoint().index() == request.snapshot_index()) {
    ++space.generation;
  } else if (replica.get_applied().index < request.snapshot_index()) {
    return done(request);
  }
  replica.get_disk().store.scan({.space = space, .start_key = request.start_key(), .max_bytes = kPageBytes},
                                WorkClass::kBatch,
                                [reply = request, done = std::move(done)](CellPage page) mutable {
                                  for (auto& [key, value] : page.cells) {
                                    wire::Cell& cell = *reply.add_cells();
                                    cell.set_key(std::move(key));
                                    cell.set_value(std::move(value));
                                  }
                                  done(std::move(reply));
                                });
}

}  // namespace twinstore
