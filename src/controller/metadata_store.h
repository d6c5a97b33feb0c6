#pragma once

#include <set>
#include <vector>

#include "common/ids.h"
#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// The linearizable store of the cluster map: etcd in the server. Call from the event loop. Completions
// run on the loop, never inline, and always within a bounded time.
class MetadataStore {
 public:
  virtual ~MetadataStore() = default;

  // Whether the member beside this controller believes that it leads. Only a hint: commit() is safe
  // with any number of callers.
  [[nodiscard]] virtual bool is_leader() const = 0;
  // Whether that member's disk is too slow for it to vote within an election.
  [[nodiscard]] virtual bool has_slow_disk() const { return false; }
  // Asks this member, if it leads, to hand leadership to the member beside `controller`.
  virtual void transfer_leadership(PeerId controller) = 0;
  // The latest known controllers. The store moves its votes to list_intended_voters(settings), one member at
  // a time and only as far as it keeps a quorum.
  virtual void set_controllers(const wire::ClusterSettings& /*settings*/) {}
  // The controllers whose members count toward a quorum, or may, because their change is undecided. Empty if
  // unknown.
  [[nodiscard]] virtual std::set<PeerId> list_voters() const { return {}; }
  // The one among them whose change is undecided, or 0.
  [[nodiscard]] virtual PeerId find_changing_voter() const { return 0; }

  // Returns, in order, the updates that bring revision `known` to the latest one. The first may be
  // complete. It returns none if the store holds no later revision.
  virtual void load(Revision known, Completion<std::vector<wire::MapUpdate>> done) = 0;

  // Stores `update` if the latest revision is update.revision() - 1 with hash update.previous_hash().
  // Fails with kAborted if it is not. After an error that satisfies is_outcome_unknown(), the update may have
  // been stored, or may be stored later. After any other, it never is.
  virtual void commit(wire::MapUpdate update, Completion<> done) = 0;
  // Replaces the updates up to `complete.revision()`, which is committed, with `complete`.
  virtual void compact(wire::MapUpdate complete, Completion<> done) = 0;
};

}  // namespace twinstore
