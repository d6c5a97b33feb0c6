#include "storage/value_damage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace twinstore {
namespace {

constexpr size_t kMaxEntryCount = 32768;
constexpr Duration kMinRetryDelay = 500ms;
constexpr Duration kMaxRetryDelay = 10s;

}  // namespace

std::string ValueFinding::describe() const {
  return fmt::format("the value of key {:?} in volume {} is damaged: {}", key, volume, cause);
}

void DamagedValueSet::add_finding(const ValueFinding& finding) {
  try_add_finding(finding, false, std::nullopt);
}

bool DamagedValueSet::try_add_finding(const ValueFinding& finding, bool is_awaited,
                                      std::optional<uint64_t> removal_count) {
  const DamagedValue value = finding.get_value();
  const auto now = SteadyClock::now();
  std::unique_lock lock(mutex_);
  if (removal_count && *removal_count != removal_count_) return false;
  if (entries_.size() >= (is_awaited ? 2 : 1) * kMaxEntryCount && !entries_.contains(value)) {
    is_audit_requested_ = true;
    if (!is_awaited || lost_values_.empty()) return true;
    // An export needs a verdict on each value in turn. The next read of the forgotten one asks again.
    erase_entry(DamagedValue(lost_values_.begin()->second));
  }
  const auto [item, is_new] = entries_.try_emplace(value, Entry{.finding_time = now});
  Entry& entry = item->second;
  entry.extent = finding.extent;
  has_recent_damage_ = true;
  if (is_new) set_due_time(value, entry, now);
  if (is_awaited && !entry.first_read_time) {
    entry.first_read_time = now;
    entry.retry_delay = {};
    set_due_time(value, entry, SteadyClock::time_point::min());
  }
  lock.unlock();
  if (is_new) spdlog::error("{}", finding.describe());
  return true;
}

void DamagedValueSet::set_due_time(const DamagedValue& value, Entry& entry,
                                   SteadyClock::time_point due_time) {
  schedule_.erase({std::exchange(entry.due_time, due_time), value});
  schedule_.emplace(due_time, value);
}

void DamagedValueSet::erase_entry(const DamagedValue& value) {
  const auto removed = entries_.extract(value);
  if (!removed) return;
  schedule_.erase({removed.mapped().due_time, value});
  if (const auto found = unrepaired_values_.find(value.volume); found != unrepaired_values_.end()) {
    found->second.erase(value);
    if (found->second.empty()) unrepaired_values_.erase(found);
  }
  lost_values_.erase(removed.mapped().loss_number);
}

void DamagedValueSet::remove_value(const DamagedValue& value) {
  const std::lock_guard lock(mutex_);
  erase_entry(value);
  ++removal_count_;
}

uint64_t DamagedValueSet::get_removal_count() const {
  const std::lock_guard lock(mutex_);
  return removal_count_;
}

void DamagedValueSet::mark_value_lost(const DamagedValue& value) {
  const std::lock_guard lock(mutex_);
  const auto entry = entries_.find(value);
  if (entry == entries_.end() || entry->second.loss_number != 0) return;
  lost_values_[entry->second.loss_number = ++last_loss_number_] = value;
}

// An entry for an overwritten version of `key` may remain beside that of the current version.
bool DamagedValueSet::is_value_lost(VolumeId volume, const std::string& key) const {
  const std::lock_guard lock(mutex_);
  const auto first = entries_.lower_bound({volume, key, 0});
  const auto end = entries_.upper_bound({volume, key, UINT64_MAX});
  return first != end &&
         std::all_of(first, end, [](const auto& entry) { return entry.second.loss_number != 0; });
}

bool DamagedValueSet::has_pending_repairs() const {
  const std::lock_guard lock(mutex_);
  return entries_.size() > lost_values_.size();
}

void DamagedValueSet::copy_findings(VolumeId source, VolumeId target) {
  std::vector<ValueFinding> findings;
  {
    const std::lock_guard lock(mutex_);
    for (const auto& [value, entry] : entries_) {
      if (value.volume == source)
        findings.push_back({target, value.key, entry.extent, "it was before a split"});
    }
  }
  for (const ValueFinding& finding : findings) add_finding(finding);
}

bool DamagedValueSet::is_empty() const {
  const std::lock_guard lock(mutex_);
  return entries_.empty();
}

bool DamagedValueSet::contains(const DamagedValue& value) const {
  const std::lock_guard lock(mutex_);
  return entries_.contains(value);
}

bool DamagedValueSet::contains_key(VolumeId volume, const std::string& key) const {
  const std::lock_guard lock(mutex_);
  return entries_.lower_bound({volume, key, 0}) != entries_.upper_bound({volume, key, UINT64_MAX});
}

bool DamagedValueSet::is_repair_awaited(const DamagedValue& value) const {
  const std::lock_guard lock(mutex_);
  const auto found = entries_.find(value);
  if (found == entries_.end()) return false;
  const auto& read_time = found->second.first_read_time;
  return read_time && SteadyClock::now() < *read_time + kValueRepairTimeout;
}

std::map<VolumeId, size_t> DamagedValueSet::get_unrepaired_counts() const {
  std::map<VolumeId, size_t> counts;
  const std::lock_guard lock(mutex_);
  for (const auto& [volume, values] : unrepaired_values_) counts[volume] = values.size();
  return counts;
}

std::vector<DamagedValue> DamagedValueSet::take_due_repairs(size_t max_count) {
  std::vector<DamagedValue> values;
  const std::lock_guard lock(mutex_);
  while (values.size() < max_count && !schedule_.empty() && schedule_.begin()->first <= SteadyClock::now()) {
    const DamagedValue& value = values.emplace_back(schedule_.begin()->second);
    Entry& entry = entries_.at(value);
    const auto now = SteadyClock::now();
    if (entry.retry_delay != 0ns && now >= entry.finding_time + kValueRepairTimeout)
      unrepaired_values_[value.volume].insert(value);
    entry.retry_delay = std::clamp(2 * entry.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    set_due_time(value, entry, now + entry.retry_delay);
  }
  return values;
}

std::vector<ValueFinding> DamagedValueSet::take_next_findings(size_t max_count) {
  std::vector<ValueFinding> findings;
  const std::lock_guard lock(mutex_);
  auto item = entries_.upper_bound(cycle_position_);
  for (; findings.size() < std::min(max_count, entries_.size()); ++item) {
    if (item == entries_.end()) item = entries_.begin();
    cycle_position_ = item->first;
    findings.push_back({item->first.volume, item->first.key, item->second.extent, {}});
  }
  return findings;
}

void DamagedValueSet::request_audit() {
  const std::lock_guard lock(mutex_);
  is_audit_requested_ = true;
}

bool DamagedValueSet::take_recent_damage() {
  const std::lock_guard lock(mutex_);
  return std::exchange(has_recent_damage_, !entries_.empty());
}

bool DamagedValueSet::take_audit_request() {
  const std::lock_guard lock(mutex_);
  return entries_.size() < kMaxEntryCount / 2 && std::exchange(is_audit_requested_, false);
}

}  // namespace twinstore
