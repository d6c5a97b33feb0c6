// No transaction that committed before disk format 5 applies again. tests/upgrade checks real disks and
// backups.
#include "tests/api/outcome_model.h"

namespace twinstore {
namespace {

struct OldRequest {
  int format = 4;
  // A helper's round; 0 for a plain Commit.
  int round = 0;
  // The index among the outcomes of its id.
  int slot = 0;
  Token token = {};
  bool has_failed = false;
};

class OldOutcomeTest : public OutcomeModelTest {
 protected:
  // Stores what the release with that format stored for `request`, and upgrades `cluster`.
  static Timestamp commit_before_upgrade(OutcomeModel& cluster, const v1::CommitRequest& request,
                                         const OldRequest& old = {}) {
    const Timestamp version = cluster.generate_version();
    wire::StoredOutcome outcome;
    outcome.set_request_hash(hash_request(request, old));
    outcome.mutable_response()->set_outcome(old.has_failed ? v1::OUTCOME_CONDITION_FAILED
                                                           : v1::OUTCOME_COMMITTED);
    outcome.mutable_response()->set_version(old.has_failed ? 0 : version);
    if (!old.has_failed) cluster.apply_mutations(request, version);
    std::vector<std::string> keys;
    for (const v1::Mutation& mutation : request.mutations()) keys.push_back(mutation.key());
    if (old.format == 4) {
      outcome.set_format4_condition_mode(1);
      outcome.mutable_format4_write_prefixes()->Add(old.token.begin(), old.token.end());
      for (int index = 0; old.round > 0 && index < request.conditions_size(); ++index) {
        const std::string& key = request.conditions(index).key();
        // The rounds of a token for one keyspace were stored only there.
        if (old.token.size() != 1) keys.push_back(key);
        wire::Format4Helper& helper = *outcome.mutable_format4_helper();
        helper.set_read_keys_hash(helper.read_keys_hash() + XXH3_64bits(key.data(), key.size()));
      }
    }
    std::string id = request.transaction_id() + (old.round > 0 ? fmt::format(".{}", old.round) : "");
    if (old.slot > 0) id += '\0' + std::to_string(old.slot);
    for (const std::string& key : keys) {
      const VolumeId volume =
          old.format == 2 ? cluster.get_map().find_key_volume(keys.front())
                          : find_outcome_volume(cluster.get_map(), {std::string(get_keyspace_name(key)), id});
      cluster.state.cells[{volume, id}] = {version, outcome};
    }
    cluster.get_settings().clear_format5_sample_count();
    if (old.format < 3) cluster.get_settings().clear_creation_micros();
    cluster.publish_map();
    return version;
  }

  // Format 2 has its own hash, which tests/upgrade covers.
  static uint64_t hash_request(const v1::CommitRequest& request, const OldRequest& old) {
    uint64_t hash = 0;
    const auto add_operation = [&](const auto& operation) {
      std::string bytes;
      append_operation(bytes, operation);
      hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
    };
    std::ranges::for_each(request.mutations(), add_operation);
    if (old.round == 0) std::ranges::for_each(request.conditions(), add_operation);
    return hash;
  }

  static v1::CommitRequest make_run(const std::string& key, int value = 1) {
    return make_helper_request("id", {"north/a/license"}, {key}, value);
  }
};

TEST_F(OldOutcomeTest, ResendGetsItsOutcomeWithAnyTokenAndName) {
  for (const int format : {3, 4}) {
    v1::CommitRequest request = make_request(std::to_string(format), {"north/a/fee", "south/a/fee"});
    const Timestamp version = commit_before_upgrade(cluster_, request, {.format = format});
    for (const char* outcome_key : {"", "north/a/fee", "state/a"}) {
      request.set_outcome_key(outcome_key);
      for (const Token& token : {Token(), Token{"north/a/", "south/a/", "state/a"}})
        EXPECT_EQ(cluster_.commit(request, token).value().version(), version);
    }
    EXPECT_EQ(cluster_.look_up_key(request.transaction_id(), "south/a/fee").value().version(), version);
    EXPECT_EQ(describe_reply(cluster_.look_up_name(request.transaction_id(), "north/", true)), kCommitted);
    EXPECT_EQ(commit(make_request(request.transaction_id(), {"south/b"})), kChanged);
  }
  EXPECT_EQ(cluster_.commit_count, 2);
}

TEST_F(OldOutcomeTest, HelperFindsACommitAfterManyFailedRounds) {
  for (int round = 1; round < 100; ++round)
    commit_before_upgrade(cluster_, make_run("state/fee"), {.round = round, .has_failed = true});
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/a/license")), kNotFound);
  const Timestamp version = commit_before_upgrade(cluster_, make_run("south/fee"), {.round = 100});
  cluster_.read_count = 0;
  EXPECT_EQ(cluster_.commit(make_run("south/fee")).value().version(), version);
  EXPECT_LT(cluster_.read_count, 12);
  EXPECT_EQ(commit(make_run("state/fee")), kChanged);
  EXPECT_EQ(cluster_.look_up_name("id", "north/a/license").value().version(), version);
}

TEST_F(OldOutcomeTest, HelperCommitsOnceAfterFailedRounds) {
  commit_before_upgrade(cluster_, make_run("north/a/fee"), {.round = 1, .has_failed = true});
  for (int count = 0; count < 2; ++count) EXPECT_EQ(commit(make_run("north/a/fee")), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 1);
}

TEST_F(OldOutcomeTest, RerunWithAnyTokenAndKeyspaceAppliesNothing) {
  const std::vector<std::pair<Token, std::string>> runs = {{{}, "state/fee"},
                                                           {{"north/a/"}, "north/a/fee"},
                                                           {{"north/a/", "south/a/"}, "south/a/fee"},
                                                           {{"south/a/"}, "south/a/other"}};
  for (const auto& [old_token, old_key] : runs) {
    for (const auto& [token, key] : std::span(runs).first(3)) {
      OutcomeModel cluster({"registry", 1}, kFirstVersion);
      commit_before_upgrade(cluster, make_run(old_key), {.round = 1, .token = old_token});
      const std::string reply = describe_reply(cluster.commit(make_run(key, 2), token));
      EXPECT_TRUE(reply == kChanged || reply == kRefused) << old_key << ' ' << key << ' ' << reply;
    }
  }
}

TEST_F(OldOutcomeTest, OutcomeKeyInAnotherKeyspaceDoesNotDenyACommit) {
  commit_before_upgrade(cluster_, make_request("plain", {"north/fee"}));
  commit_before_upgrade(cluster_, make_run("south/fee"), {.round = 1});
  for (const char* id : {"plain", "id"}) {
    for (const bool aborts : {false, true})
      EXPECT_EQ(describe_reply(cluster_.look_up_name(id, "state/receipt", aborts)), kRefused);
  }
  EXPECT_EQ(describe_reply(cluster_.look_up_key("plain", "state/receipt")), kNotFound);
}

TEST_F(OldOutcomeTest, CommitOfFormat3InAnotherKeyspaceRefusesARerun) {
  commit_before_upgrade(cluster_, make_run("state/fee"), {.format = 3, .round = 1, .has_failed = true});
  commit_before_upgrade(cluster_, make_run("south/fee"), {.format = 3, .round = 2});
  EXPECT_EQ(commit(make_run("north/a/fee")), kRefused);
  EXPECT_EQ(describe_reply(cluster_.look_up_name("id", "north/a/license")), kRefused);
  EXPECT_EQ(commit(make_run("south/fee")), kCommitted);
}

TEST_F(OldOutcomeTest, ChangedRequestFindsACommitOfFormat2InAnyVolume) {
  for (int index = 0; index < 10; ++index) {
    const std::string id = std::to_string(index);
    commit_before_upgrade(cluster_, make_request(id, {"north/a"}), {.format = 2});
    EXPECT_EQ(commit(make_request(id, {"north/" + id})), kChanged);
  }
}

TEST_F(OldOutcomeTest, OfficesThatSharedAnIdKeepTheirOutcomes) {
  const auto make_office_request = [](int office) {
    return make_request("close", {fmt::format("north/{}/total", office)});
  };
  std::vector<Timestamp> versions;
  versions.reserve(20);
  for (int office = 0; office < 20; ++office)
    versions.push_back(commit_before_upgrade(cluster_, make_office_request(office),
                                             {.slot = office, .token = {fmt::format("north/{}/", office)}}));
  v1::CommitRequest new_office = make_office_request(20);
  EXPECT_EQ(commit(new_office, {"north/20/"}), "invalid_argument");
  // It would overwrite the first office's outcome.
  EXPECT_EQ(commit(new_office), kRefused);
  new_office.set_outcome_key("north/20/total");
  EXPECT_EQ(commit(new_office, {"north/20/"}), kCommitted);
  for (int office = 0; office < 20; ++office) {
    EXPECT_EQ(
        cluster_.commit(make_office_request(office), {fmt::format("north/{}/", office)}).value().version(),
        versions[office]);
    EXPECT_EQ(cluster_.look_up_key("close", fmt::format("north/{}/total", office)).value().version(),
              versions[office]);
  }
}

TEST_F(OldOutcomeTest, PlainCommitWhoseIdEndsInANumberIsNoRound) {
  commit_before_upgrade(cluster_, make_request("id.1", {"north/a/fee"}));
  EXPECT_EQ(commit(make_run("north/a/fee")), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 2);
}

TEST_F(OldOutcomeTest, FailureEndsAttemptZero) {
  commit_before_upgrade(cluster_, make_stale(payment_), {.has_failed = true});
  EXPECT_EQ(cluster_.commit(make_stale(payment_)).value().next_attempt(), 1);
  v1::CommitRequest changed = payment_;
  EXPECT_EQ(commit(changed), kFailed);
  changed.set_attempt(1);
  EXPECT_EQ(commit(changed), kCommitted);
}

TEST_F(OldOutcomeTest, NoRequestLooksForThemAfterADayOrWithoutAnOutcomeKey) {
  commit_before_upgrade(cluster_, payment_, {.format = 3});
  EXPECT_EQ(commit(make_request("plain", {"north/a"})), kCommitted);
  cluster_.advance_hours(kDaySampleCount);
  EXPECT_EQ(commit(make_run("north/a/fee")), kCommitted);
  EXPECT_EQ(cluster_.read_count, 0);
}

TEST_F(OldOutcomeTest, RestoreBringsAndRevertsThem) {
  const v1::CommitRequest transfer = make_request("transfer", {"north/b", "south/b"});
  const auto empty_backup = cluster_.create_backup();
  const Timestamp version = commit_before_upgrade(cluster_, make_run("south/fee"), {.round = 1});
  commit_before_upgrade(cluster_, transfer);
  commit_before_upgrade(cluster_, payment_);
  other_.restore_backup(cluster_.create_backup(), "south/");
  EXPECT_EQ(other_.commit(make_run("south/fee")).value().version(), version);
  EXPECT_EQ(describe_reply(other_.commit(make_run("state/fee"))), kChanged);
  EXPECT_EQ(describe_reply(other_.commit(transfer)), kRefused);
  other_.restore_backup(cluster_.create_backup(), "north/");
  EXPECT_EQ(describe_reply(other_.commit(transfer)), kCommitted);
  EXPECT_EQ(other_.commit_count, 0);

  cluster_.restore_backup(empty_backup, "north/");
  EXPECT_EQ(commit(transfer), kRefused);
  EXPECT_EQ(commit(make_request("payment", {"north/c"})), kRefused);
  for (int count = 0; count < 2; ++count) EXPECT_EQ(commit(payment_), kCommitted);
  EXPECT_EQ(cluster_.commit_count, 4);
}

TEST_F(OldOutcomeTest, RestoreBeforeTheUpgradeRefusesTheResendsThatItMayHaveReverted) {
  const v1::CommitRequest saved = make_request("saved", {"north/a"});
  const v1::CommitRequest outside = make_request("outside", {"north/b"});
  commit_before_upgrade(cluster_, saved);
  v1::Restore& restore = *cluster_.get_settings().add_restores() = cluster_.create_backup().description;
  commit_before_upgrade(cluster_, payment_);
  commit_before_upgrade(cluster_, outside);
  restore.set_prefix("north/a");
  restore.set_begin_version(cluster_.generate_version());
  restore.set_end_version(cluster_.generate_version());
  cluster_.publish_map();
  other_.restore_backup(cluster_.create_backup(), "");
  for (OutcomeModel* cluster : {&cluster_, &other_}) {
    EXPECT_EQ(describe_reply(cluster->commit(saved)), kCommitted);
    EXPECT_EQ(describe_reply(cluster->commit(outside)), kCommitted);
    EXPECT_EQ(describe_reply(cluster->commit(payment_)), kRefused);
  }
}

}  // namespace
}  // namespace twinstore
