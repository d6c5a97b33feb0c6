#include "lab/check/anomaly_log.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace twinstore {
namespace {

constexpr size_t kExamplesPerKind = 3;

std::string describe_time(Time time) {
  return time == Time::max() ? "never" : fmt::format("{:.6f}", std::chrono::duration<double>(time).count());
}

std::string describe_access(const Access& access, const std::string& key) {
  switch (access.kind) {
    case Access::Kind::kRead:
      return fmt::format("read {} = {} at version {}", key, describe_value(access.value), access.version);
    case Access::Kind::kCondition:
      return fmt::format("require {} at version {}", key, access.version);
    case Access::Kind::kPut:
      return fmt::format("put {} = {}", key, describe_value(access.value));
    case Access::Kind::kDelete:
      return fmt::format("delete {}", key);
    case Access::Kind::kAdd:
    case Access::Kind::kReturningAdd:
      return fmt::format("add {} to {}", access.value.content, key);
    case Access::Kind::kAddResult:
      break;
  }
  return fmt::format("returned {} = {}", key, access.value.content);
}

std::string describe_call(const Operation& operation) {
  if (operation.kind != Operation::Kind::kCommit)
    return operation.kind == Operation::Kind::kGet ? "Get" : "Scan";
  constexpr std::array kOutcomes = {"unknown", "committed", "condition failed", "refused"};
  return fmt::format("Commit \"{}\" ({}{})", absl::Utf8SafeCEscape(operation.transaction_id),
                     kOutcomes[static_cast<size_t>(operation.outcome)],
                     operation.version == 0 ? "" : fmt::format(" at version {}", operation.version));
}

}  // namespace

std::string describe_value(const ValueDigest& value) {
  if (value.kind == ValueDigest::Kind::kAbsent) return "absent";
  if (value.kind == ValueDigest::Kind::kInteger) return std::to_string(value.content);
  return fmt::format("#{:016x}", static_cast<uint64_t>(value.content));
}

AnomalyLog::AnomalyLog(const History& history, CheckReport& report) : history_(history), report_(report) {}

void AnomalyLog::add_anomaly(AnomalyKind kind, std::string summary,
                             std::span<const OperationIndex> operations, std::span<const KeyIndex> keys) {
  ++report_.anomaly_count;
  if (++counts_[static_cast<size_t>(kind)] > kExamplesPerKind) return;
  for (const OperationIndex index : operations) {
    if (index != kNoOperation) summary += "\n  " + describe_operation(index, keys);
  }
  report_.anomalies.push_back({kind, std::move(summary)});
}

std::string AnomalyLog::describe_operation(OperationIndex index, std::span<const KeyIndex> keys) const {
  const Operation& operation = history_.get_operations()[index];
  std::string text = fmt::format("operation {} [{}, {}] {}", index, describe_time(operation.start),
                                 describe_time(operation.end), describe_call(operation));
  for (const Access& access : operation.accesses) {
    if (std::ranges::find(keys, access.key) == keys.end()) continue;
    text += "; " + describe_access(access, absl::Utf8SafeCEscape(history_.get_keys()[access.key]));
  }
  for (const KeyRange& range : operation.range_conditions) {
    if (std::ranges::any_of(keys, [&](KeyIndex key) { return range.contains(history_.get_keys()[key]); }))
      text += fmt::format("; require no other key in [{}, {})", absl::CEscape(range.start),
                          absl::CEscape(range.end));
  }
  return text;
}

}  // namespace twinstore
