#pragma once

#include <map>
#include <set>

#include "storage/log_format.h"

namespace twinstore {

struct SegmentRun {
  SegmentId segment = 0;
  LogRun run;
};

// In a range of entries, it matches those of every epoch.
inline constexpr Epoch kAnyEpoch = 0;

inline bool overlaps_range(const LogRun& run, const LogRun& range) {
  return (range.epoch == kAnyEpoch || run.epoch == range.epoch) && run.first <= range.last &&
         range.first <= run.last;
}

struct VolumeLog {
  std::string metadata;
  // By segment. Runs may overlap.
  std::vector<SegmentRun> runs;
};

// What the synced log holds. Its size depends on the number of segments and volumes, not of entries.
// The manifest file is a checkpoint of it.
struct LogCatalog {
  std::string uuid;
  // Of the last frame.
  uint64_t sequence = 0;
  // See CellCatalog::sequence. The cells have at least this one, and the log may be trimmed accordingly.
  uint64_t cell_sequence = 0;
  // The end offset of each segment's last frame. The last segment is the one being written.
  std::map<SegmentId, uint64_t> segment_ends;
  std::map<VolumeId, VolumeLog> volumes;

  void apply_frame(SegmentId segment, const LogFrame& frame);
  // Applies only the frame's entries.
  void add_entries(SegmentId segment, const LogFrame& frame);
  void remove_segments(const std::set<SegmentId>& segments);
  // Moves the runs of `predecessor` to the next segment, and removes it.
  void merge_into_successor(SegmentId predecessor);
  void remove_entries(VolumeId volume, LogRun range);
  // Removes those entries of `segment` that `readable` lacks, and returns their volumes.
  std::set<VolumeId> remove_unreadable_entries(SegmentId segment, const LogCatalog& readable);
  // The end offset and runs of `segment` alone. Empty if it was trimmed.
  [[nodiscard]] LogCatalog select_segment(SegmentId segment) const;

  // Maximal runs, by (epoch, first).
  [[nodiscard]] std::vector<LogRun> get_runs(VolumeId volume) const;
  // The longest prefix of `run` that one segment's run holds.
  [[nodiscard]] std::optional<SegmentRun> find_prefix(VolumeId volume, LogRun run) const;
};

// Adds one entry to `runs`, extending a recent run if possible.
void add_entry_to_runs(std::vector<SegmentRun>& runs, SegmentId segment, Epoch epoch, LogIndex index);

// Fails with kDataLoss unless `readable` has every entry that `expected` has in `segment`.
Result<> check_readable_entries(SegmentId segment, LogCatalog expected, const LogCatalog& readable);

std::string encode_manifest(const LogCatalog& catalog);
// Fails as decode_envelope() does.
Result<LogCatalog> decode_manifest(std::string_view data);

}  // namespace twinstore
