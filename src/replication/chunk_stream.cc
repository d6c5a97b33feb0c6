#include "replication/chunk_stream.h"

#include "common/check.h"

namespace twinstore {
namespace {

// A snapshot retains overwritten cells, so a stream takes a new one after this long, and ends if it has had
// no fetch for as long.
constexpr Duration kMaxSnapshotAge = 10s;

WorkClass get_work_class(const wire::Fetch& fetch) {
  return fetch.is_urgent() ? WorkClass::kCounter : WorkClass::kResync;
}

}  // namespace

ChunkStream::ChunkStream(const Runtime& runtime, Replica& replica, const wire::Fetch& fetch)
    : runtime_(runtime),
      replica_(replica),
      target_(fetch.target_disk()),
      work_class_(get_work_class(fetch)),
      request_{.start_key = fetch.snapshot().start_key(),
               .max_bytes = fetch.max_bytes(),
               .max_version = fetch.snapshot().max_version(),
               .base_version = fetch.snapshot().base_version()} {
  export_chunk();
}

bool ChunkStream::can_serve(const wire::Fetch& fetch) const {
  const wire::Fetch::SnapshotChunk& chunk = fetch.snapshot();
  return is_idle_for(fetch.target_disk()) && !is_finished_ && work_class_ == get_work_class(fetch) &&
         position_.checkpoint().index() >= chunk.minimum_index() && request_.start_key == chunk.start_key() &&
         request_.max_version == chunk.max_version() && request_.base_version == chunk.base_version();
}

bool ChunkStream::is_unused() const {
  return !waiter_ && (is_finished_ || runtime_.now() - delivery_time_ > kMaxSnapshotAge);
}

void ChunkStream::export_chunk() {
  DiskStore& store = replica_.get_disk().store;
  const auto read_cells = [this, &store] {
    store.export_cells(request_, work_class_, lifetime_.bind([this](ExportedCells chunk) {
      chunk_ = std::move(chunk);
      if (waiter_) deliver_chunk();
    }));
  };
  if (request_.snapshot && runtime_.now() - snapshot_time_ < kMaxSnapshotAge) return read_cells();
  snapshot_time_ = runtime_.now();
  request_.space = replica_.get_cells().get_space();
  request_.snapshot.reset();
  *position_.mutable_checkpoint() = replica_.make_checkpoint(false);
  position_.set_newest_index(std::max(replica_.get_applied().index, replica_.get_consistent_index()));
  // The snapshot must hold everything up to the checkpoint.
  replica_.write_checkpoint(nullptr);
  store.create_snapshot(request_.space,
                        lifetime_.bind([this, read_cells](std::shared_ptr<const StoreSnapshot> snapshot) {
                          request_.snapshot = std::move(snapshot);
                          read_cells();
                        }));
}

void ChunkStream::take_chunk(Callback done) {
  waiter_ = std::move(done);
  if (!chunk_) return;
  TWINSTORE_PROBE("resync.serve_chunk_read_ahead");
  deliver_chunk();
}

void ChunkStream::deliver_chunk() {
  ExportedCells chunk = std::exchange(chunk_, std::nullopt).value();
  wire::FetchReply reply = position_;
  reply.set_chunk(std::move(chunk.bytes));
  reply.set_next_key(chunk.next_key);
  reply.set_remaining_bytes(chunk.remaining_bytes);
  delivery_time_ = runtime_.now();
  is_finished_ = chunk.is_last;
  request_.start_key = std::move(chunk.next_key);
  if (!is_finished_) export_chunk();
  std::exchange(waiter_, nullptr)(std::move(reply));
}

}  // namespace twinstore
