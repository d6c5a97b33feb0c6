#include <linux/filter.h>
#include <openssl/ssl.h>

#include <csignal>
#include <future>

#include "net/http_client.h"
#include "net/http_server.h"
#include "net/tls_stream.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

using testing::EndsWith;
using testing::StartsWith;

// Echoes the body. It refuses /refuse, and leaves the response to /hold to the test.
struct EchoHandler : HttpHandler {
  tl::expected<BodyHandler, HttpResponse> accept_request(const HttpRequest& head) override {
    if (head.target == "/refuse") return tl::unexpected(HttpResponse{429, {}, "refused"});
    last_head = head;
    BodyHandler handle_body = [this, target = head.target](std::string body, HttpResponder respond) {
      if (target.starts_with("/hold")) return held_responders.push_back(std::move(respond));
      respond({200, {{"x-text", "a\r\nb"}}, std::move(body)});
    };
    if (head.target == "/report") handle_body.priority = WorkClass::kReport;
    handle_body.ignores_body = head.target == "/hold-without-body";
    handle_body.record_refusal = [this](const Error&) { ++refusal_count; };
    handle_body.record_stall = [this] { ++stall_count; };
    ++accepted_count;
    return handle_body;
  }

  [[nodiscard]] HandlerLoad get_load() const override { return load; }

  HandlerLoad load = HandlerLoad::kNormal;
  HttpRequest last_head;
  int accepted_count = 0;
  int refusal_count = 0;
  int stall_count = 0;
  std::vector<HttpResponder> held_responders;
};

// A TLS connection on which the test writes HTTP by hand.
struct RawConnection : TlsStream::Observer {
  ~RawConnection() override { stream->close(); }
  void handle_data(std::string_view data) override { received += data; }
  void handle_close(const std::string&) override { is_closed = true; }

  std::shared_ptr<TlsStream> stream;
  std::string received;
  bool is_closed = false;
};

std::string format_post(const std::string& target, const std::string& body) {
  return fmt::format("POST {} HTTP/1.1\r\nContent-Length: {}\r\n\r\n{}", target, body.size(), body);
}

class HttpTest : public ClusterFixture {
 protected:
  HttpTest() { start_server({}); }

  void start_server(HttpServerOptions options) {
    options.listen_address = "127.0.0.1:0";
    server = HttpServer::start(loop, load_tls(TlsRole::kHttpServer, "north-01"), options, handler).value();
    origin = fmt::format("https://127.0.0.1:{}", server->get_port());
  }

  Result<HttpResponse> send_request(const std::string& target, std::string body = "",
                                    Duration timeout = 60s) {
    std::optional<Result<HttpResponse>> result;
    client->send(origin, {.target = target, .body = std::move(body)}, timeout,
                 [&](Result<HttpResponse> response) { result = std::move(response); });
    EXPECT_FALSE(result);
    loop.run_until([&] { return result.has_value(); }, 2 * timeout + 60s);
    return result.value();
  }

  std::unique_ptr<RawConnection> send_raw(std::string text, TlsSession session = nullptr) {
    auto connection = std::make_unique<RawConnection>();
    connection->stream = TlsStream::dial(
        queue, *client_tls, {.address = {"127.0.0.1", server->get_port()}, .session = session}, *connection);
    connection->stream->write(std::move(text));
    return connection;
  }

  std::string read_until_closed(std::string text) {
    const auto connection = send_raw(std::move(text));
    EXPECT_TRUE(wait_until([&] { return connection->is_closed; }));
    return connection->received;
  }

  [[nodiscard]] bool wait_for_suffix(const RawConnection& connection, std::string_view suffix) {
    return wait_until([&] { return connection.received.ends_with(suffix); });
  }

  EchoHandler handler;
  std::unique_ptr<HttpServer> server;
  std::string origin;
  HandshakeQueue queue{loop};
  std::shared_ptr<TlsContext> client_tls =
      TlsContext::load(TlsRole::kHttpClient, {.ca_file = root / "ca/ca.pem"}).value();
  std::unique_ptr<HttpClient> client = make_http_client(loop, client_tls);
};

TEST_F(HttpTest, EchoesBodiesUpToTheLimitOnOneConnection) {
  for (const size_t size : {size_t{0}, size_t{1}, size_t{16384}, size_t{300000}, kMaxRequestBytes}) {
    const std::string body(size, 'b');
    const HttpResponse response = send_request("/", body).value();
    EXPECT_TRUE(response.body == body) << size;
    EXPECT_EQ(find_header(response.headers, "x-text"), "a  b");
  }
  EXPECT_EQ(server->get_connection_count(), 1);
}

TEST_F(HttpTest, OversizedBodyGetsAnErrorThatNamesTheLimit) {
  EXPECT_EQ(
      send_request("/", std::string(kMaxRequestBytes + 1, 'b')).value().body,
      R"({"code":"invalid_argument","message":"the request body exceeds the limit of 16777216 bytes"})");
  EXPECT_EQ(send_request("/", "next").value().body, "next");

  start_server({.max_body_bytes = 4});
  EXPECT_THAT(read_until_closed("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nhello\r\n"),
              HasSubstr("limit of 4 bytes"));
}

TEST_F(HttpTest, ParsesChunkedAndPipelinedRequestsSplitAtEveryByte) {
  const std::string text =
      "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\none\r\n2;x=y\r\n-a\r\n0\r\nT: v\r\n\r\n" +
      format_post("/refuse", "skipped") + format_post("/", "last");
  const auto whole = send_raw(text);
  ASSERT_TRUE(wait_for_suffix(*whole, "last"));
  EXPECT_THAT(whole->received, testing::ContainsRegex("one-aHTTP/1.1 429.*refusedHTTP/1.1 200"));

  const auto split = send_raw("");
  for (const char byte : text) {
    split->stream->write({byte});
    run_for(1ms);
  }
  ASSERT_TRUE(wait_for_suffix(*split, "last"));
  EXPECT_EQ(split->received, whole->received);
}

TEST_F(HttpTest, PipelinedRequestsWaitForTheCurrentResponse) {
  std::string text = format_post("/hold", "");
  for (int index = 0; index < 300; ++index) text += format_post("/", std::string(1000, 'x'));
  const auto connection = send_raw(text + format_post("/", "last"));
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  run_for(20ms);
  handler.held_responders[0]({.status = 204});
  ASSERT_TRUE(wait_for_suffix(*connection, "last"));
  EXPECT_THAT(connection->received, StartsWith("HTTP/1.1 204"));
}

TEST_F(HttpTest, SendsContinueOnlyForAnAcceptedRequest) {
  const std::string fields = " HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
  const auto connection = send_raw("POST /" + fields);
  ASSERT_TRUE(wait_for_suffix(*connection, "100 Continue\r\n\r\n"));
  connection->stream->write("ok");
  EXPECT_TRUE(wait_for_suffix(*connection, "ok"));
  EXPECT_THAT(read_until_closed("POST /refuse" + fields), StartsWith("HTTP/1.1 429"));
}

TEST_F(HttpTest, ReportsTheProgressOfASlowUploadOnlyOnRequest) {
  for (const std::string header : {"", "Twinstore-Upload-Progress: true\r\n"}) {
    const auto connection =
        send_raw("POST / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n" + header + "\r\n");
    ASSERT_TRUE(wait_for_suffix(*connection, "100 Continue\r\n\r\n"));
    loop.run_until([] { return false; }, 150ms);
    connection->stream->write("o");
    const std::string twice = "100 Continue\r\n\r\nHTTP/1.1 100 Continue\r\n\r\n";
    if (!header.empty()) EXPECT_TRUE(wait_for_suffix(*connection, twice));
    loop.run_until([] { return false; }, 150ms);
    connection->stream->write("k");
    ASSERT_TRUE(wait_for_suffix(*connection, "ok"));
    EXPECT_EQ(connection->received.find(twice) == std::string::npos, header.empty());
  }
}

TEST_F(HttpTest, RefusesMalformedRequests) {
  for (const char* text : {"hello\r\n\r\n", "POST / HTTP/1.1\r\nContent-Length: -1\r\n\r\n",
                           "POST / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\n",
                           "POST / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n",
                           "POST / HTTP/1.1\r\nTransfer-Encoding: gzip\r\n\r\n"}) {
    EXPECT_THAT(read_until_closed(text), StartsWith("HTTP/1.1 400")) << text;
  }
  EXPECT_THAT(read_until_closed("GET / HTTP/1.1\r\nx: " + std::string(20000, 'h')), HasSubstr("16384 bytes"));
  EXPECT_THAT(
      read_until_closed("POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + std::string(20000, 'h')),
      HasSubstr("16384 bytes"));
}

TEST_F(HttpTest, DeferredRefusalNeedsNoBufferSpace) {
  start_server({.max_buffered_bytes = 1000});
  for (const size_t body_size : {2000, 4000000}) {
    const auto connection =
        send_raw(format_post("/hold-without-body", std::string(body_size, 'b')) + format_post("/", "next"));
    ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
    std::exchange(handler.held_responders, {})[0]({401, {}, "refused"});
    ASSERT_TRUE(wait_until([&] { return connection->is_closed || connection->received.ends_with("next"); }));
    EXPECT_THAT(connection->received, StartsWith("HTTP/1.1 401"));
    EXPECT_EQ(connection->received.ends_with("next"), body_size == 2000);
  }
}

TEST_F(HttpTest, HeadResponseHasNoBody) {
  EXPECT_THAT(read_until_closed("HEAD /refuse HTTP/1.0\r\n\r\n"), EndsWith("content-length: 7\r\n\r\n"));
}

TEST_F(HttpTest, LargeBodiesCannotUseAllBufferSpace) {
  start_server({.max_buffered_bytes = 400000});
  const auto connection = send_raw(format_post("/hold", std::string(290000, 'b')));
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  EXPECT_EQ(send_request("/", std::string(100000, 'b')).value().status, 429);
  EXPECT_EQ(send_request("/", std::string(60000, 'b')).value().status, 200);
  handler.held_responders[0]({200, {}, "done"});
  ASSERT_TRUE(wait_for_suffix(*connection, "done"));
  EXPECT_EQ(send_request("/", std::string(100000, 'b')).value().status, 200);
}

TEST_F(HttpTest, StalledReportsLeaveTheBufferSpaceOfCounters) {
  start_server({.max_buffered_bytes = 400000});
  std::vector<std::unique_ptr<RawConnection>> connections(10);
  for (auto& connection : connections)
    connection = send_raw("POST /report HTTP/1.1\r\nContent-Length: 40000\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return handler.accepted_count == 10; }));
  EXPECT_EQ(send_request("/", std::string(200000, 'b')).value().status, 200);
  EXPECT_EQ(send_request("/report", std::string(40000, 'b')).value().status, 429);
  EXPECT_EQ(handler.refusal_count, 10);
}

TEST_F(HttpTest, StalledUploadYieldsItsBufferSpaceOnlyWhenAnotherRequestNeedsIt) {
  start_server({.max_buffered_bytes = 400000});
  const auto connection = send_raw("POST / HTTP/1.1\r\nContent-Length: 290000\r\n\r\n");
  ASSERT_TRUE(wait_until([&] { return handler.stall_count > 0; }));
  EXPECT_EQ(send_request("/", std::string(60000, 'b')).value().status, 200);
  EXPECT_EQ(handler.refusal_count, 0);
  EXPECT_EQ(send_request("/", std::string(100000, 'b')).value().status, 200);
  EXPECT_TRUE(wait_until([&] { return connection->received.starts_with("HTTP/1.1 429"); }));
}

TEST_F(HttpTest, RefusalForLackOfBufferSpaceKeepsTheConnection) {
  start_server({.max_buffered_bytes = 400000});
  const auto connection = send_raw(format_post("/", std::string(500000, 'b')) + format_post("/", "next"));
  ASSERT_TRUE(wait_until([&] { return connection->is_closed || connection->received.ends_with("next"); }));
  EXPECT_THAT(connection->received, StartsWith("HTTP/1.1 429"));
  EXPECT_FALSE(connection->is_closed);
}

// Returns the start of the response to a request that follows `update_count` TLS key updates.
std::string send_key_updates(uint16_t port, int update_count) {
  const std::shared_ptr<SSL_CTX> context(SSL_CTX_new(TLS_client_method()), SSL_CTX_free);
  const std::shared_ptr<BIO> connection(BIO_new_ssl_connect(context.get()), BIO_free_all);
  BIO_set_conn_hostname(connection.get(), fmt::format("127.0.0.1:{}", port).c_str());
  if (BIO_do_handshake(connection.get()) != 1) return "the handshake failed";
  SSL* ssl = nullptr;
  BIO_get_ssl(connection.get(), &ssl);
  for (int index = 0; index < update_count; ++index) {
    if (SSL_key_update(ssl, SSL_KEY_UPDATE_NOT_REQUESTED) != 1 || SSL_do_handshake(ssl) != 1) return "";
  }
  BIO_puts(connection.get(), "GET / HTTP/1.1\r\n\r\n");
  std::string response(12, ' ');
  response.resize(std::max(0, BIO_read(connection.get(), response.data(), 12)));
  return response;
}

TEST_F(HttpTest, ClosesAConnectionThatSendsManyKeyUpdates) {
  ASSERT_NE(std::signal(SIGPIPE, SIG_IGN), SIG_ERR);
  for (const auto& [update_count, expected] : {std::pair(20, "HTTP/1.1 200"), std::pair(2000, "")}) {
    std::future<std::string> response =
        std::async(std::launch::async, send_key_updates, server->get_port(), update_count);
    while (response.wait_for(0s) != std::future_status::ready) run_for(1ms);
    EXPECT_EQ(response.get(), expected);
  }
}

TEST_F(HttpTest, ClosesIdleAndSlowConnections) {
  start_server({.idle_timeout = 300ms, .progress_timeout = 300ms});
  for (const char* text :
       {"", "POST / HT", "POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\nx", "GET / HTTP/1.1\r\n\r\n"}) {
    read_until_closed(text);
    EXPECT_EQ(server->get_connection_count(), 0);
  }
}

TEST_F(HttpTest, NewConnectionReplacesAnIdleOneButNotABusyOne) {
  start_server({.max_connections = 2, .min_idle_time = 0s});
  const auto busy = send_raw(format_post("/hold", ""));
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  const auto idle = send_raw(format_post("/", "idle"));
  ASSERT_TRUE(wait_for_suffix(*idle, "idle"));
  EXPECT_EQ(send_request("/", "new").value().body, "new");
  EXPECT_TRUE(wait_until([&] { return idle->is_closed; }));
  EXPECT_FALSE(busy->is_closed);
}

TEST_F(HttpTest, ConnectionsBeyondTheLimitTakeTurns) {
  start_server({.max_connections = 2, .min_idle_time = 1h});
  const std::array busy = {send_raw(format_post("/hold", "")), send_raw(format_post("/hold", ""))};
  ASSERT_TRUE(wait_until([&] { return handler.held_responders.size() == 2; }));
  std::vector<std::unique_ptr<RawConnection>> waiting(5);
  for (auto& connection : waiting) connection = send_raw(format_post("/", "served"));
  for (size_t count = 0; count < waiting.size(); ++count) {
    const auto find_served = [&] {
      return std::ranges::find_if(waiting, [](const auto& entry) { return entry && entry->is_closed; });
    };
    ASSERT_TRUE(wait_until([&] { return find_served() != waiting.end(); }));
    EXPECT_THAT(std::exchange(*find_served(), nullptr)->received, EndsWith("served"));
    EXPECT_LE(server->get_connection_count(), 3);
  }
  EXPECT_FALSE(busy[0]->is_closed || busy[1]->is_closed);
}

TEST_F(HttpTest, ConnectionsThatWaitLongForTheirHandshakeAreServed) {
  handler.load = HandlerLoad::kOverloaded;
  std::vector<std::unique_ptr<RawConnection>> connections(450);
  for (auto& connection : connections) connection = send_raw(format_post("/", "served"));
  for (const auto& connection : connections) {
    ASSERT_TRUE(
        wait_until([&] { return connection->is_closed || connection->received.ends_with("served"); }));
    EXPECT_FALSE(connection->is_closed);
  }
}

TEST_F(HttpTest, ProbeWithoutDataDoesNotWaitBehindHandshakes) {
  constexpr size_t kWaitingCount = 20;
  handler.load = HandlerLoad::kOverloaded;
  std::vector<boost::asio::ip::tcp::socket> sockets;
  for (size_t index = 0; index <= kWaitingCount; ++index)
    sockets.emplace_back(loop.get_io_context())
        .connect({boost::asio::ip::address_v4::loopback(), server->get_port()});
  for (size_t index = 0; index < kWaitingCount; ++index) sockets[index].send(boost::asio::buffer("\x16", 1));
  sockets.back().shutdown(boost::asio::socket_base::shutdown_send);
  char byte = 0;
  ASSERT_TRUE(wait_until([&] { return recv(sockets.back().native_handle(), &byte, 1, MSG_DONTWAIT) == 0; }));
  EXPECT_LT(server->get_connection_count(), kWaitingCount);
}

TEST_F(HttpTest, KeepsResponseMemoryUntilTheBodyIsSent) {
  const auto connection = send_raw(format_post("/hold", ""));
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  const auto memory = std::make_shared<int>();
  handler.held_responders[0]({.body = std::string(kMaxRequestBytes, 'b') + "end", .memory = memory});
  EXPECT_EQ(memory.use_count(), 2);
  ASSERT_TRUE(wait_for_suffix(*connection, "end"));
  EXPECT_EQ(memory.use_count(), 1);
}

TEST_F(HttpTest, OnlyPostMayHaveALargeBody) {
  EXPECT_THAT(read_until_closed("GET / HTTP/1.1\r\nContent-Length: 1000000\r\n\r\n"),
              HasSubstr("limit of 65536 bytes"));
}

TEST_F(HttpTest, ResumesSessions) {
  const auto full = send_raw(format_post("/", "ok"));
  ASSERT_TRUE(wait_for_suffix(*full, "ok"));
  const TlsSession session = full->stream->get_session();
  for (int attempt = 0; attempt < 2; ++attempt) {
    const auto resumed = send_raw(format_post("/", "ok"), session);
    ASSERT_TRUE(wait_for_suffix(*resumed, "ok"));
    // A resumed handshake carries no certificate.
    EXPECT_LT(resumed->stream->get_received_bytes() + 400, full->stream->get_received_bytes());
  }
}

TEST_F(HttpTest, ClientQueuesRequestsBeyondItsConnectionLimit) {
  client = make_http_client(loop, client_tls,
                            {.max_connections_per_origin = 20, .max_waiting_requests_per_origin = 80});
  std::map<bool, int> counts;
  for (int index = 0; index < 110; ++index) {
    // The held requests keep the others waiting, however long the handshakes take.
    client->send(origin, {.target = index < 20 ? "/hold" : "/", .body = std::to_string(index)}, 60s,
                 [&, index](Result<HttpResponse> response) {
                   ++counts[response && response->body == (index < 20 ? "held" : std::to_string(index))];
                 });
  }
  ASSERT_TRUE(wait_until([&] { return handler.held_responders.size() == 20; }));
  loop.run_until([] { return false; }, 50ms);
  EXPECT_EQ(counts[true], 0);
  for (const HttpResponder& respond : handler.held_responders) respond({.body = "held"});
  ASSERT_TRUE(wait_until([&] { return counts[true] + counts[false] == 110; }));
  EXPECT_EQ(counts[true], 100);
  EXPECT_EQ(server->get_connection_count(), 20);
}

TEST_F(HttpTest, NewConnectionsStayInTheBacklogWhileTheHandshakeWorkersAreBehind) {
  std::atomic<bool> is_blocked = true;
  int finished_count = 0;
  for (int count = 0; count < 100; ++count)
    queue.run_in_worker([&] { is_blocked.wait(true); }, [&] { ++finished_count; });
  bool is_accepted = false;
  queue.push_accept_task(1, [&] { is_accepted = true; }, [] { return false; });
  EXPECT_FALSE(loop.run_until([&] { return is_accepted; }, 50ms));
  is_blocked = false;
  is_blocked.notify_all();
  EXPECT_TRUE(wait_until([&] { return is_accepted && finished_count == 100; }));
}

TEST_F(HttpTest, BusyReplyToALargeBodyKeepsTheConnection) {
  const auto connection =
      send_raw(format_post("/refuse", std::string(size_t{2} << 20, 'b')) + format_post("/", "next"));
  ASSERT_TRUE(wait_until([&] { return connection->is_closed || connection->received.ends_with("next"); }));
  EXPECT_THAT(connection->received, StartsWith("HTTP/1.1 429"));
  EXPECT_FALSE(connection->is_closed);
}

TEST_F(HttpTest, ClientSendsTheNewestOfABacklogAndRefusesTheOldestAsBusy) {
  client = make_http_client(loop, client_tls, {.max_connections_per_origin = 1});
  std::map<std::string, Result<HttpResponse>> results;
  const auto send_held = [&](const char* name, Duration max_queue_time) {
    client->send(origin, {.target = "/hold", .headers = {{"name", name}}, .max_queue_time = max_queue_time},
                 60s,
                 [&, name](Result<HttpResponse> response) { results.emplace(name, std::move(response)); });
  };
  send_held("first", 60s);
  ASSERT_TRUE(wait_until([&] { return handler.held_responders.size() == 1; }));
  send_held("oldest", 5s);
  loop.run_until([] { return false; }, 150ms);
  send_held("newest", 60s);
  handler.held_responders[0]({});
  ASSERT_TRUE(wait_until([&] { return handler.held_responders.size() == 2; }));
  ASSERT_EQ(find_header(handler.last_head.headers, "name"), "newest");
  ASSERT_TRUE(wait_until([&] { return results.contains("oldest"); }));
  EXPECT_EQ(results.at("oldest").error().code, ErrorCode::kResourceExhausted);
}

TEST_F(HttpTest, ClientDoesNotSendARequestWhoseMaxSendTimeWasSetWhileItConnected) {
  const auto max_send_time = std::make_shared<std::optional<Time>>();
  std::optional<Result<HttpResponse>> result;
  client->send(origin, {.target = "/", .max_send_time = max_send_time}, 60s,
               [&](Result<HttpResponse> response) { result = std::move(response); });
  *max_send_time = loop.now() - 1ms;
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  ASSERT_FALSE(result.value());
  EXPECT_EQ(result.value().error().code, ErrorCode::kResourceExhausted);
}

TEST_F(HttpTest, ClientDoesNotSendARequestAfterItsMaxSendTime) {
  client = make_http_client(loop, client_tls, {.max_connections_per_origin = 1});
  client->send(origin, {.target = "/hold"}, 60s, [](const Result<HttpResponse>&) {});
  std::optional<Result<HttpResponse>> result;
  client->send(origin,
               {.target = "/", .max_send_time = std::make_shared<std::optional<Time>>(loop.now() + 50ms)},
               60s, [&](Result<HttpResponse> response) { result = std::move(response); });
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  EXPECT_EQ(result.value().error().code, ErrorCode::kResourceExhausted);
}

TEST_F(HttpTest, ClientReportsTheProgressOfLargeBodies) {
  const auto progress_time = std::make_shared<std::optional<Time>>();
  bool is_done = false;
  client->send(origin, {.target = "/hold", .body = std::string(100'000, 'b'), .progress_time = progress_time},
               60s, [&](const Result<HttpResponse>&) { is_done = true; });
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty() && progress_time->has_value(); }));
  loop.run_until([] { return false; }, 200ms);
  progress_time->reset();
  handler.held_responders[0]({.body = std::string(100'000, 'b')});
  ASSERT_TRUE(wait_until([&] { return is_done; }));
  EXPECT_TRUE(progress_time->has_value());
}

TEST_F(HttpTest, ClientReportsUnavailableOnlyIfNothingWasSent) {
  ASSERT_TRUE(send_request("/"));
  EXPECT_EQ(send_request("/hold", "", 200ms).error().code, ErrorCode::kDeadlineExceeded);

  handler.held_responders.clear();
  std::optional<ErrorCode> code;
  client->send(origin, {.target = "/hold"}, 60s,
               [&](Result<HttpResponse> response) { code = response.error().code; });
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  server.reset();
  handler.held_responders.back()({});
  ASSERT_TRUE(wait_until([&] { return code.has_value(); }));
  EXPECT_EQ(code, ErrorCode::kUnknown);
  EXPECT_EQ(send_request("/").error().code, ErrorCode::kUnavailable);
}

TEST_F(HttpTest, ClientReusesConnectionAfterLateResponse) {
  client =
      make_http_client(loop, client_tls, {.max_connections_per_origin = 1, .late_response_timeout = 600s});
  ASSERT_TRUE(send_request("/"));
  EXPECT_EQ(send_request("/hold", "", 200ms).error().code, ErrorCode::kDeadlineExceeded);
  ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  EXPECT_EQ(send_request("/", "", 200ms).error().code, ErrorCode::kUnavailable);
  handler.held_responders.back()({.body = "late"});
  EXPECT_EQ(send_request("/", "next").value().body, "next");
}

TEST_F(HttpTest, ClientReplacesSilentConnectionAndReportsRemainingTimeout) {
  client =
      make_http_client(loop, client_tls, {.max_connections_per_origin = 1, .late_response_timeout = 100ms});
  ASSERT_TRUE(send_request("/"));
  std::optional<Result<HttpResponse>> result;
  client->send(origin, {.target = "/hold"}, 200ms, [](const Result<HttpResponse>&) {});
  client->send(origin, {.target = "/", .headers = {{"connect-timeout-ms", "60000"}}}, 60s,
               [&](Result<HttpResponse> response) { result = std::move(response); });
  ASSERT_TRUE(wait_until([&] { return result.has_value(); }));
  ASSERT_TRUE(*result);
  EXPECT_LE(std::stoi(std::string(find_header(handler.last_head.headers, "connect-timeout-ms").value())),
            59800);
}

class DeadConnectionTest : public HttpTest {
 protected:
  static constexpr size_t kConnectionCount = 8;

  // Leaves kConnectionCount idle connections.
  void SetUp() override {
    size_t response_count = 0;
    for (size_t index = 0; index < kConnectionCount; ++index)
      client->send(origin, {.target = "/hold"}, 60s, [&](const Result<HttpResponse>&) { ++response_count; });
    ASSERT_TRUE(wait_until([&] { return handler.held_responders.size() == kConnectionCount; }));
    for (const HttpResponder& respond : std::exchange(handler.held_responders, {})) respond({});
    ASSERT_TRUE(wait_until([&] { return response_count == kConnectionCount; }));
  }

  // Returns the connections' server ends for getsockname, and their client ends for getpeername.
  [[nodiscard]] std::vector<int> list_sockets(int (*get_address)(int, sockaddr*, socklen_t*)) const {
    std::vector<int> descriptors;
    for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
      const int descriptor = std::stoi(entry.path().filename());
      boost::asio::ip::tcp::endpoint endpoint;
      socklen_t size = endpoint.capacity();
      if (get_address(descriptor, endpoint.data(), &size) == 0 && endpoint.port() == server->get_port() &&
          getpeername(descriptor, endpoint.data(), &size) == 0)
        descriptors.push_back(descriptor);
    }
    return descriptors;
  }

  // Like a firewall that has lost its state. New connections work.
  void drop_client_packets() const {
    sock_filter instruction{.code = BPF_RET};
    const sock_fprog program{1, &instruction};
    for (const int descriptor : list_sockets(getsockname))
      ASSERT_EQ(setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &program, sizeof(program)), 0);
  }

  void start_held_request() {
    client->send(origin, {.target = "/hold"}, 50s,
                 [this](const Result<HttpResponse>& response) { held_error = response.error().code; });
    ASSERT_TRUE(wait_until([&] { return !handler.held_responders.empty(); }));
  }

  std::optional<ErrorCode> wait_for_held_error() {
    loop.run_until([&] { return held_error.has_value(); }, 60s);
    return held_error;
  }

  std::optional<ErrorCode> held_error;
};

TEST_F(DeadConnectionTest, UnacknowledgedRequestFailsAndClosesIdleConnections) {
  drop_client_packets();
  EXPECT_EQ(send_request("/", "", 40s).error().code, ErrorCode::kUnknown);
  EXPECT_TRUE(send_request("/", "", 20s));
}

TEST_F(DeadConnectionTest, NewConnectionProvesAnUnacknowledgedOneDead) {
  drop_client_packets();
  EXPECT_EQ(send_request("/", "", 40s).error().code, ErrorCode::kUnknown);
  // The connection that has shown the path to work remains for the resend.
  EXPECT_EQ(list_sockets(getpeername).size(), 1);
}

TEST_F(DeadConnectionTest, AcknowledgedRequestFailsBeforeItsTimeout) {
  start_held_request();
  drop_client_packets();
  EXPECT_EQ(wait_for_held_error(), ErrorCode::kUnknown);
}

TEST_F(DeadConnectionTest, BrokenConnectionClosesIdleConnections) {
  drop_client_packets();
  // The request's connection is the only one with unacknowledged output.
  client->send(origin, {.target = "/"}, 50s,
               [this](const Result<HttpResponse>& response) { held_error = response.error().code; });
  ASSERT_TRUE(wait_until([&] {
    return std::ranges::any_of(list_sockets(getpeername), [](int descriptor) {
      int byte_count = 0;
      return ioctl(descriptor, TIOCOUTQ, &byte_count) == 0 && byte_count > 0 &&
             shutdown(descriptor, SHUT_RD) == 0;
    });
  }));
  EXPECT_EQ(wait_for_held_error(), ErrorCode::kUnknown);
  EXPECT_TRUE(send_request("/", "", 20s));
}

TEST_F(DeadConnectionTest, SlowResponseClosesNoConnection) {
  EXPECT_EQ(send_request("/hold", "", 3s).error().code, ErrorCode::kDeadlineExceeded);
  EXPECT_EQ(list_sockets(getpeername).size(), kConnectionCount);
}

TEST_F(HttpTest, OverloadedServerStillServesClientThatKeepsReconnecting) {
  handler.load = HandlerLoad::kOverloaded;
  for (int index = 0; index < 10; ++index) {
    client = make_http_client(loop, client_tls, {.local_address = "127.0.0.3"});
    EXPECT_EQ(send_request("/", "body").value().body, "body");
  }
  client = make_http_client(loop, client_tls, {.local_address = "not-an-address"});
  EXPECT_THAT(send_request("/").error().message, HasSubstr("cannot connect"));
}

TEST_F(HttpTest, ClientVerifiesHostAndAuthority) {
  origin = fmt::format("https://localhost:{}", server->get_port());
  EXPECT_THAT(send_request("/").error().message, HasSubstr("hostname mismatch"));

  server = HttpServer::start(loop, load_foreign_tls(TlsRole::kHttpServer, "north-01"),
                             {.listen_address = "127.0.0.1:0"}, handler)
               .value();
  origin = fmt::format("https://127.0.0.1:{}", server->get_port());
  EXPECT_THAT(send_request("/").error().message, HasSubstr("certificate verify failed"));

  server = HttpServer::start(loop, load_tls(TlsRole::kHttpServer, "north-01"),
                             {.listen_address = "127.0.0.2:0"}, handler)
               .value();
  origin = fmt::format("https://127.0.0.2:{}", server->get_port());
  EXPECT_THAT(send_request("/").error().message, HasSubstr("IP address mismatch"));
}

TEST_F(HttpTest, CompletionMayDestroyTheClient) {
  for (int index = 0; index < 5; ++index) {
    client->send(origin, {.target = "/"}, 60s, [&](Result<HttpResponse>) { client.reset(); });
  }
  EXPECT_TRUE(wait_until([&] { return !client && server->get_connection_count() == 0; }));
}

}  // namespace
}  // namespace twinstore
