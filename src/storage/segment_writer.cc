#include "storage/segment_writer.h"

#include <algorithm>
#include <random>

#include "storage/disk_layout.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

void fill_with_header(SegmentId segment, const AlignedBuffer& buffer) {
  std::random_device random;
  std::ranges::fill(buffer.get_span(), 0);
  std::ranges::copy(encode_segment_header(segment, std::uniform_int_distribution<uint64_t>()(random)),
                    buffer.data());
}

// `temporary_path` is synced.
Result<std::shared_ptr<SegmentWriter>> publish_segment(Disk& disk, SegmentId segment,
                                                       const std::string& temporary_path) {
  TWINSTORE_TRY_IO(disk.rename_file(temporary_path, get_segment_path(disk, segment)));
  TWINSTORE_TRY_IO(disk.sync_directory(get_log_directory(disk)));
  return SegmentWriter::open(disk, segment, kFirstFrameOffset);
}

}  // namespace

Result<std::shared_ptr<SegmentWriter>> SegmentWriter::create(Disk& disk, SegmentId segment, uint64_t size) {
  const std::string temporary_path = get_segment_path(disk, segment) + ".tmp";
  const auto file = disk.open_file(temporary_path, FileAccess::kCreateDirect);
  TWINSTORE_TRY_IO(file);
  const AlignedBuffer buffer(kMinSegmentBytes);
  fill_with_header(segment, buffer);
  while ((*file)->get_size() < size) {
    TWINSTORE_TRY_IO((*file)->append({buffer.data(), buffer.size()}));
    std::fill_n(buffer.data(), kBlockBytes, 0);
  }
  TWINSTORE_TRY_IO((*file)->sync());
  return publish_segment(disk, segment, temporary_path);
}

Result<std::shared_ptr<SegmentWriter>> SegmentWriter::recycle(Disk& disk, SegmentId segment,
                                                              const std::string& path) {
  const auto file = disk.open_file(path, FileAccess::kUpdateDirect);
  TWINSTORE_TRY_IO(file);
  const AlignedBuffer buffer(kFirstFrameOffset);
  fill_with_header(segment, buffer);
  TWINSTORE_TRY_IO((*file)->write_synced(0, {buffer.data(), buffer.size()}));
  return publish_segment(disk, segment, path);
}

Result<std::shared_ptr<SegmentWriter>> SegmentWriter::open(Disk& disk, SegmentId segment,
                                                           uint64_t end_offset) {
  auto file = disk.open_file(get_segment_path(disk, segment), FileAccess::kUpdateDirect);
  TWINSTORE_TRY_IO(file);
  const auto salt = read_segment_salt(**file, segment);
  TWINSTORE_TRY_IO(salt);
  auto tail = read_range_twice(**file, align_down(end_offset), end_offset);
  TWINSTORE_TRY_IO(tail);
  tail->resize(end_offset % kBlockBytes);

  auto writer = std::make_shared<SegmentWriter>();
  writer->id_ = segment;
  writer->initial_size_ = (*file)->get_size();
  writer->file_ = std::move(*file);
  writer->salt_ = *salt;
  writer->end_offset_ = end_offset;
  writer->tail_ = std::move(*tail);
  if (end_offset == kFirstFrameOffset) writer->extents_.emplace();
  return writer;
}

Result<uint64_t> SegmentWriter::write_frame(uint64_t sequence, std::span<const LogRecord> records) {
  const size_t used_size = tail_.size() + get_frame_size(records);
  const AlignedBuffer buffer(used_size);
  char* const frame = std::ranges::copy(tail_, buffer.data()).out;
  encode_frame(frame, salt_, end_offset_, sequence, records);
  if (extents_) add_extents(*extents_, IndexScope::kRecordVolumes, frame, end_offset_, records);
  if (extents_ && extents_->size() > std::max(initial_size_, end_offset_ + used_size) / kMinMeanExtentBytes)
    extents_.reset();
  std::ranges::fill(buffer.get_span().subspan(used_size), 0);
  const uint64_t offset = align_down(end_offset_);
  TWINSTORE_TRY_IO(file_->write_synced(offset, {buffer.data(), buffer.size()}));
  end_offset_ = offset + used_size;
  tail_.assign(buffer.data() + align_down(used_size), used_size % kBlockBytes);
  return end_offset_;
}

Result<bool> SegmentWriter::seal(Disk& disk) const {
  if (!extents_) return true;
  if (extents_->empty()) return false;
  const std::string index = encode_segment_index(salt_, end_offset_, *extents_);
  const AlignedBuffer buffer(index.size());
  std::ranges::copy(index, buffer.data());
  const auto file = disk.open_file(file_->get_path(), FileAccess::kUpdateDirect);
  TWINSTORE_TRY_IO(file);
  TWINSTORE_TRY_IO((*file)->write_synced(align_up(end_offset_), {buffer.data(), buffer.size()}));
  return is_fragmented(*extents_, end_offset_);
}

uint64_t SegmentWriter::get_frame_limit() const {
  return initial_size_ - std::min(initial_size_, get_segment_index_size(initial_size_ / kMinMeanExtentBytes));
}

Result<> SegmentWriter::write_sync_mark(uint64_t sequence) {
  const AlignedBuffer buffer;
  std::ranges::fill(buffer.get_span(), 0);
  encode_frame(buffer.data(), salt_, kSyncMarkOffset, sequence, {});
  return file_->write_synced(kSyncMarkOffset, {buffer.data(), buffer.size()});
}

Result<> SegmentWriter::probe_device() const {
  TWINSTORE_TRY_IO(read_range(*file_, 0, kBlockBytes));
  return {};
}

}  // namespace twinstore
