#include "node/retained_logs.h"

#include <algorithm>

#include "common/check.h"
#include "replication/fetch_server.h"

namespace twinstore {
namespace {

bool is_wholly_in_memory(const Replica& replica) {
  return is_commit_log(replica.get_volume()) && replica.is_complete();
}

}  // namespace

RetainedLogs::Image RetainedLogs::capture_image(const Replica& replica, bool with_state) const {
  Image image{.incarnation = replica.get_disk().incarnation,
              .lineage = replica.get_lineage(),
              .checkpoint = replica.make_checkpoint(with_state),
              .epoch = context_.map.get_volume(replica.get_volume()).config().epoch()};
  const LogIndex last_index = replica.get_last().index;
  for (const LogEntry& entry : replica.get_unapplied()) {
    if (entry.index <= last_index) image.entries.push_back(entry);
  }
  return image;
}

void RetainedLogs::add_copy(const Replica& replica) {
  if (!is_wholly_in_memory(replica)) return;
  images_[{replica.get_volume(), replica.get_disk().id}] = capture_image(replica, true);
  apply_map();
}

void RetainedLogs::remove_disk(DiskId disk) {
  std::erase_if(images_, [disk](const auto& entry) { return entry.first.second == disk; });
}

void RetainedLogs::apply_map() {
  std::erase_if(images_, [this](const auto& entry) {
    const auto& [key, image] = entry;
    const wire::VolumeInfo* log = context_.map.find_volume(key.first);
    const wire::DiskInfo* disk = context_.map.find_disk(key.second);
    if (log == nullptr || disk == nullptr || !get_copy_disks(*log).contains(key.second)) return true;
    // An operator has decided from the disks alone which data counts.
    if (is_fenced(*disk, disk->uuid()) || log->salvage_epoch() > log->activated_epoch() ||
        log->forced_recovery_revision() != 0)
      return true;
    return log->activated_epoch() > image.epoch &&
           std::ranges::count_if(log->config().members(), [&](const wire::Member& member) {
             return member.is_in_sync() && member.disk() != key.second;
           }) >= 2;
  });
}

void RetainedLogs::handle_seal(NodeId sender, const wire::Seal& seal) const {
  const auto found = images_.find({seal.volume(), seal.disk()});
  if (found == images_.end() || seal.has_salvage_read()) return;
  TWINSTORE_PROBE("recovery.seal_retained_log");
  const Image& image = found->second;
  wire::PeerMessage message;
  wire::SealReply& reply = *message.mutable_seal_reply();
  reply.set_volume(seal.volume());
  reply.set_epoch(seal.epoch());
  reply.set_disk(seal.disk());
  reply.set_incarnation(image.incarnation);
  *reply.mutable_lineage() = image.lineage;
  reply.set_applied_epoch(image.checkpoint.epoch());
  reply.set_applied_index(image.checkpoint.index());
  reply.set_last_epoch(image.entries.empty() ? reply.applied_epoch() : image.entries.back().epoch);
  reply.set_last_index(reply.applied_index() + image.entries.size());
  for (const LogEntry& entry : image.entries) {
    if (reply.runs().empty() || reply.runs().rbegin()->epoch() != entry.epoch) {
      reply.add_runs()->set_epoch(entry.epoch);
      reply.mutable_runs()->rbegin()->set_first(entry.index);
    }
    reply.mutable_runs()->rbegin()->set_last(entry.index);
  }
  context_.transport.send(sender, Lane::kData, message);
}

wire::PeerMessage RetainedLogs::make_reply(const Image& image, const wire::Fetch& fetch) {
  wire::PeerMessage message = make_fetch_reply(fetch, wire::FetchReply::STATUS_OK);
  wire::FetchReply& reply = *message.mutable_fetch_reply();
  if (fetch.has_snapshot()) {
    if (!fetch.snapshot().needs_state() || image.checkpoint.index() < fetch.snapshot().minimum_index())
      return make_fetch_reply(fetch, wire::FetchReply::STATUS_UNAVAILABLE);
    *reply.mutable_checkpoint() = image.checkpoint;
    reply.set_newest_index(image.checkpoint.index());
    return message;
  }
  const wire::EntryRun& run = fetch.entries();
  size_t bytes = 0;
  for (auto entry = std::ranges::find(image.entries, run.first(), &LogEntry::index);
       entry != image.entries.end() && entry->epoch == run.epoch() && entry->index <= run.last() &&
       bytes < fetch.max_bytes();
       ++entry) {
    reply.add_entries(*entry->payload);
    bytes += entry->payload->size();
  }
  if (reply.entries().empty()) reply.set_status(wire::FetchReply::STATUS_TRIMMED);
  return message;
}

bool RetainedLogs::try_handle_fetch(NodeId sender, const wire::Fetch& fetch, const Replica* replica) const {
  if (const auto found = images_.find({fetch.volume(), fetch.source_disk()}); found != images_.end()) {
    send_fetch_reply(context_, sender, fetch, make_reply(found->second, fetch));
  } else if (replica != nullptr && is_wholly_in_memory(*replica) &&
             (fetch.snapshot().needs_state() ||
              context_.map.get_disk(fetch.source_disk()).state() != wire::DISK_STATE_UP)) {
    // Even a working disk may be so slow that a repair would wait for it for minutes.
    send_fetch_reply(context_, sender, fetch,
                     make_reply(capture_image(*replica, fetch.has_snapshot()), fetch));
  } else {
    return false;
  }
  TWINSTORE_PROBE("recovery.fetch_log_from_memory");
  return true;
}

void RetainedLogs::fill_report(wire::NodeReport& report) const {
  for (const auto& [key, image] : images_) {
    const auto disk = std::ranges::find(*report.mutable_disks(), key.second, &wire::DiskReport::id);
    TWINSTORE_CHECK(disk != report.mutable_disks()->end());
    disk->add_retained_logs(key.first);
  }
}

}  // namespace twinstore
