#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "common/ids.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore::sim {

// Checks each page against the earlier ones, and rebuilds the records.
class FeedChecker {
 public:
  void add_page(const v1::ReadChangesResponse& page) {
    for (const v1::Change& change : page.changes()) {
      const v1::Record& record = change.record();
      // Every simulated client has this token.
      EXPECT_EQ(change.token_name(), "admin") << record.key();
      actors[change.transaction_id()].insert(change.actor());
      EXPECT_GT(change.commit_version(), complete_version) << "late change of " << record.key();
      EXPECT_TRUE(
          versions.try_emplace({change.transaction_id(), record.key()}, change.commit_version()).second);
      if (const auto known = records.find(record.key()); known != records.end()) {
        EXPECT_GE(std::max(record.version(), change.commit_version()), known->second.version());
        // The stored version stays the same, so a condition on the previous record would still hold.
        if (change.commit_version() <= stored_versions[record.key()])
          EXPECT_LT(known->second.version(), stored_versions[record.key()]) << record.key();
        if (change.has_delta())
          EXPECT_EQ(record.value().integer(), known->second.value().integer() + change.delta());
      }
      records[record.key()] = record;
      stored_versions[record.key()] = std::max(stored_versions[record.key()], change.commit_version());
    }
    EXPECT_GE(page.complete_version(), complete_version);
    complete_version = page.complete_version();
    start_version = page.start_version();
    token = page.next_token();
  }

  std::string token;
  Timestamp start_version = 0;
  Timestamp complete_version = 0;
  std::map<std::string, v1::Record> records;
  std::map<std::string, Timestamp> stored_versions;
  // By transaction id.
  std::map<std::string, std::set<std::string>> actors;
  // By transaction id and key.
  std::map<std::pair<std::string, std::string>, Timestamp> versions;
};

}  // namespace twinstore::sim
