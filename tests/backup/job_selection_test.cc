#include "backup/job_selection.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

class JobSelectionTest : public testing::Test {
 protected:
  static v1::Restore describe_moment(Timestamp version) {
    v1::Restore description;
    description.set_source_cluster_id("registry");
    description.set_source_version(version);
    return description;
  }

  std::string select_id(Timestamp version, bool has_default_moment,
                        const JobArguments& arguments = {}) const {
    return select_job_id(restores_, describe_moment(version), arguments, has_default_moment);
  }

  v1::Restore& begin_job(Timestamp version, bool has_default_moment) {
    v1::Restore restore = describe_moment(version);
    restore.set_job_id(select_id(version, has_default_moment));
    restore.set_updates_outcomes(true);
    return *restores_.Add() = restore;
  }

  RestoreList restores_;
};

TEST_F(JobSelectionTest, CommandWithoutMomentKeepsItsJobWhileTheBackupGrows) {
  v1::Restore& restore = begin_job(10, true);
  EXPECT_EQ(find_job_moment(restores_, describe_moment(0), {}).value(), 10);
  EXPECT_EQ(select_id(10, false), restore.job_id());
  EXPECT_NE(select_id(20, false), restore.job_id());
  restore.set_end_version(30);
  EXPECT_EQ(find_job_moment(restores_, describe_moment(0), {}).value(), std::nullopt);
  EXPECT_EQ(select_id(20, true), restore.job_id());
}

TEST_F(JobSelectionTest, CommandWithoutMomentDoesNotReplaceAnUnfinishedJobWithOne) {
  begin_job(10, false);
  EXPECT_FALSE(find_job_moment(restores_, describe_moment(0), {}));
  EXPECT_EQ(find_job_moment(restores_, describe_moment(0), {.job_name = "second"}).value(), std::nullopt);
}

TEST_F(JobSelectionTest, CommandWithoutMomentHasAnotherJobForAnotherBackup) {
  const JobArguments other_backup{.repository_id = "other"};
  v1::Restore& restore = begin_job(10, true);
  EXPECT_EQ(find_job_moment(restores_, describe_moment(0), other_backup).value(), std::nullopt);
  restore.set_end_version(30);
  EXPECT_NE(select_id(20, true, other_backup), restore.job_id());
  // Release 0.3.0 derives this id without the repository.
  EXPECT_EQ(select_id(20, false, other_backup), select_id(20, false));
}

TEST_F(JobSelectionTest, CommandStartsANewJobOnlyAfterItsLatestIsClosed) {
  std::set<std::string> ids;
  for (const char* restore_id : {"first", "second", "third"}) {
    v1::Restore& restore = begin_job(10, false);
    EXPECT_TRUE(ids.insert(restore.job_id()).second);
    restore.set_id(restore_id);
    restore.set_end_version(30);
    EXPECT_EQ(select_id(10, false), restore.job_id());
    restore.set_is_job_closed(true);
  }
}

TEST_F(JobSelectionTest, NameAndTargetKeyspaceMakeOtherJobs) {
  const std::string id = begin_job(10, false).job_id();
  EXPECT_NE(select_id(10, false, {.job_name = "second"}), id);
  EXPECT_NE(select_id(10, false, {.target_keyspace = "scratch"}), id);
}

}  // namespace
}  // namespace twinstore
