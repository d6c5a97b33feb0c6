#pragma once

#include "disk/disk.h"
#include "storage/disk_claim.h"

namespace twinstore {

// These block.

Result<DiskIdentity> read_disk_identity(Disk& disk);

// Durably stores `label`, unless the disk has it.
Result<> write_label(Disk& disk, const DiskLabel& label);

// Durably adds the claim's incarnation to the disk's recent ones, and returns them.
Result<std::vector<Incarnation>> store_incarnation(Disk& disk, const DiskClaim& claim);

}  // namespace twinstore
