#include "sim/feed_workload.h"

#include <algorithm>

#include "common/check.h"
#include "common/keys.h"
#include "sim/cell_alterer.h"

namespace twinstore::sim {
namespace {

constexpr Duration kMaxPageInterval = 1s;

std::string describe_mutation(const v1::Mutation& mutation) {
  if (mutation.has_add()) return fmt::format("add {}", mutation.add().delta());
  return mutation.has_put() ? "put " + mutation.put().ShortDebugString() : "delete";
}

std::string describe_mutation(const v1::Change& change) {
  v1::Mutation mutation;
  if (change.has_delta()) {
    mutation.mutable_add()->set_delta(change.delta());
  } else if (change.record().version() != 0) {
    *mutation.mutable_put() = change.record().value();
  }
  return describe_mutation(mutation);
}

}  // namespace

FeedWorkload::FeedWorkload(Scenario& scenario) : scenario_(scenario), world_(scenario.get_world()) {
  Cluster& cluster = scenario.get_cluster();
  for (const SiteId site : {kNorth, kSouth}) clients_.push_back(&cluster.add_client(site));
  const std::string& keyspace = world_.get_random().choose(cluster.get_options().keyspaces).name;
  read_page(feeds_.emplace_back(""));
  read_page(feeds_.emplace_back(keyspace + world_.get_random().choose({"/", "/c", "/{g0}/"})));
}

void FeedWorkload::read_page(Feed& feed) {
  Random& random = world_.get_random();
  v1::ReadChangesRequest request;
  request.set_prefix(feed.prefix);
  request.set_token(feed.model.token);
  const CallOptions options{.priority = random.choose({WorkClass::kCounter, WorkClass::kBatch}),
                            .timeout = random.choose<Duration>({300ms, 3s})};
  random.choose(clients_)->read_changes(
      request, options, lifetime_.bind([this, &feed](const Result<v1::ReadChangesResponse>& page) {
        handle_page(feed, page);
      }));
}

void FeedWorkload::handle_page(Feed& feed, const Result<v1::ReadChangesResponse>& page) {
  if (world_.is_tracing()) {
    world_.trace("feed \"{}\": {}", feed.prefix,
                 page ? fmt::format("{} changes, complete from {} to {}", page->changes_size(),
                                    page->start_version(), page->complete_version())
                      : page.error().message);
  }
  feed.is_caught_up = page && page->is_caught_up();
  if (page) {
    if (const Result<> applied = feed.model.apply_page(*page); !applied)
      world_.report_violation("feed: {}", applied.error().message);
    for (const v1::Change& change : page->changes()) {
      ++feed.change_counts[{change.commit_version(), change.transaction_id(), change.record().key(),
                            describe_mutation(change)}];
    }
  } else if (page.error().code == ErrorCode::kAborted) {
    TWINSTORE_PROBE("sim.feed_expires");
    feed.has_expired = true;
  } else if (page.error().code == ErrorCode::kInvalidArgument) {
    world_.report_violation("api: a valid feed request was refused: {}", page.error().message);
  }
  Feed& next = feed.has_expired ? feeds_.emplace_back(feed.prefix) : feed;
  // Short pages could otherwise need minutes for a backlog.
  const Duration max_delay = page && !feed.is_caught_up ? kMaxPageInterval / 10 : kMaxPageInterval;
  world_.schedule(world_.get_random().draw_logarithmic_duration(10ms, max_delay),
                  lifetime_.bind([this, &next] { read_page(next); }));
}

void FeedWorkload::require_complete_feeds() {
  Timestamp last_version = 0;
  for (const LoggedCommit& commit : scenario_.get_cluster().get_checker().list_commits())
    last_version = std::max(last_version, commit.version);
  const auto is_complete = [&](const Feed& feed) {
    return feed.has_expired || (feed.is_caught_up && std::max(feed.model.start_version,
                                                              feed.model.complete_version) >= last_version);
  };
  if (!scenario_.require_by_polling(
          "a feed did not catch up", [&] { return std::ranges::all_of(feeds_, is_complete); },
          kFailoverTimeout))
    return;
  lifetime_.reset();
  for (const Feed& feed : feeds_) {
    if (!feed.has_expired) require_stored_records(feed);
  }
}

void FeedWorkload::require_stored_records(const Feed& feed) {
  for (const auto& [key, record] : feed.model.records) {
    if (key.ends_with(kAlteredKeySuffix)) continue;
    v1::GetRequest request;
    request.add_keys(key);
    Result<v1::GetResponse> stored;
    const auto try_to_read = [&] {
      stored = scenario_.wait_for_call<v1::GetResponse>(
          [&](auto done) { clients_.front()->get(request, {}, std::move(done)); });
      return stored.has_value();
    };
    if (!scenario_.require_by_polling("a key of a feed cannot be read", try_to_read, kFailoverTimeout))
      return;
    // A delayed request may have committed after the last page.
    if (stored->records(0).SerializeAsString() == record.SerializeAsString() ||
        stored->records(0).version() > std::max(feed.model.complete_version, record.version()))
      continue;
    world_.report_violation("feed: the last change gives {{{:.200}}}, and the stored record is {{{:.200}}}",
                            record.ShortDebugString(), stored->records(0).ShortDebugString());
  }
}

void FeedWorkload::check_changes(bool are_commits_decided) {
  lifetime_.reset();
  std::map<ChangeId, int> logged_counts;
  for (const LoggedCommit& commit : scenario_.get_cluster().get_checker().list_commits()) {
    for (const v1::Mutation& mutation : commit.mutations)
      ++logged_counts[{commit.version, commit.transaction_id, mutation.key(), describe_mutation(mutation)}];
  }
  for (Feed& feed : feeds_) {
    const auto report_count = [&](const ChangeId& change) {
      const auto& [version, transaction_id, key, mutation] = change;
      world_.report_violation(
          "feed: \"{}\" has {} changes \"{:.100}\" of {} by transaction {} at version {}, and the logs have "
          "{}",
          feed.prefix, feed.change_counts[change], mutation, key, transaction_id, version,
          logged_counts[change]);
    };
    for (const auto& [change, count] : feed.change_counts) {
      if (count > logged_counts[change]) return report_count(change);
    }
    if (!are_commits_decided) continue;
    for (const auto& [change, count] : logged_counts) {
      const auto& [version, transaction_id, key, mutation] = change;
      if (key >= kFirstRecordKey && key.starts_with(feed.prefix) && version > feed.model.start_version &&
          version <= feed.model.complete_version && feed.change_counts[change] != count)
        return report_count(change);
    }
  }
}

}  // namespace twinstore::sim
