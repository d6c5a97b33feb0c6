#pragma once

// Which moments a repository can restore, and from which objects.

#include <optional>
#include <set>
#include <vector>

#include "backup/repository.h"

namespace twinstore {

// A complete base and the segments that follow it without a gap.
struct Timeline {
  // Points into the repository's catalog.
  const RepositoryBase* base = nullptr;
  uint64_t segment_end = 0;
  // Each version from the base's through this one can be restored.
  Timestamp last_version = 0;
  // The repository had no later segment when the timeline was listed.
  bool is_current = false;
  // Of the last segment.
  std::string next_token;
  google::protobuf::RepeatedPtrField<v1::Restore> restores;
  uint64_t creation_micros = 0;
  Timestamp expiry_timestamp = 0;
  // The catalog's bases that have lost a chunk. Their other chunks may still restore some prefixes.
  std::set<const RepositoryBase*> damaged_bases;
};

// The longest timelines, oldest first. Each ends with its feed, or at a lost segment. Fails if there is none.
// It reads few segments, so a timeline may contain damaged ones, but it ends with an undamaged one.
Result<std::vector<Timeline>> list_timelines(const Repository& repository);

// Fails unless `timeline` is current, and names the cause.
Result<> check_timeline_end(const Repository& repository, const Timeline& timeline);

// Fails unless `timelines`, a result of list_timelines(), have every change from `after_version` up to the
// last segment. The code is kNotFound if retention may have deleted the missing segment.
Result<> check_history_gaps(const Repository& repository, const std::vector<Timeline>& timelines,
                            Timestamp after_version);

// list_timelines() without the damage that the catalog records, and each from its first base that has all its
// chunks. Fails if there is none.
Result<std::vector<Timeline>> list_intact_timelines(const Repository& repository);

// The shortest timeline that has `version`. Its last_version is `version`.
Result<Timeline> find_timeline(const Repository& repository, Timestamp version);

// Fails if the follower saved the version `time` before its own clock reached that time. The cluster's
// versions were then ahead, and the version lacks transactions from before `time`. The error names a version
// that has them.
Result<> check_time_matches_version(const Repository& repository, Timestamp time);

// `timeline` from its newest base up to `version`, or all of it if it has none. It prefers an intact base.
Timeline shorten_timeline(const Repository& repository, Timeline timeline, Timestamp version);

// `timeline` from the newest base before its own that has all its chunks, and the segments since. Fails if
// there is none.
Result<Timeline> extend_timeline(const Repository& repository, Timeline timeline);

// After `read_error` in the base of `timeline`, passes the result of extend_timeline() to `load_timeline`.
// Fails with the code of `read_error` if that is transient, or if either step fails.
Result<> load_earlier_base(const Repository& repository, const Timeline& timeline, const Error& read_error,
                           const std::function<Result<>(Timeline)>& load_timeline);

// As "2027-01-31T23:59:59.000001Z".
std::string format_moment(Timestamp version);
// Accepts RFC 3339 with a zone, or a version.
Result<Timestamp> parse_moment(const std::string& text);

}  // namespace twinstore
