#include "net/syn_filter.h"

#include <gmock/gmock.h>
#include <poll.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

namespace twinstore {
namespace {

using boost::asio::ip::make_address;
using boost::asio::ip::tcp;

constexpr int kPollTimeoutMs = 10'000;

struct AddressCase {
  const char* listen_address;
  // The client dials this address from this address.
  const char* client_address;
};

class SynFilterTest : public testing::TestWithParam<AddressCase> {
 protected:
  void SetUp() override {
    try {
      acceptor = tcp::acceptor(io, {make_address(GetParam().listen_address), 0});
    } catch (const boost::system::system_error& error) {
      GTEST_SKIP() << "cannot listen on " << GetParam().listen_address << ": " << error.what();
    }
  }

  tcp::socket start_connection() {
    const tcp::endpoint target(make_address(GetParam().client_address), acceptor.local_endpoint().port());
    tcp::socket socket(io, {target.address(), 0});
    socket.native_non_blocking(true);
    EXPECT_TRUE(connect(socket.native_handle(), target.data(), target.size()) == 0 || errno == EINPROGRESS);
    return socket;
  }

  static bool wait_until_readable(int descriptor, int timeout_ms) {
    pollfd request{.fd = descriptor, .events = POLLIN};
    return poll(&request, 1, timeout_ms) == 1;
  }

  boost::asio::io_context io;
  tcp::acceptor acceptor{io};
};

TEST_P(SynFilterTest, DelaysOnlyNewConnectionsOfListedSourceUntilItIsRemoved) {
  const int listener = acceptor.native_handle();
  std::vector<uint32_t> hashes(kMaxBlockedSourceCount, UINT32_MAX);
  ASSERT_TRUE(attach_syn_filter(listener, hashes));
  tcp::socket first_client = start_connection();
  ASSERT_TRUE(wait_until_readable(listener, kPollTimeoutMs));
  tcp::socket first_server = acceptor.accept();

  hashes.back() = hash_source_address(first_server.remote_endpoint().address());
  ASSERT_TRUE(attach_syn_filter(listener, hashes));
  ASSERT_TRUE(attach_syn_filter(first_server.native_handle(), hashes));
  const tcp::socket second_client = start_connection();
  first_client.send(boost::asio::buffer("data"));
  EXPECT_TRUE(wait_until_readable(first_server.native_handle(), kPollTimeoutMs));
  EXPECT_FALSE(wait_until_readable(listener, 200));

  ASSERT_TRUE(attach_syn_filter(listener, {}));
  EXPECT_TRUE(wait_until_readable(listener, kPollTimeoutMs));
}

INSTANTIATE_TEST_SUITE_P(Addresses, SynFilterTest,
                         testing::Values(AddressCase{"127.0.0.1", "127.0.0.1"}, AddressCase{"::1", "::1"},
                                         AddressCase{"::ffff:127.0.0.1", "127.0.0.1"}));

}  // namespace
}  // namespace twinstore
