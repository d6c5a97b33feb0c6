#include "disk/transfer_sizer.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

// Alternates log writes and parts on a disk with these costs, and returns the final part size.
size_t run_writes(TransferSizer& sizer, Duration operation_time, int64_t mb_per_second) {
  for (int index = 0; index < 100; ++index) {
    for (const size_t size : {size_t{8192}, sizer.get_max_bytes()})
      sizer.record_write(size, size == 8192,
                         operation_time + static_cast<int64_t>(size) * 1000ns / mb_per_second);
  }
  return sizer.get_max_bytes();
}

TEST(TransferSizerTest, ShrinksPartsOnlyWhileBandwidthIsLow) {
  TransferSizer sizer;
  EXPECT_EQ(run_writes(sizer, 100us, 500), TransferSizer::kMaxBytes);
  EXPECT_EQ(run_writes(sizer, 100us, 12), TransferSizer::kMinBytes);
  EXPECT_EQ(run_writes(sizer, 100us, 500), TransferSizer::kMaxBytes);
}

TEST(TransferSizerTest, KeepsLargePartsWhenOperationsAreSlow) {
  TransferSizer sizer;
  EXPECT_EQ(run_writes(sizer, 8ms, 180), TransferSizer::kMaxBytes);
}

}  // namespace
}  // namespace twinstore
