#include "feed/change_position.h"

#include <absl/strings/escaping.h>
#include <xxhash.h>

#include "common/key_range.h"
#include "common/keys.h"
#include "common/text.h"
#include "twinstore/wire/change.pb.h"

namespace twinstore {
namespace {

constexpr uint32_t kTokenVersion = 1;

// A token with this many more volumes than the cluster is parsed, to tell whether it is another cluster's.
constexpr size_t kExtraVolumeCount = 512;

// A token may have a new volume before its takeover has made the commit logs apply the map (L16).
// For this long, even a confirmed map without it does not show that the cluster has lost the volume.
constexpr int64_t kSplitPropagationSeconds = 60;

// A token has four integers of up to 10 bytes and a nonce for each volume, and a few more, in base64.
size_t get_max_token_bytes(size_t volume_count) { return 256 + 59 * volume_count; }

// A stored token without `nonces` may have them packed into its positions. From the highest bit, a packed
// epoch has kPackedFlag, the nonce and the epoch's low bits. A packed index has the epoch's other bits and
// the index.
constexpr uint64_t kPackedFlag = uint64_t{1} << 63;
constexpr uint64_t kLowEpochLimit = uint64_t{1} << 31;
constexpr uint64_t kPackedIndexLimit = uint64_t{1} << 42;

void unpack_nonce(ChangePosition::Cursor& cursor) {
  const auto [epoch, index] = cursor.last_read;
  if (epoch < kPackedFlag) return;
  cursor.nonce = (epoch - kPackedFlag) / kLowEpochLimit;
  cursor.last_read = {index / kPackedIndexLimit * kLowEpochLimit + epoch % kLowEpochLimit,
                      index % kPackedIndexLimit};
}

// In order of id. Volumes are only ever added, with higher ids.
std::vector<VolumeId> list_volumes(const ClusterMap& map, const v1::ReadChangesRequest& request) {
  const std::string& prefix = request.prefix();
  const wire::KeyspaceInfo* tagged =
      find_key_tag(prefix) ? map.find_keyspace(get_keyspace_name(prefix)) : nullptr;
  if (tagged != nullptr && !request.includes_outcomes())
    return {map.find_volume(tagged->first_volume()) != nullptr ? map.find_key_volume(prefix)
                                                               : tagged->first_volume()};
  std::vector<VolumeId> volumes;
  for (const wire::KeyspaceInfo& keyspace : map.get_settings().keyspaces()) {
    if (!KeyRange::from_prefix(prefix).overlaps_keyspace(keyspace.name())) continue;
    std::ranges::copy(map.list_keyspace_volumes(keyspace), std::back_inserter(volumes));
  }
  std::ranges::sort(volumes);
  return volumes;
}

}  // namespace

Result<ChangePosition> ChangePosition::parse_request(const ClusterMap& map,
                                                     const v1::ReadChangesRequest& request,
                                                     uint64_t wall_micros) {
  const std::vector<VolumeId> volumes = list_volumes(map, request);
  if (request.prefix().size() > kMaxKeyBytes || volumes.empty()) {
    return make_map_error(
        ErrorCode::kInvalidArgument,
        "prefix is {}; expected the start of a key of an existing keyspace, of at most {} bytes",
        quote_text(request.prefix()), kMaxKeyBytes);
  }
  const wire::ClusterSettings& settings = map.get_settings();
  const std::string feed = fmt::format("{} {} {} {}", settings.cluster_id(), settings.creation_micros(),
                                       request.includes_outcomes(), request.prefix());
  ChangePosition position{.feed_hash = XXH64(feed.data(), feed.size(), 0)};
  std::string bytes;
  wire::ChangePosition token;
  if (!request.token().empty()) {
    // Parsing a long token would block the event loop.
    const size_t token_bytes = request.token().size();
    const bool is_too_long = token_bytes > get_max_token_bytes(kMaxVolumeId);
    size_t known_count = 0;
    for (const wire::KeyspaceInfo& keyspace : settings.keyspaces())
      known_count += get_target_volume_count(keyspace);
    if (!is_too_long && token_bytes > get_max_token_bytes(known_count + kExtraVolumeCount)) {
      return make_map_error(ErrorCode::kAborted,
                            "token has expired: its {} bytes are too many for the cluster's {} volumes; "
                            "start a new feed, and then scan the records",
                            token_bytes, known_count);
    }
    if (is_too_long || !absl::WebSafeBase64Unescape(request.token(), &bytes) ||
        !token.ParseFromString(bytes) || token.format_version() != kTokenVersion ||
        token.epochs_size() != token.indexes_size() || token.closed_offsets_size() != token.indexes_size() ||
        token.next_bytes() > kMaxEntryBytes ||
        (!token.nonces().empty() && token.nonces_size() != token.indexes_size()) ||
        (!token.delivered_timestamps().empty() &&
         token.delivered_timestamps_size() != token.indexes_size()) ||
        std::cmp_greater_equal(token.next_volume_index(), token.indexes_size())) {
      return make_error(ErrorCode::kInvalidArgument, "token is not a nextToken from ReadChanges");
    }
    if (token.feed_hash() != position.feed_hash)
      return make_error(ErrorCode::kInvalidArgument,
                        "token belongs to another cluster, prefix or includesOutcomes");
    if (std::cmp_greater(token.indexes_size(), volumes.size())) {
      const auto age_seconds = static_cast<int64_t>(wall_micros / 1'000'000 - token.split_seconds());
      if (-kSplitPropagationSeconds < age_seconds && age_seconds < kSplitPropagationSeconds)
        return make_error(ErrorCode::kUnavailable, "token has a volume that this node's cluster map lacks");
      return make_map_error(ErrorCode::kAborted,
                            "token has expired: it has a keyspace that the cluster has lost; start a new "
                            "feed, and then scan the records");
    }
  }
  position.start_version = token.start_version();
  position.next_cursor_index = token.next_volume_index();
  position.next_bytes = token.next_bytes();
  position.split_seconds = token.split_seconds();
  position.initial_complete_version = token.complete_version();
  for (int index = 0; index < token.indexes_size(); ++index) {
    position.cursors.push_back(
        {volumes[index],
         {token.epochs(index), token.indexes(index)},
         token.complete_version() + token.closed_offsets(index),
         token.nonces().empty() ? 0 : token.nonces(index),
         token.delivered_timestamps().empty() ? 0 : token.delivered_timestamps(index)});
    if (token.nonces().empty()) unpack_nonce(position.cursors.back());
  }
  position.add_new_volumes(map, request, wall_micros);
  for (Cursor& cursor : position.cursors) cursor.share = map.get_key_share(cursor.volume);
  return position;
}

void ChangePosition::limit_complete_version(const v1::ReadChangesRequest& request,
                                            Timestamp map_confirmation) {
  if (get_keyspace_name(request.prefix()).empty())
    max_complete_version = std::max(initial_complete_version, map_confirmation);
}

void ChangePosition::add_new_volumes(const ClusterMap& map, const v1::ReadChangesRequest& request,
                                     uint64_t wall_micros) {
  const std::vector<VolumeId> volumes = list_volumes(map, request);
  while (cursors.size() < volumes.size()) {
    const VolumeId volume = volumes[cursors.size()];
    const VolumeId parent_volume = map.get_splits().get_parent(volume);
    const auto parent = std::ranges::lower_bound(cursors, parent_volume, {}, &Cursor::volume);
    const bool has_parent = parent != cursors.end() && parent->volume == parent_volume;
    split_seconds = wall_micros / 1'000'000;
    Cursor cursor = has_parent ? *parent : Cursor{.closed_timestamp = initial_complete_version};
    cursor.volume = volume;
    cursors.push_back(std::move(cursor));
  }
}

Timestamp ChangePosition::get_complete_version() const {
  return std::min(std::ranges::min(cursors, {}, &Cursor::closed_timestamp).closed_timestamp,
                  max_complete_version);
}

std::string ChangePosition::format_token() const {
  wire::ChangePosition token;
  token.set_format_version(kTokenVersion);
  token.set_feed_hash(feed_hash);
  token.set_start_version(start_version);
  token.set_complete_version(get_complete_version());
  token.set_next_volume_index(next_cursor_index);
  token.set_next_bytes(next_bytes);
  token.set_split_seconds(split_seconds);
  const bool has_delivered_timestamp = std::ranges::any_of(cursors, &Cursor::delivered_timestamp);
  for (const Cursor& cursor : cursors) {
    if (has_delivered_timestamp) token.add_delivered_timestamps(cursor.delivered_timestamp);
    token.add_epochs(cursor.last_read.epoch);
    token.add_indexes(cursor.last_read.index);
    token.add_nonces(cursor.nonce);
    token.add_closed_offsets(cursor.closed_timestamp - token.complete_version());
  }
  return absl::WebSafeBase64Escape(token.SerializeAsString());
}

}  // namespace twinstore
