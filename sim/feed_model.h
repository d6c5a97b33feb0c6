#pragma once

#include <map>
#include <string>

#include "common/ids.h"
#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore::sim {

// The reader of one feed: checks each page against the earlier ones, and rebuilds the records.
struct FeedModel {
  // The error describes the first broken rule of docs/change-feed.md.
  Result<> apply_page(const v1::ReadChangesResponse& page);

  std::string token;
  Timestamp start_version = 0;
  Timestamp complete_version = 0;
  std::map<std::string, v1::Record> records;

 private:
  Result<> apply_change(const v1::Change& change);

  std::map<std::string, Timestamp> stored_versions_;
};

}  // namespace twinstore::sim
