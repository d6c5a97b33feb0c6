#include "sim/mechanisms.h"

#include "sim/seed.h"

namespace twinstore::sim {
namespace {

// Lower seeds replay as they did before disks could have a backlog of reads.
constexpr uint64_t kFirstSerialReadSeed = 4'000'000;

Mechanisms draw_mechanisms(uint64_t seed) {
  // Not the seed's main sequence, whose first draws choose the topology.
  Random random(~seed);
  Mechanisms mechanisms{.has_history = random.draw_chance(0.75),
                        .has_transactions = random.draw_chance(0.5),
                        .has_exactly_once = random.draw_chance(0.5),
                        .expires_outcomes = random.draw_chance(0.25),
                        .has_serial_reads = random.draw_chance(0.15),
                        .has_three_witnesses = random.draw_chance(0.33),
                        .changes_controllers = random.draw_chance(0.33),
                        .stages_small_values = random.draw_chance(0.4),
                        .has_partner_commits = random.draw_chance(0.75),
                        .has_machines = random.draw_chance(0.25),
                        .splits_volumes = random.draw_chance(0.5),
                        .reads_feeds = random.draw_chance(0.5),
                        .adds_keyspaces = random.draw_chance(0.3),
                        .alters_cell = random.draw_chance(0.2),
                        .forces_recoveries = random.draw_chance(0.3),
                        .loses_last_site = random.draw_chance(0.2),
                        .accepts_loss = true};
  // Without the history checker, restores cover all keys.
  mechanisms.has_transactions &= mechanisms.has_history;
  mechanisms.has_exactly_once |= !mechanisms.has_history;
  return mechanisms;
}

}  // namespace

Mechanisms choose_mechanisms(uint64_t seed) {
  if (seed >= kFirstIndependentSeed) return draw_mechanisms(seed);
  const bool has_exactly_once = seed >= kFirstExactlyOnceSeed;
  const bool has_history = !has_exactly_once || seed % 2 != 0;
  return {.has_history = has_history,
          .has_transactions = seed >= kFirstTransactionSeed && has_history,
          .has_exactly_once = has_exactly_once,
          .expires_outcomes = has_exactly_once && seed % 4 == 0,
          .has_serial_reads = seed >= kFirstSerialReadSeed && seed % 7 == 0,
          .has_three_witnesses = seed >= kFirstWitnessSeed && seed % 3 == 0,
          .changes_controllers = seed >= kFirstWitnessSeed && seed % 3 == 1,
          .stages_small_values = has_exactly_once && seed % 5 < 2,
          .has_partner_commits = seed % 4 != 3,
          .has_machines = seed >= kFirstMachineSeed && seed % 11 < 3,
          .splits_volumes = seed >= kFirstSplitSeed && seed / 4 % 2 == 0};
}

}  // namespace twinstore::sim
