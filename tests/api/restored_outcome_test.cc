// What restores do to the answers about earlier transactions.
#include <array>
#include <random>

#include "tests/api/outcome_model.h"

namespace twinstore {
namespace {

class RestoredOutcomeTest : public OutcomeModelTest {};

TEST_F(RestoredOutcomeTest, NameIsFreeOnlyIfAllItsWritesWereReverted) {
  ASSERT_EQ(commit(make_request("saved", {"north/a"})), kCommitted);
  const auto backup = cluster_.create_backup();
  for (const v1::CommitRequest& request :
       {payment_, make_request("intact", {"north/b"}), make_request("split", {"north/a", "south/a"})})
    ASSERT_EQ(commit(request), kCommitted);
  cluster_.restore_backup(backup, "north/a");
  EXPECT_EQ(commit(make_request("payment", {"north/c"})), kCommitted);
  for (const char* id : {"saved", "intact"}) EXPECT_EQ(commit(make_request(id, {"north/a"}, 2)), kChanged);
  EXPECT_EQ(commit(make_request("split", {"south/b"})), kRefused);
  cluster_.restore_backup(backup, "south/");
  EXPECT_EQ(commit(make_request("split", {"north/a", "south/a"})), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 6);
}

TEST_F(RestoredOutcomeTest, FailedAttemptNeverCommitsAfterARestore) {
  const auto empty_backup = cluster_.create_backup();
  const auto send_attempt = [&](uint32_t attempt, Timestamp expected_version) {
    v1::CommitRequest request = make_helper_request("id", {"north/license"}, {"north/fee"}, 1, attempt);
    request.mutable_conditions(0)->set_version(expected_version);
    return cluster_.commit(request).value();
  };
  ASSERT_EQ(send_attempt(1, OutcomeModel::kStaleVersion).next_attempt(), 2);
  ASSERT_EQ(send_attempt(2, 0).outcome(), v1::OUTCOME_COMMITTED);
  const auto backup = cluster_.create_backup();
  cluster_.restore_backup(empty_backup, "");
  EXPECT_EQ(send_attempt(1, 0).next_attempt(), 2);

  // A restore brings the commit back over a later failure, and another reverts it again.
  ASSERT_EQ(send_attempt(2, OutcomeModel::kStaleVersion).next_attempt(), 3);
  cluster_.restore_backup(backup, "");
  cluster_.restore_backup(empty_backup, "");
  EXPECT_EQ(send_attempt(2, 0).next_attempt(), 3);
  EXPECT_EQ(cluster_.commit_count, 1);
  EXPECT_EQ(send_attempt(3, 0).outcome(), v1::OUTCOME_COMMITTED);
}

TEST_F(RestoredOutcomeTest, RestoreOfOtherKeysLeavesACommitCertain) {
  const auto backup = cluster_.create_backup();
  ASSERT_EQ(commit(make_helper_request("id", {"north/a/license"}, {"north/a/fee"})), kCommitted);
  cluster_.restore_backup(backup, "north/b/");
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/a/license")), kCommitted);
  EXPECT_EQ(commit(make_helper_request("id", {"north/a/license"}, {"south/fee"})), kChanged);
}

TEST_F(RestoredOutcomeTest, RestoreOfAMutatedKeyspaceReachesTheNameInAnother) {
  v1::CommitRequest request = make_request("id", {"south/fee"});
  request.set_outcome_key("north/license");
  const auto empty_backup = cluster_.create_backup();
  const Timestamp version = cluster_.commit(request).value().version();
  other_.restore_backup(cluster_.create_backup(), "south/");
  const v1::CommitResponse resend = other_.commit(request).value();
  EXPECT_EQ(resend.version(), version);
  EXPECT_EQ(resend.origin_cluster_id(), "registry");
  cluster_.restore_backup(empty_backup, "south/");
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/license")), kNotFound);
}

TEST_F(RestoredOutcomeTest, CellInAKeyspaceThatWasAddedLaterGetsTheStatesOfTheOtherKeys) {
  for (const std::string outcome_key : {"", "north/a"}) {
    v1::CommitRequest request = make_request("id" + outcome_key, {"north/a", "south/a"});
    request.set_outcome_key(outcome_key);
    ASSERT_EQ(commit(request), kCommitted);
    OutcomeModel target({"other", 2}, 2 * kFirstVersion);
    target.restore_backup(cluster_.create_backup(), "north/");
    // A restore stores nothing in a keyspace that does not exist.
    std::erase_if(target.state.cells, [&](const auto& cell) {
      return target.get_map().find_volume_keyspace(cell.first.first)->name() == "south";
    });
    target.restore_backup(cluster_.create_backup(), "south/");
    EXPECT_EQ(describe_reply(target.commit(request)), kCommitted);
    EXPECT_EQ(describe_reply(target.look_up_key(request.transaction_id(), "south/a")), kCommitted);
    EXPECT_EQ(target.commit_count, 0);
  }
}

TEST_F(RestoredOutcomeTest, InterruptedRestoreBlocksItsRangeAndPromisesNothingAboutItsChanges) {
  const v1::CommitRequest saved = make_request("saved", {"north/a"});
  ASSERT_EQ(commit(saved), kCommitted);
  const auto backup = cluster_.create_backup();
  ASSERT_EQ(commit(payment_), kCommitted);
  cluster_.restore_backup(backup, "north/", false, 2);
  EXPECT_EQ(commit(saved), kCommitted);
  EXPECT_EQ(commit(payment_), kRefused);
  EXPECT_EQ(commit(make_request("new", {"north/z"})), kRefused);
  EXPECT_EQ(commit(make_request("outside", {"south/a"})), kCommitted);
  // Restoring a backup of the present state abandons the restore.
  for (const char* prefix : {"north/a", "north/"}) {
    EXPECT_EQ(list_blocking_restores(cluster_.get_settings().restores()).size(), 1);
    cluster_.restore_backup(cluster_.create_backup(), prefix);
  }
  EXPECT_TRUE(list_blocking_restores(cluster_.get_settings().restores()).empty());
  EXPECT_EQ(commit(make_request("new", {"north/z"})), kCommitted);
  EXPECT_EQ(commit(payment_), kRefused);
  cluster_.restore_backup(backup, "north/");
  EXPECT_EQ(commit(payment_), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 5);
}

TEST_F(RestoredOutcomeTest, ConcurrentCommitUnderARestoredNameIsNotOverwritten) {
  ASSERT_TRUE(other_.commit(make_request("payment", {"north/b"})));
  cluster_.interleave_read = [&] { EXPECT_EQ(commit(payment_), kCommitted); };
  cluster_.restore_backup(other_.create_backup(), "north/b");
  for (const char* key : {"north/a", "north/b"}) EXPECT_EQ(commit(make_request("payment", {key})), kRefused);
}

TEST_F(RestoredOutcomeTest, CommitThatARollbackDiscardedIsNotConfirmed) {
  const v1::CommitRequest transfer = make_request("transfer", {"north/b", "south/b"});
  const auto copy = cluster_.create_copy();
  ASSERT_EQ(commit(transfer), kCommitted);
  const auto discarded_backup = cluster_.create_backup();
  cluster_.roll_back(copy);
  const auto surviving_backup = cluster_.create_backup();
  for (OutcomeModel* target : {&cluster_, &other_}) {
    const int commit_count = target->commit_count;
    target->restore_backup(discarded_backup, "north/");
    EXPECT_EQ(describe_reply(target->commit(transfer)), kRefused);
    target->restore_backup(discarded_backup, "south/");
    EXPECT_EQ(describe_reply(target->commit(transfer)), kCommitted);
    target->restore_backup(surviving_backup, "south/");
    EXPECT_EQ(describe_reply(target->commit(transfer)), kRefused);
    EXPECT_EQ(target->commit_count, commit_count);
  }
}

TEST_F(RestoredOutcomeTest, AbortOutlastsRestores) {
  const auto empty_backup = cluster_.create_backup();
  ASSERT_EQ(commit(payment_), kCommitted);
  const auto backup = cluster_.create_backup();
  cluster_.restore_backup(empty_backup, "");
  ASSERT_EQ(describe_reply(cluster_.look_up_name("payment", "north/", true)), kAborted);
  other_.restore_backup(cluster_.create_backup(), "");
  EXPECT_EQ(describe_reply(other_.commit(payment_)), kAborted);
  cluster_.restore_backup(backup, "");
  EXPECT_EQ(commit(payment_), kRefused);
  cluster_.restore_backup(empty_backup, "");
  EXPECT_EQ(commit(payment_), kAborted);
}

TEST_F(RestoredOutcomeTest, RestoredAbortReplacesAFailedAttempt) {
  ASSERT_EQ(describe_reply(cluster_.look_up_name("payment", "north/", true)), kAborted);
  ASSERT_EQ(describe_reply(other_.commit(make_stale(payment_))), kFailed);
  other_.restore_backup(cluster_.create_backup(), "");
  v1::CommitRequest retry = payment_;
  retry.set_attempt(1);
  EXPECT_EQ(describe_reply(other_.commit(retry)), kAborted);
}

TEST_F(RestoredOutcomeTest, CommitWithManyKeysStoresTheirRange) {
  std::vector<std::string> keys;
  for (int index = 1000; index < 3000; ++index)
    keys.push_back(fmt::format("north/{}/{}", index, std::string(40, 'k')));
  const v1::CommitRequest request = make_request("import", keys);
  const auto backup = cluster_.create_backup();
  ASSERT_EQ(commit(request), kCommitted);
  EXPECT_LT(cluster_.state.cells.begin()->second.outcome.value_or(wire::StoredOutcome()).ByteSizeLong(), 200);
  cluster_.restore_backup(backup, "north/3");
  EXPECT_EQ(describe_reply(cluster_.look_up_key("import", keys.back())), kCommitted);
  cluster_.restore_backup(backup, "north/1");
  EXPECT_EQ(commit(request), kRefused);
  cluster_.restore_backup(backup, "north/");
  EXPECT_EQ(describe_reply(cluster_.look_up_key("import", keys.back())), kNotFound);
}

TEST_F(RestoredOutcomeTest, OutcomeOfACommitAfterTheSnapshotIsIgnored) {
  auto backup = cluster_.create_backup();
  ASSERT_EQ(commit(payment_), kCommitted);
  backup.state.cells = cluster_.state.cells;
  other_.restore_backup(backup, "");
  EXPECT_EQ(describe_reply(other_.look_up_key("payment", "north/a")), kNotFound);
}

TEST_F(RestoredOutcomeTest, BackupWithoutOutcomesHasTheClustersEarlierCommits) {
  ASSERT_EQ(commit(payment_), kCommitted);
  auto backup = cluster_.create_backup();
  backup.has_outcomes = false;
  ASSERT_EQ(commit(make_request("later", {"north/a"})), kCommitted);
  cluster_.restore_backup(backup, "");
  EXPECT_EQ(describe_reply(cluster_.look_up_key("payment", "north/a")), kCommitted);
  EXPECT_EQ(describe_reply(cluster_.look_up_key("later", "north/a")), kNotFound);
}

TEST_F(RestoredOutcomeTest, RestoreThatChangesNothingDoesNotDelayExpiry) {
  ASSERT_EQ(commit(payment_), kCommitted);
  const Timestamp version = cluster_.state.cells.begin()->second.version;
  cluster_.restore_backup(cluster_.create_backup(), "");
  EXPECT_EQ(cluster_.state.cells.begin()->second.version, version);
}

TEST_F(RestoredOutcomeTest, SummaryKeepsAnswersAndUnfinishedRestores) {
  const auto backup = cluster_.create_backup();
  ASSERT_EQ(commit(payment_), kCommitted);
  cluster_.restore_backup(backup, "south/", false, 1);
  cluster_.restore_backup(backup, "south/free/");
  cluster_.restore_backup(backup, "north/a");
  cluster_.advance_hours(30);
  for (int index = 0; index < 200; ++index)
    cluster_.restore_backup(backup, fmt::format("north/{}/{}", index, std::string(900, 'x')));
  EXPECT_LT(cluster_.get_settings().restores_size(), 150);
  EXPECT_EQ(commit(make_request("blocked", {"south/a"})), kRefused);
  EXPECT_EQ(commit(make_request("free", {"south/free/a"})), kCommitted);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(commit(payment_), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 3);
}

struct ScenarioOptions {
  // Restores overlap in time with requests, backups and each other, and some are abandoned.
  bool has_concurrent_restores = false;
  bool has_rollbacks = false;
  bool has_expiry = false;
  // See OutcomeModel::has_step_per_call.
  bool has_step_per_call = false;
};

// Random commits, resends, backups and restores in three clusters, two of which have one id. The records'
// ancestry decides whether an answer is true.
class ResendScenario {
 public:
  ResendScenario(uint32_t seed, ScenarioOptions options) : random_(seed), options_(options) {
    for (OutcomeModel& cluster : clusters_) cluster.has_step_per_call = options.has_step_per_call;
    for (int index = 0; index < 8; ++index) {
      std::vector<std::string> keys;
      std::ranges::sample(kKeys, std::back_inserter(keys), static_cast<int>(1 + draw_index(3)), random_);
      for (std::string& key : keys) key.insert(0, draw_index(3) == 0 ? "-" : "");
      v1::CommitRequest& request =
          requests_.emplace_back(make_request(fmt::format("id{}", index % 6), keys, index));
      if (draw_index(3) == 0) continue;
      request.set_outcome_key(kKeys.at(index % kKeys.size() * draw_index(2)));
      request.set_uses_keyspace_names(draw_index(2) == 0);
    }
  }

  void run_step() {
    OutcomeModel& cluster = clusters_.at(draw_index(2) == 0 ? 0 : draw_index(clusters_.size()));
    const size_t action = draw_index(24);
    if (!restores_.empty() && draw_index(3) != 0) return advance_restore();
    if (action < 12) return send_request(cluster, requests_[draw_index(requests_.size())]);
    if (action < 15 || backups_.empty()) return backups_.push_back(cluster.create_backup());
    if (action < 19) {
      restores_.emplace_back(
          &cluster, cluster.plan_restore(backups_[draw_index(backups_.size())],
                                         kPrefixes.at(draw_index(kPrefixes.size())), draw_index(3) == 0));
      while (!options_.has_concurrent_restores && !restores_.empty()) advance_restore();
    } else if (action < 21 && options_.has_expiry) {
      advance_time();
    } else if (action >= 21 && options_.has_rollbacks) {
      copy_or_roll_back(cluster);
    }
  }

  int confirmed_count = 0;

 private:
  struct Execution {
    const v1::CommitRequest* request;
    int hour;
  };
  static constexpr std::array kKeys{"north/a", "north/b", "south/a", "state/a"};
  static constexpr std::array kPrefixes{"", "", "north/", "north/a", "south/", "s"};

  size_t draw_index(size_t count) { return random_() % count; }

  void advance_restore() {
    const auto restore = restores_.begin() + static_cast<int>(draw_index(restores_.size()));
    const bool is_abandoned = options_.has_concurrent_restores && draw_index(60) == 0;
    if (is_abandoned || !OutcomeModel::run_restore_step(*restore->second)) restores_.erase(restore);
  }

  void advance_time() {
    const int hour_count = static_cast<int>(draw_index(20));
    hour_ += hour_count;
    for (OutcomeModel& cluster : clusters_) {
      cluster.advance_hours(hour_count);
      cluster.compact_cells([&] { return draw_index(2) == 0; });
    }
  }

  void copy_or_roll_back(OutcomeModel& cluster) {
    if (!copies_.contains(&cluster) || draw_index(2) == 0) {
      copies_[&cluster] = cluster.create_copy();
      return;
    }
    // A rollback stops every process.
    std::erase_if(restores_, [&](const auto& restore) { return restore.first == &cluster; });
    cluster.roll_back(copies_[&cluster]);
  }

  static bool has_common_name(const v1::CommitRequest& left, const v1::CommitRequest& right) {
    const std::vector<std::string> names = list_transaction_names({}, left);
    return left.transaction_id() == right.transaction_id() &&
           std::ranges::find_first_of(names, list_transaction_names({}, right)) != names.end();
  }

  int count_writes_in_effect(OutcomeModel& cluster, Timestamp version) const {
    return static_cast<int>(std::ranges::count_if(
        executions_.at(version).request->mutations(), [&](const v1::Mutation& mutation) {
          return cluster.state.records[mutation.key()].ancestry.contains(version);
        }));
  }

  [[nodiscard]] bool is_recent(Timestamp version) const { return executions_.at(version).hour + 24 >= hour_; }

  void check_confirmation(OutcomeModel& cluster, Timestamp version) {
    // Once a cell has expired, a restore may miss the commit's other cells.
    if (!is_recent(version)) return;
    EXPECT_EQ(count_writes_in_effect(cluster, version), executions_.at(version).request->mutations_size())
        << executions_.at(version).request->transaction_id() << " was confirmed without its writes";
    ++confirmed_count;
  }

  void check_lookup(OutcomeModel& cluster, const std::string& transaction_id, const std::string& key) {
    const Reply lookup = cluster.look_up_key(transaction_id, key);
    if (!lookup) {
      EXPECT_EQ(lookup.error().code, ErrorCode::kFailedPrecondition);
    } else if (lookup->outcome() == v1::OUTCOME_COMMITTED) {
      check_confirmation(cluster, lookup->version());
    } else {
      for (const Timestamp version : cluster.state.records[key].ancestry)
        EXPECT_FALSE(is_recent(version) &&
                     executions_.at(version).request->transaction_id() == transaction_id)
            << transaction_id << " was not found";
    }
  }

  void send_request(OutcomeModel& cluster, const v1::CommitRequest& request) {
    check_lookup(cluster, request.transaction_id(), request.mutations(0).key());
    // The executions with a name of the request that have a write in effect.
    std::vector<Timestamp> versions;
    for (const auto& [version, execution] : executions_) {
      if (has_common_name(request, *execution.request) && count_writes_in_effect(cluster, version) > 0)
        versions.push_back(version);
    }
    const int commit_count = cluster.commit_count;
    const Reply result = cluster.commit(request);
    if (cluster.commit_count > commit_count) {
      for (const Timestamp version : versions)
        EXPECT_FALSE(is_recent(version)) << request.transaction_id() << " applied twice";
      executions_[result.value().version()] = {&request, hour_};
    } else if (result) {
      EXPECT_EQ(executions_.at(result->version()).request->mutations(0).key(), request.mutations(0).key());
      check_confirmation(cluster, result->version());
    } else {
      check_refusal(cluster, request, versions, result.error());
    }
  }

  void check_refusal(OutcomeModel& cluster, const v1::CommitRequest& request,
                     const std::vector<Timestamp>& versions, const Error& error) {
    ASSERT_TRUE(error.code == ErrorCode::kAlreadyExists || error.code == ErrorCode::kFailedPrecondition)
        << error.message;
    if (options_.has_expiry) return;
    const auto is_whole = [&](Timestamp version) {
      return count_writes_in_effect(cluster, version) == executions_.at(version).request->mutations_size();
    };
    // A keyspace name alone does not tell whether a commit with another outcome key is the same transaction.
    const auto has_other_outcome_key = [&](Timestamp version) {
      return executions_.at(version).request->outcome_key() != request.outcome_key();
    };
    if (error.code == ErrorCode::kAlreadyExists) {
      EXPECT_TRUE(std::ranges::any_of(versions, [&](Timestamp version) {
        return is_whole(version) && executions_.at(version).request != &request &&
               !has_other_outcome_key(version);
      }));
      return;
    }
    // Without a partial commit, only an unfinished restore or two commits under one name justify a refusal.
    EXPECT_TRUE(options_.has_concurrent_restores || !std::ranges::all_of(versions, is_whole) ||
                versions.size() > 1 || std::ranges::any_of(versions, has_other_outcome_key))
        << error.message;
  }

  std::mt19937 random_;
  const ScenarioOptions options_;
  std::array<OutcomeModel, 3> clusters_{OutcomeModel({"registry", 1}, 2'000'000),
                                        OutcomeModel({"registry", 2}, 1'000'000),
                                        OutcomeModel({"other", 3}, 3'000'000)};
  std::vector<v1::CommitRequest> requests_;
  std::vector<OutcomeModel::Backup> backups_;
  std::vector<std::pair<const OutcomeModel*, std::shared_ptr<OutcomeModel::RestoreSteps>>> restores_;
  std::map<Timestamp, Execution> executions_;
  std::map<const OutcomeModel*, OutcomeModel::Copy> copies_;
  int hour_ = 0;
};

void run_scenarios(ScenarioOptions options) {
  constexpr int kSeedCount = 400;
  int confirmed_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    ResendScenario scenario(seed, options);
    const int step_count = options.has_step_per_call ? 800 : options.has_concurrent_restores ? 400 : 120;
    for (int step = 0; step < step_count; ++step) {
      scenario.run_step();
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
    }
    confirmed_count += scenario.confirmed_count;
  }
  EXPECT_GT(confirmed_count, 10 * kSeedCount);
}

TEST(RandomRestoreTest, AnswersMatchTheAncestryOfTheRecords) { run_scenarios({}); }
TEST(RandomRestoreTest, AnswersMatchAfterRollbacks) { run_scenarios({.has_rollbacks = true}); }
TEST(RandomRestoreTest, AnswersMatchDuringRestores) {
  run_scenarios({.has_concurrent_restores = true, .has_rollbacks = true});
}
TEST(RandomRestoreTest, AnswersMatchBetweenTheCallsOfRestores) {
  run_scenarios({.has_concurrent_restores = true, .has_rollbacks = true, .has_step_per_call = true});
}
TEST(RandomRestoreTest, AnswersMatchForADay) {
  run_scenarios({.has_concurrent_restores = true, .has_rollbacks = true, .has_expiry = true});
}

}  // namespace
}  // namespace twinstore
