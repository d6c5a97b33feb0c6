#include "backup/outcome_parts.h"

#include "backup/parallel_jobs.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// Each task has a snapshot of the keyspace, and a volume allows few more.
constexpr size_t kMaxTaskCount = 64;
constexpr size_t kReadThreadCount = 8;

// The distance between the chosen ones of `count` units, so that there are at most kMaxTaskCount.
size_t choose_stride(size_t count) {
  return std::max<size_t>((count + kMaxTaskCount - 1) / kMaxTaskCount, 1);
}

// Sections of equally many chunks, without the first. The task that needs an unreadable chunk reports it.
std::vector<wire::PartitionSection> read_sections(const Repository& repository, const RepositoryBase& base,
                                                  int partition) {
  const uint64_t chunk_count = base.partitions(partition).chunk_count();
  const size_t stride = choose_stride(chunk_count);
  std::vector<wire::PartitionSection> sections((std::max<uint64_t>(chunk_count, 1) - 1) / stride);
  std::ignore = run_parallel_jobs(sections.size(), kReadThreadCount, [&](size_t index, const auto&) {
    sections[index].set_first_chunk((index + 1) * stride);
    return repository.read_chunk(base, partition, sections[index].first_chunk())
        .map([&](const wire::BaseChunk& chunk) {
          if (!chunk.records().empty()) sections[index].set_start_key(chunk.records(0).key());
        });
  });
  std::erase_if(sections, [](const wire::PartitionSection& section) { return section.start_key().empty(); });
  return sections;
}

std::vector<wire::RestoreTask> divide_outcomes(const Repository& repository, const RepositoryBase& base,
                                               const std::optional<std::set<std::string>>& changed_keys,
                                               Timestamp min_version, const std::string& keyspace) {
  wire::RestoreTask task;
  task.mutable_part()->set_has_changes(changed_keys.has_value());
  const KeyRange all_keys = KeyRange::from_prefix(get_outcome_prefix(keyspace));
  std::set<std::string> bounds{all_keys.start};
  if (changed_keys)
    bounds.insert(changed_keys->lower_bound(all_keys.start), changed_keys->lower_bound(all_keys.end));
  // A keyspace that is newer than the base has no partition.
  RepositoryBase& isolated = *task.mutable_part()->mutable_base();
  for (int index = 0; index < base.partitions_size(); ++index) {
    if (!base.partitions(index).has_outcomes() || base.partitions(index).keyspace() != keyspace) continue;
    isolated = isolate_partition(base, index);
    for (const wire::PartitionSection& section : read_sections(repository, base, index)) {
      bounds.insert(section.start_key());
      *isolated.mutable_partitions(index)->add_sections() = section;
    }
  }
  wire::OutcomeRange& range = *task.mutable_outcomes()->mutable_range();
  range.set_keyspace(keyspace);
  range.set_min_version(min_version);
  range.set_end_key(std::string(kFirstRecordKey));
  std::vector<wire::RestoreTask> tasks;
  for (size_t index = 0; const std::string& bound : bounds) {
    if (index++ % choose_stride(bounds.size()) != 0) continue;
    range.set_start_key(unqualify_outcome_key(bound));
    if (!tasks.empty()) tasks.back().mutable_outcomes()->mutable_range()->set_end_key(range.start_key());
    tasks.push_back(task);
  }
  return tasks;
}

}  // namespace

RestoreSource::OutcomeTaskLister make_outcome_task_lister(const Repository& repository,
                                                          const RepositoryBase& base,
                                                          std::optional<std::set<std::string>> changed_keys,
                                                          Timestamp min_version) {
  return [&repository, &base, changed_keys = std::move(changed_keys), min_version,
          keyspace_tasks =
              std::map<std::string, std::vector<wire::RestoreTask>>()](const std::string& keyspace) mutable {
    const auto [tasks, is_new] = keyspace_tasks.try_emplace(keyspace);
    if (is_new) tasks->second = divide_outcomes(repository, base, changed_keys, min_version, keyspace);
    return std::span<const wire::RestoreTask>(tasks->second);
  };
}

}  // namespace twinstore
