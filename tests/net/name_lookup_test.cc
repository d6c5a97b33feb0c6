// Name lookups of the C++ client, against a stub of getaddrinfo().
#include <dlfcn.h>
#include <netdb.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>

#include "client/blocking_client.h"
#include "net/host_cache.h"
#include "tests/net/cluster_fixture.h"

namespace {

std::atomic<int> lookup_count = 0;
std::atomic<bool> is_name_server_silent = false;

}  // namespace

// Replaces the C library's function in this executable. Names under .stub.test resolve to 127.0.0.1.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): glibc uses reserved names.
extern "C" int getaddrinfo(const char* name, const char* service, const addrinfo* hints, addrinfo** results) {
  if (name != nullptr && std::string_view(name).ends_with(".stub.test")) {
    ++lookup_count;
    is_name_server_silent.wait(true);
    name = "127.0.0.1";
  }
  return reinterpret_cast<decltype(&getaddrinfo)>(dlsym(RTLD_NEXT, "getaddrinfo"))(name, service, hints,
                                                                                   results);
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

TEST_F(NameLookupTest, ChildForkedDuringALookupResolvesTheName) {
#ifdef __SANITIZE_THREAD__
  GTEST_SKIP() << "ThreadSanitizer cannot start a thread after a multithreaded fork";
#endif
  lookup_count = 0;
  is_name_server_silent = true;
  HostCache& cache = HostCache::get_instance();
  EXPECT_TRUE(cache.find_addresses("forked.stub.test").value().empty());
  EXPECT_TRUE(wait_until([] { return lookup_count == 1; }));
  const pid_t child = fork();
  is_name_server_silent = false;
  if (child == 0) {
    alarm(30);
    _exit(cache.wait_for_addresses("forked.stub.test", false) ? 0 : 1);
  }
  is_name_server_silent.notify_all();
  int status = -1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace twinstore
