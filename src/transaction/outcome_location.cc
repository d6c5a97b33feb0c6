#include "transaction/outcome_location.h"

#include <xxhash.h>

#include "cluster/timestamp_samples.h"
#include "common/keys.h"

namespace twinstore {

VolumeId find_outcome_volume(const ClusterMap& map, std::string_view key, std::string_view transaction_id) {
  const wire::KeyspaceInfo* keyspace = map.find_keyspace(get_keyspace_name(key));
  if (keyspace == nullptr || map.find_volume(keyspace->first_volume()) == nullptr) return 0;
  return keyspace->first_volume() +
         XXH64(transaction_id.data(), transaction_id.size(), 0) % keyspace->volume_count();
}

bool may_have_format2_outcomes(const ClusterMap& map) {
  // The first timestamp sample was taken after the upgrade.
  return map.get_settings().creation_micros() == 0 && get_expiry_timestamp(map.get_settings()) == 0;
}

bool may_have_format3_outcomes(const ClusterMap& map) {
  return map.get_settings().format4_sample_count() < kTimestampSampleCount;
}

std::string make_outcome_mutation_key(std::string_view keyspace, std::string_view transaction_id) {
  return std::string(keyspace).append("/\xff").append(transaction_id);
}

std::optional<std::string_view> parse_outcome_mutation_key(std::string_view key) {
  key.remove_prefix(key.find('/') + 1);
  return key.starts_with('\xff') ? std::make_optional(key.substr(1)) : std::nullopt;
}

}  // namespace twinstore
