#include "node/access_policy.h"

#include <algorithm>
#include <array>

#include "cluster/event_redaction.h"
#include "common/roles.h"
#include "common/text.h"
#include "node/token_scope.h"

namespace twinstore {
namespace {

using RoleSet = uint32_t;

constexpr RoleSet get_role_bit(wire::Role role) {
  const auto index = std::ranges::find(kRoles, role, &RoleName::role) - kRoles.begin();
  // A role that this version does not know is in no set.
  return index == std::ssize(kRoles) ? 0 : RoleSet{1} << index;
}

constexpr RoleSet kAdmins = get_role_bit(wire::ROLE_ADMIN);
constexpr RoleSet kWriters = get_role_bit(wire::ROLE_WRITER) | kAdmins;
constexpr RoleSet kReaders = get_role_bit(wire::ROLE_READER) | kWriters;
constexpr RoleSet kBackup = get_role_bit(wire::ROLE_BACKUP);
constexpr RoleSet kMonitor = get_role_bit(wire::ROLE_MONITOR);

// Whether a token with prefixes may use the operation: its handler enforces them, or it discloses no key.
enum class Prefixes : uint8_t { kAllowed, kRefused };

struct AccessRule {
  std::string_view operation;
  RoleSet roles = kAdmins;
  Prefixes prefixes = Prefixes::kRefused;
};

// The frequent ones come first.
constexpr auto kAccessRules = std::to_array<AccessRule>({
    {"Get", kReaders, Prefixes::kAllowed},
    {"Commit", kReaders, Prefixes::kAllowed},
    {kWriteOperation, kWriters, Prefixes::kAllowed},
    {"GetTransaction", kReaders, Prefixes::kAllowed},
    {"Scan", kReaders | kBackup, Prefixes::kAllowed},
    {"ReadChanges", kReaders | kBackup, Prefixes::kAllowed},
    {"GetRoutes", kReaders | kBackup | kMonitor, Prefixes::kAllowed},
    {"GetStatus", kReaders | kMonitor, Prefixes::kAllowed},
    {"GetStatistics", kReaders | kMonitor, Prefixes::kAllowed},
    {"ListEvents", kReaders | kMonitor},
    {kMetricsPath, kReaders | kMonitor},
    {"AuditTransfer", kReaders | kBackup, Prefixes::kAllowed},
    {kUndoOperation, kWriters},
    {"ListRestores", kReaders | kBackup},
    {"ReportBackup", kAdmins | kBackup},
    {"GetConfiguration", kAdmins | kBackup},
    {"PollBaseTask", kAdmins | kBackup},
    {"ListTokens", kReaders},
});

AccessRule get_rule(std::string_view operation) {
  const auto* rule = std::ranges::find(kAccessRules, operation, &AccessRule::operation);
  return rule == kAccessRules.end() ? AccessRule() : *rule;
}

bool has_role(const Credential& credential, RoleSet roles) {
  return (get_role_bit(credential.role()) & roles) != 0;
}

}  // namespace

Result<> check_access(const Credential& credential, std::string_view operation) {
  const AccessRule rule = get_rule(operation);
  if (!has_role(credential, rule.roles)) {
    std::vector<std::string_view> names;
    for (const auto& [role, name] : kRoles) {
      if ((get_role_bit(role) & rule.roles) != 0) names.push_back(name);
    }
    return make_error(ErrorCode::kPermissionDenied, "{} needs the {} role, which token {} does not have",
                      operation, fmt::join(names, " or "), quote_text(credential.name()));
  }
  if (rule.prefixes == Prefixes::kAllowed || !has_prefixes(credential)) return {};
  return make_error(ErrorCode::kPermissionDenied, "{} needs a token without prefixes, and token {} has some",
                    operation, quote_text(credential.name()));
}

bool can_write(const Credential& credential) {
  return has_role(credential, get_rule(kWriteOperation).roles) &&
         (!has_prefixes(credential) || !credential.prefixes().empty());
}

void redact_events(const Credential& credential, v1::ListEventsResponse& response) {
  if (has_role(credential, get_rule("Get").roles) && !has_prefixes(credential)) return;
  for (v1::Event& event : *response.mutable_events()) {
    if (may_event_name_keys(event.code(), event.token_name()))
      event.set_message(event.code() + ": the details need a token that may read all keys");
  }
}

}  // namespace twinstore
