#include "scan/snapshot_sender.h"

#include "common/stored_message.h"
#include "replication/entry_body.h"
#include "scan/snapshot_difference.h"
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
// A shorter log is read whatever the volume's measured size, which may be outdated.
constexpr uint64_t kMinComparisonBytes = 1 << 20;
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

// Whether the entries after `entries`, through `end_index`, probably have more bytes than a comparison reads.
// That reads the volume twice, without its large values.
bool is_comparison_cheaper(const Replica& replica, const std::vector<LogEntry>& entries, LogIndex end_index) {
  const std::shared_ptr<const DiskUsage> usage = replica.get_disk().store.get_health().usage;
  const VolumeId volume = replica.get_volume();
  if (usage == nullptr || !usage->volume_bytes.contains(volume)) return false;
  const uint64_t volume_bytes = usage->volume_bytes.at(volume);
  const uint64_t value_bytes = usage->value_bytes.contains(volume) ? usage->value_bytes.at(volume) : 0;
  uint64_t entry_bytes = 0;
  for (const LogEntry& entry : entries) entry_bytes += entry.payload->size();
  return entry_bytes / entries.size() * (end_index - entries.back().index) >
         kMinComparisonBytes + (2 * (volume_bytes - std::min(volume_bytes, value_bytes)));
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
  is_task_posted_ = has_unmirrored_snapshot_ = false;
  next_offer_time_ = Time::max();
  const wire::VolumeInfo* volume = node_.map.find_volume(replica_.get_volume());
  // Any other copy does not reach the receiver's index.
  if (volume == nullptr || find_member(volume->config(), replica_.get_disk().id) == nullptr)
    return offers_.clear();
  std::erase_if(offers_, [&](const auto& entry) { return snapshots_.find_snapshot(entry.first) == nullptr; });
  const Time now = node_.runtime.now();
  for (const auto& [id, snapshot] : snapshots_.get_all()) {
    Offers& offers = offers_[id];
    update_holders(snapshot, offers);
    const auto is_abandoned = [&](const auto& entry) {
      return now >= entry.second.request_time + kSnapshotOfferTimeout;
    };
    // That also drops their reads.
    if (std::erase_if(offers.comparisons, is_abandoned) > 0) offers.active_calls.clear();
    const auto has_confirmed = [&](const wire::Member& member) {
      return offers.has_confirmed(member.disk());
    };
    // A scrub compares each copy's own records.
    if (snapshot.timestamp == 0 || snapshot.use < SnapshotUse::kUnread ||
        snapshot.priority == WorkClass::kScrub || offers.has_failed ||
        std::ranges::all_of(volume->config().members(), has_confirmed))
      continue;
    if (now >= offers.next_time) send_offers(id, snapshot, offers);
    next_offer_time_ = std::min(next_offer_time_, offers.next_time);
    // A copy that has just received the snapshot knows no other holder until both sites have had an offer.
    has_unmirrored_snapshot_ |=
        !is_mirrored(offers) && (!snapshot.is_received() || offers.total_round_count > 2);
  }
}

void SnapshotSender::update_holders(const SnapshotSet::Snapshot& snapshot, Offers& offers) const {
  const wire::VolumeConfig& config = node_.map.get_volume(replica_.get_volume()).config();
  if (std::exchange(offers.epoch, config.epoch()) == config.epoch()) return;
  offers.round_count = 0;
  offers.next_time = {};
  std::erase_if(offers.holders, [&](const auto& entry) {
    const wire::Member* member = find_member(config, entry.first);
    return member == nullptr || !member->is_in_sync() || member->incarnation() != entry.second.incarnation;
  });
  // Every in-sync member of the pin's epoch has applied the pin.
  const bool is_pin_epoch = !snapshot.is_received() &&
                            get_epoch_at(replica_.get_lineage(), snapshot.capture_index) == config.epoch();
  for (const wire::Member& member : config.members()) {
    if (member.disk() == replica_.get_disk().id || (is_pin_epoch && member.is_in_sync()))
      offers.holders[member.disk()] = {member.incarnation(), config.epoch()};
  }
}

bool SnapshotSender::is_mirrored(const Offers& offers) const {
  const auto& members = node_.map.get_volume(replica_.get_volume()).config().members();
  return std::ranges::all_of(members, [&](const wire::Member& member) {
    return std::ranges::any_of(offers.holders, [&](const auto& holder) {
      return node_.map.get_disk_site(holder.first) == node_.map.get_disk_site(member.disk());
    });
  });
}

void SnapshotSender::send_offers(SnapshotId id, const SnapshotSet::Snapshot& snapshot, Offers& offers) const {
  offers.next_time = node_.runtime.now() + kOfferInterval;
  ++offers.total_round_count;
  // A receiver takes the first offer, which should come from its own site.
  const bool includes_other_site = offers.round_count++ > 0;
  const wire::VolumeConfig& config = node_.map.get_volume(replica_.get_volume()).config();
  const DiskId own_disk = replica_.get_disk().id;
  for (const wire::Member& member : config.members()) {
    if (!member.is_in_sync() || offers.has_confirmed(member.disk()) ||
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
  const wire::VolumeConfig& config = node_.map.get_volume(replica_.get_volume()).config();
  const wire::Member* member = find_member(config, transfer.source_disk());
  if (offers == offers_.end() || member == nullptr || config.epoch() != transfer.has_snapshot()) return;
  offers->second.holders[member->disk()] = {member->incarnation(), config.epoch()};
  offers->second.comparisons.erase(member->disk());
  if (has_unmirrored_snapshot_) next_offer_time_ = {};
}

void SnapshotSender::handle_request(const wire::SnapshotTransfer& transfer) {
  const wire::SnapshotTransfer::Request& request = transfer.request();
  const SnapshotSet::Snapshot* snapshot = snapshots_.find_snapshot(transfer.snapshot_id());
  const auto offers = offers_.find(transfer.snapshot_id());
  const auto pending =
      std::make_shared<PendingPage>(PendingPage{.transfer = transfer, .cursor = request.cursor()});
  Comparison* comparison = find_comparison(*pending);
  if (comparison != nullptr) comparison->request_time = node_.runtime.now();
  // The receiver repeats the request.
  if (snapshot == nullptr || offers == offers_.end() || request.index() < snapshot->capture_index ||
      replica_.get_applied().index < request.index() || !replica_.is_base_usable() ||
      get_epoch_at(replica_.get_lineage(), request.index()) != request.epoch() ||
      node_.in_flight.contains(make_page_id(node_.map, transfer)) ||
      !offers->second.active_calls.insert(request.call_id()).second)
    return;
  if (comparison == nullptr && request.cursor().comparison_index() != 0) return start_comparison(*pending);
  if (request.cursor().first_index() != 0) return list_logged_keys(pending);
  comparison == nullptr ? list_changed_keys(pending, *snapshot) : compare_records(pending, *snapshot);
}

SnapshotSender::Comparison* SnapshotSender::find_comparison(const PendingPage& pending) {
  const auto offers = offers_.find(pending.transfer.snapshot_id());
  if (offers == offers_.end()) return nullptr;
  const auto found = offers->second.comparisons.find(pending.transfer.source_disk());
  const bool is_current = found != offers->second.comparisons.end() &&
                          found->second.index == pending.cursor.comparison_index() &&
                          found->second.receiver_index == pending.transfer.request().index();
  return is_current ? &found->second : nullptr;
}

// The entries come first, because the log may be trimmed while the records are compared.
void SnapshotSender::start_comparison(PendingPage& pending) {
  TWINSTORE_PROBE("snapshot.compare_records");
  if (snapshots_.find_snapshot(pending.transfer.snapshot_id()) == nullptr) return;
  const LogIndex index = replica_.get_applied().index;
  const LogIndex receiver_index = pending.transfer.request().index();
  offers_[pending.transfer.snapshot_id()].comparisons[pending.transfer.source_disk()] = {
      index, receiver_index,
      std::make_unique<RecordSnapshot>(replica_.get_cells(), kFirstOutcomeKey, kEndRecordKey),
      node_.runtime.now()};
  wire::SnapshotTransfer::Cursor& cursor = *pending.page.mutable_next_cursor();
  cursor.set_comparison_index(index);
  if (receiver_index < index) cursor.set_first_index(receiver_index + 1);
  send_page(pending);
}

void SnapshotSender::compare_records(const PagePointer& pending, const SnapshotSet::Snapshot& snapshot) {
  const wire::ScanRead read =
      make_digest_list_read(pending->transfer.request().call_id(), pending->cursor.start_key(), kWorkClass);
  const auto read_differences = [this, pending](const wire::ScanReadReply& earlier,
                                                const wire::ScanReadReply& current) {
    RecordSnapshot::KeyPage differing = list_differing_keys(earlier, current);
    pending->keys = std::move(differing.keys);
    if (differing.next_key) {
      *pending->page.mutable_next_cursor() = pending->cursor;
      pending->page.mutable_next_cursor()->set_start_key(*differing.next_key);
    }
    read_next_record(pending);
  };
  snapshot.records->read(node_.node, read, lifetime_.bind([=, this](wire::ScanReadReply earlier) {
    Comparison* comparison = find_comparison(*pending);
    if (comparison == nullptr) return start_comparison(*pending);
    comparison->records->read(node_.node, read, std::bind_front(read_differences, std::move(earlier)));
  }));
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
  const wire::SnapshotTransfer::Cursor& cursor = pending->cursor;
  const LogIndex comparison_index = cursor.comparison_index();
  const LogIndex end_index = comparison_index != 0 ? comparison_index : pending->transfer.request().index();
  auto list_keys = [this, pending, comparison_index, end_index](const std::vector<LogEntry>& entries) {
    if (comparison_index == 0 && (entries.empty() || is_comparison_cheaper(replica_, entries, end_index)))
      return start_comparison(*pending);
    if (entries.empty()) {
      // Without offers, the receiver abandons its capture, and later makes a new one.
      Offers& offers = offers_[pending->transfer.snapshot_id()];
      offers.next_time = node_.runtime.now() + kSnapshotOfferTimeout + kOfferInterval;
      offers.active_calls.erase(pending->transfer.request().call_id());
      return;
    }
    // `start_key` applies only to the entries for which it was chosen.
    const LogIndex last_index = entries.back().index;
    if (last_index != pending->cursor.last_index()) pending->cursor.clear_start_key();
    pending->cursor.set_last_index(last_index);
    pending->keys = list_written_keys(entries, pending->cursor.start_key());
    if (last_index < end_index) pending->page.mutable_next_cursor()->set_first_index(last_index + 1);
    if (comparison_index != 0) pending->page.mutable_next_cursor()->set_comparison_index(comparison_index);
    read_next_record(pending);
  };
  const std::optional<LogRun> run =
      clip_run(replica_.get_lineage(),
               {get_epoch_at(replica_.get_lineage(), cursor.first_index()), cursor.first_index(),
                cursor.last_index() != 0 ? cursor.last_index() : end_index});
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
      offers_[pending->transfer.snapshot_id()].has_failed = true;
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
