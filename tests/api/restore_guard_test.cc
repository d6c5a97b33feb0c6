#include <array>
#include <random>

#include "tests/api/restore_model.h"

namespace twinstore {
namespace {

using Progress = RestoreModel::Progress;

constexpr Timestamp kFirstVersion = 1'000'000;

// A key that starts with '-' is deleted.
v1::CommitRequest make_request(const std::string& transaction_id, const std::vector<std::string>& keys,
                               int value = 1) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  for (const std::string& key : keys) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(key.substr(key.starts_with('-') ? 1 : 0));
    mutation.mutable_put()->set_integer(value);
    if (key.starts_with('-')) mutation.mutable_delete_();
  }
  return request;
}

std::optional<ErrorCode> get_error_code(const Result<v1::CommitResponse>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

class RestoreGuardTest : public testing::Test {
 protected:
  RestoreModel cluster_{{"registry", 1}, kFirstVersion};
  RestoreModel other_{{"other", 2}, 2 * kFirstVersion};
  const v1::CommitRequest payment_ = make_request("payment", {"north/a"});
};

TEST_F(RestoreGuardTest, IdIsReusableOnlyIfItsWritesWereReverted) {
  ASSERT_TRUE(cluster_.commit(make_request("saved", {"north/a"})));
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(cluster_.commit(payment_));
  ASSERT_TRUE(cluster_.commit(make_request("intact", {"north/b"})));
  cluster_.restore_backup(backup, "north/a");
  EXPECT_TRUE(cluster_.commit(make_request("payment", {"north/a"}, 2)));
  for (const char* id : {"saved", "intact"})
    EXPECT_EQ(get_error_code(cluster_.commit(make_request(id, {"north/a"}, 2))), ErrorCode::kAlreadyExists);
  cluster_.restore_backup(backup, "");
  EXPECT_EQ(get_error_code(cluster_.commit(make_request("saved", {"north/a"}, 2))),
            ErrorCode::kAlreadyExists);
  EXPECT_TRUE(cluster_.commit(make_request("intact", {"north/a"}, 2)));
}

TEST_F(RestoreGuardTest, RefusedLookupOfAReusedIdCanBeRetried) {
  ASSERT_TRUE(cluster_.commit(payment_));
  for (const ErrorCode code : {ErrorCode::kUnavailable, ErrorCode::kResourceExhausted}) {
    cluster_.read_error = {code, "lookup was refused"};
    EXPECT_EQ(get_error_code(cluster_.commit(make_request("payment", {"north/a"}, 2))), code);
    // This request has committed, so it must not be told that nothing was applied.
    EXPECT_EQ(get_error_code(cluster_.commit(payment_)), ErrorCode::kUnknown);
  }
}

TEST_F(RestoreGuardTest, RestoreKeepsTheOutcomeOfAConcurrentCommit) {
  const v1::CommitRequest archived = make_request("payment", {"north/b"});
  const Timestamp archived_version = other_.commit(archived).value().version();
  Timestamp version = 0;
  cluster_.interleave_read = [&] { version = cluster_.commit(payment_).value().version(); };
  cluster_.restore_backup(other_.create_backup(), "north/b");
  EXPECT_EQ(cluster_.commit(payment_).value().version(), version);
  EXPECT_EQ(cluster_.commit(archived).value().version(), archived_version);
}

TEST_F(RestoreGuardTest, ConcurrentResendsOfARevertedTransactionRunOnce) {
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(cluster_.commit(payment_));
  cluster_.restore_backup(backup, "");
  Timestamp version = 0;
  cluster_.interleave_read = [&] { version = cluster_.commit(payment_).value().version(); };
  const Timestamp resend_version = cluster_.commit(payment_).value().version();
  EXPECT_EQ(resend_version, version);
  EXPECT_EQ(cluster_.execution_count, 2);
}

TEST_F(RestoreGuardTest, OfficesThatShareAnIdDoNotRefuseEachOther) {
  constexpr int kOfficeCount = 190;
  const auto commit_as_office = [&](int office) {
    google::protobuf::RepeatedPtrField<std::string> prefixes;
    prefixes.Add(fmt::format("north/{}/", office));
    RequestContext context;
    context.write_prefixes = &prefixes;
    return cluster_.commit(make_request("close", {prefixes[0] + "total"}), context);
  };
  // Each of the other offices overtakes office 0 once.
  int next_office = 1;
  const std::function<void()> commit_next_office = [&] {
    EXPECT_TRUE(commit_as_office(next_office));
    if (++next_office < kOfficeCount) cluster_.interleave_commit = commit_next_office;
  };
  cluster_.interleave_commit = commit_next_office;
  ASSERT_TRUE(commit_as_office(0));
  cluster_.read_count = 0;
  EXPECT_TRUE(commit_as_office(0));
  EXPECT_LE(cluster_.read_count, 5);
  EXPECT_EQ(cluster_.execution_count, kOfficeCount);
}

TEST_F(RestoreGuardTest, RestoreMayResendItsBatchesUntilALaterOneBegins) {
  const auto backup = cluster_.create_backup();
  const std::string prefix =
      make_restore_id_prefix(cluster_.restore_backup(backup, "", false, Progress::kOutcomesStored));
  for (int count = 0; count < 2; ++count)
    EXPECT_TRUE(cluster_.commit(make_request(prefix + "1", {"north/a"})));
  cluster_.restore_backup(backup, "north/a");
  EXPECT_EQ(get_error_code(cluster_.commit(make_request(prefix + "2", {"north/a"}))),
            ErrorCode::kFailedPrecondition);
  EXPECT_TRUE(cluster_.commit(make_request(prefix + "3", {"north/b"})));
}

TEST_F(RestoreGuardTest, SourceHistoryIsStoredOnce) {
  for (int index = 0; index < 30; ++index)
    other_.restore_backup(other_.create_backup(), fmt::format("south/{}", index));
  const auto backup = other_.create_backup();
  for (int index = 0; index < 190; ++index) cluster_.restore_backup(backup, fmt::format("north/{}/", index));
  EXPECT_EQ(cluster_.get_settings().restores_size(), 30 + 190);
}

TEST_F(RestoreGuardTest, SummarizedRestoreRefusesResendsAndUnfinishedOneStays) {
  const auto backup = cluster_.create_backup();
  ASSERT_TRUE(cluster_.commit(payment_));
  const std::string unfinished_id = cluster_.restore_backup(backup, "south/", false, Progress::kBegun);
  cluster_.restore_backup(backup, "north/a");
  cluster_.advance_hours(30);
  for (int index = 0; index < 200; ++index)
    cluster_.restore_backup(backup, fmt::format("north/{}/{}", index, std::string(900, 'x')));
  EXPECT_LT(cluster_.get_settings().restores_size(), 150);
  EXPECT_EQ(std::ranges::count(cluster_.get_settings().restores(), unfinished_id, &v1::Restore::id), 1);
  EXPECT_EQ(get_error_code(cluster_.commit(payment_)), ErrorCode::kFailedPrecondition);
  for (int count = 0; count < 2; ++count) EXPECT_TRUE(cluster_.commit(make_request("later", {"north/a"})));
  EXPECT_EQ(cluster_.execution_count, 2);
}

TEST_F(RestoreGuardTest, NestedHistoryOfReleasedMapsIsRead) {
  RestoreModel source({"other", 0}, 2 * kFirstVersion);
  const auto empty_backup = source.create_backup();
  const v1::CommitRequest intact = make_request("intact", {"north/b"});
  ASSERT_TRUE(source.commit(payment_) && source.commit(intact));
  source.restore_backup(empty_backup, "north/a");
  const auto backup = source.create_backup();
  cluster_.restore_backup(backup, "");
  RestoreList& restores = *cluster_.get_settings().mutable_restores();
  restores.DeleteSubrange(0, 1);
  *restores[0].mutable_source_restores() = backup.description.source_restores();
  restores[0].clear_source_creation_micros();
  cluster_.publish_map();
  // The next restore converts the history.
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(cluster_.get_transaction("payment", "north/a").value().outcome(), v1::OUTCOME_NOT_FOUND);
    EXPECT_EQ(cluster_.get_transaction("intact", "north/b").value().outcome(), v1::OUTCOME_COMMITTED);
    cluster_.restore_backup(cluster_.create_backup(), "south/");
  }
}

TEST_F(RestoreGuardTest, DiscardedRestoreAffectsOnlyTheBackupsThatListIt) {
  const auto empty_backup = cluster_.create_backup();
  ASSERT_TRUE(cluster_.commit(payment_));
  const auto copy = cluster_.create_copy();
  cluster_.restore_backup(empty_backup, "north/");
  const auto discarded_backup = cluster_.create_backup();
  cluster_.roll_back(copy);
  const auto surviving_backup = cluster_.create_backup();
  const auto get_outcome = [](RestoreModel& cluster) {
    return cluster.get_transaction("payment", "north/a").value().outcome();
  };
  cluster_.restore_backup(discarded_backup, "south/");
  EXPECT_EQ(get_outcome(cluster_), v1::OUTCOME_COMMITTED);
  EXPECT_EQ(decode_restores(cluster_.get_settings().restores(), {"registry", 1}).size(), 1);
  for (RestoreModel* target : {&cluster_, &other_}) {
    target->restore_backup(discarded_backup, "north/");
    EXPECT_EQ(get_outcome(*target), v1::OUTCOME_NOT_FOUND);
    target->restore_backup(surviving_backup, "north/");
    EXPECT_EQ(get_outcome(*target), v1::OUTCOME_COMMITTED);
  }
}

TEST_F(RestoreGuardTest, ExpiredOutcomeLooksLikeADiscardedOne) {
  const v1::CommitRequest intact = make_request("intact", {"north/a", "south/a"});
  const v1::CommitRequest discarded = make_request("discarded", {"north/b", "south/b"});
  ASSERT_TRUE(cluster_.commit(intact));
  const auto copy = cluster_.create_copy();
  ASSERT_TRUE(cluster_.commit(discarded));
  const auto discarded_backup = cluster_.create_backup();
  cluster_.roll_back(copy);
  cluster_.advance_hours(30);
  cluster_.compact_cells([] { return true; });
  ASSERT_TRUE(cluster_.state.cells.empty());
  other_.restore_backup(cluster_.create_backup(), "south/");
  other_.restore_backup(discarded_backup, "north/");
  for (const v1::CommitRequest& request : {intact, discarded})
    EXPECT_EQ(get_error_code(other_.commit(request)), ErrorCode::kFailedPrecondition);
}

TEST_F(RestoreGuardTest, MomentWithinARestoreOfAnEarlierReleaseConfirmsNoDiscardedDelete) {
  const v1::CommitRequest deletion = make_request("deletion", {"-north/a"});
  ASSERT_TRUE(cluster_.commit(payment_));
  const auto copy = cluster_.create_copy();
  ASSERT_TRUE(cluster_.commit(deletion));
  other_.restore_backup(cluster_.create_backup(), "");
  cluster_.roll_back(copy);
  other_.restore_backup(cluster_.create_backup(), "", true);
  auto moment = other_.create_backup();
  moment.description.set_source_version(other_.get_settings().restores(1).end_version() - 1);
  other_.records_absences = true;
  other_.restore_backup(moment, "");
  EXPECT_EQ(get_error_code(other_.commit(deletion)), ErrorCode::kFailedPrecondition);
}

// `cluster_` has a backup with `transfer_`, and a later one from after a rollback that discarded it.
class DiscardedCommitTest : public RestoreGuardTest {
 protected:
  void SetUp() override {
    other_.records_absences = true;
    ASSERT_TRUE(cluster_.commit(payment_));
    const auto copy = cluster_.create_copy();
    ASSERT_TRUE(cluster_.commit(transfer_));
    discarded_backup_ = cluster_.create_backup();
    cluster_.roll_back(copy);
    surviving_backup_ = cluster_.create_backup();
  }

  void check_resends() {
    EXPECT_EQ(get_error_code(other_.commit(transfer_)), ErrorCode::kFailedPrecondition);
    EXPECT_TRUE(other_.commit(payment_));
    other_.restore_backup(discarded_backup_, "");
    EXPECT_TRUE(other_.commit(transfer_));
    EXPECT_EQ(other_.execution_count, 0);
  }

  const v1::CommitRequest transfer_ = make_request("transfer", {"north/b", "south/b"});
  RestoreModel::Backup discarded_backup_;
  RestoreModel::Backup surviving_backup_;
};

TEST_F(DiscardedCommitTest, LaterBackupReplacesOneKeyspace) {
  other_.restore_backup(discarded_backup_, "");
  other_.restore_backup(surviving_backup_, "south/");
  check_resends();
}

TEST_F(DiscardedCommitTest, OutcomeArrivesAfterTheLaterBackup) {
  other_.restore_backup(surviving_backup_, "");
  for (const char* prefix : {"north/z", "south/z"}) other_.restore_backup(discarded_backup_, prefix);
  check_resends();
}

TEST_F(DiscardedCommitTest, EachKeyspaceHasOneOfTheBackups) {
  other_.restore_backup(discarded_backup_, "north/");
  other_.restore_backup(surviving_backup_, "south/");
  check_resends();
}

TEST_F(DiscardedCommitTest, EarlierReleaseRestoredBothBackupsInOneKeyspace) {
  // Without records_absences, restore_backup() behaves like release 0.2.0.
  other_.records_absences = false;
  other_.restore_backup(discarded_backup_, "north/");
  other_.restore_backup(surviving_backup_, "north/z");
  for (const bool records_absences : {false, true}) {
    other_.records_absences = records_absences;
    other_.restore_backup(surviving_backup_, "south/");
    EXPECT_EQ(get_error_code(other_.commit(transfer_)), ErrorCode::kFailedPrecondition);
  }
  v1::CommitRequest rerun = make_request("transfer", {"north/b"});
  rerun.set_round_number(1);
  rerun.set_resend_may_change_conditions(true);
  EXPECT_EQ(get_error_code(other_.commit(rerun)), ErrorCode::kFailedPrecondition);
  check_resends();
}

TEST_F(RestoreGuardTest, RestoresOfBothReleasesKeepAnIntactCommit) {
  const v1::CommitRequest transfer = make_request("transfer", {"north/b", "south/b"});
  ASSERT_TRUE(cluster_.commit(payment_) && cluster_.commit(transfer));
  const auto backup = cluster_.create_backup();
  other_.restore_backup(backup, "");
  v1::CommitRequest rerun = make_request("payment", {"north/c"});
  rerun.set_round_number(1);
  rerun.set_resend_may_change_conditions(true);
  rerun.add_conditions()->set_key("south/c");
  EXPECT_EQ(get_error_code(other_.commit(rerun)), ErrorCode::kAlreadyExists);
  other_.records_absences = true;
  other_.restore_backup(backup, "south/");
  EXPECT_TRUE(other_.commit(payment_) && other_.commit(transfer));
  for (const char* key : {"north/b", "south/b"})
    EXPECT_EQ(other_.get_transaction("transfer", key).value().outcome(), v1::OUTCOME_COMMITTED);
  EXPECT_EQ(other_.execution_count, 0);
}

TEST_F(DiscardedCommitTest, LaterBackupArrivesThroughAnotherCluster) {
  RestoreModel intermediate({"intermediate", 3}, 3 * kFirstVersion);
  intermediate.restore_backup(surviving_backup_, "");
  other_.restore_backup(discarded_backup_, "");
  other_.restore_backup(intermediate.create_backup(), "");
  check_resends();
}

TEST_F(DiscardedCommitTest, OutcomeFollowsAnExpiredSlot) {
  other_.restore_backup(discarded_backup_, "");
  auto cell = other_.state.cells.extract({"north", "transfer"});
  cell.key().second = make_slot_id("transfer", 1);
  other_.state.cells.insert(std::move(cell));
  other_.restore_backup(surviving_backup_, "");
  EXPECT_EQ(get_error_code(other_.get_transaction("transfer", "north/b")), ErrorCode::kFailedPrecondition);
  check_resends();
}

TEST_F(DiscardedCommitTest, FurtherBackupsDoNotDelayTheExpiryOfTheOutcome) {
  other_.restore_backup(discarded_backup_, "");
  other_.restore_backup(surviving_backup_, "");
  const RestoreModel::CellKey key{"north", "transfer"};
  const Timestamp version = other_.state.cells.at(key).version;
  other_.restore_backup(cluster_.create_backup(), "");
  EXPECT_EQ(other_.state.cells.at(key).version, version);
  check_resends();
}

// Random commits, resends, backups, restores and expiry in three clusters, two of which have one id.
class ResendScenario {
 public:
  // Only odd seeds interrupt restores. With the others, no answer is unknown.
  explicit ResendScenario(uint32_t seed) : random_(seed), has_interruptions_(seed % 2 == 1) {
    for (int index = 0; index < 8; ++index) {
      std::vector<std::string> keys;
      std::ranges::sample(kKeys, std::back_inserter(keys), static_cast<int>(1 + draw_index(2)), random_);
      for (std::string& key : keys) key.insert(0, draw_index(3) == 0 ? "-" : "");
      v1::CommitRequest& request =
          requests_.emplace_back(make_request(fmt::format("id{}", index % 6), keys, index));
      request.add_conditions()->set_key(kKeys.at(draw_index(kKeys.size())));
      request.set_resend_may_change_conditions(draw_index(2) == 0);
    }
  }

  void run_step() {
    RestoreModel& cluster = clusters_.at(draw_index(2) == 0 ? 0 : draw_index(clusters_.size()));
    const size_t action = draw_index(20);
    if (action < 11) return send_request(cluster, requests_[draw_index(requests_.size())]);
    if (action < 14 || backups_.empty()) return backups_.push_back(cluster.create_backup());
    if (action < 18) {
      cluster.restore_backup(backups_[draw_index(backups_.size())],
                             kPrefixes.at(draw_index(kPrefixes.size())), draw_index(3) == 0,
                             has_interruptions_ && draw_index(3) == 0 ? static_cast<Progress>(draw_index(3))
                                                                      : Progress::kFinished);
      return;
    }
    const int hour_count = static_cast<int>(draw_index(20));
    hour_ += hour_count;
    for (RestoreModel& aging : clusters_) {
      aging.advance_hours(hour_count);
      aging.compact_cells([&] { return draw_index(2) == 0; });
    }
  }

  // Like run_step(), but may also copy a cluster, or roll one back to its latest copy.
  void run_step_with_rollbacks() {
    for (RestoreModel& cluster : clusters_) cluster.records_absences = true;
    if (draw_index(6) != 0) return run_step();
    RestoreModel& cluster = clusters_.at(draw_index(2) == 0 ? 0 : draw_index(clusters_.size()));
    const bool is_rollback = copies_.contains(&cluster) && draw_index(2) == 0;
    if (is_rollback) {
      cluster.roll_back(copies_[&cluster]);
    } else {
      copies_[&cluster] = cluster.create_copy();
    }
    for (auto& [version, execution] : executions_) {
      if (execution.origin == &cluster && !execution.is_copied)
        (is_rollback ? execution.is_discarded : execution.is_copied) = true;
    }
  }

 private:
  struct Execution {
    const v1::CommitRequest* request;
    int hour;
    const RestoreModel* origin;
    // Whether it precedes the origin's latest copy.
    bool is_copied = false;
    bool is_discarded = false;
  };
  static constexpr std::array kKeys{"north/a", "north/b", "south/a"};
  static constexpr std::array kPrefixes{"", "", "north/", "north/a", "south/"};

  size_t draw_index(size_t count) { return random_() % count; }

  int count_writes_in_effect(RestoreModel& cluster, Timestamp version) const {
    return static_cast<int>(std::ranges::count_if(
        executions_.at(version).request->mutations(), [&](const v1::Mutation& mutation) {
          return cluster.state.records[mutation.key()].ancestry.contains(version);
        }));
  }

  // Whether `key` has the write of an execution under `transaction_id` from the last 24 hours.
  bool has_recent_write(RestoreModel& cluster, const std::string& transaction_id,
                        const std::string& key) const {
    return std::ranges::any_of(cluster.state.records[key].ancestry, [&](const auto& entry) {
      const Execution& execution = executions_.at(entry.first);
      return execution.request->transaction_id() == transaction_id && execution.hour + 24 >= hour_;
    });
  }

  void check_lookup(RestoreModel& cluster, const std::string& transaction_id, const std::string& key) const {
    const Result<v1::CommitResponse> lookup = cluster.get_transaction(transaction_id, key);
    if (!lookup) {
      EXPECT_EQ(lookup.error().code, ErrorCode::kFailedPrecondition);
    } else if (lookup->outcome() == v1::OUTCOME_NOT_FOUND) {
      EXPECT_FALSE(has_recent_write(cluster, transaction_id, key));
    } else if (std::ranges::count(executions_.at(lookup->version()).request->mutations(), key,
                                  &v1::Mutation::key) > 0) {
      EXPECT_TRUE(cluster.state.records[key].ancestry.contains(lookup->version()));
    }
  }

  void send_request(RestoreModel& cluster, const v1::CommitRequest& request) {
    check_lookup(cluster, request.transaction_id(), request.mutations(0).key());
    bool is_id_in_effect = false;
    for (const v1::Mutation& mutation : request.mutations()) {
      for (const char* key : kKeys) {
        is_id_in_effect |= get_keyspace_name(key) == get_keyspace_name(mutation.key()) &&
                           has_recent_write(cluster, request.transaction_id(), key);
      }
    }
    const int execution_count = cluster.execution_count;
    const Result<v1::CommitResponse> result = cluster.commit(request);
    if (cluster.execution_count > execution_count) {
      EXPECT_FALSE(is_id_in_effect) << request.transaction_id() << " applied twice";
      executions_[result.value().version()] = {&request, hour_, &cluster};
    } else if (result) {
      EXPECT_EQ(count_writes_in_effect(cluster, result->version()), request.mutations_size())
          << request.transaction_id() << " was acknowledged without its writes";
    } else {
      check_refusal(cluster, request, result.error());
    }
  }

  // Whether a keyspace that another cluster's execution mutated lacks its outcome, which may have expired.
  // Nothing tells that from a rollback; see ExpiredOutcomeLooksLikeADiscardedOne.
  bool has_expired_copy(const RestoreModel& cluster, Timestamp version) const {
    const Execution& execution = executions_.at(version);
    const auto lacks_outcome = [&](const v1::Mutation& mutation) {
      return std::ranges::none_of(cluster.state.cells, [&](const auto& cell) {
        return cell.first.first == get_keyspace_name(mutation.key()) && cell.second.outcome &&
               cell.second.outcome->response().version() == version;
      });
    };
    return execution.origin != &cluster && execution.hour + 24 < hour_ &&
           std::ranges::any_of(execution.request->mutations(), lacks_outcome);
  }

  void check_refusal(RestoreModel& cluster, const v1::CommitRequest& request, const Error& error) const {
    const auto is_cause = [&](const auto& entry) {
      const v1::CommitRequest& executed = *entry.second.request;
      if (executed.transaction_id() != request.transaction_id()) return false;
      if (error.code == ErrorCode::kAlreadyExists) return &executed != &request;
      if (cluster.records_absences && (entry.second.is_discarded || entry.second.hour + 24 < hour_))
        return error.code == ErrorCode::kFailedPrecondition;
      if (has_expired_copy(cluster, entry.first)) return error.code == ErrorCode::kFailedPrecondition;
      const int count = count_writes_in_effect(cluster, entry.first);
      return error.code == ErrorCode::kFailedPrecondition && count > 0 && count < executed.mutations_size();
    };
    EXPECT_TRUE((has_interruptions_ && error.code == ErrorCode::kFailedPrecondition) ||
                std::ranges::any_of(executions_, is_cause))
        << error.message;
  }

  std::mt19937 random_;
  const bool has_interruptions_;
  std::array<RestoreModel, 3> clusters_{RestoreModel({"registry", 1}, 2 * kFirstVersion),
                                        RestoreModel({"registry", 2}, kFirstVersion),
                                        RestoreModel({"other", 3}, 3 * kFirstVersion)};
  std::vector<v1::CommitRequest> requests_;
  std::vector<RestoreModel::Backup> backups_;
  std::map<Timestamp, Execution> executions_;
  std::map<const RestoreModel*, RestoreModel::Copy> copies_;
  int hour_ = 0;
};

void run_scenarios(void (ResendScenario::*run_step)()) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    ResendScenario scenario(seed);
    for (int step = 0; step < 120; ++step) {
      (scenario.*run_step)();
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(RestoreModelTest, AnswersMatchTheAncestryOfTheRecords) { run_scenarios(&ResendScenario::run_step); }

TEST(RestoreModelTest, AnswersMatchTheAncestryAfterRollbacks) {
  run_scenarios(&ResendScenario::run_step_with_rollbacks);
}

}  // namespace
}  // namespace twinstore
