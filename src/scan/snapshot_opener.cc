#include "scan/snapshot_opener.h"

namespace twinstore {

SnapshotOpener::SnapshotOpener(const NodeContext& context, SnapshotId id, std::vector<VolumeId> volumes,
                               WorkClass priority, bool is_partitioned, uint32_t office_hash)
    : context_(context), volumes_(std::move(volumes)) {
  header_.set_snapshot_id(id);
  header_.set_priority(static_cast<uint32_t>(priority));
  header_.set_is_partitioned(is_partitioned);
  header_.set_office_hash(office_hash);
  start_round();
}

void SnapshotOpener::start_round() {
  for (const VolumeId volume : volumes_) send_step(volume, calls_[volume]);
}

void SnapshotOpener::send_step(VolumeId volume, OwnerCall& call) {
  wire::PeerMessage message;
  wire::SnapshotStep& step = *message.mutable_snapshot_step() = header_;
  step.set_volume(volume);
  step.set_timestamp(timestamp_);
  call.send(context_, volume, std::move(message));
}

void SnapshotOpener::handle_reply(const wire::SnapshotStepReply& reply) {
  const VolumeId volume = reply.step().volume();
  if (!status_ || reply.step().timestamp() != timestamp_ || calls_.erase(volume) == 0) return;
  if (reply.is_refused()) {
    status_ =
        tl::unexpected(Error{ErrorCode::kResourceExhausted,
                             fmt::format("volume {} is busy with other scans or writes", volume), 1000});
    return;
  }
  max_timestamp_ = std::max(max_timestamp_, reply.max_timestamp());
  if (calls_.empty() && timestamp_ == 0) {
    timestamp_ = max_timestamp_;
    start_round();
  }
}

void SnapshotOpener::tick() {
  const Time now = context_.runtime.now();
  for (auto& [volume, call] : calls_) {
    if (status_) status_ = check_volume_available(context_, volume, true);
    if (status_ && call.needs_resend(context_, volume, now)) send_step(volume, call);
  }
}

Result<bool> SnapshotOpener::get_progress() const {
  return status_.map([&] { return calls_.empty(); });
}

}  // namespace twinstore
