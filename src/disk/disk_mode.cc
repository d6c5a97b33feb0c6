#include "disk/disk_mode.h"

namespace twinstore {

Result<DiskMode> parse_disk_mode(std::string_view name) {
  if (name == "modelled") return DiskMode::kModelledSsd;
  for (const DiskMode mode : {DiskMode::kReal, DiskMode::kModelledSsd, DiskMode::kModelledHdd}) {
    if (name == get_disk_mode_name(mode)) return mode;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "disk mode '{}' is not one of real, modelled-ssd and modelled-hdd", name);
}

std::string_view get_disk_mode_name(DiskMode mode) {
  if (mode == DiskMode::kReal) return "real";
  return mode == DiskMode::kModelledSsd ? "modelled-ssd" : "modelled-hdd";
}

}  // namespace twinstore
