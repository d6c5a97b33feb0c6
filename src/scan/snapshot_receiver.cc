#include "scan/snapshot_receiver.h"

#include "common/check.h"
#include "scan/snapshot_sender.h"

namespace twinstore {
namespace {

constexpr Duration kResendInterval = 300ms;

}  // namespace

void SnapshotReceiver::handle_offer(const wire::SnapshotTransfer& transfer) {
  const wire::SnapshotTransfer::Offer& offer = transfer.offer();
  const SnapshotId id = transfer.snapshot_id();
  leases_.merge_leases(id, offer.leases());
  // Another offer has them. Without one, this copy would release the snapshot after confirming it.
  if (leases_.get_use(id) == SnapshotUse::kNone) return;
  if (snapshots_.find_snapshot(id) != nullptr) {
    wire::PeerMessage message = make_transfer_message(replica_, transfer.source_disk(), id);
    message.set_work_class(static_cast<uint32_t>(WorkClass::kBatch));
    message.mutable_snapshot_transfer()->set_has_snapshot(
        node_.map.get_volume(replica_.get_volume()).config().epoch());
    return node_.send_to_disk(transfer.source_disk(), Lane::kData, std::move(message));
  }
  Offer& known = offers_
                     .try_emplace(id, Offer{transfer.source_disk(), offer.timestamp(),
                                            static_cast<WorkClass>(offer.priority()), offer.min_index()})
                     .first->second;
  if (known.holder == transfer.source_disk()) known.time = node_.runtime.now();
  start_next_transfer();
}

void SnapshotReceiver::cancel_transfers() {
  offers_.clear();
  transfer_.reset();
}

void SnapshotReceiver::start_next_transfer() {
  const LogPosition applied = replica_.get_applied();
  if (transfer_ || is_disk_full() || !replica_.is_base_usable() ||
      applied.index < replica_.get_consistent_index())
    return;
  const auto next = std::ranges::find_if(
      offers_, [&](const auto& entry) { return applied.index >= entry.second.min_index; });
  if (next == offers_.end()) return;
  const auto& [id, offer] = *next;
  transfer_ = std::make_unique<Transfer>(Transfer{
      .id = id,
      .holder = offer.holder,
      .scratch_volume = scratch_ids_.allocate_id(),
      .snapshot = {
          .records = std::make_unique<RecordSnapshot>(replica_.get_cells(), kFirstOutcomeKey, kEndRecordKey),
          .capture_index = applied.index,
          .first_later_index = applied.index + 1,
          .pin_timestamp = offer.timestamp,
          .timestamp = offer.timestamp,
          .has_initial_lease = true,
          .priority = offer.priority}});
  transfer_->request.set_epoch(applied.epoch);
  transfer_->request.set_index(applied.index);
  request_next_page(*transfer_);
}

bool SnapshotReceiver::is_disk_full() const { return node_.map.get_disk(replica_.get_disk().id).is_full(); }

void SnapshotReceiver::request_next_page(Transfer& transfer) const {
  transfer.request.set_call_id(node_.runtime.generate_random() | 1);
  send_request(transfer);
}

void SnapshotReceiver::send_request(Transfer& transfer) const {
  transfer.resend_time = node_.runtime.now() + kResendInterval;
  wire::PeerMessage message = make_transfer_message(replica_, transfer.holder, transfer.id);
  message.set_work_class(static_cast<uint32_t>(WorkClass::kBatch));
  *message.mutable_snapshot_transfer()->mutable_request() = transfer.request;
  node_.send_to_disk(transfer.holder, Lane::kData, std::move(message));
}

void SnapshotReceiver::handle_page(const wire::SnapshotTransfer& transfer) {
  const wire::SnapshotTransfer::Page& page = transfer.page();
  if (!transfer_ || page.call_id() != transfer_->request.call_id()) return;
  transfer_->request.clear_call_id();
  *transfer_->request.mutable_cursor() = page.next_cursor();
  transfer_->snapshot.records->store_records(
      transfer_->scratch_volume, page.records(), [this, is_last_page = !page.has_next_cursor()] {
        if (!is_last_page) return request_next_page(*transfer_);
        TWINSTORE_PROBE("snapshot.finish_transfer");
        snapshots_.add_snapshot(transfer_->id, std::move(transfer_->snapshot));
        offers_.erase(transfer_->id);
        transfer_.reset();
        start_next_transfer();
      });
}

void SnapshotReceiver::tick() {
  if (offers_.empty()) return;
  const Time now = node_.runtime.now();
  std::erase_if(offers_, [&](const auto& entry) { return now >= entry.second.time + kSnapshotOfferTimeout; });
  if (transfer_ && (!offers_.contains(transfer_->id) || is_disk_full())) transfer_.reset();
  if (!transfer_) return start_next_transfer();
  if (transfer_->request.call_id() != 0 && now >= transfer_->resend_time) send_request(*transfer_);
}

}  // namespace twinstore
