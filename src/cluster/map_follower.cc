#include "cluster/map_follower.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>
#include <sstream>
#include <utility>

#include "cluster/generation.h"
#include "cluster/map_outline.h"
#include "cluster/update_codec.h"

namespace twinstore {
namespace {

constexpr int kStateVersion = 1;
constexpr size_t kMaxDeltaCount = 256;
constexpr size_t kMaxDeltaBytes = size_t{1} << 20;
constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
// A controller's push is usually in flight when a peer is first seen ahead.
constexpr Duration kRequestDelay = 15ms;
constexpr Duration kRequestInterval = 100ms;
constexpr Duration kConflictPeriod = 5s;

// Whether the complete `update` has no row, not even a tombstone, for something in `map`.
bool lacks_any_row(const wire::MapUpdate& update, const ClusterMap& map) {
  const auto lacks_any = [](const auto& new_rows, const auto& rows) {
    std::set<uint32_t> ids;
    for (const auto& row : new_rows) ids.insert(row.id());
    return std::ranges::any_of(rows, [&](const auto& entry) { return !ids.contains(entry.first); });
  };
  return lacks_any(update.nodes(), map.get_nodes()) || lacks_any(update.disks(), map.get_disks()) ||
         lacks_any(update.volumes(), map.get_all_volumes());
}

std::set<std::string_view> list_fenced_uuids(const wire::MapUpdate& map) {
  std::set<std::string_view> uuids;
  for (const wire::DiskInfo& disk : map.disks())
    uuids.insert(disk.fenced_uuids().begin(), disk.fenced_uuids().end());
  return uuids;
}

}  // namespace

void set_peer_addresses(Transport& transport, const wire::MapUpdate& update) {
  for (const auto& node : update.nodes()) transport.set_peer_address(node.id(), node.peer_address());
  for (const auto& controller : update.settings().controllers()) {
    transport.set_peer_address(controller.id(), controller.peer_address());
  }
}

MapFollower::MapFollower(Runtime& runtime, Transport& transport, StateFile& state_file, Listener listener,
                         FeatureSupport features)
    : runtime_(runtime),
      transport_(transport),
      state_file_(state_file),
      listener_(std::move(listener)),
      features_(std::move(features)) {
  const std::string state = state_file_.load();
  if (state.empty()) return;
  std::istringstream stream(state);
  int version = 0;
  if (!(stream >> version >> persisted_revision_ >> persisted_hash_) || version != kStateVersion) {
    spdlog::error("the map state file is not in format version {}; any map revision is accepted",
                  kStateVersion);
    persisted_revision_ = 0;
    return;
  }
  // In release 0.2.0, nothing follows the first line.
  if (wire::MapUpdate outline; outline.ParseFromString(state.substr(state.find('\n') + 1))) {
    generation_ = outline.followed_generation();
    outline.clear_followed_generation();
    set_outline(std::move(outline));
  }
  if (!features_.require_support(outline_.settings(), "the state file")) return;
  // The topology file lacks the controllers that were added since it was written.
  for (const wire::NodeInfo& controller : outline_.settings().controllers())
    transport_.set_peer_address(controller.id(), controller.peer_address());
}

const wire::ClusterSettings* MapFollower::find_latest_settings() const {
  if (map_.get_revision() > 0) return &map_.get_settings();
  return outline_.has_settings() ? &outline_.settings() : nullptr;
}

std::vector<PeerId> MapFollower::list_controllers(const std::vector<PeerId>& file_controllers) const {
  std::vector<PeerId> controllers = map_.get_revision() > 0 ? std::vector<PeerId>() : file_controllers;
  if (const wire::ClusterSettings* settings = find_latest_settings()) {
    for (const wire::NodeInfo& controller : settings->controllers()) {
      if (std::ranges::count(controllers, controller.id()) == 0) controllers.push_back(controller.id());
    }
  }
  return controllers;
}

void MapFollower::set_outline(wire::MapUpdate outline) {
  outline_ = std::move(outline);
  serialized_outline_ = outline_.SerializeAsString();
  outline_digest_ = compute_outline_digest(outline_);
}

void MapFollower::offer_outline(wire::MapUpdate outline) {
  // A forced recovery may have lost the revision that raised the level.
  if (!features_.require_support(outline.settings(), "the data of a disk")) return;
  // The disk has epochs that the map's generation cannot follow, as after the deletion of every state file.
  if (outline.revision() >= map_.get_revision() + kMinGenerationGap)
    follow_generation(outline.revision() / kGenerationRevisionFactor);
  if (is_outline_unmerged_ && outline.revision() <= outline_.revision()) return;
  if (find_recovery_lacking_outline(map_, outline) == 0) return;
  is_outline_unmerged_ = true;
  set_outline(std::move(outline));
}

bool MapFollower::has_conflict() const {
  const Time now = runtime_.now();
  return (fork_time_ && now - *fork_time_ < kConflictPeriod) ||
         (first_older_offer_time_ && now - *first_older_offer_time_ >= kConflictPeriod);
}

void MapFollower::observe_revision(PeerId peer, Revision revision) {
  if (peer == 0 || revision <= map_.get_revision() || revision < persisted_revision_) return;
  // Random choice keeps one peer that cannot receive requests from blocking this follower.
  if (runtime_.generate_random() % ++observation_count_ == 0) source_ = peer;
  source_revision_ = std::max(source_revision_, revision);
  if (observation_count_ > 1) return;
  const Time now = runtime_.now();
  runtime_.schedule(std::max(now + kRequestDelay, next_request_time_) - now,
                    lifetime_.bind([this] { send_request(); }));
}

void MapFollower::send_request() {
  observation_count_ = 0;
  if (std::exchange(source_revision_, 0) <= map_.get_revision()) return;
  next_request_time_ = runtime_.now() + kRequestInterval;
  wire::PeerMessage message;
  message.mutable_map_request()->set_revision(map_.get_revision());
  transport_.send(source_, Lane::kControl, message);
}

void MapFollower::handle_update(PeerId sender, const wire::MapUpdate& update) {
  if (update.revision() <= map_.get_revision()) return;
  if (update.compressed().empty()) return apply_update(sender, update, nullptr);
  // A site's failover has about 15 small messages for each volume.
  google::protobuf::Arena arena;
  auto& unpacked = *google::protobuf::Arena::CreateMessage<wire::MapUpdate>(&arena);
  if (unpack_update(update.compressed(), unpacked)) {
    apply_update(sender, unpacked, &update);
  } else {
    spdlog::error("map revision {} from peer {} cannot be decompressed", update.revision(), sender);
  }
}

void MapFollower::apply_update(PeerId sender, const wire::MapUpdate& update, const wire::MapUpdate* packed) {
  if (update.revision() < std::max(persisted_revision_, get_first_revision(generation_))) {
    TWINSTORE_PROBE("map.older_refused");
    if (!first_older_offer_time_) first_older_offer_time_ = runtime_.now();
    return;
  }
  if (is_fork(update)) {
    TWINSTORE_PROBE("map.fork_refused");
    if (!has_conflict()) {
      spdlog::critical("map revision {} from peer {} is forked from the applied revision {}",
                       update.revision(), sender, persisted_revision_);
    }
    fork_time_ = runtime_.now();
    return;
  }
  if (!update.is_complete() && update.revision() != map_.get_revision() + 1) {
    observe_revision(sender, update.revision());
    return;
  }
  if (!features_.require_support(update.settings(), "the cluster map")) return;
  if (restart_process_ && update.is_complete() && lacks_any_row(update, map_)) {
    TWINSTORE_PROBE("map.restart_for_lost_rows");
    spdlog::warn("restarting, because the recovered map revision {} lacks rows of the applied revision {}",
                 update.revision(), map_.get_revision());
    return restart_process_();
  }
  if (const auto applied = map_.apply(update); !applied) {
    spdlog::error("refused an update from peer {}: {}", sender, applied.error().message);
    return;
  }
  first_older_offer_time_.reset();
  persist_state(update);
  if (update.is_complete()) {
    deltas_.clear();
    delta_bytes_ = 0;
  } else {
    retain_delta(packed != nullptr ? *packed : pack_update(update));
  }
  set_peer_addresses(transport_, update);
  listener_(update);
}

bool MapFollower::is_fork(const wire::MapUpdate& update) const {
  if (const auto hash = find_revision_hash(update, persisted_revision_); persisted_revision_ > 0 && hash)
    return *hash != persisted_hash_;
  const wire::ClusterSettings* settings = find_latest_settings();
  const uint64_t generation = settings == nullptr ? 0 : get_generation(*settings);
  // Only an applied generation is exempt. A promise is given before the recovery's map is known.
  if (generation == 0 || get_first_revision(get_generation(update.settings())) <= persisted_revision_ ||
      std::ranges::count(update.settings().generations(), generation) > 0) {
    return false;
  }
  // Neither recovery knew of the other. If each has declared disks lost instead of waiting for them, both may
  // have served, and the order of the generations does not tell which history the operator wants.
  const std::set<std::string_view> own_fences = list_fenced_uuids(outline_);
  const std::set<std::string_view> other_fences = list_fenced_uuids(update);
  return !std::ranges::includes(own_fences, other_fences) && !std::ranges::includes(other_fences, own_fences);
}

void MapFollower::follow_generation(uint64_t generation) {
  if (generation <= generation_) return;
  generation_ = generation;
  store_state();
}

void MapFollower::persist_state(const wire::MapUpdate& update) {
  generation_ = std::max(generation_, get_generation(map_.get_settings()));
  persisted_revision_ = map_.get_revision();
  persisted_hash_ = map_.get_hash();
  const bool was_outline_unmerged =
      std::exchange(is_outline_unmerged_, find_recovery_lacking_outline(map_, outline_) != 0);
  if (!is_outline_unmerged_ && (was_outline_unmerged || is_outline_outdated(outline_, map_, update)))
    set_outline(make_map_outline(map_));
  store_state();
}

void MapFollower::store_state() {
  // Concatenated messages parse as one.
  wire::MapUpdate suffix;
  suffix.set_followed_generation(generation_);
  state_file_.store(fmt::format("{} {} {}\n{}{}", kStateVersion, persisted_revision_, persisted_hash_,
                                serialized_outline_, suffix.SerializeAsString()));
}

void MapFollower::retain_delta(wire::MapUpdate packed) {
  delta_bytes_ += packed.ByteSizeLong();
  deltas_.push_back(std::move(packed));
  while (deltas_.size() > kMaxDeltaCount || (deltas_.size() > 1 && delta_bytes_ > kMaxDeltaBytes)) {
    delta_bytes_ -= deltas_.front().ByteSizeLong();
    deltas_.pop_front();
  }
}

void MapFollower::handle_request(PeerId sender, const wire::MapRequest& request) {
  if (is_controller(sender)) follow_generation(request.generation());
  send_updates(sender, request.revision());
}

void MapFollower::send_updates(PeerId peer, Revision revision) {
  if (revision >= map_.get_revision() ||
      transport_.get_queued_bytes(peer, Lane::kControl) > kMaxQueuedBytes) {
    return;
  }
  const auto send_update = [&](const wire::MapUpdate& update) {
    wire::PeerMessage message;
    *message.mutable_map_update() = update;
    transport_.send(peer, Lane::kControl, message);
  };
  const uint64_t missing_count = map_.get_revision() - revision;
  // A restarted peer reports revision 0, and refuses deltas below its persisted revision.
  if (revision > 0 && missing_count <= deltas_.size()) {
    std::for_each(deltas_.end() - static_cast<ptrdiff_t>(missing_count), deltas_.end(), send_update);
    return;
  }
  if (complete_.revision() != map_.get_revision()) complete_ = pack_update(map_.make_complete_update());
  send_update(complete_);
}

}  // namespace twinstore
