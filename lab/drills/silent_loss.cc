// drill silent-loss: disks that share volumes fail in turn, and the ledger must show each loss.

#include <span>

#include "lab/drills/alert_receiver.h"
#include "lab/drills/drills.h"
#include "lab/drills/ledger_audit.h"

namespace twinstore {
namespace {

constexpr Duration kFailureDelayLimit = 1s;
// Longer than the cleanup of finished transactions, after which no disk is written.
constexpr Duration kIdleDuration = 4s;

Duration get_scrub_interval(const Drill& drill) {
  return drill.get_cluster().get_topology().settings.values.scrub_interval;
}

void set_load_fraction(Drill& drill, double fraction) {
  for (const TrafficClass traffic_class : {TrafficClass::kCounter, TrafficClass::kLookup}) {
    const double rate = drill.get_options().workload.rates[static_cast<size_t>(traffic_class)];
    drill.get_workload().set_rate(traffic_class, fraction * rate);
  }
}

// Every disk holds volumes that the workload writes, so a disk is idle only while there are no arrivals.
void run_idle_phase(Drill& drill) {
  drill.begin_phase("idle");
  set_load_fraction(drill, 0);
  drill.run_for(kIdleDuration);
}

// The disk with the most in-sync copies of `volumes`.
std::string choose_sharing_disk(const v1::GetStatusResponse& status, const std::set<VolumeId>& volumes,
                                std::string_view excluded_disk = {}) {
  std::map<std::string, int> counts;
  for (const v1::VolumeStatus& volume : status.volumes()) {
    if (!volumes.contains(volume.id())) continue;
    for (const std::string& disk : list_in_sync_disks(volume)) counts[disk] += disk == excluded_disk ? 0 : 1;
  }
  if (counts.empty()) throw DrillError("no disk shares a volume with the failed disks");
  return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })->first;
}

// The volumes that have the fewest copies.
std::set<VolumeId> list_riskiest_volumes(const LedgerAudit::Sample& sample) {
  std::map<uint32_t, std::set<VolumeId>> volumes;
  for (const auto& [volume, copy_count] : sample.copy_counts) volumes[copy_count].insert(volume);
  return volumes.begin()->second;
}

// The time from sample `first_index` until each volume with `copy_count` copies has more, in rising order.
std::vector<double> measure_repair_seconds(const LedgerAudit& audit, size_t first_index,
                                           uint32_t copy_count) {
  const auto samples = std::span(audit.get_samples()).subspan(first_index);
  std::vector<double> seconds;
  for (const auto& [volume, count] : samples.front().copy_counts) {
    if (count != copy_count) continue;
    const auto repaired = std::ranges::find_if(samples, [&](const LedgerAudit::Sample& sample) {
      return sample.copy_counts.at(volume) > copy_count;
    });
    seconds.push_back(convert_to_seconds(repaired->reply_time - samples.front().reply_time));
  }
  std::ranges::sort(seconds);
  return seconds;
}

// Call at full redundancy. `first_index` is the sample that showed the last failure.
void report_repair_order(Drill& drill, const LedgerAudit& audit, size_t first_index) {
  const std::vector<double> last_copy = measure_repair_seconds(audit, first_index, 1);
  if (last_copy.empty()) throw DrillError("no volume was on its last copy after the third failure");
  drill.report_figure("time_on_last_copy_s", last_copy.back());
  // With one copy per site every degraded volume is on its last copy, so there is no order to check.
  if (drill.get_options().lab.copies_per_site == 1) return;
  std::vector<double> others = measure_repair_seconds(audit, first_index, 2);
  std::ranges::copy(measure_repair_seconds(audit, first_index, 3), std::back_inserter(others));
  if (others.empty()) throw DrillError("every degraded volume was on its last copy");
  std::ranges::sort(others);
  // Repairs run in parallel on different disks, so some of the others finish early without delaying any.
  const double median = others[others.size() / 2];
  drill.report_promise(
      "volumes on their last copy are repaired first", last_copy.back() <= median,
      fmt::format("all {} gained a copy in {:.2f} s; the other {} in a median of {:.2f} s, at most {:.2f} s",
                  last_copy.size(), last_copy.back(), others.size(), median, others.back()));
}

void run_three_disk_scenario(Drill& drill) {
  const AlertReceiver alerts(drill);
  LedgerAudit audit(drill);
  // With two copies per site the failures overlap. With one, that would destroy both copies of a volume.
  const auto prepare_next_failure = [&] {
    const std::set<VolumeId> volumes = list_riskiest_volumes(audit.get_samples().back());
    if (drill.get_options().lab.copies_per_site == 1)
      audit.sample_until("full redundancy", has_full_redundancy);
    return volumes;
  };

  run_idle_phase(drill);
  const std::string idle_disk = audit.get_status().volumes(0).owner_disk();
  drill.report_figure(
      "idle_failure_detection_s",
      convert_to_seconds(audit.damage_disk("fail", idle_disk, kFailureDelayLimit, "a failed idle disk")));
  drill.begin_phase("failures");
  set_load_fraction(drill, 1);

  const std::set<VolumeId> first_volumes = prepare_next_failure();
  const std::string corrupt_disk = choose_sharing_disk(audit.get_status(), first_volumes);
  drill.report_figure("corruption_detection_s",
                      convert_to_seconds(audit.damage_disk("corrupt", corrupt_disk, get_scrub_interval(drill),
                                                           "corruption")));

  const std::set<VolumeId> second_volumes = prepare_next_failure();
  const std::string busy_disk = choose_sharing_disk(audit.get_status(), second_volumes, corrupt_disk);
  drill.report_figure(
      "failure_detection_s",
      convert_to_seconds(audit.damage_disk("fail", busy_disk, kFailureDelayLimit, "a failed busy disk")));

  const size_t first_index = audit.get_samples().size() - 1;
  drill.begin_phase("rebuild");
  audit.sample_until("full redundancy", has_full_redundancy);
  drill.report_figure("time_to_full_redundancy_s",
                      convert_to_seconds(audit.get_samples().back().reply_time -
                                         audit.get_samples()[first_index].reply_time));
  audit.report_promises();
  // On a busy machine a small volume can be repaired between two samples.
  if (drill.get_options().is_correctness_only) return;
  const size_t alert_count = alerts.count_alerts("VOLUMES_ON_LAST_COPY");
  drill.report_promise("a volume on its last copy fires an alert", alert_count > 0,
                       fmt::format("{} webhook posts name VOLUMES_ON_LAST_COPY", alert_count));
  report_repair_order(drill, audit, first_index);
}

// No client and no rebuild reads the disk, so only scrubbing can find the damage.
void run_unread_corruption_scenario(Drill& drill) {
  LedgerAudit audit(drill);
  run_idle_phase(drill);
  const std::string disk = audit.get_status().volumes(0).owner_disk();
  drill.report_figure(
      "corruption_detection_s",
      convert_to_seconds(audit.damage_disk("corrupt", disk, get_scrub_interval(drill), "unread corruption")));
  drill.begin_phase("rebuild");
  set_load_fraction(drill, 1);
  audit.sample_until("full redundancy", has_full_redundancy);
  audit.report_promises();
}

}  // namespace

DrillDefinition define_silent_loss_drill() {
  DrillDefinition drill{.name = "silent-loss",
                        .description = "Disks fail or corrupt their data, and status must show each loss",
                        .scenarios = {{"three-disks", run_three_disk_scenario},
                                      {"unread-corruption", run_unread_corruption_scenario}}};
  drill.defaults.lab.disk_mode = "modelled";
  drill.defaults.lab.scrub_interval_s = 30;
  return drill;
}

}  // namespace twinstore
