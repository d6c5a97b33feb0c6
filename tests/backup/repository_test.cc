#include "backup/repository.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <fstream>

#include "backup/base_writer.h"
#include "backup/moment_source.h"
#include "backup/repository_verifier.h"
#include "backup/repository_writer.h"
#include "backup/restore_marker.h"
#include "backup/retention.h"
#include "backup/timeline.h"
#include "common/files.h"
#include "common/keys.h"
#include "tests/backup/faulty_store.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr Timestamp kNow = 100'000'000;

// A rename of the location stands for a mount or an unmount.
class RepositoryTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(ObjectCipher::create_key_file(key_file_)); }

  Repository open_repository() { return Repository::open(location_, key_file_).value(); }

  static Repository open_in_memory(StoreState& state) {
    return Repository::open("memory", std::make_unique<FaultyStore>(state, true),
                            ObjectCipher::make_keyless())
        .value();
  }

  Repository create_repository() {
    Repository repository = open_repository();
    EXPECT_TRUE(repository.write_catalog({}));
    return repository;
  }

  // The version of the base, like that of a segment, equals the segment's index.
  static Result<> add_base(Repository& repository, uint64_t first_segment, wire::BaseChunk chunk = {}) {
    chunk.set_is_last(true);
    wire::RepositoryCatalog catalog = repository.get_catalog();
    RepositoryBase& base = *catalog.add_bases();
    base.set_first_segment(first_segment);
    base.set_version(first_segment);
    base.set_is_history_checked(true);
    base.add_partitions()->set_chunk_count(1);
    base.mutable_partitions(0)->set_keyspace("north");
    return repository.write_catalog(catalog)
        .and_then([&] { return repository.update_spare_catalog(); })
        .and_then([&] { return repository.create_chunk(base, 0, 0, chunk); });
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
    chunk.set_is_last(true);
    for (const char* key : keys) {
      v1::Record& record = *chunk.add_records();
      record.set_key(key);
      record.set_version(1);
      record.mutable_value()->set_integer(1);
    }
    return chunk;
  }

  bool is_restorable(const Repository& repository, std::optional<Timestamp> version) {
    return open_moment_source(repository, version, {}, directory_.get_path())
        .and_then([](const RestoreSource& source) {
          return source.read_records([](const v1::Record&) { return Result<>(); });
        })
        .has_value();
  }

  static Result<Timestamp> find_no_restore(Timestamp) { return UINT64_MAX; }

  static void ignore_notice(const std::string&) {}

  static RepositoryWriter::Options make_options(Duration retention) {
    return {{.base_interval = 24h, .retention = retention}, std::launch::deferred, 2};
  }

  // Runs a follower that saves no segment, until its jobs are done. Returns its last plan.
  static MaintenancePlan run_maintenance(Repository& repository, Duration retention, bool is_full = false,
                                         const RepositoryWriter::RestoreLookup& lookup = find_no_restore) {
    RepositoryWriter writer(repository, make_options(retention), ignore_notice);
    EXPECT_TRUE(writer.resume());
    if (is_full) EXPECT_TRUE(writer.free_space(kNow, lookup));
    for (int round = 0; round < 50 && !is_full; ++round)
      EXPECT_TRUE(writer.maintain_repository(kNow, lookup));
    return writer.make_plan(kNow);
  }

  void truncate_segment(uint64_t index) {
    fs::resize_file(location_ / fmt::format("changes-000000/{:010}", index), 1);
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
    EXPECT_FALSE(repository.list_base_names({}));
    EXPECT_TRUE(has_mount_point ? fs::is_empty(location_) : !fs::exists(location_));
  }
  fs::rename(unmounted_path_, location_);
  EXPECT_TRUE(add_base(repository, 1));
}

TEST_F(RepositoryTest, NewBackupNeedsAnEmptyLocationInEveryKindOfStore) {
  for (const std::string name :
       {"spare-catalog", "base-0000000001/0000-00000000", "changes-000000/0000000000", "other"}) {
    StoreState state{.objects = {{name, "earlier"}}};
    fs::remove_all(location_);
    const std::unique_ptr<ObjectStore> directory = open_directory_store(location_);
    ASSERT_TRUE(directory->create_location() && directory->create_object(name, "earlier"));
    for (auto repositories = std::array{open_in_memory(state), open_repository()};
         Repository& repository : repositories)
      EXPECT_FALSE(repository.check_store() || repository.write_catalog({}))
          << repository.get_location() << name;
    EXPECT_EQ(state.objects.size(), 1);
    EXPECT_FALSE(fs::exists(location_ / "catalog"));
  }
  StoreState state{.objects = {{"spare-catalog", "earlier"}}, .has_empty_listings = true};
  EXPECT_FALSE(open_in_memory(state).write_catalog({}));
}

TEST_F(RepositoryTest, NewBackupMakesAnExistingDirectoryPrivate) {
  fs::create_directories(location_ / "lost+found");
  fs::permissions(location_, fs::perms::all);
  create_repository();
  EXPECT_EQ(fs::status(location_).permissions(), fs::perms::owner_all);
}

TEST_F(RepositoryTest, VerificationFindsEachDamagedOrMissingObject) {
  for (const bool is_snapshot : {false, true}) {
    fs::remove_all(location_);
    Repository repository = open_repository();
    wire::RepositoryCatalog catalog;
    catalog.mutable_configuration()->add_site_names("north");
    is_snapshot ? catalog.mutable_snapshot()->set_is_complete(true) : catalog.set_segment_end(5);
    ASSERT_TRUE(repository.write_catalog(catalog) && add_base(repository, 1, make_chunk({"north/a"})));
    if (!is_snapshot) {
      add_segments(repository, 1, 5);
      ASSERT_TRUE(add_base(repository, 3));
    }
    const auto is_verified = [&] {
      return Repository::open_existing(location_, key_file_)
          .and_then([](Repository opened) { return verify_repository(opened); })
          .has_value();
    };
    std::set<std::string> kinds;
    for (const fs::path& path : std::vector<fs::path>(fs::recursive_directory_iterator(location_), {})) {
      if (fs::is_directory(path)) continue;
      const std::string name = path.lexically_relative(location_);
      kinds.insert(name.substr(0, name.find('-')));
      const std::string object = read_file(path).value();
      std::string damaged = object;
      damaged[damaged.size() / 2] ^= 1;
      ASSERT_TRUE(is_verified() && write_file_atomically(path, damaged));
      EXPECT_FALSE(is_verified()) << name;
      fs::remove(path);
      EXPECT_FALSE(is_verified()) << name;
      ASSERT_TRUE(write_file_atomically(path, object));
    }
    // A snapshot has no segments.
    EXPECT_EQ(kinds.size(), kObjectKinds.size() - (is_snapshot ? 1 : 0));
  }
}

TEST_F(RepositoryTest, SpareCatalogHasTheLatestConfiguration) {
  Repository repository = create_repository();
  RepositoryWriter writer(repository, make_options(24h), ignore_notice);
  wire::ChangeSegment segment = writer.resume().value();
  wire::ClusterSettings configuration;
  configuration.add_tokens()->set_name("revoked");
  for (const wire::ClusterSettings& saved : {configuration, wire::ClusterSettings()}) {
    writer.set_configuration(saved);
    ASSERT_TRUE(writer.append_segment(segment));
  }
  fs::rename(location_ / "spare-catalog", location_ / "catalog");
  EXPECT_TRUE(open_repository().get_catalog().configuration().tokens().empty());
}

TEST_F(RepositoryTest, UnwritableSpareCatalogIsReportedAndStopsOnlyDeletions) {
  Repository repository = create_repository();
  add_segments(repository, 0, 6);
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 3));
  fs::remove(location_ / "spare-catalog");
  fs::create_directory(location_ / "spare-catalog");
  Repository followed = open_repository();
  run_maintenance(followed, 1us);
  EXPECT_TRUE(fs::exists(location_ / "base-0000000001"));
  std::string notices;
  RepositoryWriter writer(followed, make_options(1us), [&](const std::string& notice) { notices += notice; });
  wire::ChangeSegment segment = writer.resume().value();
  EXPECT_TRUE(writer.append_segment(segment));
  EXPECT_THAT(notices, testing::HasSubstr("spare-catalog"));
  fs::remove(location_ / "spare-catalog");
  run_maintenance(followed, 1us);
  EXPECT_FALSE(fs::exists(location_ / "base-0000000001"));
}

TEST_F(RepositoryTest, FinishedCommandRemovesTheMarkersThatPrecededItWhateverTheirTimes) {
  const Repository repository = create_repository();
  const auto create_marker = [&](Timestamp retained_version, Timestamp now) {
    return OwnedMarker::create(repository, retained_version, now, {}).value();
  };
  create_marker(1, 3 * kNow);
  const OwnedMarker finished = create_marker(2, 2 * kNow);
  create_marker(3, kNow);
  ASSERT_TRUE(finished.remove_ended_markers());
  EXPECT_THAT(repository.list_markers().value(),
              testing::ElementsAre(testing::Field(&RestoreMarker::source_version, 3)));
}

TEST_F(RepositoryTest, MomentHasTheOutcomesThatHadNotExpiredWhateverTheirVersions) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  wire::ChangeSegment segment;
  segment.set_expiry_timestamp(3);
  // The clocks were a year ahead.
  segment.set_complete_version(365 * 24h / 1us);
  for (const Timestamp version : {2, 3}) {
    v1::Change& change = *segment.add_changes();
    change.set_commit_version(version);
    change.mutable_record()->set_key(get_outcome_prefix("north") + std::to_string(version));
    change.mutable_record()->set_version(version);
    change.mutable_record()->mutable_value()->set_data("outcome");
  }
  ASSERT_TRUE(repository.create_segment(1, segment));
  std::vector<Timestamp> versions;
  const RestoreSource source =
      open_moment_source(repository, std::nullopt, {}, directory_.get_path()).value();
  ASSERT_TRUE(source.read_outcomes("north", [&](const v1::Record& outcome) {
    versions.push_back(outcome.version());
    return Result<>();
  }));
  EXPECT_THAT(versions, testing::ElementsAre(3));
}

TEST_F(RepositoryTest, BaseIsDueAfterItsIntervalAlthoughVersionsAdvanceSlowly) {
  wire::RepositoryCatalog catalog;
  catalog.set_saved_version(2);
  RepositoryBase& base = *catalog.add_bases();
  base.set_version(1);
  base.set_is_history_checked(true);
  base.set_finish_micros(kNow);
  EXPECT_EQ(plan_maintenance(catalog, {24h, 24h}, kNow + 23h / 1us).base_action, BaseAction::kNone);
  EXPECT_EQ(plan_maintenance(catalog, {24h, 24h}, kNow + 24h / 1us).base_action, BaseAction::kStartNew);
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
    for (Timestamp version = 1; version <= kLastIndex; ++version) {
      const uint64_t first_segment = version - (version - 1) % 3;
      EXPECT_EQ(is_restorable(repository, version), damaged_index < first_segment || damaged_index > version)
          << version;
    }
    EXPECT_EQ(is_restorable(repository, std::nullopt), damaged_index < 7);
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
  run_maintenance(follower, 0s);
  const wire::RepositoryCatalog& catalog = follower.get_catalog();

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

TEST_F(RepositoryTest, LaterFeedWithoutABaseDoesNotMakeAnOlderMomentTheDefault) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 3);
  wire::ChangeSegment segment;
  segment.set_feed_segment(3);
  ASSERT_TRUE(repository.create_segment(3, segment));
  const auto source = open_moment_source(repository, std::nullopt, {}, directory_.get_path());
  ASSERT_FALSE(source);
  EXPECT_THAT(source.error().message, testing::HasSubstr(format_moment(2)));
  EXPECT_TRUE(is_restorable(repository, 2));
}

TEST_F(RepositoryTest, LossOfTheNewestSegmentsDoesNotMakeAnOlderMomentTheDefault) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 3);
  RepositoryWriter writer(repository, make_options(24h), ignore_notice);
  wire::ChangeSegment segment = writer.resume().value();
  segment.set_complete_version(3);
  ASSERT_TRUE(writer.append_segment(segment) && is_restorable(repository, std::nullopt));
  ASSERT_TRUE(repository.remove_segment(3));
  EXPECT_FALSE(is_restorable(open_repository(), std::nullopt));
  EXPECT_FALSE(verify_repository(repository));
}

TEST_F(RepositoryTest, SpareCatalogRestoresTheNewestMomentAndLetsTheFollowerContinue) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 4);
  const auto append_segment = [&](Repository& target, Timestamp version) {
    RepositoryWriter writer(target, make_options(24h), ignore_notice);
    wire::ChangeSegment segment = writer.resume().value();
    segment.set_complete_version(version);
    return writer.append_segment(segment);
  };
  truncate_segment(3);
  ASSERT_TRUE(append_segment(repository, 4) && append_segment(repository, 5));
  const auto spare_time = fs::last_write_time(location_ / "spare-catalog");
  ASSERT_TRUE(append_segment(repository, 6));
  EXPECT_EQ(fs::last_write_time(location_ / "spare-catalog"), spare_time);

  fs::resize_file(location_ / "catalog", 0);
  EXPECT_THAT(Repository::open(location_, key_file_).error().message,
              testing::HasSubstr("copy spare-catalog"));
  fs::copy_file(location_ / "spare-catalog", location_ / "catalog", fs::copy_options::overwrite_existing);
  Repository recovered = open_repository();
  EXPECT_EQ(open_moment_source(recovered, std::nullopt, {}, directory_.get_path())
                .value()
                .description.source_version(),
            6);
  ASSERT_TRUE(append_segment(repository, 7));
  EXPECT_EQ(list_intact_timelines(open_repository()).value().back().last_version, 7);
}

TEST_F(RepositoryTest, EmptyListingsChangeNothing) {
  StoreState state;
  Repository repository = open_in_memory(state);
  ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  state.has_empty_listings = true;
  const MaintenancePlan plan = run_maintenance(repository, 24h);
  EXPECT_EQ(plan.restorable_version, 6);
  EXPECT_EQ(plan.damaged_object_count, 0);
  EXPECT_EQ(list_intact_timelines(repository).value().back().last_version, 6);
  EXPECT_EQ(open_moment_source(repository, std::nullopt, {}, directory_.get_path())
                .value()
                .description.source_version(),
            6);
  EXPECT_EQ(state.removal_count, 0);
}

TEST_F(RepositoryTest, TruncatedReplyDuringTheSearchDoesNotEndATimelineBeforeItsMoment) {
  StoreState state;
  Repository repository = open_in_memory(state);
  ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1));
  add_segments(repository, 0, 9);
  for (int case_index = 0; case_index < 8 * 8 * 3; ++case_index) {
    const Timestamp version = 1 + case_index % 8;
    state.truncated_reads = {
        {fmt::format("changes-000000/{:010}", 1 + case_index / 8 % 8), {case_index / 64, 2}}};
    // Segment `version` has the moment's last changes.
    if (const Result<Timeline> timeline = find_timeline(repository, version))
      EXPECT_GT(timeline->segment_end, version);
  }
}

TEST_F(RepositoryTest, SegmentsWithoutACatalogAreNotTakenOver) {
  add_segments(create_repository(), 5, 6);
  fs::remove(location_ / "catalog");
  EXPECT_FALSE(open_repository().write_catalog({}));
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
  ASSERT_TRUE(repository.remove_chunk(repository.get_catalog().bases(2), 0, 0));
  EXPECT_EQ(run_maintenance(repository, 5us).catalog.bases(0).version(), 1);
  EXPECT_EQ(run_maintenance(repository, 0us).catalog.bases(0).version(), 4);
}

TEST_F(RepositoryTest, DamagedChunkIsReportedAndItsBaseReplacesNoEarlierOne) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  fs::resize_file(location_ / "base-0000000004/0000-00000000", 0);
  const MaintenancePlan plan = run_maintenance(repository, 0us);
  EXPECT_EQ(plan.catalog.bases_size(), 2);
  EXPECT_EQ(plan.restorable_version, 6);
  EXPECT_TRUE(plan.is_newest_base_damaged);
  EXPECT_EQ(plan.base_action, BaseAction::kStartNew);
  EXPECT_TRUE(is_restorable(repository, 6));
}

TEST_F(RepositoryTest, ReplacingBaseNeedsExactlyTheSegmentsUpToItsVersion) {
  for (const std::string_view damage : {"missing", "truncated", "unreadable"}) {
    for (uint64_t case_index = 4; case_index < 32; ++case_index) {
      const uint64_t index = case_index / 2;
      const bool is_full = case_index % 2 == 1;
      SCOPED_TRACE(fmt::format("segment {} is {}, is_full {}", index, damage, is_full));
      fs::remove_all(location_);
      Repository repository = create_repository();
      ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
      wire::RepositoryCatalog catalog = repository.get_catalog();
      catalog.mutable_bases(1)->set_version(6);
      ASSERT_TRUE(repository.write_catalog(catalog));
      add_segments(repository, 0, 16);
      const fs::path path = location_ / fmt::format("changes-000000/{:010}", index);
      truncate_segment(index);
      if (damage != "truncated") fs::remove(path);
      // Reading a symbolic link to itself fails with ELOOP. Mode 000 would not fail for root.
      if (damage == "unreadable") fs::create_symlink(path, path);
      run_maintenance(repository, 0us, is_full);
      const bool is_needed = index >= 4 && index <= 6;
      EXPECT_EQ(fs::exists(location_ / "base-0000000001"), is_needed);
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
  const MaintenancePlan plan = run_maintenance(repository, 0us);
  EXPECT_EQ(plan.catalog.bases_size(), 2);
  EXPECT_EQ(plan.restorable_version, 3);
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

// A node whose location is a copy of the command's writes other chunks under the same names.
TEST_F(RepositoryTest, ChunksOfAnotherWriterAreRefused) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/a"})));
  add_segments(repository, 0, 3);
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.mutable_bases(0)->mutable_partitions(0)->set_chunk_count(2);
  ASSERT_TRUE(repository.write_catalog(catalog));
  const auto replace_last_chunk = [&](const wire::BaseChunk& chunk) {
    ASSERT_TRUE(repository.remove_chunk(catalog.bases(0), 0, 1) &&
                repository.create_chunk(catalog.bases(0), 0, 1, chunk));
  };
  wire::BaseChunk expected = make_chunk({"north/c"});
  expected.set_previous_key("north/a");
  replace_last_chunk(expected);
  EXPECT_EQ(read_keys(repository), (std::vector<std::string>{"north/a", "north/c"}));
  EXPECT_TRUE(verify_repository(repository));

  std::vector<wire::BaseChunk> foreign_chunks(3, expected);
  foreign_chunks[0].set_previous_key("north/b");
  foreign_chunks[1].set_is_last(false);
  foreign_chunks[2].set_max_snapshot_version(2);
  for (const wire::BaseChunk& chunk : foreign_chunks) {
    replace_last_chunk(chunk);
    EXPECT_FALSE(read_keys(repository)) << chunk.ShortDebugString();
    EXPECT_FALSE(verify_repository(repository)) << chunk.ShortDebugString();
  }
}

TEST_F(RepositoryTest, LostSharedChunkDoesNotHideTheVersionOfAnUnfinishedBase) {
  const Repository repository = create_repository();
  RepositoryBase base;
  base.set_first_segment(4);
  base.add_partitions()->set_shared_partition(1);
  base.add_partitions()->mutable_origin()->set_first_segment(1);
  base.mutable_partitions(1)->set_chunk_count(1);
  wire::BaseChunk chunk;
  chunk.set_max_snapshot_version(7);
  ASSERT_TRUE(repository.create_chunk(base, 0, 0, chunk));
  EXPECT_EQ(read_max_snapshot_version(repository, base), 7);
}

TEST_F(RepositoryTest, BaseOfAnEarlierReleaseNeedsConsent) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1, make_chunk({"north/a", "north/discarded"})) &&
              add_base(repository, 4, make_chunk({"north/a"})));
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.mutable_bases(0)->clear_is_history_checked();
  ASSERT_TRUE(repository.write_catalog(catalog));
  add_segments(repository, 0, 6);
  EXPECT_EQ(read_keys(repository), std::vector<std::string>{"north/a"});
  EXPECT_FALSE(is_restorable(repository, 2));

  const fs::path chunk_path = location_ / "base-0000000004/0000-00000000";
  fs::resize_file(chunk_path, 1);
  for (const bool is_missing : {false, true}) {
    if (is_missing) fs::remove(chunk_path);
    const auto keys = read_keys(repository);
    ASSERT_FALSE(keys);
    EXPECT_THAT(keys.error().message, testing::HasSubstr("--accept-unchecked-base"));
  }
  repository.accept_unchecked_bases();
  EXPECT_EQ(read_keys(repository).value().size(), 2);
  EXPECT_TRUE(is_restorable(repository, 2));
}

TEST_F(RepositoryTest, RetentionCountsFromTheLastMomentBeforeADamagedSegment) {
  for (const bool is_full : {false, true}) {
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
    add_segments(repository, 0, 9);
    // An earlier verification is no evidence for a later expiry.
    ASSERT_TRUE(repository.write_catalog(run_maintenance(repository, 24h).catalog));
    truncate_segment(6);
    const MaintenancePlan plan = run_maintenance(repository, 4us, is_full);
    EXPECT_EQ(plan.restorable_version, 5);
    EXPECT_EQ(plan.damaged_object_count, 1);
    EXPECT_TRUE(plan.is_newest_base_damaged);
    EXPECT_EQ(plan.base_action, BaseAction::kStartNew);
    for (Timestamp version = 1; version < 9; ++version)
      EXPECT_EQ(is_restorable(repository, version), version <= 5);
    ASSERT_TRUE(repository.write_catalog(plan.catalog));
    EXPECT_EQ(list_intact_timelines(repository).value().back().last_version, 5);
  }
}

TEST_F(RepositoryTest, FullDirectoryIsFreedAfterTheNewestBaseHasLostItsSegments) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4) && add_base(repository, 9));
  add_segments(repository, 0, 7);
  EXPECT_EQ(run_maintenance(repository, 0us, true).restorable_version, 6);
  EXPECT_FALSE(fs::exists(location_ / "base-0000000001"));
  EXPECT_TRUE(is_restorable(repository, 6));
}

TEST_F(RepositoryTest, VerificationContinuesAtItsStoredCursor) {
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  add_segments(repository, 0, 30);
  uint64_t cursor = 0;
  for (int run = 0; run < 3; ++run) {
    RepositoryWriter writer(repository, make_options(24h), ignore_notice);
    wire::ChangeSegment segment = writer.resume().value();
    for (int round = 0; round < 2; ++round) ASSERT_TRUE(writer.maintain_repository(kNow, find_no_restore));
    ASSERT_TRUE(writer.append_segment(segment));
    const uint64_t earlier =
        std::exchange(cursor, open_repository().get_catalog().bases(0).segment_pass().cursor());
    EXPECT_GT(cursor, earlier);
  }
}

TEST_F(RepositoryTest, ExpiryHonoursMarkersAndListedRestores) {
  for (const bool is_full : {false, true}) {
    fs::remove_all(location_);
    Repository repository = create_repository();
    ASSERT_TRUE(add_base(repository, 1) && add_base(repository, 4));
    add_segments(repository, 0, 7);
    const RestoreMarker marker{.source_version = 2, .begin_micros = 6};
    ASSERT_TRUE(repository.create_marker(marker, {}));
    run_maintenance(repository, 0us, is_full);
    EXPECT_TRUE(is_restorable(open_repository(), 2));
    ASSERT_TRUE(repository.remove_marker(marker));
    run_maintenance(repository, 0us, is_full, [](Timestamp) { return Result<Timestamp>(2); });
    EXPECT_TRUE(is_restorable(open_repository(), 2));

    ASSERT_TRUE(repository.create_marker({4, 6}, {}));
    run_maintenance(repository, 0us, is_full);
    EXPECT_FALSE(fs::exists(location_ / "base-0000000001"));
  }
}

TEST_F(RepositoryTest, ExpiryHonoursAMarkerThatListingsOmit) {
  for (const bool is_full : {false, true}) {
    StoreState state{.has_empty_listings = true};
    Repository repository = open_in_memory(state);
    ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1) && add_base(repository, 4));
    add_segments(repository, 0, 7);
    ASSERT_TRUE(repository.create_marker({5, 6}, {}) && repository.create_marker({2, 6}, {}) &&
                repository.create_marker({4, 6}, {}));
    run_maintenance(repository, 0us, is_full);
    EXPECT_TRUE(is_restorable(open_in_memory(state), 2));
    ASSERT_TRUE(repository.remove_marker({2, 6}));
    run_maintenance(repository, 0us, is_full);
    EXPECT_FALSE(is_restorable(open_in_memory(state), 2));
  }
}

// Known issue K3: readers pass over a skip, although the feed ended before it had repeated those segments.
TEST_F(RepositoryTest, SkipIsExpectedToHideIntactSegmentsAfterTheFeedExpires) {
  StoreState state;
  Repository repository = open_in_memory(state);
  ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1));
  add_segments(repository, 0, 7);
  wire::RepositoryCatalog catalog = repository.get_catalog();
  catalog.set_segment_end(7);
  ASSERT_TRUE(repository.write_catalog(catalog));
  state.first_hidden_segment = "changes-000000/0000000004";
  RepositoryWriter writer(repository, make_options(24h), ignore_notice);
  wire::ChangeSegment segment = writer.resume().value();
  state.first_hidden_segment.clear();
  segment.set_complete_version(4);
  ASSERT_TRUE(writer.append_segment(segment));
  segment.set_feed_segment(writer.get_segment_index());
  segment.set_complete_version(100);
  ASSERT_TRUE(writer.append_segment(segment));
  ASSERT_TRUE(is_restorable(repository, 4));
  ASSERT_FALSE(is_restorable(repository, 6)) << "the bug is fixed: require that moment";
  GTEST_SKIP() << "expected failure: a moment is not restorable although its objects are intact";
}

TEST_F(RepositoryTest, FullDirectoryStoresTheExpiryAsSoonAsItFits) {
  StoreState state;
  Repository repository = open_in_memory(state);
  ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1) && add_base(repository, 4));
  add_segments(repository, 0, 7);
  const std::string catalog = state.objects.at("catalog");
  state.is_full = true;
  state.before_removal = [&] { EXPECT_EQ(state.objects.at("catalog") == catalog, state.is_full); };
  run_maintenance(repository, 0us, true);
  EXPECT_GT(state.removal_count, 1);
}

TEST_F(RepositoryTest, TimeIsRefusedWhileTheVersionsAreAheadOfTheFollowersClock) {
  constexpr Timestamp kSecond = 1'000'000;
  Repository repository = create_repository();
  ASSERT_TRUE(add_base(repository, 1));
  wire::ChangeSegment segment;
  for (uint64_t index = 0; index < 30; ++index) {
    // The clocks are 100 s ahead for a moment. Release 0.3.0 wrote the first segments.
    segment.set_write_micros(index < 3 ? 0 : 10 * index * kSecond);
    segment.set_complete_version((index < 10 ? 10 * index : std::max<uint64_t>(190 + index, 10 * index)) *
                                 kSecond);
    ASSERT_TRUE(repository.create_segment(index, segment));
  }
  for (const Timestamp second : {15, 25, 50, 95, 100, 225, 290})
    EXPECT_TRUE(check_time_matches_version(repository, second * kSecond)) << second;
  const Result<> checked = check_time_matches_version(repository, 155 * kSecond);
  ASSERT_FALSE(checked);
  EXPECT_THAT(checked.error().message, testing::HasSubstr("00:02:30.000000Z at version 205000000"));
}

TEST_F(RepositoryTest, NoCallPassesAWriteThatHasTimedOut) {
  // The write's thread may outlast the test.
  static StoreState state;
  const auto store = add_store_timeout(std::make_unique<FaultyStore>(state, false), 50ms);
  std::unique_lock lock(state.mutex);
  EXPECT_FALSE(store->create_object("late", "bytes"));
  // This call needs no lock.
  EXPECT_FALSE(store->pin_location());
  lock.unlock();
  Result<std::string> read = store->read_object("late");
  while (!read && read.error().code == ErrorCode::kUnavailable) read = store->read_object("late");
  EXPECT_EQ(read.value_or(""), "bytes");
}

// Opening a FIFO blocks until it has a writer.
TEST_F(RepositoryTest, ReadOfAHungDirectoryTimesOut) {
  create_repository();
  const fs::path path = location_ / "catalog";
  fs::remove(path);
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  EXPECT_EQ(Repository::open(location_, key_file_, 10ms).error().code, ErrorCode::kUnavailable);
  std::ofstream(path).close();
}

// The marker appears after any number of the follower's listings, as long as the catalog has its moment.
TEST_F(RepositoryTest, ExpiryIsRevertedForAMarkerThatAppearedAfterTheDecision) {
  uint64_t reverted_count = 0;
  for (uint64_t listing_count = 1; listing_count < 12; ++listing_count) {
    StoreState state;
    Repository repository = open_in_memory(state);
    ASSERT_TRUE(repository.write_catalog({}) && add_base(repository, 1) && add_base(repository, 4));
    add_segments(repository, 0, 7);
    const std::string catalog = state.objects.at("catalog");
    bool has_marker = false;
    state.after_listing = [&](const std::string& prefix) {
      if (prefix == "restore-" && state.call_counts["list restore-"] == listing_count &&
          state.objects.at("catalog") == catalog)
        has_marker = state.objects.emplace("restore-2-6", "").second;
    };
    run_maintenance(repository, 0us);
    EXPECT_EQ(find_timeline(open_in_memory(state), 2).has_value(), has_marker) << listing_count;
    reverted_count += has_marker && state.objects.at("catalog") != catalog ? 1 : 0;
  }
  EXPECT_EQ(reverted_count, 1);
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
