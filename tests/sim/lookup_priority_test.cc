// Lookups of a token that cannot write rank between transactions and batch work.
#include <gtest/gtest.h>

#include "sim/counter_load.h"

namespace twinstore::sim {
namespace {

// The CPUs serve about 55 transactions a second, or 30 of them and 4,000 lookups.
class LookupPriorityTest : public testing::Test {
 protected:
  // Returns the phase that follows the first 2 s.
  const CounterLoad::Phase& run_load(const CounterLoad::ByKind<double>& rates) {
    load.add_lookup_agency("reader", 20);
    load.run_phase({.transactions = 30, .lookups = 100}, 4s);
    load.run_phase(rates, 2s);
    const CounterLoad::Phase& phase = load.run_phase(rates, 4s);
    scenario.get_world().run_for(3s);
    EXPECT_EQ(scenario.get_world().get_violation(), std::nullopt);
    return phase;
  }

  Scenario scenario{{.nodes_per_site = 2,
                     .groups_per_site = 1,
                     .copies_per_site = 1,
                     .keyspaces = {{"north", kNorth, 4}, {"south", kSouth, 4}},
                     .scrub_interval = 24h,
                     .cpu = CpuCosts{.message = 900us, .request = 300us, .kibibyte = 800us}}};
  CounterLoad load{scenario, {.value_bytes = 2000, .shared_key_count = 300}};
};

TEST_F(LookupPriorityTest, FloodOfLookupsFailsNoTransaction) {
  const CounterLoad::Phase& phase = run_load({.transactions = 30, .lookups = 10'000});
  EXPECT_EQ(phase.transactions.count_failures(), 0);
  EXPECT_LT(phase.transactions.compute_percentile(0.9), 1200ms);
  EXPECT_GT(phase.lookups.goodput_per_second, 500);
  EXPECT_EQ(phase.lookups.timed_out_count, 0);
}

TEST_F(LookupPriorityTest, OverloadOfTransactionsFailsNoLookup) {
  const CounterLoad::Phase& phase = run_load({.transactions = 400, .lookups = 30});
  EXPECT_GT(phase.transactions.refused_count, 0);
  EXPECT_EQ(phase.lookups.count_failures(), 0);
}

}  // namespace
}  // namespace twinstore::sim
