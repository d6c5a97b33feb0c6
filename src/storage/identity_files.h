#pragma once

#include "disk/disk.h"
#include "storage/disk_claim.h"

namespace twinstore {

// These block.

Result<DiskIdentity> read_disk_identity(Disk& disk);

// Durably stores `label`, unless the disk has it.
Result<> write_label(Disk& disk, const DiskLabel& label);

// Durably adds `uuid` to DiskIdentity::recorded_uuids.
Result<> record_uuid(Disk& disk, const std::string& uuid);
// Call before a directory without data is formatted.
Result<> remove_recorded_uuids(Disk& disk, const DiskIdentity& identity);

// Durably adds the claim's incarnation to the disk's recent ones, and returns them.
Result<std::vector<Incarnation>> store_incarnation(Disk& disk, const DiskClaim& claim);

}  // namespace twinstore
