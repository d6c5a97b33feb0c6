#include "sim/fault_injector.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/check.h"

namespace twinstore::sim {
namespace {

constexpr Duration kObservationInterval = 500ms;
constexpr size_t kMaxImageCount = 4;
constexpr Duration kQuietPeriod = 700ms;
constexpr Duration kMinDeadLogDuration = 2s;

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, FaultOptions options)
    : cluster_(cluster), world_(cluster.get_world()), random_(world_.get_random()), options_(options) {
  using Self = FaultInjector;
  while (injections_.empty()) {
    for (const Injection injection : {&Self::crash_processes,
                                      &Self::cut_power,
                                      &Self::black_out,
                                      &Self::lose_witness,
                                      &Self::pause_processes,
                                      &Self::change_clock,
                                      &Self::cut_network,
                                      &Self::cut_link,
                                      &Self::degrade_network,
                                      &Self::delay_message_kind,
                                      &Self::degrade_client_network,
                                      &Self::disturb_metadata,
                                      &Self::fail_disks,
                                      &Self::stop_commit_log,
                                      &Self::fill_disks,
                                      &Self::hang_disks,
                                      &Self::slow_down_disks,
                                      &Self::corrupt_disks,
                                      &Self::wipe_disks,
                                      &Self::roll_back_disks,
                                      &Self::destroy_site,
                                      &Self::destroy_site_amid_faults}) {
      if (!random_.draw_chance(options_.kind_probability)) continue;
      const bool is_rare = injection == &Self::black_out || injection == &Self::destroy_site_amid_faults;
      injections_.insert(injections_.end(), is_rare ? 1 : random_.draw_integer(1, 4), injection);
    }
  }
  cluster_.get_metadata().add_observer(lifetime_.bind([this](const wire::MapUpdate& update) {
    if (update.volumes().empty() || !random_.draw_chance(options_.follow_up_probability)) return;
    world_.schedule(random_.draw_logarithmic_duration(1ms, 200ms),
                    lifetime_.bind([this] { inject_fault(); }));
  }));
  world_.repeat(kObservationInterval, lifetime_.bind([this] { observe_redundancy(); }));
  schedule_fault();
}

void FaultInjector::schedule_fault() {
  world_.schedule(random_.draw_duration(0ns, 2 * options_.interval), lifetime_.bind([this] {
    inject_fault();
    schedule_fault();
  }));
}

void FaultInjector::inject_fault() {
  if (!is_suspended_) (this->*random_.choose(injections_))();
}

void FaultInjector::schedule_undo(Task undo) {
  const Duration duration = random_.draw_chance(0.4)
                                ? random_.draw_logarithmic_duration(5ms, options_.max_duration)
                                : random_.draw_duration(0ns, options_.max_duration);
  world_.schedule(duration, lifetime_.bind(std::move(undo)));
}

void FaultInjector::observe_redundancy() {
  const bool has_faulty_disk = std::ranges::any_of(cluster_.get_disks(), [&](const Disk& disk) {
    return !disk.is_open() || disk.is_full() ||
           !cluster_.get_checker().is_current(disk.get_id(),
                                              cluster_.get_map().get_disk(disk.get_id()).incarnation());
  });
  if (!has_faulty_disk && cluster_.is_fully_redundant()) {
    destroyed_groups_.clear();
    may_have_lost_data_ = false;
  }
  if (std::ranges::count(injections_, &FaultInjector::roll_back_disks) == 0) return;
  for (const Disk& disk : cluster_.get_disks()) {
    std::vector<DiskImage>& images = images_[disk.get_id()];
    if (images.size() == kMaxImageCount)
      images.erase(images.begin() + random_.draw_integer(0, kMaxImageCount - 1));
    images.push_back(disk.get_image());
  }
}

std::vector<PeerId> FaultInjector::draw_peers() {
  const std::vector<PeerId> peers = cluster_.list_peers();
  switch (random_.draw_integer(0, 9)) {
    case 0:
      return cluster_.list_peers(random_.draw_index(2));
    case 1:
      return cluster_.list_nodes(random_.draw_index(2));
    case 2:
      return {random_.choose(peers), random_.choose(peers), random_.choose(peers)};
    case 3:
      return {random_.choose(peers)};
    case 4:
      if (const PeerId leader = cluster_.get_metadata().get_leader(); leader != 0) return {leader};
      [[fallthrough]];
    default:
      const NodeId node = cluster_.get_disk(draw_disks().front()).get_machine().get_id();
      const std::vector<PeerId> machine_nodes = cluster_.list_machine_nodes(node);
      return machine_nodes.size() > 1 && random_.draw_chance(0.7) ? machine_nodes : std::vector{node};
  }
}

std::vector<PeerId> FaultInjector::draw_witnesses() {
  std::vector<PeerId> witnesses = cluster_.list_witnesses();
  // A draw would change what the seeds with one witness do.
  if (witnesses.size() == 1) return witnesses;
  std::set<PeerId> drawn;
  for (int64_t count = random_.draw_integer(1, 3); count > 0; --count)
    drawn.insert(random_.choose(witnesses));
  return {drawn.begin(), drawn.end()};
}

std::vector<DiskId> FaultInjector::draw_disks() {
  const ClusterMap& map = cluster_.get_map();
  const wire::VolumeConfig& config =
      random_.choose(random_.draw_chance(0.3) ? map.get_commit_logs() : map.get_volumes()).second.config();
  const DiskId first = random_.choose<DiskId>(
      {config.owner(), random_.choose(config.members()).disk(), random_.choose(map.get_disks()).first});
  const int64_t scope = random_.draw_integer(0, 9);
  std::vector<DiskId> disks = {first};
  for (const auto& [id, disk] : map.get_disks()) {
    const bool is_in_scope = scope == 0 ? map.get_disk_site(id) == map.get_disk_site(first)
                                        : scope <= 3 && disk.group() == map.get_disk(first).group();
    if (id != first && is_in_scope) disks.push_back(id);
  }
  return disks;
}

void FaultInjector::stop_peers(const std::vector<PeerId>& peers, bool is_power_loss) {
  world_.trace("FAULT {} of {}", is_power_loss ? "power loss" : "crash", peers);
  const bool is_restarted_together = random_.draw_chance(0.5);
  for (const PeerId peer : peers) {
    is_power_loss ? cluster_.cut_power(peer) : cluster_.crash(peer);
    if (!is_restarted_together) schedule_undo([this, peer] { cluster_.start(peer); });
  }
  if (!is_restarted_together) return;
  schedule_undo([this, peers] {
    for (const PeerId peer : peers) cluster_.start(peer);
  });
}

void FaultInjector::crash_processes() { stop_peers(draw_peers(), false); }

void FaultInjector::cut_power() { stop_peers(draw_peers(), true); }

void FaultInjector::black_out() {
  stop_peers(random_.draw_chance(0.5) ? cluster_.list_peers() : cluster_.list_nodes(), true);
}

void FaultInjector::lose_witness() { stop_peers(draw_witnesses(), true); }

void FaultInjector::pause_processes() {
  const std::vector<PeerId> peers = draw_peers();
  world_.trace("FAULT pause of {}", peers);
  for (const PeerId peer : peers) cluster_.get_machine(peer).pause();
  schedule_undo([this, peers] {
    world_.trace("resume {}", peers);
    for (const PeerId peer : peers) cluster_.get_machine(peer).resume();
  });
}

void FaultInjector::change_clock() {
  for (const PeerId peer : draw_peers()) {
    const Duration skew = random_.draw_logarithmic_duration(1ms, 1h) * random_.choose({-1, 1});
    const double drift = kMaxClockDrift * random_.choose({-1.0, -0.1, 0.0, 0.1, 1.0});
    world_.trace("FAULT clock of {}: skew {} ms, drift {}", peer, skew / 1ms, drift);
    cluster_.get_machine(peer).set_wall_clock_skew(skew);
    cluster_.get_machine(peer).set_clock_drift(drift);
  }
}

NetworkFault FaultInjector::draw_network_scope() {
  NetworkFault fault{.sources = draw_peers(), .is_symmetric = random_.draw_chance(0.6)};
  fault.targets = random_.draw_chance(0.6) ? cluster_.list_peers() : draw_peers();
  // A group that is cut off keeps its internal connections.
  std::erase_if(fault.targets, [&](PeerId peer) { return std::ranges::count(fault.sources, peer) != 0; });
  if (random_.draw_chance(0.5)) std::swap(fault.sources, fault.targets);
  return fault;
}

void FaultInjector::add_network_fault(std::string_view name, NetworkFault fault) {
  const std::string description =
      fmt::format("{}{} {} {} {}", fault.is_buffering ? "buffering " : "", name, fault.sources,
                  fault.is_symmetric ? "<->" : "->", fault.targets);
  world_.trace("FAULT {}", description);
  schedule_undo([this, description, id = cluster_.get_network().add_fault(std::move(fault))] {
    world_.trace("end {}", description);
    cluster_.get_network().remove_fault(id);
  });
}

void FaultInjector::cut_network() {
  NetworkFault fault = draw_network_scope();
  fault.is_buffering = random_.draw_chance(0.5);
  fault.loss_probability = fault.is_buffering ? 0 : 1;
  add_network_fault("cut", std::move(fault));
}

void FaultInjector::cut_link() {
  const SiteId site = random_.draw_index(2);
  NetworkFault fault{.sources = cluster_.list_peers(site),
                     .targets = cluster_.list_peers(1 - site),
                     .is_symmetric = random_.draw_chance(0.7),
                     .is_buffering = random_.draw_chance(0.5)};
  fault.loss_probability = fault.is_buffering ? 0 : 1;
  if (random_.draw_chance(0.3)) std::ranges::copy(draw_witnesses(), std::back_inserter(fault.targets));
  // Several witnesses may each be left with another site.
  if (cluster_.list_witnesses().size() > 1 && random_.draw_chance(0.5)) {
    add_network_fault("witness cut", {.sources = cluster_.list_peers(1 - site),
                                      .targets = draw_witnesses(),
                                      .is_symmetric = true,
                                      .loss_probability = 1});
  }
  add_network_fault("link cut", std::move(fault));
}

void FaultInjector::degrade_network() {
  NetworkFault fault = draw_network_scope();
  if (random_.draw_chance(0.3)) fault.sources = fault.targets = cluster_.list_peers();
  fault.loss_probability = random_.choose({0.0, 0.0, 0.02, 0.3});
  fault.duplicate_probability = random_.choose({0.0, 0.05, 0.3});
  fault.reorder_probability = random_.choose({0.0, 0.05, 0.5});
  fault.max_reorder_delay = random_.choose<Duration>({10ms, 500ms, 5s});
  fault.extra_latency = random_.choose<Duration>({0ms, 0ms, 20ms, 180ms});
  add_network_fault("loss, duplication, reordering or delay", std::move(fault));
}

void FaultInjector::delay_message_kind() {
  using Message = wire::PeerMessage;
  const Message::KindCase kind =
      random_.choose({Message::kAppend, Message::kAppendAck, Message::kHeartbeat, Message::kLock,
                      Message::kVote, Message::kDecision, Message::kMapUpdate, Message::kMapUpdate,
                      Message::kNodeReport, Message::kSealReply, Message::kFetchReply, Message::kApplied,
                      Message::kHolderNotice, Message::kBarrierRequest, Message::kBarrierReply,
                      Message::kForwardedCommit, Message::kCommitResult, Message::kPendingResult});
  NetworkFault fault = draw_network_scope();
  fault.selector = [kind](const Message& message) { return message.kind_case() == kind; };
  fault.is_buffering = random_.draw_chance(0.7);
  fault.loss_probability = fault.is_buffering ? 0 : 1;
  add_network_fault("cut of " + Message::descriptor()->FindFieldByNumber(kind)->name(), std::move(fault));
}

void FaultInjector::degrade_client_network() {
  world_.trace("FAULT client network");
  cluster_.get_http_network().set_faults(random_.choose({0.0, 0.1}), random_.choose({0.05, 0.3}));
  schedule_undo([this] { cluster_.get_http_network().set_faults(0, 0); });
}

void FaultInjector::disturb_metadata() {
  world_.trace("FAULT etcd election or timeouts");
  if (random_.draw_chance(0.3)) return cluster_.get_metadata().force_election();
  cluster_.get_metadata().set_timeout_probability(random_.choose({0.2, 0.6}));
  schedule_undo([this] { cluster_.get_metadata().set_timeout_probability(0); });
}

void FaultInjector::impair_disks(std::string_view name, const std::vector<DiskId>& disks,
                                 const std::function<void(Disk&)>& impair) {
  world_.trace("FAULT {} disks {}", name, disks);
  for (const DiskId disk : disks) impair(cluster_.get_disk(disk));
  schedule_undo([this, disks] {
    world_.trace("heal disks {}", disks);
    for (const DiskId disk : disks) cluster_.get_disk(disk).heal();
  });
}

void FaultInjector::fail_disks() { impair_disks("failed", draw_disks(), &Disk::fail); }

// The log stays dead for long enough to be excluded, and volumes lose their owners before and after that.
void FaultInjector::stop_commit_log() {
  const auto& [id, log] = random_.choose(cluster_.get_map().get_commit_logs());
  const VolumeId log_id = id;
  std::vector<DiskId> disks = {log.config().owner()};
  std::optional<FaultId> fault;
  // The members of one log are most of a small cluster, so it usually loses its messages instead.
  if (random_.draw_chance(0.7)) {
    const auto is_of_log = [log_id](const wire::PeerMessage& message) {
      return message.append_ack().volume() == log_id;
    };
    fault = cluster_.get_network().add_fault({.sources = cluster_.list_peers(),
                                              .targets = cluster_.list_peers(),
                                              .selector = is_of_log,
                                              .loss_probability = 1});
  } else {
    for (const wire::Member& member : log.config().members()) disks.push_back(member.disk());
  }
  world_.trace("FAULT commit log {} stops with disks {}", log_id, disks);
  // A node that keeps running still has the log in memory.
  const bool is_restarted = !fault && random_.draw_chance(0.5);
  // While only its acknowledgements are lost, the log collects records whose votes stay in doubt.
  world_.schedule(fault ? random_.draw_duration(0ns, kMinDeadLogDuration / 5) : 0ns,
                  lifetime_.bind([this, disks, is_restarted] {
                    if (is_suspended_) return;
                    for (const DiskId disk : disks) {
                      cluster_.get_disk(disk).fail();
                      if (!is_restarted) continue;
                      cluster_.crash(cluster_.get_disk(disk).get_machine().get_id());
                      cluster_.start(cluster_.get_disk(disk).get_machine().get_id());
                    }
                  }));
  const Duration duration =
      random_.draw_duration(kMinDeadLogDuration, kMinDeadLogDuration + options_.max_duration);
  world_.schedule(duration, lifetime_.bind([this, log_id, disks, fault] {
    world_.trace("commit log {} may return", log_id);
    if (fault) cluster_.get_network().remove_fault(*fault);
    for (const DiskId disk : disks) cluster_.get_disk(disk).heal();
  }));
  for (int64_t count = random_.draw_integer(1, 4); count > 0; --count) {
    world_.schedule(random_.draw_duration(kMinDeadLogDuration * 4 / 5, duration + kQuietPeriod),
                    lifetime_.bind([this] { depose_owner(); }));
  }
}

void FaultInjector::depose_owner() {
  if (is_suspended_) return;
  const DiskId owner = random_.choose(cluster_.get_map().get_volumes()).second.config().owner();
  if (random_.draw_chance(0.5)) return impair_disks("failed", {owner}, &Disk::fail);
  stop_peers({cluster_.get_disk(owner).get_machine().get_id()}, random_.draw_chance(0.5));
}

void FaultInjector::fill_disks() {
  const auto disks = draw_disks();
  if (random_.draw_chance(0.3)) {
    impair_disks("filling", disks, [](Disk& disk) { disk.set_used_percent(88); });
  } else {
    impair_disks("full", disks, &Disk::fill);
  }
}

void FaultInjector::hang_disks() { impair_disks("hung", draw_disks(), &Disk::hang); }

void FaultInjector::slow_down_disks() {
  const Duration latency = random_.draw_logarithmic_duration(5ms, 500ms);
  impair_disks("slow", draw_disks(), [&](Disk& disk) { disk.slow_down(latency); });
}

bool FaultInjector::reserve_destruction(const std::vector<DiskId>& disks) {
  std::set<std::string> groups = destroyed_groups_;
  for (const DiskId disk : disks) groups.insert(cluster_.get_map().get_disk(disk).group());
  if (groups.size() > 1) return false;
  destroyed_groups_ = std::move(groups);
  return true;
}

void FaultInjector::destroy_disks(std::string_view name, const std::function<void(Disk&)>& destroy) {
  const std::vector<DiskId> disks = draw_disks();
  if (!reserve_destruction(disks)) return;
  world_.trace("FAULT {} disks {}", name, disks);
  if (random_.draw_chance(0.5)) {
    Machine& machine = cluster_.get_disk(disks.front()).get_machine();
    stop_peers({machine.get_id()}, true);
    if (random_.draw_chance(0.5)) machine.erase_state_file();
  }
  for (const DiskId disk : disks) destroy(cluster_.get_disk(disk));
}

void FaultInjector::corrupt_disks() { destroy_disks("corrupt", &Disk::corrupt); }

void FaultInjector::wipe_disks() {
  const Duration delay = random_.choose<Duration>({0ms, 0ms, 100ms, 500ms});
  destroy_disks("emptied", [&](Disk& disk) {
    disk.wipe();
    if (delay > 0ns)
      impair_disks("slow-to-ingest", {disk.get_id()}, [&](Disk&) { disk.delay_ingestion(delay); });
  });
}

void FaultInjector::roll_back_disks() {
  if (images_.empty()) return;
  destroy_disks("rolled-back",
                [&](Disk& disk) { disk.restore_image(random_.choose(images_[disk.get_id()])); });
}

// Another fault before the failover could get the surviving site evicted first. Writes may then have
// been acknowledged in the destroyed site alone, and the volumes rightly wait for it.
void FaultInjector::destroy_site() {
  if (!destroyed_groups_.empty() || !cluster_.is_fully_redundant() || random_.draw_chance(0.5)) return;
  cluster_.heal();
  is_suspended_ = true;
  world_.schedule(kQuietPeriod, lifetime_.bind([this] {
    is_suspended_ = cluster_.is_fully_redundant();
    if (!is_suspended_) return;
    const SiteId site = random_.draw_index(2);
    wipe_site(site);
    // An eviction of the other site that was still in transit makes this the double fault of
    // docs/guarantees.md.
    cluster_.get_metadata().add_observer(
        lifetime_.bind([this, site, wipe_time = world_.now()](const wire::MapUpdate& update) {
          may_have_lost_data_ |=
              cluster_.get_metadata().get_late_submit_time().value_or(wipe_time) < wipe_time &&
              update.settings().has_winner_site() && update.settings().winner_site() == site;
        }));
    resume_after_failover(site);
  }));
}

void FaultInjector::destroy_site_amid_faults() {
  if (!destroyed_groups_.empty()) return;
  TWINSTORE_PROBE("sim.site_destroyed_amid_faults");
  may_have_lost_data_ = true;
  wipe_site(random_.draw_index(2));
}

void FaultInjector::wipe_site(SiteId site) {
  world_.trace("FAULT all disks of site {} emptied", site);
  stop_peers(cluster_.list_peers(site), true);
  for (Disk& disk : cluster_.get_disks()) {
    if (disk.get_machine().get_site() != site) continue;
    disk.wipe();
    disk.get_machine().erase_state_file();
    destroyed_groups_.insert(cluster_.get_map().get_disk(disk.get_id()).group());
  }
}

void FaultInjector::resume_after_failover(SiteId lost_site) {
  const ClusterMap& map = cluster_.get_map();
  is_suspended_ = std::ranges::any_of(map.get_disks(), [&](const auto& entry) {
    const auto& [id, disk] = entry;
    return map.get_disk_site(id) == lost_site && disk.state() == wire::DISK_STATE_UP &&
           !cluster_.get_checker().is_current(id, disk.incarnation());
  });
  if (is_suspended_)
    world_.schedule(50ms, lifetime_.bind([this, lost_site] { resume_after_failover(lost_site); }));
}

}  // namespace twinstore::sim
