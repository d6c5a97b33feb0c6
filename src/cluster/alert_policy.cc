#include "cluster/alert_policy.h"

#include <absl/strings/ascii.h>

#include <boost/json.hpp>

#include "cluster/health_severity.h"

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

// Returns for how long `is_true` has been true in every call with `start_time`, or Duration::min().
Duration update_timer(std::optional<Time>& start_time, bool is_true, Time now) {
  start_time = is_true ? std::optional(start_time.value_or(now)) : std::nullopt;
  return start_time ? now - *start_time : Duration::min();
}

}  // namespace

AlertPolicy::Codes AlertPolicy::list_codes(const v1::GetStatusResponse& status) {
  Codes codes;
  for (const v1::HealthFinding& finding : status.findings()) {
    if (v1::Health& health = codes[finding.code()]; health != v1::HEALTH_CRITICAL) health = finding.health();
  }
  return codes;
}

std::set<std::string> AlertPolicy::list_accepted_codes(const Codes& codes, Time now) {
  const Codes held_codes = list_codes(*held_status_);
  const auto is_new = [&](const auto& entry) { return !held_codes.contains(entry.first); };
  // A fault whose codes keep changing is posted too.
  const bool are_new_codes_due =
      update_timer(new_code_time_, std::ranges::any_of(codes, is_new), now) >= hold_time_;
  if (are_new_codes_due) new_code_time_.reset();
  Codes all_codes = codes;
  all_codes.insert(held_codes.begin(), held_codes.end());
  std::set<std::string> accepted_codes;
  std::map<std::string, Time> previous_times = std::exchange(change_times_, {});
  for (const auto& entry : all_codes) {
    const auto& [code, health] = entry;
    const bool is_present = codes.contains(code);
    const bool is_unchanged = is_present && !is_new(entry) && held_codes.at(code) == health;
    const Time change_time = previous_times.try_emplace(code, now).first->second;
    if (!is_unchanged) change_times_[code] = change_time;
    if (is_unchanged || (is_present && health == v1::HEALTH_CRITICAL) || now - change_time >= hold_time_ ||
        (is_new(entry) && are_new_codes_due)) {
      accepted_codes.insert(code);
    }
  }
  return accepted_codes;
}

void AlertPolicy::add_sample(const Result<v1::GetStatusResponse>& result, Time now) {
  const v1::GetStatusResponse status = result ? *result : make_unreachable_status(result.error());
  if (!status.cluster_id().empty()) cluster_id_ = status.cluster_id();
  Codes delivered_codes = delivered_codes_.value_or(Codes());
  for (const v1::HealthFinding& finding : status.findings()) {
    if (finding.health() == v1::HEALTH_CRITICAL && delivered_codes[finding.code()] != v1::HEALTH_CRITICAL)
      undelivered_critical_findings_[finding.code()] = finding;
  }
  const bool has_ok_lasted = update_timer(ok_time_, status.health() == v1::HEALTH_OK, now) >= hold_time_;
  if (!held_status_) held_status_ = status;
  const std::set<std::string> accepted_codes = list_accepted_codes(list_codes(status), now);
  v1::GetStatusResponse next_status;
  for (const v1::HealthFinding& finding : status.findings()) {
    if (accepted_codes.contains(finding.code())) *next_status.add_findings() = finding;
  }
  for (const v1::HealthFinding& finding : held_status_->findings()) {
    if (!accepted_codes.contains(finding.code())) *next_status.add_findings() = finding;
  }
  rank_findings(next_status);
  if (next_status.health() == v1::HEALTH_OK && held_status_->health() != v1::HEALTH_OK && !has_ok_lasted)
    return;
  held_status_ = std::move(next_status);
  for (const std::string& code : accepted_codes) change_times_.erase(code);
}

std::optional<std::string> AlertPolicy::get_pending_body() {
  posted_codes_.reset();
  if (!held_status_) return std::nullopt;
  Codes held_codes = list_codes(*held_status_);
  if (held_codes == delivered_codes_ && undelivered_critical_findings_.empty()) return std::nullopt;
  v1::GetStatusResponse alert;
  for (const auto& [code, finding] : undelivered_critical_findings_) {
    if (held_codes[code] != v1::HEALTH_CRITICAL) *alert.add_findings() = finding;
  }
  alert.mutable_findings()->MergeFrom(held_status_->findings());
  rank_findings(alert);
  posted_codes_ = list_codes(alert);
  return format_body(cluster_id_, alert);
}

void AlertPolicy::mark_delivered() {
  if (!posted_codes_) return;
  for (const auto& [code, health] : *posted_codes_) {
    if (health == v1::HEALTH_CRITICAL) undelivered_critical_findings_.erase(code);
  }
  delivered_codes_ = std::exchange(posted_codes_, std::nullopt);
}

}  // namespace twinstore
