#include "lab/drills/ledger_audit.h"

namespace twinstore {
namespace {

constexpr Duration kSampleInterval = 20ms;

}  // namespace

std::vector<std::string> list_in_sync_disks(const v1::VolumeStatus& volume) {
  std::vector<std::string> disks;
  for (const v1::ReplicaStatus& replica : volume.replicas()) {
    if (replica.state() == v1::REPLICA_STATE_IN_SYNC) disks.push_back(replica.disk());
  }
  return disks;
}

Duration LedgerAudit::damage_disk(std::string_view action, const std::string& disk, Duration limit,
                                  std::string_view description) {
  const DrillOptions& options = drill_.get_options();
  const Time start = drill_.get_workload().now();
  Fault& fault =
      faults_[disk] = {.deadline = start + (options.is_correctness_only ? options.wait_timeout : limit),
                       .is_permanent = action == "fail"};
  for (const v1::VolumeStatus& volume : status_.volumes()) {
    if (std::ranges::count(list_in_sync_disks(volume), disk) > 0)
      fault.counting_volumes[volume.id()] = volume.epoch();
  }
  const size_t volume_count = fault.counting_volumes.size();
  drill_.inject(action, "disk:" + disk, {.seed = options.workload.seed});
  sample_until("the status to show " + disk, [&](const auto&) { return fault.counting_volumes.empty(); });
  const Duration delay = samples_.back().reply_time - start;
  if (volume_count == 0) throw DrillError(fmt::format("disk {} holds no in-sync copy", disk));
  drill_.report_speed_promise(
      fmt::format("{} shows on every affected volume within {} s", description, limit / 1s), delay <= limit,
      fmt::format("{:.2f} s for the {} volumes of {}", convert_to_seconds(delay), volume_count, disk));
  return delay;
}

void LedgerAudit::sample_until(std::string_view condition, const LabCluster::StatusPredicate& is_done) {
  const Duration timeout = drill_.get_options().wait_timeout;
  const Time deadline = drill_.get_workload().now() + timeout;
  for (take_sample(); !is_done(status_); take_sample()) {
    if (drill_.get_workload().now() > deadline)
      throw DrillError(fmt::format("timed out after {} s waiting for {}", timeout / 1s, condition));
    drill_.run_for(kSampleInterval);
  }
}

void LedgerAudit::take_sample() {
  Sample sample{.request_time = drill_.get_workload().now()};
  status_ = get_value_or_throw(drill_.get_cluster().get_status());
  sample.reply_time = drill_.get_workload().now();
  for (const v1::VolumeStatus& volume : status_.volumes()) {
    sample.copy_counts[volume.id()] = volume.healthy_copies();
    check_volume(volume, sample.request_time);
  }
  samples_.push_back(std::move(sample));
}

void LedgerAudit::check_volume(const v1::VolumeStatus& volume, Time request_time) {
  const std::vector<std::string> disks = list_in_sync_disks(volume);
  size_t intact_count = disks.size();
  const bool is_correctness_only = drill_.get_options().is_correctness_only;
  for (auto& [disk, fault] : faults_) {
    // On a busy machine a corrupt copy can be evicted and rebuilt between two samples.
    const auto counting = fault.counting_volumes.find(volume.id());
    if (is_correctness_only && !fault.is_permanent && counting != fault.counting_volumes.end() &&
        volume.epoch() >= counting->second + 2)
      fault.counting_volumes.erase(counting);
    if (std::ranges::count(disks, disk) == 0) {
      fault.counting_volumes.erase(volume.id());
    } else if (request_time > fault.deadline &&
               (fault.is_permanent || fault.counting_volumes.contains(volume.id()))) {
      --intact_count;
    }
  }
  if (volume.healthy_copies() > intact_count) {
    overstatements_.push_back(fmt::format("volume {} reported {} copies and had {}", volume.id(),
                                          volume.healthy_copies(), intact_count));
  }
  // On a busy machine the reports of intact copies can be late.
  if (intact_count != 1 || (is_correctness_only && volume.health() == v1::HEALTH_UNKNOWN)) return;
  ++last_copy_count_;
  const bool is_critical = volume.health() == v1::HEALTH_CRITICAL && status_.health() == v1::HEALTH_CRITICAL;
  critical_last_copy_count_ += is_critical ? 1 : 0;
}

void LedgerAudit::report_promises() {
  drill_.report_promise(
      "status never overstates a copy count beyond those delays", overstatements_.empty(),
      fmt::format("{} overstatements in {} samples{}", overstatements_.size(), samples_.size(),
                  overstatements_.empty() ? "" : "; first: " + overstatements_.front()));
  if (last_copy_count_ == 0) return;
  drill_.report_promise("a volume on its last copy is critical, and so is the cluster",
                        critical_last_copy_count_ == last_copy_count_,
                        fmt::format("{} of {} observations", critical_last_copy_count_, last_copy_count_));
}

}  // namespace twinstore
