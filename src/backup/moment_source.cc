#include "backup/moment_source.h"

#include "backup/record_history.h"
#include "common/keys.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

// A cluster keeps an outcome for a little over a day.
constexpr Duration kOutcomePeriod = 48h;

// Fails if a segment after `timeline` is missing, so that it lacks the newest saved changes.
Result<> check_next_segment(const Repository& repository, const Timeline& timeline) {
  return repository.list_segments(timeline.segment_end).and_then([&](const IndexSet& segments) -> Result<> {
    const uint64_t missing_index = segments.find_missing_index(timeline.segment_end);
    if (segments.get_end() <= missing_index) return {};
    return make_error(ErrorCode::kDataLoss,
                      "segment {} of {} is missing, so the newest moment is not restorable; add --at {} to "
                      "restore the last moment before that segment",
                      missing_index, repository.get_location(), format_moment(timeline.last_version));
  });
}

Result<Timeline> select_timeline(const Repository& repository, std::optional<Timestamp> version) {
  if (version) return find_timeline(repository, *version);
  return list_timelines(repository).and_then([&](const std::vector<Timeline>& timelines) {
    return check_timeline_end(repository, timelines.back())
        .and_then([&] { return check_next_segment(repository, timelines.back()); })
        .map([&] { return shorten_timeline(repository, timelines.back(), UINT64_MAX); });
  });
}

class RepositoryVerifier {
 public:
  explicit RepositoryVerifier(const Repository& repository) : repository_(repository) {}

  // A call after a reload of the catalog skips the bases that an earlier call has verified.
  Result<uint64_t> verify_objects() {
    const Result<std::vector<Timeline>> timelines =
        repository_.check_segments().and_then([&] { return list_timelines(repository_); });
    if (!timelines) return tl::unexpected(timelines.error());
    const auto& bases = repository_.get_catalog().bases();
    const uint64_t first_segment = bases[0].first_segment();
    if (segment_end_ <= first_segment) {
      const Result<IndexSet> segments = repository_.list_segments(first_segment);
      if (!segments) return tl::unexpected(segments.error());
      segment_end_ = segments->get_end();
    }
    Result<> verified;
    for (const RepositoryBase& base : bases) {
      if (verified && base.version() != 0 && base.first_segment() <= segment_end_ &&
          !verified_bases_.contains(base.first_segment()))
        verified = verify_base(base);
    }
    for (uint64_t index = first_segment; verified && index < segment_end_;) {
      // Only within a timeline must a segment continue the one before it.
      const auto timeline = std::ranges::find(
          *timelines, index, [](const Timeline& candidate) { return candidate.base->first_segment(); });
      const uint64_t end = timeline == timelines->end()
                               ? index + 1
                               : std::clamp(timeline->segment_end, index + 1, segment_end_);
      verified = repository_.read_segments(index, end, [](const wire::ChangeSegment&) { return Result<>(); });
      index = end;
    }
    return verified.map([&] { return chunk_count_ + segment_end_ - first_segment; });
  }

 private:
  Result<> verify_base(const RepositoryBase& base) {
    for (int partition = 0; partition < base.partitions_size(); ++partition) {
      for (uint64_t index = 0; index < base.partitions(partition).chunk_count(); ++index, ++chunk_count_) {
        if (const auto chunk = repository_.read_chunk(base, partition, index); !chunk)
          return tl::unexpected(chunk.error());
      }
    }
    verified_bases_.insert(base.first_segment());
    return {};
  }

  const Repository& repository_;
  // Later objects are verified only if all earlier ones expire, so that a slow run ends.
  uint64_t segment_end_ = 0;
  // The first_segment of each.
  std::set<uint64_t> verified_bases_;
  uint64_t chunk_count_ = 0;
};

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

Result<uint64_t> verify_repository(Repository& repository) {
  RepositoryVerifier verifier(repository);
  Result<uint64_t> object_count = verifier.verify_objects();
  while (!object_count && repository.reload_after_expiry()) object_count = verifier.verify_objects();
  return object_count;
}

}  // namespace twinstore
