#pragma once

#include <vector>

#include "admission/admission_controller.h"
#include "admission/link_delay_detector.h"
#include "cluster/map_follower.h"
#include "cluster/settings_follower.h"
#include "feed/change_coordinator.h"
#include "node/api_service.h"
#include "node/change_server.h"
#include "node/delay_meter.h"
#include "node/outcome_writer.h"
#include "node/pause_tracker.h"
#include "node/readiness.h"
#include "node/space_guard.h"
#include "node/statistics_collector.h"
#include "node/transaction_service.h"
#include "node/volume_host.h"
#include "replication/pacing/fragment_receiver.h"
#include "replication/pacing/repair_pacer.h"
#include "scan/replica_scrubber.h"
#include "scan/scan_coordinator.h"
#include "transaction/staging/value_stager.h"

namespace twinstore {

struct NodeOptions {
  NodeId id = 0;
  std::vector<DiskId> disks;
  // See DiskSpec::is_commit_log_disk.
  std::set<DiskId> commit_log_disks;
  // See wire::NodeReport.
  std::string machine;
  uint64_t kernel_id = 0;
  // The caller has given their addresses to the transport.
  std::vector<PeerId> controllers;
  FileSettings file_settings;
  CommitLimits commit_limits;
  // Returns NodeStatistics.certificate_expiry_seconds.
  std::function<int64_t()> get_certificate_expiry = [] { return 0; };
  ReadLog::Appender append_read_log;
  ReadLog::Searcher search_read_log;
  // Whether to use it although the cluster does not require a read log.
  bool has_own_read_log = false;
  FeatureSupport features;
  // Null if the node runs no tasks of backups and restores.
  BackupTaskHandler handle_backup_task;
};

// A storage node: holds replicas, serves clients and coordinates transactions. It does no I/O of its
// own, and starts when constructed.
class Node final : public PeerHandler, private RecordBackend {
 public:
  Node(NodeOptions options, Runtime& runtime, Transport& transport, BulkServices bulk,
       DiskOpener& disk_opener, StateFile& state_file);

  void handle_message(PeerId sender, wire::PeerMessage& message) override;
  // For the messages of the bulk thread, which must stop before the node is destroyed.
  PeerHandler& get_bulk_handler() { return fragment_receiver_; }
  HttpHandler& get_http_handler() { return api_service_; }
  HybridClock& get_clock() { return clock_; }

  [[nodiscard]] const ClusterMap& get_map() const override { return map_follower_.get_map(); }
  // See MapFollower::set_restart_handler().
  void set_restart_handler(Task restart_process) {
    map_follower_.set_restart_handler(std::move(restart_process));
  }

 private:
  [[nodiscard]] bool is_suspended() const override;
  [[nodiscard]] bool is_slow() const override;
  [[nodiscard]] bool owns_key(std::string_view key) const override {
    return get_map().find_owner_node(get_map().find_key_volume(key)) == options_.id;
  }
  std::optional<std::string> find_service_obstacle() override { return readiness_.find_obstacle(); }
  [[nodiscard]] bool is_map_recent() override;
  void confirm_map(RequestContext context, Completion<> done) override;
  void wait_for_map_propagation(RequestContext context, Revision revision, Completion<> done) override;
  void wait_for_map_confirmation(RequestContext context, const std::function<bool()>& is_confirmed,
                                 Completion<> done);
  void get(RequestContext context, v1::GetRequest request, Completion<v1::GetResponse> done) override;
  void commit(RequestContext context, v1::CommitRequest request,
              Completion<v1::CommitResponse> done) override;
  void scan(RequestContext context, v1::ScanRequest request, Completion<v1::ScanResponse> done) override;
  void get_transaction(RequestContext context, v1::GetTransactionRequest request, bool may_read_keyspace,
                       Completion<v1::CommitResponse> done) override;
  void read_changes(RequestContext context, v1::ReadChangesRequest request,
                    Completion<v1::ReadChangesResponse> done) override;
  void put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                    Completion<v1::PutOutcomesResponse> done) override;

  void handle_map_update(const wire::MapUpdate& update);
  void handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat);
  void apply_settings();
  void repeat(Duration interval, void (Node::*method)(), const Lifetime& lifetime);
  void tick();
  // Answers a request in time whose deadline may come before the next periodic tick.
  void schedule_deadline_tick(const RequestContext& request);
  void adjust_to_load();
  void adjust_repair_rates();
  void send_heartbeats();
  // Without the sequence number and the repairs.
  wire::NodeReport make_report();
  void send_report();

  const NodeOptions options_;
  Runtime& runtime_;
  Transport& transport_;
  MapFollower map_follower_;
  SettingsFollower settings_;
  const Timing& timing_ = settings_.get_timing();
  HybridClock clock_;
  ElapsedClock elapsed_clock_{runtime_};
  LeaseTable leases_;
  LinkDelayDetector link_delay_;
  LoadMonitor load_;
  AdmissionController admission_;
  RepairPacer pacer_;
  FragmentReceiver fragment_receiver_;
  const NodeContext context_;
  RequestMonitor requests_{options_.id, runtime_, context_.map};
  PauseTracker pauses_{runtime_.now()};
  DelayMeter delays_{context_, timing_, load_};
  // Before volumes_, whose replicas use its stores.
  DiskSet disks_;
  SpaceGuard space_guard_{context_};
  VolumeHost volumes_;
  ReadCoordinator reads_;
  CommitRouter commits_;
  ValueStager stager_{context_, commits_};
  ScanCoordinator scans_;
  const OutcomeBackend outcomes_{context_.map, std::bind_front(&ValueStager::commit, &stager_),
                                 std::bind_front(&ReadCoordinator::read_outcomes, &reads_),
                                 std::bind_front(&ReadCoordinator::report_outcome, &reads_),
                                 std::bind_front(&ScanCoordinator::scan, &scans_)};
  ChangeServer change_server_{context_, clock_, volumes_};
  ChangeCoordinator changes_{context_};
  ReplicaScrubber scrubber_;
  ServiceMonitor service_{context_, volumes_, admission_};
  Readiness readiness_{runtime_, context_.map, leases_};
  StatisticsCollector statistics_;
  AdminForwarder admin_forwarder_;
  ApiService api_service_;
  // Messages that need a later map revision.
  MessageQueue early_messages_;
  uint64_t report_sequence_ = 0;
  // After a long tick, the next ones are skipped until then.
  Time tick_resume_time_{};
  // The interval of the timers that `heartbeat_lifetime_` binds.
  Duration heartbeat_interval_{};
  Lifetime heartbeat_lifetime_;
  Lifetime lifetime_;
};

}  // namespace twinstore
