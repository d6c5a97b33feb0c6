#pragma once

// The restores in the cluster map, and the writes that they forbid.

#include <span>
#include <vector>

#include "cluster/cluster_map.h"
#include "cluster/restore_identity.h"
#include "common/ids.h"
#include "common/key_range.h"
#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// Of two restores that overlap, the earlier comes first.
using RestoreList = google::protobuf::RepeatedPtrField<v1::Restore>;

ClusterIdentity get_cluster_identity(const wire::ClusterSettings& settings);
v1::ListRestoresResponse list_restores(const ClusterMap& map);

struct RestoreEntry {
  v1::Restore restore;
  ClusterIdentity cluster;
  ClusterIdentity source;
  KeyRange range;
};

// The restores that ran in `cluster`, which lists `restores`.
std::vector<RestoreEntry> decode_restores(const RestoreList& restores, const ClusterIdentity& cluster);

// The range with the same keys whose bounds are valid UTF-8, unless its end is that of all keys.
KeyRange make_text_range(KeyRange range);
// Returns whether `ranges` had a key of `removed`. All are results of make_text_range().
bool subtract_range(std::vector<KeyRange>& ranges, const KeyRange& removed);

struct RestoreRemainder {
  // Results of make_text_range(). If there is none, the restore has ended.
  std::vector<KeyRange> ranges;
  // The version at which it ended, or else UINT64_MAX.
  Timestamp end_version = UINT64_MAX;
};

// The keys of the first of `entries` that it has not finished, and that no later entry has finished or
// continued for the same job.
RestoreRemainder find_remainder(std::span<const RestoreEntry> entries);

// The unfinished restores that are the latest of some key.
std::vector<const v1::Restore*> list_blocking_restores(const RestoreList& restores);

// False only if check_restore_allows_write() succeeds for every key.
bool may_restore_forbid_write(const RestoreList& restores, std::string_view transaction_id);
// While a key's latest restore is unfinished, only that restore writes the key, and a restore writes nothing
// else. It writes outcome cells while no later restore overlaps it. Fails with kFailedPrecondition.
Result<> check_restore_allows_write(const RestoreList& restores, std::string_view transaction_id,
                                    std::string_view key);
// For a request of a restore that has begun, and that the map no longer lists.
tl::unexpected<Error> make_dropped_restore_error();

// A backup reads the outcomes from later snapshots than the records of `range`, which have `records_version`,
// and then lists `restores`. Fails with kAborted if one of those may have changed outcomes to match later
// records.
Result<> check_outcomes_match_records(const RestoreList& restores, const KeyRange& range,
                                      Timestamp records_version);

}  // namespace twinstore
