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

}  // namespace

void declare_lost(Client& client, const std::vector<std::string>& names, Completion<v1::ChangeResponse> done,
                  int max_review_count) {
  v1::DeclareLostRequest request;
  request.mutable_names()->Add(names.begin(), names.end());
  request.set_is_dry_run(true);
  client.call_admin<v1::ChangeResponse>(
      "DeclareLost", request, {}, [=, &client](const Result<v1::ChangeResponse>& evidence) mutable {
        if (!evidence) return done(evidence);
        request.set_is_dry_run(false);
        request.set_confirmation_code(evidence->confirmation_code());
        client.call_admin<v1::ChangeResponse>(
            "DeclareLost", request, {}, [=, &client](Result<v1::ChangeResponse> response) {
              if (!response && max_review_count > 1 && response.error().message.ends_with("review it again"))
                return declare_lost(client, names, done, max_review_count - 1);
              done(std::move(response));
            });
      });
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
  if (names.empty()) return;
  TWINSTORE_PROBE("sim.operator_declares_data_lost");
  is_calling_ = true;
  declare_lost(client_, names,
               lifetime_.bind([this](const Result<v1::ChangeResponse>&) { is_calling_ = false; }));
}

}  // namespace twinstore::sim
