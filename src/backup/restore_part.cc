#include "backup/restore_part.h"

#include <future>
#include <numeric>

#include "common/keys.h"

namespace twinstore {

wire::RestorePart make_restore_part(const RepositoryBase& base, int partition, uint32_t volume_count,
                                    uint32_t count, uint32_t index) {
  wire::RestorePart part;
  *part.mutable_base() = isolate_partition(base, partition);
  part.set_volume_count(volume_count);
  part.set_count(count);
  part.set_index(index);
  return part;
}

uint32_t compute_part_index(const wire::RestorePart& part, std::string_view key) {
  return get_volume_index(key, part.volume_count()) % part.count();
}

std::optional<ScanPartition> find_scan_partition(const wire::RestorePart& part, uint32_t volume_count) {
  uint32_t count = std::min(part.count(), part.volume_count());
  if (part.index() >= count) return std::nullopt;
  // Two remainders of a hash agree modulo each common divisor.
  if (volume_count != part.volume_count())
    count = std::gcd(count, std::gcd(volume_count, part.volume_count()));
  return ScanPartition{count, part.index() % count};
}

Result<> read_part_records(const Repository& repository, const wire::RestorePart& part,
                           const ChangePageReader& read_page, const KeyRange& range,
                           const RecordHistory::RecordHandler& handle_record) {
  const ChangeSource read_changes = [&](const ChangeIndex::ChangeHandler& handle_change) -> Result<> {
    auto next_page = std::async(std::launch::async, read_page, ChangeIndex::make_cursor(range.start));
    while (next_page.valid()) {
      Result<wire::ChangePage> page = next_page.get();
      if (!page) return tl::unexpected(page.error());
      if (!page->next_cursor().empty())
        next_page = std::async(std::launch::async, read_page, page->next_cursor());
      for (v1::Change& change : *page->mutable_changes()) {
        if (Result<> handled = handle_change(change); !handled) return handled;
      }
    }
    return {};
  };
  return read_base_records(repository, part.base(), range, part.has_changes() ? read_changes : nullptr,
                           handle_record);
}

}  // namespace twinstore
