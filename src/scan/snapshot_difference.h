#pragma once

#include "transaction/snapshot/record_snapshot.h"

namespace twinstore {

// A read of the keys and digests of one page of records from `start_key` on.
wire::ScanRead make_digest_list_read(uint64_t call_id, const std::string& start_key, WorkClass work_class);

// Compares the replies of two snapshots to such a read, up to the end of the shorter one.
RecordSnapshot::KeyPage list_differing_keys(const wire::ScanReadReply& left,
                                            const wire::ScanReadReply& right);

}  // namespace twinstore
