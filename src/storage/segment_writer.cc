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

  auto writer = std::make_shared<SegmentWriter>();
  writer->id_ = segment;
  writer->initial_size_ = (*file)->get_size();
  writer->file_ = std::move(*file);
  writer->salt_ = *salt;
  writer->end_offset_ = end_offset;
  if (end_offset == kFirstFrameOffset) writer->extents_.emplace();
  return writer;
}

Result<uint64_t> SegmentWriter::write_frame(uint64_t sequence, std::span<const LogRecord> records) {
  const uint64_t offset = align_up(end_offset_);
  const size_t frame_size = get_frame_size(records);
  const AlignedBuffer buffer(frame_size);
  encode_frame(buffer.data(), salt_, offset, sequence, records);
  if (extents_) add_extents(*extents_, IndexScope::kRecordVolumes, buffer.data(), offset, records);
  if (extents_ && extents_->size() > std::max(initial_size_, offset + frame_size) / kMinMeanExtentBytes)
    extents_.reset();
  std::ranges::fill(buffer.get_span().subspan(frame_size), 0);
  TWINSTORE_TRY_IO(file_->write_synced(offset, {buffer.data(), buffer.size()}));
  end_offset_ = offset + frame_size;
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
