#include "node/value_repairer.h"

#include <algorithm>
#include <utility>

#include "cluster/disk_history.h"
#include "transaction/intact_value_finder.h"

namespace twinstore {
namespace {

// For each disk.
constexpr size_t kMaxFetchCount = 16;
// A later reply still repairs the value. Release 0.3.0 sends none.
constexpr Duration kFetchTimeout = 1s;
// How long the copies of this site may be silent before those of the other site are asked.
constexpr Duration kLocalFetchTimeout = 500ms;
// A repair is useful after the read that waited for it has failed.
constexpr Duration kReplyTimeout = 60s;
// A reply that is dropped beyond this is requested again.
constexpr size_t kMaxQueuedBytes = size_t{32} << 20;
constexpr WorkClass kWorkClass = WorkClass::kBatch;

}  // namespace

void ValueRepairer::tick() {
  for (const auto& [id, disk] : disks_) send_requests(id, disk.store);
}

void ValueRepairer::send_requests(DiskId disk, DiskStore& store) {
  const Time now = context_.runtime.now();
  std::map<DamagedValue, Fetch>& fetches = fetches_[disk];
  std::erase_if(fetches, [&](const auto& entry) { return now >= entry.second.expiry; });
  for (auto& [value, fetch] : fetches) {
    if (now >= fetch.expiry - kFetchTimeout + kLocalFetchTimeout) request_remote_value(disk, value, fetch);
  }
  for (const DamagedValue& value : store.take_due_repairs(kMaxFetchCount - fetches.size())) {
    const wire::VolumeInfo* volume = context_.map.find_volume(value.volume);
    if (volume == nullptr) continue;
    const auto [entry, is_new] = fetches.try_emplace(value, Fetch{.expiry = now + kFetchTimeout});
    if (!is_new) continue;
    Fetch& fetch = entry->second;
    // Its own disk is asked too: two reads may have failed although the device has the value.
    std::set<DiskId> local_disks;
    for (const DiskId source : get_copy_disks(*volume)) {
      const wire::DiskInfo* row = context_.map.find_disk(source);
      if (row == nullptr) continue;
      const bool is_remote = context_.map.are_in_different_sites(context_.node, row->node());
      (is_remote ? fetch.remote_disks : local_disks).insert(source);
    }
    request_value(disk, value, local_disks, fetch);
    if (fetch.awaited_disks.empty()) request_remote_value(disk, value, fetch);
  }
}

void ValueRepairer::request_value(DiskId disk, const DamagedValue& value, const std::set<DiskId>& sources,
                                  Fetch& fetch) {
  wire::ValueRepair request;
  request.set_volume(value.volume);
  request.set_target_disk(disk);
  request.set_key(value.key);
  request.set_checksum(value.checksum);
  for (const DiskId source : sources) {
    const wire::DiskInfo* row = context_.map.find_disk(source);
    if (row == nullptr || context_.leases.get_unreachable_duration(row->node()) > 0ns) continue;
    request.set_source_disk(source);
    if (row->state() == wire::DISK_STATE_UP) fetch.awaited_disks.insert(source);
    send_message(row->node(), request);
  }
}

void ValueRepairer::request_remote_value(DiskId disk, const DamagedValue& value, Fetch& fetch) {
  if (fetch.remote_disks.empty()) return;
  fetch.expiry = context_.runtime.now() + kFetchTimeout;
  request_value(disk, value, std::exchange(fetch.remote_disks, {}), fetch);
}

void ValueRepairer::handle_request(NodeId sender, wire::ValueRepair request) {
  // A disk that has yet to fork the copy cannot tell whether it has the value.
  IntactValueFinder* finder = lookup_finder_(request.volume(), request.source_disk());
  if (finder == nullptr) return;
  DamagedValue value{request.volume(), request.key(), request.checksum()};
  finder->find_value(std::move(value),
                     lifetime_.bind([this, sender, reply = std::move(request)](CellValue cell) mutable {
                       reply.set_cell(std::move(cell).value_or(""));
                       send_message(sender, std::move(reply));
                     }));
}

void ValueRepairer::handle_message(NodeId sender, wire::ValueRepair repair) {
  if (!repair.has_cell()) return handle_request(sender, std::move(repair));
  const auto disk = disks_.find(repair.target_disk());
  if (disk == disks_.end()) return;
  DiskStore& store = disk->second.store;
  const DamagedValue value{repair.volume(), repair.key(), repair.checksum()};
  const bool has_value = !repair.cell().empty();
  if (has_value) store.repair_value(value.volume, value.key, std::move(*repair.mutable_cell()));
  std::map<DamagedValue, Fetch>& fetches = fetches_[repair.target_disk()];
  const auto fetch = fetches.find(value);
  if (fetch == fetches.end()) return;
  fetch->second.awaited_disks.erase(repair.source_disk());
  if (!has_value) {
    fetch->second.lacking_disks.insert(repair.source_disk());
    if (is_value_lost(value.volume, fetch->second)) store.mark_value_lost(value);
    if (fetch->second.awaited_disks.empty()) request_remote_value(repair.target_disk(), value, fetch->second);
    if (!fetch->second.awaited_disks.empty()) return;
  }
  fetches.erase(fetch);
  send_requests(repair.target_disk(), store);
}

bool ValueRepairer::is_value_lost(VolumeId volume, const Fetch& fetch) const {
  const wire::VolumeInfo* info = context_.map.find_volume(volume);
  return info != nullptr && std::ranges::all_of(get_copy_disks(*info), [&](DiskId disk) {
           const wire::DiskInfo* row = context_.map.find_disk(disk);
           if (row == nullptr || is_fenced(*row, row->uuid())) return true;
           return fetch.lacking_disks.contains(disk) &&
                  (!has_absent_data(*row) || get_last_full_epoch(*row, *info) != 0);
         });
}

void ValueRepairer::send_message(NodeId node, wire::ValueRepair repair) const {
  const bool has_value = !repair.cell().empty();
  const Lane lane = has_value ? choose_bulk_lane(kWorkClass) : Lane::kData;
  if (context_.transport.get_queued_bytes(node, lane) > kMaxQueuedBytes) return;
  const InFlightMessages::Id id{node, wire::PeerMessage::kValueRepair, repair.volume(), repair.checksum()};
  wire::PeerMessage message;
  *message.mutable_value_repair() = std::move(repair);
  if (!has_value) return context_.transport.send(node, lane, message);
  const LinkScheduler::Route route{.receiver = node,
                                   .lane = lane,
                                   .priority = kWorkClass,
                                   .deadline = context_.runtime.now() + kReplyTimeout};
  if (!context_.in_flight.contains(id) && context_.link.has_room(route, message))
    context_.link.send_message(route, {&id, 1}, message);
}

}  // namespace twinstore
