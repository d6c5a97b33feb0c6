#pragma once

#include <filesystem>

#include "common/result.h"
#include "twinstore/v1/monitor.pb.h"

namespace twinstore {

// Searches about 1 MiB of the read log at `path`, or of a rotated file beside it, whose name continues with
// '.' or '-'. Files are ordered by inode, so a rotation between two calls skips and repeats nothing. It
// blocks.
Result<v1::SearchReadLogResponse> search_read_log(const std::filesystem::path& path,
                                                  const v1::SearchReadLogRequest& request);

}  // namespace twinstore
