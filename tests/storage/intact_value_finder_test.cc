// A copy supplies a value that only its log has.

#include "transaction/intact_value_finder.h"

#include "replication/entry_body.h"
#include "storage/log_format.h"
#include "tests/storage/store_fixture.h"
#include "transaction/command_codec.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"
#include "transaction/staging/staged_value.h"
#include "transaction/volume_state.h"

namespace twinstore {
namespace {

constexpr VolumeId kVolume = 1;

// The entry at each index puts a large value under its own key, with the index as its version.
class IntactValueFinderTest : public StoreFixture {
 protected:
  void SetUp() override {
    options_.log_retention_bytes = 64 << 20;
    restart_process();
    replica_ =
        std::make_unique<Replica>(loop_, LocalDisk{1, 1, get_store()}, StoredVolume{.id = kVolume}, state_);
    replica_->adopt_lineage(extend_lineage({}, 0, 1));
    finder_ = std::make_unique<IntactValueFinder>(loop_, *replica_);
  }

  static v1::Value create_value(LogIndex index) {
    v1::Value value;
    value.set_data(generate_bytes(index, 20'000));
    return value;
  }

  void append_entry(LogIndex index, std::string command) {
    const auto payload = std::make_shared<const std::string>(encode_entry_body(std::move(command), 0));
    replica_->append({{1, index, payload}}, [] {});
    wait_for_task([&](Task done) { replica_->append({}, std::move(done)); });
  }

  void append_puts(LogIndex first, LogIndex last) {
    for (LogIndex index = first; index <= last; ++index) {
      v1::Mutation mutation;
      mutation.set_key(std::to_string(index));
      *mutation.mutable_put() = create_value(index);
      wire::Commit commit;
      commit.set_timestamp(index);
      append_operation(*commit.mutable_mutations(), mutation);
      std::string command;
      append_command(command, CommandKind::kCommit, commit);
      append_entry(index, std::move(command));
    }
  }

  bool is_cell_supplied(const std::string& key, const std::string& cell) {
    const auto found = wait_for_value<CellValue>(
        [&](auto done) { finder_->find_value({kVolume, key, compute_checksum(cell)}, done); });
    EXPECT_TRUE(!found || found == cell);
    return found.has_value();
  }

  bool is_put_supplied(LogIndex index) {
    return is_cell_supplied(std::to_string(index), encode_record(index, create_value(index)));
  }

  VolumeState state_;
  std::unique_ptr<Replica> replica_;
  std::unique_ptr<IntactValueFinder> finder_;
};

TEST_F(IntactValueFinderTest, FindsValuesBehindAGapAndInEntriesThatArriveLater) {
  append_puts(10, 50);
  EXPECT_TRUE(is_put_supplied(50));
  EXPECT_TRUE(is_put_supplied(10));
  for (const LogIndex index : {5, 51}) {
    EXPECT_FALSE(is_put_supplied(index));
    append_puts(index, index);
    EXPECT_TRUE(is_put_supplied(index));
  }
}

TEST_F(IntactValueFinderTest, FindsAStagedValue) {
  const std::string value = 'd' + generate_bytes(1, 50'000);
  const ValueId id{1, static_cast<uint32_t>(value.size()), compute_checksum(value)};
  append_entry(10, make_staging_entry(id, value));
  EXPECT_TRUE(is_cell_supplied(make_staged_key(id), make_cell(0, value).value_or("")));
}

TEST_F(IntactValueFinderTest, FindsAnAppliedValueBeforeAndAfterItsCheckpoint) {
  append_puts(1, 1);
  replica_->advance_commit(1);
  ASSERT_EQ(replica_->get_applied().index, 1);
  EXPECT_TRUE(is_put_supplied(1));
  wait_for_task([&](Task done) { replica_->write_checkpoint(std::move(done)); });
  EXPECT_TRUE(is_put_supplied(1));
}

TEST_F(IntactValueFinderTest, AnswersConcurrentSearches) {
  append_puts(10, 30);
  std::map<LogIndex, bool> results;
  for (LogIndex index = 5; index < 35; ++index) {
    const uint64_t checksum = compute_checksum(encode_record(index, create_value(index)));
    finder_->find_value({kVolume, std::to_string(index), checksum},
                        [&, index](const CellValue& cell) { results[index] = cell.has_value(); });
  }
  wait_until([&] { return results.size() == 30; });
  for (const auto& [index, is_found] : results) EXPECT_EQ(is_found, index >= 10 && index <= 30) << index;
}

}  // namespace
}  // namespace twinstore
