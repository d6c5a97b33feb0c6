#include "storage/disk_log.h"

#include <algorithm>
#include <utility>

#include "common/batching_interval.h"
#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr size_t kMaxGroupBytes = size_t{4} << 20;
constexpr size_t kMaxBacklogBytes = size_t{1} << 30;
constexpr uint64_t kMinRetainedSegmentCount = 8;
constexpr int kMaxRecycledCount = 2;
constexpr Duration kReaderCacheTimeout = 30s;

struct FrameWrite {
  uint64_t end_offset = 0;
  Duration latency{};
};

}  // namespace

DiskLog::DiskLog(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
                 CellStore& cells, LogCatalog catalog, std::shared_ptr<SegmentWriter> writer)
    : executor_(executor),
      disk_(disk),
      cells_(cells),
      catalog_(std::move(catalog)),
      write_queue_(pool, 1),
      read_queue_(pool, 1),
      maintenance_queue_(pool, 1),
      writer_(std::move(writer)),
      reader_(std::make_shared<SegmentReader>(disk)),
      evidence_time_(executor.get_runtime().now()),
      marked_sequence_(catalog_.sequence),
      last_maintenance_sequence_(catalog_.sequence),
      checkpoint_segment_(writer_->get_id()) {}

void DiskLog::append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) {
  for (LogEntry& entry : entries) {
    add_record({RecordType::kEntry, volume, entry.epoch, entry.index, {}}, std::move(entry.payload));
  }
  if (executor_.get_session().is_stopped()) return;
  (groups_.empty() ? get_open_group() : groups_.back()).callbacks.push_back(std::move(on_synced));
}

void DiskLog::write_metadata(VolumeId volume, std::string metadata) {
  add_record({.type = RecordType::kMetadata, .volume = volume},
             std::make_shared<const std::string>(std::move(metadata)));
}

void DiskLog::remove_volume(VolumeId volume) {
  pending_removals_.insert(volume);
  add_record({.type = RecordType::kRemoval, .volume = volume}, nullptr);
}

DiskLog::Group& DiskLog::get_open_group() {
  // Deferring the write lets the rest of this loop turn join the group.
  if (groups_.empty()) executor_.post([this] { start_write(); });
  if (groups_.size() == (write_start_ ? 1 : 0) || groups_.back().byte_count >= kMaxGroupBytes) {
    groups_.push_back({.start_time = executor_.get_runtime().now()});
  }
  return groups_.back();
}

void DiskLog::add_record(LogRecord record, Payload payload) {
  if (payload) record.payload = *payload;
  const size_t byte_count = kRecordHeaderBytes + record.payload.size();
  if (backlog_bytes_ + byte_count > kMaxBacklogBytes) {
    return executor_.get_session().fail(fmt::format("log write backlog exceeds {} bytes", kMaxBacklogBytes));
  }
  backlog_bytes_ += byte_count;
  Group& group = get_open_group();
  group.byte_count += byte_count;
  group.records.push_back(record);
  group.payloads.push_back(std::move(payload));
}

void DiskLog::start_write() {
  Group& group = groups_.front();
  if (group.records.empty()) return finish_write();
  const Time now = executor_.get_runtime().now();
  const Duration elapsed = now - last_write_start_;
  const Duration interval =
      std::max(cells_.get_backpressure_delay(), get_batching_interval(executor_.get_runtime()));
  if (elapsed < interval) return executor_.schedule(interval - elapsed, [this] { start_write(); });
  rotate_segment();
  write_start_ = last_write_start_ = now;
  // Shared with the disk thread, which may outlive this object.
  const auto shared = std::make_shared<std::pair<LogFrame, std::vector<Payload>>>(
      LogFrame{.sequence = catalog_.sequence + 1, .records = std::move(group.records)},
      std::move(group.payloads));
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [writer = writer_, shared] {
        const auto start = SteadyClock::now();
        return writer->write_frame(shared->first.sequence, shared->first.records)
            .map([&](uint64_t end_offset) { return FrameWrite{end_offset, SteadyClock::now() - start}; });
      },
      [this, shared](FrameWrite write) {
        LogFrame& frame = shared->first;
        frame.end_offset = write.end_offset;
        catalog_.apply_frame(writer_->get_id(), frame);
        for (const LogRecord& record : frame.records) {
          if (record.type == RecordType::kRemoval) pending_removals_.extract(record.volume);
        }
        sync_latency_ += (write.latency - sync_latency_) / 8;
        evidence_time_ = last_write_start_;
        finish_write();
      });
}

void DiskLog::finish_write() {
  Group finished = std::move(groups_.front());
  groups_.pop_front();
  write_start_.reset();
  backlog_bytes_ -= finished.byte_count;
  // Only a group that was created while none existed can be empty, so this does not recurse.
  if (!groups_.empty()) start_write();
  executor_.get_session().run_callbacks(std::move(finished.callbacks));
}

// A full segment keeps growing until its successor is ready, so no write waits for one.
void DiskLog::rotate_segment() {
  const uint64_t end_offset = catalog_.segment_ends.rbegin()->second + groups_.front().byte_count;
  if (spare_writer_ && end_offset + kFrameHeaderBytes > writer_->get_initial_size()) {
    writer_ = std::exchange(spare_writer_, nullptr);
    catalog_.segment_ends[writer_->get_id()] = kFirstFrameOffset;
    write_checkpoint();
  } else if (!spare_writer_ && !is_creating_spare_ && end_offset > writer_->get_initial_size() / 2) {
    is_creating_spare_ = true;
    std::string recycled_path;
    if (!recycled_paths_.empty()) {
      recycled_path = std::move(recycled_paths_.back());
      recycled_paths_.pop_back();
      --recycled_count_;
    }
    executor_.execute(
        maintenance_queue_, WorkClass::kBatch,
        [&disk = disk_, segment = writer_->get_id() + 1, recycled_path,
         size = std::min(get_full_segment_bytes(), 2 * writer_->get_initial_size())] {
          return recycled_path.empty() ? SegmentWriter::create(disk, segment, size)
                                       : SegmentWriter::recycle(disk, segment, recycled_path);
        },
        [this](std::shared_ptr<SegmentWriter> writer) {
          spare_writer_ = std::move(writer);
          is_creating_spare_ = false;
        });
  }
}

std::vector<LogRun> DiskLog::get_runs(VolumeId volume) const {
  return pending_removals_.contains(volume) ? std::vector<LogRun>() : catalog_.get_runs(volume);
}

void DiskLog::read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                       std::function<void(std::vector<LogEntry>)> done) {
  const std::optional<SegmentRun> location = catalog_.find_prefix(volume, run);
  if (!location || pending_removals_.contains(volume)) {
    return executor_.post([done = std::move(done)] { done({}); });
  }
  last_read_time_ = executor_.get_runtime().now();
  executor_.execute(
      read_queue_, work_class,
      [=, reader = reader_, end_offset = catalog_.segment_ends.at(location->segment)] {
        return reader->read_entries(volume, *location, end_offset, max_bytes);
      },
      std::move(done));
}

void DiskLog::run_maintenance(uint64_t retention_bytes) {
  retention_bytes_ = retention_bytes;
  if (std::exchange(last_maintenance_sequence_, catalog_.sequence) == catalog_.sequence) probe_device();
  write_checkpoint();
  if (last_read_time_ && executor_.get_runtime().now() - *last_read_time_ > kReaderCacheTimeout) {
    last_read_time_.reset();
    read_queue_.submit(WorkClass::kScrub, [reader = reader_] { reader->clear_cache(); });
  }
}

// The first probe after a write stores the sync mark. Later ones only read, which costs no sync.
void DiskLog::probe_device() {
  if (probe_start_ || !groups_.empty()) return;
  probe_start_ = executor_.get_runtime().now();
  const bool is_marked = std::exchange(marked_sequence_, catalog_.sequence) == catalog_.sequence;
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [writer = writer_, is_marked, sequence = catalog_.sequence] {
        return is_marked ? writer->probe_device() : writer->write_sync_mark(sequence);
      },
      [this] { evidence_time_ = std::exchange(probe_start_, std::nullopt).value_or(evidence_time_); });
}

// Each segment beyond the retention budget is judged alone, so an unapplied entry keeps only its own.
std::set<SegmentId> DiskLog::select_trimmed_segments() {
  std::set<SegmentId> segments;
  uint64_t newer_bytes = 0;
  for (auto item = catalog_.segment_ends.rbegin(); item != catalog_.segment_ends.rend(); ++item) {
    if (newer_bytes > retention_bytes_) segments.insert(item->first);
    newer_bytes += item->second;
  }
  if (segments.empty()) return segments;

  const SegmentId last_candidate = *segments.rbegin();
  std::set<SegmentId> unflushed;
  for (const auto& [id, volume] : catalog_.volumes) {
    const AppliedIndexes applied = cells_.get_applied_indexes(id);
    for (const auto& [segment, run] : volume.runs) {
      if (segment > last_candidate) break;
      if (run.last > applied.written) {
        segments.erase(segment);
      } else if (run.last > applied.durable) {
        unflushed.insert(segment);
      }
    }
  }
  const bool needs_flush = std::erase_if(segments, [&](SegmentId id) { return unflushed.contains(id); }) != 0;
  if (needs_flush && !std::exchange(is_awaiting_flush_, true)) {
    cells_.flush([this] {
      is_awaiting_flush_ = false;
      write_checkpoint();
    });
  }
  return segments;
}

// Does nothing unless a segment was started or can be trimmed.
void DiskLog::write_checkpoint() {
  if (is_writing_checkpoint_) return;
  const std::set<SegmentId> trimmed = select_trimmed_segments();
  if (trimmed.empty() && checkpoint_segment_ == writer_->get_id()) return;
  std::map<SegmentId, uint64_t> trimmed_sizes;
  for (const SegmentId segment : trimmed) trimmed_sizes[segment] = catalog_.segment_ends.at(segment);
  catalog_.remove_segments(trimmed);
  catalog_.cell_sequence = cells_.get_durable_sequence();
  checkpoint_segment_ = writer_->get_id();
  is_writing_checkpoint_ = true;
  executor_.execute(
      maintenance_queue_, WorkClass::kBatch,
      [&disk = disk_, catalog = catalog_] {
        return disk.replace_file(get_manifest_path(disk), encode_manifest(catalog));
      },
      [this, trimmed_sizes] {
        is_writing_checkpoint_ = false;
        for (const auto& [segment, size] : trimmed_sizes) remove_segment(segment, size);
      });
}

void DiskLog::remove_segment(SegmentId segment, uint64_t size) {
  // A short or overgrown file would pass its size on for good. Recovery deletes a leftover ".free" file.
  const uint64_t full_size = get_full_segment_bytes();
  const bool is_recycled =
      recycled_count_ < kMaxRecycledCount && size > full_size / 2 && size < 2 * full_size;
  const std::string recycled_path = is_recycled ? get_segment_path(disk_, segment) + ".free" : "";
  recycled_count_ += is_recycled ? 1 : 0;
  // The lowest class runs after every read that is already queued and may need the file.
  executor_.execute(
      read_queue_, WorkClass::kScrub,
      [=, reader = reader_] { return reader->remove_segment(segment, recycled_path); },
      [this, recycled_path] {
        if (!recycled_path.empty()) recycled_paths_.push_back(recycled_path);
      });
}

uint64_t DiskLog::get_full_segment_bytes() const {
  return std::clamp(retention_bytes_ / kMinRetainedSegmentCount, kMinSegmentBytes, kMaxSegmentBytes);
}

DiskHealth DiskLog::get_health() const {
  const Time now = executor_.get_runtime().now();
  const size_t first_waiting = write_start_ ? 1 : 0;
  const Duration wait = groups_.size() > first_waiting ? now - groups_[first_waiting].start_time : Duration{};
  return {.write_counter = catalog_.sequence,
          .stall = now - std::min(write_start_.value_or(now), probe_start_.value_or(now)),
          .stalled_bytes = static_cast<uint32_t>(write_start_ ? groups_.front().byte_count : 0),
          .evidence_age = now - evidence_time_,
          .sync_latency = sync_latency_,
          // A wait within the batching interval is no sign of congestion.
          .queue_delay = std::max(wait - get_batching_interval(executor_.get_runtime()), Duration{})};
}

Task DiskLog::create_close_task() const {
  const bool needs_mark = marked_sequence_ != catalog_.sequence && !executor_.get_session().get_error();
  return [queues = std::vector{write_queue_, read_queue_, maintenance_queue_}, writer = writer_, needs_mark,
          sequence = catalog_.sequence] {
    for (const WorkQueue& queue : queues) queue.wait_until_idle();
    // The mark only improves damage detection, so a failure to write it is ignored.
    if (needs_mark) std::ignore = writer->write_sync_mark(sequence);
  };
}

}  // namespace twinstore
