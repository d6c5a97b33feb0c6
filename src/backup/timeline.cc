#include "backup/timeline.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "client/busy_retry.h"
#include "common/text.h"

namespace twinstore {
namespace {

Result<Timeline> make_timeline(const Repository& repository, const RepositoryBase& base,
                               uint64_t segment_end) {
  return repository.read_segment(segment_end - 1).map([&](const wire::ChangeSegment& last) {
    return Timeline{&base,
                    segment_end,
                    last.complete_version(),
                    last.next_token(),
                    last.restores(),
                    last.creation_micros(),
                    {}};
  });
}

// The lowest index in [first, end) from which every undamaged segment satisfies `is_reached`, or `end`.
Result<uint64_t> find_first_segment(const Repository& repository, uint64_t first, uint64_t end,
                                    const std::function<bool(const wire::ChangeSegment&)>& is_reached) {
  return find_first_index(first, end, [&](uint64_t index) -> Result<bool> {
    for (; index < end; ++index) {
      const Result<wire::ChangeSegment> segment = repository.read_segment(index);
      if (segment || segment.error().code != ErrorCode::kDataLoss) return segment.map(is_reached);
    }
    return true;
  });
}

// The index of the first undamaged segment in [first, end) that satisfies `is_reached`, or `end`. Unlike
// find_first_segment(), it reads every segment before that one, and none after it.
Result<uint64_t> scan_segments(const Repository& repository, uint64_t first, uint64_t end,
                               const std::function<bool(const wire::ChangeSegment&)>& is_reached) {
  for (uint64_t index = first; index < end; ++index) {
    const Result<wire::ChangeSegment> segment = repository.read_segment(index);
    if (!segment && segment.error().code != ErrorCode::kDataLoss) return tl::unexpected(segment.error());
    if (segment && is_reached(*segment)) return index;
  }
  return end;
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

}  // namespace

Result<std::vector<Timeline>> list_timelines(const Repository& repository) {
  const Result<IndexSet> segments = repository.list_segments(repository.get_catalog().first_segment());
  if (!segments) return tl::unexpected(segments.error());
  const Result<std::set<const RepositoryBase*>> damaged_bases = find_damaged_bases(repository);
  if (!damaged_bases) return tl::unexpected(damaged_bases.error());
  std::vector<Timeline> timelines;
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    if (base.version() == 0 || (!timelines.empty() && base.first_segment() <= timelines.back().segment_end))
      continue;
    const uint64_t end = segments->find_missing_index(base.first_segment());
    if (end == base.first_segment()) continue;
    const Result<uint64_t> feed_end = find_first_segment(
        repository, base.first_segment(), end,
        [&](const wire::ChangeSegment& segment) { return segment.feed_segment() != base.feed_segment(); });
    if (!feed_end) return tl::unexpected(feed_end.error());
    Result<Timeline> timeline = make_timeline(repository, base, *feed_end);
    // Without a segment of its own, `base` depends on the one before its first.
    if (!timeline && *feed_end == base.first_segment() &&
        (timeline.error().code == ErrorCode::kDataLoss || timeline.error().code == ErrorCode::kNotFound))
      continue;
    if (!timeline) return tl::unexpected(timeline.error());
    timeline->damaged_bases = *damaged_bases;
    if (timeline->last_version >= base.version()) timelines.push_back(std::move(*timeline));
  }
  if (!timelines.empty()) return timelines;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has no restorable moment yet; `twinstore backup follow` must finish its first base",
                    repository.get_location());
}

Result<std::vector<Timeline>> list_intact_timelines(const Repository& repository) {
  Result<std::vector<Timeline>> timelines = list_timelines(repository);
  if (!timelines) return timelines;
  const auto& bases = repository.get_catalog().bases();
  for (Timeline& timeline : *timelines) {
    const auto intact_base = std::ranges::find_if(bases, [&](const RepositoryBase& base) {
      return contains_base(timeline, base) && !timeline.damaged_bases.contains(&base);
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
  const Result<IndexSet> segments = repository.list_segments(timeline.segment_end);
  if (!segments) return tl::unexpected(segments.error());
  for (uint64_t index = timeline.segment_end; index < segments->get_end(); ++index) {
    const Result<wire::ChangeSegment> segment = repository.read_segment(index);
    if (segment || segment.error().code == ErrorCode::kNotFound) continue;
    return make_error(segment.error().code, "{}; the last moment before that segment is {}",
                      segment.error().message, format_moment(timeline.last_version));
  }
  return {};
}

Result<> check_next_segment(const Repository& repository, const Timeline& timeline) {
  return repository.list_segments(timeline.segment_end).and_then([&](const IndexSet& segments) -> Result<> {
    const uint64_t missing_index = segments.find_missing_index(timeline.segment_end);
    if (segments.get_end() <= missing_index) return {};
    return make_error(
        ErrorCode::kDataLoss,
        "segment {} of {} is missing, so the later changes are not usable; the last moment before "
        "that segment is {}",
        missing_index, repository.get_location(), format_moment(timeline.last_version));
  });
}

Result<> check_history_gaps(const Repository& repository, const std::vector<Timeline>& timelines,
                            Timestamp after_version) {
  const Timeline& last = timelines.back();
  if (Result<> checked = check_next_segment(repository, last); !checked) return checked;
  // A follower may have continued the same feed since list_timelines().
  const Result<wire::ChangeSegment> next = repository.read_segment(last.segment_end);
  if (!next && next.error().code != ErrorCode::kNotFound) return tl::unexpected(next.error());
  if (next && next->feed_segment() != last.base->feed_segment()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the history lacks the changes after {}, because the change feed expired and no later base "
        "is complete",
        format_moment(last.last_version));
  }
  const RepositoryBase& base = *last.base;
  if (after_version >= base.version()) return {};
  if (timelines.size() > 1) {
    return make_error(
        ErrorCode::kDataLoss,
        "the history lacks the changes from {0} to {1}; add --after {1} for only the later ones",
        format_moment(timelines[timelines.size() - 2].last_version), format_moment(base.version()));
  }
  const uint64_t first_segment = repository.get_catalog().bases(0).first_segment();
  return repository.list_segments(first_segment).and_then([&](const IndexSet& segments) -> Result<> {
    const uint64_t missing_index = segments.find_missing_index(first_segment);
    if (missing_index >= base.first_segment()) return {};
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
          !longest.damaged_bases.contains(&base) &&
          (base.is_history_checked() || !later.is_history_checked()))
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

Result<std::optional<uint64_t>> find_base_segment_end(const Repository& repository,
                                                      const RepositoryBase& base) {
  const Result<IndexSet> segments = repository.list_segments(base.first_segment());
  if (!segments) return tl::unexpected(segments.error());
  const uint64_t end = segments->find_missing_index(base.first_segment());
  const auto is_reached = [&](const wire::ChangeSegment& segment) {
    return segment.feed_segment() != base.feed_segment() || segment.complete_version() >= base.version();
  };
  Result<uint64_t> last = find_first_segment(repository, base.first_segment(), end, is_reached);
  // The binary search also reads segments that `base` does not need.
  if (!last) last = scan_segments(repository, base.first_segment(), end, is_reached);
  if (!last) return tl::unexpected(last.error());
  if (*last == end) return std::nullopt;
  const Result<wire::ChangeSegment> segment = repository.read_segment(*last);
  if (!segment && segment.error().code != ErrorCode::kDataLoss) return tl::unexpected(segment.error());
  if (segment && segment->feed_segment() != base.feed_segment()) return std::nullopt;
  return *last + 1;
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
            .and_then([&](uint64_t last) { return make_timeline(repository, base, last + 1); });
    if (timeline) timeline->last_version = version;
    return timeline;
  }
  return make_error(ErrorCode::kInvalidArgument, "{} cannot be restored; {} covers {}",
                    format_moment(version), repository.get_location(), fmt::join(periods, ", and "));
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
