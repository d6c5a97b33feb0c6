#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "storage/value_damage.h"

namespace twinstore {
namespace {

// An export reads a chunk's values, waits for their verdicts, and reads them again.
TEST(DamagedValueSetTest, EachChunkGetsItsVerdictsAlthoughMoreValuesAreLostThanTheSetHolds) {
  const absl::Cleanup restore_level = [level = spdlog::get_level()] { spdlog::set_level(level); };
  spdlog::set_level(spdlog::level::off);
  constexpr int kChunkValueCount = 1000;
  DamagedValueSet damage;
  for (int first = 0; first < 70'000; first += kChunkValueCount) {
    for (int index = first; index < first + kChunkValueCount; ++index)
      ASSERT_TRUE(damage.try_add_finding({.volume = 1, .key = std::to_string(index)}, true, std::nullopt));
    for (int index = first; index < first + kChunkValueCount; ++index)
      damage.mark_value_lost({1, std::to_string(index), 0});
    for (int index = first; index < first + kChunkValueCount; ++index)
      ASSERT_TRUE(damage.is_value_lost(1, std::to_string(index))) << index;
  }
  EXPECT_FALSE(damage.has_pending_repairs());
  EXPECT_FALSE(damage.contains({1, "0", 0}));
}

}  // namespace
}  // namespace twinstore
