#include "lab/posix.h"

#include <sys/socket.h>

#include "common/files.h"

namespace twinstore {

tl::unexpected<Error> make_errno_error(std::string_view operation) {
  return make_error(ErrorCode::kInternal, "cannot {}: {}", operation, get_errno_message());
}

sockaddr_in make_loopback_address(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

Result<Descriptor> listen_on_loopback(uint16_t port) {
  Descriptor listener(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const int enabled = 1;
  const sockaddr_in address = make_loopback_address(port);
  if (setsockopt(listener.get(), SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof(enabled)) != 0 ||
      bind(listener.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0 ||
      listen(listener.get(), SOMAXCONN) != 0) {
    return make_errno_error(fmt::format("listen on 127.0.0.1:{}", port));
  }
  return listener;
}

}  // namespace twinstore
