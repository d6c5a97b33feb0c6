#include "backup/moment_source.h"

#include "backup/record_history.h"
#include "common/keys.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

// A cluster keeps an outcome for a little over a day.
constexpr Duration kOutcomePeriod = 48h;

Result<Timeline> select_timeline(const Repository& repository, std::optional<Timestamp> version) {
  if (version) return find_timeline(repository, *version);
  return list_timelines(repository).and_then([&](const std::vector<Timeline>& timelines) {
    return check_timeline_end(repository, timelines.back()).map([&] {
      return shorten_timeline(repository, timelines.back(), UINT64_MAX);
    });
  });
}

}  // namespace

Result<RestoreSource> open_moment_source(const Repository& repository, std::optional<Timestamp> version,
                                         const v1::ScanRequest& selection,
                                         const std::filesystem::path& work_directory) {
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  const Result<Timeline> timeline = select_timeline(repository, version);
  if (!timeline) return tl::unexpected(timeline.error());
  RestoreSource source{.volume_counts = {catalog.volume_counts().begin(), catalog.volume_counts().end()}};
  source.description.set_prefix(catalog.prefix());
  source.description.set_source_cluster_id(catalog.cluster_id());
  source.description.set_source_version(timeline->last_version);
  *source.description.mutable_source_restores() = timeline->restores;
  source.description.set_source_creation_micros(timeline->creation_micros);
  if (Result<> narrowed = narrow_range(source.description, selection); !narrowed)
    return tl::unexpected(narrowed.error());

  const KeyRange range =
      KeyRange::from_bounds(source.description).intersect({std::string(kFirstRecordKey), "\xff"});
  const auto is_recent = [last_version = timeline->last_version](Timestamp outcome_version) {
    return outcome_version + kOutcomePeriod / 1us > last_version;
  };
  const auto is_needed = [&](const v1::Change& change) {
    const std::string& key = change.record().key();
    return key < kFirstRecordKey ? is_recent(change.commit_version()) : range.contains(key);
  };
  Result<RecordHistory> loaded = RecordHistory::load(repository, *timeline, is_needed, work_directory);
  if (!loaded) return tl::unexpected(loaded.error());
  const auto history = std::make_shared<RecordHistory>(std::move(*loaded));
  source.read_records = std::bind_front(&RecordHistory::read_records, history, range);
  source.read_outcomes = [=](const std::string& keyspace,
                             const RestoreSource::RecordHandler& handle_outcome) {
    return history->read_records(KeyRange::from_prefix(get_outcome_prefix(keyspace)),
                                 [&](v1::Record& outcome) {
                                   outcome.set_key(unqualify_outcome_key(outcome.key()));
                                   return is_recent(outcome.version()) ? handle_outcome(outcome) : Result<>();
                                 });
  };
  return source;
}

Result<uint64_t> verify_repository(const Repository& repository) {
  const Result<std::vector<Timeline>> timelines = list_timelines(repository);
  if (!timelines) return tl::unexpected(timelines.error());
  uint64_t object_count = 0;
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      for (uint64_t index = 0; index < base.partitions(partition).chunk_count(); ++index, ++object_count) {
        if (const auto chunk = repository.read_chunk(base, partition, index); !chunk)
          return tl::unexpected(chunk.error());
      }
    }
  }
  for (const Timeline& timeline : *timelines) {
    object_count += timeline.segment_end - timeline.base->first_segment();
    const Result<> read = repository
                              .read_segments(timeline.base->first_segment(), timeline.segment_end,
                                             [](const wire::ChangeSegment&) { return Result<>(); })
                              .and_then([&] { return check_timeline_end(repository, timeline); });
    if (!read) return tl::unexpected(read.error());
  }
  return object_count;
}

}  // namespace twinstore
