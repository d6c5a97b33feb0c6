#include "net/accepted_socket.h"

#include <poll.h>
#include <xxhash.h>

namespace twinstore {

AcceptedSocket::~AcceptedSocket() {
  if (descriptor_ >= 0) close(descriptor_);
}

uint32_t AcceptedSocket::hash_source_address() const {
  const std::string address = source_.address().to_string();
  return XXH3_64bits(address.data(), address.size());
}

bool AcceptedSocket::is_closed_by_peer() const {
  pollfd request{.fd = descriptor_, .events = POLLRDHUP};
  return poll(&request, 1, 0) > 0;
}

bool AcceptedSocket::is_closed_without_data() const {
  char byte = 0;
  return recv(descriptor_, &byte, 1, MSG_PEEK | MSG_DONTWAIT) == 0;
}

bool AcceptedSocket::consume_preamble(std::string_view preamble) {
  std::string start(preamble.size(), '\0');
  const auto receive_start = [&](int flags) {
    return recv(descriptor_, start.data(), start.size(), flags | MSG_DONTWAIT) == std::ssize(start);
  };
  return receive_start(MSG_PEEK) && start == preamble && receive_start(0);
}

boost::asio::ip::tcp::socket AcceptedSocket::release_socket(boost::asio::io_context& io) {
  boost::asio::ip::tcp::socket socket(io);
  boost::system::error_code error;
  if (!socket.assign(source_.protocol(), descriptor_, error)) descriptor_ = -1;
  return socket;
}

}  // namespace twinstore
