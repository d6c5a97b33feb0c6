#include "controller/etcd/peer_proxy.h"

#include <array>
#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include "common/address.h"
#include "net/host_cache.h"
#include "net/tcp_dialer.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr long kMaxTunnelCount = 256;
constexpr size_t kMaxRequestBytes = 4096;
constexpr Duration kLookupPollInterval = 20ms;
// Covers a first lookup behind a dead name server.
constexpr Duration kSetUpTimeout = 15s;
// As for etcd's own dials.
constexpr Duration kConnectTimeout = 1500ms;
constexpr std::string_view kSuccessResponse = "HTTP/1.1 200 OK\r\n\r\n";

class Tunnel : public std::enable_shared_from_this<Tunnel> {
 public:
  Tunnel(EventLoop& loop, AcceptedSocket socket, std::shared_ptr<int> counter)
      : loop_(loop),
        counter_(std::move(counter)),
        client_{socket.release_socket(loop.get_io_context())},
        server_{tcp::socket(loop.get_io_context())} {}

  // `targets` outlives the loop.
  void read_request(const std::set<std::string>& targets) {
    close_unless_connected(kSetUpTimeout);
    asio::async_read_until(client_.socket, asio::dynamic_buffer(request_, kMaxRequestBytes), "\r\n\r\n",
                           [self = shared_from_this(), &targets](const error_code& error, size_t) {
                             const auto target =
                                 std::ranges::find_if(targets, [&](const std::string& candidate) {
                                   return self->request_.starts_with("CONNECT " + candidate + " ");
                                 });
                             if (!error && target != targets.end())
                               self->connect_server(parse_address(*target).value());
                           });
  }

 private:
  struct End {
    tcp::socket socket;
    // Read from `socket`, and not yet written to the other end.
    std::array<char, 16384> buffer{};
  };

  void close_unless_connected(Duration timeout) {
    loop_.schedule(timeout, [weak = weak_from_this()] {
      if (const auto self = weak.lock(); self && !self->is_connected_) self->close_sockets();
    });
  }

  void connect_server(const Address& address) {
    const Result<IpAddresses> addresses = HostCache::get_instance().find_addresses(address.host);
    if (!addresses || !client_.socket.is_open()) return;
    if (addresses->empty())
      return loop_.schedule(kLookupPollInterval,
                            [self = shared_from_this(), address] { self->connect_server(address); });
    // This timer owns the tunnel while it connects.
    loop_.schedule(kConnectTimeout, [self = shared_from_this()] {
      if (!self->is_connected_) self->close_sockets();
    });
    dialer_ = TcpDialer::dial_host(loop_, {.address = address, .ip_addresses = *addresses},
                                   [this](Result<tcp::socket> socket) {
                                     dialer_.reset();
                                     if (!socket) return close_sockets();
                                     server_.socket = std::move(*socket);
                                     start_forwarding();
                                   });
  }

  void start_forwarding() {
    is_connected_ = true;
    error_code ignored;
    for (End* end : {&client_, &server_}) std::ignore = end->socket.set_option(tcp::no_delay(true), ignored);
    write_bytes(server_, client_, kSuccessResponse.copy(server_.buffer.data(), kSuccessResponse.size()));
    read_bytes(client_, server_);
  }

  void read_bytes(End& source, End& target) {
    source.socket.async_read_some(asio::buffer(source.buffer), [self = shared_from_this(), &source, &target](
                                                                   const error_code& error, size_t size) {
      if (error) return self->close_sockets();
      self->write_bytes(source, target, size);
    });
  }

  void write_bytes(End& source, End& target, size_t size) {
    asio::async_write(target.socket, asio::buffer(source.buffer, size),
                      [self = shared_from_this(), &source, &target](const error_code& error, size_t) {
                        if (error) return self->close_sockets();
                        self->read_bytes(source, target);
                      });
  }

  void close_sockets() {
    dialer_.reset();
    error_code ignored;
    for (End* end : {&client_, &server_}) std::ignore = end->socket.close(ignored);
  }

  EventLoop& loop_;
  std::shared_ptr<int> counter_;
  End client_;
  End server_;
  std::shared_ptr<TcpDialer> dialer_;
  std::string request_;
  bool is_connected_ = false;
};

}  // namespace

EtcdPeerProxy::EtcdPeerProxy()
    : listener_(loop_, [this](AcceptedSocket socket) {
        if (tunnel_counter_.use_count() <= kMaxTunnelCount)
          std::make_shared<Tunnel>(loop_, std::move(socket), tunnel_counter_)->read_request(targets_);
      }) {}

void EtcdPeerProxy::set_targets(const std::vector<ControllerSpec>& controllers) {
  std::set<std::string> targets;
  for (const ControllerSpec& controller : controllers) {
    const Result<Address> address = parse_address(controller.etcd_peer_address);
    if (!address || is_ip_address(address->host)) continue;
    targets.insert(controller.etcd_peer_address);
    // The first dial may come only after the name servers have failed.
    std::ignore = HostCache::get_instance().find_addresses(address->host);
  }
  loop_.post([this, targets = std::move(targets)] { targets_ = targets; });
}

Result<std::unique_ptr<EtcdPeerProxy>> EtcdPeerProxy::start() {
  std::unique_ptr<EtcdPeerProxy> proxy(new EtcdPeerProxy());
  if (const Result<> result = proxy->listener_.listen("127.0.0.1:0"); !result)
    return tl::unexpected(result.error());
  proxy->port_ = proxy->listener_.get_port();
  proxy->thread_ = std::thread([&loop = proxy->loop_] { loop.run(); });
  return proxy;
}

EtcdPeerProxy::~EtcdPeerProxy() {
  loop_.stop();
  if (thread_.joinable()) thread_.join();
}

}  // namespace twinstore
