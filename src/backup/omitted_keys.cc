#include "backup/omitted_keys.h"

#include "backup/range_merger.h"
#include "backup/restore_session.h"
#include "cluster/restore_job.h"

namespace twinstore {

Result<OmittedRecordCounts> compare_omitted_keys(BlockingClient& client, CallOptions options,
                                                 const RestoreSource& source, ExistingRecords existing,
                                                 const BackupObserver& observer,
                                                 const RestoreOptions& restore_options) {
  const auto list = fetch_restores(client, options);
  if (!list) return tl::unexpected(list.error());
  const VolumeCounts volume_counts = get_initial_volume_counts(*list);
  RangeMerger merger(client, options, source, observer, restore_options, volume_counts, "checked");
  OmittedRecordCounts record_counts;
  for (const v1::Restore& range : find_omitted_ranges(list->restores(), source.description)) {
    for (const auto& [keyspace, volume_count] : volume_counts) {
      if (!KeyRange::from_bounds(range).overlaps_keyspace(keyspace)) continue;
      const Result<RestoreCounts> comparison =
          merger.merge_range(replace_range(source.description, narrow_to_keyspace(range, keyspace)), {});
      if (!comparison) return tl::unexpected(comparison.error());
      record_counts[keyspace] += count_record_changes(*comparison, existing);
    }
  }
  return record_counts;
}

}  // namespace twinstore
