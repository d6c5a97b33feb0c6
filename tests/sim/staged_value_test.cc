// Large values, which are staged in their volumes, and the rules V1 to V4 of
// journal/decisions/protocol-rules.md.

#include "storage/value_spans.h"
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

constexpr size_t kPhotoBytes = 100'000;
constexpr size_t kMebibyte = size_t{1} << 20;

std::string make_photo(char fill, size_t bytes = kPhotoBytes) { return std::string(bytes, fill); }

// Whether an Append has an entry that stages a value.
bool has_staging(const Message& message) {
  return std::ranges::any_of(message.append().entries(), [](const std::string& payload) {
    const std::optional<SpannedEntry> entry = decode_spanned_entry(payload);
    return entry && entry->spans.front().is_staging();
  });
}

class StagedValueTest : public CommitLogTest {
 protected:
  [[nodiscard]] CommitLimits get_commit_limits() const override { return {}; }

  // Adds up the messages between the sites that could hold a part of a value.
  std::shared_ptr<const size_t> count_link_bytes() {
    const auto bytes = std::make_shared<size_t>(0);
    get_network().add_observer([this, bytes](PeerId sender, PeerId receiver, const Message& message) {
      if (sender < kFirstControllerId && receiver < kFirstControllerId &&
          (message.has_fetch_reply() || message.has_value_fragment() || message.ByteSizeLong() > 10'000) &&
          get_cluster().get_map().are_in_different_sites(sender, receiver))
        *bytes += message.ByteSizeLong();
    });
    return bytes;
  }

  bool has_photo(char fill, const std::string& key = kKey) {
    return read_value(key).text() == make_photo(fill);
  }

  bool has_staged_cell(DiskId disk) {
    const VolumeCells& cells = *get_cluster().get_disk(disk).get_visible_cells().find_volume(1);
    return std::ranges::any_of(cells.generations | std::views::values, [](const Cells& generation) {
      return generation.lower_bound(kEndRecordKey) != generation.end();
    });
  }
};

// The parameters are the site of the node that receives the request, and the value's size.
class StagedTransferTest : public StagedValueTest,
                           public testing::WithParamInterface<std::tuple<SiteId, size_t>> {
 protected:
  void SetUp() override { start_cluster({.copies_per_site = 2, .scrub_interval = 24h}); }
};

TEST_P(StagedTransferTest, ValueCrossesTheLinkOnceAndEntersNoCommitLog) {
  const auto [site, value_bytes] = GetParam();
  const auto link_bytes = count_link_bytes();
  const auto large_record_count = count_messages([](const Message& message) {
    return is_commit_log(message.append().volume()) && message.ByteSizeLong() > 10'000;
  });
  const v1::CommitRequest request = make_put("photo", kKey, make_photo('a', value_bytes));
  const v1::CommitResponse first = wait_for_commit(start_commit(request, find_coordinator(1, site))).value();
  EXPECT_EQ(first.durability(), v1::DURABILITY_TWO_SITES);
  run_for(3s);
  EXPECT_GE(*link_bytes, value_bytes);
  EXPECT_LT(*link_bytes, value_bytes + (value_bytes / 20));
  EXPECT_EQ(*large_record_count, 0);
  EXPECT_FALSE(has_staged_cell(get_south_member()));
  EXPECT_TRUE(read_value().text() == make_photo('a', value_bytes));
}

INSTANTIATE_TEST_SUITE_P(Paths, StagedTransferTest,
                         testing::Combine(testing::Values(kNorth, kSouth),
                                          testing::Values(kPhotoBytes, 3 * kMebibyte)));

TEST_F(StagedValueTest, ResendIsRecognizedByItsValueAndNotByItsReference) {
  const v1::CommitRequest request = make_put("photo", kKey, make_photo('a'));
  const Timestamp version = get_scenario().commit(request).value().version();
  EXPECT_EQ(get_scenario().commit(request).value().version(), version);
  const PendingCommit other = start_single_call(make_put("photo", kKey, make_photo('b')), get_owner(), 3s);
  EXPECT_EQ(wait_for_commit(other).error().code, ErrorCode::kAlreadyExists);
  EXPECT_TRUE(has_photo('a'));
}

TEST_F(StagedValueTest, ReturningSiteAndFeedGetOverwrittenValuesOnce) {
  Client& client = get_cluster().add_client(kNorth, get_cluster().list_nodes(kNorth));
  v1::ReadChangesRequest feed;
  feed.set_prefix("north/");
  const auto read_changes = [&] {
    const auto page = get_scenario().wait_for_call<v1::ReadChangesResponse>(
        [&](auto done) { client.read_changes(feed, {}, done); });
    if (page) feed.set_token(page->next_token());
    return page.value_or(v1::ReadChangesResponse());
  };
  ASSERT_TRUE(put_text("small"));
  run_for(2s);
  read_changes();
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  cut_power(south);
  const std::string fills = "abcdefghij";
  for (const char fill : fills) ASSERT_TRUE(put_text(make_photo(fill)));
  run_for(3s);
  const auto link_bytes = count_link_bytes();
  restart(south);
  ASSERT_TRUE(wait_for_full_redundancy());
  EXPECT_GE(*link_bytes, fills.size() * kPhotoBytes);
  EXPECT_LT(*link_bytes, (fills.size() + 1) * kPhotoBytes);

  std::string changes;
  for (int page = 0; page < 20; ++page) {
    const v1::ReadChangesResponse response = read_changes();
    for (const v1::Change& change : response.changes()) {
      const std::string& text = change.record().value().text();
      changes += text == make_photo(text.front()) ? text.front() : '?';
    }
  }
  EXPECT_EQ(changes, fills);
}

TEST_F(StagedValueTest, MemberThatLacksAnOmittedValueGetsItFromTheOwner) {
  const std::vector<Epoch> epochs = list_epochs();
  drop_messages(Message::kValueFragment, get_cluster().list_nodes(kSouth));
  ASSERT_TRUE(commit_at(get_owner(), make_put("photo", kKey, make_photo('a', kMebibyte))));
  EXPECT_EQ(list_epochs(), epochs);
}

TEST_F(StagedValueTest, ValueOfAFailedConditionIsDeletedAtOnce) {
  v1::CommitRequest request = make_put("photo", kKey, make_photo('a'));
  add_condition(request, kKey, 1);
  EXPECT_EQ(wait_for_commit(start_commit(request, find_coordinator(), 30s)).value().outcome(),
            v1::OUTCOME_CONDITION_FAILED);
  run_for(2s);
  EXPECT_FALSE(has_staged_cell(get_owner()));
}

TEST_F(StagedValueTest, ValueIsDeletedAfterItsNodeAndItsOwnerHaveFailed) {
  const NodeId coordinator = find_coordinator();
  const DiskId member = get_south_member();
  drop_messages(Message::kStageReply);
  start_single_call(make_put("photo", kKey, make_photo('a')), coordinator, 30s);
  ASSERT_TRUE(wait_until([&] { return has_staged_cell(member); }));
  cut_power({coordinator, get_owner()});
  EXPECT_TRUE(wait_until([&] { return !has_staged_cell(member); }));
}

TEST_F(StagedValueTest, StalledVolumeRefusesItsValuesAndDelaysNoOtherVolume) {
  const NodeId node = find_coordinator();
  hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 1; });
  std::vector<PendingCommit> pending;
  for (int index = 0; index < 30; ++index) {
    const std::string key = fmt::format("north/{}", index);
    pending.push_back(start_single_call(make_put(key, key, make_photo('a', kMebibyte)), node, 1s));
  }
  run_for(300ms);
  EXPECT_TRUE(wait_for_commit(start_single_call(make_put("other", "south/x", make_photo('b')), node, 300ms)));
  for (const PendingCommit& commit : pending)
    EXPECT_EQ(wait_for_commit(commit).error().code, ErrorCode::kResourceExhausted);
}

TEST_F(StagedValueTest, V1CommitWaitsUntilBothSitesHaveSyncedItsValue) {
  const FaultId stagings = hold_selected_messages(has_staging);
  const PendingCommit pending = start_commit(make_put("photo", kKey, make_photo('a')), find_coordinator());
  run_for(100ms);
  EXPECT_FALSE(pending->has_value());
  get_network().remove_fault(stagings);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_SITES);
}

// The invariants compare the reply's durability with the disks that have the value.
TEST_F(StagedValueTest, V1ValueThatWasStagedInOneSiteIsStagedAgainForTwo) {
  const std::vector<NodeId> south = get_cluster().list_nodes(kSouth);
  cut_power(south);
  ASSERT_TRUE(put_text("small"));
  run_for(3s);
  drop_selected_messages([](const Message& message) { return message.fetch().volume() == 1; });
  const FaultId locks = hold_selected_messages([](const Message& message) {
    return message.lock().transaction_id() == "photo" || message.has_lock_probe();
  });
  const PendingCommit pending =
      start_commit(make_put("photo", kKey, make_photo('a')), get_owner() % 3 + 1, 60s);
  run_for(1s);
  restart(south);
  get_scenario().require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
  run_for(10s);
  ASSERT_FALSE(pending->has_value());
  get_network().remove_fault(locks);
  EXPECT_EQ(wait_for_commit(pending).value().durability(), v1::DURABILITY_TWO_SITES);
}

TEST_F(StagedValueTest, V2ValueOutlastsItsRequestWhileTheDecisionIsMissing) {
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(is_committed(
      wait_for_commit(start_commit(make_put("photo", kKey, make_photo('a')), find_coordinator(), 1s))));
  run_for(5s);
  ASSERT_TRUE(fail_owner(1));
  get_network().remove_fault(decisions);
  EXPECT_TRUE(has_photo('a'));
}

TEST_F(StagedValueTest, V3SuccessorDeletesNoValueBeforeItsTakeover) {
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(find_coordinator(), make_put("photo", kKey, make_photo('a'))));
  const FaultId barriers = drop_messages(Message::kBarrierReply);
  ASSERT_TRUE(fail_owner(1));
  run_for(10s);
  get_network().remove_fault(barriers);
  get_network().remove_fault(decisions);
  EXPECT_TRUE(has_photo('a'));
}

// The parameter is whether the last copy has applied the staging.
class LastCopyValueTest : public StagedValueTest, public testing::WithParamInterface<bool> {
 protected:
  void SetUp() override {
    start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2, .scrub_interval = 24h});
  }
};

TEST_P(LastCopyValueTest, L17ReadsTheValueOfARecordThatOnlyACommitLogHolds) {
  const DiskId survivor = get_south_member();
  drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(3 - get_owner(), make_put("photo", kKey, make_photo('a'))));
  if (!GetParam())
    drop_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  run_for(2s);
  ASSERT_EQ(has_staged_cell(survivor), GetParam());
  for (const DiskId disk : list_other_nodes(survivor)) get_cluster().get_disk(disk).fail();
  ASSERT_TRUE(wait_until([&] { return get_volume().config().members_size() == 1; }));
  EXPECT_TRUE(has_photo('a'));
}

INSTANTIATE_TEST_SUITE_P(Stagings, LastCopyValueTest, testing::Bool());

class SlowLinkValueTest : public StagedValueTest {
 protected:
  void SetUp() override {}
};

// U4
TEST_F(SlowLinkValueTest, PutThatTakesElevenSecondsEvictsNoSiteAndStopsNoCounter) {
  start_cluster({.copies_per_site = 1, .scrub_interval = 24h, .network = {.link_bytes_per_second = 375'000}});
  const std::vector<Epoch> epochs = list_epochs();
  for (const Duration timeout : {5s, 20s}) {
    const std::string id = fmt::format("large-{}", timeout / 1s);
    const PendingCommit large = start_commit(make_put(id, "north/large", make_photo('a', 4 * kMebibyte)),
                                             find_coordinator(), timeout);
    while (!large->has_value()) {
      ASSERT_EQ(get_scenario().put(kKey, "small", 1500ms).value().durability(), v1::DURABILITY_TWO_SITES);
      run_for(200ms);
    }
    EXPECT_EQ(is_committed(**large), timeout == 20s);
  }
  EXPECT_EQ(list_epochs(), epochs);
}

// N10
TEST_F(SlowLinkValueTest, FailoverAfterALargeCommitDoesNotTransferItAgain) {
  constexpr size_t kValueBytes = 8'000'000;
  start_cluster({.copies_per_site = 2,
                 .scrub_interval = 24h,
                 .network = {.link_bytes_per_second = 2'500'000, .link_buffer = 20ms}});
  const FaultId decisions = drop_messages(Message::kDecision);
  const v1::CommitRequest request = make_put("large", "north/large", make_photo('a', kValueBytes));
  ASSERT_EQ(wait_for_commit(start_commit(request, find_coordinator(), 20s)).value().durability(),
            v1::DURABILITY_TWO_SITES);
  const auto link_bytes = count_link_bytes();
  const Time start_time = get_scenario().get_world().now();
  cut_power({get_owner()});
  get_network().remove_fault(decisions);
  ASSERT_TRUE(put_text("text"));
  EXPECT_LT(get_scenario().get_world().now() - start_time, 2s);
  run_for(3s);
  EXPECT_LT(*link_bytes, kValueBytes);
}

}  // namespace
}  // namespace twinstore::sim
