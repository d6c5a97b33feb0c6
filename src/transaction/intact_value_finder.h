#pragma once

#include <boost/icl/interval_set.hpp>
#include <deque>
#include <map>

#include "replication/replica.h"

namespace twinstore {

// Searches one copy of a record volume for a value that is damaged in some copy: its cells, and the log
// entries that it has not applied. Those can be many in a syncing copy, so it reads each once, into an index.
class IntactValueFinder {
 public:
  IntactValueFinder(Runtime& runtime, Replica& replica) : runtime_(runtime), replica_(replica) {}

  // `done` gets no cell if the copy lacks it. It is dropped if too many searches wait.
  void find_value(DamagedValue value, std::function<void(CellValue)> done);

 private:
  struct Search {
    DamagedValue value;
    std::function<void(CellValue)> done;
  };

  void start_searches();
  // Indexes the unapplied entries through `last_index`, and then finishes the first `search_count` searches.
  void extend_index(LogIndex last_index, size_t search_count);
  [[nodiscard]] std::optional<LogRun> find_unindexed_run(LogIndex last_index);
  void finish_searches(size_t search_count);
  void read_applied_value(Search search);
  [[nodiscard]] DiskStore& get_store() const { return replica_.get_disk().store; }

  Runtime& runtime_;
  Replica& replica_;
  std::deque<Search> searches_;
  bool is_searching_ = false;
  // By the checksum of each large cell that the entries in `indexed_entries_` write.
  std::map<uint64_t, LogPosition> positions_;
  std::map<Epoch, boost::icl::interval_set<LogIndex>> indexed_entries_;
  Lifetime index_expiry_;
  Lifetime lifetime_;
};

}  // namespace twinstore
