#include "disk/fault_plan.h"

#include <gmock/gmock.h>

#include "tests/support/temporary_directory.h"

namespace twinstore {
namespace {

TEST(FaultPlanTest, FileKeepsEveryFieldAndMissingFileIsEmpty) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / kFaultPlanFileName;
  EXPECT_EQ(read_fault_plan(path).value(), FaultPlan());
  const FaultPlan plan{{{7, {true, true, 0.5, 0.25, 20, 100, 1000, 10, uint64_t{1} << 40}}, {8, {}}}};
  ASSERT_TRUE(write_fault_plan(path, plan));
  EXPECT_EQ(read_fault_plan(path).value(), plan);
}

TEST(FaultPlanTest, ErrorNamesInvalidField) {
  for (const auto& [disks, expected] : std::map<std::string, std::string>{
           {"{", "not JSON"},
           {"[]", "\"disks\": an object"},
           {R"({"d1": {}})", "'d1' must be a disk id"},
           {R"({"1": {"is_slow": true}})", "unknown field 'is_slow'"},
           {R"({"1": {"is_hung": 1}})", "is_hung has invalid value 1"},
           {R"({"1": {"capacity_bytes": -1}})", "capacity_bytes has invalid value -1"},
           {R"({"1": {"error_probability": 2}})", "error_probability is 2"},
           {R"({"1": {"slowdown": 0.5}})", "slowdown is 0.5"}}) {
    const auto plan = parse_fault_plan(R"({"version": 1, "disks": )" + disks + "}");
    ASSERT_FALSE(plan) << disks;
    EXPECT_THAT(plan.error().message, testing::HasSubstr(expected));
  }
  EXPECT_FALSE(parse_fault_plan(R"({"version": 2, "disks": {}})"));
}

}  // namespace
}  // namespace twinstore
