#include "controller/volume_size.h"

#include <algorithm>

#include "cluster/status.h"

namespace twinstore {
namespace {

// Fractions of a disk. Above the second, a stale copy could not be replaced beside its successor.
constexpr double kLargeFraction = 0.25;
constexpr double kMaxFraction = 0.5;
// Below kFullFraction, at which all volumes of the disk would refuse writes.
constexpr double kMaxLogFraction = 0.92;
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

double get_fraction(const wire::DiskReport& report, uint64_t bytes) {
  return static_cast<double>(bytes) / static_cast<double>(report.capacity_bytes());
}

// A log-only member cannot trim, because its entries are the second copy of acknowledged writes.
bool is_log_full(const ClusterView& view, const wire::VolumeInfo& volume) {
  const double margin = volume.size() == wire::VOLUME_SIZE_LOG_FULL ? kHysteresis : 0;
  return volume.lacks_room() &&
         std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
           const wire::DiskReport* report = view.disks[member.disk()].report;
           return member.is_log_only() && report != nullptr &&
                  is_filled_above(*report, kMaxLogFraction - margin);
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

wire::VolumeSize assess_volume_size(const ClusterView& view, const wire::VolumeInfo& volume) {
  if (is_log_full(view, volume)) return wire::VOLUME_SIZE_LOG_FULL;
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
