#include "cluster/keyspace_sizes.h"

#include <absl/container/flat_hash_map.h>

namespace twinstore {
namespace {

// The largest in-sync copy counts, because the latest measurement of a rebuilt one may show only a part.
absl::flat_hash_map<VolumeId, uint64_t> collect_volume_sizes(const ClusterMap& map,
                                                             const StatusEvidence& evidence) {
  absl::flat_hash_map<VolumeId, uint64_t> sizes;
  for (const auto& [node, report] : evidence.node_reports) {
    for (const wire::DiskReport& disk : report->disks()) {
      for (const wire::VolumeBytes& copy : disk.usage().volumes()) {
        const wire::VolumeInfo* volume = map.find_volume(copy.volume());
        const wire::Member* member = volume == nullptr ? nullptr : find_member(volume->config(), disk.id());
        if (member == nullptr || !member->is_in_sync()) continue;
        uint64_t& size = sizes[copy.volume()];
        size = std::max(size, copy.bytes());
      }
    }
  }
  return sizes;
}

}  // namespace

void add_keyspace_sizes(const ClusterMap& map, const StatusEvidence& evidence,
                        v1::GetStatusResponse& status) {
  const auto sizes = collect_volume_sizes(map, evidence);
  std::map<std::string_view, v1::KeyspaceStatus*> keyspaces;
  for (const wire::KeyspaceInfo& row : map.get_settings().keyspaces()) {
    v1::KeyspaceStatus& keyspace = *(keyspaces[row.name()] = status.add_keyspaces());
    keyspace.set_name(row.name());
    keyspace.set_size_bytes(0);
    keyspace.set_max_volume_bytes(0);
  }
  for (v1::VolumeStatus& volume : *status.mutable_volumes()) {
    if (const auto size = sizes.find(volume.id()); size != sizes.end()) volume.set_size_bytes(size->second);
    const auto entry = keyspaces.find(volume.keyspace());
    if (entry == keyspaces.end()) continue;
    v1::KeyspaceStatus& keyspace = *entry->second;
    keyspace.set_volume_count(keyspace.volume_count() + 1);
    if (volume.has_size_bytes() && keyspace.has_size_bytes()) {
      keyspace.set_size_bytes(keyspace.size_bytes() + volume.size_bytes());
      keyspace.set_max_volume_bytes(std::max(keyspace.max_volume_bytes(), volume.size_bytes()));
    } else {
      keyspace.clear_size_bytes();
      keyspace.clear_max_volume_bytes();
    }
  }
}

}  // namespace twinstore
