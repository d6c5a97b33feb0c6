#include "client/alert_policy.h"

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

void AlertPolicy::add_sample(const Result<v1::GetStatusResponse>& result, Time now) {
  const v1::GetStatusResponse status = result ? *result : make_unreachable_status(result.error());
  if (!status.cluster_id().empty()) cluster_id_ = status.cluster_id();
  Alert alert{.body = format_body(cluster_id_, status)};
  for (const v1::HealthFinding& finding : status.findings()) {
    alert.codes.insert(finding.code());
    alert.has_new_critical_code |= finding.health() == v1::HEALTH_CRITICAL &&
                                   !(delivered_codes_ && delivered_codes_->contains(finding.code()));
  }
  if (pending_ && pending_->has_new_critical_code && !alert.has_new_critical_code) return;
  pending_.reset();
  if (alert.codes == delivered_codes_) {
    change_time_.reset();
    return;
  }
  if (!change_time_) change_time_ = now;
  if (!delivered_codes_ || alert.has_new_critical_code || now - *change_time_ >= hold_time_) {
    pending_ = std::move(alert);
  }
}

std::optional<std::string> AlertPolicy::get_pending_body() const {
  return pending_ ? std::optional(pending_->body) : std::nullopt;
}

void AlertPolicy::mark_delivered() {
  if (!pending_) return;
  delivered_codes_ = std::move(pending_->codes);
  pending_.reset();
  change_time_.reset();
}

}  // namespace twinstore
