#pragma once

#include "disk/disk.h"
#include "storage/log_catalog.h"

namespace twinstore {

enum class CompactionGoal : uint8_t { kFreeSpace, kGroupEntries };

// Consecutive sealed segments, each with its result of LogCatalog::select_segment(). The frames of all but
// the last must fit into the padding between the frames of the last.
using CompactionInputs = std::map<SegmentId, LogCatalog>;

// Writes a durable file that can replace the last segment of `inputs`. It has an index, and only the entries
// that `inputs` lists, grouped by volume. Blocks.
//
// Returns the end offset of the file's last frame, which is at most that segment's. Writes no file and
// returns 0 if the goal is kFreeSpace and too little would be freed, or nothing if the disk has no space for
// it.
Result<std::optional<uint64_t>> write_compacted_segment(Disk& disk, const CompactionInputs& inputs,
                                                        CompactionGoal goal);
// Replaces the segment with that file, atomically and durably. The durable manifest must list only retained
// entries of the segment, and a later segment. Blocks.
Result<> install_compacted_segment(Disk& disk, SegmentId segment);

}  // namespace twinstore
