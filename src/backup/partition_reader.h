#pragma once

#include <future>

#include "backup/repository.h"
#include "common/key_range.h"

namespace twinstore {

// Reads the records of one complete partition in key order, with one chunk of read-ahead. The keys that it is
// given must not decrease.
class PartitionReader {
 public:
  // It may omit the records outside `range`.
  PartitionReader(const Repository& repository, const RepositoryBase& base, int partition,
                  const KeyRange& range = KeyRange::from_prefix(""));

  // Moves to the first record whose key is at least `key`. Returns false if there is none.
  Result<bool> advance_to(const std::string& key);
  // These two need that record. The caller may take its value.
  [[nodiscard]] const std::string& get_key() const { return chunk_.records(record_index_).key(); }
  Result<v1::Record*> read_record();
  // Both steps. Returns null if there is no such record.
  Result<v1::Record*> seek_record(const std::string& key);

 private:
  [[nodiscard]] std::future<Result<wire::BaseChunk>> start_read(uint64_t index) const;

  const Repository& repository_;
  const RepositoryBase& base_;
  const int partition_;
  // No chunk from this index on has a key of the range.
  uint64_t chunk_end_;
  // Null unless the partition may omit values.
  std::unique_ptr<PartitionReader> shared_values_;
  wire::BaseChunk chunk_;
  int record_index_ = 0;
  // read_record() has returned the current record.
  bool is_record_read_ = false;
  uint64_t next_chunk_index_ = 0;
  // Last, because destroying it waits for the read.
  std::future<Result<wire::BaseChunk>> next_chunk_;
};

}  // namespace twinstore
