#pragma once

#include <absl/container/inlined_vector.h>

#include "common/ids.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// The vote of a volume that has committed `prepare`.
wire::Vote make_prepared_vote(const wire::Prepare& prepare, v1::Durability durability);

// Derives an attempt's decision from its participants' votes. The attempt is committed exactly if every
// participant has committed its prepare, so a coordinator and any resolver reach the same decision.
class VoteTally {
 public:
  explicit VoteTally(const wire::Prepare& prepare);

  // Ignores a repeated KIND_PREPARED, and KIND_EXPIRED, which says nothing. A participant that voted
  // KIND_PREPARED may later report the decision.
  void add_vote(const wire::Vote& vote);

  [[nodiscard]] bool is_decided() const { return missing_.empty(); }
  [[nodiscard]] const auto& get_missing_volumes() const { return missing_; }
  // Once decided. It names no volume.
  [[nodiscard]] const wire::Decision& get_decision() const { return decision_; }

 private:
  absl::InlinedVector<VolumeId, 8> missing_;
  wire::Decision decision_;
};

}  // namespace twinstore
