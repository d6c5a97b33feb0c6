#include "scan/snapshot_sender.h"

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "transaction/command_codec.h"
#include "transaction/purged_keys.h"
#include "transaction/write_list.h"

namespace twinstore {
namespace {

constexpr Duration kOfferInterval = 1s;
// Of a page's records, and of the log entries that select them.
constexpr size_t kPageBytes = 256 << 10;
// Each takes one read of the disk.
constexpr int kPageRecordCount = 256;
// The scan may be a report, and the transfer must finish before the last holder restarts.
constexpr WorkClass kWorkClass = WorkClass::kBatch;

InFlightMessages::Id make_page_id(const ClusterMap& map, const wire::SnapshotTransfer& transfer) {
  return {map.get_disk(transfer.source_disk()).node(), wire::PeerMessage::kSnapshotTransfer,
          transfer.volume(), transfer.request().call_id()};
}

// Sorted, and without duplicates.
std::vector<std::string> list_written_keys(const std::vector<LogEntry>& entries,
                                           const std::string& start_key) {
  std::set<std::string> keys;
  for (const LogEntry& entry : entries) {
    visit_commands(decode_entry_body(*entry.payload).command,
                   [&](CommandKind kind, std::string_view message) {
                     // A snapshot from before a split has these records too.
                     if (kind == CommandKind::kForeignCellPurge) {
                       visit_purged_keys(parse_stored<wire::ForeignCellPurge>(message),
                                         [&](const std::string& key) { keys.insert(key); });
                     }
                     if (kind != CommandKind::kCommit) return;
                     const auto commit = parse_stored<wire::Commit>(message);
                     for (const RecordWrite& write : WriteList(commit)) keys.emplace(write.key);
                   });
  }
  return {keys.lower_bound(start_key), keys.end()};
}

}  // namespace

wire::PeerMessage make_transfer_message(const Replica& replica, DiskId target_disk, SnapshotId snapshot) {
  wire::PeerMessage message;
  wire::SnapshotTransfer& transfer = *message.mutable_snapshot_transfer();
  transfer.set_volume(replica.get_volume());
  transfer.set_source_disk(replica.get_disk().id);
  transfer.set_target_disk(target_disk);
  transfer.set_snapshot_id(snapshot);
  return message;
}

void SnapshotSender::tick() {
  if (is_task_posted_ || (offers_.empty() && snapshots_.get_all().empty())) return;
  const std::pair state(snapshots_.get_revision(),
                        node_.map.get_volume(replica_.get_volume()).config().epoch());
  if (std::exchange(checked_state_, state) == state && node_.runtime.now() < next_offer_time_) return;
  // A failover makes every copy offer every snapshot at once.
  is_task_posted_ = true;
  node_.runtime.post_background(kWorkClass, lifetime_.bind([this] { send_due_offers(); }));
}

void SnapshotSender::send_due_offers() {
  is_task_posted_ = false;
  next_offer_time_ = Time::max();
  std::erase_if(offers_, [&](const auto& entry) { return snapshots_.find_snapshot(entry.first) == nullptr; });
  const wire::VolumeInfo* volume = node_.map.find_volume(replica_.get_volume());
  if (volume == nullptr) return;
  const wire::VolumeConfig& config = volume->config();
  // Any other copy does not reach the receiver's index.
  if (find_member(config, replica_.get_disk().id) == nullptr) return;
  for (const auto& [id, snapshot] : snapshots_.get_all()) {
    // Every in-sync member of the pin's epoch has applied the pin. A scrub compares each copy's own records.
    if (get_epoch_at(replica_.get_lineage(), snapshot.capture_index) == config.epoch() ||
        snapshot.timestamp == 0 || snapshot.use < SnapshotUse::kUnread ||
        snapshot.priority == WorkClass::kScrub)
      continue;
    Offers& offers = offers_[id];
    if (std::exchange(offers.epoch, config.epoch()) != config.epoch()) {
      offers.holders.clear();
      offers.round_count = 0;
      offers.next_time = {};
    }
    if (offers.is_trimmed) continue;
    if (node_.runtime.now() >= offers.next_time) send_offers(id, snapshot, offers);
    next_offer_time_ = std::min(next_offer_time_, offers.next_time);
  }
}

void SnapshotSender::send_offers(SnapshotId id, const SnapshotSet::Snapshot& snapshot, Offers& offers) const {
  offers.next_time = node_.runtime.now() + kOfferInterval;
  // A receiver takes the first offer, which should come from its own site.
  const bool includes_other_site = offers.round_count++ > 0;
  const wire::VolumeConfig& config = node_.map.get_volume(replica_.get_volume()).config();
  const DiskId own_disk = replica_.get_disk().id;
  for (const wire::Member& member : config.members()) {
    if (!member.is_in_sync() || member.disk() == own_disk || offers.holders.contains(member.disk()) ||
        (!includes_other_site && node_.map.get_disk_site(member.disk()) != node_.map.get_disk_site(own_disk)))
      continue;
    wire::PeerMessage message = make_transfer_message(replica_, member.disk(), id);
    message.set_required_revision(config.revision());
    message.set_work_class(static_cast<uint32_t>(kWorkClass));
    wire::SnapshotTransfer::Offer& offer = *message.mutable_snapshot_transfer()->mutable_offer();
    offer.set_timestamp(snapshot.timestamp);
    offer.set_priority(static_cast<uint32_t>(snapshot.priority));
    offer.set_min_index(snapshot.capture_index);
    for (wire::SnapshotLease& lease :
         leases_.list_leases_to_offer(id, node_.map.get_disk(member.disk()).node(), kOfferInterval))
      *offer.add_leases() = std::move(lease);
    node_.send_to_disk(member.disk(), Lane::kData, std::move(message));
  }
}

void SnapshotSender::handle_confirmation(const wire::SnapshotTransfer& transfer) {
  const auto offers = offers_.find(transfer.snapshot_id());
  if (offers != offers_.end() && offers->second.epoch == transfer.has_snapshot())
    offers->second.holders.insert(transfer.source_disk());
}

void SnapshotSender::handle_request(const wire::SnapshotTransfer& transfer) {
  const wire::SnapshotTransfer::Request& request = transfer.request();
  const SnapshotSet::Snapshot* snapshot = snapshots_.find_snapshot(transfer.snapshot_id());
  const auto offers = offers_.find(transfer.snapshot_id());
  // The receiver repeats the request.
  if (snapshot == nullptr || offers == offers_.end() || request.index() < snapshot->capture_index ||
      replica_.get_applied().index < request.index() || !replica_.is_base_usable() ||
      get_epoch_at(replica_.get_lineage(), request.index()) != request.epoch() ||
      node_.in_flight.contains(make_page_id(node_.map, transfer)) ||
      !offers->second.active_calls.insert(request.call_id()).second)
    return;
  const auto pending =
      std::make_shared<PendingPage>(PendingPage{.transfer = transfer, .cursor = request.cursor()});
  request.cursor().first_index() == 0 ? list_changed_keys(pending, *snapshot) : list_logged_keys(pending);
}

void SnapshotSender::list_changed_keys(const PagePointer& pending, const SnapshotSet::Snapshot& snapshot) {
  snapshot.records->list_changed_keys(
      pending->cursor.start_key(), kPageRecordCount, kWorkClass,
      lifetime_.bind(
          [this, pending, first_index = snapshot.first_later_index](RecordSnapshot::KeyPage listed) {
            pending->keys = std::move(listed.keys);
            if (listed.next_key) {
              pending->page.mutable_next_cursor()->set_start_key(*listed.next_key);
            } else if (first_index <= pending->transfer.request().index()) {
              pending->page.mutable_next_cursor()->set_first_index(first_index);
            }
            read_next_record(pending);
          }));
}

void SnapshotSender::list_logged_keys(const PagePointer& pending) {
  auto list_keys = [this, pending](const std::vector<LogEntry>& entries) {
    if (entries.empty()) {
      TWINSTORE_PROBE("snapshot.log_is_trimmed");
      offers_[pending->transfer.snapshot_id()].is_trimmed = true;
      return;
    }
    // `start_key` applies only to the entries for which it was chosen.
    const LogIndex last_index = entries.back().index;
    if (last_index != pending->cursor.last_index()) pending->cursor.clear_start_key();
    pending->cursor.set_last_index(last_index);
    pending->keys = list_written_keys(entries, pending->cursor.start_key());
    if (last_index < pending->transfer.request().index())
      pending->page.mutable_next_cursor()->set_first_index(last_index + 1);
    read_next_record(pending);
  };
  const wire::SnapshotTransfer::Cursor& cursor = pending->cursor;
  const std::optional<LogRun> run =
      clip_run(replica_.get_lineage(),
               {get_epoch_at(replica_.get_lineage(), cursor.first_index()), cursor.first_index(),
                cursor.last_index() != 0 ? cursor.last_index() : pending->transfer.request().index()});
  if (!run) return list_keys({});
  replica_.get_disk().store.read_log(replica_.get_volume(), *run, kPageBytes, kWorkClass,
                                     lifetime_.bind(std::move(list_keys)));
}

void SnapshotSender::read_next_record(const PagePointer& pending) {
  const SnapshotSet::Snapshot* snapshot = snapshots_.find_snapshot(pending->transfer.snapshot_id());
  if (snapshot == nullptr) return;
  const int count = pending->page.records_size();
  if (count == std::ssize(pending->keys)) return send_page(*pending);
  const std::string& key = pending->keys[count];
  if (count == kPageRecordCount || pending->byte_count >= kPageBytes) {
    *pending->page.mutable_next_cursor() = pending->cursor;
    pending->page.mutable_next_cursor()->set_start_key(key);
    return send_page(*pending);
  }
  wire::ScanRead read;
  read.set_call_id(pending->transfer.request().call_id());
  read.set_start_key(key);
  read.set_end_key(key + '\0');
  read.set_max_count(1);
  read.set_max_bytes(UINT32_MAX);
  read.set_priority(static_cast<uint32_t>(kWorkClass));
  snapshot->records->read(node_.node, read, lifetime_.bind([this, pending, &key](wire::ScanReadReply reply) {
    // The receiver gets the snapshot from another copy, if at all.
    if (reply.status() != wire::ScanReadReply::STATUS_OK) {
      offers_[pending->transfer.snapshot_id()].is_trimmed = true;
      return;
    }
    v1::Record& record = *pending->page.add_records();
    if (!reply.records().empty()) record = std::move(*reply.mutable_records(0));
    record.set_key(key);
    pending->byte_count += record.ByteSizeLong();
    read_next_record(pending);
  }));
}

void SnapshotSender::send_page(PendingPage& pending) {
  const wire::SnapshotTransfer& transfer = pending.transfer;
  offers_[transfer.snapshot_id()].active_calls.erase(transfer.request().call_id());
  wire::PeerMessage message = make_transfer_message(replica_, transfer.source_disk(), transfer.snapshot_id());
  pending.page.set_call_id(transfer.request().call_id());
  *message.mutable_snapshot_transfer()->mutable_page() = std::move(pending.page);
  const InFlightMessages::Id id = make_page_id(node_.map, transfer);
  if (node_.in_flight.contains(id)) return;
  node_.link.send_message({id.receiver, choose_bulk_lane(kWorkClass), kWorkClass}, {&id, 1}, message);
}

}  // namespace twinstore
