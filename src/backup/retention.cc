#include "backup/retention.h"

namespace twinstore {

bool expire_bases(wire::RepositoryCatalog& catalog, Timestamp oldest_version) {
  auto& bases = *catalog.mutable_bases();
  const int base_count = bases.size();
  bool is_covered = false;
  for (int index = base_count - 1; index >= 0; --index) {
    const Timestamp version = bases[index].version();
    if (is_covered || (version == 0 && index != base_count - 1)) {
      *catalog.add_expired_bases() = bases[index];
      bases.erase(bases.begin() + index);
    }
    is_covered = is_covered || (version != 0 && version <= oldest_version);
  }
  return bases.size() != base_count;
}

Result<> delete_expired_objects(const Repository& repository, const wire::RepositoryCatalog& catalog) {
  for (const RepositoryBase& base : catalog.expired_bases()) {
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      Result<uint64_t> count = repository.count_chunks(base, partition);
      // From the last, so that the rest can be counted after an interruption.
      while (count && *count > 0)
        count = repository.remove_chunk(base, partition, *count - 1).map([&] { return *count - 1; });
      if (!count) return tl::unexpected(count.error());
    }
  }
  // The segment before a base's first holds the token and the version at which that one continues.
  for (uint64_t index = catalog.first_segment(); index + 1 < catalog.bases(0).first_segment(); ++index) {
    if (Result<> removed = repository.remove_segment(index); !removed) return removed;
  }
  return {};
}

}  // namespace twinstore
