#pragma once

#include <optional>
#include <string_view>

#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

enum class Evidence { kMissing, kSingleSurvivor, kSufficient };

// Whether some members of one configuration vouch for every entry that it committed (C1). Recovery adds
// the members by their replies; the controller adds them by their reports, to predict that result. Only a
// member whose data an operator declared lost is not added.
class EvidenceTally {
 public:
  // Available, and still in the incarnation that the configuration names.
  void add_unchanged_member() { is_sufficient_ = true; }

  // Available in a later incarnation, so it may have been rolled back unnoticed. `disk` outlives the tally.
  void add_reopened_member(const wire::DiskInfo& disk) {
    is_sufficient_ |= reopened_group_ && *reopened_group_ != disk.group();
    reopened_group_ = disk.group();
  }

  // Unavailable, failed or emptied. It may return with its data.
  void add_awaited_member() { is_any_awaited_ = true; }

  [[nodiscard]] bool has_available_member() const { return is_sufficient_ || reopened_group_; }

  [[nodiscard]] Evidence get_evidence() const {
    if (is_sufficient_) return Evidence::kSufficient;
    return reopened_group_ && !is_any_awaited_ ? Evidence::kSingleSurvivor : Evidence::kMissing;
  }

 private:
  bool is_sufficient_ = false;
  bool is_any_awaited_ = false;
  std::optional<std::string_view> reopened_group_;
};

}  // namespace twinstore
