#include "sim/loss_operator.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/failure_domains.h"
#include "common/check.h"

namespace twinstore::sim {
namespace {

constexpr Duration kCheckInterval = 2s;

bool has_single_survivor(const ClusterMap& map, const wire::VolumeConfig& config) {
  std::vector<DiskId> reopened_disks;
  for (const wire::Member& member : config.members()) {
    const wire::DiskInfo& disk = map.get_disk(member.disk());
    if (disk.incarnation() == member.incarnation()) return false;
    if (holds_data(disk, config)) reopened_disks.push_back(disk.id());
  }
  return count_failure_domains(map, reopened_disks) == 1;
}

// Those whose data was destroyed.
std::vector<DiskId> list_disks_awaited_by_forced_recovery(const ClusterMap& map) {
  std::vector<DiskId> disks;
  if (!is_forced_recovery_waiting(map)) return disks;
  for (const auto& [disk, revision] : list_awaited_revisions(map)) disks.push_back(disk);
  return disks;
}

template <typename Request>
void confirm_change(Client& client, const char* method, Request request, Completion<v1::ChangeResponse> done,
                    int max_review_count) {
  request.set_is_dry_run(true);
  client.call_admin<v1::ChangeResponse>(
      method, request, {}, [=, &client](const Result<v1::ChangeResponse>& evidence) mutable {
        if (!evidence) return done(evidence);
        request.set_is_dry_run(false);
        request.set_confirmation_code(evidence->confirmation_code());
        client.call_admin<v1::ChangeResponse>(
            method, request, {}, [=, &client](Result<v1::ChangeResponse> response) mutable {
              if (response || max_review_count == 1 || !response.error().message.ends_with("review it again"))
                return done(std::move(response));
              request.clear_confirmation_code();
              confirm_change(client, method, request, done, max_review_count - 1);
            });
      });
}

}  // namespace

bool is_forced_recovery_waiting(const ClusterMap& map) {
  return std::ranges::any_of(map.get_all_volumes(),
                             [](const auto& entry) { return entry.second.forced_recovery_revision() != 0; });
}

bool has_forced_recovery_lost_data(const ClusterMap& map) {
  return count_failure_domains(map, list_disks_awaited_by_forced_recovery(map)) > 1;
}

void declare_lost(Client& client, const std::vector<std::string>& names, Completion<v1::ChangeResponse> done,
                  int max_review_count) {
  v1::DeclareLostRequest request;
  request.mutable_names()->Add(names.begin(), names.end());
  confirm_change(client, "DeclareLost", request, std::move(done), max_review_count);
}

void accept_loss(Client& client, VolumeId volume, const std::string& disk_name,
                 Completion<v1::ChangeResponse> done) {
  v1::AcceptLossRequest request;
  request.add_volumes(volume);
  request.set_disk(disk_name);
  confirm_change(client, "AcceptLoss", request, std::move(done), 1);
}

LossOperator::LossOperator(Cluster& cluster) : cluster_(cluster), client_(cluster.add_client(kNorth)) {
  cluster_.get_world().repeat(kCheckInterval, lifetime_.bind([this] { declare_destroyed_data(); }));
}

void LossOperator::declare_destroyed_data() {
  const ClusterMap& map = cluster_.get_map();
  // Declaring a disk that is out of service would fence its present data too.
  if (is_calling_ || !std::ranges::all_of(map.get_disks(), [&](const auto& entry) {
        return entry.second.state() == wire::DISK_STATE_UP &&
               cluster_.get_checker().is_current(entry.first, entry.second.incarnation());
      })) {
    return;
  }
  if (has_forced_recovery_lost_data(map)) return;
  std::vector<std::string> names;
  const auto add_destroyed_members = [&](const wire::VolumeConfig& config) {
    if (!has_single_survivor(map, config)) return;
    for (const wire::Member& member : config.members()) {
      const wire::DiskInfo& disk = map.get_disk(member.disk());
      if (locate_data(disk, config) == DataLocation::kAbsent) names.push_back(disk.name());
    }
  };
  for (const auto& [id, volume] : map.get_all_volumes()) {
    add_destroyed_members(volume.config());
    std::ranges::for_each(volume.history(), add_destroyed_members);
  }
  for (const DiskId disk : list_disks_awaited_by_forced_recovery(map))
    names.push_back(map.get_disk(disk).name());
  if (names.empty()) return;
  TWINSTORE_PROBE("sim.operator_declares_data_lost");
  is_calling_ = true;
  declare_lost(client_, names,
               lifetime_.bind([this](const Result<v1::ChangeResponse>&) { is_calling_ = false; }));
}

}  // namespace twinstore::sim
