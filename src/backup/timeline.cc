#include "backup/timeline.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "client/busy_retry.h"
#include "common/text.h"

namespace twinstore {
namespace {

// Fails unless the segment before `segment_end` is of the feed of `base`, and complete up to `min_version`. A
// search may have passed it because of one wrong reply.
Result<Timeline> make_timeline(const Repository& repository, const RepositoryBase& base, uint64_t segment_end,
                               Timestamp min_version) {
  segment_end = rewind_skip(repository.get_catalog(), segment_end);
  const Result<wire::ChangeSegment> last = repository.read_segment(segment_end - 1);
  if (!last) return tl::unexpected(last.error());
  if (last->feed_segment() != base.feed_segment() || last->complete_version() < min_version) {
    return make_error(ErrorCode::kUnavailable,
                      "the reads of the segments around {} of {} contradict each other", segment_end - 1,
                      repository.get_location());
  }
  return Timeline{.base = &base,
                  .segment_end = segment_end,
                  .last_version = last->complete_version(),
                  .next_token = last->next_token(),
                  .restores = last->restores(),
                  .creation_micros = last->creation_micros(),
                  .expiry_timestamp = last->expiry_timestamp()};
}

// The lowest index in [first, end) from which every undamaged segment satisfies `is_reached`, or `end`.
Result<uint64_t> find_first_segment(const Repository& repository, uint64_t first, uint64_t end,
                                    const std::function<bool(const wire::ChangeSegment&)>& is_reached) {
  return find_first_index(first, end, [&](uint64_t index) -> Result<bool> {
    for (; (index = pass_skip(repository.get_catalog(), index)) < end; ++index) {
      const Result<wire::ChangeSegment> segment = repository.read_segment(index);
      if (segment || segment.error().code != ErrorCode::kDataLoss) return segment.map(is_reached);
    }
    return true;
  });
}

Result<std::set<const RepositoryBase*>> find_damaged_bases(const Repository& repository) {
  std::set<const RepositoryBase*> damaged_bases;
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    const Result<bool> is_intact = base.version() == 0 ? true : repository.has_all_chunks(base);
    if (!is_intact) return tl::unexpected(is_intact.error());
    if (!*is_intact) damaged_bases.insert(&base);
  }
  return damaged_bases;
}

// Whether `timeline` may start at `base` instead.
bool contains_base(const Timeline& timeline, const RepositoryBase& base) {
  return base.feed_segment() == timeline.base->feed_segment() && base.version() != 0 &&
         base.version() <= timeline.last_version && base.first_segment() >= timeline.base->first_segment() &&
         base.first_segment() < timeline.segment_end;
}

// No timeline contains one of `excluded_segments`.
Result<std::vector<Timeline>> search_timelines(const Repository& repository,
                                               const std::set<uint64_t>& excluded_segments) {
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  if (catalog.has_snapshot()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} holds the single snapshot of `backup create`; expected a continuous backup",
                      repository.get_location());
  }
  const Result<uint64_t> segment_end = repository.find_segment_end(catalog);
  if (!segment_end) return tl::unexpected(segment_end.error());
  const Result<std::set<const RepositoryBase*>> damaged_bases = find_damaged_bases(repository);
  if (!damaged_bases) return tl::unexpected(damaged_bases.error());
  std::vector<Timeline> timelines;
  for (const RepositoryBase& base : catalog.bases()) {
    const uint64_t first = pass_skip(catalog, base.first_segment());
    if (base.version() == 0 || (!timelines.empty() && first < timelines.back().segment_end)) continue;
    const auto excluded = excluded_segments.lower_bound(first);
    const auto is_later_feed = [&](const wire::ChangeSegment& segment) {
      return segment.feed_segment() != base.feed_segment();
    };
    const Result<uint64_t> end =
        repository
            .find_missing_segment(catalog, first,
                                  excluded == excluded_segments.end() ? *segment_end : *excluded)
            .and_then(
                [&](uint64_t gap) { return find_first_segment(repository, first, gap, is_later_feed); });
    if (!end) return tl::unexpected(end.error());
    if (*end <= first) continue;
    Result<Timeline> timeline = make_timeline(repository, base, *end, 0);
    if (!timeline) return tl::unexpected(timeline.error());
    timeline->is_current = timeline->segment_end == *segment_end;
    timeline->damaged_bases = *damaged_bases;
    if (timeline->last_version >= base.version()) timelines.push_back(std::move(*timeline));
  }
  if (!timelines.empty()) return timelines;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has no restorable moment yet; `twinstore backup follow` must finish a base",
                    repository.get_location());
}

}  // namespace

Result<std::vector<Timeline>> list_timelines(const Repository& repository) {
  // The recorded damage may have been repaired, so a restore tries those objects too.
  return search_timelines(repository, {});
}

Result<std::vector<Timeline>> list_intact_timelines(const Repository& repository) {
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  std::set<uint64_t> excluded_segments;
  for (const auto& damage : catalog.damaged_segments()) excluded_segments.insert(damage.index());
  // The follower may not have read back the later segments. Earlier releases stored no segment_end.
  if (catalog.segment_end() != 0) excluded_segments.insert(catalog.segment_end());
  Result<std::vector<Timeline>> timelines = search_timelines(repository, excluded_segments);
  if (!timelines) return timelines;
  const auto& bases = catalog.bases();
  for (Timeline& timeline : *timelines) {
    const auto intact_base = std::ranges::find_if(bases, [&](const RepositoryBase& base) {
      return contains_base(timeline, base) && !timeline.damaged_bases.contains(&base) &&
             !base.has_damaged_chunk();
    });
    timeline.base = intact_base == bases.end() ? nullptr : &*intact_base;
  }
  std::erase_if(*timelines, [](const Timeline& timeline) { return timeline.base == nullptr; });
  if (!timelines->empty()) return timelines;
  return make_error(ErrorCode::kDataLoss,
                    "{} has no restorable moment, because its bases have lost chunks; `twinstore backup "
                    "follow` must finish a new base",
                    repository.get_location());
}

Result<> check_timeline_end(const Repository& repository, const Timeline& timeline) {
  if (timeline.is_current) return {};
  const Result<wire::ChangeSegment> next =
      repository.read_segment(pass_skip(repository.get_catalog(), timeline.segment_end));
  if (!next && !is_object_damage(next.error())) return tl::unexpected(next.error());
  return make_error(next ? ErrorCode::kFailedPrecondition : ErrorCode::kDataLoss,
                    "the changes after {} are not usable, and no later base is complete: {}",
                    format_moment(timeline.last_version),
                    next ? "the change feed was interrupted" : next.error().message);
}

Result<> check_history_gaps(const Repository& repository, const std::vector<Timeline>& timelines,
                            Timestamp after_version) {
  const Timeline& last = timelines.back();
  if (Result<> checked = check_timeline_end(repository, last); !checked) return checked;
  const RepositoryBase& base = *last.base;
  if (after_version >= base.version()) return {};
  if (timelines.size() > 1) {
    return make_error(
        ErrorCode::kDataLoss,
        "the history lacks the changes from {0} to {1}; add --after {1} for only the later ones",
        format_moment(timelines[timelines.size() - 2].last_version), format_moment(base.version()));
  }
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  const Result<uint64_t> missing =
      repository.find_missing_segment(catalog, catalog.bases(0).first_segment(), base.first_segment());
  return missing.and_then([&](uint64_t missing_index) -> Result<> {
    if (missing_index == base.first_segment()) return {};
    return make_error(
        ErrorCode::kNotFound,
        "segment {0} of {1} is missing, so the history lacks the changes before {2}; add --after {2} "
        "for only the later ones",
        missing_index, repository.get_location(), format_moment(base.version()));
  });
}

Timeline shorten_timeline(const Repository& repository, Timeline timeline, Timestamp version) {
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    if (contains_base(timeline, base) && base.version() <= version &&
        (!timeline.damaged_bases.contains(&base) || timeline.damaged_bases.contains(timeline.base)))
      timeline.base = &base;
  }
  return timeline;
}

Result<Timeline> extend_timeline(const Repository& repository, Timeline timeline) {
  const Result<std::vector<Timeline>> timelines = list_timelines(repository);
  if (!timelines) return tl::unexpected(timelines.error());
  const RepositoryBase& later = *std::exchange(timeline.base, nullptr);
  for (const Timeline& longest : *timelines) {
    for (const RepositoryBase& base : repository.get_catalog().bases()) {
      if (base.first_segment() < later.first_segment() && base.version() <= timeline.last_version &&
          timeline.segment_end <= longest.segment_end && contains_base(longest, base) &&
          !longest.damaged_bases.contains(&base))
        timeline.base = &base;
    }
  }
  if (timeline.base != nullptr) return timeline;
  return make_error(ErrorCode::kNotFound, "no earlier base restores {}",
                    format_moment(timeline.last_version));
}

Result<> load_earlier_base(const Repository& repository, const Timeline& timeline, const Error& read_error,
                           const std::function<Result<>(Timeline)>& load_timeline) {
  if (is_transient(read_error)) return tl::unexpected(read_error);
  const Result<> loaded = extend_timeline(repository, timeline).and_then(load_timeline);
  if (loaded) return {};
  return make_error(read_error.code, "{}; {}", read_error.message, loaded.error().message);
}

Result<Timeline> find_timeline(const Repository& repository, Timestamp version) {
  const Result<std::vector<Timeline>> timelines = list_timelines(repository);
  if (!timelines) return tl::unexpected(timelines.error());
  std::vector<std::string> periods;
  for (const Timeline& longest : *timelines) {
    periods.push_back(
        fmt::format("{} to {}", format_moment(longest.base->version()), format_moment(longest.last_version)));
    if (version < longest.base->version() || version > longest.last_version) continue;
    const RepositoryBase& base = *shorten_timeline(repository, longest, version).base;
    const auto is_complete = [&](const wire::ChangeSegment& segment) {
      return segment.complete_version() >= version;
    };
    Result<Timeline> timeline =
        find_first_segment(repository, base.first_segment(), longest.segment_end, is_complete)
            .and_then([&](uint64_t last) {
              return make_timeline(repository, base, pass_skip(repository.get_catalog(), last) + 1, version);
            });
    if (timeline) timeline->last_version = version;
    return timeline;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} cannot be restored; {} covers {}",
                    format_moment(version), repository.get_location(), fmt::join(periods, ", and "));
}

Result<> check_time_matches_version(const Repository& repository, Timestamp time) {
  constexpr Duration kMaxClockDifference = 1s;
  const Result<std::vector<Timeline>> timelines = list_timelines(repository);
  if (!timelines) return tl::unexpected(timelines.error());
  const auto longest = std::ranges::find_if(*timelines, [&](const Timeline& timeline) {
    return timeline.base->version() <= time && time <= timeline.last_version;
  });
  if (longest == timelines->end()) return {};
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  const uint64_t first = pass_skip(catalog, longest->base->first_segment());
  const auto is_written_later = [&](const wire::ChangeSegment& segment) {
    return segment.write_micros() + kMaxClockDifference / 1us > time;
  };
  const Result<uint64_t> end = find_first_segment(repository, first, longest->segment_end, is_written_later);
  if (!end || *end == first) return end.map([](uint64_t) {});
  return repository.read_segment(rewind_skip(catalog, *end) - 1)
      .and_then([&](const wire::ChangeSegment& last) -> Result<> {
        if (last.write_micros() == 0 || last.complete_version() < time) return {};
        return make_error(
            ErrorCode::kFailedPrecondition,
            "the cluster's versions were ahead of the follower's clock, which showed {} at version {}. "
            "Give that version to --at, or {} if {} is from `backup list` or `backup history`",
            format_moment(last.write_micros()), last.complete_version(), time, format_moment(time));
      });
}

std::string format_moment(Timestamp version) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E6SZ", absl::FromUnixMicros(static_cast<int64_t>(version)),
                          absl::UTCTimeZone());
}

Result<Timestamp> parse_moment(const std::string& text) {
  if (Timestamp version = 0; absl::SimpleAtoi(text, &version)) return version;
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) && time >= absl::UnixEpoch())
    return absl::ToUnixMicros(time);
  return make_error(
      ErrorCode::kInvalidArgument,
      "{} is not a moment; expected a version, or a time with its zone such as 2027-01-31T14:05:00-06:00",
      quote_text(text));
}

}  // namespace twinstore
