#include "transaction/owner_call.h"

#include "replication/write_set.h"

namespace twinstore {
namespace {

// An unreachable owner is normally replaced well within this time.
constexpr Duration kFailoverWait = 1s;
constexpr size_t kMaxQueuedBytesForResend = 1 << 20;
// A counter's large reply that would make the data lane's queue longer takes a bulk lane, as other classes'
// do.
constexpr size_t kMaxQueuedDataBytes = size_t{1} << 20;

// False while a repeated message to `node` could queue behind its own earlier copy.
bool has_room_for_resend(const NodeContext& context, NodeId node) {
  return context.transport.get_queued_bytes(node, Lane::kData) < kMaxQueuedBytesForResend;
}

std::string name_volume(VolumeId volume) {
  return fmt::format("{} {}", is_commit_log(volume) ? "commit log" : "volume", volume);
}

}  // namespace

void OwnerCall::send(const NodeContext& context, VolumeId volume, wire::PeerMessage& message) {
  context.send_to_owner(volume, message);
  record_send(context, volume);
}

void OwnerCall::record_send(const NodeContext& context, VolumeId volume) {
  owner_since_epoch_ = context.map.get_volume(volume).config().owner_since_epoch();
  node_ = context.map.find_owner_node(volume);
  timeout_ = std::min<Duration>(2 * timeout_, 1s);
  resend_time_ = context.runtime.get_task_time() + timeout_;
}

bool OwnerCall::has_owner_changed(const NodeContext& context, VolumeId volume) const {
  return owner_since_epoch_ != context.map.get_volume(volume).config().owner_since_epoch();
}

bool OwnerCall::needs_resend(const NodeContext& context, VolumeId volume, Time now) const {
  return has_owner_changed(context, volume) || (now >= resend_time_ && has_room_for_resend(context, node_));
}

Lane choose_reply_lane(const NodeContext& context, NodeId node, WorkClass priority, size_t bytes) {
  if (bytes <= MemoryBudget::kSmallBytes) return Lane::kData;
  const bool has_room = bytes + context.transport.get_queued_bytes(node, Lane::kData) <= kMaxQueuedDataBytes;
  return priority == WorkClass::kCounter && has_room ? Lane::kData : choose_bulk_lane(priority);
}

Result<> check_split_count(const ClusterMap& map, VolumeId volume, uint32_t split_count) {
  if (map.get_splits().get_split_count(volume) == split_count) return {};
  return make_error(ErrorCode::kUnavailable, "volume {} was split during the request", volume);
}

Result<> check_volume_available(const NodeContext& context, VolumeId volume, bool needs_log) {
  const ClusterMap& map = context.map;
  const wire::VolumeInfo* info = map.find_volume(volume);
  if (info == nullptr)
    return make_error(ErrorCode::kUnavailable, "the keyspace's volumes have not been created yet");
  const wire::VolumeConfig& config = info->config();
  if (config.owner() == 0) return make_error(ErrorCode::kUnavailable, "{} has no owner", name_volume(volume));
  if (needs_log && get_write_durability(map, config) == v1::DURABILITY_UNSPECIFIED) {
    return make_error(ErrorCode::kUnavailable, "{} has one failure domain left, and a write needs two",
                      name_volume(volume));
  }
  const NodeId owner = map.get_disk(config.owner()).node();
  const Duration unreachable = context.leases.get_unreachable_duration(owner);
  if (unreachable == 0ns) return {};
  const wire::ClusterSettings& settings = map.get_settings();
  const bool is_cut_off =
      settings.has_winner_site() && settings.winner_site() != map.get_node(context.node).site();
  if (!is_cut_off && unreachable < context.leases.get_timing().cover_heartbeats(kFailoverWait)) return {};
  return make_error(ErrorCode::kUnavailable, "node {} cannot reach {}, the owner of {}",
                    map.get_node(context.node).name(), map.get_node(owner).name(), name_volume(volume));
}

}  // namespace twinstore
