#include "lab/link/peer_socket.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <spdlog/spdlog.h>
#include <sys/socket.h>

#include "lab/posix.h"

namespace twinstore {

uint32_t find_peer_inode(int socket) {
  sockaddr_in local{};
  sockaddr_in peer{};
  socklen_t size = sizeof(local);
  getsockname(socket, reinterpret_cast<sockaddr*>(&local), &size);
  getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size);
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request = {.header = {.nlmsg_len = sizeof(request),
                          .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                          .nlmsg_flags = NLM_F_REQUEST},
               .body = {.sdiag_family = AF_INET,
                        .sdiag_protocol = IPPROTO_TCP,
                        .idiag_states = ~0U,
                        .id = {.idiag_sport = peer.sin_port,
                               .idiag_dport = local.sin_port,
                               .idiag_src = {peer.sin_addr.s_addr},
                               .idiag_dst = {local.sin_addr.s_addr},
                               .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } reply{};
  const Descriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (send(netlink.get(), &request, sizeof(request), 0) < 0 ||
      recv(netlink.get(), &reply, sizeof(reply), 0) < 0) {
    spdlog::error(make_errno_error("query sock_diag").value().message);
  }
  return reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY ? reply.body.idiag_inode : 0;
}

}  // namespace twinstore
