#include "cluster/alert_policy.h"

#include <absl/strings/ascii.h>

#include <boost/json.hpp>

namespace twinstore {
namespace {

constexpr int kBodyVersion = 1;

std::string get_health_name(v1::Health health) {
  return absl::AsciiStrToLower(v1::Health_Name(health).substr(std::string_view("HEALTH_").size()));
}

v1::GetStatusResponse make_unreachable_status(const Error& error) {
  v1::GetStatusResponse status;
  v1::HealthFinding& finding = *status.add_findings();
  finding.set_code("CLUSTER_UNREACHABLE");
  finding.set_message("No node returned a status: " + error.message);
  finding.set_action("Check the token, the network and the nodes of each site.");
  return status;
}

std::string format_body(const std::string& cluster_id, const v1::GetStatusResponse& status) {
  std::string text = "Twinstore health is " + get_health_name(status.health());
  boost::json::array findings;
  for (const v1::HealthFinding& finding : status.findings()) {
    text += fmt::format("\n{}: {}", finding.code(), finding.message());
    findings.push_back(boost::json::object{{"code", finding.code()},
                                           {"health", get_health_name(finding.health())},
                                           {"message", finding.message()},
                                           {"action", finding.action()}});
  }
  return boost::json::serialize(boost::json::object{{"version", kBodyVersion},
                                                    {"clusterId", cluster_id},
                                                    {"health", get_health_name(status.health())},
                                                    {"findings", std::move(findings)},
                                                    {"text", text}});
}

}  // namespace

AlertPolicy::Codes AlertPolicy::list_codes(const v1::GetStatusResponse& status) {
  Codes codes;
  for (const v1::HealthFinding& finding : status.findings()) {
    if (v1::Health& health = codes[finding.code()]; health != v1::HEALTH_CRITICAL) health = finding.health();
  }
  return codes;
}

void AlertPolicy::add_sample(const Result<v1::GetStatusResponse>& result, Time now) {
  const v1::GetStatusResponse& status =
      status_.emplace(result ? *result : make_unreachable_status(result.error()));
  if (!status.cluster_id().empty()) cluster_id_ = status.cluster_id();
  Codes delivered_codes = delivered_codes_.value_or(Codes());
  for (const v1::HealthFinding& finding : status.findings()) {
    if (finding.health() == v1::HEALTH_CRITICAL && delivered_codes[finding.code()] != v1::HEALTH_CRITICAL)
      undelivered_critical_findings_[finding.code()] = finding;
  }
  if (list_codes(status) == delivered_codes_) {
    change_time_.reset();
  } else if (!change_time_) {
    change_time_ = now;
  }
  is_change_due_ = change_time_ && now - *change_time_ >= hold_time_;
}

std::optional<std::string> AlertPolicy::get_pending_body() {
  posted_codes_.reset();
  if (!status_ || (delivered_codes_ && !is_change_due_ && undelivered_critical_findings_.empty()))
    return std::nullopt;
  v1::GetStatusResponse alert;
  alert.set_health(undelivered_critical_findings_.empty() ? status_->health() : v1::HEALTH_CRITICAL);
  Codes current_codes = list_codes(*status_);
  for (const auto& [code, finding] : undelivered_critical_findings_) {
    if (current_codes[code] != v1::HEALTH_CRITICAL) *alert.add_findings() = finding;
  }
  alert.mutable_findings()->MergeFrom(status_->findings());
  posted_codes_ = list_codes(alert);
  return format_body(cluster_id_, alert);
}

void AlertPolicy::mark_delivered() {
  if (!posted_codes_) return;
  for (const auto& [code, health] : *posted_codes_) {
    if (health == v1::HEALTH_CRITICAL) undelivered_critical_findings_.erase(code);
  }
  delivered_codes_ = std::exchange(posted_codes_, std::nullopt);
  change_time_.reset();
  is_change_due_ = false;
}

}  // namespace twinstore
