#pragma once

#include <map>
#include <optional>
#include <string>

#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// Decides when a change of a cluster's health codes is posted to a webhook. It does no I/O.
//
// A code that becomes critical is posted at once. Any other change is posted after the codes have differed
// from the last delivered ones for `hold_time`, so a routine change of configuration posts nothing.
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

  const Duration hold_time_;
  std::string cluster_id_;
  std::optional<v1::GetStatusResponse> status_;
  // Absent until the first delivery: the first state is always posted, which tests the webhook.
  std::optional<Codes> delivered_codes_;
  std::optional<Codes> posted_codes_;
  std::map<std::string, v1::HealthFinding> undelivered_critical_findings_;
  std::optional<Time> change_time_;
  bool is_change_due_ = false;
};

}  // namespace twinstore
