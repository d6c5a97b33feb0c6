#pragma once

// The marker of a running restore or undo.

#include "backup/repository.h"
#include "client/blocking_client.h"
#include "cluster/restore_history.h"

namespace twinstore {

// A recent version of the cluster, which serves as its time. It reads only the volumes of the range of
// `restore`, if that has any.
Result<Timestamp> read_cluster_version(BlockingClient& client, CallOptions options,
                                       const v1::Restore& restore);

// It stays in the repository after its destruction, so that an interrupted command can continue.
class OwnedMarker {
 public:
  // Makes the follower retain the moments from `retained_version` on. `restore` has the command's key range
  // and cluster, and `current_version` is that cluster's time. Fails, with advice for the operator, unless
  // the follower will find the marker. `repository` must outlive the result.
  static Result<OwnedMarker> create(const Repository& repository, Timestamp retained_version,
                                    Timestamp current_version, v1::Restore restore);

  // For a command that has changed nothing.
  [[nodiscard]] Result<> remove_own_marker() const { return repository_->remove_marker(marker_); }
  // For a command that has finished. Also removes the markers that preceded this one, and whose keys are
  // within its range, except those whose keys one of the cluster's `restores` still blocks.
  [[nodiscard]] Result<> remove_ended_markers(const RestoreList& restores = {}) const;

 private:
  OwnedMarker(const Repository& repository, RestoreMarker marker, v1::Restore restore,
              std::vector<RestoreMarker> earlier_markers)
      : repository_(&repository),
        marker_(marker),
        restore_(std::move(restore)),
        earlier_markers_(std::move(earlier_markers)) {}

  const Repository* repository_;
  RestoreMarker marker_;
  v1::Restore restore_;
  std::vector<RestoreMarker> earlier_markers_;
};

}  // namespace twinstore
