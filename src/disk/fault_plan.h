#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"

namespace twinstore {

// The faults of one disk. The default values inject nothing; a limit of 0 means unlimited.
struct DiskFaults {
  // Every operation fails with an I/O error.
  bool is_failed = false;
  // Every operation blocks until the flag is cleared.
  bool is_hung = false;
  // Probability, from 0 to 1, that an operation fails.
  double error_probability = 0;
  // Probability, from 0 to 1, that a read returns one inverted bit. The file is not changed.
  double bit_flip_probability = 0;
  // Added to each read and sync.
  double latency_ms = 0;
  // Multiplies the service time of each operation; at least 1.
  double slowdown = 1;
  uint64_t bytes_per_second = 0;
  uint64_t operations_per_second = 0;
  // A write that would make the disk's files exceed this size fails with "no space".
  uint64_t capacity_bytes = 0;
  // Reads of the byte at this offset of the file with this inode number fail with EIO. 0 names no file.
  uint64_t unreadable_inode = 0;
  uint64_t unreadable_offset = 0;

  bool operator==(const DiskFaults&) const = default;
};

// The faults of a node's process.
struct NodeFaults {
  // Added to each peer message that the node receives.
  double peer_delay_ms = 0;
  // The event loop blocks for this long, again and again.
  double loop_delay_ms = 0;

  bool operator==(const NodeFaults&) const = default;
};

// The faults of one node and its disks. A disk that is not listed has none.
//
// JSON form, with the structs' field names. They and "node" are optional:
//   {"version": 1, "disks": {"17": {"is_hung": true}, "18": {"latency_ms": 20}}, "node": {"peer_delay_ms":
//   50}}
struct FaultPlan {
  std::map<DiskId, DiskFaults> disks;
  NodeFaults node{};

  bool operator==(const FaultPlan&) const = default;
};

// The name of the plan's file, in the directory of the node's configuration file.
inline constexpr std::string_view kFaultPlanFileName = "faults.json";

// Rejects unknown fields and values out of range.
Result<FaultPlan> parse_fault_plan(std::string_view json);
std::string format_fault_plan(const FaultPlan& plan);

// A missing file is an empty plan.
Result<FaultPlan> read_fault_plan(const std::filesystem::path& path);
// Replaces the file atomically.
Result<> write_fault_plan(const std::filesystem::path& path, const FaultPlan& plan);

}  // namespace twinstore
