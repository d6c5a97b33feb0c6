#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "common/ids.h"

namespace twinstore {

// What the topology and the cluster map say about the machine of a node.
struct NodeLocation {
  std::string_view node_name;
  SiteId site = 0;
  std::string_view peer_address;
  // Empty unless the operator has named the machine.
  std::string_view stated_machine;
};

// Empty for a loopback address, behind which the nodes stand for separate machines.
std::string get_remote_host(std::string_view address);

// Returns the machine's name for each of `nodes`, which are in the order of their ids.
// A node without a stated machine shares that of the other nodes at its site and host, which is named after
// the first of them. A site with one host is a test or lies behind one translated address, so its hosts are
// ignored, whichever machines its nodes state. So are those of a site that would have only one machine.
std::vector<std::string> name_machines(const std::vector<NodeLocation>& nodes);

}  // namespace twinstore
