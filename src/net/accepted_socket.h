#pragma once

#include <boost/asio/ip/tcp.hpp>

namespace twinstore {

// A connection that the event loop does not watch yet, so that holding and closing it costs little.
class AcceptedSocket {
 public:
  // Takes ownership of `descriptor`.
  AcceptedSocket(int descriptor, boost::asio::ip::tcp::endpoint source)
      : descriptor_(descriptor), source_(std::move(source)) {}
  AcceptedSocket(AcceptedSocket&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)), source_(std::move(other.source_)) {}
  ~AcceptedSocket();

  // A uniform hash of the source address, the same on every node.
  [[nodiscard]] uint32_t hash_source_address() const;
  [[nodiscard]] bool is_closed_by_peer() const;
  [[nodiscard]] bool is_closed_without_data() const;
  // Reads `preamble` if it has arrived and starts the stream. Otherwise reads nothing, and returns false.
  bool consume_preamble(std::string_view preamble);
  // Transfers the connection to `io`. If that fails, the result is closed.
  boost::asio::ip::tcp::socket release_socket(boost::asio::io_context& io);

 private:
  int descriptor_;
  boost::asio::ip::tcp::endpoint source_;
};

}  // namespace twinstore
