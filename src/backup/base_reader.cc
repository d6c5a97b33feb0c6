#include "backup/base_reader.h"

#include "common/keys.h"

namespace twinstore {
namespace {

bool ends_before(const wire::BaseChunk& chunk, const std::string& key) {
  return chunk.records().empty() || chunk.records().rbegin()->key() < key;
}

}  // namespace

BaseReader::BaseReader(const Repository& repository, const RepositoryBase& base, const KeyRange& range)
    : repository_(repository), base_(base) {
  for (int index = 0; index < base.partitions_size(); ++index) {
    const RepositoryBase::Partition& partition = base.partitions(index);
    const KeyRange keys =
        partition.has_outcomes()       ? KeyRange::from_prefix(get_outcome_prefix(partition.keyspace()))
        : partition.keyspace().empty() ? KeyRange{std::string(kFirstRecordKey), std::string(kEndRecordKey)}
                                       : KeyRange::from_prefix(partition.keyspace() + '/');
    if (range.intersect(keys).is_empty()) continue;
    passed_cursors_.push_back(
        &cursors_.emplace_back(Cursor{.partition = index, .next_chunk = start_read(index, 0)}));
  }
}

std::future<Result<wire::BaseChunk>> BaseReader::start_read(int partition, uint64_t index) const {
  if (index >= base_.partitions(partition).chunk_count()) return {};
  return std::async(std::launch::async,
                    [=, this] { return repository_.read_chunk(base_, partition, index); });
}

Result<bool> BaseReader::advance_cursor(Cursor& cursor, const std::string& key) const {
  while (ends_before(cursor.chunk, key)) {
    if (!cursor.next_chunk.valid()) return false;
    Result<wire::BaseChunk> chunk = cursor.next_chunk.get();
    if (!chunk) return tl::unexpected(chunk.error());
    cursor.chunk = std::move(*chunk);
    cursor.record_index = 0;
    Result<uint64_t> next_index = cursor.next_chunk_index + 1;
    if (ends_before(cursor.chunk, key)) {
      next_index = find_first_index(*next_index, base_.partitions(cursor.partition).chunk_count(),
                                    [&](uint64_t index) {
                                      return repository_.read_chunk(base_, cursor.partition, index)
                                          .map([&](const wire::BaseChunk& probed) {
                                            return probed.is_last() || !ends_before(probed, key);
                                          });
                                    });
      if (!next_index) return tl::unexpected(next_index.error());
    }
    cursor.next_chunk_index = *next_index;
    cursor.next_chunk = start_read(cursor.partition, *next_index);
  }
  while (cursor.get_key() < key) ++cursor.record_index;
  return true;
}

Result<v1::Record*> BaseReader::seek_record(const std::string& key) {
  while (!heads_.empty() && (*heads_.begin())->get_key() < key)
    passed_cursors_.push_back(heads_.extract(heads_.begin()).value());
  for (; !passed_cursors_.empty(); passed_cursors_.pop_back()) {
    const Result<bool> has_record = advance_cursor(*passed_cursors_.back(), key);
    if (!has_record) return tl::unexpected(has_record.error());
    if (*has_record) heads_.insert(passed_cursors_.back());
  }
  return heads_.empty() ? nullptr : (*heads_.begin())->chunk.mutable_records((*heads_.begin())->record_index);
}

}  // namespace twinstore
