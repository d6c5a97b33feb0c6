#pragma once

#include <vector>

#include "cluster/cluster_map.h"
#include "common/keys.h"
#include "replication/lineage.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Of the changes that one read cannot divide.
inline constexpr size_t kMaxEntryBytes = 2 * kMaxRequestBytes;

// How far a reader has read a change feed. A token is its encoding, so no node keeps anything for a reader.
struct ChangePosition {
  struct Cursor {
    VolumeId volume = 0;
    LogPosition last_read;
    // No later entry has a commit up to this timestamp.
    Timestamp closed_timestamp = 0;
    // Of the epoch of `last_read`.
    uint32_t nonce = 0;
    // See wire::ChangeReadReply.
    Timestamp delivered_timestamp = 0;
    // The keys that the cursor stands for. The token omits it.
    wire::KeyShare share{};
  };

  // Validates `request`. Without a token, the cursors are at index 0.
  static Result<ChangePosition> parse_request(const ClusterMap& map, const v1::ReadChangesRequest& request,
                                              uint64_t wall_micros);

  // A keyspace that is newer than the cursors is read from the start of its logs. A volume that was split off
  // starts at its parent's position, which precedes the split (S7).
  void add_new_volumes(const ClusterMap& map, const v1::ReadChangesRequest& request, uint64_t wall_micros);

  // A keyspace within the prefix that the map lacks may have commits above `map_confirmation`.
  void limit_complete_version(const v1::ReadChangesRequest& request, Timestamp map_confirmation);

  [[nodiscard]] Timestamp get_complete_version() const;
  [[nodiscard]] std::string format_token() const;

  uint64_t feed_hash = 0;
  Timestamp start_version = 0;
  // That of the request's token.
  Timestamp initial_complete_version = 0;
  Timestamp max_complete_version = UINT64_MAX;
  // At least one.
  std::vector<Cursor> cursors;
  // See wire::ChangePosition.
  size_t next_cursor_index = 0;
  size_t next_bytes = 0;
  // When the position last gained a volume, by a split or with a keyspace.
  uint64_t split_seconds = 0;
};

}  // namespace twinstore
