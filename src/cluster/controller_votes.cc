#include "cluster/controller_votes.h"

namespace twinstore {

std::set<PeerId> list_intended_voters(const wire::ClusterSettings& settings) {
  const wire::QuorumPin& pin = settings.quorum_pin();
  std::set<PeerId> voters;
  for (const wire::NodeInfo& controller : settings.controllers()) {
    const bool has_vote = !settings.has_quorum_pin() || controller.site() == pin.site() ||
                          std::ranges::count(pin.other_voters(), controller.id()) > 0;
    if (has_vote && !controller.is_leaving()) voters.insert(controller.id());
  }
  return voters;
}

std::optional<SiteId> get_pinned_site(const wire::ClusterSettings& settings) {
  return settings.has_quorum_pin() ? std::optional(settings.quorum_pin().site()) : std::nullopt;
}

const wire::NodeInfo* find_controller(const wire::ClusterSettings& settings, PeerId id) {
  const auto row = std::ranges::find(settings.controllers(), id, &wire::NodeInfo::id);
  return row == settings.controllers().end() ? nullptr : &*row;
}

}  // namespace twinstore
