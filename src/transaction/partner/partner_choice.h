#pragma once

#include "replication/context.h"

namespace twinstore {

// Chooses the commit log in the other site that coordinates this node's transactions on volumes of that site.
class PartnerChoice {
 public:
  explicit PartnerChoice(const NodeContext& context) : context_(context) {}

  // Returns 0 if this node's own log is the better coordinator of `plan`.
  [[nodiscard]] VolumeId find_partner_log(const wire::TransactionPlan& plan, WorkClass priority);

 private:
  [[nodiscard]] VolumeId choose_log() const;

  const NodeContext& context_;
  // The choice in the map of `revision_`.
  VolumeId log_ = 0;
  Revision revision_ = 0;
};

}  // namespace twinstore
