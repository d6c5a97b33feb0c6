#include "controller/volume_size.h"

#include <algorithm>

#include "cluster/status.h"

namespace twinstore {
namespace {

// Fractions of a disk. Above the second, a stale copy could not be replaced beside its successor.
constexpr double kLargeFraction = 0.25;
constexpr double kMaxFraction = 0.5;
// With some 20 copies, a disk can be balanced and is rebuilt from many others. A smaller volume than the
// minimum is quickly copied anyway, so only a large one is split on a small disk.
constexpr double kSplitFraction = 0.05;
constexpr uint64_t kMinSplitBytes = uint64_t{1} << 30;
static_assert(kSplitFraction < kLargeFraction && kLargeFraction < kMaxFraction);
// A log-only member's volume takes no puts above the first, and no outcomes of other volumes' puts above the
// second. At kFullFraction, all volumes of the disk would refuse writes.
constexpr double kMaxLogFraction = 0.92;
constexpr double kMaxOutcomeLogFraction = 0.94;
static_assert(kMaxLogFraction < kMaxOutcomeLogFraction && kMaxOutcomeLogFraction < kFullFraction);
// A state lasts until its threshold is undercut by this much.
constexpr double kHysteresis = 0.02;

const wire::DiskReport* find_report(const ClusterView& view, const wire::Member& member) {
  const wire::DiskReport* report = view.disks[member.disk()].report;
  return member.is_in_sync() && report != nullptr && report->capacity_bytes() != 0 ? report : nullptr;
}

uint64_t get_reported_bytes(const wire::DiskReport& report, VolumeId volume) {
  const auto found = std::ranges::find(report.large_volumes(), volume, &wire::VolumeBytes::volume);
  return found == report.large_volumes().end() ? 0 : found->bytes();
}

// Large volumes are in every report.
std::optional<uint64_t> find_measured_bytes(const wire::DiskReport& report, VolumeId volume) {
  if (const uint64_t bytes = get_reported_bytes(report, volume); bytes != 0) return bytes;
  const auto& volumes = report.usage().volumes();
  const auto found = std::ranges::lower_bound(volumes, volume, {}, &wire::VolumeBytes::volume);
  return found != volumes.end() && found->volume() == volume ? std::optional(found->bytes()) : std::nullopt;
}

double get_fraction(const wire::DiskReport& report, uint64_t bytes) {
  return static_cast<double>(bytes) / static_cast<double>(report.capacity_bytes());
}

// A log-only member cannot trim, because its entries are the second copy of acknowledged writes.
bool has_log_above(const ClusterView& view, const wire::VolumeInfo& volume, double fraction,
                   wire::VolumeSize state) {
  const double margin = volume.size() >= state ? kHysteresis : 0;
  return volume.lacks_room() &&
         std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
           const wire::DiskReport* report = view.disks[member.disk()].report;
           return member.is_log_only() && report != nullptr && is_filled_above(*report, fraction - margin);
         });
}

}  // namespace

uint64_t get_large_volume_bytes(const ClusterView& view, const wire::VolumeInfo& volume) {
  uint64_t bytes = 0;
  for (const wire::Member& member : volume.config().members()) {
    if (const wire::DiskReport* report = find_report(view, member))
      bytes = std::max(bytes, get_reported_bytes(*report, volume.id()));
  }
  return bytes;
}

std::optional<uint64_t> find_volume_bytes(const ClusterView& view, const wire::VolumeInfo& volume) {
  std::optional<uint64_t> bytes;
  for (const wire::Member& member : volume.config().members()) {
    if (const wire::DiskReport* report = find_report(view, member))
      bytes = std::max(bytes, find_measured_bytes(*report, volume.id()));
  }
  return bytes;
}

bool exceeds_split_size(const ClusterView& view, const wire::VolumeInfo& volume) {
  return std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
    const wire::DiskReport* report = find_report(view, member);
    if (report == nullptr) return false;
    const uint64_t bytes = find_measured_bytes(*report, volume.id()).value_or(0);
    return get_fraction(*report, bytes) > (bytes >= kMinSplitBytes ? kSplitFraction : kLargeFraction);
  });
}

wire::VolumeSize assess_volume_size(const ClusterView& view, const wire::VolumeInfo& volume) {
  for (const auto& [fraction, state] : {std::pair(kMaxOutcomeLogFraction, wire::VOLUME_SIZE_LOG_EXHAUSTED),
                                        std::pair(kMaxLogFraction, wire::VOLUME_SIZE_LOG_FULL)}) {
    if (has_log_above(view, volume, fraction, state)) return state;
  }
  const double large_margin = volume.size() == wire::VOLUME_SIZE_NORMAL ? 0 : kHysteresis;
  const double full_margin = volume.size() == wire::VOLUME_SIZE_FULL ? kHysteresis : 0;
  std::optional<wire::VolumeSize> size;
  for (const wire::Member& member : volume.config().members()) {
    const wire::DiskReport* report = find_report(view, member);
    if (report == nullptr) continue;
    const double fraction = get_fraction(*report, get_reported_bytes(*report, volume.id()));
    if (fraction <= kLargeFraction - large_margin) {
      size = size.value_or(wire::VOLUME_SIZE_NORMAL);
    } else if (fraction > kMaxFraction - full_margin ||
               is_filled_above(*report, kFillingFraction - full_margin)) {
      return wire::VOLUME_SIZE_FULL;
    } else {
      size = wire::VOLUME_SIZE_LARGE;
    }
  }
  return size.value_or(volume.size());
}

bool has_large_volume(const ClusterMap& map, const wire::DiskReport& report) {
  return std::ranges::any_of(report.large_volumes(), [&](const wire::VolumeBytes& large) {
    const wire::VolumeInfo* volume = map.find_volume(large.volume());
    const wire::Member* member = volume == nullptr ? nullptr : find_member(volume->config(), report.id());
    return member != nullptr && member->is_in_sync() && get_fraction(report, large.bytes()) > kLargeFraction;
  });
}

}  // namespace twinstore
