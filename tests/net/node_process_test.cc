#include <csignal>
#include <deque>

#include "common/child_process.h"
#include "net/http_client.h"
#include "net/tcp_listener.h"
#include "tests/net/cluster_fixture.h"

namespace twinstore {
namespace {

// Runs the real `twinstore node run`. All of its peers are a listener of this test that closes connections.
class NodeProcess : public ClusterFixture {
 protected:
  void start_node(const std::vector<std::string>& flags) {
    EXPECT_TRUE(peer_listener.listen("127.0.0.1:0"));
    ProcessConfig config = load_process_config(directory / kConfigFileName).value();
    for (const ProcessSpec* peer : config.topology.list_processes()) {
      config.dial_overrides[peer->peer_address] = fmt::format("127.0.0.1:{}", peer_listener.get_port());
    }
    const NodeSpec& spec = *config.topology.find_node(config.name);
    config.listen_overrides = find_free_addresses({spec.peer_address, spec.client_address});
    origin = "https://" + config.listen_overrides[spec.client_address];
    EXPECT_TRUE(write_file_atomically(directory / kConfigFileName, format_process_config(config)));

    std::vector<std::string> arguments = {TWINSTORE_EXECUTABLE, "node", "run", "--config",
                                          directory / kConfigFileName};
    arguments.insert(arguments.end(), flags.begin(), flags.end());
    process = ChildProcess::start({.arguments = arguments, .log_path = root / "log"}).value();
  }

  std::map<std::string, std::string> find_free_addresses(const std::vector<std::string>& keys) {
    std::map<std::string, std::string> addresses;
    std::deque<TcpListener> listeners;
    for (const std::string& key : keys) {
      EXPECT_TRUE(listeners.emplace_back(loop, nullptr).listen("127.0.0.1:0"));
      addresses[key] = fmt::format("127.0.0.1:{}", listeners.back().get_port());
    }
    return addresses;
  }

  [[nodiscard]] bool wait_for_log(const std::string& text) {
    return wait_until([&] { return read_file(root / "log").value().find(text) != std::string::npos; });
  }

  [[nodiscard]] bool is_serving() {
    const auto client = make_http_client(loop, load_tls(TlsRole::kHttpClient, "witness"));
    std::optional<bool> has_response;
    client->send(origin, {.method = "GET", .target = "/healthz"}, 30s,
                 [&](const Result<HttpResponse>& response) { has_response = response.has_value(); });
    return wait_until([&] { return has_response.has_value(); }) && *has_response;
  }

  std::optional<int> wait_for_exit() {
    loop.run_until([&] { return process->poll_exit_code().has_value(); }, 60s);
    return process->poll_exit_code();
  }

  std::filesystem::path directory = root / "north-01";
  TcpListener peer_listener{loop, [](AcceptedSocket) {}};
  std::string origin;
  std::unique_ptr<ChildProcess> process;
};

TEST_F(NodeProcess, ReloadsCertificatesAndIgnoresFaultSignalsByDefault) {
  start_node({});
  ASSERT_TRUE(wait_for_log("serves"));
  process->send_signal(SIGUSR2);

  ASSERT_TRUE(renew_certificates(root, {"north-01"}, -1));
  process->send_signal(SIGHUP);
  ASSERT_TRUE(wait_for_log("keeping the previous certificate"));
  EXPECT_TRUE(is_serving());

  ASSERT_TRUE(renew_certificates(root, {"north-01"}, 30));
  process->send_signal(SIGHUP);
  ASSERT_TRUE(wait_for_log("reloaded"));
  EXPECT_TRUE(is_serving());

  process->send_signal(SIGTERM);
  EXPECT_EQ(wait_for_exit(), 0);
}

TEST_F(NodeProcess, ExitsOnSigtermWithAHungDisk) {
  ASSERT_TRUE(
      write_file_atomically(directory / "faults.json", R"({"version":1,"disks":{"1":{"is_hung":true}}})"));
  start_node({"--enable-fault-injection"});
  ASSERT_TRUE(wait_for_log("serves"));
  EXPECT_TRUE(is_serving());
  process->send_signal(SIGTERM);
  EXPECT_EQ(wait_for_exit(), 0);
}

TEST_F(NodeProcess, KillsItselfToSimulatePowerLoss) {
  start_node({"--enable-fault-injection"});
  ASSERT_TRUE(wait_for_log("serves"));
  process->send_signal(SIGUSR2);
  EXPECT_EQ(wait_for_exit(), 128 + SIGKILL);
}

TEST_F(NodeProcess, RefusesModelledDisksWithoutFaultInjection) {
  const std::filesystem::path path = directory / kTopologyFileName;
  ASSERT_TRUE(write_file_atomically(path, read_file(path).value() + "[storage]\ndisk_mode = \"modelled\"\n"));
  start_node({});
  EXPECT_EQ(wait_for_exit(), 1);
  EXPECT_TRUE(wait_for_log("requires --enable-fault-injection"));
}

}  // namespace
}  // namespace twinstore
