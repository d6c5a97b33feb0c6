#include "lab/check/record_values.h"

#include <algorithm>
#include <set>

namespace twinstore {
namespace {

// Above this many open adds, only the bounds of their sum are checked.
constexpr size_t kMaxSubsetSumCount = 12;

int64_t add_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) + static_cast<uint64_t>(right));
}

int64_t subtract_wrapping(int64_t left, int64_t right) {
  return static_cast<int64_t>(static_cast<uint64_t>(left) - static_cast<uint64_t>(right));
}

// Whether some of the open adds that started by `time` can sum to `sum`.
bool can_open_adds_sum_to(const std::vector<RecordWrite>& open_writes, Time time, int64_t sum) {
  if (sum == 0) return true;
  const std::span adds(open_writes.begin(),
                       std::ranges::upper_bound(open_writes, time, {}, &RecordWrite::start));
  if (adds.size() <= kMaxSubsetSumCount) {
    std::vector<int64_t> sums = {0};
    for (const RecordWrite& add : adds) {
      for (size_t index = sums.size(); index-- > 0;)
        sums.push_back(add_wrapping(sums[index], add.access->value.content));
    }
    return std::ranges::find(sums, sum) != sums.end();
  }
  int64_t lowest = 0;
  int64_t highest = 0;
  for (const RecordWrite& add : adds) {
    int64_t& bound = add.access->value.content < 0 ? lowest : highest;
    if (__builtin_add_overflow(bound, add.access->value.content, &bound)) return true;
  }
  return lowest <= sum && sum <= highest;
}

class ValueChecker {
 public:
  ValueChecker(RecordHistory& record, AnomalyLog& anomalies) : record_(record), anomalies_(anomalies) {}

  void check_versions() {
    auto& writes = record_.committed_writes;
    std::set<Timestamp> placeholder_versions;
    std::erase_if(record_.observations, [&](const Observation& observation) {
      const Timestamp version = observation.get_version();
      const auto write = std::ranges::lower_bound(writes, version, {}, &RecordWrite::version);
      bool is_explained = false;
      if (version == 0) {
        is_explained = observation.access->value.kind == ValueDigest::Kind::kAbsent;
      } else if (write != writes.end() && write->version == version) {
        is_explained = write->access->kind != Access::Kind::kDelete &&
                       (write->access->is_add() || !observation.has_value() ||
                        write->access->value == observation.access->value);
      } else if (std::ranges::any_of(record_.open_writes, [&](const RecordWrite& open) {
                   return observation.is_explained_by(open);
                 })) {
        is_explained = true;
        placeholder_versions.insert(version);
      }
      if (!is_explained) report_unexplained(observation);
      return !is_explained;
    });
    if (placeholder_versions.empty()) return;
    for (const Timestamp version : placeholder_versions) writes.push_back({.version = version});
    std::ranges::stable_sort(writes, {}, &RecordWrite::version);
  }

  // Replays the writes in version order. The residual of an observed integer is what the known adds leave
  // unexplained; open adds must account for it, and for its change since the previous observation.
  void check_sums() {
    const auto open_overwrite = std::ranges::find_if(
        record_.open_writes, [](const RecordWrite& write) { return !write.access->is_add(); });
    ValueDigest expected;
    int64_t previous_residual = 0;
    const Observation* previous = nullptr;
    size_t next_write = 0;
    size_t first_unobserved_write = 0;
    bool has_failed = false;
    for (const Observation& observation : record_.observations) {
      if (!observation.has_value() || observation.get_version() == 0) continue;
      const auto& writes = record_.committed_writes;
      for (; next_write < writes.size() && writes[next_write].version <= observation.get_version();
           ++next_write) {
        const Access* access = writes[next_write].access;
        if (access == nullptr) continue;
        if (!access->is_add()) {
          expected = access->value;
          previous_residual = 0;
        } else if (expected.kind != ValueDigest::Kind::kBytes) {
          expected = {ValueDigest::Kind::kInteger, add_wrapping(expected.content, access->value.content)};
        }
      }
      const Observation* earlier = std::exchange(previous, &observation);
      const std::span new_writes(writes.begin() + std::exchange(first_unobserved_write, next_write),
                                 writes.begin() + next_write);
      if (new_writes.empty()) {
        if (earlier->access->value != observation.access->value) {
          report(AnomalyKind::kNotLinearizable, "one version was read with two values", observation,
                 earlier->operation);
        }
        continue;
      }
      // An open put or delete may have set the base of the sum to anything.
      if (open_overwrite != record_.open_writes.end() && open_overwrite->start <= observation.end) {
        previous_residual = 0;
        has_unchecked_observation_ = true;
        continue;
      }
      if (expected.kind == ValueDigest::Kind::kBytes) continue;
      if (observation.access->value.kind != ValueDigest::Kind::kInteger) {
        report_unexplained(observation);
        continue;
      }
      const int64_t residual = subtract_wrapping(observation.access->value.content, expected.content);
      const int64_t change = subtract_wrapping(residual, std::exchange(previous_residual, residual));
      const bool is_change_known = !std::exchange(has_unchecked_observation_, false);
      const bool is_valid =
          (!is_change_known || can_open_adds_sum_to(record_.open_writes, observation.end, change)) &&
          (has_failed || can_open_adds_sum_to(record_.open_writes, observation.end, residual));
      if (!is_valid) report_wrong_sum(observation, change, new_writes);
      has_failed |= !is_valid;
    }
  }

 private:
  void report(AnomalyKind kind, std::string summary, const Observation& observation, OperationIndex other) {
    anomalies_.add_anomaly(kind, std::move(summary), std::array{other, observation.operation},
                           std::array{record_.key});
  }

  // Reports `kind` if one of `writes` satisfies `predicate`.
  bool report_match(std::span<const RecordWrite> writes, const auto& predicate, AnomalyKind kind,
                    const char* summary, const Observation& observation) {
    const auto write = std::ranges::find_if(writes, [&](const RecordWrite& candidate) {
      return candidate.access != nullptr && predicate(candidate);
    });
    if (write != writes.end()) report(kind, summary, observation, write->operation);
    return write != writes.end();
  }

  void report_unexplained(const Observation& observation) {
    const auto explains = [&](const RecordWrite& write) { return observation.is_explained_by(write); };
    const auto is_same_put = [&](const RecordWrite& write) {
      return observation.has_value() && !write.access->is_add() && explains(write);
    };
    if (report_match(record_.committed_writes, is_same_put, AnomalyKind::kNotExactlyOnce,
                     "a committed put is visible at a version other than its own", observation) ||
        report_match(record_.unapplied_writes, explains, AnomalyKind::kRefusedWriteVisible,
                     "a write that was reported as not applied is visible", observation)) {
      return;
    }
    report(AnomalyKind::kWrongValue, "no write explains this version and value", observation, kNoOperation);
  }

  void report_wrong_sum(const Observation& observation, int64_t excess,
                        std::span<const RecordWrite> new_writes) {
    const auto has_delta = [](int64_t delta) {
      return [delta](const RecordWrite& write) {
        return write.access->is_add() && write.access->value.content == delta;
      };
    };
    if (report_match(new_writes, has_delta(subtract_wrapping(0, excess)), AnomalyKind::kLostWrite,
                     "a sum lacks a committed add", observation) ||
        report_match(record_.unapplied_writes, has_delta(excess), AnomalyKind::kRefusedWriteVisible,
                     "a sum includes an add that was reported as not applied", observation) ||
        report_match(record_.committed_writes, has_delta(excess), AnomalyKind::kNotExactlyOnce,
                     "a sum includes an add once too often", observation)) {
      return;
    }
    report(AnomalyKind::kWrongValue,
           fmt::format("a sum differs by {} from the adds up to its version", excess), observation,
           kNoOperation);
  }

  RecordHistory& record_;
  AnomalyLog& anomalies_;
  // The previous observation's residual is not known.
  bool has_unchecked_observation_ = false;
};

}  // namespace

void check_record_values(RecordHistory& record, AnomalyLog& anomalies) {
  ValueChecker checker(record, anomalies);
  checker.check_versions();
  checker.check_sums();
}

}  // namespace twinstore
