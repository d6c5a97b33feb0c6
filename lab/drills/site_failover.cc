#include <future>

#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"

namespace twinstore {
namespace {

constexpr size_t kProbeKeyCount = 32;

void verify_north_alone(Drill& drill) {
  run_restored(drill);
  destroy_south(drill);
}

// North is lost through `action`, and returns with its old disks through `undo_action`.
Drill::Scenario make_outage_scenario(std::string_view action, std::string_view undo_action) {
  return [action, undo_action](Drill& drill) {
    fail_north(drill, action);
    run_outage(drill);
    rebuild_north(drill, undo_action);
    verify_north_alone(drill);
  };
}

void run_empty_disks_scenario(Drill& drill) {
  destroy_north(drill);
  run_outage(drill);
  rebuild_north(drill, "start");
  run_restored(drill);
  drill.begin_phase("failback");
  const Duration failback_time =
      drill.wait_for_status("every owner to return home", [](const v1::GetStatusResponse& status) {
        return std::ranges::all_of(status.volumes(), &v1::VolumeStatus::is_owner_home);
      });
  drill.report_figure("failback_wait_s", convert_to_seconds(failback_time));
  destroy_south(drill);
}

// The writes of the outage exist only in South, and one of the two disk groups that held them is destroyed.
void run_group_loss_scenario(Drill& drill) {
  fail_north(drill, "power-loss");
  run_outage(drill);
  // With one copy per site, a volume whose only full copy is destroyed must wait for North's stale one.
  if (drill.get_options().lab.copies_per_site == 1) drill.end_availability_promise();
  drill.begin_phase("group-loss");
  drill.inject("fail", "group:south-g1");
  drill.inject("wipe", "group:south-g1");
  drill.run_for(drill.get_options().phase_duration);
  rebuild_north(drill, "start");
  run_restored(drill);
}

// One record of North's keyspace, outside the workload, with which the paused-owner scenario probes.
class ProbeRecord {
 public:
  explicit ProbeRecord(size_t index) : key_(fmt::format("north/drill-probe/{}", index)) {}

  Result<v1::CommitResponse> put(BlockingClient& client, const std::string& text, uint64_t expected_version,
                                 Duration timeout) const {
    v1::CommitRequest request;
    request.set_transaction_id(key_ + "/" + text);
    v1::Condition* condition = request.add_conditions();
    condition->set_key(key_);
    condition->set_version(expected_version);
    v1::Mutation* mutation = request.add_mutations();
    mutation->set_key(key_);
    mutation->mutable_put()->set_text(text);
    return client.commit(request, {.timeout = timeout});
  }

  Result<std::string> get(BlockingClient& client, Duration timeout) const {
    v1::GetRequest request;
    request.add_keys(key_);
    return client.get(request, {.timeout = timeout}).map([](const v1::GetResponse& response) {
      return response.records_size() == 1 ? response.records(0).value().text() : "";
    });
  }

 private:
  std::string key_;
};

// North is paused and South takes over. North then wakes with the link cut and the witness paused, so that
// nothing can tell it that it was replaced, and finds reads and writes waiting in its sockets.
void run_paused_owner_scenario(Drill& drill) {
  constexpr Duration kCallTimeout = 30s;
  constexpr Duration kProbeTimeout = 2s;
  BlockingClient& client = drill.get_cluster().get_client();
  ClientConfig north_config =
      get_value_or_throw(read_client_config(drill.get_cluster().get_layout().get_client_config_path()));
  north_config.sites.erase("south");
  const auto north_client = get_value_or_throw(BlockingClient::create(north_config));

  std::vector<uint64_t> old_versions(kProbeKeyCount);
  for (size_t index = 0; index < kProbeKeyCount; ++index) {
    old_versions[index] =
        get_value_or_throw(ProbeRecord(index).put(*north_client, "old", 0, kCallTimeout)).version();
  }
  fail_north(drill, "pause");
  for (size_t index = 0; index < kProbeKeyCount; ++index) {
    const auto reply =
        get_value_or_throw(ProbeRecord(index).put(client, "new", old_versions[index], kCallTimeout));
    if (reply.outcome() != v1::OUTCOME_COMMITTED)
      throw DrillError(fmt::format("South lacks the old version of probe {}", index));
  }
  run_outage(drill);

  drill.begin_phase("wake-up");
  drill.inject("cut", "link");
  drill.inject("pause", "controller:witness");
  std::vector<std::future<bool>> stale_reads;
  std::vector<std::future<bool>> fenced_writes;
  for (size_t index = 0; index < kProbeKeyCount; ++index) {
    stale_reads.push_back(std::async(std::launch::async, [&, index] {
      return ProbeRecord(index).get(*north_client, kProbeTimeout).value_or("new") != "new";
    }));
    fenced_writes.push_back(std::async(std::launch::async, [&, index] {
      const auto reply = ProbeRecord(index).put(*north_client, "fenced", old_versions[index], kProbeTimeout);
      return reply && reply->outcome() == v1::OUTCOME_COMMITTED;
    }));
  }
  drill.run_for(100ms);
  drill.inject("resume", "site:north");
  const auto stale_count = std::ranges::count_if(stale_reads, &std::future<bool>::get);
  const auto accepted_count = std::ranges::count_if(fenced_writes, &std::future<bool>::get);
  drill.inject("resume", "controller:witness");
  rebuild_north(drill, "heal");
  verify_north_alone(drill);

  size_t overwritten_count = 0;
  for (size_t index = 0; index < kProbeKeyCount; ++index) {
    if (get_value_or_throw(ProbeRecord(index).get(*north_client, kCallTimeout)) != "new") ++overwritten_count;
  }
  drill.report_promise("a paused former owner serves no stale read", stale_count == 0,
                       fmt::format("{} of {} reads sent to it were stale", stale_count, kProbeKeyCount));
  drill.report_promise("a paused former owner's writes are rejected",
                       accepted_count == 0 && overwritten_count == 0,
                       fmt::format("of {} writes sent to it, {} were acknowledged and {} took effect",
                                   kProbeKeyCount, accepted_count, overwritten_count));
}

}  // namespace

DrillDefinition define_site_failover_drill() {
  return {.name = "site-failover",
          .description = "Lose North in several ways under load, rebuild it, then destroy South",
          .scenarios = {{"kill", make_outage_scenario("kill", "start")},
                        {"power-loss", make_outage_scenario("power-loss", "start")},
                        {"disk-failure", make_outage_scenario("fail", "heal")},
                        {"link-cut", make_outage_scenario("cut", "heal")},
                        {"group-loss", run_group_loss_scenario},
                        {"paused-owner", run_paused_owner_scenario},
                        {"empty-disks", run_empty_disks_scenario}}};
}

}  // namespace twinstore
