#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "twinstore/wire/transaction.pb.h"

// The keys of a ForeignCellPurge. They cross the link, so each omits what it shares with its predecessor.
namespace twinstore {

inline void add_purged_key(std::string_view key, std::string_view previous_key,
                           wire::ForeignCellPurge& purge) {
  const size_t shared_size = std::ranges::mismatch(key, previous_key).in1 - key.begin();
  purge.add_shared_sizes(shared_size);
  purge.add_suffixes(key.data() + shared_size, key.size() - shared_size);
}

void visit_purged_keys(const wire::ForeignCellPurge& purge, const auto& visit) {
  std::string key;
  for (int index = 0; index < purge.suffixes_size(); ++index) {
    key.resize(purge.shared_sizes().at(index));
    visit(key.append(purge.suffixes(index)));
  }
}

}  // namespace twinstore
