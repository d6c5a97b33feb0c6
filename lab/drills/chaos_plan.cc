#include "lab/drills/chaos_plan.h"

#include <algorithm>

namespace twinstore {

struct ChaosPlan::FaultKind {
  // Applied in order to one target.
  std::vector<std::string> actions;
  std::vector<std::string> target_kinds;
};

ChaosPlan::ChaosPlan(const Topology& topology, uint64_t seed) : topology_(topology), random_(seed) {
  for (const FaultKind& kind :
       {FaultKind{{"power-loss", "start"}, {"all"}}, FaultKind{{"kill", "start"}, {"controller"}},
        FaultKind{{"wipe"}, {"controller"}}, FaultKind{{"snapshot", "rollback"}, {"controller"}}}) {
    required_episodes_.push_back(make_episode(kind));
  }
  std::vector<ChaosEpisode> episodes = std::exchange(required_episodes_, {});
  while (episodes.size() < kRequiredEpisodeCount) {
    const auto index = static_cast<ptrdiff_t>(pick_index(episodes.size() + 1));
    episodes.insert(episodes.begin() + index, generate_episode());
  }
  required_episodes_ = std::move(episodes);
}

ChaosEpisode ChaosPlan::generate_episode() {
  static const std::vector<FaultKind> kTransientKinds = {
      {{"kill", "start"}, {"node", "group", "site", "controller"}},
      {{"power-loss", "start"}, {"node", "group", "site", "all"}},
      {{"pause", "resume"}, {"node", "site", "controller"}},
      {{"fail", "heal"}, {"disk", "group", "site"}},
      {{"hang", "heal"}, {"disk", "node", "site"}},
      {{"slow", "heal"}, {"disk", "node", "link"}},
      {{"cut", "heal"}, {"link", "direction"}},
  };
  // A corrupted disk is replaced afterwards, because latent damage could add up across episodes.
  static const std::vector<FaultKind> kDestructiveKinds = {
      {{"wipe"}, {"disk", "node", "group", "site", "controller"}},
      {{"snapshot", "rollback"}, {"disk", "node", "controller"}},
      {{"corrupt", "wipe"}, {"disk"}},
  };
  if (!required_episodes_.empty()) {
    ChaosEpisode episode = std::move(required_episodes_.back());
    required_episodes_.pop_back();
    return episode;
  }
  if (pick_index(4) == 0) return make_episode(kDestructiveKinds[pick_index(kDestructiveKinds.size())]);

  ChaosEpisode episode = make_episode(kTransientKinds[pick_index(kTransientKinds.size())]);
  if (pick_index(3) == 0) {
    const ChaosEpisode nested = make_episode(kTransientKinds[pick_index(kTransientKinds.size())]);
    episode.steps.insert(episode.steps.begin() + 1, nested.steps.begin(), nested.steps.end());
  }
  return episode;
}

Duration ChaosPlan::pick_duration(Duration minimum, Duration maximum) {
  return minimum + 1ms * pick_index((maximum - minimum) / 1ms);
}

std::string ChaosPlan::pick_target(std::string_view kind) {
  const NodeSpec& node = topology_.nodes[pick_index(topology_.nodes.size())];
  const DiskSpec& disk = node.disks[pick_index(node.disks.size())];
  const std::string& site = topology_.site_names[node.site];
  if (kind == "disk") return "disk:" + disk.name;
  if (kind == "group") return "group:" + disk.group;
  if (kind == "node") return "node:" + node.name;
  if (kind == "site") return "site:" + site;
  if (kind == "direction") return "link:" + site + "-" + topology_.site_names[1 - node.site];
  if (kind == "controller")
    return "controller:" + topology_.controllers[pick_index(topology_.controllers.size())].name;
  return std::string(kind);
}

ChaosEpisode ChaosPlan::make_episode(const FaultKind& kind) {
  const std::string target = pick_target(kind.target_kinds[pick_index(kind.target_kinds.size())]);
  ChaosEpisode episode;
  for (const std::string& action : kind.actions) {
    // From less than the failure detector's timeout to well beyond it.
    episode.steps.push_back({action, target, pick_duration(100ms, 4s)});
    episode.is_destructive |= action == "wipe" || action == "rollback";
  }
  // The status needs a moment to show destroyed data.
  if (episode.is_destructive) episode.steps.back().delay += 2s;
  return episode;
}

}  // namespace twinstore
