#pragma once

// A destructive change acts only on reports that are newer than its call. The failure detector's view can be
// a suspicion timeout old, and counts copies that were destroyed meanwhile.

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"
#include "controller/report_table.h"

namespace twinstore {

// The DiskView::reason of a disk that may be working, but has not shown that since the call.
inline constexpr std::string_view kUnconfirmedDiskReason = "it has not reported since the command";

// Separates the evidence from before a call from the later evidence.
struct EvidenceBarrier {
  // Committed after the call arrived. No delay lets an earlier report show it.
  Revision revision = 0;
  // When the call arrived.
  Time time{};
};

// Whether `call` fences or abandons data, or is the dry run of such a change.
bool is_destructive_call(const wire::AdminCall& call);

// How long every working disk takes to pass a barrier.
Duration get_evidence_timeout(const Timing& timing);

// Removes from `view` the reports from before `barrier`. A disk stays in service only if it has completed an
// operation since. Returns false if waiting for further reports could change the result.
bool discard_earlier_evidence(const ClusterMap& map, const ReportTable& reports, EvidenceBarrier barrier,
                              ClusterView& view);

}  // namespace twinstore
