#include "controller/etcd/control_socket.h"

#include <fcntl.h>
#include <unistd.h>

#include <boost/asio/local/stream_protocol.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

namespace twinstore {
namespace {

namespace asio = boost::asio;
using Protocol = asio::local::stream_protocol;
using boost::system::error_code;

constexpr uint32_t kFormatVersion = 1;
constexpr size_t kMaxMessageBytes = size_t{64} << 10;
constexpr Duration kExchangeTimeout = 5s;

// Names the socket through a descriptor of its directory, because a socket's path is limited to 107 bytes.
class SocketPath {
 public:
  SocketPath(asio::io_context& context, const std::filesystem::path& directory) : directory_(context) {
    const int descriptor = open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
    if (descriptor < 0) throw std::system_error(errno, std::generic_category());
    directory_.assign(descriptor);
  }

  std::string get_path() {
    return fmt::format("/proc/self/fd/{}/control.socket", directory_.native_handle());
  }

 private:
  asio::posix::stream_descriptor directory_;
};

// Each side sends one message, and ends it by shutting down its direction.
class SocketServer final : public ControlServer {
 public:
  SocketServer(EventLoop& loop, const std::filesystem::path& directory, ControlHandler handler)
      : loop_(loop),
        handler_(std::move(handler)),
        acceptor_(loop.get_io_context()),
        socket_(loop.get_io_context()) {
    SocketPath path(loop.get_io_context(), directory);
    std::filesystem::remove(path.get_path());
    acceptor_ = Protocol::acceptor(loop.get_io_context(), path.get_path());
    accept_connection();
  }

 private:
  void accept_connection() {
    lifetime_.reset();
    socket_ = Protocol::socket(loop_.get_io_context());
    buffer_.clear();
    const std::function<void(error_code)> read_request = lifetime_.bind([this](error_code accept_error) {
      loop_.schedule(kExchangeTimeout, lifetime_.bind([this] { accept_connection(); }));
      if (accept_error) return;
      asio::async_read(socket_, asio::dynamic_buffer(buffer_, kMaxMessageBytes),
                       lifetime_.bind([this](error_code error, size_t) { answer_request(error); }));
    });
    acceptor_.async_accept(socket_, read_request);
  }

  void answer_request(error_code read_error) {
    wire::ControlRequest request;
    wire::ControlReply reply;
    if (read_error == asio::error::eof && request.ParseFromString(buffer_) &&
        request.format_version() == kFormatVersion) {
      reply = handler_(request);
    } else {
      reply.set_refusal(fmt::format("the controller expects a request of format version {}", kFormatVersion));
    }
    buffer_ = reply.SerializeAsString();
    asio::async_write(socket_, asio::buffer(buffer_),
                      lifetime_.bind([this](error_code, size_t) { accept_connection(); }));
  }

  EventLoop& loop_;
  ControlHandler handler_;
  std::string buffer_;
  Protocol::acceptor acceptor_;
  Protocol::socket socket_;
  Lifetime lifetime_;
};

}  // namespace

Result<std::unique_ptr<ControlServer>> ControlServer::start(EventLoop& loop,
                                                            const std::filesystem::path& data_directory,
                                                            ControlHandler handler) {
  try {
    return std::make_unique<SocketServer>(loop, data_directory, std::move(handler));
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kFailedPrecondition, "cannot create the control socket in {}: {}",
                      data_directory.string(), error.what());
  }
}

Result<wire::ControlReply> send_control_request(const std::filesystem::path& data_directory,
                                                wire::ControlRequest request) {
  request.set_format_version(kFormatVersion);
  try {
    asio::io_context context;
    std::string buffer;
    error_code read_error = asio::error::timed_out;
    Protocol::socket socket(context);
    socket.connect(SocketPath(context, data_directory).get_path());
    asio::write(socket, asio::buffer(request.SerializeAsString()));
    socket.shutdown(Protocol::socket::shutdown_send);
    asio::async_read(socket, asio::dynamic_buffer(buffer, kMaxMessageBytes),
                     [&](error_code error, size_t) { read_error = error; });
    context.run_for(kExchangeTimeout);
    if (read_error != asio::error::eof) throw std::runtime_error(read_error.message());
    wire::ControlReply reply;
    if (buffer.empty() || !reply.ParseFromString(buffer)) throw std::runtime_error("malformed reply");
    return reply;
  } catch (const std::runtime_error& error) {
    return make_error(ErrorCode::kUnavailable,
                      "the controller with data directory {} does not answer; run this command on its host, "
                      "as its user, while it runs ({})",
                      data_directory.string(), error.what());
  }
}

}  // namespace twinstore
