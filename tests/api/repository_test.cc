#include "backup/repository.h"

#include <gmock/gmock.h>

#include "backup/moment_source.h"
#include "backup/retention.h"
#include "backup/timeline.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

// A rename of the location stands for a mount or an unmount.
class RepositoryTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(ObjectCipher::create_key_file(key_file_)); }

  Repository open_repository() { return Repository::open(location_, key_file_).value(); }

  Repository create_repository() {
    Repository repository = open_repository();
    EXPECT_TRUE(repository.write_catalog({}));
    return repository;
  }

  // The version of the base, like that of a segment, equals the segment's index.
  static Result<> add_base(Repository& repository, uint64_t first_segment,
                           const wire::BaseChunk& chunk = {}) {
    wire::RepositoryCatalog catalog = repository.get_catalog();
    RepositoryBase& base = *catalog.add_bases();
    base.set_first_segment(first_segment);
    base.set_version(first_segment);
    base.add_partitions()->set_chunk_count(1);
    base.mutable_partitions(0)->set_keyspace("north");
    return repository.write_catalog(catalog).and_then(
        [&] { return repository.create_chunk(base, 0, 0, chunk); });
  }

  static void add_segments(const Repository& repository, uint64_t first, uint64_t end) {
    wire::ChangeSegment segment;
    segment.set_first_token_hash(hash_change_token(""));
    for (uint64_t index = first; index < end; ++index) {
      segment.set_complete_version(index);
      ASSERT_TRUE(repository.create_segment(index, segment));
    }
  }

  static wire::BaseChunk make_chunk(std::initializer_list<const char*> keys) {
    wire::BaseChunk chunk;
    for (const char* key : keys) {
      v1::Record& record = *chunk.add_records();
      record.set_key(key);
      record.set_version(1);
      record.mutable_value()->set_integer(1);
    }
    return chunk;
  }

  // The keys that a restore of the newest moment reads.
  Result<std::vector<std::string>> read_keys(const Repository& repository) {
    std::vector<std::string> keys;
    const auto add_key = [&](const v1::Record& record) {
      keys.push_back(record.key());
      return Result<>();
    };
    return open_moment_source(repository, std::nullopt, {}, directory_.get_path())
        .and_then([&](const RestoreSource& source) { return source.read_records(add_key); })
        .map([&] { return keys; });
  }

  TemporaryDirectory directory_;
  const fs::path key_file_ = directory_.get_path() / "key";
  const fs::path location_ = directory_.get_path() / "backup";
  const fs::path unmounted_path_ = directory_.get_path() / "unmounted";
};

TEST_F(RepositoryTest, WritesNothingWhileTheLocationIsMissingOrEmpty) {
  Repository repository = create_repository();
  fs::rename(location_, unmounted_path_);
  for (const bool has_mount_point : {false, true}) {
    if (has_mount_point) fs::create_directory(location_);
    for (const Result<>& result : {repository.create_segment(0, {}), repository.create_chunk({}, 0, 0, {}),
                                   repository.remove_segment(0), add_base(repository, 1)}) {
      ASSERT_FALSE(result);
      EXPECT_EQ(result.error().code, ErrorCode::kUnavailable);
    }
    EXPECT_FALSE(repository.count_chunks({}, 0));
    EXPECT_TRUE(has_mount_point ? fs::is_empty(location_) : !fs::exists(location_));
  }
  fs::rename(unmounted_path_, location_);
  EXPECT_TRUE(add_base(repository, 1));
}

TEST_F(RepositoryTest, ChangesNothingInAnotherBackup) {
  Repository hidden = create_repository();
  fs::rename(location_, unmounted_path_);
  const Repository mounted = create_repository();
  add_segments(mounted, 5, 6);
  EXPECT_FALSE(hidden.create_segment(0, {}));
  EXPECT_FALSE(hidden.remove_segment(5));
  EXPECT_FALSE(add_base(hidden, 1));
  EXPECT_TRUE(open_repository().read_segment(5));
}

TEST_F(RepositoryTest, DoesNotReplaceACatalogThatItHasNotRead) {
  Repository outdated = create_repository();
  Repository current = open_repository();
  ASSERT_TRUE(add_base(current, 1));
  EXPECT_FALSE(add_base(outdated, 2));
  EXPECT_EQ(open_repository().get_catalog().bases(0).first_segment(), 1);
}

TEST_F(RepositoryTest, GapOfAnyLengthFailsVerificationAndEndsAPeriod) {
  for (const uint64_t gap_end : {9, 10, 25'000}) {
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1));
    add_segments(repository, 0, 7);
    ASSERT_TRUE(repository.check_segments());
    add_segments(repository, gap_end, gap_end + 4);
    const Result<> verified = repository.check_segments();
    ASSERT_FALSE(verified);
    EXPECT_THAT(verified.error().message, testing::HasSubstr("0000000007"));

    ASSERT_TRUE(add_base(repository, gap_end + 1));
    const std::vector<Timeline> timelines = list_timelines(repository).value();
    ASSERT_EQ(timelines.size(), 2);
    EXPECT_EQ(timelines[0].last_version, 6);
    EXPECT_EQ(timelines[1].last_version, gap_end + 3);
  }
}

TEST_F(RepositoryTest, LostSegmentBeforeTheNewestBaseFailsVerification) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 5));
  add_segments(repository, 0, 4);
  EXPECT_FALSE(repository.check_segments());
  add_segments(repository, 4, 5);
  EXPECT_TRUE(repository.check_segments());
}

TEST_F(RepositoryTest, DamagedSegmentFailsOnlyTheMomentsThatNeedIt) {
  constexpr uint64_t kLastIndex = 9;
  for (uint64_t damaged_index = 1; damaged_index <= kLastIndex; ++damaged_index) {
    SCOPED_TRACE(damaged_index);
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4) && add_base(repository, 7));
    add_segments(repository, 0, kLastIndex + 1);
    const fs::path path = location_ / fmt::format("changes-000000/{:010}", damaged_index);
    fs::resize_file(path, fs::file_size(path) - 1);
    const auto is_restorable = [&](std::optional<Timestamp> version) {
      return open_moment_source(repository, version, {}, directory_.get_path()).has_value();
    };
    for (Timestamp version = 1; version <= kLastIndex; ++version) {
      const uint64_t first_segment = version - (version - 1) % 3;
      EXPECT_EQ(is_restorable(version), damaged_index < first_segment || damaged_index > version) << version;
    }
    EXPECT_EQ(is_restorable(std::nullopt), damaged_index < 7);
    EXPECT_TRUE(list_intact_timelines(repository));
    EXPECT_FALSE(verify_repository(repository));
  }
}

TEST_F(RepositoryTest, VerificationSkipsExpiredObjectsButNotLostOnes) {
  Repository follower = create_repository();
  ASSERT_TRUE(add_base(follower, 1));
  Repository fully_expired = open_repository();
  ASSERT_TRUE(add_base(follower, 4));
  add_segments(follower, 0, 7);
  Repository partly_expired = open_repository();
  Repository damaged = open_repository();
  wire::RepositoryCatalog catalog = follower.get_catalog();
  ASSERT_TRUE(expire_bases(catalog, 4));
  ASSERT_TRUE(follower.write_catalog(catalog) && delete_expired_objects(follower, catalog));

  // One chunk, and the segments 4 to 6.
  EXPECT_EQ(verify_repository(fully_expired), 4);
  EXPECT_EQ(verify_repository(partly_expired), 4);
  ASSERT_TRUE(follower.remove_chunk(catalog.bases(0), 0, 0));
  const Result<uint64_t> verified = verify_repository(damaged);
  ASSERT_FALSE(verified);
  EXPECT_THAT(verified.error().message, testing::HasSubstr("base-0000000004"));
}

TEST_F(RepositoryTest, DamagedSegmentAfterAGapDoesNotSelectThePeriodBeforeIt) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 3);
  add_segments(repository, 4, 5);
  ASSERT_TRUE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
  const fs::path path = location_ / "changes-000000/0000000004";
  fs::resize_file(path, fs::file_size(path) - 1);
  EXPECT_FALSE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
  EXPECT_TRUE(open_moment_source(repository, 2, {}, directory_.get_path()));
}

TEST_F(RepositoryTest, MissingSegmentDoesNotMakeAnOlderMomentTheDefault) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 3);
  ASSERT_TRUE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
  add_segments(repository, 4, 6);
  EXPECT_FALSE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
  EXPECT_TRUE(open_moment_source(repository, 2, {}, directory_.get_path()));
  ASSERT_TRUE(add_base(repository, 5));
  EXPECT_TRUE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
}

TEST_F(RepositoryTest, MissingSegmentOfALaterFeedDoesNotMakeAnOlderMomentTheDefault) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 3);
  wire::ChangeSegment segment;
  segment.set_feed_segment(3);
  ASSERT_TRUE(repository.create_segment(3, segment));
  ASSERT_TRUE(open_moment_source(repository, std::nullopt, {}, directory_.get_path()));
  ASSERT_TRUE(add_base(repository, 4) && repository.create_segment(5, segment));
  const auto source = open_moment_source(repository, std::nullopt, {}, directory_.get_path());
  ASSERT_FALSE(source);
  EXPECT_THAT(source.error().message, testing::HasSubstr("segment 4 of"));
}

TEST_F(RepositoryTest, HistoryHasAGapFromAMissingSegmentToTheNextBase) {
  for (uint64_t missing_index = 1; missing_index < 9; ++missing_index) {
    SCOPED_TRACE(missing_index);
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 5));
    add_segments(repository, 0, 10);
    ASSERT_TRUE(check_history_gaps(repository, list_timelines(repository).value(), 0));
    ASSERT_TRUE(repository.remove_segment(missing_index));
    const std::vector<Timeline> timelines = list_timelines(repository).value();
    for (Timestamp after_version = 0; after_version < 10; ++after_version) {
      EXPECT_EQ(check_history_gaps(repository, timelines, after_version).has_value(),
                missing_index < 5 && after_version >= 5)
          << after_version;
    }
  }
}

TEST_F(RepositoryTest, HistoryHasAGapBeforeALaterFeedButNotBeforeNewSegments) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 3);
  const std::vector<Timeline> timelines = list_timelines(repository).value();
  add_segments(repository, 3, 5);
  EXPECT_TRUE(check_history_gaps(repository, timelines, 0));
  wire::ChangeSegment segment;
  segment.set_feed_segment(5);
  ASSERT_TRUE(repository.create_segment(5, segment));
  EXPECT_FALSE(check_history_gaps(repository, list_timelines(repository).value(), 0));
}

TEST_F(RepositoryTest, SegmentMustContinueTheTokenBeforeIt) {
  const Repository repository = create_repository();
  add_segments(repository, 0, 2);
  wire::ChangeSegment segment;
  segment.set_first_token_hash(hash_change_token("another"));
  ASSERT_TRUE(repository.create_segment(2, segment));
  const auto ignore_segment = [](const wire::ChangeSegment&) { return Result<>(); };
  EXPECT_TRUE(repository.read_segments(0, 2, ignore_segment));
  const Result<> read = repository.read_segments(0, 3, ignore_segment);
  ASSERT_FALSE(read);
  EXPECT_THAT(read.error().message, testing::HasSubstr("0000000002 does not continue"));
}

TEST_F(RepositoryTest, BaseThatLostAChunkIsNeitherPreferredNorListed) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4) && add_base(repository, 7));
  add_segments(repository, 0, 10);
  const auto& bases = repository.get_catalog().bases();
  EXPECT_EQ(find_timeline(repository, 5).value().base->version(), 4);
  ASSERT_TRUE(repository.remove_chunk(bases[1], 0, 0));
  EXPECT_EQ(find_timeline(repository, 5).value().base->version(), 1);
  EXPECT_EQ(list_intact_timelines(repository).value().at(0).base->version(), 1);

  ASSERT_TRUE(repository.remove_chunk(bases[0], 0, 0));
  EXPECT_EQ(list_intact_timelines(repository).value().at(0).base->version(), 7);
  // Its other chunks may restore a prefix.
  EXPECT_EQ(find_timeline(repository, 5).value().base->version(), 4);
  ASSERT_TRUE(repository.remove_chunk(bases[2], 0, 0));
  EXPECT_FALSE(list_intact_timelines(repository));
}

TEST_F(RepositoryTest, BaseThatLostAChunkReplacesNoEarlierOne) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4) && add_base(repository, 7));
  add_segments(repository, 0, 9);
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  EXPECT_EQ(find_expiry_version(repository, catalog, 8), 7);
  ASSERT_TRUE(repository.remove_chunk(catalog.bases(2), 0, 0));
  EXPECT_EQ(find_expiry_version(repository, catalog, 8), 4);
  EXPECT_EQ(find_expiry_version(repository, catalog, 3), 0);
}

TEST_F(RepositoryTest, DamagedChunkOfAReplacingBaseCountsAsLost) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  const wire::RepositoryCatalog& catalog = repository.get_catalog();
  EXPECT_TRUE(verify_replacing_base(repository, catalog, 4));
  fs::resize_file(location_ / "base-0000000004/0000-00000000", 0);
  const Result<> verified = verify_replacing_base(repository, catalog, 4);
  ASSERT_FALSE(verified);
  EXPECT_EQ(verified.error().code, ErrorCode::kDataLoss);
  EXPECT_EQ(find_expiry_version(repository, catalog, 6), 0);
  EXPECT_EQ(find_timeline(repository, 6).value().base->version(), 1);
}

TEST_F(RepositoryTest, ReplacingBaseNeedsExactlyTheSegmentsUpToItsVersion) {
  for (const bool is_removed : {false, true}) {
    for (uint64_t index = 2; index < 9; ++index) {
      SCOPED_TRACE(fmt::format("segment {}, is_removed {}", index, is_removed));
      fs::remove_all(location_);
      Repository repository = create_repository();
      ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
      wire::RepositoryCatalog catalog = repository.get_catalog();
      catalog.mutable_bases(1)->set_version(6);
      ASSERT_TRUE(repository.write_catalog(catalog));
      add_segments(repository, 0, 9);
      if (is_removed) {
        ASSERT_TRUE(repository.remove_segment(index));
      } else {
        fs::resize_file(location_ / fmt::format("changes-000000/{:010}", index), 1);
      }
      const bool is_needed = index >= 4 && index <= 6;
      EXPECT_EQ(verify_replacing_base(repository, catalog, 6).has_value(), !is_needed);
      EXPECT_EQ(find_expiry_version(repository, catalog, 8), is_needed ? 0 : 6);
    }
  }
}

TEST_F(RepositoryTest, UnreadableSegmentPreventsExpiryOnlyIfTheReplacingBaseNeedsIt) {
  for (uint64_t index = 2; index < 16; ++index) {
    SCOPED_TRACE(fmt::format("segment {}", index));
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
    wire::RepositoryCatalog catalog = repository.get_catalog();
    catalog.mutable_bases(1)->set_version(6);
    ASSERT_TRUE(repository.write_catalog(catalog));
    add_segments(repository, 0, 16);
    // Reading a directory fails with EISDIR. Mode 000 would not fail for root.
    const fs::path path = location_ / fmt::format("changes-000000/{:010}", index);
    fs::remove(path);
    fs::create_directory(path);
    ASSERT_EQ(repository.list_segments(0).value().find_missing_index(0), 16);
    const Result<wire::ChangeSegment> segment = repository.read_segment(index);
    ASSERT_FALSE(segment);
    ASSERT_EQ(segment.error().code, ErrorCode::kInternal);
    const bool is_needed = index >= 4 && index <= 6;
    EXPECT_EQ(verify_replacing_base(repository, catalog, 6).has_value(), !is_needed);
    if (!is_needed) {
      EXPECT_EQ(find_expiry_version(repository, catalog, 15), 6);
    }
  }
}

TEST_F(RepositoryTest, BaseWhoseFeedEndsBeforeItsVersionReplacesNoEarlierOne) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 4);
  wire::ChangeSegment segment;
  segment.set_feed_segment(4);
  segment.set_complete_version(9);
  ASSERT_TRUE(repository.create_segment(4, segment));
  EXPECT_EQ(find_expiry_version(repository, repository.get_catalog(), 9), 0);
}

TEST_F(RepositoryTest, RestoreContinuesFromAnEarlierBaseAfterADamagedChunk) {
  Repository repository = create_repository();
  const std::vector<std::string> expected_keys = {"north/a", "north/b", "north/c"};
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/a", "north/b"})) && add_base(repository, 4) &&
              add_base(repository, 7, make_chunk({"north/a"})));
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.mutable_bases(2)->mutable_partitions(0)->set_chunk_count(2);
  ASSERT_TRUE(repository.write_catalog(catalog) &&
              repository.create_chunk(catalog.bases(2), 0, 1, make_chunk({"north/b", "north/c"})));
  wire::ChangeSegment segment;
  segment.set_first_token_hash(hash_change_token(""));
  segment.set_complete_version(2);
  segment.add_changes()->set_commit_version(2);
  *segment.mutable_changes(0)->mutable_record() = make_chunk({"north/c"}).records(0);
  add_segments(repository, 0, 2);
  ASSERT_TRUE(repository.create_segment(2, segment));
  add_segments(repository, 3, 9);

  for (const char* name : {"base-0000000004/0000-00000000", "base-0000000007/0000-00000001"}) {
    fs::resize_file(location_ / name, 1);
    EXPECT_EQ(read_keys(repository), expected_keys) << name;
  }
  ASSERT_TRUE(repository.remove_segment(2));
  const auto keys = read_keys(repository);
  ASSERT_FALSE(keys);
  EXPECT_EQ(keys.error().code, ErrorCode::kDataLoss);
}

TEST_F(RepositoryTest, DamagedChunkOfACheckedBaseDoesNotSelectABaseOfAnEarlierRelease) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/a", "north/discarded"})) &&
              add_base(repository, 4, make_chunk({"north/a"})));
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.mutable_bases(1)->set_is_history_checked(true);
  ASSERT_TRUE(repository.write_catalog(catalog));
  add_segments(repository, 0, 6);
  ASSERT_EQ(read_keys(repository), std::vector<std::string>{"north/a"});

  fs::resize_file(location_ / "base-0000000004/0000-00000000", 1);
  const auto keys = read_keys(repository);
  ASSERT_FALSE(keys);
  EXPECT_EQ(keys.error().code, ErrorCode::kDataLoss);
}

// Known issue B46. The record is later than segment 0, and no later segment has its write.
TEST_F(RepositoryTest, BaseOfAnEarlierReleaseIsExpectedToRestoreADiscardedWrite) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/discarded"})));
  add_segments(repository, 0, 3);
  ASSERT_EQ(read_keys(repository), std::vector<std::string>{"north/discarded"})
      << "the bug is fixed: require an error";
  GTEST_SKIP() << "expected failure: the restore has a write that the feed's history lacks";
}

// Known issue B46, at a moment after a checked base.
TEST_F(RepositoryTest, LostChunkOfACheckedBaseIsExpectedToRestoreADiscardedWrite) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/discarded"})) && add_base(repository, 4));
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.mutable_bases(1)->set_is_history_checked(true);
  ASSERT_TRUE(repository.write_catalog(catalog));
  add_segments(repository, 0, 6);
  ASSERT_EQ(read_keys(repository), std::vector<std::string>{});
  ASSERT_TRUE(repository.remove_chunk(catalog.bases(1), 0, 0));
  ASSERT_EQ(read_keys(repository), std::vector<std::string>{"north/discarded"})
      << "the bug is fixed: require an error";
  GTEST_SKIP() << "expected failure: the restore has a write that the feed's history lacks";
}

// Known issue B64. Like the follower, it counts retention from the end of the last intact timeline.
TEST_F(RepositoryTest, DamagedSegmentIsExpectedToExpireAMomentOfTheRetentionPeriod) {
  constexpr Timestamp kRetentionMicros = 4;
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 9);
  fs::resize_file(location_ / "changes-000000/0000000006", 1);
  const auto is_restorable = [&](Timestamp version) {
    return open_moment_source(repository, version, {}, directory_.get_path())
        .and_then([](const RestoreSource& source) {
          return source.read_records([](const v1::Record&) { return Result<>(); });
        })
        .has_value();
  };
  // The newest restorable version is 5, so the retention period starts at version 1.
  for (Timestamp version = 1; version < 9; ++version) ASSERT_EQ(is_restorable(version), version <= 5);
  const Timestamp end = list_intact_timelines(repository).value().back().last_version;
  const Timestamp expiry_version =
      find_expiry_version(repository, repository.get_catalog(), end - kRetentionMicros).value();
  if (verify_replacing_base(repository, repository.get_catalog(), expiry_version)) {
    ASSERT_TRUE(expire_in_full_location(repository, expiry_version, end));
  }
  ASSERT_FALSE(is_restorable(2)) << "the bug is fixed: require that version 2 is restorable";
  GTEST_SKIP() << "expected failure: retention deleted version 2, which is in the retention period";
}

TEST_F(RepositoryTest, QuarantineAcceptsAnExistingCopyOnlyIfItIsEqual) {
  const Repository repository = create_repository();
  const auto quarantine_truncated_segment = [&] {
    add_segments(repository, 0, 1);
    fs::resize_file(location_ / "changes-000000/0000000000", 0);
    return repository.quarantine_segment(0);
  };
  const std::string name = quarantine_truncated_segment().value();
  ASSERT_EQ(quarantine_truncated_segment(), name);
  fs::resize_file(location_ / name, 1);
  EXPECT_EQ(fs::file_size(location_ / quarantine_truncated_segment().value()), 0);
  EXPECT_EQ(fs::file_size(location_ / name), 1);
  EXPECT_EQ(repository.list_segments(0).value().get_end(), 0);
}

TEST_F(RepositoryTest, ExpiryIsRevertedForAMarkerThatAppearedAfterTheDecision) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  ASSERT_EQ(read_marked_version(repository, 4, 6), 4);
  const RestoreMarker marker{.source_version = 2, .begin_micros = 6};
  ASSERT_TRUE(repository.create_marker(marker, {}));
  ASSERT_TRUE(store_expiry(repository, 4, 6));
  EXPECT_TRUE(repository.get_catalog().expired_bases().empty());
  EXPECT_TRUE(find_timeline(open_repository(), 2));

  ASSERT_TRUE(repository.remove_marker(marker) && repository.create_marker({4, 6}, {}));
  ASSERT_TRUE(store_expiry(repository, 4, 6));
  EXPECT_EQ(open_repository().get_catalog().expired_bases_size(), 1);
}

TEST_F(RepositoryTest, ExpiryInAFullLocationHonoursAMarkerThatAppearedAfterTheDecision) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  const RestoreMarker marker{.source_version = 2, .begin_micros = 6};
  ASSERT_TRUE(repository.create_marker(marker, {}) && expire_in_full_location(repository, 4, 6));
  EXPECT_TRUE(find_timeline(open_repository(), 2));

  ASSERT_TRUE(repository.remove_marker(marker) && expire_in_full_location(repository, 4, 6));
  EXPECT_FALSE(fs::exists(location_ / "base-0000000001"));
}

TEST(RetentionTest, RestoreRetainsItsSourceUntilItIsFinishedOrAbandoned) {
  constexpr Timestamp kDay = 86'400'000'000;
  google::protobuf::RepeatedPtrField<v1::Restore> restores;
  v1::Restore& restore = *restores.Add();
  restore.set_source_version(5);
  restore.set_begin_version(kDay);
  EXPECT_EQ(get_retained_version({}, restores, 9, 10 * kDay), 5);
  EXPECT_EQ(get_retained_version({}, restores, 9, 40 * kDay), 9);
  restore.set_end_version(2 * kDay);
  EXPECT_EQ(get_retained_version({}, restores, 9, 10 * kDay), 9);
}

TEST(RestoreRetentionTest, LaterRestoreOfItsKeysEndsAnInterruptedOne) {
  google::protobuf::RepeatedPtrField<v1::Restore> restores;
  v1::Restore& interrupted = *restores.Add();
  interrupted.set_prefix("north/");
  interrupted.set_source_version(5);
  v1::Restore& later = *restores.Add();
  later.set_end_version(20);
  for (const auto& [prefix, expected] : {std::pair{"north/a", 5}, {"south/", 5}, {"north/", 9}, {"", 9}}) {
    later.set_prefix(prefix);
    EXPECT_EQ(get_retained_version({}, restores, 9, 30), expected) << prefix;
  }
  restores.SwapElements(0, 1);
  EXPECT_EQ(get_retained_version({}, restores, 9, 30), 5);
}

}  // namespace
}  // namespace twinstore
