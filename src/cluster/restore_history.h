#pragma once

// What the restores in the cluster map did to earlier transactions.

#include "cluster/cluster_map.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Whether an outcome that `restore` affects may still have to be kept.
bool is_restore_relevant(const wire::ClusterSettings& settings, const v1::Restore& restore);
v1::ListRestoresResponse list_restores(const ClusterMap& map);

enum class WriteState : uint8_t {
  // The records derive from a state that includes the write.
  kInEffect,
  kReverted,
  // The write was concurrent with a restore, or a restore that may revert it is unfinished.
  kUncertain,
};

// The state of the write to `key` by the committed transaction with `outcome`.
WriteState get_write_state(const wire::ClusterSettings& settings, const v1::CommitResponse& outcome,
                           std::string_view key, bool is_delete);

}  // namespace twinstore
