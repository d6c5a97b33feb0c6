#pragma once

#include <deque>
#include <set>

#include "backup/partition_reader.h"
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
  struct KeyOrder {
    bool operator()(const PartitionReader* left, const PartitionReader* right) const {
      return left->get_key() < right->get_key();
    }
  };

  std::deque<PartitionReader> readers_;
  // Those that must advance before they are in `heads_`.
  std::vector<PartitionReader*> passed_readers_;
  std::multiset<PartitionReader*, KeyOrder> heads_;
};

}  // namespace twinstore
