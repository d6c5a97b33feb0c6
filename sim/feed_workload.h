#pragma once

#include <deque>
#include <tuple>

#include "sim/feed_model.h"
#include "sim/scenario.h"

namespace twinstore::sim {

// Follows change feeds amid faults, and compares them with the records of the commit logs. A reader whose
// token expires starts a new feed.
class FeedWorkload {
 public:
  explicit FeedWorkload(Scenario& scenario);

  // For a healthy cluster without writers: requires that each reader gets every commit, and that its records
  // equal the stored ones.
  void require_complete_feeds();
  // Stops the readers. Every change must belong to a commit and come once. If `are_commits_decided`, no
  // change up to a feed's complete_version may be missing.
  void check_changes(bool are_commits_decided);

 private:
  // The commit's version and id, the key, and the mutation.
  using ChangeId = std::tuple<Timestamp, std::string, std::string, std::string>;
  struct Feed {
    std::string prefix;
    FeedModel model;
    std::map<ChangeId, int> change_counts;
    bool has_expired = false;
    bool is_caught_up = false;
  };

  void read_page(Feed& feed);
  void handle_page(Feed& feed, const Result<v1::ReadChangesResponse>& page);
  void require_stored_records(const Feed& feed);

  Scenario& scenario_;
  World& world_;
  std::vector<Client*> clients_;
  std::deque<Feed> feeds_;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
