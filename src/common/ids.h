#pragma once

#include <cstdint>

namespace twinstore {

// Node, disk and volume ids start at 1; 0 means none.
using NodeId = uint32_t;
using DiskId = uint32_t;
using VolumeId = uint32_t;
using SiteId = uint32_t;
// A NodeId, or kFirstControllerId plus a controller's index.
using PeerId = uint32_t;

using Epoch = uint64_t;
using LogIndex = uint64_t;
using Revision = uint64_t;
using Incarnation = uint64_t;
// Hybrid logical time: microseconds since 1970, never decreasing.
using Timestamp = uint64_t;

inline constexpr SiteId kWitnessSite = 2;
inline constexpr PeerId kFirstControllerId = 60000;

// Commit logs are mirrored like the volumes of keyspaces, and are numbered from here.
inline constexpr VolumeId kFirstCommitLogId = 100001;

constexpr bool is_commit_log(VolumeId volume) { return volume >= kFirstCommitLogId; }
constexpr bool is_controller(PeerId peer) { return peer >= kFirstControllerId; }

// Scheduling class, highest priority first. Clients may claim the first three.
enum class WorkClass : uint8_t { kCounter, kBatch, kReport, kResync, kScrub };
inline constexpr int kWorkClassCount = 5;

}  // namespace twinstore
