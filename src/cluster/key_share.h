#pragma once

#include <string_view>

#include "cluster/stored_outcome.h"
#include "common/keys.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The placement hash of a record's or an outcome's cell.
inline uint64_t compute_cell_key_hash(std::string_view cell_key) {
  return cell_key.starts_with(kFirstOutcomeKey)
             ? compute_cell_placement_hash(cell_key.substr(kFirstOutcomeKey.size()))
             : compute_placement_hash(cell_key);
}

// A cell outside a volume's share is foreign: a split has given it to another volume, so it is outdated.
// The initial volume is not checked, so an outcome that disk format 2 stored elsewhere than at its hash is in
// the share of exactly one descendant of its volume too.
inline bool contains_cell(const wire::KeyShare& share, std::string_view cell_key) {
  if (share.split_count() == 0) return true;
  const uint64_t quotient = compute_cell_key_hash(cell_key) / share.initial_volume_count();
  return quotient % (uint64_t{1} << share.split_count()) == share.bits();
}

}  // namespace twinstore
