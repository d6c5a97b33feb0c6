#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <string>

// The bytes that punched holes take of a file's size. All functions block.

namespace twinstore {

// From the number of allocated blocks, which costs no I/O. It is too low while the file has blocks beyond its
// end, as XFS gives a growing file for some minutes.
int64_t estimate_hole_bytes(const struct stat& attributes);
// Exact, with two system calls for each hole. Falls back to the estimate after an error. `attributes` are
// those of the file.
int64_t count_hole_bytes(int descriptor, const struct stat& attributes);
int64_t count_hole_bytes(const std::string& path, const struct stat& attributes);
// Whether the file was written so lately that the estimate may be too low.
bool may_have_preallocation(const struct stat& attributes);

}  // namespace twinstore
