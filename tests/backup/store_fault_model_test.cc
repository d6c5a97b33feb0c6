// Runs a RepositoryWriter, and the commands that read, against a faulty store in virtual time.
//
// TWINSTORE_MODEL_SEEDS=FIRST-END selects other seeds.
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <random>

#include "backup/change_index.h"
#include "backup/moment_source.h"
#include "backup/repository_writer.h"
#include "backup/retention.h"
#include "backup/timeline.h"
#include "tests/backup/faulty_store.h"
#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

constexpr Timestamp kSecond = 1'000'000;
constexpr Timestamp kStartTime = 1000 * kSecond;
constexpr uint64_t kKeyCount = 6;
constexpr uint64_t kBaseChunkCount = 3;
constexpr int kStepCount = 240;
// Enough for a new base, and for a pass over every base after the longest pause.
constexpr int kRecoveryStepCount = 70;

using Records = std::map<std::string, int64_t>;

std::string make_key(uint64_t index) { return fmt::format("north/{}", index); }

struct Coverage {
  uint64_t restore_count = 0;
  uint64_t expiry_count = 0;
  uint64_t full_expiry_count = 0;
  uint64_t skip_count = 0;
  uint64_t damage_count = 0;
};

// The cluster commits one change in each step. Its feed's token is the number of changes that were read.
class BackupModel {
 public:
  BackupModel(uint64_t seed, Coverage& coverage) : random_(seed), coverage_(coverage) {
    state_.seed = seed;
    schedule_ = {.base_interval = draw_number(20) * 1s, .retention = draw_number(40) * 1s};
    EXPECT_TRUE(open_repository(false).value().write_catalog({}));
  }

  void run() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      SCOPED_TRACE(fmt::format("step {}", step));
      if (step % 20 == 0) state_.fault_percent = std::array{0, 3, 10, 30}.at(draw_number(4));
      inject_event();
      run_step();
      if (draw_number(12) == 0) check_restores();
      if (step % 120 == 119) check_recovery();
    }
    if (!testing::Test::HasFailure()) return;
    fmt::print("{}", open_repository(false)->get_catalog().DebugString());
    for (const auto& [name, bytes] : state_.objects) fmt::print("{}\n", name);
  }

 private:
  uint64_t draw_number(uint64_t end) { return random_() % end; }

  Result<Repository> open_repository(bool has_faults) {
    return Repository::open("memory", std::make_unique<FaultyStore>(state_, has_faults), cipher_);
  }

  void stop_follower() {
    writer_.reset();
    repository_.reset();
  }

  // One change a second, so a version is also an index.
  [[nodiscard]] Timestamp get_time() const { return kStartTime + changes_.size() * kSecond; }

  [[nodiscard]] std::map<std::string, v1::Record> compute_records(Timestamp version) const {
    std::map<std::string, v1::Record> records;
    for (const v1::Change& change : changes_) {
      if (change.commit_version() > version) break;
      apply_change(change, records[change.record().key()]);
      records[change.record().key()].set_key(change.record().key());
    }
    std::erase_if(records, [](const auto& entry) { return !entry.second.has_value(); });
    return records;
  }

  void commit_change() {
    v1::Change& change = changes_.emplace_back();
    change.set_commit_version(get_time());
    change.mutable_record()->set_key(make_key(draw_number(kKeyCount)));
    if (draw_number(5) == 0) return;
    change.mutable_record()->set_version(get_time());
    change.mutable_record()->mutable_value()->set_integer(static_cast<int64_t>(changes_.size()));
    if (draw_number(2) == 0) change.set_delta(static_cast<int64_t>(changes_.size()));
  }

  void inject_event() {
    if (draw_number(4) == 0) state_.first_hidden_segment.clear();
    if (draw_number(6) == 0) state_.is_full = false;
    switch (draw_number(60)) {
      case 0:
      case 1:
        return stop_follower();
      case 2:
        oldest_token_ = changes_.size() + 1;
        return;
      case 3:
      case 8:
      case 9:
        return damage_object();
      case 4:
        stop_follower();
        state_.first_hidden_segment =
            fmt::format("changes-000000/{:010}",
                        segment_end_ - std::min(segment_end_, draw_number(2) == 0 ? 2 : draw_number(99)));
        return;
      case 5:
        state_.is_full = true;
        return;
      case 6:
      case 7:
        return toggle_marker();
      default:
        return;
    }
  }

  // No verification can exclude damage that happens after it has read an object, so none happens while an
  // expiry is being verified or carried out.
  void damage_object() {
    const auto is_expiring = [](const wire::RepositoryCatalog& catalog) {
      return std::ranges::any_of(catalog.bases(), [](const RepositoryBase& base) {
        return base.chunk_pass().replacing_base() != 0;
      });
    };
    if (is_expiring(open_repository(false)->get_catalog()) ||
        (writer_ && is_expiring(writer_->get_catalog())))
      return;
    // Damage to a recent segment shortens the retention period, which then starts earlier.
    const auto object =
        draw_number(2) == 0
            ? state_.objects.find(fmt::format("changes-000000/{:010}", segment_end_ - draw_number(8)))
            : std::next(state_.objects.begin(), static_cast<ptrdiff_t>(draw_number(state_.objects.size())));
    if (object == state_.objects.end() || object->first.find('/') == std::string::npos) return;
    if (draw_number(2) == 0) {
      object->second.back() ^= 1;
    } else {
      state_.objects.erase(object);
    }
    has_unseen_damage_ = true;
    ++coverage_.damage_count;
    moments_ = compute_moments();
  }

  // As a restore does, it creates the marker, and then checks that its moment still exists.
  void toggle_marker() {
    const Repository repository = open_repository(false).value();
    if (marker_) {
      EXPECT_TRUE(repository.remove_marker(*std::exchange(marker_, std::nullopt)));
    } else if (!moments_.empty() && !state_.is_full) {
      marker_ = {*std::next(moments_.begin(), static_cast<ptrdiff_t>(draw_number(moments_.size()))),
                 get_time()};
      EXPECT_TRUE(repository.create_marker(*marker_, {}));
      EXPECT_EQ(std::ranges::count(repository.list_markers().value(), *marker_), 1);
    }
  }

  // The versions that the stored catalog and objects restore. It shares no search with the commands.
  std::set<Timestamp> compute_moments() {
    const Repository repository = open_repository(false).value();
    const wire::RepositoryCatalog& catalog = repository.get_catalog();
    std::set<Timestamp> moments;
    std::map<uint64_t, Result<wire::ChangeSegment>> segments;
    for (const RepositoryBase& base : catalog.bases()) {
      bool is_intact = base.version() != 0;
      for (uint64_t index = 0; is_intact && index < kBaseChunkCount; ++index)
        is_intact = repository.read_chunk(base, 0, index).has_value();
      std::optional<uint64_t> token_hash;
      Timestamp version = base.version();
      for (uint64_t index = pass_skip(catalog, base.first_segment()); is_intact;
           index = pass_skip(catalog, index + 1)) {
        if (!segments.contains(index)) segments.emplace(index, repository.read_segment(index));
        const Result<wire::ChangeSegment>& segment = segments.at(index);
        if (!segment || segment->feed_segment() != base.feed_segment() ||
            token_hash.value_or(segment->first_token_hash()) != segment->first_token_hash())
          break;
        token_hash = hash_change_token(segment->next_token());
        for (; version <= segment->complete_version(); version += kSecond) moments.insert(version);
      }
    }
    return moments;
  }

  Result<> start_follower() {
    if (!repository_) {
      Result<Repository> repository = open_repository(true);
      if (!repository || repository->get_catalog().repository_id().empty())
        return make_error(ErrorCode::kUnavailable, "no catalog");
      const RepositoryWriter::Options options{schedule_, std::launch::deferred, 4 + draw_number(40)};
      writer_.emplace(repository_.emplace(std::move(*repository)), options, [](const std::string&) {});
    }
    if (!writer_->needs_resume()) return {};
    return writer_->resume().map([&](wire::ChangeSegment last) { last_segment_ = std::move(last); });
  }

  Result<> append_segment() {
    wire::ChangeSegment segment = last_segment_;
    segment.clear_changes();
    segment.set_first_token_hash(hash_change_token(segment.next_token()));
    uint64_t token = 0;
    if (!absl::SimpleAtoi(segment.next_token(), &token) || token < oldest_token_) {
      segment.set_feed_segment(writer_->get_segment_index());
      token = changes_.size();
    }
    for (; token < changes_.size(); ++token) *segment.add_changes() = changes_[token];
    segment.set_next_token(std::to_string(token));
    segment.set_complete_version(get_time());
    return writer_->append_segment(segment).map([&] {
      last_segment_ = segment;
      segment_end_ = writer_->get_segment_index();
      coverage_.skip_count += segment.has_skip() ? 1 : 0;
    });
  }

  // Writes one chunk, from a snapshot of its own.
  Result<> advance_base() {
    const BaseAction action = writer_->make_plan(get_time()).base_action;
    if (action == BaseAction::kNone) return {};
    if (action == BaseAction::kStartNew) {
      RepositoryBase base;
      base.set_is_history_checked(true);
      base.add_partitions()->set_keyspace("north");
      return writer_->add_base(base, {{"north", 1}}).map([](bool) {});
    }
    RepositoryBase base = *writer_->get_catalog().bases().rbegin();
    const Result<uint64_t> count = repository_->count_chunks(base, 0);
    if (!count) return tl::unexpected(count.error());
    Result<wire::BaseChunk> chunk =
        *count == 0 ? wire::BaseChunk() : repository_->read_chunk(base, 0, *count - 1);
    if (!chunk && is_object_damage(chunk.error())) writer_->abandon_base(chunk.error().message);
    if (!chunk) return tl::unexpected(chunk.error());
    if (chunk->is_last()) {
      base.mutable_partitions(0)->set_chunk_count(*count);
      base.set_version(chunk->max_snapshot_version());
      return writer_->complete_base(base, get_time());
    }
    chunk->clear_records();
    for (const auto& [key, record] : compute_records(get_time())) {
      if (key >= make_key(*count * 2) && key < make_key(*count * 2 + 2)) *chunk->add_records() = record;
    }
    // Only the last chunk may be empty.
    v1::Record& filler = *chunk->add_records();
    filler.set_key(make_key(*count * 2 + 1) + "-filler");
    filler.mutable_value()->set_integer(0);
    chunk->set_is_last(*count + 1 == kBaseChunkCount);
    chunk->set_max_snapshot_version(get_time());
    return repository_->create_chunk(base, 0, *count, *chunk);
  }

  void run_step() {
    commit_change();
    const auto find_no_restore = [](Timestamp) { return Result<Timestamp>(UINT64_MAX); };
    const uint64_t removal_count = state_.removal_count;
    Result<> stepped = start_follower().and_then([&] { return append_segment(); });
    if (stepped) stepped = advance_base();
    const std::set<Timestamp> appended_moments = compute_moments();
    if (stepped) stepped = writer_->maintain_repository(get_time(), find_no_restore);
    if (!stepped && stepped.error().code == ErrorCode::kInternal && writer_->needs_resume()) {
      std::ignore = writer_->free_space(get_time(), find_no_restore);
      coverage_.full_expiry_count += state_.removal_count > removal_count ? 1 : 0;
    }
    coverage_.expiry_count += state_.removal_count > removal_count ? 1 : 0;
    if (draw_number(3) == 0) state_.apply_late_writes();

    const std::set<Timestamp> earlier_moments = std::exchange(moments_, compute_moments());
    const Timestamp newest = moments_.empty() ? 0 : *moments_.rbegin();
    for (const Timestamp version : earlier_moments) {
      const bool is_retained =
          version + schedule_.retention / 1us >= newest || (marker_ && version == marker_->source_version);
      EXPECT_TRUE(!is_retained || moments_.contains(version))
          << "version " << version << " is lost; the newest is " << newest
          << "; it existed before the maintenance: " << appended_moments.contains(version);
    }
    if (!writer_ || writer_->needs_resume()) return;
    const Timestamp status_version = writer_->make_plan(get_time()).restorable_version;
    EXPECT_TRUE(has_unseen_damage_ || status_version == 0 || moments_.contains(status_version))
        << status_version;
  }

  // Returns the restored version. Whatever the store replies, a restore fails or is exact.
  Result<Timestamp> restore_moment(std::optional<Timestamp> version, bool has_faults) {
    const Result<Repository> repository = open_repository(has_faults);
    if (!repository) return tl::unexpected(repository.error());
    const Result<RestoreSource> source = open_moment_source(*repository, version, {}, directory_.get_path());
    if (!source) return tl::unexpected(source.error());
    Records actual;
    const auto add_record = [&](const v1::Record& record) {
      if (!record.key().ends_with("-filler")) actual[record.key()] = record.value().integer();
      return Result<>();
    };
    return source->read_records(add_record).map([&] {
      const Timestamp restored_version = source->description.source_version();
      EXPECT_EQ(restored_version, version.value_or(restored_version));
      Records expected;
      for (const auto& [key, record] : compute_records(restored_version))
        expected[key] = record.value().integer();
      EXPECT_EQ(actual, expected) << "at version " << restored_version;
      ++coverage_.restore_count;
      return restored_version;
    });
  }

  // Returns the moments that `list` shows.
  std::set<Timestamp> list_moments(bool has_faults) {
    std::set<Timestamp> moments;
    const Result<Repository> repository = open_repository(has_faults);
    for (const Timeline& timeline :
         repository.and_then(list_intact_timelines).value_or(std::vector<Timeline>())) {
      for (Timestamp version = timeline.base->version(); version <= timeline.last_version; version += kSecond)
        moments.insert(version);
    }
    return moments;
  }

  void check_restores() {
    // An outdated catalog, which the store may return, can still list what has just expired.
    const std::set<Timestamp> listed = list_moments(true);
    const Timestamp oldest = moments_.empty() ? 0 : *moments_.begin();
    for (const Timestamp version : listed) {
      ASSERT_TRUE(has_unseen_damage_ || version < oldest || moments_.contains(version))
          << "version " << version << " is listed, but not restorable";
    }
    if (moments_.empty()) return;
    const Timestamp version =
        *std::next(moments_.begin(), static_cast<ptrdiff_t>(draw_number(moments_.size())));
    std::ignore = restore_moment(version, true);
    // The catalog may be one write old, and a late segment may be in no catalog yet.
    const std::string previous = state_.previous_objects.at("catalog");
    wire::RepositoryCatalog previous_catalog;
    ASSERT_TRUE(previous_catalog.ParseFromString(cipher_.decrypt_object("catalog", previous).value()));
    const Timestamp saved_version =
        std::min(previous_catalog.saved_version(), open_repository(false)->get_catalog().saved_version());
    EXPECT_GE(restore_moment(std::nullopt, true).value_or(saved_version), saved_version);
  }

  // Without further faults, the backup becomes current, reports its damage, and deletes what has expired.
  void check_recovery() {
    state_.fault_percent = 0;
    state_.is_full = false;
    state_.first_hidden_segment.clear();
    state_.apply_late_writes();
    if (marker_) toggle_marker();
    for (int step = 0; step < kRecoveryStepCount; ++step) run_step();
    has_unseen_damage_ = false;
    const MaintenancePlan plan = writer_->make_plan(get_time());
    EXPECT_EQ(plan.restorable_version, get_time());
    EXPECT_FALSE(plan.is_newest_base_damaged);
    EXPECT_EQ(list_moments(false), moments_);
    ASSERT_FALSE(moments_.empty());
    EXPECT_EQ(restore_moment(std::nullopt, false), get_time());
    EXPECT_EQ(restore_moment(*moments_.begin(), false), *moments_.begin());
    // An expiry waits for the next base, and for its passes.
    EXPECT_GE(*moments_.begin() + (schedule_.retention + schedule_.base_interval + 40s) / 1us, get_time());
  }

  std::mt19937_64 random_;
  Coverage& coverage_;
  const TemporaryDirectory directory_;
  const ObjectCipher cipher_ = ObjectCipher::make_keyless();
  StoreState state_;
  BackupSchedule schedule_;
  std::vector<v1::Change> changes_;
  // The feed refuses earlier tokens.
  uint64_t oldest_token_ = 0;
  std::optional<RestoreMarker> marker_;
  // See compute_moments().
  std::set<Timestamp> moments_;
  // A stored object was damaged, and the follower may not have read it since.
  bool has_unseen_damage_ = false;
  wire::ChangeSegment last_segment_;
  uint64_t segment_end_ = 0;
  std::optional<Repository> repository_;
  std::optional<RepositoryWriter> writer_;
};

// These seeds fill the store, or lose a segment, while that segment's skip is not in the stored catalog.
TEST(StoreFaultModelTest, SkipThatIsNotStoredLosesNoMoment) {
  Coverage coverage;
  for (const uint64_t seed : {874, 977}) BackupModel(seed, coverage).run();
}

TEST(StoreFaultModelTest, RestorableMomentsRestoreExactlyAndRetainedOnesStay) {
  const char* selection = std::getenv("TWINSTORE_MODEL_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  const std::pair<std::string, std::string> bounds =
      absl::StrSplit(selection == nullptr ? "0-40" : selection, '-');
  Coverage coverage;
  for (uint64_t seed = std::stoull(bounds.first); seed < std::stoull(bounds.second) && !HasFailure();
       ++seed) {
    SCOPED_TRACE(fmt::format("seed {}", seed));
    BackupModel(seed, coverage).run();
  }
  fmt::print(
      "{} exact restores, {} steps with deletions ({} in a full store), {} skips, {} damaged objects\n",
      coverage.restore_count, coverage.expiry_count, coverage.full_expiry_count, coverage.skip_count,
      coverage.damage_count);
  EXPECT_GT(std::min({coverage.restore_count, coverage.expiry_count, coverage.full_expiry_count,
                      coverage.skip_count, coverage.damage_count}),
            0);
}

}  // namespace
}  // namespace twinstore
