#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/result.h"

namespace twinstore {

// Names the disk of a cluster map that a directory holds. It is stored before any data, and never changes.
struct DiskLabel {
  std::string cluster_id;
  DiskId disk = 0;

  bool operator==(const DiskLabel&) const = default;
};

// What a directory says about itself, read without changing it.
struct DiskIdentity {
  // None on an empty disk and on one of format 2. Several if one directory was copied over another.
  std::vector<DiskLabel> labels;
  bool has_data = false;
  // Empty without a readable manifest.
  std::string uuid;
  // Every UUID that this data has had, as far as disk format 4 has recorded it. No damage erases these.
  std::vector<std::string> recorded_uuids;
};

// On whose behalf a disk is opened.
struct DiskClaim {
  DiskLabel label;
  // The incarnation that this open begins.
  Incarnation incarnation = 0;
  // The one that the map names; 0 if none.
  Incarnation registered_incarnation = 0;
  // Runs on any thread, before the disk is changed. An error fails the open.
  std::function<Result<>(const DiskIdentity&)> check_identity = [](const DiskIdentity&) {
    return Result<>();
  };
};

// The name of the empty file that stores `label`.
inline std::string format_label(const DiskLabel& label) {
  return fmt::format("cluster-{}.disk-{}", label.cluster_id, label.disk);
}

// Adds the claim's incarnation to a disk's recent ones, oldest first. A disk without any is taken to have
// had the registered one.
inline void add_incarnation(std::vector<Incarnation>& incarnations, const DiskClaim& claim) {
  constexpr size_t kMaxIncarnationCount = 64;
  if (incarnations.empty()) incarnations.push_back(claim.registered_incarnation);
  incarnations.push_back(claim.incarnation);
  // The registered one outlasts any number of opens that no controller registers.
  if (incarnations.size() > kMaxIncarnationCount)
    incarnations.erase(incarnations.begin() + (incarnations.front() == claim.registered_incarnation ? 1 : 0));
}

}  // namespace twinstore
