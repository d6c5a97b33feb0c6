#pragma once

// Access to the write-ahead log of a stopped etcd member. These calls block.

#include <filesystem>

#include "common/result.h"

namespace twinstore {

// Everything is 0 if the member has no usable log.
struct EtcdWalSummary {
  uint64_t member_id = 0;
  // Raft's hard state.
  uint64_t term = 0;
  uint64_t vote = 0;
  uint64_t commit_index = 0;
  // The last entry, or the snapshot that replaced it.
  uint64_t log_term = 0;
  uint64_t log_index = 0;

  bool operator==(const EtcdWalSummary&) const = default;
};

// Ignores a torn or damaged record, and all that follow it. `etcd_directory` is etcd's --data-dir.
EtcdWalSummary read_etcd_wal(const std::filesystem::path& etcd_directory);

// Durably sets the member's term to `term` and its vote to `vote`, unless its term is higher. The member
// then rejects leaders and candidates of earlier terms, even if a rollback made it forget that it had moved
// on. Fails with kAborted while an etcd process has the log open.
Result<> raise_etcd_term(const std::filesystem::path& etcd_directory, uint64_t term, uint64_t vote);

}  // namespace twinstore
