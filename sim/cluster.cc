#include "sim/cluster.h"

#include <algorithm>

#include "cluster/key_share.h"
#include "cluster/placement.h"
#include "common/check.h"
#include "common/process_config.h"
#include "common/stored_message.h"
#include "common/token.h"
#include "controller/controller.h"
#include "node/node.h"
#include "transaction/staging/staged_value.h"

namespace twinstore::sim {
namespace {

Topology make_topology(const ClusterOptions& options) {
  Topology topology{.site_names = {"north", "south"},
                    .copies_per_site = options.copies_per_site,
                    .keyspaces = options.keyspaces,
                    .settings = {.values = {.control = options.control,
                                            .scrub_interval = options.scrub_interval,
                                            .outcome_retention = options.outcome_retention,
                                            .splits_large_volumes = options.splits_large_volumes}}};
  DiskId disk_count = 0;
  for (const SiteId site : {kNorth, kSouth}) {
    for (uint32_t index = 0; index < options.nodes_per_site; ++index) {
      NodeSpec& node = topology.nodes.emplace_back();
      node.id = topology.nodes.size();
      node.site = site;
      node.name = fmt::format("{}-{}", topology.site_names[site], node.id);
      node.peer_address = node.name + ":7000";
      node.client_address = node.name + ":7001";
      const uint32_t machine_index = index / options.nodes_per_machine;
      if (options.nodes_per_machine > 1)
        node.machine = fmt::format("{}-m{}", topology.site_names[site], machine_index + 1);
      const uint32_t group_index =
          options.groups_per_site == options.nodes_per_site ? index : machine_index % options.groups_per_site;
      while (node.disks.size() < options.disks_per_node) {
        ++disk_count;
        node.disks.push_back({.id = disk_count,
                              .name = fmt::format("d{}", disk_count),
                              .group = fmt::format("{}-g{}", topology.site_names[site], group_index + 1)});
      }
    }
  }
  for (PeerId id = kFirstControllerId; id < kWitness + options.witness_count + options.spare_witness_count;
       ++id) {
    ControllerSpec& controller = topology.controllers.emplace_back();
    const uint32_t index = id - kFirstControllerId;
    controller.id = id;
    controller.site = std::min(index / 2, kWitnessSite);
    if (id < kWitness) controller.name = fmt::format("{}-c{}", topology.site_names[index / 2], index);
    if (id >= kWitness)
      controller.name = id == kWitness ? "witness" : fmt::format("witness-{}", id - kWitness + 1);
    controller.peer_address = controller.name + ":7000";
  }
  return topology;
}

const std::string& get_machine_name(const NodeSpec& node) {
  return node.machine.empty() ? node.name : node.machine;
}

std::string make_origin(const NodeSpec& node) { return "https://" + node.client_address; }

}  // namespace

// One machine's process.
class Cluster::Host : public DiskOpener, public PeerHandler {
 public:
  Host(Cluster& cluster, Machine& machine)
      : cluster_(cluster), machine_(machine), transport_(cluster.network_.add_machine(machine)) {}

  void start() {
    const PeerId id = machine_.get_id();
    Topology topology = cluster_.topology_;
    std::erase_if(topology.controllers, [&](const ControllerSpec& spec) {
      return spec.id >= kWitness + cluster_.options_.witness_count && spec.id != id;
    });
    machine_.start_process();
    for (const ControllerSpec& spec : topology.controllers)
      transport_.set_peer_address(spec.id, spec.peer_address);
    const auto own_settings = cluster_.options_.file_settings.find(id);
    const FileSettings& file_settings =
        own_settings == cluster_.options_.file_settings.end() ? topology.settings : own_settings->second;
    if (is_controller(id)) {
      const ProcessConfig config{
          .cluster_id = "simulation", .admin_token_hash = hash_token(kAdminToken), .topology = topology};
      wire::MapUpdate initial_map = make_initial_map(config);
      if (cluster_.options_.is_map_without_settings) initial_map.mutable_settings()->clear_values();
      controller = std::make_unique<Controller>(
          ControllerOptions{.id = id,
                            .initial_map = std::move(initial_map),
                            .file_settings = file_settings,
                            .timestamp_sample_interval = cluster_.options_.timestamp_sample_interval,
                            .features = make_feature_support()},
          machine_, transport_, cluster_.metadata_->get_store(id), machine_);
      return cluster_.network_.set_handler(id, controller.get());
    }
    const NodeSpec& spec = topology.nodes.at(id - 1);
    NodeOptions options{.id = id,
                        .machine = spec.machine,
                        .file_settings = file_settings,
                        .commit_limits = cluster_.options_.commit_limits,
                        .features = make_feature_support()};
    for (const DiskSpec& disk : spec.disks) options.disks.push_back(disk.id);
    for (const ControllerSpec& peer : topology.controllers) options.controllers.push_back(peer.id);
    node = std::make_unique<Node>(std::move(options), machine_, transport_,
                                  BulkServices{machine_, transport_}, *this, machine_);
    node->set_restart_handler([this] { schedule_restart(); });
    cluster_.network_.set_handler(id, this);
    cluster_.http_network_.set_handler(make_origin(spec), machine_, &node->get_http_handler());
  }

  void stop() {
    // First, so that nothing that a destructor sends or schedules has an effect.
    machine_.stop_process();
    cluster_.network_.set_handler(machine_.get_id(), nullptr);
    if (node) {
      cluster_.http_network_.set_handler(make_origin(cluster_.topology_.nodes.at(machine_.get_id() - 1)),
                                         machine_, nullptr);
    }
    node.reset();
    controller.reset();
  }

  // One loop stands for both of a node's threads.
  void handle_message(PeerId sender, wire::PeerMessage& message) override {
    (message.fetch_reply().has_fragment() ? node->get_bulk_handler() : *node).handle_message(sender, message);
  }

  void open_disk(DiskClaim claim, Completion<OpenedDisk> done) override {
    cluster_.get_disk(claim.label.disk).open(machine_, claim, std::move(done));
  }

  std::unique_ptr<Node> node;
  std::unique_ptr<Controller> controller;
  Release release;

 private:
  // The caller still uses the process.
  void schedule_restart() {
    cluster_.world_.schedule_on(machine_, 0ns, [this] {
      cluster_.crash(machine_.get_id());
      cluster_.start(machine_.get_id());
    });
  }

  FeatureSupport make_feature_support() {
    release.running_level = release.installed_level;
    release.exit_reason.clear();
    return {release.running_level, [this](const std::string& reason) {
              release.exit_reason = reason;
              // The caller still uses the process.
              cluster_.world_.schedule_on(machine_, 0ns, [this] { cluster_.crash(machine_.get_id()); });
            }};
  }

  Cluster& cluster_;
  Machine& machine_;
  Transport& transport_;
};

struct Cluster::Office {
  Machine machine;
  std::optional<Client> client;
};

Cluster::Cluster(ClusterOptions options)
    : options_(std::move(options)),
      topology_(make_topology(options_)),
      world_(options_.seed, options_.trace_level),
      network_(world_, options_.network),
      http_network_(world_, network_) {
  std::vector<Machine*> controllers;
  for (const ProcessSpec* process : topology_.list_processes()) {
    Machine& machine = add_host(*process);
    if (is_controller(process->id)) controllers.push_back(&machine);
  }
  metadata_ = std::make_unique<MetadataCluster>(world_, network_, controllers,
                                                controllers.size() - options_.spare_witness_count);
  checker_ = std::make_unique<InvariantChecker>(world_, get_map(), disks_);
  for (const NodeSpec& node : topology_.nodes) {
    for (const DiskSpec& disk : node.disks) {
      disks_.emplace_back(world_, get_machine(node.id), disk.id, options_.disk, *checker_);
    }
  }
  metadata_->add_observer([this](const wire::MapUpdate& update) {
    if (world_.is_tracing()) trace_map_update(update);
    start_added_nodes(update);
    checker_->check_map_update(update);
    check_copy_machines(update);
  });
  network_.add_observer([this](PeerId sender, PeerId /*receiver*/, const wire::PeerMessage& message) {
    if (!is_controller(sender)) checker_->observe_message(message);
  });
  for (const auto& [id, host] : hosts_) host->start();
}

Cluster::~Cluster() {
  for (const auto& [id, host] : hosts_) host->stop();
}

Machine& Cluster::add_host(const ProcessSpec& process) {
  Machine& machine =
      machines_.try_emplace(process.id, world_, process.id, process.name, process.site).first->second;
  hosts_[process.id] = std::make_unique<Host>(*this, machine);
  if (!is_controller(process.id) && options_.cpu) machine.set_cpu_costs(*options_.cpu);
  return machine;
}

void Cluster::start_added_nodes(const wire::MapUpdate& update) {
  for (const wire::NodeInfo& row : update.nodes()) {
    if (row.id() != topology_.nodes.size() + 1) continue;
    NodeSpec node;
    static_cast<ProcessSpec&>(node) = {row.id(), row.name(), row.site(), row.peer_address()};
    node.client_address = row.client_url().substr(row.client_url().rfind('/') + 1);
    node.machine = row.machine();
    for (const wire::DiskInfo& disk : update.disks()) {
      if (disk.node() == row.id() && disk.id() <= disks_.size()) node.disks.push_back({.id = disk.id()});
    }
    if (node.disks.empty()) continue;
    TWINSTORE_PROBE("sim.hand_disks_over");
    http_network_.set_handler(make_origin(node), add_host(node), nullptr);
    topology_.nodes.push_back(std::move(node));
    world_.schedule(world_.get_random().draw_logarithmic_duration(1ms, 1s),
                    [this, id = row.id()] { start(id); });
  }
}

std::array<size_t, 2> Cluster::count_copy_machines(const wire::VolumeInfo& volume) const {
  std::array<std::set<std::string_view>, 2> machines;
  for (const wire::Member& member : volume.config().members()) {
    const NodeSpec& node = topology_.nodes.at(disks_.at(member.disk() - 1).get_machine().get_id() - 1);
    if (member.is_in_sync()) machines.at(node.site).insert(get_machine_name(node));
  }
  return {machines[0].size(), machines[1].size()};
}

void Cluster::check_copy_machines(const wire::MapUpdate& update) {
  for (const wire::VolumeInfo& volume : update.volumes()) {
    for (const SiteId site : {kNorth, kSouth}) {
      const auto copy_count =
          std::ranges::count_if(volume.config().members(), [&](const wire::Member& member) {
            return member.is_in_sync() && get_map().get_disk_site(member.disk()) == site;
          });
      if (volume.degraded_since_seconds() == 0 && copy_count >= options_.copies_per_site &&
          count_copy_machines(volume)[site] < options_.copies_per_site) {
        world_.report_violation("machines: {} counts as fully redundant, with one machine in site {}",
                                describe_volume(volume.id()), site);
      }
    }
  }
}

std::vector<PeerId> Cluster::list_machine_nodes(NodeId node) const {
  std::vector<PeerId> nodes;
  for (const NodeSpec& other : topology_.nodes) {
    if (get_machine_name(other) == get_machine_name(topology_.nodes.at(node - 1))) nodes.push_back(other.id);
  }
  return nodes;
}

Machine& Cluster::get_machine(PeerId peer) { return machines_.at(peer); }

Release& Cluster::get_release(PeerId peer) { return hosts_.at(peer)->release; }

Node& Cluster::get_node(NodeId node) { return *hosts_.at(node)->node; }

void Cluster::advance_timestamps(NodeId node, Duration offset) {
  HybridClock& clock = get_node(node).get_clock();
  // A larger step counts as a jump, which makes a scan discard its snapshot.
  constexpr Duration kStep = 5ms;
  for (; offset > 0ns; offset -= kStep)
    clock.observe(clock.generate_timestamp() + std::min(offset, kStep) / 1us);
}

Controller& Cluster::get_controller(PeerId controller) { return *hosts_.at(controller)->controller; }

std::vector<PeerId> Cluster::list_peers(std::optional<SiteId> site) const {
  std::vector<PeerId> peers;
  for (const auto& [id, machine] : machines_) {
    if (!site || machine.get_site() == site) peers.push_back(id);
  }
  return peers;
}

std::vector<PeerId> Cluster::list_nodes(std::optional<SiteId> site) const {
  std::vector<PeerId> nodes = list_peers(site);
  std::erase_if(nodes, is_controller);
  return nodes;
}

ClientConfig Cluster::make_client_config(SiteId site, const std::vector<NodeId>& nodes) const {
  ClientConfig config{.token = std::string(kAdminToken),
                      .home_site = nodes.empty() ? topology_.site_names[site] : "",
                      .office = fmt::format("office-{}", offices_.size() + 1)};
  if (options_.has_actors) config.actor = "clerk-" + config.office;
  for (const NodeSpec& node : topology_.nodes) {
    if (!nodes.empty() && std::ranges::count(nodes, node.id) == 0) continue;
    config.sites[topology_.site_names[node.site]].push_back(make_origin(node));
  }
  return config;
}

Client& Cluster::add_client(SiteId site, const std::vector<NodeId>& nodes, ClientOptions options) {
  options.route_to_owners &= nodes.empty();
  return add_configured_client(site, make_client_config(site, nodes), std::move(options));
}

Client& Cluster::add_configured_client(SiteId site, const ClientConfig& config, ClientOptions options) {
  Office& office = *offices_.emplace_back(new Office{.machine = {world_, 0, config.office, site}});
  office.machine.start_process();
  return office.client.emplace(office.machine, http_network_.add_client(office.machine), config, options);
}

void Cluster::start(PeerId peer) {
  if (get_machine(peer).is_up()) return;
  world_.trace("start {}", get_machine(peer).get_name());
  hosts_.at(peer)->start();
}

void Cluster::crash(PeerId peer) {
  if (!get_machine(peer).is_up()) return;
  world_.trace("stop {}", get_machine(peer).get_name());
  hosts_.at(peer)->stop();
}

void Cluster::cut_power(PeerId peer) {
  for (Disk& disk : disks_) {
    if (disk.get_machine().get_id() == peer && world_.get_random().draw_chance(0.7))
      disk.discard_unsynced_writes();
  }
  crash(peer);
  get_machine(peer).reboot();
}

void Cluster::heal() {
  world_.trace("heal everything");
  network_.remove_all_faults();
  http_network_.set_faults(0, 0);
  metadata_->set_timeout_probability(0);
  for (Disk& disk : disks_) disk.heal();
  for (auto& [id, machine] : machines_) {
    machine.resume();
    start(id);
  }
}

bool Cluster::is_fully_redundant() const {
  return !get_map().get_volumes().empty() &&
         get_map().get_commit_logs().size() >= get_map().get_nodes().size() &&
         std::ranges::all_of(get_map().get_all_volumes(), [&](const auto& entry) {
           const wire::VolumeInfo& volume = entry.second;
           for (const wire::Member& member : volume.config().members()) {
             if (!member.is_in_sync() || !checker_->is_current(member)) return false;
           }
           return volume.activated_epoch() == volume.config().epoch() &&
                  std::ranges::min(count_copy_machines(volume)) >= options_.copies_per_site;
         });
}

std::optional<std::string> Cluster::find_unsettled_replica() const {
  if (const auto volume = checker_->find_volume_with_undecided_attempt())
    return fmt::format("an attempt is undecided in volume {}", *volume);
  for (const wire::KeyspaceInfo& keyspace : get_map().get_settings().keyspaces()) {
    if (get_map().list_keyspace_volumes(keyspace).size() < get_target_volume_count(keyspace))
      return fmt::format("keyspace {} has not finished its splits", keyspace.name());
  }
  for (const auto& [id, volume] : get_map().get_all_volumes()) {
    if (volume.has_foreign_cells()) return fmt::format("volume {} has not finished its purge", id);
    if (is_commit_log(id) && std::ranges::count_if(volume.config().members(), &wire::Member::is_in_sync) <
                                 2 * std::min<int64_t>(kCommitLogCopiesPerSite, options_.groups_per_site)) {
      return fmt::format("commit log {} lacks copies", id);
    }
    const Cells* first_cells = nullptr;
    for (const wire::Member& member : volume.config().members()) {
      const Disk& disk = disks_.at(member.disk() - 1);
      const VolumeCells* stored = disk.is_open() ? disk.get_visible_cells().find_volume(id) : nullptr;
      wire::ReplicaHeader header;
      if (stored == nullptr || !header.ParseFromString(stored->header))
        return fmt::format("disk {} has no checkpoint of volume {}", member.disk(), id);
      if (is_commit_log(id)) {
        const auto state = parse_stored<wire::CommitLogCheckpoint>(header.checkpoint().state());
        if (!state.unreleased().empty()) {
          return fmt::format("commit log {} has not released transaction {}", id,
                             parse_stored<wire::CommitRecord>(state.unreleased(0)).transaction_id());
        }
      }
      if (!disk.get_visible_cells()
               .scan({.space = {id, header.generation()}, .start_key = {kStagedKeyPrefix}})
               .cells.empty())
        return fmt::format("disk {} has a staged value of volume {}", member.disk(), id);
      if (stored->generations.size() > 1) {
        return fmt::format("disk {} keeps {} generations of volume {}", member.disk(),
                           stored->generations.size(), id);
      }
      const Cells& cells = disk.get_visible_cells().get_cells({id, header.generation()});
      const wire::KeyShare share = get_map().get_key_share(id);
      for (auto cell = cells.lower_bound(kFirstRecordKey); cell != cells.end(); ++cell) {
        if (volume.salvage_epoch() == 0 && !contains_cell(share, cell->first))
          return fmt::format("disk {} keeps the foreign key {} in volume {}", member.disk(), cell->first, id);
      }
      if (first_cells == nullptr) first_cells = &cells;
      if (cells != *first_cells) {
        return fmt::format("disks {} and {} differ in volume {}", volume.config().members(0).disk(),
                           member.disk(), id);
      }
    }
  }
  return std::nullopt;
}

std::string Cluster::describe_volume(VolumeId volume) const {
  const wire::VolumeInfo& info = get_map().get_volume(volume);
  std::string text = fmt::format("volume {} epoch {} (activated {}):", volume, info.config().epoch(),
                                 info.activated_epoch());
  for (const wire::Member& member : info.config().members()) {
    const std::string_view state = member.is_log_only() ? "/log-only" : "/syncing";
    text += fmt::format(" d{}{}{}", member.disk(), member.is_in_sync() ? "" : state,
                        member.disk() == info.config().owner() ? "/owner" : "");
  }
  for (const wire::StaleCopy& copy : info.stale()) text += fmt::format(" (d{}/stale)", copy.disk());
  return text;
}

void Cluster::trace_map_update(const wire::MapUpdate& update) const {
  for (const wire::Event& event : update.events())
    world_.trace("map {}: {}", update.revision(), event.message());
  for (const wire::VolumeInfo& volume : update.volumes()) {
    world_.trace("map {}: {}", update.revision(), describe_volume(volume.id()));
  }
}

}  // namespace twinstore::sim
