#include "admission/admission_controller.h"

#include <gmock/gmock.h>

#include <deque>

#include "common/moving_average.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

using TicketPointer = std::shared_ptr<AdmissionController::Ticket>;

constexpr size_t kOperationCount = 400;
constexpr Duration kServiceTime = 20ms;

// A node whose load reaches `peer` in heartbeats.
struct TestNode {
  TestNode(NodeId id, const Timing& timing, LoadedRuntime& runtime, const Transport& transport,
           const ClusterMap& map)
      : id(id), load(id, timing, runtime, transport, map), admission(AdmissionLaw::kWindow, runtime, load) {}

  const NodeId id;
  LoadMonitor load;
  AdmissionController admission;
  std::map<DiskId, DiskHealth> disks;
};

// Clients that each send the next request when the previous one has been answered.
struct ClientGroup {
  WorkClass priority = WorkClass::kBatch;
  std::string_view office;
  bool is_commit = false;
  size_t operation_count = kOperationCount;
  Duration service_time = kServiceTime;
  int finished_count = 0;
  int refused_count = 0;
  int running_count = 0;
  int max_running_count = 0;
};

// Counters arrive at the second node, so that the first learns of them only from heartbeats.
class AdmissionTest : public testing::TestWithParam<Duration> {
 protected:
  AdmissionTest() {
    wire::MapUpdate update = make_test_map({});
    update.mutable_disks(0)->set_state(wire::DISK_STATE_UP);
    ClusterMap().stamp_update(update);
    EXPECT_TRUE(map.apply(update));
    repeat_task(kLoadSampleInterval, [this] {
      for (TestNode* node : {&first, &second}) node->admission.adjust(node->load.sample(node->disks));
    });
    repeat_task(timing.heartbeat_interval, [this] {
      for (auto [sender, receiver] : {std::pair(&first, &second), {&second, &first}}) {
        if (sender == &first && is_first_silent) continue;
        wire::Heartbeat heartbeat;
        *heartbeat.mutable_load() = sender->load.get_own_load();
        receiver->load.handle_heartbeat(sender->id, heartbeat);
      }
    });
    repeat_task(1ms, [this] {
      for (counter_credit += counters_per_second / 1000; counter_credit >= 1; --counter_credit)
        send_counter();
      for (service_credit += capacity_per_second / 1000; service_credit >= 1; --service_credit) {
        if (!queued_counters.empty()) queued_counters.pop_front();
      }
    });
  }

  void repeat_task(Duration interval, const Task& task) {
    runtime.schedule(interval, [=, this] {
      task();
      repeat_task(interval, task);
    });
  }

  // `start` receives the ticket unless the request is refused. Returns whether its headers were admitted.
  bool send_counter(AdmissionRequest request, const std::function<void(const TicketPointer&)>& start) {
    request.deadline = std::min(request.deadline, runtime.now() + 3s);
    const Result<TicketPointer> ticket = second.admission.admit(request);
    refused_counter_count += ticket ? 0 : 1;
    if (!ticket) return false;
    (*ticket)->charge(1, 0);
    (*ticket)->wait_for_start([=, this](const Result<>& started) {
      if (!started) return static_cast<void>(++refused_counter_count);
      (*ticket)->record_reply(nullptr);
      start(*ticket);
    });
    return true;
  }

  bool queue_counter(std::string_view office, RequestKind kind) {
    return send_counter({.office = office, .kind = kind, .is_office_named = are_offices_named},
                        [this](const TicketPointer& ticket) { queued_counters.push_back(ticket); });
  }

  void send_counter() {
    if (uses_queue) return static_cast<void>(queue_counter("large", counter_kind));
    send_counter({.office = "large", .is_office_named = are_offices_named},
                 [this](const TicketPointer& ticket) {
                   const Duration latency = get_counter_latency();
                   update_average(mean_counter_ms, divide_durations(latency, 1ms), 1ms, 5s);
                   runtime.schedule(latency, [ticket] {});
                 });
  }

  // Those that wait for their window, and those in progress.
  [[nodiscard]] size_t count_counters() const {
    return second.admission.get_counts(WorkClass::kCounter).active_count;
  }

  void run_client(TestNode& node, ClientGroup& group) {
    const auto retry = [this, &node, &group](const Error& error) {
      EXPECT_EQ(error.code, ErrorCode::kResourceExhausted);
      ++group.refused_count;
      runtime.schedule(error.retry_after_ms * 1ms, [this, &node, &group] { run_client(node, group); });
    };
    const Result<TicketPointer> ticket =
        node.admission.admit({.priority = group.priority,
                              .office = group.office,
                              .kind = group.is_commit ? RequestKind::kCommit : RequestKind::kRead,
                              .deadline = runtime.now() + 10s});
    if (!ticket) return retry(ticket.error());
    (*ticket)->charge(group.operation_count, 0);
    (*ticket)->wait_for_start([=, this, &node, &group](const Result<>& started) {
      if (!started) return retry(started.error());
      group.max_running_count = std::max(group.max_running_count, ++group.running_count);
      runtime.schedule(group.service_time, [ticket, this, &node, &group] {
        --group.running_count;
        ++group.finished_count;
        runtime.post([this, &node, &group] { run_client(node, group); });
      });
    });
  }

  void start_clients(ClientGroup& group, int client_count) {
    for (int index = 0; index < client_count; ++index) run_client(first, group);
  }

  // Returns the mean number of the group's requests in progress.
  double measure_concurrency(ClientGroup& group, Duration duration) {
    group.finished_count = 0;
    runtime.run_for(duration);
    return group.finished_count * divide_durations(group.service_time, duration);
  }

  // The counters then take turns at one server, as the CPU makes them.
  void set_queueing(double arrivals_per_second, double capacity, Duration delay) {
    uses_queue = true;
    counters_per_second = arrivals_per_second;
    capacity_per_second = capacity;
    runtime.load.queueing_delay = delay;
  }

  LoadedRuntime runtime;
  CallbackTransport transport;
  ClusterMap map;
  const Timing timing{.heartbeat_interval = GetParam(), .suspicion_timeout = 8 * GetParam()};
  TestNode first{1, timing, runtime, transport, map};
  TestNode second{2, timing, runtime, transport, map};
  ClientGroup batch;
  ClientGroup reports{.priority = WorkClass::kReport};

  double counters_per_second = 0;
  std::function<Duration()> get_counter_latency = [] { return 20ms; };
  double mean_counter_ms = 0;
  int refused_counter_count = 0;
  bool is_first_silent = false;
  double counter_credit = 0;
  bool uses_queue = false;
  bool are_offices_named = false;
  RequestKind counter_kind = RequestKind::kRead;
  double capacity_per_second = 0;
  double service_credit = 0;
  std::deque<TicketPointer> queued_counters;
};

TEST_P(AdmissionTest, JitterAndSchedulingDelayAreNotLoad) {
  counters_per_second = 4000;
  runtime.load.queueing_delay = 15ms;
  get_counter_latency = [this] { return runtime.generate_random() % 20 == 0 ? 200ms : 15ms; };
  start_clients(reports, 8);
  runtime.run_for(20s);
  EXPECT_GT(measure_concurrency(reports, 30s), 0.8 * 8);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, LongerRouteBecomesTheBaseline) {
  counters_per_second = 4000;
  start_clients(batch, 8);
  runtime.run_for(20s);
  get_counter_latency = [] { return 400ms; };
  runtime.run_for(20s);
  EXPECT_GT(measure_concurrency(batch, 10s), 0.95 * 8);
  EXPECT_EQ(refused_counter_count, 0);
  EXPECT_FALSE(second.admission.has_waiting_counters());
}

TEST_P(AdmissionTest, BoundsTheDelayThatBackgroundWorkCausesAndShedsReportsFirst) {
  counters_per_second = 4000;
  get_counter_latency = [this] { return 20ms + 2ms * (batch.running_count + reports.running_count); };
  runtime.run_for(10s);
  start_clients(batch, 50);
  start_clients(reports, 50);
  runtime.run_for(120s);
  EXPECT_LT(mean_counter_ms, 1.6 * 20);
  EXPECT_GT(measure_concurrency(batch, 10s), 4);
  EXPECT_LT(measure_concurrency(reports, 10s), 0.2);
}

TEST_P(AdmissionTest, LightCounterTrafficLeavesMoreRoom) {
  counters_per_second = 100;
  get_counter_latency = [this] { return 5ms + 2ms * batch.running_count; };
  start_clients(batch, 16);
  runtime.run_for(10s);
  EXPECT_GT(measure_concurrency(batch, 10s), 0.95 * 16);
}

TEST_P(AdmissionTest, CompactionDebtOfAnyNodeLeavesWritesTheirMinimumShareAndSparesReads) {
  second.disks[1] = {.sync_latency = 1ms, .compaction_debt = 1};
  batch.is_commit = true;
  start_clients(batch, 8);
  start_clients(reports, 8);
  runtime.run_for(10s);
  EXPECT_NEAR(measure_concurrency(batch, 20s), 0.05, 0.01);
  EXPECT_GT(measure_concurrency(reports, 1s), 0.95 * 8);
  second.disks.clear();
  runtime.run_for(3s);
  EXPECT_GT(measure_concurrency(batch, 1s), 0.95 * 8);
}

TEST_P(AdmissionTest, ReadsAndReportsYieldWhileBatchCommitsWaitAndRepairsDoNot) {
  second.disks[1] = {.sync_latency = 1ms, .compaction_debt = 1};
  ClientGroup commits{.is_commit = true};
  counters_per_second = 100;
  start_clients(commits, 50);
  start_clients(reports, 8);
  start_clients(batch, 8);
  runtime.run_for(10s);
  EXPECT_NEAR(measure_concurrency(batch, 20s), 0.05, 0.02);
  EXPECT_NEAR(measure_concurrency(reports, 20s), 0.05, 0.02);
  EXPECT_FALSE(second.load.get_live_traffic().is_shed);
}

TEST_P(AdmissionTest, SlowLargeWritesTakeTurnsAcrossNodes) {
  ClientGroup uploads{.is_commit = true, .operation_count = 4096, .service_time = 1400ms};
  for (TestNode* node : {&first, &second, &first, &second}) run_client(*node, uploads);
  EXPECT_GT(measure_concurrency(uploads, 60s), 0.35);
  EXPECT_EQ(uploads.max_running_count, 1);
  // A resend is answered from its stored outcome.
  uploads.service_time = 5ms;
  for (const int count = uploads.finished_count;
       uploads.finished_count < count + 1 || uploads.running_count == 0;)
    runtime.run_for(1ms);
  uploads.service_time = 1400ms;
  runtime.run_for(20s);
  EXPECT_EQ(uploads.max_running_count, 1);
  uploads.service_time = 50ms;
  runtime.run_for(20s);
  EXPECT_GT(measure_concurrency(uploads, 10s), 0.95 * 4);
}

TEST_P(AdmissionTest, CommitToAStalledVolumeKeepsItsTurnWhileTheLinkOrADiskIsBacklogged) {
  // The peer's load is set here, in place of its samples.
  is_first_silent = true;
  wire::Heartbeat heartbeat;
  wire::NodeLoad& peer_load = *heartbeat.mutable_load();
  repeat_task(timing.heartbeat_interval, [&] { second.load.handle_heartbeat(first.id, heartbeat); });
  const TicketPointer ticket = *second.admission.admit(
      {.priority = WorkClass::kBatch, .kind = RequestKind::kCommit, .deadline = runtime.now() + 10s});
  ticket->charge(4096, 0);
  ticket->set_volume_lister([] { return std::vector<VolumeId>{1}; });
  ticket->wait_for_start([](const Result<>& started) { EXPECT_TRUE(started); });
  peer_load.add_stalled_volumes(1);
  for (const bool has_link_backlog : {true, false}) {
    peer_load.set_has_link_backlog(has_link_backlog);
    peer_load.set_has_disk_stall(!has_link_backlog);
    runtime.run_for(2s);
    EXPECT_TRUE(second.load.is_turn_claimed());
  }
  peer_load.clear_has_disk_stall();
  runtime.run_for(1s);
  EXPECT_FALSE(second.load.is_turn_claimed());
}

TEST_P(AdmissionTest, LaterClaimOfTheTurnWaitsWhateverTheWallClocksSay) {
  wire::Heartbeat heartbeat;
  heartbeat.mutable_load()->set_turn_claim(runtime.get_wall_micros() + (1h / 1us));
  second.load.handle_heartbeat(first.id, heartbeat);
  WriteTurn turn(runtime, second.load);
  EXPECT_FALSE(turn.try_acquire());
  EXPECT_FALSE(second.load.has_earliest_claim());
}

TEST_P(AdmissionTest, LargeCounterRequestsWaitAndSmallOnesDoNot) {
  ClientGroup large{.priority = WorkClass::kCounter, .operation_count = 10000, .service_time = 400ms};
  counters_per_second = 100;
  for (int index = 0; index < 100; ++index) run_client(second, large);
  EXPECT_GT(measure_concurrency(large, 20s), 0.9);
  EXPECT_LE(large.max_running_count, 4);
  EXPECT_GT(large.refused_count, 0);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, FloodOfOneNodeRefusesNoLargeCounterRequestOfAnother) {
  ClientGroup large{
      .priority = WorkClass::kCounter, .is_commit = true, .operation_count = 600, .service_time = 800ms};
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  start_clients(large, 3);
  EXPECT_GT(measure_concurrency(large, 20s), 0.95 * 3);
  EXPECT_EQ(large.refused_count, 0);
  EXPECT_GT(refused_counter_count, 0);
}

TEST_P(AdmissionTest, IS7FloodOfOneNamedOfficePausesNoBatchWork) {
  are_offices_named = true;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  start_clients(batch, 3);
  EXPECT_GT(measure_concurrency(batch, 15s), 0.95 * 3);
  EXPECT_GT(second.admission.get_counts(WorkClass::kBatch).succeeded_count, 15 * 900);
  // The node must prove the flood again at intervals.
  EXPECT_GT(measure_concurrency(batch, 60s), 0.8 * 3);
}

// IS7. The token may be that of an application server, whose counters must not run as batch work.
TEST_P(AdmissionTest, FloodOfATokenWithoutAnOfficeIsExpectedToPauseBatchWork) {
  repeat_task(50ms, [this] {
    EXPECT_TRUE(queue_counter(fmt::format("office{}", runtime.generate_random() % 8), RequestKind::kRead));
  });
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  ASSERT_EQ(second.admission.get_counts(WorkClass::kBatch).admitted_count, 0);
  start_clients(batch, 3);
  ASSERT_EQ(measure_concurrency(batch, 20s), 0) << "the bug is fixed: require batch work to progress";
  GTEST_SKIP() << "expected failure: the flood of a token without an office pauses batch work everywhere";
}

TEST_P(AdmissionTest, OfficeWithManyUploadsKeepsCounterPriorityForItsSmallRequests) {
  for (int index = 0; index < 8; ++index) queue_counter(fmt::format("office{}", index), RequestKind::kRead);
  std::vector<TicketPointer> tickets;
  const auto start_request = [&](RequestKind kind, size_t bytes) {
    tickets.push_back(
        second.admission.admit({.office = "main", .kind = kind, .is_office_named = true, .body_bytes = bytes})
            .value());
    tickets.back()->charge(1, bytes);
    tickets.back()->wait_for_start([](const Result<>&) {});
    return tickets.back()->get_priority();
  };
  for (int count = 0; count < 10; ++count) start_request(RequestKind::kCommit, 2'000'000);
  ASSERT_EQ(tickets.back()->get_priority(), WorkClass::kBatch);
  EXPECT_EQ(start_request(RequestKind::kRead, 100), WorkClass::kCounter);
  EXPECT_EQ(start_request(RequestKind::kCommit, 1000), WorkClass::kCounter);
}

TEST_P(AdmissionTest, OfficeHasCounterPriorityAgainAfterItsFlood) {
  are_offices_named = true;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  set_queueing(500, 1000, 0ms);
  runtime.run_for(5s);
  for (int index = 0; index < 20; ++index) queue_counter("large", RequestKind::kRead);
  EXPECT_EQ(second.admission.get_counts(WorkClass::kBatch).active_count, 0);
}

TEST_P(AdmissionTest, BurstOfABusyOfficeDoesNotLimitItForAWholeRepair) {
  are_offices_named = true;
  second.load.get_own_load().set_is_fetching(true);
  repeat_task(50ms, [this] {
    send_counter({.office = fmt::format("office{}", runtime.generate_random() % 8)},
                 [](const TicketPointer&) {});
  });
  counters_per_second = 1000;
  runtime.run_for(5s);
  get_counter_latency = [] { return 500ms; };
  runtime.run_for(500ms);
  get_counter_latency = [] { return 20ms; };
  runtime.run_for(5s);
  ASSERT_GT(std::exchange(refused_counter_count, 0), 0);
  runtime.run_for(20s);
  refused_counter_count = 0;
  runtime.run_for(20s);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, LoneOfficeKeepsCounterPriorityDuringARepair) {
  second.load.get_own_load().set_is_fetching(true);
  are_offices_named = true;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(10s);
  EXPECT_GT(refused_counter_count, 0);
  EXPECT_EQ(second.admission.get_counts(WorkClass::kBatch).admitted_count, 0);
}

TEST_P(AdmissionTest, OfficesTakeTurnsInAFullWindow) {
  ClientGroup flood{.office = "flooding", .service_time = 400ms};
  batch.service_time = flood.service_time;
  start_clients(flood, 1000);
  start_clients(batch, 2);
  runtime.run_for(40s);
  EXPECT_GT(batch.finished_count, 0.9 * flood.finished_count);
  EXPECT_EQ(batch.refused_count, 0);
}

TEST_P(AdmissionTest, SlowLargeCounterRequestsRunAloneWithoutAnOverload) {
  ClientGroup large{
      .priority = WorkClass::kCounter, .is_commit = true, .operation_count = 600, .service_time = 800ms};
  start_clients(large, 3);
  runtime.run_for(20s);
  EXPECT_EQ(large.max_running_count, 1);
}

TEST_P(AdmissionTest, WaitingRequestIsRefusedWellBeforeAShortDeadline) {
  start_clients(batch, 1);
  const TicketPointer ticket =
      first.admission.admit({.priority = WorkClass::kBatch, .deadline = runtime.now() + 20ms}).value();
  std::optional<Result<>> result;
  ticket->wait_for_start([&](const Result<>& started) { result = started; });
  runtime.run_for(10ms);
  ASSERT_TRUE(result);
  EXPECT_FALSE(*result);
}

TEST_P(AdmissionTest, AdmitsCountersThroughLongDelayBelowCapacity) {
  set_queueing(900, 1000, 200ms);
  runtime.run_for(30s);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, AdmitsCountersThatWaitForFailover) {
  set_queueing(600, 1000, 0ms);
  runtime.run_for(5s);
  set_queueing(600, 0, 0ms);
  runtime.run_for(1s);
  set_queueing(600, 1000, 100ms);
  runtime.run_for(5s);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, AdmitsCountersWhileTheTakeoverOfALostPeerKeepsQueuesLong) {
  set_queueing(250, 1000, 0ms);
  runtime.run_for(5s);
  is_first_silent = true;
  set_queueing(250, 0, 0ms);
  runtime.run_for(timing.suspicion_timeout);
  set_queueing(250, 0, 100ms);
  runtime.run_for(600ms);
  set_queueing(250, 1000, 100ms);
  runtime.run_for(5s);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, LimitsCountersInAnOverloadThatOutlastsAFailover) {
  set_queueing(400, 1000, 0ms);
  runtime.run_for(1s);
  is_first_silent = true;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(timing.suspicion_timeout + 8s);
  EXPECT_LE(count_counters(), 350);
}

TEST_P(AdmissionTest, LimitsCountersWhileALargeWriteWaitsInTheirBacklog) {
  ClientGroup uploads{.is_commit = true, .operation_count = 4096, .service_time = 30s};
  start_clients(uploads, 1);
  set_queueing(400, 1000, 0ms);
  runtime.run_for(2s);
  set_queueing(1700, 1000, 100ms);
  runtime.run_for(8s);
  ASSERT_TRUE(second.load.is_turn_claimed());
  for (int step = 0; step < 100; ++step) {
    runtime.run_for(100ms);
    ASSERT_LE(count_counters(), 350);
  }
}

TEST_P(AdmissionTest, LimitsCountersWhileAPeerIsLostRepeatedly) {
  set_queueing(1700, 1000, 100ms);
  for (const Time end_time = runtime.now() + 20s; runtime.now() < end_time;) {
    is_first_silent = false;
    runtime.run_for(timing.heartbeat_interval);
    is_first_silent = true;
    runtime.run_for(timing.suspicion_timeout + 200ms);
  }
  EXPECT_LE(count_counters(), 350);
}

TEST_P(AdmissionTest, AdmitsCountersBehindEachOfManyLargeWrites) {
  ClientGroup uploads{.is_commit = true, .operation_count = 4096, .service_time = 1400ms};
  start_clients(uploads, 4);
  for (int round = 0; round < 10; ++round) {
    set_queueing(250, 1000, 0ms);
    runtime.run_for(3s);
    set_queueing(250, 0, 200ms);
    runtime.run_for(1400ms);
  }
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, AdmitsCountersThroughRepeatedPausesOfAStarvedHost) {
  for (int round = 0; round < 10; ++round) {
    set_queueing(400, 1000, 50ms);
    runtime.run_for(3s);
    set_queueing(400, 0, 200ms);
    runtime.run_for(700ms);
  }
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, AdmitsCountersThroughDiskStallsInWhichOnlyReadsFinish) {
  for (int round = 0; round < 3; ++round) {
    first.disks[1] = {.sync_latency = 1ms};
    set_queueing(200, 1000, 0ms);
    runtime.run_for(5s);
    set_queueing(200, 60, 0ms);
    for (Duration stall{}; stall < 1200ms; stall += 10ms) {
      first.disks[1] = {.stall = stall, .sync_latency = 1ms, .queue_delay = stall};
      runtime.run_for(10ms);
    }
  }
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, LimitsCountersInAnOverloadWithRepeatedPauses) {
  for (int round = 0; round < 10; ++round) {
    set_queueing(1700, 0, 100ms);
    runtime.run_for(150ms);
    set_queueing(1700, 1000, 100ms);
    runtime.run_for(1s);
  }
  EXPECT_LE(count_counters(), 350);
}

TEST_P(AdmissionTest, StopsBacklogFromGrowingSoonAfterSurgeBegins) {
  set_queueing(500, 1000, 0ms);
  runtime.run_for(5s);
  EXPECT_FALSE(second.admission.has_waiting_counters());
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(700ms);
  EXPECT_GT(refused_counter_count, 0);
  EXPECT_TRUE(second.admission.has_waiting_counters());
  EXPECT_LE(count_counters(), 500);
}

TEST_P(AdmissionTest, PausesThatASurgeCausesDoNotExemptItsBacklog) {
  for (const bool has_disk_stall : {false, true}) {
    first.disks.clear();
    set_queueing(0, 1000, 0ms);
    runtime.run_for(10s);
    set_queueing(1500, 500, 50ms);
    runtime.run_for(150ms);
    if (has_disk_stall) first.disks[1] = {.stall = 100ms, .sync_latency = 1ms};
    set_queueing(1500, has_disk_stall ? 500 : 0, 50ms);
    runtime.run_for(100ms);
    set_queueing(1500, 500, 50ms);
    runtime.run_for(1500ms);
    EXPECT_LE(count_counters(), 400) << "has_disk_stall=" << has_disk_stall;
  }
}

TEST_P(AdmissionTest, StormOfCommitsLeavesRoomForTheReadsOfOtherOffices) {
  counter_kind = RequestKind::kCommit;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  while (queue_counter("large", RequestKind::kCommit)) continue;
  for (int index = 0; index < 100; ++index)
    ASSERT_TRUE(queue_counter(std::to_string(index % 20), RequestKind::kRead)) << index;
  EXPECT_FALSE(queue_counter("large", RequestKind::kCommit));
}

TEST_P(AdmissionTest, StalledUploadsTakeNoPlaceInAWindow) {
  std::vector<TicketPointer> uploads(8192);
  for (TicketPointer& upload : uploads)
    upload = second.admission.admit({.kind = RequestKind::kCommit}).value();
  runtime.run_for(1s);
  for (const RequestKind kind : {RequestKind::kRead, RequestKind::kCommit}) queue_counter("small", kind);
  EXPECT_EQ(queued_counters.size(), 2);
}

TEST_P(AdmissionTest, ManyOfficesTogetherStayWithinTheLimit) {
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  int admitted_count = 0;
  for (int index = 0; index < 10'000; ++index)
    admitted_count += queue_counter(std::to_string(index % 1000), RequestKind::kRead) ? 1 : 0;
  EXPECT_LE(admitted_count, 350);
}

TEST_P(AdmissionTest, BacklogOfCommitsRefusesReadsBeforeCommits) {
  counter_kind = RequestKind::kCommit;
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  set_queueing(0, 1000, 100ms);
  runtime.run_for(50ms);
  EXPECT_FALSE(queue_counter("large", RequestKind::kRead));
  EXPECT_TRUE(queue_counter("large", RequestKind::kCommit));
}

TEST_P(AdmissionTest, BacklogOfCommitsRefusesReadsOnlyIfTheCpuIsShort) {
  counter_kind = RequestKind::kCommit;
  runtime.load.busy_fraction = 0.2;
  set_queueing(3000, 1000, 1ms);
  runtime.run_for(5s);
  EXPECT_TRUE(queue_counter("large", RequestKind::kRead));
  runtime.load.run_queue_fraction = 0.7;
  EXPECT_FALSE(queue_counter("large", RequestKind::kRead));
}

TEST_P(AdmissionTest, RequestsThatWaitForAFaultDoNotHoldUpOthers) {
  int request_count = 0;
  int started_count = 0;
  repeat_task(10ms, [&] {
    // The fault begins after 2 s, and its first 50 requests fill the window.
    ++request_count;
    const bool is_stuck = request_count > 200 && (request_count <= 250 || request_count % 3 == 0);
    send_counter({}, [&, is_stuck](const TicketPointer& ticket) {
      ++started_count;
      runtime.schedule(is_stuck ? 2500ms : 10ms, [=] {
        const Error error{ErrorCode::kUnavailable, "stuck"};
        if (is_stuck) ticket->record_reply(&error);
      });
    });
  });
  runtime.run_for(10s);
  EXPECT_EQ(refused_counter_count, 0);
  EXPECT_EQ(started_count, request_count);
}

TEST_P(AdmissionTest, LongerLatencyIsLearnedDuringAnOverload) {
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  uses_queue = false;
  counters_per_second = 1000;
  get_counter_latency = [] { return 300ms; };
  runtime.run_for(15s);
  refused_counter_count = 0;
  runtime.run_for(5s);
  EXPECT_EQ(refused_counter_count, 0);
}

TEST_P(AdmissionTest, ShorterLatencyIsLearnedDuringAnOverload) {
  counters_per_second = 500;
  get_counter_latency = [] { return 400ms; };
  runtime.run_for(10s);
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(25s);
  EXPECT_LE(count_counters(), 350);
}

TEST_P(AdmissionTest, BusyReplyToACountersSearchPausesBatchWork) {
  start_clients(batch, 4);
  const Error busy{ErrorCode::kResourceExhausted, "too many scans"};
  repeat_task(100ms, [&, end_time = runtime.now() + 5s] {
    if (runtime.now() > end_time) return;
    send_counter({.kind = RequestKind::kScan},
                 [&](const TicketPointer& ticket) { ticket->record_reply(&busy); });
  });
  runtime.run_for(1s);
  EXPECT_EQ(measure_concurrency(batch, 4s), 0);
  runtime.run_for(3s);
  EXPECT_GT(measure_concurrency(batch, 1s), 0.95 * 4);
}

TEST_P(AdmissionTest, BusyRepliesPauseBatchWorkOnlyIfTwoNamedOfficesGetThem) {
  start_clients(batch, 4);
  const Error busy{ErrorCode::kResourceExhausted, "the office's share of the link is in use"};
  for (const std::string_view office : {"first", "second"}) {
    repeat_task(100ms, [&, office] {
      send_counter({.office = office, .is_office_named = true},
                   [&](const TicketPointer& ticket) { ticket->record_reply(&busy); });
    });
    runtime.run_for(2s);
    EXPECT_NEAR(measure_concurrency(batch, 4s), office == "first" ? 4 : 0, 0.2);
  }
}

TEST_P(AdmissionTest, SearchThatMissesAShortTimeoutPausesNothing) {
  start_clients(batch, 4);
  const Error busy{ErrorCode::kResourceExhausted, "the page was not ready before the deadline"};
  repeat_task(100ms, [&] {
    send_counter({.kind = RequestKind::kScan, .deadline = runtime.now() + 30ms},
                 [&](const TicketPointer& ticket) { ticket->record_reply(&busy); });
  });
  runtime.run_for(3s);
  EXPECT_GT(measure_concurrency(batch, 4s), 0.95 * 4);
  const AdmissionController::ClassCounts& counts = second.admission.get_counts(WorkClass::kCounter);
  EXPECT_EQ(counts.refused_count, 0);
  EXPECT_GT(counts.short_timeout_failed_count, 0);
}

TEST_P(AdmissionTest, BatchWorkTakesNoMoreThanARepairGets) {
  start_clients(batch, 8);
  // The cost of ten requests a second.
  second.load.get_own_load().set_repair_bytes_per_second(10 * kOperationCount * 2048);
  second.load.get_own_load().set_is_fetching(true);
  runtime.run_for(5s);
  EXPECT_NEAR(measure_concurrency(batch, 20s) / (kServiceTime / 1.0s), 10, 2);
  second.load.get_own_load().set_is_repair_link_limited(true);
  runtime.run_for(3s);
  EXPECT_GT(measure_concurrency(batch, 1s), 0.95 * 8);
}

TEST_P(AdmissionTest, OverloadShedsLowerClassesThenTheLargestOfficesReads) {
  start_clients(batch, 4);
  set_queueing(3000, 1000, 100ms);
  runtime.run_for(5s);
  refused_counter_count = 0;
  EXPECT_EQ(measure_concurrency(batch, 5s), 0);
  EXPECT_GT(batch.refused_count, 0);
  EXPECT_NEAR(refused_counter_count, 5 * 2000, 200);
  EXPECT_LE(count_counters(), 350);
  while (queue_counter("large", RequestKind::kRead)) continue;
  EXPECT_TRUE(queue_counter("small", RequestKind::kRead));
  EXPECT_TRUE(queue_counter("large", RequestKind::kCommit));

  set_queueing(400, 1000, 0ms);
  runtime.run_for(5s);
  refused_counter_count = 0;
  EXPECT_GT(measure_concurrency(batch, 5s), 0.95 * 4);
  EXPECT_EQ(refused_counter_count, 0);
}

INSTANTIATE_TEST_SUITE_P(HeartbeatIntervals, AdmissionTest, testing::Values(10ms, 50ms, 200ms));

}  // namespace
}  // namespace twinstore
