// Measures the CPU time of the network layer on loopback. Both ends run on one thread, so a figure covers
// the sender and the receiver, kernel included, without thread wake-ups.
//
// Usage: network_benchmark CLUSTER_DIRECTORY, which `twinstore init deploy/single-machine.toml` has written.

#include <boost/asio/read.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/asio/write.hpp>
#include <ctime>
#include <fstream>

#include "common/check.h"
#include "common/process_config.h"
#include "net/http_client.h"
#include "net/http_server.h"
#include "net/peer_transport.h"
#include "net/process_host.h"
#include "net/tcp_listener.h"
#include "net/tls_stream.h"

namespace twinstore {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;

constexpr size_t kMessageBytes = 300;

struct Benchmark {
  std::shared_ptr<TlsContext> load_tls(TlsRole role, const char* name) const {
    return TlsContext::load(role, get_tls_files(directory / name)).value();
  }

  std::pair<TcpSocket, TcpSocket> connect_sockets() {
    asio::ip::tcp::acceptor acceptor(loop.get_io_context(), {asio::ip::address_v4::loopback(), 0});
    TcpSocket client(loop.get_io_context());
    client.connect(acceptor.local_endpoint());
    TcpSocket server = acceptor.accept();
    for (TcpSocket* socket : {&client, &server}) socket->set_option(asio::ip::tcp::no_delay(true));
    return {std::move(client), std::move(server)};
  }

  // Prints the CPU time per increment of `count`, after `warm_up_count` increments.
  void measure(std::string_view name, size_t size, uint64_t warm_up_count = 100) {
    TWINSTORE_CHECK(loop.run_until([&] { return count >= warm_up_count; }, 60s));
    const uint64_t start_count = count;
    const std::clock_t start_time = std::clock();
    loop.schedule(500ms, [&] { loop.stop(); });
    loop.run();
    fmt::print("{:<24} {:>8} {:>10.2f} us\n", name, size,
               1e6 * (std::clock() - start_time) / CLOCKS_PER_SEC / (count - start_count));
  }

  std::filesystem::path directory;
  EventLoop loop;
  uint64_t count = 0;
};

template <typename Stream>
void echo_bytes(Benchmark& benchmark, Stream& stream, std::string& buffer, bool is_writing) {
  const auto handler = [&, is_writing](const error_code& error, size_t) {
    TWINSTORE_CHECK(!error);
    if (!is_writing) ++benchmark.count;
    echo_bytes(benchmark, stream, buffer, !is_writing);
  };
  is_writing ? asio::async_write(stream, asio::buffer(buffer), handler)
             : asio::async_read(stream, asio::buffer(buffer), handler);
}

// The floor: Asio without encryption.
void measure_plain_tcp(Benchmark& benchmark, size_t size) {
  auto [client, server] = benchmark.connect_sockets();
  std::string client_buffer(size, 'x');
  std::string server_buffer(size, 'x');
  echo_bytes(benchmark, client, client_buffer, true);
  echo_bytes(benchmark, server, server_buffer, false);
  benchmark.measure("plain TCP write", size);
}

// The alternative to TlsStream.
void measure_asio_tls(Benchmark& benchmark, size_t size) {
  const auto tls = benchmark.load_tls(TlsRole::kPeer, "north-01");
  SSL_CTX_up_ref(tls->get_native_handle());
  asio::ssl::context context(tls->get_native_handle());
  auto sockets = benchmark.connect_sockets();
  asio::ssl::stream<TcpSocket> client(std::move(sockets.first), context);
  asio::ssl::stream<TcpSocket> server(std::move(sockets.second), context);
  std::string client_buffer(size, 'x');
  std::string server_buffer(size, 'x');
  client.async_handshake(client.client,
                         [&](const error_code&) { echo_bytes(benchmark, client, client_buffer, true); });
  server.async_handshake(server.server,
                         [&](const error_code&) { echo_bytes(benchmark, server, server_buffer, false); });
  benchmark.measure("ssl::stream write", size);
}

void measure_tls_stream(Benchmark& benchmark, size_t size) {
  struct Echo : TlsStream::Observer {
    Echo(Benchmark& owner, size_t message_size) : benchmark(owner), size(message_size) {}
    void handle_data(std::string_view data) override {
      received_size += data.size();
      if (received_size % size != 0) return;
      ++benchmark.count;
      stream->append_output(size);
    }
    void handle_close(const std::string&) override { TWINSTORE_CHECK(false); }

    Benchmark& benchmark;
    size_t size;
    size_t received_size = 0;
    std::shared_ptr<TlsStream> stream;
  };
  const auto tls = benchmark.load_tls(TlsRole::kPeer, "north-01");
  HandshakeQueue queue(benchmark.loop);
  Echo client(benchmark, size);
  Echo server(benchmark, size);
  TcpListener listener(benchmark.loop, [&](AcceptedSocket socket) {
    server.stream =
        TlsStream::accept(queue, *tls, socket.release_socket(benchmark.loop.get_io_context()), server);
  });
  TWINSTORE_CHECK(listener.listen("127.0.0.1:0"));
  client.stream = TlsStream::dial(queue, *tls, {.address = {"127.0.0.1", listener.get_port()}}, client);
  client.stream->append_output(size);
  benchmark.measure("TlsStream write", size);
}

void measure_transport(Benchmark& benchmark, size_t batch_size) {
  struct Echo : PeerHandler {
    Echo(Benchmark& owner, PeerId id, const char* name)
        : benchmark(owner),
          transport(PeerTransport::start(owner.loop, owner.load_tls(TlsRole::kPeer, name),
                                         {.id = id, .listen_address = "127.0.0.1:0"})
                        .value()) {
      transport->set_handler(this);
    }
    void handle_message(PeerId sender, wire::PeerMessage& message) override {
      ++benchmark.count;
      transport->send(sender, Lane::kData, message);
    }

    Benchmark& benchmark;
    std::unique_ptr<PeerTransport> transport;
  };
  const Echo first(benchmark, 1, "north-01");
  const Echo second(benchmark, 2, "north-02");
  first.transport->set_peer_address(2, fmt::format("127.0.0.1:{}", second.transport->get_port()));
  wire::PeerMessage message;
  message.mutable_admin_call()->set_request(std::string(kMessageBytes, 'x'));
  for (size_t index = 0; index < batch_size; ++index) first.transport->send(2, Lane::kData, message);
  benchmark.measure("peer message, batch of", batch_size);
}

int64_t read_resident_bytes() {
  int64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

void measure_http(Benchmark& benchmark, size_t connection_count) {
  struct Handler : HttpHandler {
    tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest&) override {
      return [](const std::string&, const HttpResponder& respond) { respond({.body = "ok"}); };
    }
  } handler;
  // One thread does both ends of every handshake, so the timeouts are longer than the defaults.
  const auto server = HttpServer::start(benchmark.loop, benchmark.load_tls(TlsRole::kHttpServer, "north-01"),
                                        {.listen_address = "127.0.0.1:0", .progress_timeout = 60s}, handler)
                          .value();
  const auto client = make_http_client(benchmark.loop, benchmark.load_tls(TlsRole::kHttpClient, "north-02"),
                                       {.connect_timeout = 60s});
  const std::string origin = fmt::format("https://127.0.0.1:{}", server->get_port());
  const int64_t start_bytes = read_resident_bytes();
  bool is_repeating = false;
  const Task send_request = [&] {
    client->send(origin, {.target = "/", .body = std::string(2000, 'x')}, 60s,
                 [&](Result<HttpResponse> response) {
                   TWINSTORE_CHECK(response && response->body == "ok");
                   ++benchmark.count;
                   if (is_repeating) send_request();
                 });
  };
  const Time start_time = benchmark.loop.now();
  for (size_t index = 0; index < connection_count; ++index) send_request();
  TWINSTORE_CHECK(benchmark.loop.run_until([&] { return benchmark.count == connection_count; }, 60s));
  fmt::print("{} connections: set up in {} ms, {} KiB resident per connection end\n", connection_count,
             (benchmark.loop.now() - start_time) / 1ms,
             (read_resident_bytes() - start_bytes) / 2048 / connection_count);
  is_repeating = true;
  for (size_t index = 0; index < connection_count; ++index) send_request();
  benchmark.measure("HTTP call, connections", connection_count, 3 * connection_count);
}

void run_benchmarks(const char* directory) {
  raise_open_file_limit();
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const auto run_case = [&](void (*measure_case)(Benchmark&, size_t), size_t parameter) {
    Benchmark benchmark{.directory = directory};
    measure_case(benchmark, parameter);
  };
  for (const size_t size : {kMessageBytes, 16 * kMessageBytes, size_t{256} << 10}) {
    for (const auto measure_case : {measure_plain_tcp, measure_asio_tls, measure_tls_stream})
      run_case(measure_case, size);
  }
  for (const size_t batch_size : {1, 4, 16, 64}) run_case(measure_transport, batch_size);
  for (const size_t connection_count : {32, 3800}) run_case(measure_http, connection_count);
}

}  // namespace
}  // namespace twinstore

int main(int argc, char** argv) {
  if (argc != 2) {
    fmt::print(stderr, "usage: network_benchmark CLUSTER_DIRECTORY\n");
    return 2;
  }
  twinstore::run_benchmarks(argv[1]);
}
