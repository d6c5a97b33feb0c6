#include "tests/sim/scenario_test.h"

#include <cstdlib>

namespace twinstore::sim {

void ScenarioTest::start_cluster(uint32_t copies_per_site, DiskOptions disk) {
  start_cluster({.copies_per_site = copies_per_site, .disk = disk});
}

void ScenarioTest::start_cluster(ClusterOptions options) {
  if (std::getenv("TWINSTORE_SIM_TRACE") != nullptr) options.trace_level = TraceLevel::kMessages;
  scenario_.emplace(std::move(options));
  ASSERT_TRUE(wait_until([&] { return get_cluster().get_metadata().get_leader() >= kWitness; }));
  // The leases that a starting process assumes to have granted expire.
  run_for(2s);
}

void ScenarioTest::start_workload(WorkloadOptions options) {
  workload_.emplace(get_cluster(), scenario_->get_history(), options);
}

void ScenarioTest::TearDown() {
  if (workload_) workload_->stop();
  if (expects_recovery_) {
    scenario_->require_recovery();
    scenario_->require_valid_history();
  } else {
    scenario_->require_valid_answers();
  }
  EXPECT_EQ(scenario_->get_world().get_violation().value_or(""), "");
}

VolumeId ScenarioTest::get_commit_log(NodeId node) {
  for (const auto& [id, log] : get_cluster().get_map().get_commit_logs()) {
    if (log.home_node() == node) return id;
  }
  throw std::logic_error("the node has no commit log");
}

FaultId ScenarioTest::hold_selected_messages(std::function<bool(const Message&)> selector) {
  const std::vector<PeerId> peers = get_cluster().list_peers();
  return get_network().add_fault(
      {.sources = peers, .targets = peers, .selector = std::move(selector), .is_buffering = true});
}

FaultId ScenarioTest::hold_commits(NodeId coordinator) {
  return hold_selected_messages([log = get_commit_log(coordinator)](const Message& message) {
    return message.append_ack().volume() == log;
  });
}

DiskId ScenarioTest::get_south_member() {
  for (const wire::Member& member : get_volume().config().members()) {
    if (get_cluster().get_map().get_disk_site(member.disk()) == kSouth) return member.disk();
  }
  throw std::logic_error("volume 1 has no member in the south");
}

std::vector<Epoch> ScenarioTest::list_epochs() {
  std::vector<Epoch> epochs;
  for (const auto& [id, volume] : get_cluster().get_map().get_volumes())
    epochs.push_back(volume.config().epoch());
  return epochs;
}

std::vector<NodeId> ScenarioTest::list_other_nodes(NodeId node) {
  std::vector<NodeId> nodes = get_cluster().list_nodes();
  std::erase(nodes, node);
  return nodes;
}

FaultId ScenarioTest::cut(std::vector<PeerId> first, std::vector<PeerId> second) {
  return get_network().add_fault(
      {.sources = std::move(first), .targets = std::move(second), .loss_probability = 1});
}

FaultId ScenarioTest::filter_messages(Message::KindCase kind, std::vector<PeerId> receivers,
                                      bool is_buffering) {
  return get_network().add_fault(
      {.sources = get_cluster().list_peers(),
       .targets = receivers.empty() ? get_cluster().list_peers() : std::move(receivers),
       .is_symmetric = false,
       .selector = [kind](const Message& message) { return message.kind_case() == kind; },
       .is_buffering = is_buffering,
       .loss_probability = is_buffering ? 0.0 : 1.0});
}

FaultId ScenarioTest::drop_messages(Message::KindCase kind, std::vector<PeerId> receivers) {
  return filter_messages(kind, std::move(receivers), false);
}

FaultId ScenarioTest::hold_messages(Message::KindCase kind, std::vector<PeerId> receivers) {
  return filter_messages(kind, std::move(receivers), true);
}

void ScenarioTest::cut_power(const std::vector<PeerId>& peers) {
  for (const PeerId peer : peers) get_cluster().cut_power(peer);
}

void ScenarioTest::restart(const std::vector<PeerId>& peers) {
  cut_power(peers);
  for (const PeerId peer : peers) get_cluster().start(peer);
}

bool ScenarioTest::declare_disk_lost(DiskId disk) {
  const std::string name = get_cluster().get_map().get_disk(disk).name();
  Client& client = get_cluster().add_client(kNorth);
  return scenario_->wait_for_call<v1::ChangeResponse>([&](auto done) { declare_lost(client, {name}, done); })
      .has_value();
}

Result<v1::ChangeResponse> ScenarioTest::accept_loss(const std::string& disk_name) {
  Client& client = get_cluster().add_client(kNorth);
  return get_scenario().wait_for_call<v1::ChangeResponse>(
      [&](auto done) { sim::accept_loss(client, 1, disk_name, done); });
}

std::shared_ptr<const int> ScenarioTest::count_messages(std::function<bool(const Message&)> selector) {
  const auto count = std::make_shared<int>(0);
  get_network().add_observer([count, selector = std::move(selector)](PeerId, PeerId, const Message& message) {
    if (selector(message)) ++*count;
  });
  return count;
}

bool ScenarioTest::put_text(const std::string& text, const std::string& key, RecordingClient* client) {
  const v1::CommitRequest request = make_put(fmt::format("put-{}-{:.20}", key, text), key, text);
  return scenario_->require_by_polling(
      "a put did not commit", [&] { return is_committed(scenario_->commit(request, 3s, client)); },
      kFailoverTimeout);
}

v1::Value ScenarioTest::read_value(const std::string& key) {
  Result<v1::Record> record;
  scenario_->require_by_polling(
      "a read did not succeed", [&] { return (record = scenario_->get(key)).has_value(); }, kFailoverTimeout);
  return record.value_or(v1::Record()).value();
}

PendingCommit ScenarioTest::start_commit(const v1::CommitRequest& request, NodeId node, Duration timeout) {
  auto pending = std::make_shared<PendingCommit::element_type>();
  scenario_->add_client({node}).commit(
      request, {.timeout = timeout},
      [pending](Result<v1::CommitResponse> response) { *pending = std::move(response); });
  return pending;
}

Result<v1::CommitResponse> ScenarioTest::wait_for_commit(const PendingCommit& pending) {
  if (wait_until([&] { return pending->has_value(); })) return **pending;
  return make_error(ErrorCode::kAborted, "the commit did not finish");
}

v1::CommitRequest make_put(const std::string& transaction_id, const std::string& key,
                           const std::string& text) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  add_put(request, key, text);
  return request;
}

v1::CommitRequest make_increments(const std::string& transaction_id, const std::vector<std::string>& keys) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  for (const std::string& key : keys) add_increment(request, key, 5);
  return request;
}

bool is_committed(const Result<v1::CommitResponse>& response) {
  return response && response->outcome() == v1::OUTCOME_COMMITTED;
}

}  // namespace twinstore::sim
