#include "tests/supervisor/supervised_cluster.h"

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "cluster/controller_votes.h"
#include "common/files.h"
#include "controller/etcd/voter_record.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr std::array kNames = {"north-c1",  "north-c2",  "south-c1", "south-c2",
                               "witness-1", "witness-2", "witness-3"};
constexpr Duration kReportInterval = 100ms;
constexpr Duration kPollInterval = 10ms;

ControllerSpec make_spec(size_t index) {
  ControllerSpec spec{.etcd_peer_address = fmt::format("{}:2380", kNames[index]), .data_directory = "data"};
  spec.id = get_id(index);
  spec.name = kNames[index];
  spec.site = std::min<SiteId>(index / 2, kWitnessSite);
  return spec;
}

Revision read_number(const EtcdModel::Store& store, const std::string& name, size_t field_index = 0) {
  const auto value = store.values.find("twinstore/v1/summary/" + name);
  if (value == store.values.end()) return 0;
  const std::vector<std::string> fields = absl::StrSplit(value->second, ' ');
  return std::stoull(fields.at(field_index));
}

}  // namespace

SupervisedCluster::SupervisedCluster(size_t witness_count, uint64_t seed)
    : random_(seed), model_(runtime_, random_, std::bind_front(&SupervisedCluster::can_reach, this)) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread changes the environment.
  spdlog::set_level(std::getenv("TWINSTORE_SIM_TRACE") != nullptr ? spdlog::level::info : spdlog::level::off);
  std::string pattern = testing::TempDir() + "twinstore-supervisor-XXXXXX";
  root_ = mkdtemp(pattern.data());
  Topology topology{.nodes = {NodeSpec()}};
  for (size_t index = 0; index < kNames.size(); ++index) {
    if (index < kWitness1 + witness_count) first_controllers_.push_back(static_cast<ControllerIndex>(index));
  }
  for (const ControllerIndex index : first_controllers_) topology.controllers.push_back(make_spec(index));
  settings_.push_back(make_initial_map({.topology = topology}).settings());
  for (size_t index = 0; index < kNames.size(); ++index) {
    // An added controller's file has the earlier ones, and theirs lack it.
    if (index >= first_controllers_.size()) topology.controllers.push_back(make_spec(index));
    ControllerProcess& controller = controllers_.emplace_back();
    controller.config = {.directory = root_ / kNames[index], .name = kNames[index], .topology = topology};
    controller.machine = &model_.add_machine(make_spec(index));
    controller.transport.deliver = [this, index](PeerId receiver, const wire::PeerMessage& message) {
      const auto is_revoked = [&](PeerId id) {
        return std::ranges::count(revoked_controllers, id, get_id) > 0;
      };
      if (silent_controller == index || is_revoked(get_id(index)) != is_revoked(receiver)) return;
      runtime_.schedule(message_delay, [=, this] { deliver_message(get_id(index), receiver, message); });
    };
  }
  act_for_nodes_and_controllers();
  start_controllers(first_controllers_);
  EXPECT_TRUE(wait_for_quorum(first_controllers_) && commit_revision(kWitness1));
}

SupervisedCluster::~SupervisedCluster() {
  controllers_.clear();
  fs::remove_all(root_);
}

bool SupervisedCluster::can_reach(PeerId first, PeerId second) const {
  return !cuts_.contains({first, second});
}

void SupervisedCluster::cut_network(const Indexes& first, const Indexes& second) {
  for (const ControllerIndex one : first) {
    for (const ControllerIndex other : second) {
      if (one != other) cuts_.insert({{get_id(one), get_id(other)}, {get_id(other), get_id(one)}});
    }
  }
}

void SupervisedCluster::deliver_message(PeerId sender, PeerId receiver, wire::PeerMessage message) {
  if (!is_controller(receiver)) return node_handler ? node_handler(sender, receiver, message) : void();
  const auto& supervisor = controllers_.at(receiver - kFirstControllerId).supervisor;
  if (supervisor && can_reach(sender, receiver)) supervisor->handle_message(sender, message);
}

Revision SupervisedCluster::get_committed_revision() const {
  return read_number(model_.get_committed_store(), "head");
}

Revision SupervisedCluster::get_committed_settings_revision() const {
  return read_number(model_.get_committed_store(), "roster");
}

void SupervisedCluster::act_for_nodes_and_controllers() {
  wire::PeerMessage report;
  report.mutable_node_report()->set_map_revision(get_committed_revision());
  const Revision settings_revision = get_committed_settings_revision();
  for (size_t index = 0; index < controllers_.size(); ++index) {
    ControllerProcess& controller = controllers_[index];
    if (!controller.supervisor) continue;
    if (!node_handler) deliver_message(1, get_id(index), report);
    if (controller.settings_revision != settings_revision && random_.draw_chance(0.3)) {
      controller.settings_revision = settings_revision;
      controller.supervisor->set_controllers(settings_[settings_revision]);
    }
    if (!controller.supervisor->is_leader()) continue;
    if (settings_revision + 1 != settings_.size()) start_commit(static_cast<ControllerIndex>(index));
  }
  runtime_.schedule(kReportInterval, [this] { act_for_nodes_and_controllers(); });
}

void SupervisedCluster::start_controllers(const Indexes& indexes) {
  for (const ControllerIndex index : indexes) {
    ControllerProcess& controller = controllers_[index];
    if (controller.supervisor) continue;
    controller.supervisor = std::make_unique<EtcdSupervisor>(
        controller.config, MemberDirectory::open(controller.config).value(), *controller.machine, runtime_,
        controller.transport, *controller.machine);
    if (controller.settings_revision > 0)
      controller.supervisor->set_controllers(settings_[controller.settings_revision]);
  }
}

void SupervisedCluster::kill_controllers(const Indexes& indexes) {
  for (const ControllerIndex index : indexes) controllers_[index].supervisor.reset();
}

void SupervisedCluster::signal_member(ControllerIndex index, int signal_number) {
  controllers_[index].machine->send_signal(signal_number);
}

void SupervisedCluster::save_image(ControllerIndex index) {
  ControllerProcess& controller = controllers_[index];
  const fs::path state_path = get_data_directory(controller.config) / "supervisor.state";
  controller.image = {controller.machine->wal, read_file(state_path).value_or(""),
                      controller.settings_revision};
}

void SupervisedCluster::restore_image(ControllerIndex index) {
  ControllerProcess& controller = controllers_[index];
  const fs::path directory = get_data_directory(controller.config);
  fs::remove_all(directory);
  controller.machine->wal = controller.image.wal;
  controller.settings_revision = controller.image.settings_revision;
  if (controller.image.state.empty()) return;
  create_directories(directory / "etcd/member/wal");
  EXPECT_TRUE(write_file_atomically(directory / "supervisor.state", controller.image.state));
}

void SupervisedCluster::request_voters(const Indexes& voters) {
  wire::ClusterSettings settings = settings_.back();
  settings.set_controllers_revision(settings_.size());
  for (const ControllerIndex index : voters) {
    if (find_controller(settings, get_id(index)) != nullptr) continue;
    const ControllerSpec spec = make_spec(index);
    wire::NodeInfo& row = *settings.add_controllers();
    row.set_id(spec.id);
    row.set_name(spec.name);
    row.set_site(spec.site);
    row.set_etcd_peer_address(spec.etcd_peer_address);
  }
  for (wire::NodeInfo& row : *settings.mutable_controllers())
    row.set_is_leaving(std::ranges::count(voters, row.id() - kFirstControllerId) == 0);
  settings.clear_quorum_pin();
  for (const SiteId site : {0U, 1U}) {
    const auto get_site = [](ControllerIndex index) { return make_spec(index).site; };
    if (std::cmp_less(std::ranges::count(voters, site, get_site), get_quorum_size(voters.size()))) continue;
    settings.mutable_quorum_pin()->set_site(site);
    for (const ControllerIndex index : voters) settings.mutable_quorum_pin()->add_other_voters(get_id(index));
  }
  settings_.push_back(std::move(settings));
}

void SupervisedCluster::remove_pin() {
  wire::ClusterSettings settings = settings_.back();
  settings.set_controllers_revision(settings_.size());
  settings.clear_quorum_pin();
  settings_.push_back(std::move(settings));
}

bool SupervisedCluster::has_requested_voters() {
  const VoterSet voters = list_intended_voters(settings_.back());
  return get_committed_settings_revision() + 1 == settings_.size() &&
         model_.get_committed_store().members.size() == voters.size() &&
         std::ranges::all_of(voters, [&](PeerId id) {
           const auto index = static_cast<ControllerIndex>(id - kFirstControllerId);
           return is_running(index) && get_status(index).has_quorum() &&
                  list_configurations(get_status(index).state()) == std::vector{voters};
         });
}

bool SupervisedCluster::does_manual_require_confirmation() {
  const auto get_last_entry = [&](PeerId id) {
    const std::vector<EtcdModel::Entry>& entries = controllers_[id - kFirstControllerId].machine->wal.entries;
    return std::pair(entries.empty() ? 0 : entries.back().term, entries.size());
  };
  const std::vector<VoterSet> configurations = list_configurations(get_status(kNorth1).state());
  const auto latest_entry = get_last_entry(std::ranges::max(configurations.back(), {}, get_last_entry));
  const auto has_data = [&](PeerId id) {
    const EtcdModel::Wal& wal = controllers_[id - kFirstControllerId].machine->wal;
    return !wal.entries.empty() && !model_.get_committed_store().removed_ids.contains(wal.member_id);
  };
  return std::ranges::any_of(configurations, [&](const VoterSet& voters) {
    return (!std::ranges::all_of(voters, has_data) &&
            std::cmp_less_equal(std::ranges::count_if(voters, has_data), get_quorum_size(voters.size()))) ||
           has_quorum(voters, [&](PeerId id) { return get_last_entry(id) < latest_entry; });
  });
}

void SupervisedCluster::start_commit(ControllerIndex index) {
  wire::MapUpdate update;
  if (get_committed_revision() == 0) update = make_test_map({.nodes_per_site = 2, .disks_per_node = 1});
  for (wire::DiskInfo& disk : *update.mutable_disks()) disk.set_incarnation(1);
  update.set_revision(get_committed_revision() + 1);
  update.set_previous_hash(read_number(model_.get_committed_store(), "head", 1));
  update.set_hash(update.revision());
  *update.mutable_settings() = settings_.back();
  get_supervisor(index).commit(std::move(update), [](const Result<>&) {});
}

bool SupervisedCluster::wait_until(const std::function<bool()>& is_done, Duration timeout) {
  const Time deadline = runtime_.now() + timeout;
  while (!is_done()) {
    if (runtime_.now() >= deadline) return false;
    runtime_.run_for(kPollInterval);
  }
  return true;
}

bool SupervisedCluster::wait_for_quorum(const Indexes& indexes) {
  return wait_until([&] {
    return std::ranges::all_of(indexes, [&](ControllerIndex index) {
      const wire::SupervisorStatus status = get_status(index);
      return status.has_quorum() && status.leader_id() != 0;
    });
  });
}

bool SupervisedCluster::commit_revision(ControllerIndex index) {
  const Revision revision = get_committed_revision();
  for (int attempt = 0; attempt < 60; ++attempt) {
    start_commit(index);
    if (wait_until([&] { return get_committed_revision() > revision; }, 2s)) {
      // Until every member that the leader reaches has the entry.
      run_for(200ms);
      return true;
    }
  }
  return false;
}

bool SupervisedCluster::move_leadership(ControllerIndex target) {
  return wait_until([&] {
    bool is_moved = true;
    for (size_t index = 0; index < controllers_.size(); ++index) {
      const auto& supervisor = controllers_[index].supervisor;
      if (!supervisor) continue;
      supervisor->transfer_leadership(get_id(target));
      is_moved &= supervisor->is_leader() == (index == target);
    }
    return is_moved;
  });
}

std::string SupervisedCluster::confirm_action(ControllerIndex index, wire::ControlRequest::Action action) {
  wire::ControlRequest request;
  request.set_action(action);
  request.set_evidence_code(get_supervisor(index).handle_control_request(request).evidence_code());
  return get_supervisor(index).handle_control_request(request).refusal();
}

std::string SupervisedCluster::describe_membership() const {
  uint64_t record_index = 0;
  for (const ControllerProcess& controller : controllers_) {
    if (controller.supervisor)
      record_index =
          std::max(record_index, controller.supervisor->make_status().state().voter_record_index());
  }
  std::string text = fmt::format("record {}\n", record_index);
  for (const auto& [id, member] : model_.get_committed_store().members)
    text += fmt::format("member {}: {}{}\n", id, member.peer_url, member.is_learner ? ", learner" : "");
  return text;
}

std::string SupervisedCluster::describe_members() const {
  std::string text = fmt::format("requested: {}\n{}", fmt::join(list_intended_voters(settings_.back()), " "),
                                 describe_membership());
  for (const ControllerProcess& controller : controllers_) {
    if (controller.supervisor) text += controller.supervisor->make_status().ShortDebugString() + "\n";
  }
  return text;
}

}  // namespace twinstore
