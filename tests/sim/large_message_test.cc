// A large message crosses the network once, however often a timer repeats its request meanwhile.
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

constexpr size_t kLargeBytes = 200'000;

class LargeMessageTest : public CommitLogTest {
 protected:
  std::shared_ptr<const int> count_large_messages(Message::KindCase kind) {
    return count_messages([kind](const Message& message) {
      return message.kind_case() == kind && message.ByteSizeLong() >= kLargeBytes;
    });
  }

  // Replies that exceed the window cross the link in fragments, of which this counts the first ones.
  std::shared_ptr<const int> count_paced_messages() {
    return count_messages([](const Message& message) {
      return message.message_fragment().total_bytes() >= kLargeBytes &&
             message.message_fragment().offset() == 0;
    });
  }

  // Keeps the messages of `kind`, whole or in fragments, in their senders' queues until 2.5 s after the first
  // large one. Returns the number of large ones.
  int count_queued_copies(Message::KindCase kind, const Task& start_request) {
    const auto count = count_large_messages(kind);
    const auto paced_count = count_paced_messages();
    const FaultId fault = hold_selected_messages([kind](const Message& message) {
      return message.kind_case() == kind || message.has_message_fragment();
    });
    start_request();
    EXPECT_TRUE(wait_until([&] { return *count + *paced_count > 0; }));
    run_for(2500ms);
    get_network().remove_fault(fault);
    run_for(2s);
    return *count + *paced_count;
  }

  // A partitioned scan reads any copies, and another scan the owner.
  void start_scan(NodeId node, bool is_partitioned = false) {
    Client& client = get_scenario().add_client({node}).get_client();
    v1::ScanRequest request;
    request.set_prefix("north/");
    const CallOptions options{.priority = is_partitioned ? WorkClass::kBatch : WorkClass::kCounter,
                              .timeout = 20s};
    if (is_partitioned) {
      request.set_partition_count(1);
      const auto partitions = get_scenario().wait_for_call<v1::ScanResponse>(
          [&](auto done) { client.scan(request, options, std::move(done)); });
      request.clear_partition_count();
      request.set_page_token(partitions.value().partition_tokens(0));
    }
    client.scan(request, options, [this](const Result<v1::ScanResponse>& page) {
      scanned_count_ = page ? page->records_size() : -1;
    });
  }

  static v1::CommitRequest make_request_with_large_results() {
    v1::CommitRequest request;
    request.set_transaction_id("results");
    for (int index = 0; index < 250; ++index)
      add_increment(request, fmt::format("north/{:x<900}", index), 1, true);
    return request;
  }

  // Returns a node that must forward its commits.
  NodeId fail_local_log() {
    const NodeId node = find_coordinator();
    EXPECT_TRUE(fail_owner(get_commit_log(node)));
    run_for(1s);
    return node;
  }

  const std::string value_ = std::string(kLargeBytes, 'x');
  int scanned_count_ = 0;
  PendingCommit commit_;
};

TEST_F(LargeMessageTest, QueuedOwnerScanReplyIsNotRepeated) {
  ASSERT_TRUE(put_text(value_));
  EXPECT_EQ(count_queued_copies(Message::kOwnerScanReply, [&] { start_scan(find_coordinator()); }), 1);
  EXPECT_EQ(scanned_count_, 1);
}

TEST_F(LargeMessageTest, OwnerScanReplyThatIsLostFromTheQueueIsRepeated) {
  ASSERT_TRUE(put_text(value_));
  const FaultId queue = hold_messages(Message::kOwnerScanReply);
  start_scan(find_coordinator());
  run_for(1s);
  const FaultId loss = drop_messages(Message::kOwnerScanReply);
  get_network().remove_fault(queue);
  get_network().remove_fault(loss);
  run_for(100ms);
  EXPECT_EQ(scanned_count_, 0);
  run_for(1500ms);
  EXPECT_EQ(scanned_count_, 1);
}

TEST_F(LargeMessageTest, EachCopyQueuesOneScanReply) {
  ASSERT_TRUE(put_text(value_));
  EXPECT_EQ(count_queued_copies(Message::kScanReadReply, [&] { start_scan(find_coordinator(), true); }), 2);
  EXPECT_EQ(scanned_count_, 1);
}

TEST_F(LargeMessageTest, QueuedBarrierReplyIsNotRepeated) {
  drop_messages(Message::kApplied);
  // A rebuilt northern copy would take the volume over again, with a barrier of its own.
  drop_messages(Message::kFetch);
  ASSERT_TRUE(commit_at(find_coordinator(1, kSouth), make_put("put", kKey, value_)));
  EXPECT_EQ(count_queued_copies(Message::kBarrierReply, [&] { EXPECT_TRUE(fail_owner(1)); }), 1);
  EXPECT_TRUE(read_value().text() == value_);
}

TEST_F(LargeMessageTest, QueuedVoteIsNotRepeated) {
  EXPECT_EQ(count_queued_copies(
                Message::kVote,
                [&] { commit_ = start_commit(make_request_with_large_results(), find_coordinator(), 10s); }),
            1);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
}

TEST_F(LargeMessageTest, QueuedDecisionIsNotRepeated) {
  EXPECT_EQ(count_queued_copies(
                Message::kDecision,
                [&] { commit_ = start_commit(make_request_with_large_results(), find_coordinator(), 10s); }),
            1);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
}

TEST_F(LargeMessageTest, QueuedForwardedCommitIsNotRepeated) {
  const NodeId node = fail_local_log();
  EXPECT_EQ(count_queued_copies(Message::kForwardedCommit,
                                [&] { commit_ = start_commit(make_put("put", kKey, value_), node, 10s); }),
            1);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
}

TEST_F(LargeMessageTest, LostForwardedCommitIsRepeatedOnce) {
  const NodeId node = fail_local_log();
  const auto count = count_large_messages(Message::kForwardedCommit);
  const FaultId loss = drop_messages(Message::kForwardedCommit);
  commit_ = start_commit(make_put("put", kKey, value_), node, 10s);
  run_for(1500ms);
  get_network().remove_fault(loss);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
  EXPECT_EQ(*count, 2);
}

TEST_F(LargeMessageTest, QueuedRestartOfAStreamIsNotRepeated) {
  const NodeId node = find_coordinator();
  const auto& members = get_volume(get_commit_log(node)).config().members();
  const DiskId member =
      std::ranges::find_if(members, [&](const wire::Member& candidate) {
        return candidate.disk() != node && get_cluster().get_map().get_disk_site(candidate.disk()) == kNorth;
      })->disk();
  const auto is_large_append = [member](bool is_restart, const Message& message) {
    return message.append().disk() == member && is_commit_log(message.append().volume()) &&
           message.append().has_lineage() == is_restart && message.ByteSizeLong() >= kLargeBytes;
  };
  drop_selected_messages(std::bind_front(is_large_append, false));
  const FaultId queue = hold_selected_messages(std::bind_front(is_large_append, true));
  const auto restart_count = count_messages(std::bind_front(is_large_append, true));
  commit_ = start_commit(make_put("put", kKey, value_), node, 10s);
  run_for(1500ms);
  get_network().remove_fault(queue);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
  EXPECT_EQ(*restart_count, 1);
}

TEST_F(LargeMessageTest, EntryThatIsQueuedForARelayIsNotAlsoSentDirectly) {
  const auto is_relayed = [](const Message& message) {
    return is_commit_log(message.append().volume()) && !message.append().forwarded_to().empty();
  };
  const NodeId node = find_coordinator();
  // The relay is the first southern member, and its own probes share the queue.
  const auto& members = get_volume(get_commit_log(node)).config().members();
  const DiskId relay = std::ranges::find(members, kSouth, [&](const wire::Member& member) {
                         return get_cluster().get_map().get_disk_site(member.disk());
                       })->disk();
  const FaultId queue = hold_selected_messages([is_relayed, relay](const Message& message) {
    return is_relayed(message) || message.append().disk() == relay;
  });
  const auto restart_count = count_messages([](const Message& message) {
    return message.append().has_lineage() && message.ByteSizeLong() >= kLargeBytes;
  });
  commit_ = start_commit(make_put("put", kKey, value_), node, 10s);
  run_for(3500ms);
  get_network().remove_fault(queue);
  EXPECT_TRUE(is_committed(wait_for_commit(commit_)));
  EXPECT_EQ(*restart_count, 0);
}

class SlowLinkReadTest : public LargeMessageTest {
 protected:
  void SetUp() override {
    start_cluster(
        {.scrub_interval = 24h, .network = {.link_bytes_per_second = 2'500'000, .link_buffer = 20ms}});
  }

  // The link carries it in 1.6 s.
  void put_large_value() {
    commit_ = start_commit(make_put("put", kKey, std::string(4'000'000, 'x')), find_coordinator(), 20s);
    ASSERT_TRUE(is_committed(wait_for_commit(commit_)));
    run_for(10s);
  }
};

TEST_F(SlowLinkReadTest, ScanAsksNoSecondRemoteCopyWhileAReplyArrives) {
  put_large_value();
  for (const NodeId node : get_cluster().list_nodes(kSouth)) get_cluster().get_disk(node).fail();
  run_for(5s);
  const auto count = count_paced_messages();
  start_scan(get_cluster().list_nodes(kSouth).front(), true);
  run_for(10s);
  EXPECT_EQ(scanned_count_, 1);
  EXPECT_EQ(*count, 1);
}

TEST_F(SlowLinkReadTest, FeedAsksNoSecondRemoteCopyWhileAReplyArrives) {
  Client& client = get_scenario().add_client({find_coordinator(1, kSouth)}).get_client();
  v1::ReadChangesRequest request;
  request.set_prefix("north/");
  const auto read_page = [&] {
    return get_scenario()
        .wait_for_call<v1::ReadChangesResponse>(
            [&](auto done) { client.read_changes(request, {.timeout = 20s}, std::move(done)); })
        .value();
  };
  request.set_token(read_page().next_token());
  put_large_value();
  const auto count = count_paced_messages();
  const auto whole_count = count_large_messages(Message::kChangeReadReply);
  int change_count = 0;
  for (int index = 0; index < 5; ++index) {
    const v1::ReadChangesResponse page = read_page();
    request.set_token(page.next_token());
    change_count += page.changes_size();
  }
  EXPECT_EQ(change_count, 1);
  EXPECT_EQ(*count + *whole_count, 1);
}

// N13: the replies have left their senders' queues, and wait in the network.
TEST_F(LargeMessageTest, SmallReadRepliesInTheNetworkAreNotRepeated) {
  std::vector<PeerId> nodes;
  for (const SiteId site : {kNorth, kSouth})
    std::ranges::copy(get_cluster().list_nodes(site), std::back_inserter(nodes));
  const auto is_reply = [](const Message& message) {
    return message.has_read_reply() || message.has_owner_scan_reply();
  };
  const NodeId coordinator = find_coordinator(1, kSouth);
  Client& client = get_scenario().add_client({coordinator}).get_client();
  v1::GetRequest request;
  request.add_keys(kKey);
  const auto read_record = [&] {
    return get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { client.get(request, {.timeout = 20s}, std::move(done)); });
  };
  for (const size_t value_bytes : {10, 60'000}) {
    ASSERT_TRUE(put_text(std::string(value_bytes, 'x')));
    // The owner's window then knows the link's capacity, and sends the replies whole.
    ASSERT_TRUE(read_record());
    run_for(1s);
    const FaultId fault = get_network().add_fault(
        {.sources = nodes, .targets = nodes, .selector = is_reply, .extra_latency = 2500ms});
    const auto reply_count = count_messages(is_reply);
    scanned_count_ = 0;
    start_scan(coordinator);
    EXPECT_TRUE(read_record());
    run_for(200ms);
    EXPECT_EQ(scanned_count_, 1);
    EXPECT_EQ(*reply_count, 2) << "value_bytes=" << value_bytes;
    get_network().remove_fault(fault);
    run_for(3s);
  }
}

// N14: a message that is delayed in the network delays all later ones of its lane.
TEST_F(LargeMessageTest, LargeReadsOfCountersDoNotWaitBehindABatchReply) {
  commit_ = start_commit(make_put("put", kKey, std::string(1'100'000, 'x')), find_coordinator(), 20s);
  ASSERT_TRUE(is_committed(wait_for_commit(commit_)));
  run_for(5s);
  const NodeId coordinator = find_coordinator(1, kSouth);
  Client& client = get_scenario().add_client({coordinator}).get_client();
  v1::GetRequest request;
  request.add_keys(kKey);
  const auto is_batch_reply = [batch_id =
                                   std::make_shared<std::optional<uint64_t>>()](const Message& message) {
    if (message.message_fragment().total_bytes() == 0) return false;
    if (!*batch_id) *batch_id = message.message_fragment().message_id();
    return *batch_id == message.message_fragment().message_id();
  };
  get_network().add_fault(
      {.sources = {get_owner()}, .targets = {coordinator}, .selector = is_batch_reply, .extra_latency = 10s});
  const auto reply_count = count_paced_messages();
  client.get(request, {.priority = WorkClass::kBatch, .timeout = 20s}, [](const auto&) {});
  ASSERT_TRUE(wait_until([&] { return *reply_count == 1; }));
  start_scan(coordinator);
  run_for(1s);
  EXPECT_EQ(scanned_count_, 1);
  EXPECT_TRUE(get_scenario().wait_for_call<v1::GetResponse>(
      [&](auto done) { client.get(request, {.timeout = 3s}, std::move(done)); }));
}

class MultiVolumeScanLaneTest : public LargeMessageTest {
 protected:
  void SetUp() override { start_cluster({.keyspaces = {{"north", kNorth, 2}}, .scrub_interval = 24h}); }
};

// N14
TEST_F(MultiVolumeScanLaneTest, CounterScanDoesNotWaitBehindAReportScanReply) {
  ASSERT_TRUE(put_text("text"));
  const NodeId coordinator = find_coordinator(1, kSouth);
  const auto is_read_reply = [](const Message& message) {
    return !message.owner_scan_reply().reads().empty();
  };
  const FaultId fault = get_network().add_fault(
      {.sources = {get_owner()}, .targets = {coordinator}, .selector = is_read_reply, .extra_latency = 10s});
  const auto reply_count = count_messages(is_read_reply);
  v1::ScanRequest request;
  request.set_prefix("north/");
  Client& client = get_scenario().add_client({coordinator}).get_client();
  client.scan(request, {.priority = WorkClass::kReport, .timeout = 20s}, [](const auto&) {});
  ASSERT_TRUE(wait_until([&] { return *reply_count > 0; }));
  run_for(100ms);
  get_network().remove_fault(fault);
  start_scan(coordinator);
  run_for(1s);
  EXPECT_EQ(scanned_count_, 1);
}

// N17: the reads wait for the write's lock, and are all granted by one task.
TEST_F(LargeMessageTest, ReadsOfARecentWriteCopyItInSeparateTasks) {
  constexpr size_t kReadCount = 4;
  const NodeId coordinator = find_coordinator();
  const FaultId fault = hold_commits(coordinator);
  const PendingCommit put = start_commit(make_put("large", kKey, std::string(kLargeBytes, 'x')), coordinator);
  run_for(50ms);
  const auto reply_events = std::make_shared<std::set<uint64_t>>();
  get_network().add_observer([this, reply_events](PeerId, PeerId, const Message& message) {
    if (message.read_reply().ByteSizeLong() >= kLargeBytes)
      reply_events->insert(get_scenario().get_world().get_event_count());
  });
  v1::GetRequest request;
  request.add_keys(kKey);
  const auto sizes = std::make_shared<std::vector<size_t>>();
  for (size_t index = 0; index < kReadCount; ++index) {
    get_scenario().add_client({coordinator}).get_client().get(request, {}, [sizes](const auto& response) {
      sizes->push_back(response ? response->records(0).value().text().size() : 0);
    });
  }
  run_for(20ms);
  ASSERT_TRUE(sizes->empty());
  get_network().remove_fault(fault);
  ASSERT_TRUE(wait_until([&] { return sizes->size() == kReadCount; }));
  EXPECT_EQ(*sizes, std::vector(kReadCount, kLargeBytes));
  EXPECT_EQ(reply_events->size(), kReadCount);
  EXPECT_TRUE(is_committed(wait_for_commit(put)));
}

}  // namespace
}  // namespace twinstore::sim
