#pragma once

#include <string>
#include <string_view>

namespace twinstore {

// The SHA-256 of a bearer token, as stored in TokenInfo.hash.
std::string hash_token(std::string_view token);

}  // namespace twinstore
