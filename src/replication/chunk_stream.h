#pragma once

#include "replication/replica.h"

namespace twinstore {

// Exports consecutive chunks of a replica for one target, and stays one chunk ahead of its fetches. It is
// only a cache: a target may continue from any key at any source.
class ChunkStream {
 public:
  // The reply has its checkpoint, its cells and their position.
  using Callback = std::function<void(wire::FetchReply)>;

  // Starts to export the chunk that `fetch` asks for. The replica has applied its minimum index.
  ChunkStream(const Runtime& runtime, Replica& replica, const wire::Fetch& fetch);

  // Whether the next chunk answers `fetch`.
  [[nodiscard]] bool can_serve(const wire::Fetch& fetch) const;
  // Passes the next chunk to `done`, inline if it is ready. `done` must not destroy the stream.
  void take_chunk(Callback done);
  // Whether no fetch waits for it, and none is expected.
  [[nodiscard]] bool is_unused() const;
  // Whether it serves `target`, and no fetch waits for it.
  [[nodiscard]] bool is_idle_for(DiskId target) const { return target == target_ && !waiter_; }

 private:
  void export_chunk();
  void deliver_chunk();

  const Runtime& runtime_;
  Replica& replica_;
  const DiskId target_;
  const WorkClass work_class_;
  // Of the next chunk.
  CellExport request_;
  // The position of `request_.snapshot`, and when it was taken.
  wire::FetchReply position_;
  Time snapshot_time_{};
  std::optional<ExportedCells> chunk_;
  Callback waiter_;
  Time delivery_time_{};
  bool is_finished_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
