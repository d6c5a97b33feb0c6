#include "backup/timeline.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "common/text.h"

namespace twinstore {
namespace {

Result<Timeline> make_timeline(const Repository& repository, const RepositoryBase& base,
                               uint64_t segment_end) {
  return repository.read_segment(segment_end - 1).map([&](const wire::ChangeSegment& last) {
    return Timeline{&base,           segment_end,           last.complete_version(), last.next_token(),
                    last.restores(), last.creation_micros()};
  });
}

}  // namespace

Result<std::vector<Timeline>> list_timelines(const Repository& repository) {
  const Result<IndexSet> segments = repository.list_segments(repository.get_catalog().first_segment());
  if (!segments) return tl::unexpected(segments.error());
  std::vector<Timeline> timelines;
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    if (base.version() == 0 || (!timelines.empty() && base.first_segment() <= timelines.back().segment_end))
      continue;
    const uint64_t end = segments->find_missing_index(base.first_segment());
    if (end == base.first_segment()) continue;
    const auto is_later_feed = [&](uint64_t index) {
      return repository.read_segment(index).map(
          [&](const wire::ChangeSegment& segment) { return segment.feed_segment() != base.feed_segment(); });
    };
    Result<Timeline> timeline =
        find_first_index(base.first_segment(), end, is_later_feed).and_then([&](uint64_t feed_end) {
          return make_timeline(repository, base, feed_end);
        });
    if (!timeline) return tl::unexpected(timeline.error());
    if (timeline->last_version >= base.version()) timelines.push_back(std::move(*timeline));
  }
  if (!timelines.empty()) return timelines;
  return make_error(ErrorCode::kFailedPrecondition,
                    "{} has no restorable moment yet; `twinstore backup follow` must finish its first base",
                    repository.get_location());
}

Timeline shorten_timeline(const Repository& repository, Timeline timeline, Timestamp version) {
  for (const RepositoryBase& base : repository.get_catalog().bases()) {
    if (base.feed_segment() == timeline.base->feed_segment() && base.version() != 0 &&
        base.version() <= std::min(version, timeline.last_version) &&
        base.first_segment() < timeline.segment_end)
      timeline.base = &base;
  }
  return timeline;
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
    const auto is_complete = [&](uint64_t index) {
      return repository.read_segment(index).map(
          [&](const wire::ChangeSegment& segment) { return segment.complete_version() >= version; });
    };
    Result<Timeline> timeline =
        find_first_index(base.first_segment(), longest.segment_end, is_complete).and_then([&](uint64_t last) {
          return make_timeline(repository, base, last + 1);
        });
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
