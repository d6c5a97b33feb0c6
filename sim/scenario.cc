#include "sim/scenario.h"

#include "lab/check/checker.h"
#include "sim/requests.h"
#include "sim/simulated_store.h"

namespace twinstore::sim {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kReadTimeout = 2s;
constexpr size_t kReadKeyCount = 400;
constexpr Duration kStartTimeout = 20s;
constexpr Duration kSettleTimeout = 20s;

std::string find_volume_key(const ClusterMap& map, VolumeId volume) {
  for (int index = 0;; ++index) {
    std::string key = fmt::format("{}/progress{}", map.find_volume_keyspace(volume)->name(), index);
    if (map.find_key_volume(key) == volume) return key;
  }
}

}  // namespace

Scenario::Scenario(ClusterOptions options) : cluster_(std::move(options)) {
  add_client();
  require_by_polling(
      "the cluster did not start", [&] { return cluster_.is_fully_redundant(); }, kStartTimeout);
}

RecordingClient& Scenario::add_client(const std::vector<NodeId>& nodes, SiteId site) {
  return clients_.emplace_back(cluster_, history_, cluster_.add_client(site, nodes));
}

Result<v1::CommitResponse> Scenario::commit(v1::CommitRequest request, Duration timeout,
                                            RecordingClient* client) {
  if (request.transaction_id().empty()) request.set_transaction_id(fmt::format("s{}", ++transaction_count_));
  return wait_for_call<v1::CommitResponse>(
      [&](auto done) { (client ? *client : clients_.front()).commit(request, {.timeout = timeout}, done); });
}

Result<v1::CommitResponse> Scenario::put(const std::string& key, const std::string& text, Duration timeout,
                                         RecordingClient* client) {
  v1::CommitRequest request;
  add_put(request, key, text);
  return commit(std::move(request), timeout, client);
}

Result<v1::Record> Scenario::get(const std::string& key, Duration timeout, RecordingClient* client) {
  return wait_for_call<v1::GetResponse>(
             [&](auto done) { (client ? *client : clients_.front()).get({key}, {.timeout = timeout}, done); })
      .map([](const v1::GetResponse& response) { return response.records(0); });
}

Result<v1::GetStatusResponse> Scenario::get_status() {
  return wait_for_call<v1::GetStatusResponse>([&](auto done) { clients_.front().get_status({}, done); });
}

bool Scenario::require(std::string_view failure, const std::function<bool()>& condition, Duration timeout) {
  if (get_world().run_until(condition, timeout)) return true;
  std::string volumes;
  for (const auto& [id, volume] : cluster_.get_map().get_all_volumes())
    volumes += "\n  " + cluster_.describe_volume(id);
  get_world().report_violation("liveness: {}{}", failure, volumes);
  return false;
}

bool Scenario::require_by_polling(std::string_view failure, const std::function<bool()>& condition,
                                  Duration timeout) {
  World& world = get_world();
  for (const Time deadline = world.now() + timeout; world.now() <= deadline && !world.get_violation();) {
    if (condition()) return true;
    world.run_for(kPollInterval);
  }
  return require(failure, [] { return false; }, 0s);
}

void Scenario::require_progress(Duration timeout, v1::Durability durability) {
  require_by_polling(
      fmt::format("no commit with {} within {} s", v1::Durability_Name(durability), timeout / 1s),
      [&] {
        v1::CommitRequest request;
        for (const auto& [id, volume] : cluster_.get_map().get_volumes()) {
          add_put(request, find_volume_key(cluster_.get_map(), id), fmt::format("p{}", transaction_count_));
        }
        const Result<v1::CommitResponse> response = commit(std::move(request));
        return response && response->durability() >= durability;
      },
      timeout);
}

void Scenario::advance_epochs(Epoch epoch_count) {
  const ClusterMap& map = cluster_.get_map();
  Client& administrator = cluster_.add_client(kSouth);
  const auto set_draining = [&](SiteId site, bool is_draining) {
    v1::SetDrainingRequest request;
    request.set_site(map.get_settings().site_names(site));
    request.set_is_draining(is_draining);
    const auto start_call = [&](auto done) {
      administrator.call_admin<v1::ChangeResponse>("SetDraining", request, {}, done);
    };
    require_by_polling(
        "SetDraining did not succeed",
        [&] { return wait_for_call<v1::ChangeResponse>(start_call).has_value(); }, kFailoverTimeout);
  };
  for (Epoch count = 0; count < epoch_count && !get_world().get_violation(); ++count) {
    const SiteId site = count % 2;
    const auto is_drained = [&] {
      for (const auto& [id, volume] : map.get_all_volumes()) {
        const wire::VolumeConfig& config = volume.config();
        if (volume.activated_epoch() != config.epoch() || map.get_disk_site(config.owner()) == site)
          return false;
      }
      return true;
    };
    set_draining(site, true);
    require("a drained site kept a volume", is_drained, kRecoveryTimeout);
    set_draining(site, false);
  }
}

void Scenario::heal_cluster() {
  cluster_.heal();
  // Only here, so that the end of another fault leaves a disk's reads serial.
  for (Disk& disk : cluster_.get_disks()) SimulatedStore::end_serial_reads(disk);
  if (!operator_) operator_.emplace(cluster_);
}

void Scenario::require_redundancy() {
  require_by_polling(
      "redundancy was not restored", [&] { return cluster_.is_fully_redundant(); }, kRecoveryTimeout);
}

void Scenario::require_recovery() {
  heal_cluster();
  require_progress(kRecoveryTimeout);
  require_redundancy();
  require_progress(kFailoverTimeout, v1::DURABILITY_TWO_SITES);
  require_by_polling(
      "status is not HEALTH_OK",
      [&] {
        const Result<v1::GetStatusResponse> status = get_status();
        if (status && get_world().is_tracing()) {
          for (const v1::HealthFinding& finding : status->findings())
            get_world().trace("finding {}", finding.ShortDebugString());
        }
        return status && status->health() == v1::HEALTH_OK;
      },
      kRecoveryTimeout);

  World& world = get_world();
  const Time deadline = world.now() + kSettleTimeout;
  while (const std::optional<std::string> difference = cluster_.find_unsettled_replica()) {
    if (world.now() > deadline) world.report_violation("convergence: {}", *difference);
    if (world.get_violation()) return;
    world.run_for(kPollInterval);
  }
}

void Scenario::require_valid_history(const std::vector<std::string>& keys) {
  if (keys.empty()) return;
  for (size_t first = 0; first < keys.size(); first += kReadKeyCount) {
    const std::span part = std::span(keys).subspan(first, std::min(kReadKeyCount, keys.size() - first));
    const auto read_part = [&](auto done) { clients_.front().get({part.begin(), part.end()}, {}, done); };
    require_by_polling(
        "the written keys cannot be read",
        [&] { return wait_for_call<v1::GetResponse>(read_part).has_value(); }, kFailoverTimeout);
  }
  run_history_checker();
}

void Scenario::require_valid_answers() {
  // One call per key, so that a waiting volume does not hide the answers of the others.
  for (const std::string& key : history_.get_written_keys())
    clients_.front().get({key}, {.timeout = kReadTimeout}, [](const auto&) {});
  clients_.front().get_status({}, [](const auto&) {});
  get_world().run_for(2 * kReadTimeout);
  run_history_checker();
}

void Scenario::run_history_checker() {
  const CheckReport report = check_history(history_);
  if (report.is_valid()) return;
  get_world().report_violation("history: {}: {}", get_anomaly_name(report.anomalies.front().kind),
                               report.anomalies.front().description);
}

}  // namespace twinstore::sim
