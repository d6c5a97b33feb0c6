#pragma once

#include "cluster/cluster_map.h"
#include "common/restore_history.h"
#include "common/text.h"

namespace twinstore {

// Fails with kFailedPrecondition if `sender`, the restore whose transaction writes `key`, may not be the
// key's latest.
inline Result<> check_restore_is_latest(const RestoreHistory& history, const v1::Restore& sender,
                                        std::string_view key) {
  if (history.find_latest_restore(key) == &sender && !history.has_later_summary(key, sender.begin_version()))
    return {};
  return make_error(ErrorCode::kFailedPrecondition, "a later restore of {} has replaced this one",
                    quote_text(key));
}

// For a request of a restore that has begun, and that the map no longer lists.
inline tl::unexpected<Error> make_dropped_restore_error() {
  return make_error(ErrorCode::kFailedPrecondition,
                    "a later restore has replaced this one, or a rollback has discarded it");
}

}  // namespace twinstore
