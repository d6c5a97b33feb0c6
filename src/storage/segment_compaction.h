#pragma once

#include "disk/disk.h"
#include "storage/log_catalog.h"

namespace twinstore {

// Atomically replaces the closed `segment` with a file that has only the entries of `retained`, which is the
// result of LogCatalog::select_segment(). The durable manifest must list no other entry of the segment.
// Returns the end offset of the last frame, or nothing if the disk has no space for the new file. Blocks.
Result<std::optional<uint64_t>> compact_segment(Disk& disk, SegmentId segment, const LogCatalog& retained);

}  // namespace twinstore
