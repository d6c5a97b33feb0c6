#pragma once

#include "cluster/status.h"

namespace twinstore {

// The period of the request counts in wire::ServiceReport.
inline constexpr Duration kCounterWindow = 5s;
// A cluster that meets its latency objective of 500 ms can miss a shorter timeout, so such a failure says
// nothing about the cluster. The margin covers clients that send the time that remains of 500 ms.
inline constexpr Duration kMinCounterTimeout = 400ms;

// Sets `counters`, each volume's and commit log's `service`, and the summaries' `unavailable_count`. Their
// other fields, and the disks of `status`, are complete.
void add_counter_service(const ClusterMap& map, const StatusEvidence& evidence,
                         v1::GetStatusResponse& status);

// Whether over 1% of the recent counter requests failed. A few do in any cluster.
bool are_counters_failing(const v1::CounterService& counters);

}  // namespace twinstore
