#include "backup/outcome_parts.h"

#include <gmock/gmock.h>

#include "backup/restore_part.h"
#include "common/keys.h"
#include "tests/backup/faulty_store.h"

namespace twinstore {
namespace {

// The base has `kChunkCount` chunks with the outcomes of north, whose ids are the even numbers.
class OutcomePartsTest : public testing::Test {
 protected:
  static constexpr int kChunkCount = 200;
  static constexpr int kChunkOutcomeCount = 3;

  static std::string make_key(int id) { return fmt::format("{}{:05}", get_outcome_prefix("north"), id); }

  void SetUp() override {
    ASSERT_TRUE(repository_.write_catalog({}));
    base_.set_version(9);
    RepositoryBase::Partition& partition = *base_.add_partitions();
    partition.set_keyspace("north");
    partition.set_has_outcomes(true);
    partition.set_chunk_count(kChunkCount);
    for (int index = 0; index < kChunkCount; ++index) {
      wire::BaseChunk chunk;
      if (index > 0) chunk.set_previous_key(make_key(2 * (index * kChunkOutcomeCount - 1)));
      chunk.set_is_last(index + 1 == kChunkCount);
      for (int offset = 0; offset < kChunkOutcomeCount; ++offset) {
        v1::Record& record = *chunk.add_records();
        record.set_key(make_key(2 * (index * kChunkOutcomeCount + offset)));
        record.set_version(1 + offset);
        record.mutable_value();
        keys_.push_back(unqualify_outcome_key(record.key()));
      }
      ASSERT_TRUE(repository_.create_chunk(base_, 0, index, chunk));
    }
    repository_.set_read_observer([this] { ++read_count_; });
  }

  std::vector<std::string> read_keys(std::span<const wire::RestoreTask> tasks) {
    std::vector<std::string> keys;
    for (const wire::RestoreTask& task : tasks) {
      const wire::OutcomeRange& range = task.outcomes().range();
      EXPECT_TRUE(read_task_records(
          repository_, task, [](const std::string&) { return wire::ChangePage(); },
          {range.start_key(), range.end_key()},
          [&](const v1::Record& cell) {
            keys.push_back(cell.key());
            return Result<>();
          }));
    }
    return keys;
  }

  StoreState state_;
  Repository repository_ =
      Repository::open("memory", std::make_unique<FaultyStore>(state_, true), ObjectCipher::make_keyless())
          .value();
  RepositoryBase base_;
  std::vector<std::string> keys_;
  std::atomic<int> read_count_ = 0;
};

TEST_F(OutcomePartsTest, TasksHaveEachOutcomeOnceAndReadOneFurtherChunk) {
  const RestoreSource::OutcomeTaskLister list_tasks = make_outcome_task_lister(repository_, base_);
  const auto tasks = list_tasks("north");
  ASSERT_EQ(tasks.size(), 50);
  EXPECT_EQ(read_count_.exchange(0), 49);
  EXPECT_EQ(read_keys(list_tasks("north")), keys_);
  EXPECT_EQ(read_count_, kChunkCount + 49);
  EXPECT_THAT(read_keys(list_tasks("south")), testing::IsEmpty());
}

TEST_F(OutcomePartsTest, ChangesAddBoundsAndExpiredOutcomesAreOmitted) {
  std::set<std::string> changed_keys{get_outcome_prefix("south") + "id"};
  for (int id = 1; id < 3000; id += 6) changed_keys.insert(make_key(id));
  const RestoreSource::OutcomeTaskLister list_tasks =
      make_outcome_task_lister(repository_, base_, changed_keys, 3);
  EXPECT_THAT(list_tasks("north").size(), testing::AllOf(testing::Gt(50), testing::Le(64)));
  EXPECT_EQ(list_tasks("south").size(), 2);
  std::vector<std::string> expected;
  for (size_t index = 2; index < keys_.size(); index += kChunkOutcomeCount) expected.push_back(keys_[index]);
  EXPECT_EQ(read_keys(list_tasks("north")), expected);
}

}  // namespace
}  // namespace twinstore
