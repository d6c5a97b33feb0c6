#pragma once

#include <memory>
#include <optional>

#include "cluster/cluster_map.h"
#include "common/transport.h"
#include "controller/etcd/etcd_host.h"
#include "controller/etcd/evidence_collector.h"
#include "controller/etcd/leader_selector.h"
#include "controller/etcd/map_store.h"
#include "controller/etcd/member_directory.h"
#include "controller/etcd/membership_manager.h"
#include "controller/etcd/space_manager.h"
#include "controller/etcd/sync_monitor.h"
#include "controller/metadata_store.h"

namespace twinstore {

// Runs one etcd member as a child process, starts it only when decide_start() allows, and serves the
// cluster map from it once it is verified. Use it on one event loop, whose thread outlives it. Destroying
// it kills the member.
class EtcdSupervisor final : public MetadataStore, public PeerHandler {
 public:
  // `config` describes a controller and outlives the supervisor. `http` presents its certificate.
  EtcdSupervisor(const ProcessConfig& config, std::unique_ptr<MemberDirectory> directory, EtcdHost& host,
                 Runtime& runtime, Transport& transport, HttpClient& http);

  // See LeaderSelector. Also true on one follower while the leader's controller is silent, as when only that
  // process hangs.
  [[nodiscard]] bool is_leader() const override;
  [[nodiscard]] bool has_slow_disk() const override { return sync_monitor_.is_slow(); }
  // Does nothing unless the target is a voter in the quorum.
  void transfer_leadership(PeerId controller) override;
  void set_controllers(const wire::ClusterSettings& settings) override;
  [[nodiscard]] std::set<PeerId> list_voters() const override;
  [[nodiscard]] PeerId find_changing_voter() const override;
  void load(Revision known, Completion<std::vector<wire::MapUpdate>> done) override;
  void commit(wire::MapUpdate update, Completion<> done) override;
  void compact(wire::MapUpdate complete, Completion<> done) override;

  // Give it every peer message. It does not modify them.
  void handle_message(PeerId sender, wire::PeerMessage& message) override;
  wire::ControlReply handle_control_request(const wire::ControlRequest& request);
  // Gives etcd the current certificate, key and revocation list. It keeps the previous ones if these are
  // invalid.
  void reload_credentials();

  [[nodiscard]] wire::SupervisorStatus make_status() const;
  // 0 while the member is stopped.
  [[nodiscard]] pid_t get_member_pid() const { return member_ ? member_->process->get_pid() : 0; }

 private:
  // What lasts as long as one etcd process.
  struct RunningMember {
    std::unique_ptr<EtcdProcess> process;
    wire::MemberPhase phase = wire::MEMBER_PHASE_STOPPED;
    Time started_at{};
    // An unverified member is stopped at this time.
    Time deadline{};
    EtcdMemberStatus status;
    Time status_expires_at{};
    Time next_settled_poll_at{};
    Time next_summary_poll_at{};
    Time quorum_expires_at{};
    MapSummary summary;
    uint64_t last_leader_id = 0;
    // See update_running_wal(). `wal_evidence_code` is of the evidence that preceded the read.
    EtcdWalSummary wal;
    std::string wal_evidence_code;
    Time next_recovery_step_at{};
    // Counts ticks, not time, so that a pause of the whole machine is not taken for a hang.
    int64_t hung_tick_count = 0;
    bool is_transferring = false;
    Lifetime lifetime;
  };

  // The first stage of a forced recovery, which finds the latest map. The member is stopped meanwhile.
  struct MapSearch {
    // etcd on a copy of the member's data, until it has exited or its map has been read.
    std::unique_ptr<EtcdProcess> process;
    ClusterMap map;
    Time deadline;
    Time next_step_at;
    Lifetime lifetime;
  };

  // The second stage, in which the nodes promise to follow the new generation.
  struct PromiseRound {
    ClusterMap base;
    Time deadline;
    Time next_request_at{};
  };

  void run_tick();
  void send_status(const StartEvidence& evidence);
  void supervise_unverified_member(const StartEvidence& evidence);
  void supervise_verified_member(const StartEvidence& evidence);
  void advance_membership(StartEvidence evidence);
  void update_running_wal(const StartEvidence& evidence);
  void consider_start(const StartEvidence& evidence);
  void handle_member_exit(int exit_code);
  void start_member(wire::MemberPhase phase, EtcdLaunch launch);
  void stop_member(const std::string& cause);
  void poll_status();
  void poll_summary();
  void handle_summary(const MapSummary& summary);
  void relay_status(PeerId sender, const wire::PeerMessage& message);
  void adopt_state(const wire::SupervisorState& peer_state);
  void handle_grant(const wire::JoinGrant& grant);
  void trust_log();
  // Starts the member on its own data, in at least `term`, having voted for the member id `vote`.
  void restart_member(wire::MemberPhase phase, uint64_t term, uint64_t vote);
  void replace_member(const wire::JoinGrant& grant);
  [[nodiscard]] std::string make_initial_cluster() const;
  // These are in supervisor_recovery.cc, with handle_control_request().
  [[nodiscard]] Result<> check_no_relayed_quorum(const StartEvidence& evidence) const;
  void force_recovery(const StartEvidence& evidence);
  void advance_map_search(const StartEvidence& evidence);
  void extract_map();
  void restore_missing_map(const wire::MapUpdate& packed);
  void end_map_search(const Result<>& result);
  Result<> start_generation(const ClusterMap& base, const StartEvidence& evidence);
  void request_promises();
  void start_recovering_member();
  void advance_recovery();

  void store_state(const wire::SupervisorState& state);
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] bool is_member_leader() const;
  // Completes `done` with kUnavailable and returns true unless the map may be served.
  template <typename T>
  bool refuse_unless_serving(Completion<T>& done);

  const ProcessConfig& config_;
  const PeerId id_;
  EtcdHost& host_;
  ControllerRoster roster_;
  std::unique_ptr<MemberDirectory> directory_;
  Runtime& runtime_;
  Transport& transport_;
  EtcdClient client_;
  MapStore store_;
  EvidenceCollector collector_;
  LeaderSelector selector_;
  MembershipManager membership_;
  SpaceManager space_;
  SyncMonitor sync_monitor_;

  std::optional<RunningMember> member_;
  std::optional<MapSearch> map_search_;
  // Absent after a restart during the recovery, which then relies on no promise.
  std::optional<PromiseRound> promise_round_;
  // Of the latest forced recovery, until the member is in a quorum.
  std::string recovery_failure_;
  uint64_t attempt_id_;
  // As of the member's last stop.
  EtcdWalSummary wal_;
  bool needs_replacement_ = false;
  bool is_log_trusted_ = false;
  // install_etcd_credentials() has succeeded in this process.
  bool has_credentials_ = false;
  // The latest result of check_etcd_environment().
  Result<> environment_;
  Time next_environment_check_at_{};
  StartDecision decision_;
  Time decided_at_;
  Time next_start_at_{};
  std::optional<Time> first_resumed_at_;
  Duration backoff_{};
  std::vector<uint64_t> confirmed_attempts_;
  Time confirmation_expires_at_{};
  // See is_superseded().
  bool is_superseded_ = false;
  // The status that the other controllers received last, and when it is repeated at the latest.
  std::string sent_status_;
  Time next_status_at_{};
  Lifetime lifetime_;
};

}  // namespace twinstore
