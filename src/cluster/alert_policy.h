#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// Decides when a change of a cluster's health codes is posted to a webhook. It does no I/O.
//
// A code that becomes critical is posted at once. Any other change of a code is posted after it has lasted
// for `hold_time`, so a routine change of configuration posts nothing. Health "ok" must have lasted as long.
class AlertPolicy {
 public:
  explicit AlertPolicy(Duration hold_time) : hold_time_(hold_time) {}

  // An error counts as the code CLUSTER_UNREACHABLE.
  void add_sample(const Result<v1::GetStatusResponse>& status, Time now);

  // The JSON body to post, if any. It includes every critical finding that has not been delivered, so a
  // webhook that was down still learns of it.
  [[nodiscard]] std::optional<std::string> get_pending_body();
  // The webhook has accepted the latest result of get_pending_body(). Samples may have been added since.
  void mark_delivered();

 private:
  // The health of each code.
  using Codes = std::map<std::string, v1::Health>;

  static Codes list_codes(const v1::GetStatusResponse& status);

  // The codes of which `held_status_` is to take the findings in a sample with `codes`.
  std::set<std::string> list_accepted_codes(const Codes& codes, Time now);

  const Duration hold_time_;
  std::string cluster_id_;
  // The findings without the changes that have not lasted yet.
  std::optional<v1::GetStatusResponse> held_status_;
  // Absent until the first delivery: the first state is always posted, which tests the webhook.
  std::optional<Codes> delivered_codes_;
  std::optional<Codes> posted_codes_;
  std::map<std::string, v1::HealthFinding> undelivered_critical_findings_;
  // Since when each code has differed from `held_status_`.
  std::map<std::string, Time> change_times_;
  // Since when every sample has had some code that `held_status_` lacks.
  std::optional<Time> new_code_time_;
  // Since when every sample has had the health "ok".
  std::optional<Time> ok_time_;
};

}  // namespace twinstore
