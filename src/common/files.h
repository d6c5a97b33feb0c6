#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "common/result.h"

namespace twinstore {

// Small configuration and state files. These calls block, and their errors name the path.

// Fails with kNotFound if `path` does not exist.
Result<std::string> read_file(const std::filesystem::path& path, size_t max_bytes = size_t{64} << 20);
// Reads from the current offset to the end. Errors name `path`.
Result<std::string> read_descriptor(int descriptor, const std::filesystem::path& path, size_t max_bytes);
// Replaces `path` durably with a file of mode 0600. A crash leaves the old or the new contents.
Result<> write_file_atomically(const std::filesystem::path& path, std::string_view contents);
// The same, but fails with kAlreadyExists, and changes nothing, if `path` exists.
Result<> create_file_atomically(const std::filesystem::path& path, std::string_view contents);
// Creates `path` with mode 0600 if it does not exist. It first ends a line that a failed append or a crash
// has left incomplete. It does not sync. The modification time never decreases, even if the wall clock does.
Result<> append_lines_to_file(const std::filesystem::path& path, std::string_view lines);
// Makes the creation or renaming of `path` durable.
Result<> sync_parent_directory(const std::filesystem::path& path);
// Creates a directory of mode 0700 whose parent exists. Fails with kAlreadyExists if `path` exists.
Result<> create_private_directory(const std::filesystem::path& path);

// Takes an exclusive advisory lock on the directory `path`, or fails at once with kAborted. The lock lasts
// until the result is destroyed or the process ends.
Result<std::shared_ptr<void>> lock_directory(const std::filesystem::path& path);
// The same for a file, which it creates with mode 0600 if it does not exist.
Result<std::shared_ptr<void>> lock_file(const std::filesystem::path& path);

// Describes the current value of errno.
std::string get_errno_message();

}  // namespace twinstore
