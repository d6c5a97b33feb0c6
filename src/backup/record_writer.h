#pragma once

#include <future>

#include "backup/range_merger.h"
#include "backup/restore_session.h"

namespace twinstore {

// Writes the records of a restore's sessions, all of which have marked their outcomes.
//
// A keyspace with a home site loads only that site's owners and one direction of the link. Meanwhile, the
// next session whose owners are all in the other site therefore runs in the background.
class RecordWriter {
 public:
  // The arguments must outlive it. With empty `routes`, one session runs at a time.
  RecordWriter(RangeMerger& merger, std::span<const RestoreSession> sessions,
               const v1::GetRoutesResponse& routes, const RestoreCounts& comparison, CallOptions options,
               const BackupObserver& observer)
      : merger_(merger),
        sessions_(sessions),
        routes_(routes),
        comparison_(comparison),
        options_(options),
        observer_(observer),
        deletions_(sessions.size()) {}
  RecordWriter(const RecordWriter&) = delete;
  RecordWriter& operator=(const RecordWriter&) = delete;
  // Stops `merger`.
  ~RecordWriter() { merger_.request_stop(); }

  // Call it for each session in order.
  Result<RestoreCounts> write_records(size_t index);

 private:
  void start_background_merge(size_t index);
  // Returns `counts`, the result of a merge of the session at `index`, unless a full disk has refused it.
  Result<RestoreCounts> retry_on_full_disk(size_t index, Result<RestoreCounts> counts);

  RangeMerger& merger_;
  const std::span<const RestoreSession> sessions_;
  const v1::GetRoutesResponse& routes_;
  const RestoreCounts& comparison_;
  const CallOptions options_;
  const BackupObserver& observer_;
  // By session.
  std::vector<RestoreCounts> deletions_;
  size_t background_index_ = 0;
  // Last, because destroying it waits for the merge.
  std::future<Result<RestoreCounts>> background_merge_;
};

}  // namespace twinstore
