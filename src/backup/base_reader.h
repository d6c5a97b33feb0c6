#pragma once

#include <deque>
#include <future>
#include <set>

#include "backup/repository.h"
#include "common/key_range.h"

namespace twinstore {

// Reads the records of a complete base in key order, with one chunk of read-ahead in each partition.
class BaseReader {
 public:
  // Only the partitions that may have keys of `range` are read.
  BaseReader(const Repository& repository, const RepositoryBase& base, const KeyRange& range);

  // Returns the first record whose key is at least `key`, or null. `key` must not decrease between calls. The
  // caller may take the record's value.
  Result<v1::Record*> seek_record(const std::string& key);

 private:
  struct Cursor {
    int partition = 0;
    wire::BaseChunk chunk;
    int record_index = 0;
    uint64_t next_chunk_index = 0;
    // Last, because destroying it waits for the read.
    std::future<Result<wire::BaseChunk>> next_chunk;

    [[nodiscard]] const std::string& get_key() const { return chunk.records(record_index).key(); }
  };
  struct KeyOrder {
    bool operator()(const Cursor* left, const Cursor* right) const {
      return left->get_key() < right->get_key();
    }
  };

  // Returns false if the partition has no such record.
  Result<bool> advance_cursor(Cursor& cursor, const std::string& key) const;
  [[nodiscard]] std::future<Result<wire::BaseChunk>> start_read(int partition, uint64_t index) const;

  const Repository& repository_;
  const RepositoryBase& base_;
  std::deque<Cursor> cursors_;
  // Those that must advance before they are in `heads_`.
  std::vector<Cursor*> passed_cursors_;
  std::multiset<Cursor*, KeyOrder> heads_;
};

}  // namespace twinstore
