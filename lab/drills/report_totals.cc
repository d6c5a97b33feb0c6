#include "lab/drills/account_ledger.h"
#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

constexpr Duration kMaxStaleness = 5min;

// Runs `inject_faults` under transfers and reports.
Drill::Scenario make_scenario(void (*inject_faults)(Drill&, AccountLedger&)) {
  return [inject_faults](Drill& drill) {
    AccountLedger ledger(
        get_value_or_throw(read_client_config(drill.get_cluster().get_layout().get_client_config_path())));
    drill.run_for(drill.get_options().phase_duration / 2);
    inject_faults(drill, ledger);
    const AccountLedger::Results results = ledger.stop();
    drill.report_promise(
        "every report balances, and is as fresh as it says",
        results.report_count > 0 && results.transfer_count > 0 && results.wrong_count == 0,
        fmt::format("{} of {} reports wrong, under {} transfers{}", results.wrong_count, results.report_count,
                    results.transfer_count, results.wrong_count > 0 ? ": " + results.first_problem : ""));
    drill.report_promise(fmt::format("no report starts more than {} minutes behind", kMaxStaleness / 1min),
                         results.max_staleness_ms * 1ms <= kMaxStaleness,
                         fmt::format("at most {} ms", results.max_staleness_ms));
    drill.report_speed_promise("a report that does not complete is refused explicitly",
                               results.failed_count == 0,
                               fmt::format("{} refused, {} failed otherwise {}", results.refused_count,
                                           results.failed_count, results.first_problem));
  };
}

// Loses North in the middle of a report, and then rebuilds it.
void interrupt_report(Drill& drill, AccountLedger& ledger, std::string_view action,
                      std::string_view undo_action) {
  drill.wait_for_failover_readiness();
  bool is_interrupted = false;
  Result<> result;
  // A report may be refused before its second page.
  for (const Time start = drill.get_workload().now(); !is_interrupted;) {
    if (drill.get_workload().now() - start > drill.get_options().wait_timeout)
      throw DrillError("no report reached its second page within --wait-timeout");
    result = ledger.run_report([&] {
      is_interrupted = true;
      fail_north(drill, action);
    });
  }
  drill.report_promise(fmt::format("a report that is open across \"{}\" of North completes", action),
                       result.has_value(), result ? "it balances" : result.error().message);
  rebuild_north(drill, undo_action);
}

void run_failovers(Drill& drill, AccountLedger& ledger) {
  interrupt_report(drill, ledger, "power-loss", "start");
  interrupt_report(drill, ledger, "cut", "heal");
  interrupt_report(drill, ledger, "fail", "heal");
  drill.begin_phase("hung-disk");
  drill.inject("hang", "disk:south-01-d01");
  drill.run_for(drill.get_options().phase_duration / 2);
  drill.inject("heal", "disk:south-01-d01");
  drill.wait_for_full_redundancy();
}

// North keeps running and gets report requests while its copies fall behind, and while they catch up.
void run_lagging_copies(Drill& drill, AccountLedger&) {
  fail_north(drill, "cut");
  drill.begin_phase("lagging");
  drill.run_for(drill.get_options().duration);
  drill.report_figure("lag_s", convert_to_seconds(drill.get_options().duration));
  rebuild_north(drill, "heal");
  run_restored(drill);
}

}  // namespace

DrillDefinition define_report_totals_drill() {
  DrillDefinition drill{
      .name = "report-totals",
      .description = "Check that every report balances under transfers, failovers and lagging copies",
      .scenarios = {{"failover", make_scenario(run_failovers)},
                    {"lagging-copy", make_scenario(run_lagging_copies)}}};
  drill.defaults.duration = kMaxStaleness + 20s;
  drill.defaults.workload.rates = {200, 200, 0, 2};
  drill.defaults.workload.preload_bytes = 30'000'000;
  return drill;
}

}  // namespace twinstore
