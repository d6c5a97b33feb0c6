#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <string>

#include "cluster/cluster_map.h"
#include "common/http.h"
#include "common/result.h"

namespace twinstore {

using Credential = wire::TokenInfo;

// Checks bearer tokens against the hashes in the cluster map.
class Authenticator {
 public:
  // Fails with kUnauthenticated, or with kUnavailable while `map` is empty.
  Result<std::shared_ptr<const Credential>> authenticate(const HttpHeaders& headers, const ClusterMap& map,
                                                         uint64_t wall_micros);

 private:
  Revision revision_ = 0;
  // The tokens of `revision_`, by SHA-256.
  absl::flat_hash_map<std::string, std::shared_ptr<const Credential>> credentials_;
};

// The office of `credential`, else that in the Twinstore-Office header, else the name of `credential`.
std::string_view get_office(const HttpHeaders& headers, const Credential& credential);

// Whether get_office() returns more than the name of `credential`.
bool is_office_named(const HttpHeaders& headers, const Credential& credential);

// The class in the Twinstore-Priority header, by default the highest that `credential` may claim.
Result<WorkClass> resolve_priority(const HttpHeaders& headers, const Credential& credential);

}  // namespace twinstore
