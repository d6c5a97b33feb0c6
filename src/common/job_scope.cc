#include "common/job_scope.h"

#include <fmt/format.h>

#include <charconv>

namespace twinstore {
namespace {

constexpr std::string_view kUndoIdPrefix = "undo:";

}  // namespace

std::optional<JobScope> JobScope::parse_undo_id(const std::string& transaction_id) {
  if (!transaction_id.starts_with(kUndoIdPrefix)) return std::nullopt;
  // A resend after a restore has a slot index after a NUL.
  const std::string id = transaction_id.substr(0, transaction_id.find('\0'));
  size_t offset = kUndoIdPrefix.size();
  const auto parse_number = [&](int base) {
    uint64_t number = 0;
    const char* end = std::from_chars(id.data() + offset, id.data() + id.size(), number, base).ptr;
    offset = std::min(static_cast<size_t>(end - id.data()) + 1, id.size());
    return number;
  };
  const uint64_t request_hash = parse_number(16);
  JobScope scope{.after_version = parse_number(10), .last_version = parse_number(10)};
  scope.id_prefix = id.substr(offset);
  return scope.format_undo_id(request_hash) == id ? std::optional(scope) : std::nullopt;
}

std::string JobScope::format_undo_id(uint64_t request_hash) const {
  return fmt::format("{}{:016x}:{}:{}:{}", kUndoIdPrefix, request_hash, after_version, last_version,
                     id_prefix);
}

bool JobScope::contains(const std::string& transaction_id, Timestamp version) const {
  return transaction_id.starts_with(id_prefix) && after_version < version && version <= last_version &&
         !parse_undo_id(transaction_id);
}

}  // namespace twinstore
