// The one feature of level 2: an author also has the client's address, which the feed appends to the actor.
// Its format travels in every Lock and is stored in every log, and a release without it would misread it.

#include "transaction/author.h"

#include <absl/strings/str_split.h>

#include "cluster/feature_level.h"

namespace twinstore {

std::string encode_author(const ClusterMap& map, const RequestTrace& request) {
  if (get_feature_level(map.get_settings()) < 2) return request.token_name + '\0' + request.actor;
  return request.address + '\0' + request.token_name + '\0' + request.actor;
}

void decode_author(std::string_view author, v1::Change& change) {
  const std::vector<std::string> fields = absl::StrSplit(std::string(author), '\0');
  const bool has_address = fields.size() == 3;
  change.set_token_name(fields.at(has_address ? 1 : 0));
  if (fields.size() > 1) change.set_actor(has_address ? fields.back() + '@' + fields.front() : fields.back());
}

}  // namespace twinstore
