#include "scan/owner_snapshot_opener.h"

#include "cluster/timestamp_samples.h"
#include "scan/owner_scan_round.h"
#include "transaction/owner_call.h"

namespace twinstore {
namespace {

// After this long, a volume is asked again if its node has answered without it, as during a fork.
constexpr Duration kPausedVolumeDelay = 40ms;

// The lowest version of a new snapshot, even if the scanned volumes logged nothing since. A
// snapshot with a lower version would appear to precede the end of a restore that changed only other volumes.
Timestamp find_min_snapshot_version(const wire::ClusterSettings& settings) {
  // A version is never 0.
  Timestamp version = std::max<Timestamp>(1, get_latest_sample(settings));
  for (const v1::Restore& restore : settings.restores()) {
    if (restore.cluster_id().empty() && !restore.is_summary() &&
        restore.end_version() > restore.begin_version())
      version = std::max(version, restore.end_version());
    version = std::max(version, restore.records_version());
  }
  return version;
}

}  // namespace

OwnerSnapshotOpener::OwnerSnapshotOpener(const NodeContext& context, SnapshotId id, const ScanPlan& plan,
                                         WorkClass priority)
    : context_(context),
      volumes_(plan.volumes),
      durable_timestamp_(find_min_snapshot_version(context.map.get_settings())) {
  header_.set_kind(wire::OwnerScanRequest::KIND_PIN);
  header_.set_snapshot_id(id);
  header_.set_start_key(plan.start_key);
  header_.set_end_key(plan.end_key);
  header_.set_is_background(true);
  header_.set_is_for_counter(priority == WorkClass::kCounter);
  start_round();
}

void OwnerSnapshotOpener::start_round() {
  unanswered_volumes_.insert(volumes_.begin(), volumes_.end());
  timeout_ = kOwnerScanTimeout;
  send_requests();
}

void OwnerSnapshotOpener::send_requests() {
  resend_time_ = context_.runtime.now() + std::exchange(timeout_, 1s);
  OwnerScanRound round(context_, header_);
  for (const VolumeId volume : unanswered_volumes_) {
    if (status_) status_ = check_volume_available(context_, volume, false);
    if (status_) round.add_volume(context_.map.find_owner_node(volume), volume);
  }
  if (status_) awaited_reply_count_ = round.send_requests();
}

void OwnerSnapshotOpener::handle_reply(const wire::OwnerScanReply& reply) {
  if (!status_ || reply.kind() != header_.kind()) return;
  if (reply.is_busy()) status_ = make_scan_busy_error("a node has too many scans queued");
  if (reply.is_lost())
    status_ = make_error(ErrorCode::kAborted, "a volume's owner changed while the scan began");
  for (const VolumeId volume : reply.volumes()) unanswered_volumes_.erase(volume);
  if (--awaited_reply_count_ == 0)
    resend_time_ = std::min(resend_time_, context_.runtime.now() + kPausedVolumeDelay);
  max_timestamp_ = std::max(max_timestamp_, reply.max_timestamp());
  durable_timestamp_ = std::max(durable_timestamp_, reply.durable_timestamp());
  if (!status_ || !unanswered_volumes_.empty() || header_.kind() == wire::OwnerScanRequest::KIND_CLOSE)
    return;
  header_.set_kind(wire::OwnerScanRequest::KIND_CLOSE);
  header_.set_instance(max_timestamp_);
  start_round();
}

void OwnerSnapshotOpener::tick() {
  if (context_.runtime.now() >= resend_time_) send_requests();
}

Result<bool> OwnerSnapshotOpener::get_progress() const {
  return status_.map([&] { return unanswered_volumes_.empty(); });
}

}  // namespace twinstore
