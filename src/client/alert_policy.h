#pragma once

#include <optional>
#include <set>
#include <string>

#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// Decides when a change of a cluster's health codes is posted to a webhook. It does no I/O.
//
// A new critical code is posted at once. Any other change is posted after the codes have differed from the
// last delivered ones for `hold_time`, so a routine change of configuration posts nothing.
class AlertPolicy {
 public:
  explicit AlertPolicy(Duration hold_time) : hold_time_(hold_time) {}

  // An error counts as the code CLUSTER_UNREACHABLE.
  void add_sample(const Result<v1::GetStatusResponse>& status, Time now);

  // The JSON body to post, if any. It stays pending until mark_delivered(). A critical alert is replaced
  // only by another one, so a webhook that was down still learns of it.
  [[nodiscard]] std::optional<std::string> get_pending_body() const;
  void mark_delivered();

 private:
  struct Alert {
    std::set<std::string> codes;
    std::string body;
    bool has_new_critical_code = false;
  };

  const Duration hold_time_;
  std::string cluster_id_;
  // Absent until the first delivery: the first state is always posted, which tests the webhook.
  std::optional<std::set<std::string>> delivered_codes_;
  std::optional<Time> change_time_;
  std::optional<Alert> pending_;
};

}  // namespace twinstore
