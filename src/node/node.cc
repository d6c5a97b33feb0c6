#include "node/node.h"

#include "cluster/site_condition.h"
#include "cluster/timestamp_samples.h"
#include "common/check.h"
#include "common/version.h"

namespace twinstore {
namespace {

// The large parts of a report, and an unmerged map outline, are sent this often.
constexpr Duration kLargeReportInterval = 1s;
// All members of a commit log may be down.
constexpr Duration kMapPropagationTimeout = 2s;

std::set<NodeId> list_working_peers(const ClusterMap& map, NodeId node) {
  std::set<NodeId> peers;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.state() == wire::DISK_STATE_UP && disk.node() != node) peers.insert(disk.node());
  }
  return peers;
}

}  // namespace

Node::Node(NodeOptions options, Runtime& runtime, Transport& transport, BulkServices bulk,
           DiskOpener& disk_opener, StateFile& state_file)
    : options_(std::move(options)),
      runtime_(runtime),
      transport_(transport),
      map_follower_(
          runtime, transport, state_file,
          [this](const wire::MapUpdate& update) { handle_map_update(update); }, options_.features),
      settings_(options_.file_settings, runtime, map_follower_.get_map(), [this] { apply_settings(); }),
      clock_(runtime),
      leases_(options_.id, timing_, runtime, transport, map_follower_.get_map()),
      link_delay_(options_.id, timing_, runtime, transport, map_follower_.get_map()),
      load_(options_.id, timing_, runtime, transport, map_follower_.get_map()),
      admission_(settings_.get_settings().control.admission, runtime, load_),
      pacer_(options_.id, settings_.get_settings().control, timing_.heartbeat_interval, runtime, bulk,
             map_follower_.get_map(), elapsed_clock_),
      fragment_receiver_(bulk, pacer_.get_link_sender(),
                         [this](NodeId sender, wire::PeerMessage reply) {
                           runtime_.post([this, sender, reply = std::move(reply)]() mutable {
                             handle_message(sender, reply);
                           });
                         }),
      context_{options_.id, runtime,        transport, map_follower_.get_map(),
               leases_,     elapsed_clock_, pacer_,    options_.commit_limits},
      disks_(options_.id, options_.disks, timing_, runtime, context_.map, disk_opener),
      volumes_(context_, clock_, map_follower_),
      reads_(context_),
      commits_(context_, clock_, reads_, std::bind_front(&VolumeHost::find_coordinator, &volumes_)),
      scans_(context_, clock_, elapsed_clock_, reads_.get_copy_reader()),
      scrubber_(context_, settings_.get_settings().scrub_interval, volumes_.get_unrecorded_scrubs(),
                volumes_.get_owned_volumes(), std::bind_front(&VolumeHost::find_owner_context, &volumes_)),
      statistics_(
          context_, load_, admission_, pacer_, service_, disks_, requests_, [this] { return make_report(); },
          options_.get_certificate_expiry),
      admin_forwarder_(runtime, transport, context_.map, options_.controllers,
                       [this](auto done) { statistics_.collect_reports(std::move(done)); }),
      api_service_(runtime, *this, admin_forwarder_, admission_, context_.memory, statistics_, requests_,
                   options_.append_read_log, options_.search_read_log) {
  api_service_.set_task_handler(options_.handle_backup_task);
  repeat(kTickInterval, &Node::tick, lifetime_);
  repeat(kLoadSampleInterval, &Node::adjust_to_load, lifetime_);
  apply_settings();
}

void Node::apply_settings() {
  const Settings& settings = settings_.get_settings();
  admission_.set_law(settings.control.admission);
  pacer_.set_options(settings.control, timing_.heartbeat_interval);
  disks_.set_scrub_interval(settings.scrub_interval);
  scrubber_.set_interval(settings.scrub_interval);
  api_service_.set_read_log_enabled(settings.is_read_log_required || options_.has_own_read_log);
  if (std::exchange(heartbeat_interval_, timing_.heartbeat_interval) == timing_.heartbeat_interval) return;
  heartbeat_lifetime_.reset();
  for (const auto method : {&Node::adjust_repair_rates, &Node::send_heartbeats, &Node::send_report})
    repeat(heartbeat_interval_, method, heartbeat_lifetime_);
}

void Node::repeat(Duration interval, void (Node::*method)(), const Lifetime& lifetime) {
  runtime_.schedule(interval, lifetime.bind([this, interval, method, &lifetime] {
    repeat(interval, method, lifetime);
    (this->*method)();
  }));
}

bool Node::is_suspended() const {
  if (get_map().get_removed_nodes().contains(options_.id) || must_refuse_clients(get_map(), options_.id))
    return true;
  return std::ranges::any_of(options_.disks, [&](DiskId id) {
    const wire::DiskInfo* disk = get_map().find_disk(id);
    return disk != nullptr && disk->node() == options_.id && disk->is_suspended();
  });
}

bool Node::is_slow() const {
  const wire::NodeInfo* node = get_map().find_node(options_.id);
  return node != nullptr && node->is_slow();
}

bool Node::is_map_recent() {
  return leases_.get_map_confirmation_time() >= runtime_.now() - timing_.lease_duration;
}

void Node::confirm_map(RequestContext context, Completion<> done) {
  // This node may be isolated, and the client needs the rest of its timeout to fail over.
  context.deadline = std::min(context.deadline, runtime_.now() + timing_.lease_duration);
  const Timestamp timestamp = clock_.generate_timestamp();
  wait_for_map_confirmation(
      context, [this, timestamp] { return leases_.get_map_confirmation() >= timestamp; }, std::move(done));
}

void Node::wait_for_map_propagation(RequestContext context, Revision revision, Completion<> done) {
  context.deadline =
      std::min(context.deadline, runtime_.now() + timing_.cover_heartbeats(kMapPropagationTimeout));
  wait_for_map_confirmation(
      context, [this, revision] { return leases_.has_revision_reached_logs(revision); }, std::move(done));
}

void Node::wait_for_map_confirmation(RequestContext context, const std::function<bool()>& is_confirmed,
                                     Completion<> done) {
  if (is_confirmed()) return done({});
  if (is_due(context, runtime_.now())) return done(make_unconfirmed_map_error());
  runtime_.schedule(kTickInterval, lifetime_.bind([this, context, is_confirmed, done = std::move(done)] {
    wait_for_map_confirmation(context, is_confirmed, done);
  }));
}

void Node::get(RequestContext context, v1::GetRequest request, Completion<v1::GetResponse> done) {
  schedule_deadline_tick(context);
  reads_.get(context, std::move(request), std::move(done));
}

void Node::commit(RequestContext context, v1::CommitRequest request, Completion<v1::CommitResponse> done) {
  schedule_deadline_tick(context);
  if (context.priority == WorkClass::kCounter) done = delays_.track_commit(std::move(done));
  reads_.get_copy_reader().record_commit(request);
  Result<> space = space_guard_.reserve_space(context, request, done);
  commit_transaction(outcomes_, context, std::move(request), std::move(space), std::move(done));
}

void Node::scan(RequestContext context, v1::ScanRequest request, Completion<v1::ScanResponse> done) {
  schedule_deadline_tick(context);
  scans_.scan(context, request, [this, done = std::move(done)](Result<v1::ScanResponse> result) {
    // The copies in an outdated map say nothing about the snapshot or the load of the current ones.
    const bool depends_on_copies = !result && (result.error().code == ErrorCode::kAborted ||
                                               result.error().code == ErrorCode::kResourceExhausted);
    if (depends_on_copies && !is_map_recent()) return done(make_unconfirmed_map_error());
    done(std::move(result));
  });
}

void Node::get_transaction(RequestContext context, v1::GetTransactionRequest request, bool may_read_keyspace,
                           Completion<v1::CommitResponse> done) {
  schedule_deadline_tick(context);
  look_up_transaction(outcomes_, context, std::move(request), may_read_keyspace, std::move(done));
}

void Node::read_changes(RequestContext context, v1::ReadChangesRequest request,
                        Completion<v1::ReadChangesResponse> done) {
  schedule_deadline_tick(context);
  changes_.read_changes(context, std::move(request), std::move(done));
}

void Node::put_outcomes(RequestContext context, const v1::PutOutcomesRequest& request,
                        Completion<v1::PutOutcomesResponse> done) {
  schedule_deadline_tick(context);
  write_restored_outcomes(outcomes_, context, request, std::move(done));
}

void Node::handle_message(PeerId sender, wire::PeerMessage& message) {
  if (const uint32_t work_class = message.work_class(); work_class != 0 && work_class < kWorkClassCount) {
    message.clear_work_class();
    return runtime_.post_background(static_cast<WorkClass>(work_class),
                                    lifetime_.bind([this, sender, message = std::move(message)]() mutable {
                                      handle_message(sender, message);
                                    }));
  }
  if (message.required_revision() > get_map().get_revision()) {
    TWINSTORE_PROBE("node.defer_message");
    const Revision revision = message.required_revision();
    early_messages_.push(sender, message, runtime_.now());
    return map_follower_.observe_revision(sender, revision);
  }
  switch (message.kind_case()) {
    case wire::PeerMessage::kHeartbeat:
      return handle_heartbeat(sender, message.heartbeat());
    case wire::PeerMessage::kMapUpdate:
      return map_follower_.handle_update(sender, message.map_update());
    case wire::PeerMessage::kMapRequest:
      return map_follower_.handle_request(sender, message.map_request());
    case wire::PeerMessage::kAdminReply:
      return admin_forwarder_.handle_reply(sender, *message.mutable_admin_reply());
    case wire::PeerMessage::kMessageFragment:
      if (auto joined = context_.fragments.add_fragment(sender, *message.mutable_message_fragment()))
        handle_message(sender, *joined);
      return;
    case wire::PeerMessage::kMessageFragmentAck:
      return context_.link.handle_ack(message.message_fragment_ack());
    case wire::PeerMessage::kReadReply:
      return reads_.handle_reply(*message.mutable_read_reply());
    case wire::PeerMessage::kCopyReadReply:
      return reads_.get_copy_reader().handle_reply(*message.mutable_copy_read_reply());
    case wire::PeerMessage::kSnapshotStepReply:
      scrubber_.handle_step_reply(message.snapshot_step_reply());
      return scans_.handle_step_reply(message.snapshot_step_reply());
    case wire::PeerMessage::kOwnerScanReply:
      return scans_.handle_owner_reply(sender, *message.mutable_owner_scan_reply());
    case wire::PeerMessage::kScanReadReply:
      scrubber_.handle_read_reply(message.scan_read_reply());
      return scans_.handle_read_reply(sender, *message.mutable_scan_read_reply());
    case wire::PeerMessage::kChangeRead:
      return change_server_.handle_read(sender, message.change_read());
    case wire::PeerMessage::kChangeReadReply:
      return changes_.handle_reply(*message.mutable_change_read_reply());
    case wire::PeerMessage::kStatisticsRequest:
      return statistics_.handle_request(sender, message.statistics_request());
    case wire::PeerMessage::kStatisticsReply:
      return statistics_.handle_reply(sender, message.statistics_reply());
    case wire::PeerMessage::kPendingResult:
      return commits_.handle_pending_result(*message.mutable_pending_result());
    case wire::PeerMessage::kAppendAck:
      if (message.append_ack().is_for_observer()) return commits_.handle_ack(message.append_ack());
      return volumes_.handle_message(sender, message);
    case wire::PeerMessage::kCommitResult:
      return commits_.handle_result(*message.mutable_commit_result());
    case wire::PeerMessage::kValueRepair:
      return volumes_.get_value_repairer().handle_message(sender, std::move(*message.mutable_value_repair()));
    case wire::PeerMessage::kValueFragment:
    case wire::PeerMessage::kValueAck:
    case wire::PeerMessage::kStageReply:
      return stager_.handle_message(sender, message);
    default:
      return volumes_.handle_message(sender, message);
  }
}

void Node::handle_heartbeat(NodeId sender, const wire::Heartbeat& heartbeat) {
  clock_.observe(heartbeat.timestamp());
  elapsed_clock_.add_peer_clock(heartbeat.elapsed_micros());
  load_.handle_heartbeat(sender, heartbeat);
  space_guard_.handle_heartbeat(sender, heartbeat);
  if (leases_.handle_heartbeat(sender, heartbeat)) volumes_.advance_new_owners();
  const bool is_echo = heartbeat.echoed_process_id() == leases_.get_process_id();
  const auto round_trip_time = is_echo ? std::optional(leases_.get_round_trip_time(sender)) : std::nullopt;
  if (get_map().get_revision() != 0) clock_.add_peer_clock(sender, heartbeat, round_trip_time);
  pacer_.handle_heartbeat(sender, heartbeat, round_trip_time);
  context_.link.handle_heartbeat(sender, heartbeat);
  link_delay_.handle_heartbeat(sender, round_trip_time);
  if (heartbeat.is_link_delayed()) leases_.excuse_link_delay();
  map_follower_.observe_revision(sender, heartbeat.map_revision());
}

void Node::handle_map_update(const wire::MapUpdate& update) {
  if (update.has_settings()) settings_.apply_map();
  leases_.set_former_lease_duration(settings_.get_former_lease_duration());
  clock_.observe(get_timestamp_floor(get_map().get_settings()));
  clock_.set_expected_peers(list_working_peers(get_map(), options_.id));
  disks_.attach_registered_disks(volumes_, map_follower_);
  space_guard_.apply_map(update);
  scans_.apply_map(update);
  const bool has_lost_ownership = volumes_.apply_map(update);
  for (MessageQueue::Entry& entry : early_messages_.take_all()) {
    if (entry.message.required_revision() > get_map().get_revision()) {
      early_messages_.push(entry.sender, entry.message, entry.arrival_time);
    } else {
      handle_message(entry.sender, entry.message);
    }
  }
  const Time now = runtime_.now();
  volumes_.resume_transactions();
  reads_.tick();
  commits_.tick(now);
  stager_.tick();
  // The new revision in a heartbeat releases this node's leases, which the new owners wait for.
  if (has_lost_ownership) send_heartbeats();
}

void Node::tick() {
  const Time now = runtime_.now();
  pauses_.record_progress(now);
  if (now < tick_resume_time_) return;
  context_.in_flight.tick();
  context_.link.tick();
  context_.fragments.tick();
  context_.values.tick();
  if (disks_.tick(volumes_)) send_report();
  volumes_.tick();
  scans_.tick();
  changes_.tick();
  scrubber_.tick();
  volumes_.get_value_repairer().tick();
  reads_.tick();
  commits_.tick(now);
  stager_.tick();
  // Timers precede requests, which would starve if each tick were due at the end of the previous one.
  const Time end_time = runtime_.now();
  tick_resume_time_ = end_time + std::min(end_time - now, kTickInterval);
}

void Node::schedule_deadline_tick(const RequestContext& request) {
  const Time now = runtime_.now();
  if (!is_due(request, now)) return;
  runtime_.schedule(request.deadline - now, lifetime_.bind([this] {
    scans_.tick();
    changes_.tick();
    reads_.tick();
    const Time tick_time = runtime_.now();
    volumes_.resume_transactions();
    commits_.tick(tick_time);
    stager_.tick();
  }));
}

void Node::adjust_to_load() {
  const std::vector<VolumeId>& stalled_volumes = service_.get_stalled_volumes();
  load_.get_own_load().mutable_stalled_volumes()->Assign(stalled_volumes.begin(), stalled_volumes.end());
  admission_.adjust(load_.sample(disks_.get_healths()));
}

void Node::adjust_repair_rates() {
  pacer_.adjust(load_.get_live_traffic());
  pacer_.fill_load(load_.get_own_load());
}

void Node::send_heartbeats() {
  wire::Heartbeat heartbeat;
  heartbeat.set_timestamp(clock_.generate_timestamp());
  heartbeat.set_wall_micros(runtime_.get_wall_micros());
  heartbeat.set_elapsed_micros(elapsed_clock_.get_micros());
  *heartbeat.mutable_load() = load_.get_own_load();
  disks_.fill_heartbeat(heartbeat);
  space_guard_.handle_heartbeat(options_.id, heartbeat);
  heartbeat.set_accepts_fragments(true);
  pacer_.fill_heartbeat(heartbeat);
  scrubber_.fill_heartbeat(heartbeat);
  heartbeat.set_is_link_delayed(link_delay_.detect_delay());
  if (heartbeat.is_link_delayed()) leases_.excuse_link_delay();
  leases_.send_heartbeats(heartbeat);
}

wire::NodeReport Node::make_report() {
  wire::NodeReport report;
  report.set_version(get_version());
  report.set_max_feature_level(options_.features.max_level);
  report.set_node(options_.id);
  report.set_kernel_id(options_.kernel_id);
  *report.mutable_file_settings() = settings_.get_reported_values();
  report.set_process_id(leases_.get_process_id());
  report.set_map_revision(get_map().get_revision());
  report.set_persisted_map_revision(map_follower_.get_persisted_revision());
  report.set_generation(map_follower_.get_followed_generation());
  report.set_has_map_conflict(map_follower_.has_conflict());
  for (const NodeId node : leases_.get_unreachable_nodes()) report.add_unreachable_nodes(node);
  for (const NodeId node : leases_.get_silent_nodes(timing_.suspicion_timeout / 2))
    report.add_silent_nodes(node);
  for (const NodeId node : leases_.get_uncontacted_nodes()) report.add_uncontacted_nodes(node);
  for (const NodeId node : leases_.get_unstable_nodes()) report.add_unstable_nodes(node);
  report.set_timestamp(clock_.generate_timestamp());
  report.set_required_timestamp_floor(
      std::max(scans_.get_required_timestamp_floor(), volumes_.compute_required_timestamp_floor()));
  pauses_.record_progress(runtime_.now());
  report.set_max_pause_us(std::min<int64_t>(pauses_.get_max_pause() / 1us, UINT32_MAX));
  if (const wire::NodeInfo* node = get_map().find_node(options_.id)) {
    if (node->machine() != options_.machine) report.set_machine(options_.machine);
    if (const auto round_trip = leases_.find_median_round_trip(node->site()))
      report.set_site_round_trip_us(*round_trip / 1us);
    report.set_link_round_trip_us(leases_.find_median_round_trip(1 - node->site()).value_or(0ns) / 1us);
  }
  report.set_loop_busy_percent(static_cast<uint32_t>(100 * runtime_.get_load().busy_fraction));
  disks_.fill_report(report);
  for (wire::DiskReport& disk : *report.mutable_disks())
    disk.set_is_commit_log_disk(options_.commit_log_disks.contains(disk.id()));
  volumes_.fill_report(report);
  scrubber_.fill_report(report);
  service_.fill_report(report);
  delays_.fill_report(report);
  disks_.remove_foreign_disks(report);
  return report;
}

void Node::send_report() {
  wire::PeerMessage message;
  wire::NodeReport& report = *message.mutable_node_report() = make_report();
  report.set_sequence(++report_sequence_);
  const uint64_t period = std::max<int64_t>(1, kLargeReportInterval / timing_.heartbeat_interval);
  if ((report_sequence_ - 1) % period == 0) {
    *report.mutable_repairs() = pacer_.get_scheduler().make_report();
    disks_.add_usage(report);
  }
  const std::vector<PeerId> controllers = map_follower_.list_controllers(options_.controllers);
  if (const wire::MapUpdate* outline = map_follower_.find_unmerged_outline()) {
    // An inventory would end the volumes' wait before the map has the disks that only the outline names.
    for (wire::DiskReport& disk : *report.mutable_disks()) disk.clear_inventory();
    if (report_sequence_ % period == 0) {
      wire::PeerMessage offer;
      *offer.mutable_map_update() = *outline;
      for (const PeerId controller : controllers) transport_.send(controller, Lane::kData, offer);
    }
  }
  for (const PeerId controller : controllers) transport_.send(controller, Lane::kControl, message);
}

}  // namespace twinstore
