#pragma once

#include <gtest/gtest.h>

#include <set>

#include "sim/feed_model.h"

namespace twinstore::sim {

// For loads whose transactions have unique ids and keys.
struct FeedChecker : FeedModel {
  void add_page(const v1::ReadChangesResponse& page) {
    for (const v1::Change& change : page.changes()) {
      const std::string& key = change.record().key();
      // Every simulated client has this token.
      EXPECT_EQ(change.token_name(), "admin") << key;
      actors[change.transaction_id()].insert(change.actor());
      EXPECT_TRUE(versions.try_emplace({change.transaction_id(), key}, change.commit_version()).second);
    }
    const Result<> applied = apply_page(page);
    EXPECT_TRUE(applied) << applied.error().message;
  }

  // By transaction id.
  std::map<std::string, std::set<std::string>> actors;
  // By transaction id and key.
  std::map<std::pair<std::string, std::string>, Timestamp> versions;
};

}  // namespace twinstore::sim
