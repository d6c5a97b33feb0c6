#pragma once

#include <vector>

#include "replication/entry_body.h"
#include "replication/state_machine.h"
#include "storage/disk_store.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

using VolumeConfigs = google::protobuf::RepeatedPtrField<wire::VolumeConfig>;

// Appends to `versions` those of the records in `entry` that the sole in-sync member of one of `configs`
// lacked. See wire::VolumeConfig::first_absent_version.
inline void collect_absent_versions(const VolumeConfigs& configs, const StateMachine& state,
                                    const LogEntry& entry, std::vector<uint64_t>& versions) {
  for (const wire::VolumeConfig& config : configs) {
    if (config.first_absent_version() == 0 || entry.epoch >= config.epoch()) continue;
    for (const uint64_t version : state.list_versions(decode_entry_body(*entry.payload).command)) {
      if (version >= config.first_absent_version()) versions.push_back(version);
    }
  }
}

}  // namespace twinstore
