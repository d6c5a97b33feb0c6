#pragma once

#include <stop_token>

#include "backup/backup.h"
#include "backup/repository.h"

namespace twinstore {

// The partitions of a new base: up to `partition_count` for each keyspace's records, and one for its
// outcomes. Fails with kUnavailable if the feed at `feed_token` has a keyspace that `volume_counts` lacks,
// because neither the base nor the later changes would hold that keyspace's records.
Result<RepositoryBase> plan_base(const std::string& prefix,
                                 const std::map<std::string, uint32_t>& volume_counts,
                                 const std::string& feed_token, uint32_t partition_count);

struct BaseSource {
  const ClientFactory& create_client;
  CallOptions options;
  // The prefix, and for a snapshot backup the key bounds.
  v1::ScanRequest range;
  int thread_count = 1;
  // If null, this process writes all partitions.
  TaskDispatcher* nodes = nullptr;
  // These are called on any thread. The first gets a partition's index, and the records that it has so far.
  std::function<void(int, uint64_t)> on_chunk_written;
  std::function<void()> on_busy = [] {};
  std::function<void()> on_page_request = [] {};
  // Blocks until a stored segment is complete up to the version, or a stop is requested. Is called on any
  // thread.
  std::function<void(Timestamp, const std::stop_token&)> wait_until_saved;
};

// The highest snapshot version of the chunks that `base` has so far.
Result<Timestamp> read_max_snapshot_version(const Repository& repository, const RepositoryBase& base);

// The number of a keyspace's partitions, unless the operator chooses one. `nodes` may be null.
uint32_t choose_partition_count(const TaskDispatcher* nodes);

// What write_base() does for one partition, in this process. Returns the partition as complete, and the
// highest version of its snapshots.
Result<std::pair<RepositoryBase::Partition, Timestamp>> write_partition(const Repository& repository,
                                                                        const RepositoryBase& base, int index,
                                                                        BlockingClient& client,
                                                                        const BaseSource& source,
                                                                        const std::stop_token& stop);

// Writes the chunks that `base` lacks, and returns it as complete. Each partition continues after its last
// chunk, also if another process wrote that chunk meanwhile. A partition with a page_token stays in that
// snapshot, and fails with kAborted if the cluster has lost it; any other opens new snapshots as needed.
// Fails with kAborted once `stop` is requested.
Result<RepositoryBase> write_base(const Repository& repository, RepositoryBase base, const BaseSource& source,
                                  const std::stop_token& stop);

}  // namespace twinstore
