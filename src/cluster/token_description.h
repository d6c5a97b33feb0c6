#pragma once

#include "twinstore/v1/admin.pb.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// All fields of `row` but its hash.
v1::Token describe_token(const wire::TokenInfo& row);

}  // namespace twinstore
