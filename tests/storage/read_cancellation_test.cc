// Reads whose requests end while they wait for a disk.
#include "tests/storage/store_fixture.h"
#include "transaction/record_view.h"

namespace twinstore {
namespace {

class ReadCancellationTest : public StoreFixture {
 protected:
  // The restart empties the caches.
  void SetUp() override {
    restart_process();
    write_cells(1, {{"key", generate_bytes(1, 1 << 20)}});
    restart_process();
  }
};

TEST_F(ReadCancellationTest, CancelledPointReadsDoNotDelayLaterOnes) {
  CellBuffer cells(loop_, get_store(), {1, 0});
  Lifetime request;
  int executed_count = 0;
  const auto count_read = [&](const auto&) { ++executed_count; };
  set_faults({.is_hung = true});
  for (int index = 0; index < 500; ++index) {
    cells.read("key", WorkClass::kCounter, count_read, request.make_token());
    cells.read_head("key", WorkClass::kCounter, count_read, request.make_token());
  }
  CellValue value;
  cells.read("key", WorkClass::kCounter, [&](CellValue result) { value = std::move(result); });
  request.reset();
  set_faults({});
  wait_until([&] { return value.has_value(); });
  EXPECT_LE(executed_count, 16);
}

TEST_F(ReadCancellationTest, CancelledPointReadsDoNotAccumulateBehindHungDisk) {
  CellBuffer cells(loop_, get_store(), {1, 0});
  const auto callback_state = std::make_shared<int>();
  set_faults({.is_hung = true});
  for (int index = 0; index < 1000; ++index) {
    const Lifetime request;
    cells.read("key", WorkClass::kBatch, [callback_state](const CellValue&) {}, request.make_token());
  }
  EXPECT_LT(callback_state.use_count(), 20);
  set_faults({});
}

TEST_F(ReadCancellationTest, QueuedScanOfDestroyedSnapshotReadsNothing) {
  const CellBuffer cells(loop_, get_store(), {1, 0});
  auto snapshot = std::make_unique<RecordSnapshot>(cells, "a", "z");
  write_cells(2, {{"key", generate_bytes(2, 1 << 20)}});
  // A read of volume 1's value would now make its repair due.
  flip_bit(find_files(get_disk_path("cells"), ".values").at(0), 1 << 19);
  set_faults({.is_hung = true});
  int pending_count = 0;
  const auto start_other_scans = [&] {
    for (int index = 0; index < 32; ++index, ++pending_count)
      get_store().scan({.space = {2, 0}}, WorkClass::kBatch, [&](const CellPage&) { --pending_count; });
  };
  wire::ScanRead read;
  read.set_start_key("a");
  read.set_end_key("z");
  read.set_max_count(1);
  read.set_max_bytes(2 << 20);
  read.set_priority(static_cast<uint32_t>(WorkClass::kBatch));
  start_other_scans();
  snapshot->read(1, read, [](const wire::ScanReadReply&) { ADD_FAILURE(); });
  start_other_scans();
  snapshot.reset();
  set_faults({});
  wait_until([&] { return pending_count == 0 || get_store().get_health().error; });
  EXPECT_EQ(get_store().get_health().error, std::nullopt);
  EXPECT_TRUE(get_store().take_due_repairs(1).empty());
}

}  // namespace
}  // namespace twinstore
