#pragma once

#include <optional>
#include <span>

#include "transaction/dead_log_detector.h"
#include "transaction/participant.h"

namespace twinstore {

// The commit logs that a successor of the owner that logged `exclusion` need not ask. Ascending.
std::span<const VolumeId> get_excluded_logs(const wire::VolumeInfo& volume,
                                            const wire::LogExclusion& exclusion);

// An open owner's side of rules X1 to X4. It logs the dead commit logs in which the volume has no
// transaction, and gives them no vote until it has withdrawn that. The volume can then change its owner
// without them.
class LogExcluder {
 public:
  // `on_change` runs after each change has committed.
  LogExcluder(OwnerContext& owner, const Participant& participant, DeadLogDetector& detector, Task on_change)
      : owner_(owner), participant_(participant), detector_(detector), on_change_(std::move(on_change)) {}

  // Returns false if `lock` must wait for a change, which this starts.
  bool admit_lock(const wire::Lock& lock);
  // Whether a successor's clock will exceed the versions in a snapshot that is closed at `timestamp`. If not,
  // this logs the clock.
  bool try_secure_timestamp(Timestamp timestamp);
  // Call after the mirror may have committed entries.
  void handle_commit();
  // Proposes a change if one is due and none is in progress. Call only once the takeover has finished (X1).
  void propose_change();

  // Whether the exclusion of every dead log has committed.
  [[nodiscard]] bool has_excluded_dead_logs() const;

 private:
  [[nodiscard]] std::span<const VolumeId> get_committed_logs() const;

  OwnerContext& owner_;
  const Participant& participant_;
  DeadLogDetector& detector_;
  const Task on_change_;
  // In the volume's log, and not committed.
  std::optional<wire::LogExclusion> proposal_;
  // A snapshot waits until the volume has committed this timestamp.
  Timestamp required_timestamp_ = 0;
};

}  // namespace twinstore
