#include "storage/log_recovery.h"

#include <algorithm>
#include <charconv>

#include "storage/disk_layout.h"
#include "storage/segment_reader.h"

namespace twinstore {
namespace {

class LogRecovery {
 public:
  explicit LogRecovery(Disk& disk) : disk_(disk) {}

  Result<RecoveredLog> recover(LogVerification verification) {
    TWINSTORE_TRY_IO(list_files());
    TWINSTORE_TRY_IO(load_manifest());
    const std::map<SegmentId, uint64_t> checkpoint = catalog_.segment_ends;
    for (const auto& [segment, end_offset] : checkpoint) {
      if (!segments_.contains(segment)) {
        log_.damage.push_back(fmt::format("log segment {} is missing", segment));
        catalog_.remove_segments({segment});
      } else if (verification == LogVerification::kAllSegments ||
                 names_.contains(get_suspect_path(get_segment_name(segment)))) {
        TWINSTORE_TRY_IO(verify_segment(segment, end_offset));
      }
    }
    const SegmentId first_replayed = checkpoint.empty() ? 0 : checkpoint.rbegin()->first;
    for (auto segment = segments_.lower_bound(first_replayed); segment != segments_.end(); ++segment) {
      const auto start = checkpoint.find(*segment);
      TWINSTORE_TRY_IO(
          replay_segment(*segment, start == checkpoint.end() ? kFirstFrameOffset : start->second));
    }
    if (marked_sequence_ > catalog_.sequence) {
      report_lost_frames(marked_sequence_);
      catalog_.sequence = marked_sequence_;
    }
    // A new segment makes an earlier build refuse the disk even if the manifest is lost.
    log_.is_last_segment_usable =
        log_.damage.empty() && !catalog_.segment_ends.empty() && log_.format_version == kDiskFormatVersion;
    for (const auto& [segment, end_offset] : catalog_.segment_ends) names_.erase(get_segment_name(segment));
    for (const std::string& name : names_) {
      const bool is_unused = name.ends_with(".tmp") || name.ends_with(".free");
      (is_unused ? log_.unused_paths : log_.obsolete_paths).push_back(get_log_directory(disk_) / name);
    }
    return std::move(log_);
  }

 private:
  Result<> list_files() {
    const auto names = disk_.list_directory(get_log_directory(disk_));
    if (!names && names.error().code == ErrorCode::kNotFound) return {};
    TWINSTORE_TRY_IO(names);
    for (const std::string& name : *names) {
      SegmentId segment = 0;
      std::from_chars(name.data(), name.data() + name.size(), segment);
      // Files that the log did not create are left alone.
      if (!name.starts_with(get_segment_name(segment))) continue;
      names_.insert(name);
      if (name == get_segment_name(segment)) segments_.insert(segment);
    }
    return {};
  }

  Result<> load_manifest() {
    const Result<std::string> manifest = read_whole_file(disk_, get_manifest_path(disk_));
    auto catalog = manifest.and_then(decode_manifest);
    if (catalog) {
      log_.format_version = get_envelope_version(*manifest);
      catalog_ = std::move(*catalog);
      return {};
    }
    if (catalog.error().code == ErrorCode::kNotFound && segments_.empty()) return {};
    return report_damage("manifest", catalog.error());
  }

  // Passes on any error other than lost data.
  Result<> report_damage(std::string_view subject, const Error& error) {
    if (error.code != ErrorCode::kDataLoss && error.code != ErrorCode::kNotFound)
      return tl::unexpected(error);
    log_.damage.push_back(fmt::format("{}: {}", subject, error.message));
    return {};
  }

  void report_lost_frames(uint64_t last_sequence) {
    log_.damage.push_back(
        fmt::format("synced log frames {} to {} are lost", catalog_.sequence + 1, last_sequence));
  }

  // Visits the frames in [begin, end) and reads the sync mark. A segment whose header is damaged is dropped.
  // Returns whether the mark or the range has an unreadable sector.
  Result<bool> scan_segment(SegmentId segment, uint64_t begin, uint64_t end,
                            absl::FunctionRef<void(const LogFrame&)> visit) {
    const auto file = disk_.open_file(get_segment_path(disk_, segment), FileAccess::kReadDirect);
    TWINSTORE_TRY_IO(file);
    const auto salt = read_segment_salt(**file, segment);
    if (!salt) {
      catalog_.remove_segments({segment});
      log_.unusable_segments.insert(segment);
      TWINSTORE_TRY_IO(report_damage(fmt::format("header of log segment {}", segment), salt.error()));
      return false;
    }
    if ((*file)->get_size() < begin)
      log_.damage.push_back(fmt::format("log segment {} is truncated", segment));
    size_t unreadable_count = 0;
    const auto mark = read_range_twice(**file, kSyncMarkOffset, kFirstFrameOffset, &unreadable_count);
    TWINSTORE_TRY_IO(mark);
    scan_frames(*mark, *salt, kSyncMarkOffset, [&](const LogFrame& frame) {
      marked_sequence_ = std::max(marked_sequence_, frame.sequence);
    });
    const auto data = read_range_twice(**file, begin, std::min(end, (*file)->get_size()), &unreadable_count);
    TWINSTORE_TRY_IO(data);
    scan_frames(*data, *salt, begin, visit);
    return unreadable_count != 0;
  }

  // A frame is written only after its predecessor is synced, so a gap in the sequence is damage, and
  // an invalid last frame is a torn tail. An unreadable sector is damage anywhere: it may hold the last
  // frame.
  Result<> replay_segment(SegmentId segment, uint64_t offset) {
    const Result<bool> has_unreadable_sector =
        scan_segment(segment, offset, UINT64_MAX, [&](const LogFrame& frame) {
          if (frame.sequence <= catalog_.sequence) {
            log_.damage.push_back(
                fmt::format("log frame {} follows frame {}", frame.sequence, catalog_.sequence));
            log_.unusable_segments.insert(segment);
            return;
          }
          if (frame.sequence != catalog_.sequence + 1) report_lost_frames(frame.sequence - 1);
          catalog_.apply_frame(segment, frame);
          if (log_.replayed_segments.empty() || log_.replayed_segments.back() != segment) {
            log_.replayed_segments.push_back(segment);
          }
        });
    TWINSTORE_TRY_IO(has_unreadable_sector);
    if (*has_unreadable_sector)
      log_.damage.push_back(fmt::format("log segment {} has an unreadable sector", segment));
    return {};
  }

  // Removes from the catalog those entries of `segment` that no valid frame holds.
  Result<> verify_segment(SegmentId segment, uint64_t end_offset) {
    LogCatalog readable;
    TWINSTORE_TRY_IO(scan_segment(segment, kFirstFrameOffset, end_offset,
                                  [&](const LogFrame& frame) { readable.add_entries(segment, frame); }));
    for (const VolumeId volume : catalog_.remove_unreadable_entries(segment, readable)) {
      log_.damage.push_back(fmt::format("log segment {} lost entries of volume {}", segment, volume));
    }
    return {};
  }

  Disk& disk_;
  RecoveredLog log_;
  LogCatalog& catalog_ = log_.catalog;
  std::set<std::string> names_;
  std::set<SegmentId> segments_;
  uint64_t marked_sequence_ = 0;
};

}  // namespace

Result<RecoveredLog> recover_log(Disk& disk, LogVerification verification) {
  return LogRecovery(disk).recover(verification);
}

}  // namespace twinstore
