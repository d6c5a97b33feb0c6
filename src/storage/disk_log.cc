#include "storage/disk_log.h"

#include <algorithm>
#include <utility>

#include "common/batching_interval.h"
#include "disk/aligned_buffer.h"
#include "storage/disk_layout.h"

namespace twinstore {
namespace {

constexpr size_t kMaxCommitGroupBytes = size_t{4} << 20;
constexpr size_t kMaxVolumeGroupBytes = size_t{512} << 10;
// The least time between two syncs for entries that no commit waits for
// (journal/decisions/storage-throughput.md).
constexpr Duration kLazySyncInterval = 40ms;
constexpr size_t kMaxBacklogBytes = size_t{1} << 30;
constexpr uint64_t kMinRetainedSegmentCount = 8;
constexpr int kMaxRecycledCount = 2;
constexpr size_t kMaxCompactingCount = 8;
// By then a commit log's entries in a sealed segment are applied, and its other members have them.
constexpr Duration kGroupingDelay = 5s;
// A segment with more padding than this fraction of it is rewritten (journal/decisions/log-block-rewrite.md).
constexpr uint64_t kSegmentBytesPerPaddingByte = 4;
// Padding that awaits its rewrite may take the log to this multiple of the retention.
constexpr uint64_t kMaxBytesPerRetainedByte = 2;
constexpr Duration kReaderCacheTimeout = 30s;
// The latest write has this fraction of the weight in a moving average.
constexpr int kAverageDivisor = 8;

struct FrameWrite {
  uint64_t end_offset = 0;
  Duration latency{};
  size_t queue_length = 0;
};

struct LogRead {
  std::vector<LogEntry> entries;
  bool lacks_index = false;
};

}  // namespace

void DiskLog::Group::add_group(Group other) {
  if (records.empty() && callbacks.empty()) {
    *this = std::move(other);
    return;
  }
  byte_count += other.byte_count;
  records.insert(records.end(), other.records.begin(), other.records.end());
  std::ranges::move(other.payloads, std::back_inserter(payloads));
  std::ranges::move(other.callbacks, std::back_inserter(callbacks));
}

DiskLog::DiskLog(AsyncExecutor& executor, const std::shared_ptr<ThreadPool>& pool, Disk& disk,
                 CellStore& cells, LogCatalog catalog, std::shared_ptr<SegmentWriter> writer)
    : executor_(executor),
      disk_(disk),
      cells_(cells),
      catalog_(std::move(catalog)),
      write_queue_(pool, 1),
      read_queue_(pool, 1),
      maintenance_queue_(pool, 1),
      compaction_queue_(pool, 1),
      writer_(std::move(writer)),
      reader_(std::make_shared<SegmentReader>(disk)),
      progress_(std::make_shared<LogProgress>(executor.get_runtime().now())),
      marked_sequence_(catalog_.sequence),
      last_maintenance_sequence_(catalog_.sequence) {}

void DiskLog::append(VolumeId volume, std::vector<LogEntry> entries, Task on_synced) {
  is_volume_group_urgent_ |= entries.empty() && !is_commit_log(volume);
  for (LogEntry& entry : entries) {
    is_volume_group_urgent_ |= is_awaited_entry(*entry.payload) && !is_commit_log(volume);
    add_record({RecordType::kEntry, volume, entry.epoch, entry.index, {}}, std::move(entry.payload));
  }
  if (executor_.get_session().is_stopped()) return;
  std::deque<Group>& groups = is_commit_log(volume) ? commit_groups_ : volume_groups_;
  (groups.empty() ? get_open_group(volume) : groups.back()).callbacks.push_back(std::move(on_synced));
  schedule_write();
}

void DiskLog::write_metadata(VolumeId volume, std::string metadata) {
  add_record({.type = RecordType::kMetadata, .volume = volume},
             std::make_shared<const std::string>(std::move(metadata)));
}

void DiskLog::remove_volume(VolumeId volume) {
  pending_removals_.insert(volume);
  add_record({.type = RecordType::kRemoval, .volume = volume}, nullptr);
}

void DiskLog::trim_volumes(const std::map<VolumeId, LogIndex>& last_indexes, Task on_durable) {
  for (const auto& [volume, index] : last_indexes) catalog_.remove_entries(volume, {kAnyEpoch, 0, index});
  write_manifest(std::move(on_durable));
}

DiskLog::Group& DiskLog::get_open_group(VolumeId volume) {
  std::deque<Group>& groups = is_commit_log(volume) ? commit_groups_ : volume_groups_;
  // The next frame takes the first group, so no later entry of a commit log overtakes the outline.
  if (volume == kOutlineVolumeId && !groups.empty()) return groups.front();
  if (groups.empty() ||
      groups.back().byte_count >= (is_commit_log(volume) ? kMaxCommitGroupBytes : kMaxVolumeGroupBytes))
    groups.push_back({.start_time = executor_.get_runtime().now()});
  return groups.back();
}

void DiskLog::add_record(LogRecord record, Payload payload) {
  if (payload) record.payload = *payload;
  const size_t byte_count = kRecordHeaderBytes + record.payload.size();
  if (backlog_bytes_ + byte_count > kMaxBacklogBytes) {
    return executor_.get_session().fail(fmt::format("log write backlog exceeds {} bytes", kMaxBacklogBytes));
  }
  backlog_bytes_ += byte_count;
  Group& group = get_open_group(record.volume);
  group.byte_count += byte_count;
  group.records.push_back(record);
  group.payloads.push_back(std::move(payload));
  if (record.type == RecordType::kEntry) return;
  is_volume_group_urgent_ |= !is_commit_log(record.volume);
  schedule_write();
}

Time DiskLog::get_write_time() const {
  const bool is_lazy = commit_groups_.empty() && !is_volume_group_urgent_ && volume_groups_.size() == 1 &&
                       volume_groups_.front().byte_count < kMaxVolumeGroupBytes / 2;
  return last_write_start_ +
         std::max(cells_.get_backpressure_delay(),
                  is_lazy ? kLazySyncInterval : get_batching_interval(executor_.get_runtime()));
}

// Deferring even a write that is due lets the rest of this loop turn join it.
void DiskLog::schedule_write() {
  if (is_writing_ || (commit_groups_.empty() && volume_groups_.empty())) return;
  const Time now = executor_.get_runtime().now();
  const Time time = std::max(now, get_write_time());
  if (scheduled_write_time_ && *scheduled_write_time_ <= time) return;
  scheduled_write_time_ = time;
  write_timer_.reset();
  Task task = write_timer_.bind([this] { start_write(); });
  if (time == now) return executor_.post(std::move(task));
  executor_.schedule(time - now, std::move(task));
}

void DiskLog::start_write() {
  scheduled_write_time_.reset();
  Group frame_group;
  for (std::deque<Group>* groups : {&commit_groups_, &volume_groups_}) {
    if (groups->empty()) continue;
    frame_group.add_group(std::move(groups->front()));
    groups->pop_front();
  }
  is_volume_group_urgent_ &= !volume_groups_.empty();
  if (frame_group.records.empty()) return finish_write(std::move(frame_group.callbacks));
  rotate_segment(frame_group.byte_count);
  is_writing_ = true;
  last_write_start_ = executor_.get_runtime().now();
  progress_->record_submission();
  writing_bytes_ = frame_group.byte_count;
  // Shared with the disk thread, which may outlive this object.
  const auto shared = std::make_shared<std::pair<LogFrame, std::vector<Payload>>>(
      LogFrame{.sequence = catalog_.sequence + 1, .records = std::move(frame_group.records)},
      std::move(frame_group.payloads));
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [writer = writer_, shared, &disk = disk_, progress = progress_, time = last_write_start_] {
        const size_t queue_length = disk.get_queue_length();
        const auto start = SteadyClock::now();
        return progress
            ->run_operation(
                time, [&] { return writer->write_frame(shared->first.sequence, shared->first.records); })
            .map([&](uint64_t end_offset) {
              return FrameWrite{end_offset, SteadyClock::now() - start, queue_length};
            });
      },
      [this, shared, callbacks = std::move(frame_group.callbacks)](FrameWrite write) mutable {
        LogFrame& frame = shared->first;
        frame.end_offset = write.end_offset;
        const uint64_t previous_end = catalog_.segment_ends.rbegin()->second;
        padding_bytes_[writer_->get_id()] += align_up(previous_end) - previous_end;
        catalog_.apply_frame(writer_->get_id(), frame);
        for (const LogRecord& record : frame.records) {
          if (record.type == RecordType::kRemoval) pending_removals_.extract(record.volume);
        }
        sync_latency_ += (write.latency - sync_latency_) / kAverageDivisor;
        sync_bytes_ += (static_cast<double>(align_up(writing_bytes_)) - sync_bytes_) / kAverageDivisor;
        sync_queue_length_ +=
            (static_cast<double>(write.queue_length) - sync_queue_length_) / kAverageDivisor;
        finish_write(std::move(callbacks));
      });
}

void DiskLog::finish_write(std::vector<Task> callbacks) {
  is_writing_ = false;
  backlog_bytes_ -= std::exchange(writing_bytes_, 0);
  // Only the last group of a queue can lack records, so this starts a frame and does not recurse.
  if (backlog_bytes_ != 0 && get_write_time() <= executor_.get_runtime().now()) {
    start_write();
  } else {
    schedule_write();
  }
  executor_.get_session().run_callbacks(std::move(callbacks));
}

// A full segment keeps growing until its successor is ready, so no write waits for one.
void DiskLog::rotate_segment(size_t frame_bytes) {
  const uint64_t end_offset = align_up(catalog_.segment_ends.rbegin()->second) + frame_bytes;
  if (spare_writer_ && end_offset + kFrameHeaderBytes > writer_->get_frame_limit()) {
    seal_segment(std::exchange(writer_, std::exchange(spare_writer_, nullptr)));
    catalog_.segment_ends[writer_->get_id()] = kFirstFrameOffset;
    is_manifest_stale_ = true;
    flush_due_volumes();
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

// A segment is removed or rewritten only after a manifest, which waits behind this in the same queue.
void DiskLog::seal_segment(std::shared_ptr<SegmentWriter> writer) {
  const SegmentId segment = writer->get_id();
  const bool is_padded =
      get_padding_bytes(segment) > catalog_.segment_ends.at(segment) / kSegmentBytesPerPaddingByte;
  executor_.execute(
      maintenance_queue_, WorkClass::kBatch,
      [&disk = disk_, writer = std::move(writer)] { return writer->seal(disk); },
      [this, segment, is_padded](bool is_fragmented) {
        if (!is_fragmented && !is_padded) return void(padding_bytes_.erase(segment));
        fragmented_segments_[segment] = executor_.get_runtime().now() + kGroupingDelay;
      });
}

std::vector<LogRun> DiskLog::get_runs(VolumeId volume) const {
  return pending_removals_.contains(volume) ? std::vector<LogRun>() : catalog_.get_runs(volume);
}

std::optional<LogIndex> DiskLog::find_overdue_index(VolumeId volume) const {
  const auto entry = overdue_indexes_.find(volume);
  return entry == overdue_indexes_.end() ? std::nullopt : std::optional(entry->second);
}

void DiskLog::read_log(VolumeId volume, LogRun run, size_t max_bytes, WorkClass work_class,
                       std::function<void(std::vector<LogEntry>)> done) {
  const std::optional<SegmentRun> location = catalog_.find_prefix(volume, run);
  if (!location || pending_removals_.contains(volume)) {
    return executor_.post([done = std::move(done)] { done({}); });
  }
  last_read_time_ = executor_.get_runtime().now();
  const SegmentId segment = location->segment;
  const bool needs_index =
      !is_commit_log(volume) && segment != writer_->get_id() && !compacting_segments_.contains(segment);
  executor_.execute(
      read_queue_, work_class,
      [=, reader = reader_, end_offset = catalog_.segment_ends.at(segment)] {
        bool lacks_index = false;
        return reader->read_entries(volume, *location, end_offset, max_bytes, &lacks_index)
            .map([&](std::vector<LogEntry> entries) { return LogRead{std::move(entries), lacks_index}; });
      },
      [this, segment, needs_index, done = std::move(done)](LogRead read) {
        // An earlier release wrote the segment, or a crash preceded its index. Other volumes will read it
        // too.
        if (needs_index && read.lacks_index) fragmented_segments_[segment] = executor_.get_runtime().now();
        done(std::move(read.entries));
      });
}

void DiskLog::run_maintenance(uint64_t retention_bytes, uint64_t deficit_bytes) {
  max_bytes_ = kMaxBytesPerRetainedByte * retention_bytes;
  if (deficit_bytes != 0) {
    uint64_t log_bytes = 0;
    for (const auto& [segment, size] : catalog_.segment_ends) log_bytes += size;
    max_bytes_ = std::min(max_bytes_, log_bytes - std::min(log_bytes, deficit_bytes));
  }
  retention_bytes_ = std::min(retention_bytes, max_bytes_);
  if (std::exchange(last_maintenance_sequence_, catalog_.sequence) == catalog_.sequence) probe_device();
  write_checkpoint();
  if (last_read_time_ && executor_.get_runtime().now() - *last_read_time_ > kReaderCacheTimeout) {
    last_read_time_.reset();
    read_queue_.submit(WorkClass::kScrub, [reader = reader_] { reader->clear_cache(); });
  }
}

// The first probe after a write stores the sync mark. Later ones only read, which costs no sync.
void DiskLog::probe_device() {
  if (is_probing_ || is_writing_ || scheduled_write_time_) return;
  is_probing_ = true;
  progress_->record_submission();
  const bool is_marked = std::exchange(marked_sequence_, catalog_.sequence) == catalog_.sequence;
  executor_.execute(
      write_queue_, WorkClass::kCounter,
      [writer = writer_, is_marked, sequence = catalog_.sequence, progress = progress_,
       time = executor_.get_runtime().now()] {
        return progress->run_operation(
            time, [&] { return is_marked ? writer->probe_device() : writer->write_sync_mark(sequence); });
      },
      [this] { is_probing_ = false; });
}

// Each segment beyond the retention budget is judged alone, so an unapplied entry keeps only its own.
std::set<SegmentId> DiskLog::select_trimmed_segments() {
  std::set<SegmentId> segments;
  uint64_t newer_bytes = 0;
  uint64_t newer_padding_bytes = 0;
  for (auto item = catalog_.segment_ends.rbegin(); item != catalog_.segment_ends.rend(); ++item) {
    if (newer_bytes - newer_padding_bytes > retention_bytes_ || newer_bytes > max_bytes_)
      segments.insert(item->first);
    newer_bytes += item->second;
    newer_padding_bytes += get_padding_bytes(item->first);
  }

  const SegmentId last_candidate = segments.empty() ? 0 : *segments.rbegin();
  std::set<SegmentId> unflushed;
  overdue_indexes_.clear();
  unflushed_volumes_.clear();
  for (auto& [segment, pinned] : pinned_segments_) pinned.unapplied_run_count = 0;
  const PinnedSegment newly_pinned{.start_time = executor_.get_runtime().now()};
  for (const auto& [id, volume] : catalog_.volumes) {
    const AppliedIndexes applied = cells_.get_applied_indexes(id);
    for (const auto& [segment, run] : volume.runs) {
      if (segment > last_candidate) break;
      if (run.last > applied.written) {
        segments.erase(segment);
        overdue_indexes_.try_emplace(id, run.last);
        ++pinned_segments_.try_emplace(segment, newly_pinned).first->second.unapplied_run_count;
      } else if (run.last > applied.durable) {
        unflushed.insert(segment);
        unflushed_volumes_.insert(id);
      }
    }
  }
  std::erase_if(pinned_segments_, [](const auto& entry) { return entry.second.unapplied_run_count == 0; });
  for (auto& [segment, pinned] : pinned_segments_) pinned.has_unflushed_run = unflushed.contains(segment);
  for (const SegmentId segment : compacting_segments_) segments.erase(segment);
  if (std::erase_if(segments, [&](SegmentId id) { return unflushed.contains(id); }) != 0) flush_cells();
  return segments;
}

// The volumes take turns, so that each is flushed once before its entries leave the retention. Trimming would
// otherwise flush them all at once, and the log would fill new segments with zeros meanwhile
// (journal/decisions/commit-stalls.md).
void DiskLog::flush_due_volumes() {
  const uint64_t period = std::max(retention_bytes_ / get_full_segment_bytes(), kMinRetainedSegmentCount) - 1;
  if (catalog_.segment_ends.size() < period) return;
  std::set<VolumeId> volumes;
  uint64_t turn = writer_->get_id();
  for (const auto& [id, volume] : catalog_.volumes) {
    if (turn++ % period == 0) volumes.insert(id);
  }
  if (!volumes.empty()) cells_.flush(volumes, [] {});
}

void DiskLog::flush_cells() {
  if (std::exchange(is_awaiting_flush_, true)) return;
  cells_.flush(unflushed_volumes_, [this] {
    is_awaiting_flush_ = false;
    write_checkpoint();
  });
}

// Does nothing unless a segment was started or rewritten, or can be trimmed.
void DiskLog::write_checkpoint() {
  if (manifest_write_count_ > 0) return;
  const std::set<SegmentId> trimmed = select_trimmed_segments();
  if (trimmed.empty() && !is_manifest_stale_) return;
  std::map<SegmentId, uint64_t> trimmed_sizes;
  for (const SegmentId segment : trimmed) {
    trimmed_sizes[segment] = catalog_.segment_ends.at(segment);
    padding_bytes_.erase(segment);
  }
  catalog_.remove_segments(trimmed);
  write_manifest([this, trimmed_sizes] {
    for (const auto& [segment, size] : trimmed_sizes) remove_segment(segment, size);
  });
}

void DiskLog::write_manifest(Task on_durable) {
  catalog_.cell_sequence = cells_.get_durable_sequence();
  is_manifest_stale_ = false;
  ++manifest_write_count_;
  executor_.execute(
      maintenance_queue_, WorkClass::kBatch,
      [&disk = disk_, catalog = catalog_] {
        return disk.replace_file(get_manifest_path(disk), encode_manifest(catalog));
      },
      [this, on_durable = std::move(on_durable)] {
        --manifest_write_count_;
        on_durable();
      });
}

void DiskLog::select_pinned_segments(Duration delay, SegmentId excluded_segment) {
  const Time now = executor_.get_runtime().now();
  for (auto& [segment, pinned] : pinned_segments_) {
    // The doubling bounds the rewrites of a segment that many rebuilds share.
    const Duration age = now - pinned.start_time;
    if (segment == excluded_segment || age < std::max(delay, 2 * pinned.compacted_age) ||
        pinned.unapplied_run_count >= pinned.compacted_run_count)
      continue;
    if (pinned.has_unflushed_run) {
      flush_cells();
    } else if (compacting_segments_.size() < kMaxCompactingCount) {
      compacting_segments_.insert(segment);
      pinned.compacted_run_count = pinned.unapplied_run_count;
      pinned.compacted_age = age;
    }
  }
}

void DiskLog::select_fragmented_segment(SegmentId excluded_segment) {
  std::erase_if(fragmented_segments_,
                [this](const auto& item) { return !catalog_.segment_ends.contains(item.first); });
  uint64_t padding_bytes = 0;
  for (const auto& [segment, time] : fragmented_segments_) padding_bytes += get_padding_bytes(segment);
  const bool is_urgent = padding_bytes > retention_bytes_ / kMinRetainedSegmentCount;
  const auto due = std::ranges::find_if(fragmented_segments_, [&](const auto& item) {
    return item.first != excluded_segment && (is_urgent || item.second <= executor_.get_runtime().now());
  });
  if (due == fragmented_segments_.end()) return;
  const SegmentId segment = fragmented_segments_.extract(due).key();
  compacting_segments_.insert(segment);
  // The previous segment takes the space of the padding, or a quiet disk would retain many small segments.
  const auto previous = std::make_reverse_iterator(catalog_.segment_ends.find(segment));
  if (previous != catalog_.segment_ends.rend() && previous->first != excluded_segment &&
      !pinned_segments_.contains(previous->first) &&
      previous->second <= kFirstFrameOffset + get_padding_bytes(segment))
    compacting_segments_.insert(previous->first);
}

uint64_t DiskLog::get_padding_bytes(SegmentId segment) const {
  const auto entry = padding_bytes_.find(segment);
  return entry == padding_bytes_.end() ? 0 : entry->second;
}

// The manifest drops the applied runs first. It then describes both the old file and the new one.
void DiskLog::compact_segments(Duration delay, SegmentId excluded_segment) {
  if (!compacting_segments_.empty()) return;
  select_pinned_segments(delay, excluded_segment);
  const auto goal = compacting_segments_.empty() ? CompactionGoal::kGroupEntries : CompactionGoal::kFreeSpace;
  if (goal == CompactionGoal::kGroupEntries) select_fragmented_segment(excluded_segment);
  if (compacting_segments_.empty()) return;
  for (auto& [id, volume] : catalog_.volumes) {
    // A commit log needs no retention, because its snapshot is only its unreleased records.
    if (goal == CompactionGoal::kGroupEntries && !is_commit_log(id)) continue;
    const LogIndex durable_index = cells_.get_applied_indexes(id).durable;
    std::erase_if(volume.runs, [&](const SegmentRun& item) {
      return item.run.last <= durable_index && compacting_segments_.contains(item.segment);
    });
  }
  // The new files must have the entries of this manifest, even of a volume that is removed meanwhile.
  CompactionInputs retained;
  for (const SegmentId segment : compacting_segments_) retained[segment] = catalog_.select_segment(segment);
  write_manifest([this, goal, retained = std::move(retained)] {
    if (goal == CompactionGoal::kGroupEntries) return rewrite_segments(retained, goal);
    for (const auto& input : retained) rewrite_segments({input}, goal);
  });
}

void DiskLog::rewrite_segments(CompactionInputs inputs, CompactionGoal goal) {
  std::set<SegmentId> segments;
  for (const auto& [segment, retained] : inputs) segments.insert(segment);
  const auto install_file = [this, segments](std::optional<uint64_t> end_offset) {
    const SegmentId segment = *segments.rbegin();
    // Without space, the next attempt follows after the delay.
    if (!end_offset) pinned_segments_.erase(segment);
    if (end_offset.value_or(0) == 0) return finish_rewrite(segments, 0);
    // Like a removal, it runs after every queued read of a dropped entry.
    executor_.execute(
        read_queue_, WorkClass::kScrub,
        [&disk = disk_, reader = reader_, segment] {
          reader->evict_index(segment);
          return install_compacted_segment(disk, segment);
        },
        [this, segments, end_offset = end_offset.value_or(0)] { finish_rewrite(segments, end_offset); });
  };
  executor_.execute(
      compaction_queue_, WorkClass::kScrub,
      [&disk = disk_, goal, inputs = std::move(inputs)] {
        return write_compacted_segment(disk, inputs, goal);
      },
      install_file);
}

// `end_offset` is that of the file that has replaced the last of `segments`, or 0 if none has.
void DiskLog::finish_rewrite(const std::set<SegmentId>& segments, uint64_t end_offset) {
  for (const SegmentId segment : segments) {
    compacting_segments_.erase(segment);
    padding_bytes_.erase(segment);
    if (end_offset != 0) fragmented_segments_.erase(segment);
  }
  if (end_offset == 0) return;
  catalog_.segment_ends.at(*segments.rbegin()) = end_offset;
  is_manifest_stale_ = true;
  if (segments.size() == 1) return;
  const SegmentId previous = *segments.begin();
  const uint64_t size = catalog_.segment_ends.at(previous);
  catalog_.merge_into_successor(previous);
  write_manifest([this, previous, size] { remove_segment(previous, size); });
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
  // Neither the batching interval nor the wait for a shared sync is a sign of congestion.
  Duration wait{};
  if (!commit_groups_.empty())
    wait = now - commit_groups_.front().start_time - get_batching_interval(executor_.get_runtime());
  if (!volume_groups_.empty())
    wait = std::max(wait, now - volume_groups_.front().start_time - kLazySyncInterval);
  return {.write_counter = catalog_.sequence,
          .stall = progress_->get_stall(),
          .stalled_bytes = static_cast<uint32_t>(writing_bytes_),
          .evidence_age = now - progress_->get_evidence_time(),
          .sync_latency = sync_latency_,
          .sync_bytes = sync_bytes_,
          .sync_queue_length = sync_queue_length_,
          .queue_delay = std::max(wait, Duration{})};
}

Task DiskLog::create_close_task() const {
  const bool needs_mark = marked_sequence_ != catalog_.sequence && !executor_.get_session().get_error();
  return [queues = std::vector{write_queue_, read_queue_, maintenance_queue_, compaction_queue_},
          writer = writer_, needs_mark, sequence = catalog_.sequence] {
    for (const WorkQueue& queue : queues) queue.wait_until_idle();
    // The mark only improves damage detection, so a failure to write it is ignored.
    if (needs_mark) std::ignore = writer->write_sync_mark(sequence);
  };
}

}  // namespace twinstore
