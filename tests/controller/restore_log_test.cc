#include "controller/restore_log.h"

#include <gmock/gmock.h>

#include <ranges>

#include "cluster/restore_job.h"
#include "common/text.h"
#include "controller/restore_changes.h"

namespace twinstore {
namespace {

using testing::ElementsAre;

class RestoreLogTest : public testing::Test {
 protected:
  static v1::Restore make_restore(const std::string& job_id, const std::string& prefix = "") {
    v1::Restore restore;
    restore.set_id(generate_restore_id());
    restore.set_prefix(prefix);
    restore.set_job_id(job_id);
    restore.set_updates_outcomes(true);
    return restore;
  }

  Result<> begin_run(const std::string& job_id, const std::vector<std::string>& prefixes) {
    std::vector<v1::Restore> restores;
    restores.reserve(prefixes.size());
    for (const std::string& prefix : prefixes) restores.push_back(make_restore(job_id, prefix));
    return record_restores(settings_, restores);
  }

  // Finishes the earliest unfinished restore of `prefix` in the job.
  void finish_restore(const std::string& job_id, const std::string& prefix) {
    std::ranges::find_if(*settings_.mutable_restores(), [&](const v1::Restore& restore) {
      return restore.job_id() == job_id && restore.prefix() == prefix && restore.end_version() == 0;
    })->set_end_version(1);
  }

  RestoreJob find_job(const std::string& job_id) const {
    return find_restore_job(settings_.restores(), job_id);
  }

  std::vector<std::string> list_remaining_ranges(const std::string& job_id) const {
    std::vector<std::string> texts;
    for (const v1::Restore& range : find_job(job_id).remaining_ranges)
      texts.push_back(fmt::format("{} [{}, {})", range.prefix(), range.start_key(), range.end_key()));
    return texts;
  }

  wire::ClusterSettings settings_;
};

TEST_F(RestoreLogTest, JobNeverBeginsAgainOnFinishedKeys) {
  ASSERT_TRUE(begin_run("job", {"north/", "south/"}));
  finish_restore("job", "south/");
  EXPECT_THAT(list_remaining_ranges("job"), ElementsAre("north/ [, )"));
  EXPECT_FALSE(begin_run("job", {"north/", "south/"}));
  EXPECT_FALSE(begin_run("job", {""}));
  finish_restore("job", "north/");
  EXPECT_EQ(find_job("job").state, RestoreJobState::kEnded);
  EXPECT_FALSE(begin_run("job", {"north/"}));
  EXPECT_TRUE(begin_run("other", {"north/", "south/"}));
}

TEST_F(RestoreLogTest, OnlyAJobWithOneRunIsClosed) {
  for (const int run_count : {1, 2}) {
    settings_.Clear();
    for (int run = 0; run < run_count; ++run) ASSERT_TRUE(begin_run("job", {"north/", "south/"}));
    v1::Restore& last = *settings_.mutable_restores()->rbegin();
    last.set_end_version(1);
    wire::MapUpdate update;
    update.set_is_complete(true);
    update.set_revision(1);
    *update.mutable_settings() = settings_;
    ClusterMap map;
    ASSERT_TRUE(map.apply(update));
    v1::FinishRestoreRequest request;
    request.set_id(last.id());
    request.set_closes_job(true);
    const AdminChange change = plan_change(map, ClusterView(), request).value();
    EXPECT_EQ(change.update.settings().restores().rbegin()->is_job_closed(), run_count == 1);
  }
}

TEST_F(RestoreLogTest, JobHasOneSourceVersion) {
  ASSERT_TRUE(begin_run("job", {"north/"}));
  v1::Restore rerun = make_restore("job", "north/");
  rerun.set_source_version(2);
  EXPECT_FALSE(record_restores(settings_, {&rerun, 1}));
}

TEST_F(RestoreLogTest, ReplacedRunCannotFinishKeysThatItsSuccessorBlocks) {
  for (int run = 0; run < 2; ++run) ASSERT_TRUE(begin_run("job", {"north/"}));
  finish_restore("job", "north/");
  EXPECT_THAT(list_remaining_ranges("job"), ElementsAre("north/ [, )"));
}

TEST_F(RestoreLogTest, RerunOmitsOnlyTheKeysThatAnotherJobHasFinished) {
  ASSERT_TRUE(begin_run("job", {"north/"}));
  ASSERT_TRUE(begin_run("urgent", {"north/3"}));
  EXPECT_THAT(list_remaining_ranges("job"), ElementsAre("north/ [, )"));
  finish_restore("urgent", "north/3");
  EXPECT_THAT(list_remaining_ranges("job"), ElementsAre("north/ [, north/3)", "north/ [north/4, )"));
  EXPECT_FALSE(begin_run("job", {"north/"}));
  std::vector<v1::Restore> rerun = find_job("job").remaining_ranges;
  for (v1::Restore& range : rerun) range.MergeFrom(make_restore("job"));
  ASSERT_TRUE(record_restores(settings_, rerun));
  for (v1::Restore& restore : *settings_.mutable_restores() | std::views::drop(2)) restore.set_end_version(1);
  EXPECT_TRUE(list_blocking_restores(settings_.restores()).empty());
}

TEST_F(RestoreLogTest, FinishedKeysStayProtectedAfterTheirRestoreIsSummarized) {
  ASSERT_TRUE(begin_run("job", {"north/", "south/"}));
  finish_restore("job", "south/");
  for (int index = 0; index < 200; ++index) {
    const std::string prefix = fmt::format("other/{}/{}", index, std::string(900, 'x'));
    ASSERT_TRUE(begin_run("", {prefix}));
    finish_restore("", prefix);
  }
  EXPECT_EQ(std::ranges::count(settings_.restores(), "south/", &v1::Restore::prefix), 0);
  EXPECT_THAT(list_remaining_ranges("job"), ElementsAre("north/ [, )"));
  EXPECT_FALSE(begin_run("job", {"south/"}));
}

TEST_F(RestoreLogTest, InterruptedRunsOfManyKeyspacesNeverFillTheList) {
  std::vector<std::string> prefixes(256);
  for (size_t index = 0; index < prefixes.size(); ++index)
    prefixes[index] = fmt::format("{:0{}}/", index, kMaxNameBytes);
  for (int run = 0; run < 10; ++run) ASSERT_TRUE(begin_run(std::string(16, 'j'), prefixes)) << run;
  EXPECT_EQ(list_blocking_restores(settings_.restores()).size(), prefixes.size());
}

TEST(TextRangeTest, EndOfPrefixIsTheNextValidText) {
  for (const auto& [prefix, expected_end] :
       std::vector<std::pair<std::string, std::string>>{{"", "\xff"},
                                                        {"a/", "a0"},
                                                        {"a\x7f", "a\u0080"},
                                                        {"a\u00bf", "a\u00c0"},
                                                        {"a\u07ff", "a\u0800"},
                                                        {"a\u0fff", "a\u1000"},
                                                        {"a\ud7ff", "a\ue000"},
                                                        {"a\uffff", "a\U00010000"},
                                                        {"a\U0003ffff", "a\U00040000"},
                                                        {"a\U0010ffff\U0010ffff", "b"}})
    EXPECT_EQ(make_text_range(KeyRange::from_prefix(prefix)).end, expected_end) << prefix;
}

}  // namespace
}  // namespace twinstore
