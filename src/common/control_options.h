#pragma once

#include <cstdint>

namespace twinstore {

enum class AdmissionLaw : uint8_t {
  // Batch and report work each get a rate that follows the queueing delay.
  kRate,
  // Refuses them only while the delay is above their target. It needs no ramp-up, but admits in bursts, so
  // it is off; it exists for comparison (journal/admission-control.md).
  kThreshold,
  // Admits everything. Only for showing the collapse that admission control prevents.
  kOff,
};

enum class ResyncPacing : uint8_t {
  // Takes the link capacity that live traffic leaves, judged by the queueing delay.
  kDelay,
  // A fixed rate per source node. Off because no one rate suits every load; turn it on for a link that is
  // billed or policed by rate (journal/resync-pacing.md).
  kFixedRate,
  // Only for showing the rebuild storm.
  kOff,
};

// How a node sheds load and paces repair.
struct ControlOptions {
  AdmissionLaw admission = AdmissionLaw::kRate;
  ResyncPacing resync_pacing = ResyncPacing::kDelay;
  // With ResyncPacing::kFixedRate.
  uint64_t resync_bytes_per_second = 0;
};

}  // namespace twinstore
