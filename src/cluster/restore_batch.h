#pragma once

#include "cluster/cluster_map.h"
#include "common/restore_history.h"
#include "common/text.h"

namespace twinstore {

// Fails with kFailedPrecondition if `sender`, the restore whose transaction writes `key`, is not the key's
// latest.
inline Result<> check_restore_is_latest(const RestoreHistory& history, const v1::Restore& sender,
                                        std::string_view key) {
  if (history.find_latest_restore(key) == &sender) return {};
  return make_error(ErrorCode::kFailedPrecondition, "a later restore of {} has replaced this one",
                    quote_text(key));
}

}  // namespace twinstore
