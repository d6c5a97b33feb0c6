#include "backup/partition_reader.h"

namespace twinstore {
namespace {

bool ends_before(const wire::BaseChunk& chunk, const std::string& key) {
  return chunk.records().empty() || chunk.records().rbegin()->key() < key;
}

}  // namespace

PartitionReader::PartitionReader(const Repository& repository, const RepositoryBase& base, int partition,
                                 const KeyRange& range)
    : repository_(repository),
      base_(base),
      partition_(partition),
      chunk_end_(base.partitions(partition).chunk_count()) {
  const RepositoryBase::Partition& entry = base.partitions(partition);
  for (const wire::PartitionSection& section : entry.sections()) {
    if (section.start_key() <= range.start) next_chunk_index_ = section.first_chunk();
    if (section.start_key() >= range.end) chunk_end_ = std::min(chunk_end_, section.first_chunk() + 1);
  }
  next_chunk_ = start_read(next_chunk_index_);
  if (entry.has_shared_partition())
    shared_values_ = std::make_unique<PartitionReader>(repository, base, entry.shared_partition());
}

std::future<Result<wire::BaseChunk>> PartitionReader::start_read(uint64_t index) const {
  if (index >= chunk_end_) return {};
  return std::async(std::launch::async,
                    [=, this] { return repository_.read_chunk(base_, partition_, index); });
}

Result<bool> PartitionReader::advance_to(const std::string& key) {
  while (ends_before(chunk_, key)) {
    if (!next_chunk_.valid()) return false;
    Result<wire::BaseChunk> chunk = next_chunk_.get();
    if (!chunk) return tl::unexpected(chunk.error());
    if (!chunk->previous_key().empty() && chunk->previous_key() >= key) {
      return make_error(ErrorCode::kDataLoss, "{}/{}{:08} does not continue the chunk before it",
                        repository_.get_location(), get_chunk_prefix(base_, partition_), next_chunk_index_);
    }
    chunk_ = std::move(*chunk);
    record_index_ = 0;
    is_record_read_ = false;
    Result<uint64_t> next_index = next_chunk_index_ + 1;
    if (ends_before(chunk_, key)) {
      next_index = find_first_index(*next_index, chunk_end_, [&](uint64_t index) {
        return repository_.read_chunk(base_, partition_, index).map([&](const wire::BaseChunk& probed) {
          return probed.is_last() || !ends_before(probed, key);
        });
      });
      if (!next_index) return tl::unexpected(next_index.error());
    }
    next_chunk_index_ = *next_index;
    next_chunk_ = start_read(*next_index);
  }
  for (; get_key() < key; ++record_index_) is_record_read_ = false;
  return true;
}

Result<v1::Record*> PartitionReader::read_record() {
  v1::Record& record = *chunk_.mutable_records(record_index_);
  if (std::exchange(is_record_read_, true) || record.has_value() || !shared_values_) return &record;
  return shared_values_->seek_record(record.key()).and_then([&](v1::Record* shared) -> Result<v1::Record*> {
    if (shared == nullptr || shared->key() != record.key()) {
      return make_error(ErrorCode::kDataLoss, "{}/{}* omits a value that its shared partition lacks",
                        repository_.get_location(), get_chunk_prefix(base_, partition_));
    }
    record.set_allocated_value(shared->release_value());
    return &record;
  });
}

Result<v1::Record*> PartitionReader::seek_record(const std::string& key) {
  return advance_to(key).and_then([this](bool has_record) { return has_record ? read_record() : nullptr; });
}

}  // namespace twinstore
