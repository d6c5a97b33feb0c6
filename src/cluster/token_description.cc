#include "cluster/token_description.h"

#include <algorithm>

#include "common/connect_protocol.h"
#include "common/roles.h"

namespace twinstore {

v1::Token describe_token(const wire::TokenInfo& row) {
  v1::Token token;
  token.set_name(row.name());
  if (const auto* role = std::ranges::find(kRoles, row.role(), &RoleName::role); role != kRoles.end())
    token.set_role(std::string(role->name));
  token.set_office(row.office());
  token.set_highest_priority(std::string(get_priority_name(static_cast<WorkClass>(row.highest_priority()))));
  *token.mutable_prefixes() = row.prefixes();
  *token.mutable_read_prefixes() = row.read_prefixes();
  token.set_expiry_seconds(row.expiry_seconds());
  return token;
}

}  // namespace twinstore
