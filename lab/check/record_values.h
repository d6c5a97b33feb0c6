#pragma once

#include "lab/check/transaction_table.h"

namespace twinstore {

// Checks that the writes to `record` explain the version and value of each observation.
//
// An observation whose version nothing explains is reported and removed. For a version that only an open
// write explains, a placeholder with kNoOperation is added to `committed_writes`. Afterwards every
// observation's version is 0 or that of an entry there.
void check_record_values(RecordHistory& record, AnomalyLog& anomalies);

}  // namespace twinstore
