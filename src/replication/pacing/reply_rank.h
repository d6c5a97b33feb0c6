#pragma once

#include "cluster/cluster_map.h"
#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// Whether `target` is in the home site of `volume`, and the owner is not.
bool awaits_failback(const ClusterMap& map, VolumeId volume, DiskId target);

// A source sends its replies in ascending order of this rank: by risk, and then by their keyspace's priority.
// The short ones that give a snapshot's size pass all priorities, and those that end a repair pass the chunks
// of theirs.
//
// Chunks follow the order of FetchScheduler, so that copies finish one after another. Copies that shared the
// source equally would all finish at the end, and only then be sources for their site's second copies.
uint64_t rank_reply(const ClusterMap& map, const wire::Fetch& fetch);

}  // namespace twinstore
