#pragma once

#include "common/result.h"

namespace twinstore {

// Divides a process's limit on open files, so that no kind of use can take the descriptors of another.
struct DescriptorBudget {
  size_t peer_connection_count = 0;
  // Includes the connections that wait for their handshake.
  size_t client_connection_count = 0;
  // The capacity of each disk's DescriptorCache, which all volumes of the disk share.
  size_t table_count_per_disk = 0;
  // The tasks of backups and restores that fit at once, and the connections of each to one node.
  size_t task_count = 0;
  size_t task_connections_per_node = 0;
};

// `process_count` counts the nodes and controllers of the cluster. Fails, naming the limit that is needed, if
// `descriptor_limit` is too low.
Result<DescriptorBudget> divide_descriptors(size_t descriptor_limit, size_t process_count, size_t disk_count);

}  // namespace twinstore
