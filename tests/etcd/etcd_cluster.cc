#include "tests/etcd/etcd_cluster.h"

#include <sys/socket.h>

#include <algorithm>
#include <csignal>

#include "cluster/update_codec.h"
#include "common/files.h"
#include "lab/link/peer_socket.h"
#include "net/cluster_directory.h"
#include "net/http_client.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr std::array kNames = {"north-c1", "north-c2", "south-c1", "south-c2", "witness-c1"};
constexpr std::array kSiteNames = {"north", "south", "witness"};
constexpr NodeId kNodeCount = 4;
constexpr Duration kReportInterval = 50ms;

SiteId get_site(size_t index) { return index / 2; }

uint16_t get_port(int socket) {
  sockaddr_in address{};
  socklen_t size = sizeof address;
  getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin_port);
}

}  // namespace

// A running loop reads the clock at least once in kReportInterval.
Time StallFreeRuntime::now() const {
  const Time loop_time = loop_.now();
  return time_ += std::min(loop_time - std::exchange(last_loop_time_, loop_time), 2 * kReportInterval);
}

class EtcdClusterTest::LocalTransport final : public Transport {
 public:
  LocalTransport(EtcdClusterTest& test, PeerId id) : test_(test), id_(id) {}

  void set_peer_address(PeerId /*peer*/, const std::string& /*address*/) override {}
  void send(PeerId peer, Lane /*lane*/, const wire::PeerMessage& message) override {
    // A member dials at once, while the next supervisor's tick may block in the same handler.
    test_.record_etcd_pids();
    test_.loop.post([&test = test_, id = id_, peer, message] { test.deliver_message(id, peer, message); });
  }
  [[nodiscard]] size_t get_queued_bytes(PeerId /*peer*/, Lane /*lane*/) const override { return 0; }

 private:
  EtcdClusterTest& test_;
  PeerId id_;
};

EtcdClusterTest::EtcdClusterTest() {
  std::string pattern = testing::TempDir() + "twinstore-etcd-XXXXXX";
  root = mkdtemp(pattern.data());
  std::string topology = "version = 1\nsites = ['north', 'south']\n";
  for (NodeId node = 0; node < kNodeCount; ++node) {
    topology += fmt::format(
        "[[nodes]]\nname = 'node-{}'\nsite = '{}'\npeer_address = '127.0.0.1:{}'\n"
        "client_address = '127.0.0.1:{}'\ndisks = ['d1', 'd2']\n",
        node, kSiteNames[get_site(node)], reserve_port(), reserve_port());
  }
  std::vector<LinkRoute> routes;
  for (const ControllerIndex index : kAllControllers) {
    const SiteId site = get_site(index);
    const uint16_t listen_port = reserve_port();
    uint16_t advertised_port = listen_port;
    if (site != kWitnessSite) {
      routes.push_back({listen_on_loopback(0).value(), listen_port, site,
                        [this, site](int socket) { return is_from_site(1 - site, socket); }});
      advertised_port = get_port(routes.back().listener.get());
    }
    topology += fmt::format(
        "[[controllers]]\nname = '{}'\nsite = '{}'\npeer_address = '127.0.0.1:{}'\n"
        "etcd_client_address = '127.0.0.1:{}'\netcd_peer_address = '127.0.0.1:{}'\n"
        "etcd_peer_listen_address = '127.0.0.1:{}'\n",
        kNames[index], kSiteNames[site], reserve_port(), reserve_port(), advertised_port, listen_port);
  }
  TWINSTORE_CHECK(write_file_atomically(root / "topology.toml", topology).has_value());
  const auto created = create_cluster_directory(root / "topology.toml", root);
  if (!created) throw std::runtime_error(created.error().message);
  for (const ControllerIndex index : kAllControllers) {
    controllers_[index].config = load_process_config(root / kNames[index] / kConfigFileName).value();
    controllers_[index].transport = std::make_unique<LocalTransport>(*this, kFirstControllerId + index);
  }
  link_ = LinkState::open(root / "link").value();
  link_->set_shape({.mbit = 200, .rtt_ms = 3});
  emulator_ = std::make_unique<LinkEmulator>(link_, std::move(routes), 1);
  send_node_reports();
  restore_preferred_leader();
}

EtcdClusterTest::~EtcdClusterTest() {
  kill_controllers({kAllControllers.begin(), kAllControllers.end()});
  if (!HasFailure()) fs::remove_all(root);
}

// etcd can listen on a port to which another SO_REUSEADDR socket is only bound; nothing else is given it.
uint16_t EtcdClusterTest::reserve_port() {
  const int descriptor = reserved_ports_.emplace_back(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get();
  const sockaddr_in address = make_loopback_address(0);
  TWINSTORE_CHECK(bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0);
  const int enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled);
  return get_port(descriptor);
}

bool EtcdClusterTest::is_from_site(SiteId site, int socket) const {
  const std::string socket_name = fmt::format("socket:[{}]", find_peer_inode(socket));
  for (const size_t index : {2 * site, 2 * site + 1}) {
    std::error_code error;
    for (fs::directory_iterator file(fmt::format("/proc/{}/fd", controllers_[index].etcd_pid.load()), error),
         end;
         file != end; file.increment(error)) {
      if (fs::read_symlink(*file, error) == socket_name) return true;
    }
  }
  return false;
}

void EtcdClusterTest::deliver_message(PeerId sender, PeerId receiver, wire::PeerMessage message) {
  if (!is_controller(receiver)) {
    *message.mutable_map_update() = pack_update(node_map);
    std::swap(sender, receiver);
  } else if (is_controller(sender)) {
    const bool crosses_link =
        get_site(sender - kFirstControllerId) + get_site(receiver - kFirstControllerId) == 1;
    if ((crosses_link && link_->is_cut(0)) || silent_controller == sender - kFirstControllerId) return;
  }
  if (const auto& supervisor = controllers_[receiver - kFirstControllerId].supervisor) {
    supervisor->handle_message(sender, message);
  }
}

void EtcdClusterTest::send_node_reports() {
  wire::PeerMessage message;
  message.mutable_node_report()->set_map_revision(node_map.revision());
  message.mutable_node_report()->set_persisted_map_revision(persisted_node_revision);
  for (const ControllerIndex index : kAllControllers) {
    for (NodeId node = 1; node <= kNodeCount; ++node)
      deliver_message(node, kFirstControllerId + index, message);
  }
  loop.schedule(kReportInterval, [this] { send_node_reports(); });
}

void EtcdClusterTest::restore_preferred_leader() {
  for (const ControllerProcess& controller : controllers_) {
    if (preferred_leader && controller.supervisor)
      controller.supervisor->transfer_leadership(kFirstControllerId + *preferred_leader);
  }
  loop.schedule(kReportInterval, [this] { restore_preferred_leader(); });
}

std::unique_ptr<HttpClient> EtcdClusterTest::make_client(const TlsFiles& files) {
  return make_http_client(loop, TlsContext::load(TlsRole::kHttpClient, files).value());
}

void EtcdClusterTest::start_controllers(const std::vector<ControllerIndex>& indexes) {
  for (const ControllerIndex index : indexes) {
    ControllerProcess& controller = controllers_[index];
    controller.http = make_client(get_tls_files(controller.config.directory));
    controller.host = make_local_etcd_host(controller.config, nullptr);
    controller.supervisor =
        std::make_unique<EtcdSupervisor>(controller.config, MemberDirectory::open(controller.config).value(),
                                         *controller.host, runtime_, *controller.transport, *controller.http);
  }
}

void EtcdClusterTest::kill_controllers(const std::vector<ControllerIndex>& indexes) {
  for (const ControllerIndex index : indexes) {
    controllers_[index].supervisor.reset();
    controllers_[index].http.reset();
  }
}

void EtcdClusterTest::start_cluster() {
  const std::vector all(kAllControllers.begin(), kAllControllers.end());
  start_controllers(all);
  ASSERT_TRUE(wait_for_quorum(all));
  commit_next(kWitness);
}

void EtcdClusterTest::wipe_controller(ControllerIndex index) {
  fs::remove_all(get_data_directory(get_config(index)));
}

void EtcdClusterTest::save_image(ControllerIndex index) {
  const pid_t pid = get_supervisor(index).get_member_pid();
  ASSERT_GT(pid, 0);
  kill(pid, SIGSTOP);
  const fs::path source = get_data_directory(get_config(index));
  const fs::path image = get_config(index).directory / "image";
  fs::create_directory(image, source);
  // cp keeps the preallocated log segments sparse.
  const auto copy = ChildProcess::start(
      {.arguments = {"cp", "-a", "--sparse=always", source / "etcd", source / "supervisor.state", image},
       .log_path = root / "cp.log"});
  EXPECT_EQ(copy.value()->wait_for_exit(), 0);
  kill(pid, SIGCONT);
}

void EtcdClusterTest::restore_image(ControllerIndex index) {
  wipe_controller(index);
  fs::rename(get_config(index).directory / "image", get_data_directory(get_config(index)));
}

void EtcdClusterTest::set_link_cut(bool is_cut) {
  link_->set_cut(0, is_cut);
  link_->set_cut(1, is_cut);
}

void EtcdClusterTest::move_leadership(ControllerIndex target) {
  ASSERT_TRUE(controllers_[target].supervisor);
  ASSERT_TRUE(wait_until([&] {
    for (const ControllerIndex index : kAllControllers) {
      if (controllers_[index].supervisor)
        get_supervisor(index).transfer_leadership(kFirstControllerId + target);
    }
    return std::ranges::all_of(kAllControllers, [&](ControllerIndex index) {
      return !controllers_[index].supervisor || get_supervisor(index).is_leader() == (index == target);
    });
  }));
}

void EtcdClusterTest::record_etcd_pids() {
  for (ControllerProcess& controller : controllers_) {
    controller.etcd_pid = controller.supervisor ? controller.supervisor->get_member_pid() : 0;
  }
}

bool EtcdClusterTest::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  const Time deadline = runtime_.now() + timeout;
  bool has_succeeded = false;
  loop.run_until(
      [&] {
        record_etcd_pids();
        has_succeeded = is_done();
        return has_succeeded || runtime_.now() >= deadline;
      },
      Duration::max());
  return has_succeeded;
}

bool EtcdClusterTest::wait_for_quorum(const std::vector<ControllerIndex>& indexes) {
  return wait_until([&] {
    return std::ranges::all_of(indexes, [&](ControllerIndex index) {
      const wire::SupervisorStatus status = get_supervisor(index).make_status();
      return status.has_quorum() && status.member_id() != 0 && status.state().map_revision() >= revision;
    });
  });
}

void EtcdClusterTest::expect_stopped(const std::vector<ControllerIndex>& indexes, const std::string& reason) {
  const auto is_running = [&](ControllerIndex index) { return get_supervisor(index).get_member_pid() != 0; };
  const auto has_reason = [&] {
    return get_supervisor(indexes[0]).make_status().reason().find(reason) != std::string::npos;
  };
  EXPECT_FALSE(wait_until([&] { return std::ranges::any_of(indexes, is_running); }, 5s));
  EXPECT_TRUE(wait_until(has_reason, 10s)) << get_supervisor(indexes[0]).make_status().reason();
}

wire::MapUpdate EtcdClusterTest::make_next_update() const {
  wire::MapUpdate update;
  update.set_revision(revision + 1);
  update.set_is_complete(revision == 0);
  update.set_previous_hash(revision == recovered_map.revision() ? recovered_map.hash() : revision * 1000);
  update.set_hash((revision + 1) * 1000);
  return update;
}

Result<> EtcdClusterTest::commit_update(ControllerIndex index, const wire::MapUpdate& update) {
  const Time start = loop.now();
  Result<> result =
      await_result([&](Completion<> done) { get_supervisor(index).commit(update, std::move(done)); });
  if (!result && result.error().code != ErrorCode::kAborted)
    unknown_commit_durations.push_back(loop.now() - start);
  return result;
}

void EtcdClusterTest::commit_next(ControllerIndex index, std::optional<SiteId> winner_site) {
  wire::MapUpdate update = make_next_update();
  if (winner_site) update.mutable_settings()->set_winner_site(*winner_site);
  commit_with_retries(index, update);
}

void EtcdClusterTest::commit_with_retries(ControllerIndex index, const wire::MapUpdate& update) {
  const Time deadline = loop.now() + 60s;
  for (bool is_retry = false;; is_retry = true) {
    const Result<> result = commit_update(index, update);
    if (result || (is_retry && result.error().code == ErrorCode::kAborted)) break;
    ASSERT_NE(result.error().code, ErrorCode::kAborted) << "revision " << revision << " was lost";
    ASSERT_LT(loop.now(), deadline) << result.error().message;
  }
  ASSERT_EQ(load_updates(index, revision).size(), 1);
  ++revision;
}

std::vector<wire::MapUpdate> EtcdClusterTest::load_updates(ControllerIndex index, Revision known) {
  const Time deadline = loop.now() + 60s;
  while (true) {
    auto updates = await_result<std::vector<wire::MapUpdate>>(
        [&](auto done) { get_supervisor(index).load(known, std::move(done)); });
    if (updates) return *updates;
    if (loop.now() > deadline) throw std::runtime_error(updates.error().message);
  }
}

std::string EtcdClusterTest::confirm_action(ControllerIndex index, wire::ControlRequest::Action action) {
  wire::ControlRequest request;
  request.set_action(action);
  request.set_evidence_code(get_supervisor(index).handle_control_request(request).evidence_code());
  return get_supervisor(index).handle_control_request(request).refusal();
}

}  // namespace twinstore
