#include "net/descriptor_budget.h"

#include <algorithm>

namespace twinstore {
namespace {

// Listeners, event loops, logs, name resolution and the state file.
constexpr size_t kProcessReserve = 64;
// Log segments, the manifest, and the files of reads, flushes and compactions in progress.
constexpr size_t kDiskReserve = 32;
// Every lane, while both ends dial it.
constexpr size_t kConnectionsPerPeer = 10;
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
  // Of the rest, tables get a half, clients three eighths, and further peers an eighth.
  const size_t table_disk_count = std::max<size_t>(disk_count, 1);
  if (const size_t minimum = reserve + 2 * kMinTableCountPerDisk * table_disk_count;
      descriptor_limit < minimum) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the hard limit on open files (RLIMIT_NOFILE) is {}; a process with {} disks in a "
                      "cluster of {} processes needs at least {}",
                      descriptor_limit, disk_count, process_count, minimum);
  }
  const size_t eighth = (descriptor_limit - reserve) / 8;
  return DescriptorBudget{
      .peer_connection_count = std::min(peer_reserve + eighth, kMaxPeerConnectionCount),
      .client_connection_count = std::min(3 * eighth, kMaxClientConnectionCount),
      .table_count_per_disk = std::min(4 * eighth / table_disk_count, kMaxTableCountPerDisk)};
}

}  // namespace twinstore
