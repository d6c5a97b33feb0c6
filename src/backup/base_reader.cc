#include "backup/base_reader.h"

#include "common/keys.h"

namespace twinstore {

BaseReader::BaseReader(const Repository& repository, const RepositoryBase& base, const KeyRange& range) {
  for (int index = 0; index < base.partitions_size(); ++index) {
    const RepositoryBase::Partition& partition = base.partitions(index);
    const KeyRange keys =
        partition.has_outcomes()       ? KeyRange::from_prefix(get_outcome_prefix(partition.keyspace()))
        : partition.keyspace().empty() ? KeyRange{std::string(kFirstRecordKey), std::string(kEndRecordKey)}
                                       : KeyRange::from_prefix(partition.keyspace() + '/');
    if (partition.has_origin() || range.intersect(keys).is_empty()) continue;
    passed_readers_.push_back(&readers_.emplace_back(repository, base, index, range));
  }
}

Result<v1::Record*> BaseReader::seek_record(const std::string& key) {
  while (!heads_.empty() && (*heads_.begin())->get_key() < key)
    passed_readers_.push_back(heads_.extract(heads_.begin()).value());
  for (; !passed_readers_.empty(); passed_readers_.pop_back()) {
    const Result<bool> has_record = passed_readers_.back()->advance_to(key);
    if (!has_record) return tl::unexpected(has_record.error());
    if (*has_record) heads_.insert(passed_readers_.back());
  }
  return heads_.empty() ? nullptr : (*heads_.begin())->read_record();
}

}  // namespace twinstore
