#include "transaction/outcome_location.h"

#include "common/keys.h"

namespace twinstore {

VolumeId find_outcome_volume(const ClusterMap& map, const OutcomeCellId& cell) {
  const wire::KeyspaceInfo* keyspace = map.find_keyspace(cell.keyspace);
  return keyspace == nullptr ? 0 : map.find_hash_volume(*keyspace, compute_cell_placement_hash(cell.id));
}

std::string make_outcome_mutation_key(const OutcomeCellId& cell) { return cell.keyspace + "/\xff" + cell.id; }

std::optional<OutcomeCellId> parse_outcome_mutation_key(std::string_view key) {
  const std::string_view name = key.substr(key.find('/') + 1);
  if (!name.starts_with('\xff')) return std::nullopt;
  return OutcomeCellId{std::string(get_keyspace_name(key)), std::string(name.substr(1))};
}

}  // namespace twinstore
