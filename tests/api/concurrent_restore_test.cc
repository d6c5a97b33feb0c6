// Restores whose steps interleave.
#include <array>
#include <deque>
#include <list>
#include <random>

#include "tests/api/restore_model.h"

namespace twinstore {
namespace {

constexpr Timestamp kFirstVersion = 1'000'000;
constexpr const char* kKeyspace = "north";
constexpr std::array kKeys{"north/a", "north/b", "north/c"};

v1::CommitRequest make_put(const std::string& transaction_id, const std::string& key) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  request.add_mutations()->set_key(key);
  request.mutable_mutations(0)->mutable_put()->set_integer(1);
  return request;
}

// Restores one key with the calls of a RestoreSession, one call per step.
class SteppedRestore {
 public:
  SteppedRestore(RestoreModel& cluster, RestoreModel::Backup backup, std::string key)
      : cluster_(cluster), backup_(std::move(backup)), key_(std::move(key)), id_(generate_restore_id()) {
    cluster.restore_backup(backup_, key_, false, RestoreModel::Progress::kBegun);
    cluster.get_settings().mutable_restores()->rbegin()->set_id(id_);
    cluster.publish_map();
    backup_.description.MergeFrom(get_map_entry());
  }

  // Returns false once the restore has ended.
  bool run_step() {
    if (next_step_ != nullptr) (this->*std::exchange(next_step_, nullptr))();
    return next_step_ != nullptr;
  }

  void run_remaining_steps() {
    while (run_step()) {
    }
  }

 private:
  v1::Restore& get_map_entry() {
    return *std::ranges::find(*cluster_.get_settings().mutable_restores(), id_, &v1::Restore::id);
  }

  void read_history() {
    merger_ = std::make_unique<OutcomeMerger>(RestoreHistory(cluster_.get_settings()), backup_.description,
                                              kKeyspace);
    next_step_ = &SteppedRestore::read_outcomes;
  }

  void read_outcomes() {
    std::map<std::string, std::pair<OutcomeMerger::Outcomes, OutcomeMerger::Outcomes>> chains;
    for (const auto& slot : RestoreModel::list_outcomes(cluster_.state, kKeyspace))
      chains[get_slot_transaction_id(slot.first)].first.insert(slot);
    for (const auto& slot : RestoreModel::list_outcomes(backup_.state, kKeyspace))
      chains[get_slot_transaction_id(slot.first)].second.insert(slot);
    batches_.clear();
    for (const auto& [transaction_id, chain] : chains) {
      const auto entries = merger_->merge_outcomes(chain.first, chain.second);
      if (entries.empty()) continue;
      batches_.emplace_back(merger_->get_empty_batch())
          .mutable_outcomes()
          ->Add(entries.begin(), entries.end());
    }
    next_step_ = &SteppedRestore::send_batch;
  }

  void send_batch() {
    if (batches_.empty()) return get_map_entry().lacks_outcomes() ? announce_outcomes() : write_record();
    const Result<v1::PutOutcomesResponse> result = cluster_.put_outcomes(batches_.front());
    batches_.pop_front();
    ASSERT_TRUE(result || result.error().code == ErrorCode::kAborted) << result.error().message;
    next_step_ = result ? &SteppedRestore::send_batch : &SteppedRestore::read_history;
  }

  void announce_outcomes() {
    get_map_entry().clear_lacks_outcomes();
    get_map_entry().set_outcomes_version(cluster_.generate_version());
    cluster_.publish_map();
    next_step_ = &SteppedRestore::read_history;
  }

  void write_record() {
    if (RestoreHistory(cluster_.get_settings()).find_latest_restore(key_)->id() != id_) return;
    cluster_.state.records[key_] = backup_.state.records[key_];
    next_step_ = &SteppedRestore::finish_restore;
  }

  void finish_restore() {
    get_map_entry().set_end_version(cluster_.generate_version());
    cluster_.publish_map();
  }

  RestoreModel& cluster_;
  RestoreModel::Backup backup_;
  const std::string key_;
  const std::string id_;
  std::unique_ptr<OutcomeMerger> merger_;
  std::deque<v1::PutOutcomesRequest> batches_;
  void (SteppedRestore::*next_step_)() = &SteppedRestore::read_history;
};

TEST(ConcurrentRestoreTest, IdThatWasUsedAgainAfterItsExpiryIsRestored) {
  RestoreModel source({"source", 1}, kFirstVersion);
  RestoreModel target({"target", 2}, 2 * kFirstVersion);
  const v1::CommitRequest request = make_put("daily", kKeys[0]);
  for (int day = 0; day < 3; ++day) {
    const Timestamp version = source.commit(request).value().version();
    ASSERT_NO_FATAL_FAILURE(SteppedRestore(target, source.create_backup(), kKeys[0]).run_remaining_steps());
    EXPECT_EQ(target.commit(request).value().version(), version);
    source.advance_hours(30);
    source.compact_cells([] { return true; });
  }
  EXPECT_EQ(source.execution_count, 3);
}

TEST(ConcurrentRestoreTest, OutcomeIsNotMarkedForTheBackupThatBringsIt) {
  RestoreModel cluster({"source", 1}, kFirstVersion);
  const auto copy = cluster.create_copy();
  const v1::CommitRequest request = make_put("payment", kKeys[0]);
  ASSERT_TRUE(cluster.commit(request));
  const auto backup = cluster.create_backup();
  cluster.roll_back(copy);
  const SteppedRestore interrupted(cluster, backup, kKeys[0]);
  SteppedRestore(cluster, backup, kKeys[0]).run_remaining_steps();
  EXPECT_TRUE(cluster.commit(request));
  EXPECT_EQ(cluster.execution_count, 1);
}

TEST(ConcurrentRestoreTest, EarlierOfTwoRestoresRepairsARollbackUnlessALossFollows) {
  for (const bool has_loss : {false, true}) {
    RestoreModel cluster({"source", 1}, kFirstVersion);
    const auto copy = cluster.create_copy();
    const v1::CommitRequest request = make_put("payment", kKeys[0]);
    const v1::CommitRequest unrestored = make_put("unrestored", kKeys[2]);
    ASSERT_TRUE(cluster.commit(request) && cluster.commit(unrestored));
    const auto backup = cluster.create_backup();
    cluster.roll_back(copy);
    SteppedRestore first(cluster, backup, kKeys[0]);
    SteppedRestore second(cluster, backup, kKeys[1]);
    if (!has_loss) second.run_remaining_steps();
    first.run_remaining_steps();
    RestoreModel other({"other", 2}, 2 * kFirstVersion);
    other.restore_backup(cluster.create_backup(), "south/");
    if (has_loss) {
      cluster.state = {};
      record_accepted_loss(cluster.get_settings());
      second.run_remaining_steps();
    }
    SteppedRestore(other, cluster.create_backup(), kKeys[0]).run_remaining_steps();
    for (RestoreModel* target : {&cluster, &other}) EXPECT_EQ(target->commit(request).has_value(), !has_loss);
    EXPECT_FALSE(cluster.commit(unrestored));
    EXPECT_EQ(cluster.execution_count + other.execution_count, 2);
  }
}

TEST(ConcurrentRestoreTest, SecondOwnBackupAfterARollbackConfirmsItsCommit) {
  RestoreModel cluster({"source", 1}, kFirstVersion);
  const auto copy = cluster.create_copy();
  const v1::CommitRequest request = make_put("payment", kKeys[0]);
  const Timestamp version = cluster.commit(request).value().version();
  const auto first_backup = cluster.create_backup();
  const auto second_backup = cluster.create_backup();
  cluster.roll_back(copy);
  const auto backup_without_commit = cluster.create_backup();
  SteppedRestore(cluster, first_backup, kKeys[0]).run_remaining_steps();
  ASSERT_TRUE(cluster.commit(request));
  SteppedRestore(cluster, second_backup, kKeys[0]).run_remaining_steps();
  ASSERT_TRUE(cluster.state.records[kKeys[0]].ancestry.contains(version));
  const Result<v1::CommitResponse> resend = cluster.commit(request);
  ASSERT_TRUE(resend);
  EXPECT_EQ(resend->version(), version);
  SteppedRestore(cluster, backup_without_commit, kKeys[0]).run_remaining_steps();
  EXPECT_FALSE(cluster.commit(request));
  EXPECT_EQ(cluster.execution_count, 1);
}

// A rollback may also return to a copy from a history that an earlier rollback discarded.
TEST(ConcurrentRestoreTest, RandomRollbacksAndOwnBackupsConfirmNoLostWrite) {
  int confirmed_count = 0;
  for (uint32_t seed = 0; seed < 3000; ++seed) {
    std::mt19937 random(seed);
    RestoreModel cluster({"source", 1}, kFirstVersion);
    cluster.records_absences = true;
    std::vector copies{cluster.create_copy()};
    const Timestamp version = cluster.commit(make_put("payment", kKeys[0])).value().version();
    copies.push_back(cluster.create_copy());
    std::vector backups{cluster.create_backup()};
    for (int step = 0; step < 20; ++step) {
      const auto action = random() % 10;
      if (action == 0) {
        copies.push_back(cluster.create_copy());
      } else if (action < 3) {
        cluster.roll_back(copies[random() % copies.size()]);
      } else if (action < 6) {
        backups.push_back(cluster.create_backup());
      } else {
        const char* key = kKeys.at(random() % 2);
        cluster.restore_backup(backups[random() % backups.size()], key, action == 6);
      }
      const auto lookup = cluster.get_transaction("payment", kKeys[0]);
      if (!lookup || lookup->outcome() != v1::OUTCOME_COMMITTED) continue;
      ++confirmed_count;
      ASSERT_TRUE(cluster.state.records[kKeys[0]].ancestry.contains(version)) << seed << ' ' << step;
    }
  }
  EXPECT_GT(confirmed_count, 0);
}

TEST(ConcurrentRestoreTest, BackupThatAnEarlierReleaseRestoredIsStillCompared) {
  RestoreModel source({"source", 1}, kFirstVersion);
  const auto copy = source.create_copy();
  const v1::CommitRequest request = make_put("payment", kKeys[2]);
  ASSERT_TRUE(source.commit(request));
  const auto before = source.create_backup();
  source.roll_back(copy);
  const auto after = source.create_backup();

  // Without records_absences, restore_backup() behaves like release 0.2.0.
  RestoreModel upgraded({"upgraded", 2}, 2 * kFirstVersion);
  upgraded.restore_backup(before, kKeys[0]);
  upgraded.restore_backup(after, kKeys[1]);
  RestoreModel third({"third", 3}, 3 * kFirstVersion);
  SteppedRestore(third, upgraded.create_backup(), kKeys[0]).run_remaining_steps();
  for (RestoreModel* target : {&upgraded, &third}) {
    SteppedRestore(*target, after, kKeys[2]).run_remaining_steps();
    const Result<v1::CommitResponse> resend = target->commit(request);
    EXPECT_TRUE(!resend && resend.error().code == ErrorCode::kFailedPrecondition)
        << target->get_settings().cluster_id();
  }
}

TEST(ConcurrentRestoreTest, BackupBringsAnUnfinishedRestoreOnlyOnceItsOutcomesAreStored) {
  RestoreModel source({"source", 1}, kFirstVersion);
  const auto imported = source.create_backup();
  RestoreModel second({"second", 2}, 2 * kFirstVersion);
  SteppedRestore restore(second, imported, kKeys[0]);
  const auto without_outcomes = second.create_backup();
  while (second.get_settings().restores(0).lacks_outcomes()) ASSERT_TRUE(restore.run_step());
  const auto with_outcomes = second.create_backup();

  RestoreModel third({"third", 3}, 3 * kFirstVersion);
  const auto brings_imported_backup = [&](const RestoreModel::Backup& backup) {
    const std::string id = third.restore_backup(backup, "");
    return RestoreHistory(third.get_settings())
        .list_source_backups(kKeyspace, [&](const v1::Restore& other) { return other.id() == id; })
        .all.contains({{"source", 1}, imported.description.source_version()});
  };
  EXPECT_FALSE(brings_imported_backup(without_outcomes));
  EXPECT_TRUE(brings_imported_backup(with_outcomes));
  EXPECT_FALSE(brings_imported_backup(without_outcomes));
}

TEST(ConcurrentRestoreTest, MomentWithinARestoreOfAnEarlierReleaseMarksNoOutcome) {
  RestoreModel source({"source", 1}, kFirstVersion);
  const v1::CommitRequest request = make_put("payment", kKeys[0]);
  ASSERT_TRUE(source.commit(request));
  RestoreModel upgraded({"upgraded", 2}, 2 * kFirstVersion);
  RestoreModel::Backup moment;
  upgraded.interleave_read = [&] { moment = upgraded.create_backup(); };
  upgraded.restore_backup(source.create_backup(), kKeys[0]);
  // A segment lists the restores as of its end.
  *moment.description.mutable_source_restores() = upgraded.get_settings().restores();
  SteppedRestore(upgraded, moment, kKeys[1]).run_remaining_steps();
  EXPECT_TRUE(upgraded.commit(request));
  SteppedRestore(upgraded, moment, kKeys[0]).run_remaining_steps();
  EXPECT_FALSE(upgraded.commit(request));
  EXPECT_EQ(upgraded.execution_count, 0);
}

// No version bounds the import of outcomes if a restore of release 0.2.0 was interrupted, or changed no
// record. Resends a restored commit after a restore of another key to a moment before that import.
Result<v1::CommitResponse> resend_after_unbounded_restore(bool is_interrupted,
                                                          bool reruns_with_later_backup) {
  RestoreModel source({"source", 1}, kFirstVersion);
  const v1::CommitRequest request = make_put("payment", kKeys[0]);
  EXPECT_TRUE(source.commit(request));
  const auto backup = source.create_backup();
  RestoreModel upgraded({"upgraded", 2}, 2 * kFirstVersion);
  RestoreModel::Backup moment;
  upgraded.interleave_read = [&] { moment = upgraded.create_backup(); };
  upgraded.restore_backup(backup, kKeys[0]);
  v1::Restore& restore = *upgraded.get_settings().mutable_restores(0);
  restore.set_end_version(is_interrupted ? 0 : restore.begin_version());
  if (is_interrupted)
    upgraded.restore_backup(reruns_with_later_backup ? source.create_backup() : backup, kKeys[0]);
  *moment.description.mutable_source_restores() = upgraded.get_settings().restores();
  SteppedRestore(upgraded, moment, kKeys[1]).run_remaining_steps();
  Result<v1::CommitResponse> resend = upgraded.commit(request);
  EXPECT_EQ(upgraded.execution_count, 0);
  return resend;
}

TEST(ConcurrentRestoreTest, MomentWithinAnUnboundedRestoreOfAnEarlierReleaseMarksNoOutcome) {
  EXPECT_TRUE(resend_after_unbounded_restore(false, false));
  EXPECT_TRUE(resend_after_unbounded_restore(true, false));
}

// Known issue B43.
TEST(ConcurrentRestoreTest, UnboundedRestoreOfOneOfTwoBackupsIsExpectedToGetAResendRefused) {
  const Result<v1::CommitResponse> resend = resend_after_unbounded_restore(true, true);
  ASSERT_FALSE(resend) << "the bug is fixed: require the original outcome";
  ASSERT_EQ(resend.error().code, ErrorCode::kFailedPrecondition);
  GTEST_SKIP() << "expected failure: the resend of a commit that both backups contain is refused";
}

TEST(ConcurrentRestoreTest, BackupBeforeTheLastCallOfAnEarlierReleaseBringsItsRestore) {
  RestoreModel source({"source", 1}, kFirstVersion);
  const auto copy = source.create_copy();
  const v1::CommitRequest request = make_put("payment", kKeys[0]);
  ASSERT_TRUE(source.commit(request));
  RestoreModel third({"third", 3}, 3 * kFirstVersion);
  SteppedRestore(third, source.create_backup(), kKeys[0]).run_remaining_steps();
  source.roll_back(copy);
  RestoreModel released({"released", 2}, 2 * kFirstVersion);
  released.restore_backup(source.create_backup(), kKeys[0]);
  auto before_finish_call = released.create_backup();
  before_finish_call.description.mutable_source_restores(0)->clear_end_version();
  SteppedRestore(third, before_finish_call, kKeys[0]).run_remaining_steps();
  // This adds the end_version, and compares no outcome of kKeyspace.
  third.restore_backup(released.create_backup(), "south/");
  EXPECT_FALSE(third.commit(request));
}

TEST(ConcurrentRestoreTest, SummarizedRestoreStillReplacesAPausedOne) {
  RestoreModel cluster({"source", 1}, kFirstVersion);
  const auto backup = cluster.create_backup();
  const auto begin_restore = [&] {
    return make_restore_id_prefix(cluster.restore_backup(backup, "", false, RestoreModel::Progress::kBegun));
  };
  const std::string prefix = begin_restore();
  cluster.restore_backup(backup, "north/a");
  cluster.advance_hours(30);
  for (int index = 0; index < 30; ++index)
    cluster.restore_backup(backup, fmt::format("north/b/{:x<900}", index));
  EXPECT_FALSE(cluster.commit(make_put(prefix + "1", "north/a")));
  EXPECT_TRUE(cluster.commit(make_put(prefix + "2", "north/0")));
  EXPECT_TRUE(cluster.commit(make_put(begin_restore() + "1", "north/a")));
}

// A source commits, resends, is backed up and is rolled back. Concurrent restores, some of them interrupted,
// then bring its backups to a target, which for every third seed is the source itself.
class ConcurrentRestoreScenario {
 public:
  explicit ConcurrentRestoreScenario(uint32_t seed)
      : random_(seed), target_(seed % 3 == 0 ? source_ : other_) {}

  void create_backups() {
    RestoreModel::Copy copy = source_.create_copy();
    while (backups_.size() < 4) {
      const size_t action = draw_index(8);
      if (action == 0) {
        copy = source_.create_copy();
      } else if (action == 1) {
        source_.roll_back(copy);
      } else if (action < 4) {
        backups_.push_back(source_.create_backup());
      } else {
        const size_t index = draw_index(2 * kKeys.size());
        const v1::CommitRequest request =
            make_put(fmt::format("id{}", index), kKeys.at(index % kKeys.size()));
        requests_[source_.commit(request).value().version()] = request;
      }
    }
    for (const auto& [version, request] : requests_) {
      if (!is_in_effect(source_, version)) discarded_versions_.insert(version);
    }
  }

  // Restores of one backup must not refuse a discarded commit whose write they brought back.
  void keep_one_backup() {
    backups_ = {backups_[draw_index(backups_.size())]};
    discarded_versions_.clear();
  }

  void run_step() {
    const size_t action = draw_index(20);
    if (action < 3 || restores_.empty()) {
      restores_.emplace_back(target_, backups_[draw_index(backups_.size())],
                             kKeys.at(draw_index(kKeys.size())));
    } else {
      const auto restore = std::next(restores_.begin(), static_cast<ptrdiff_t>(draw_index(restores_.size())));
      if (action == 3 || !restore->run_step()) restores_.erase(restore);
    }
  }

  void check_lookups() {
    const RestoreHistory history(target_.get_settings());
    for (const auto& [version, request] : requests_) {
      const std::string& key = request.mutations(0).key();
      const Result<v1::CommitResponse> lookup = target_.get_transaction(request.transaction_id(), key);
      if (lookup && lookup->outcome() == v1::OUTCOME_COMMITTED) {
        EXPECT_TRUE(is_in_effect(target_, lookup->version())) << "confirmed without its write";
      } else if (lookup) {
        EXPECT_FALSE(is_in_effect(target_, version)) << "not found despite its write";
      } else {
        const v1::Restore* restore = history.find_latest_restore(key);
        EXPECT_TRUE((restore != nullptr && restore->end_version() == 0) || !is_in_effect(target_, version) ||
                    (&target_ == &source_ && discarded_versions_.contains(version)))
            << lookup.error().message;
      }
    }
  }

 private:
  size_t draw_index(size_t count) { return random_() % count; }

  bool is_in_effect(RestoreModel& cluster, Timestamp version) const {
    return cluster.state.records[requests_.at(version).mutations(0).key()].ancestry.contains(version);
  }

  std::mt19937 random_;
  RestoreModel source_{{"source", 1}, kFirstVersion};
  RestoreModel other_{{"other", 2}, 2 * kFirstVersion};
  RestoreModel& target_;
  std::vector<RestoreModel::Backup> backups_;
  // By commit version.
  std::map<Timestamp, v1::CommitRequest> requests_;
  std::set<Timestamp> discarded_versions_;
  std::list<SteppedRestore> restores_;
};

void run_concurrent_scenarios(bool has_one_backup) {
  for (uint32_t seed = 0; seed < 1000; ++seed) {
    ConcurrentRestoreScenario scenario(seed);
    scenario.create_backups();
    if (has_one_backup) scenario.keep_one_backup();
    for (int step = 0; step < 100; ++step) {
      scenario.run_step();
      scenario.check_lookups();
      ASSERT_FALSE(testing::Test::HasFailure()) << "seed " << seed << ", step " << step;
    }
  }
}

TEST(ConcurrentRestoreTest, LookupsMatchTheAncestryInAnyOrderOfSteps) { run_concurrent_scenarios(false); }

TEST(ConcurrentRestoreTest, RestoresOfOneBackupRefuseNoRestoredCommit) { run_concurrent_scenarios(true); }

}  // namespace
}  // namespace twinstore
