#include <algorithm>

#include "common/keys.h"
#include "lab/check/checker.h"

namespace twinstore {
namespace {

struct Attempt {
  Time start;
  Time end;
  bool is_committed;
};

// A gap runs from the previous commit, or from the first attempt still unserved then if that is later, to
// the next commit. Idle time before that attempt does not count.
ServiceGap find_longest_gap(std::vector<Attempt>& attempts) {
  std::ranges::stable_sort(attempts, {}, &Attempt::end);
  // The earliest start among attempts[index..].
  std::vector<Time> earliest_starts(attempts.size() + 1, Time::max());
  for (size_t index = attempts.size(); index-- > 0;) {
    earliest_starts[index] = std::min(earliest_starts[index + 1], attempts[index].start);
  }
  ServiceGap longest;
  Time gap_start = earliest_starts[0];
  for (size_t index = 0; index < attempts.size(); ++index) {
    const Attempt& attempt = attempts[index];
    if (attempt.end - gap_start > longest.length)
      longest = {.start = gap_start, .length = attempt.end - gap_start};
    if (attempt.is_committed) gap_start = std::max(attempt.end, earliest_starts[index + 1]);
  }
  return longest;
}

}  // namespace

std::vector<ServiceGap> measure_service_gaps(const History& history, Time from, Time until) {
  std::map<std::pair<std::string_view, uint32_t>, std::vector<Attempt>> volumes;
  std::vector<std::vector<Attempt>*> attempts_by_key;
  for (const std::string& key : history.get_keys()) {
    const std::string_view keyspace = get_keyspace_name(key);
    const auto count = history.get_volume_counts().find(keyspace);
    const bool is_known = count != history.get_volume_counts().end() && count->second > 0;
    attempts_by_key.push_back(&volumes[{keyspace, is_known ? get_volume_index(key, count->second) : 0}]);
  }

  Time history_end = Time::min();
  for (const Operation& operation : history.get_operations()) {
    history_end = std::max(history_end, operation.end == Time::max() ? operation.start : operation.end);
  }
  for (const Operation& operation : history.get_operations()) {
    if (operation.priority != WorkClass::kCounter || operation.start < from || operation.start >= until)
      continue;
    // A failed condition is an answer, but not evidence that every volume of the transaction took writes.
    if (operation.outcome == Operation::Outcome::kConditionFailed) continue;
    for (const Access& access : operation.accesses) {
      if (!access.is_write()) continue;
      attempts_by_key[access.key]->push_back({operation.start, std::min(operation.end, history_end),
                                              operation.outcome == Operation::Outcome::kSucceeded});
    }
  }

  std::vector<ServiceGap> gaps;
  for (auto& [volume, attempts] : volumes) {
    if (attempts.empty()) continue;
    gaps.emplace_back(find_longest_gap(attempts)).volume = fmt::format("{}/{}", volume.first, volume.second);
  }
  std::ranges::stable_sort(gaps, std::greater{}, &ServiceGap::length);
  return gaps;
}

}  // namespace twinstore
