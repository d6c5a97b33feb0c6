// A repair finishes while another thread reads the damaged extent.

#include "storage/cell_export.h"
#include "storage/cell_verification.h"
#include "tests/storage/database_fixture.h"
#include "tests/storage/read_hook.h"

namespace twinstore {
namespace {

constexpr size_t kValueBytes = 50'000;

class RepairRaceTest : public DatabaseFixture {
 protected:
  void TearDown() override { read_hook = nullptr; }

  // Runs `operation` on a damaged value once for each of its device reads, and repairs the value after that
  // read.
  void repair_after_each_read(const std::function<void()>& operation) {
    DamagedValueSet& damage = database_.get_values().get_damage();
    for (int read_index = 0;; ++read_index) {
      write_cells(0, 1, kValueBytes);
      const ValueExtent extent = database_.read_value_index(kSpace).value().extents.at(0);
      flip_bit(database_.get_values().get_directory().get_file_path(kSpace, extent.file),
               extent.offset + (kValueBytes / 2));
      ASSERT_EQ(confirm_value_damage(database_, kSpace, {extent}).value().size(), 1);
      int read_count = 0;
      read_hook = [&] {
        if (read_count++ != read_index) return;
        ASSERT_TRUE(database_.repair_value(kSpace.volume, key_, expected_.at(key_)));
        is_repaired_ = true;
      };
      is_repaired_ = false;
      operation();
      read_hook = nullptr;
      if (!is_repaired_) {
        EXPECT_GE(read_index, 2);
        return;
      }
      ASSERT_TRUE(damage.is_empty()) << "repaired after read " << read_index;
    }
  }

  const std::string key_ = make_key(0);
  bool is_repaired_ = false;
};

TEST_F(RepairRaceTest, VerifierReportsNoRepairedValue) {
  repair_after_each_read([&] {
    const ValueFileNumber file = database_.read_value_index(kSpace).value().extents.at(0).file;
    const size_t finding_count = verify_value_file(database_, kSpace, file).value().size();
    EXPECT_EQ(finding_count, is_repaired_ ? 0 : 1);
  });
}

TEST_F(RepairRaceTest, ReadReturnsTheRepairedValue) {
  repair_after_each_read([&] {
    const bool is_intact = database_.read(kSpace, key_).value() == expected_.at(key_);
    EXPECT_EQ(is_intact, is_repaired_);
  });
}

TEST_F(RepairRaceTest, ExportHasTheRepairedValue) {
  repair_after_each_read([&] {
    const auto chunk = export_cells(database_, {.space = kSpace, .max_bytes = 1 << 20}, nullptr).value();
    EXPECT_EQ(chunk.bytes.size() > kValueBytes, is_repaired_);
  });
}

}  // namespace
}  // namespace twinstore
