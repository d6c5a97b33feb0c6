// Name lookups of the C++ client, against a stub of getaddrinfo().
#include <dlfcn.h>
#include <netdb.h>

#include <atomic>

#include "client/blocking_client.h"
#include "net/host_cache.h"
#include "tests/net/cluster_fixture.h"

namespace {

std::atomic<int> lookup_count = 0;

}  // namespace

// Replaces the C library's function in this executable. Names under .stub.test resolve to 127.0.0.1.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  if (name != nullptr && std::string_view(name).ends_with(".stub.test")) {
    ++lookup_count;
    name = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints, results);
}

namespace twinstore {
namespace {

using NameLookupTest = ClusterFixture;

TEST_F(NameLookupTest, ClientResolvesAllNamesBeforeItsFirstCall) {
  lookup_count = 0;
  ClientConfig config;
  config.sites = {{"north", {"https://north.stub.test"}}, {"south", {"https://south.stub.test"}}};
  config.ca_file = root / "ca/ca.pem";
  const auto client = BlockingClient::create(config).value();
  EXPECT_TRUE(wait_until([] { return lookup_count == 2; }));
}

}  // namespace
}  // namespace twinstore
