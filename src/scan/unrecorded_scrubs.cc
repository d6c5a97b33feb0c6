#include "scan/unrecorded_scrubs.h"

#include <algorithm>

#include "cluster/outvoted_copy.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 2s;

// Whether `volume` has the result of `scrub`, or something that makes it obsolete.
bool is_superseded(const wire::VolumeInfo& volume, const wire::UnrecordedScrub& scrub) {
  const wire::ScrubResult& last = volume.last_scrub();
  const wire::ScrubResult& result = scrub.result();
  if (is_same_scrub(last, result) || volume.salvage_epoch() >= result.epoch()) return true;
  if (is_same_scrub(last, scrub.previous()) || last.epoch() < result.epoch()) return false;
  // An owner that lacked the result may have compared the other copies. A mismatch gets another scrub anyway.
  return !last.mismatched_disks().empty() ||
         std::ranges::find_first_of(result.mismatched_disks(), last.absent_disks()) ==
             result.mismatched_disks().end();
}

}  // namespace

void UnrecordedScrubs::add_result(VolumeId volume, const wire::UnrecordedScrub& scrub, SnapshotId snapshot) {
  add_entry(volume, scrub, snapshot);
  apply_map();
}

void UnrecordedScrubs::add_entry(VolumeId volume, const wire::UnrecordedScrub& scrub, SnapshotId snapshot) {
  const wire::VolumeInfo* row = context_.map.find_volume(volume);
  if (row == nullptr || has_result(volume)) return;
  Entry& entry = entries_[volume] = {
      .scrub = scrub, .snapshot = snapshot, .report_deadline = context_.runtime.now() + kVerdictTimeout};
  for (const wire::Member& member : row->config().members()) add_recipient(entry, member.disk());
  for (const DiskId disk : scrub.result().mismatched_disks()) {
    if (!is_mismatched(*row, disk)) add_recipient(entry, disk);
  }
}

UnrecordedScrubs::Recipient& UnrecordedScrubs::add_recipient(Entry& entry, DiskId disk) const {
  Recipient& recipient = entry.recipients[disk];
  if (recipient.call_id == 0) recipient.call_id = context_.runtime.generate_random() | 1;
  return recipient;
}

void UnrecordedScrubs::apply_map() {
  const ClusterMap& map = context_.map;
  // The copies of a later child have the compared cells too. It has a greater id, so the loop reaches it.
  for (const auto& [parent, entry] : entries_) {
    for (const VolumeId id : map.get_splits().get_children(parent)) {
      const wire::VolumeInfo* child = map.find_volume(id);
      if (child != nullptr && child->origin().epoch() > entry.scrub.result().epoch())
        add_entry(id, entry.scrub, entry.snapshot);
    }
  }
  std::erase_if(entries_, [&](const auto& item) {
    const auto& [volume, entry] = item;
    const wire::VolumeInfo* row = map.find_volume(volume);
    // Without a mismatch, it is enough that a new owner finds the volume still due.
    return row == nullptr || is_superseded(*row, entry.scrub) ||
           (entry.scrub.result().mismatched_disks().empty() && map.find_owner_node(volume) != context_.node);
  });
}

bool UnrecordedScrubs::is_outvoted(VolumeId volume, DiskId disk) const {
  const auto entry = entries_.find(volume);
  return entry != entries_.end() && is_outvoted_by(entry->second.scrub.result(), disk);
}

void UnrecordedScrubs::handle_reply(const wire::ScanReadReply& reply) {
  for (auto& [volume, entry] : entries_) {
    for (auto& [disk, recipient] : entry.recipients)
      recipient.has_confirmed |= recipient.call_id == reply.call_id();
  }
}

void UnrecordedScrubs::send_verdicts() {
  const Time now = context_.runtime.now();
  for (auto& [volume, entry] : entries_) {
    if (now < entry.send_time) continue;
    entry.send_time = now + kResendInterval;
    const wire::ScrubResult& result = entry.scrub.result();
    const DiskId owner = context_.map.get_volume(volume).config().owner();
    // The owner may be new, or have restarted.
    if (owner != 0 && context_.map.find_owner_node(volume) != context_.node)
      add_recipient(entry, owner).has_confirmed = false;
    for (auto& [disk, recipient] : entry.recipients) {
      if (recipient.has_confirmed || context_.map.find_disk(disk) == nullptr) continue;
      wire::PeerMessage message;
      // The next scrub result that the copy's node applies is then this one or a later one.
      message.set_required_revision(context_.map.get_revision());
      wire::ScanRead& read = *message.mutable_scan_read();
      read.set_volume(volume);
      read.set_disk(disk);
      read.set_call_id(recipient.call_id);
      read.set_is_outvoted(is_outvoted_by(result, disk));
      if (result.has_majority() && !read.is_outvoted()) read.set_passed_snapshot_id(entry.snapshot);
      if (!result.mismatched_disks().empty()) *read.mutable_unrecorded_scrub() = entry.scrub;
      context_.send_to_disk(disk, Lane::kData, std::move(message));
    }
  }
}

std::vector<DiskId> UnrecordedScrubs::list_awaited_disks(const Entry& entry) {
  std::vector<DiskId> disks;
  for (const auto& [disk, recipient] : entry.recipients) {
    if (!recipient.has_confirmed && is_outvoted_by(entry.scrub.result(), disk)) disks.push_back(disk);
  }
  return disks;
}

void UnrecordedScrubs::fill_heartbeat(wire::Heartbeat& heartbeat) const {
  for (const auto& [volume, entry] : entries_) {
    for (const DiskId id : list_awaited_disks(entry)) {
      if (const wire::DiskInfo* disk = context_.map.find_disk(id)) heartbeat.add_outvoted_nodes(disk->node());
    }
  }
}

void UnrecordedScrubs::fill_report(wire::NodeReport& report) const {
  for (const auto& [id, entry] : entries_) {
    // The deadline keeps an unreachable copy from hiding the finding.
    const bool is_awaited =
        context_.runtime.now() < entry.report_deadline && !list_awaited_disks(entry).empty();
    if (is_awaited || context_.map.find_owner_node(id) != context_.node) continue;
    const auto existing = std::ranges::find(*report.mutable_volumes(), id, &wire::VolumeReport::id);
    const bool is_new = existing == report.mutable_volumes()->end();
    wire::VolumeReport& volume = is_new ? *report.add_volumes() : *existing;
    if (is_new) {
      volume.set_id(id);
      volume.set_epoch(context_.map.get_volume(id).config().epoch());
    }
    *volume.mutable_scrub() = entry.scrub.result();
  }
}

}  // namespace twinstore
