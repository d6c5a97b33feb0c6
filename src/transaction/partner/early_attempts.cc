#include "transaction/partner/early_attempts.h"

#include "common/check.h"

namespace twinstore {
namespace {

// A coordinator probes for the votes that it lacks, so dropping one only costs time.
constexpr Duration kHoldDuration = 1s;
constexpr size_t kMaxHeldAttemptCount = 4096;

}  // namespace

bool EarlyAttempts::can_adopt(AttemptId attempt) const {
  const auto watermark = watermarks_.find(get_series(attempt));
  return watermark == watermarks_.end() || attempt > watermark->second;
}

void EarlyAttempts::hold_message(AttemptId attempt, wire::PeerMessage message, Time now) {
  if (!can_adopt(attempt) || held_.size() >= kMaxHeldAttemptCount) return;
  TWINSTORE_PROBE("partner.hold_early_message");
  held_.try_emplace(attempt, now + kHoldDuration).first->second.messages.push_back(std::move(message));
}

std::optional<std::vector<wire::PeerMessage>> EarlyAttempts::try_adopt(AttemptId attempt) {
  if (!can_adopt(attempt)) {
    TWINSTORE_PROBE("partner.refuse_adoption");
    return std::nullopt;
  }
  watermarks_[get_series(attempt)] = attempt;
  const auto held = held_.extract(attempt);
  return held.empty() ? std::vector<wire::PeerMessage>() : std::move(held.mapped().messages);
}

void EarlyAttempts::forbid_adoption(AttemptId attempt) {
  if (can_adopt(attempt)) watermarks_[get_series(attempt)] = attempt;
}

void EarlyAttempts::remove_expired(Time now) {
  std::erase_if(held_, [&](const auto& entry) { return entry.second.expiry <= now; });
}

}  // namespace twinstore
