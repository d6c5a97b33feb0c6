#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <array>
#include <atomic>

#include "common/check.h"
#include "controller/etcd/supervisor.h"
#include "lab/link/link_emulator.h"
#include "net/event_loop.h"

namespace twinstore {

// Indexes of the controllers.
enum ControllerIndex : uint8_t { kNorth1, kNorth2, kSouth1, kSouth2, kWitness };
inline constexpr std::array kAllControllers = {kNorth1, kNorth2, kSouth1, kSouth2, kWitness};
inline constexpr SiteId kSouthSite = 1;

// The supervisors' runtime. Its clock skips the time for which `loop` is blocked or descheduled. The loop
// also carries every simulated message, so after such a stall all controllers and nodes would seem to have
// failed.
class StallFreeRuntime final : public Runtime {
 public:
  explicit StallFreeRuntime(EventLoop& loop)
      : loop_(loop), last_loop_time_(loop.now()), time_(last_loop_time_) {}

  [[nodiscard]] Time now() const override;
  [[nodiscard]] uint64_t get_wall_micros() const override { return loop_.get_wall_micros(); }
  uint64_t generate_random() override { return loop_.generate_random(); }
  void post(Task task) override { loop_.post(std::move(task)); }
  void schedule(Duration delay, Task task) override { loop_.schedule(delay, std::move(task)); }

 private:
  EventLoop& loop_;
  mutable Time last_loop_time_;
  mutable Time time_;
};

// Five supervisors on one event loop, each with a real etcd process. etcd's traffic between the sites crosses
// the link emulator. The supervisors' messages and the nodes are simulated.
class EtcdClusterTest : public testing::Test {
 protected:
  EtcdClusterTest();
  ~EtcdClusterTest() override;

  void start_controllers(const std::vector<ControllerIndex>& indexes);
  void kill_controllers(const std::vector<ControllerIndex>& indexes);
  void start_cluster();
  // These act on the data directory of a controller that is not running, except that save_image() pauses it.
  void wipe_controller(ControllerIndex index);
  void save_image(ControllerIndex index);
  void restore_image(ControllerIndex index);
  void set_link_cut(bool is_cut);
  // Returns once `target` alone, of the running controllers, reports that it leads.
  void move_leadership(ControllerIndex target);

  EtcdSupervisor& get_supervisor(ControllerIndex index) { return *controllers_[index].supervisor; }
  [[nodiscard]] const ProcessConfig& get_config(ControllerIndex index) const {
    return controllers_[index].config;
  }
  std::unique_ptr<HttpClient> make_client(const TlsFiles& files);

  // `timeout` is measured on the supervisors' clock.
  [[nodiscard]] bool wait_until(const std::function<bool()>& is_done, Duration timeout = 120s);
  [[nodiscard]] bool wait_for_quorum(const std::vector<ControllerIndex>& indexes);
  // Fails the test if one of these members starts within several seconds.
  void expect_stopped(const std::vector<ControllerIndex>& indexes, const std::string& reason);

  // Starts an asynchronous operation and waits for its result.
  template <typename T = void>
  Result<T> await_result(const auto& start) {
    std::optional<Result<T>> result;
    start([&](Result<T> value) { result = std::move(value); });
    TWINSTORE_CHECK(wait_until([&] { return result.has_value(); }));
    return *std::move(result);
  }

  // Repeats an idempotent operation until it succeeds or aborts. An election or a timeout causes other
  // errors.
  template <typename T = void>
  Result<T> await_with_retries(const auto& start) {
    const Time deadline = runtime_.now() + 60s;
    while (true) {
      Result<T> result = await_result<T>(start);
      if (result || result.error().code == ErrorCode::kAborted || runtime_.now() >= deadline) return result;
    }
  }

  // The update that follows `revision`.
  [[nodiscard]] wire::MapUpdate make_next_update() const;
  Result<> commit_update(ControllerIndex index, const wire::MapUpdate& update);
  // Commits the next revision, retrying while the outcome is unknown, and increments `revision`.
  void commit_with_retries(ControllerIndex index, const wire::MapUpdate& update);
  void commit_next(ControllerIndex index, std::optional<SiteId> winner_site = {});
  std::vector<wire::MapUpdate> load_updates(ControllerIndex index, Revision known);
  // Reviews the evidence and confirms it. Returns the refusal, which is empty on success.
  std::string confirm_action(ControllerIndex index, wire::ControlRequest::Action action);

  std::filesystem::path root;
  EventLoop loop;
  // The last revision that the test has committed.
  Revision revision = 0;
  // The map with which the latest forced recovery started.
  wire::MapUpdate recovered_map;
  // How long each commit_update() took whose outcome is unknown.
  std::vector<Duration> unknown_commit_durations;
  // What every node reports and serves.
  wire::MapUpdate node_map;
  // What every node reports from its state file.
  Revision persisted_node_revision = 0;
  // Drops the messages of this supervisor, as if it hung.
  std::optional<ControllerIndex> silent_controller;
  // Any other leader transfers the leadership to this member, as its controller would after an election.
  std::optional<ControllerIndex> preferred_leader;

 private:
  class LocalTransport;
  struct ControllerProcess {
    ProcessConfig config;
    std::unique_ptr<Transport> transport;
    std::unique_ptr<HttpClient> http;
    std::unique_ptr<EtcdHost> host;
    std::unique_ptr<EtcdSupervisor> supervisor;
    // For the link emulator's thread.
    std::atomic<pid_t> etcd_pid = 0;
  };

  uint16_t reserve_port();
  void deliver_message(PeerId sender, PeerId receiver, wire::PeerMessage message);
  void send_node_reports();
  void restore_preferred_leader();
  void record_etcd_pids();
  [[nodiscard]] bool is_from_site(SiteId site, int socket) const;

  StallFreeRuntime runtime_{loop};
  std::vector<Descriptor> reserved_ports_;
  std::array<ControllerProcess, kAllControllers.size()> controllers_;
  std::shared_ptr<LinkState> link_;
  std::unique_ptr<LinkEmulator> emulator_;
};

}  // namespace twinstore
