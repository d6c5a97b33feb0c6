#pragma once

// The changes of the map that add, move and remove controllers, and pin their quorum to a site.
// docs/controllers.md states the rules.

#include <array>
#include <set>

#include "controller/admin_changes.h"
#include "controller/evidence_timer.h"

namespace twinstore {

// What the active controller knows of all controllers, itself included.
struct ControllerStates {
  // See MetadataStore::list_voters().
  std::set<PeerId> voters;
  // Those that report.
  std::set<PeerId> live;
  // The live ones whose member has caught up and votes.
  std::set<PeerId> voting;
};

bool is_controller_change(const wire::AdminCall& call);
// As plan_admin_change(). It refuses a change that no steps which judge_vote_change() allows can complete.
Result<AdminChange> plan_controller_change(const ClusterMap& map, const ControllerStates& states,
                                           const wire::AdminCall& call);

// The steps that follow from those changes and from a site's drain.
class ControllerPlanner {
 public:
  // Call periodically, also on a standby controller, so that the timers are current at a takeover.
  void observe_controllers(const ClusterMap& map, const ControllerStates& states, Time now);
  void add_changes(const ClusterMap& map, const ControllerStates& states, wire::MapUpdate& update) const;

 private:
  // Whether a site's controllers have a quorum without the other site's, or would regain one without a pin.
  struct SiteQuorum {
    ConditionTimer loss_timer;
    ConditionTimer return_timer;
    bool is_lost = false;
    bool has_returned = false;
  };

  std::array<SiteQuorum, 2> sites_;
};

}  // namespace twinstore
