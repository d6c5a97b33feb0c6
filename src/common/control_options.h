#pragma once

#include <cstdint>

namespace twinstore {

enum class AdmissionLaw : uint8_t {
  // See docs/admission.md.
  kWindow,
  // Admits everything. Only for showing the collapse that admission control prevents.
  kOff,
};

enum class ResyncPacing : uint8_t {
  // Takes the link capacity that live traffic leaves, judged by the round trip time of heartbeats.
  kDelay,
  // A fixed rate per source node. Off because no one rate suits every load; turn it on for a link that is
  // billed or policed by rate (journal/decisions/resync-pacing.md).
  kFixedRate,
  // Only for showing the rebuild storm.
  kOff,
};

// How a node sheds load and paces repair.
struct ControlOptions {
  AdmissionLaw admission = AdmissionLaw::kWindow;
  ResyncPacing resync_pacing = ResyncPacing::kDelay;
  // With ResyncPacing::kFixedRate.
  uint64_t resync_bytes_per_second = 0;
};

}  // namespace twinstore
