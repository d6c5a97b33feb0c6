#pragma once

#include <array>
#include <string_view>

#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

struct RoleName {
  wire::Role role;
  // As in v1::Token.
  std::string_view name;
};

inline constexpr auto kRoles = std::to_array<RoleName>({{wire::ROLE_ADMIN, "admin"},
                                                        {wire::ROLE_WRITER, "writer"},
                                                        {wire::ROLE_READER, "reader"},
                                                        {wire::ROLE_BACKUP, "backup"},
                                                        {wire::ROLE_MONITOR, "monitor"}});

}  // namespace twinstore
