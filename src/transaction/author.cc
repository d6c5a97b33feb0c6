#include "transaction/author.h"

namespace twinstore {

std::string encode_author(const ClusterMap& /*map*/, const RequestTrace& request) {
  return request.actor.empty() ? request.token_name : request.token_name + '\0' + request.actor;
}

void decode_author(std::string_view author, v1::Change& change) {
  const size_t separator = author.find('\0');
  change.set_token_name(std::string(author.substr(0, separator)));
  if (separator != std::string_view::npos) change.set_actor(std::string(author.substr(separator + 1)));
}

}  // namespace twinstore
