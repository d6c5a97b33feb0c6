#include "sim/feed_model.h"

#include <algorithm>

namespace twinstore::sim {

Result<> FeedModel::apply_page(const v1::ReadChangesResponse& page) {
  for (const v1::Change& change : page.changes()) {
    if (Result<> applied = apply_change(change); !applied) return applied;
  }
  if (page.complete_version() < complete_version) {
    return make_error(ErrorCode::kInternal, "complete_version fell from {} to {}", complete_version,
                      page.complete_version());
  }
  complete_version = page.complete_version();
  start_version = page.start_version();
  token = page.next_token();
  return {};
}

Result<> FeedModel::apply_change(const v1::Change& change) {
  const v1::Record& record = change.record();
  const auto reject_change = [&](std::string_view cause) {
    return make_error(ErrorCode::kInternal, "the change {{{:.300}}} {}", change.ShortDebugString(), cause);
  };
  if (change.commit_version() <= complete_version)
    return reject_change(fmt::format("follows complete_version {}", complete_version));
  Timestamp& stored_version = stored_versions_[record.key()];
  if (const auto known = records.find(record.key()); known != records.end()) {
    const v1::Record& previous = known->second;
    if (std::max(record.version(), change.commit_version()) < previous.version())
      return reject_change(fmt::format("follows version {}", previous.version()));
    if (change.commit_version() <= stored_version && previous.version() >= stored_version)
      return reject_change("keeps the stored version, so a condition on the previous record would hold");
    if (change.has_delta() && record.value().integer() != previous.value().integer() + change.delta())
      return reject_change(fmt::format("follows the value {}", previous.value().integer()));
  }
  records[record.key()] = record;
  stored_version = std::max(stored_version, change.commit_version());
  return {};
}

}  // namespace twinstore::sim
