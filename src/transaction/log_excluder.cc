#include "transaction/log_excluder.h"

#include <algorithm>

#include "cluster/generation.h"
#include "common/check.h"

namespace twinstore {

std::span<const VolumeId> get_excluded_logs(const wire::VolumeInfo& volume,
                                            const wire::LogExclusion& exclusion) {
  // A salvage or a forced recovery may have lost the command that withdrew the exclusion (X3).
  if (exclusion.epoch() < volume.salvage_epoch() || is_of_earlier_generation(volume, exclusion.epoch()))
    return {};
  return {exclusion.logs().data(), static_cast<size_t>(exclusion.logs_size())};
}

std::span<const VolumeId> LogExcluder::get_committed_logs() const {
  const wire::LogExclusion& exclusion = owner_.state.get_log_exclusion();
  if (exclusion.logs().empty()) return {};
  return get_excluded_logs(owner_.node.map.get_volume(owner_.volume), exclusion);
}

bool LogExcluder::has_excluded_dead_logs() const {
  return std::ranges::includes(get_committed_logs(), detector_.get_dead_logs());
}

bool LogExcluder::admit_lock(const wire::Lock& lock) {
  // A successor may find either command as the last one (X2).
  const bool is_excluded = std::ranges::binary_search(get_committed_logs(), lock.log());
  const bool is_proposed = proposal_ && std::ranges::binary_search(proposal_->logs(), lock.log());
  if (!is_excluded && !is_proposed) return true;
  TWINSTORE_PROBE("exclusion.hold_lock");
  if (Tenure{lock.log_tenure()} == get_tenure(owner_.node.map, lock.log())) detector_.record_lock(lock.log());
  propose_change();
  return false;
}

bool LogExcluder::try_secure_timestamp(Timestamp timestamp) {
  // A successor takes the clocks of the logs that it asks (L12). With one failure domain left, the map's
  // timestamp floor has this role (L17).
  if ((!proposal_ && get_committed_logs().empty()) || !owner_.can_log()) return true;
  if (owner_.state.get_max_timestamp() >= timestamp) return true;
  TWINSTORE_PROBE("exclusion.log_closed_timestamp");
  required_timestamp_ = std::max(required_timestamp_, timestamp);
  propose_change();
  return false;
}

void LogExcluder::handle_commit() {
  if (!proposal_ || owner_.state.get_log_exclusion().timestamp() != proposal_->timestamp()) return;
  proposal_.reset();
  on_change_();
}

void LogExcluder::propose_change() {
  if (proposal_ || !owner_.can_log()) return;
  std::vector<VolumeId> logs = detector_.get_dead_logs();
  // The commits of the log's finished attempts precede the command in the volume's log (X1).
  std::erase_if(logs, [&](VolumeId log) { return participant_.has_attempt_of(log); });
  if (std::ranges::equal(logs, get_committed_logs()) &&
      required_timestamp_ <= owner_.state.get_max_timestamp())
    return;
  TWINSTORE_PROBE("exclusion.propose_change");
  wire::LogExclusion& exclusion = proposal_.emplace();
  exclusion.mutable_logs()->Assign(logs.begin(), logs.end());
  exclusion.set_epoch(owner_.mirror.get_config().epoch());
  exclusion.set_timestamp(owner_.clock.generate_timestamp());
  owner_.log.add_command(CommandKind::kLogExclusion, exclusion);
  owner_.log.flush_soon();
}

}  // namespace twinstore
