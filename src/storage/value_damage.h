#pragma once

#include <map>
#include <mutex>
#include <set>

#include "disk/work_class.h"
#include "storage/disk_store.h"
#include "storage/value_reference.h"

namespace twinstore {

// How long reads wait for another copy to supply a damaged value, from the first read of it.
inline constexpr Duration kValueRepairTimeout = 2s;

struct ValueFinding {
  [[nodiscard]] DamagedValue get_value() const { return {volume, key, extent.checksum}; }
  [[nodiscard]] std::string describe() const;

  VolumeId volume = 0;
  std::string key;
  ValueExtent extent;
  std::string cause;
};

// The damaged values that one disk is known to have. It is kept only in memory. Thread-safe.
class DamagedValueSet {
 public:
  // The caller excludes a concurrent repair. A full set ignores the finding.
  void add_finding(const ValueFinding& finding);
  // Returns false and adds nothing if get_removal_count() differs from `removal_count`. With `is_awaited`, a
  // read needs the value, the set's capacity is larger, and it forgets a lost value to make room.
  bool try_add_finding(const ValueFinding& finding, bool is_awaited, std::optional<uint64_t> removal_count);
  void remove_value(const DamagedValue& value);
  // The number of calls of remove_value().
  [[nodiscard]] uint64_t get_removal_count() const;
  // See DiskStore.
  void mark_value_lost(const DamagedValue& value);
  [[nodiscard]] bool is_value_lost(VolumeId volume, const std::string& key) const;
  // Whether any value is not marked as lost.
  [[nodiscard]] bool has_pending_repairs() const;
  // After a fork, `target` has the damaged values of `source` too.
  void copy_findings(VolumeId source, VolumeId target);

  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool contains(const DamagedValue& value) const;
  [[nodiscard]] bool contains_key(VolumeId volume, const std::string& key) const;
  // Whether a read of the value should still wait for its repair.
  [[nodiscard]] bool is_repair_awaited(const DamagedValue& value) const;
  // See DiskHealth.
  [[nodiscard]] std::map<VolumeId, size_t> get_unrepaired_counts() const;
  // See DiskStore.
  std::vector<DamagedValue> take_due_repairs(size_t max_count);
  // Returns the next `max_count` findings of an endless cycle over all.
  std::vector<ValueFinding> take_next_findings(size_t max_count);
  // Call if the disk may have damaged values that the set lacks.
  void request_audit();
  // Whether that was so since the last true result, and the set has room for them.
  bool take_audit_request();
  // Whether the set has had an entry since the previous call, however briefly.
  bool take_recent_damage();

 private:
  struct Entry {
    ValueExtent extent;
    SteadyClock::time_point finding_time{};
    std::optional<SteadyClock::time_point> first_read_time;
    // Its key in `schedule_`.
    SteadyClock::time_point due_time{};
    Duration retry_delay{};
    // Orders the marks; 0 unless it is marked as lost.
    uint64_t loss_number = 0;
  };

  // These require `mutex_`.
  void erase_entry(const DamagedValue& value);
  void set_due_time(const DamagedValue& value, Entry& entry, SteadyClock::time_point due_time);

  mutable std::mutex mutex_;
  std::map<DamagedValue, Entry> entries_;
  std::set<std::pair<SteadyClock::time_point, DamagedValue>> schedule_;
  // The last one that take_next_findings() has returned.
  DamagedValue cycle_position_;
  // The entries that take_due_repairs() has returned again after kValueRepairTimeout.
  std::map<VolumeId, std::set<DamagedValue>> unrepaired_values_;
  // The entries that are marked as lost, by their `loss_number`.
  std::map<uint64_t, DamagedValue> lost_values_;
  uint64_t last_loss_number_ = 0;
  uint64_t removal_count_ = 0;
  bool is_audit_requested_ = false;
  bool has_recent_damage_ = false;
};

}  // namespace twinstore
