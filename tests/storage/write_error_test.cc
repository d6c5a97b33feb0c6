// A failed write may still have reached its file. The next open must find a consistent state either way.

#include "tests/storage/database_fixture.h"

namespace twinstore {
namespace {

class WriteErrorTest : public DatabaseFixture {
 protected:
  // Batch N writes the key N, and has the applied index N.
  void write_next_batch() {
    ++last_index_;
    write_mutation(StoreBatch{.space = kSpace,
                              .cells = make_cell_list({{make_key(last_index_), "value"}}),
                              .header = "header",
                              .applied_index = static_cast<LogIndex>(last_index_)});
  }

  // Expects no damage, and exactly the cells of the batches through the applied index.
  void reopen_and_check_cells() {
    disk_.set_faults({});
    ASSERT_NO_FATAL_FAILURE(reopen_database());
    last_index_ = static_cast<int>(database_.get_headers().at(kSpace.volume)->applied_index);
    ASSERT_EQ(scan_cells().value().size(), last_index_);
  }

  void SetUp() override {
    reopen_database();
    write_next_batch();
    flush_cells();
  }

  int last_index_ = 0;
};

TEST_F(WriteErrorTest, FailedFlushIsNotDamage) {
  for (int round = 0; round < 200; ++round) {
    disk_.set_faults({.error_probability = 0.04});
    do {
      write_next_batch();
    } while (database_.flush(kSpace.volume));
    ASSERT_NO_FATAL_FAILURE(reopen_and_check_cells());
    ASSERT_TRUE(compact_all_tables());
  }
}

TEST_F(WriteErrorTest, FailedCompactionIsNotDamage) {
  for (int round = 0; round < 100; ++round) {
    write_next_batch();
    flush_cells();
    disk_.set_faults({.error_probability = 0.04});
    while (compact_all_tables()) {
    }
    ASSERT_NO_FATAL_FAILURE(reopen_and_check_cells());
  }
}

// Another thread's flush may already be waiting when the first one fails the disk.
TEST_F(WriteErrorTest, FlushAfterAFailedFlushLosesNoCell) {
  for (int round = 0; round < 300; ++round) {
    disk_.set_faults({.error_probability = 0.04});
    for (int error_count = 0; error_count < 2; error_count += database_.flush(kSpace.volume) ? 0 : 1)
      write_next_batch();
    ASSERT_NO_FATAL_FAILURE(reopen_and_check_cells());
    ASSERT_TRUE(compact_all_tables());
  }
}

}  // namespace
}  // namespace twinstore
