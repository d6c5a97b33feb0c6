#include "lab/cluster/link_process.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "lab/cluster/lab_layout.h"
#include "lab/cluster/node_pauser.h"
#include "lab/cluster/process_group.h"
#include "lab/link/link_emulator.h"
#include "lab/link/peer_socket.h"

namespace twinstore {
namespace {

// Finds the site of the controller, or etcd member, that dialed a connection.
class DialerLocator {
 public:
  explicit DialerLocator(const LabLayout& layout) : layout_(layout) {}

  // A dialer that cannot be identified counts as remote, so that nothing leaks through a cut.
  bool is_dialed_across_link(const ProcessSpec& target, int socket) {
    // etcd dials a dead member hundreds of times a second, and each lookup takes a millisecond.
    if (!ProcessGroup::is_running(layout_.get_pid_path(target.name))) return true;
    const uint32_t inode = find_peer_inode(socket);
    if (inode == 0) return true;
    std::optional<SiteId> site = find_owner_site(inode);
    if (!site) {
      list_controllers();
      site = find_owner_site(inode);
    }
    return site != target.site && site != kWitnessSite;
  }

 private:
  void list_controllers() {
    controllers_.clear();
    const LabLayout current = LabLayout::load(layout_.directory).value_or(layout_);
    for (const ControllerSpec& controller : current.topology.controllers) {
      std::optional<ProcessGroup> group = ProcessGroup::find(layout_.get_pid_path(controller.name));
      if (group) controllers_.emplace_back(controller.site, *std::move(group));
    }
  }

  [[nodiscard]] std::optional<SiteId> find_owner_site(uint32_t inode) const {
    const std::string socket_name = fmt::format("socket:[{}]", inode);
    for (const auto& [site, group] : controllers_) {
      if (std::ranges::count(group.list_open_files(), socket_name) > 0) return site;
    }
    return std::nullopt;
  }

  const LabLayout& layout_;
  std::vector<std::pair<SiteId, ProcessGroup>> controllers_;
};

Result<std::vector<LinkRoute>> open_routes(const LabLayout& layout, DialerLocator& locator) {
  std::vector<LinkRoute> routes;
  for (const LabRoute& route : layout.list_routes()) {
    Result<Descriptor> listener = listen_on_loopback(route.link_port);
    if (!listener) return tl::unexpected(listener.error());
    routes.push_back({.listener = *std::move(listener),
                      .target_port = route.target_port,
                      .target_site = route.process->site});
    if (route.is_etcd_peer) {
      routes.back().is_from_other_site = [&locator, target = route.process](int socket) {
        return locator.is_dialed_across_link(*target, socket);
      };
    }
  }
  return routes;
}

}  // namespace

Result<> run_link_process(const std::filesystem::path& directory, pid_t owner_pid) {
  const Result<LabLayout> layout = LabLayout::load(directory);
  if (!layout) return tl::unexpected(layout.error());
  const Result<std::shared_ptr<LinkState>> link = LinkState::open(layout->get_link_state_path());
  if (!link) return tl::unexpected(link.error());
  DialerLocator locator(*layout);
  Result<std::vector<LinkRoute>> routes = open_routes(*layout, locator);
  if (!routes) return tl::unexpected(routes.error());
  // Linux shares a busy CPU equally between sessions, so all relay threads together would get one node's
  // share, and a starved link looks like a cut. Without CAP_SYS_NICE this write has no effect.
  std::ofstream("/proc/self/autogroup") << -10;
  const size_t cpu_count = parse_cpu_list({})->size();
  const LinkEmulator emulator(*link, *std::move(routes), std::clamp<size_t>(cpu_count / 4, 1, 8));
  const std::vector<std::jthread> pausers = start_node_pausers(*layout);

  if (owner_pid == 0) {
    for (;;) pause();
  }
  const Descriptor owner = open_pidfd(owner_pid);
  if (getppid() == owner_pid) wait_for_pidfd(owner, -1s);
  spdlog::warn("the lab's owner, process {}, has exited; destroying the lab", owner_pid);
  const LabLayout current = LabLayout::load(directory).value_or(*layout);
  for (const ProcessSpec* process : current.topology.list_processes()) {
    if (const std::optional<ProcessGroup> group = ProcessGroup::find(layout->get_pid_path(process->name))) {
      group->signal_all(SIGKILL);
      std::ignore = group->wait_for_exit(10s);
    }
  }
  current.remove_data();
  return {};
}

}  // namespace twinstore
