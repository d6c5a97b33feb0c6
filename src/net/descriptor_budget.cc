#include "net/descriptor_budget.h"

#include <algorithm>

namespace twinstore {
namespace {

// Listeners, event loops, logs, name resolution and the state file.
constexpr size_t kProcessReserve = 64;
// The descriptors that a disk's cache cannot close: of calls in progress, and of unsynced files.
constexpr size_t kDiskReserve = 32;
// Every lane, while both ends dial it.
constexpr size_t kConnectionsPerPeer = 10;
// A task's event loop, and its files or connections in the backup's store.
constexpr size_t kTaskReserve = 12;
// With fewer, a restore's batches would wait for each other until they time out.
constexpr size_t kMinTaskConnectionsPerNode = 4;
constexpr size_t kMaxTaskConnectionsPerNode = 128;
// The connections of a task are reduced until this many tasks fit.
constexpr size_t kPreferredTaskCount = 8;
constexpr size_t kMinTableCountPerDisk = 32;
constexpr size_t kMaxTableCountPerDisk = 8192;
constexpr size_t kMaxClientConnectionCount = 20480;
// Leaves room for the nodes that are added while this process runs.
constexpr size_t kMaxPeerConnectionCount = 12000;

}  // namespace

Result<DescriptorBudget> divide_descriptors(size_t descriptor_limit, size_t process_count,
                                            size_t disk_count) {
  const size_t peer_reserve = kConnectionsPerPeer * process_count;
  const size_t reserve = kProcessReserve + peer_reserve + kDiskReserve * disk_count;
  // Of the rest, disks and clients get three eighths each, and tasks and further peers an eighth each.
  const size_t table_disk_count = std::max<size_t>(disk_count, 1);
  if (const size_t minimum = reserve + 2 * kMinTableCountPerDisk * table_disk_count;
      descriptor_limit < minimum) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the hard limit on open files (RLIMIT_NOFILE) is {}; a process with {} disks in a "
                      "cluster of {} processes needs at least {}",
                      descriptor_limit, disk_count, process_count, minimum);
  }
  const size_t eighth = (descriptor_limit - reserve) / 8;
  const size_t task_share = std::max(eighth / kPreferredTaskCount, kTaskReserve);
  const size_t task_connections = std::clamp((task_share - kTaskReserve) / process_count,
                                             kMinTaskConnectionsPerNode, kMaxTaskConnectionsPerNode);
  return DescriptorBudget{
      .peer_connection_count = std::min(peer_reserve + eighth, kMaxPeerConnectionCount),
      .client_connection_count = std::min(3 * eighth, kMaxClientConnectionCount),
      .table_count_per_disk = std::min(3 * eighth / table_disk_count, kMaxTableCountPerDisk),
      .task_count = eighth / (kTaskReserve + task_connections * process_count),
      .task_connections_per_node = task_connections};
}

}  // namespace twinstore
