#include "common/machine_names.h"

#include <map>
#include <set>

#include "common/address.h"

namespace twinstore {

std::string get_remote_host(std::string_view address) {
  const std::string host = parse_address(address).value_or(Address()).host;
  return is_loopback_address(host) || host == "localhost" ? "" : host;
}

std::vector<std::string> name_machines(const std::vector<NodeLocation>& nodes) {
  using Host = std::pair<SiteId, std::string>;
  const auto get_own_name = [](const NodeLocation& node) {
    return node.stated_machine.empty() ? node.node_name : node.stated_machine;
  };
  std::vector<Host> hosts;
  hosts.reserve(nodes.size());
  std::map<Host, const NodeLocation*> namers;
  for (const NodeLocation& node : nodes) {
    const NodeLocation*& namer = namers[hosts.emplace_back(node.site, get_remote_host(node.peer_address))];
    if (namer == nullptr || (namer->stated_machine.empty() && !node.stated_machine.empty())) namer = &node;
  }
  std::map<SiteId, size_t> host_counts;
  for (const auto& [host, namer] : namers) ++host_counts[host.first];
  std::vector<std::string> names;
  std::map<SiteId, std::set<std::string>> site_names;
  for (size_t index = 0; index < nodes.size(); ++index) {
    const bool follows_host = nodes[index].stated_machine.empty() && !hosts[index].second.empty() &&
                              host_counts.at(nodes[index].site) > 1;
    names.emplace_back(get_own_name(follows_host ? *namers.at(hosts[index]) : nodes[index]));
    site_names[nodes[index].site].insert(names.back());
  }
  for (size_t index = 0; index < nodes.size(); ++index) {
    if (site_names.at(nodes[index].site).size() == 1) names[index] = get_own_name(nodes[index]);
  }
  return names;
}

}  // namespace twinstore
