#include "lab/drills/drills.h"
#include "lab/drills/site_steps.h"
#include "net/cluster_directory.h"

namespace twinstore {
namespace {

using Status = v1::GetStatusResponse;

// Longer than a counter's timeout, so that the history has the whole gap of a fault.
constexpr Duration kFaultDuration = 5s;

std::string find_active_controller(const Status& status) {
  const auto active = std::ranges::find(status.controllers(), true, &v1::ControllerStatus::is_active);
  return active == status.controllers().end() ? "" : active->name();
}

bool is_voting(const Status& status, const std::string& name) {
  const auto row = std::ranges::find(status.controllers(), name, &v1::ControllerStatus::name);
  return !status.is_map_unconfirmed() && row != status.controllers().end() &&
         row->state() == v1::COMPONENT_STATE_UP;
}

bool has_finding(const Status& status, std::string_view code) {
  return std::ranges::count(status.findings(), code, &v1::HealthFinding::code) > 0;
}

// The loss of this one needs an election as well.
std::string wait_for_active_witness(Drill& drill) {
  std::string name;
  drill.wait_for_status("a witness to be active", [&](const Status& status) {
    return (name = find_active_controller(status)).starts_with(kWitnessSiteName);
  });
  return "controller:" + name;
}

void wait_for_votes(Drill& drill, int voter_count) {
  const Duration duration =
      drill.wait_for_status(fmt::format("{} voters", voter_count), [&](const Status& status) {
        return !status.is_map_unconfirmed() && !has_finding(status, "CONTROLLERS_CHANGING") &&
               std::ranges::count_if(status.controllers(), &v1::ControllerStatus::is_voter) == voter_count;
      });
  drill.report_figure(fmt::format("wait_for_{}_voters_s", voter_count), convert_to_seconds(duration));
}

// While North is down, the failure of a disk group is survivable only after this.
void wait_for_two_copies(Drill& drill) {
  drill.wait_for_status("two copies of every volume", [](const Status& status) {
    const auto has_two_copies = [](const v1::VolumeStatus& volume) { return volume.domain_count() >= 2; };
    return !status.volumes().empty() && std::ranges::all_of(status.volumes(), has_two_copies) &&
           std::ranges::all_of(status.commit_logs(), has_two_copies);
  });
}

// Only a controller quorum gets the volumes of `target` served again.
void fail_south_storage(Drill& drill, std::string_view action, std::string_view target,
                        std::string_view undo_action) {
  drill.begin_phase(fmt::format("{}-{}", action, target));
  drill.inject(action, target);
  drill.run_for(kFaultDuration);
  drill.inject(undo_action, target);
}

void end_outage(Drill& drill) {
  drill.inject("start", "site:witness");
  rebuild_north(drill, "start");
  drill.wait_for_status("every controller to vote",
                        [](const Status& status) { return !has_finding(status, "CONTROLLERS_DOWN"); });
  run_restored(drill);
}

void run_witness_then_site(Drill& drill) {
  drill.begin_phase("witness-lost");
  drill.inject("kill", wait_for_active_witness(drill));
  drill.run_for(kFaultDuration);
  fail_north(drill, "power-loss");
  wait_for_two_copies(drill);
  fail_south_storage(drill, "fail", "group:south-g1", "heal");
  end_outage(drill);
}

void run_site_then_witness(Drill& drill) {
  const std::string witness = wait_for_active_witness(drill);
  fail_north(drill, "power-loss");
  wait_for_two_copies(drill);
  drill.inject("kill", witness);
  fail_south_storage(drill, "kill", "node:south-01", "start");
  end_outage(drill);
}

Drill::Scenario make_simultaneous_scenario(std::string_view action) {
  return [action](Drill& drill) {
    drill.inject("kill", wait_for_active_witness(drill));
    fail_north(drill, action);
    run_outage(drill);
    drill.inject("heal", "link");
    end_outage(drill);
  };
}

// Each controller that is left fails in turn, and a disk or a node fails before it is back or right after.
void run_controller_restarts(Drill& drill) {
  fail_north(drill, "power-loss");
  int round = 0;
  for (const ControllerSpec& controller : drill.get_cluster().get_topology().controllers) {
    if (controller.site == 0) continue;
    const std::string target = "controller:" + controller.name;
    wait_for_two_copies(drill);
    drill.inject("kill", target);
    if (round % 3 == 2) drill.inject("wipe", target);
    if (round % 2 == 0) {
      drill.inject("start", target);
      fail_south_storage(drill, "fail", fmt::format("disk:south-0{}-d01", round / 2 + 1), "heal");
    } else {
      fail_south_storage(drill, "kill", fmt::format("node:south-0{}", round / 2 + 1), "start");
      drill.inject("start", target);
    }
    drill.wait_for_status(controller.name + " to vote",
                          [&](const Status& status) { return is_voting(status, controller.name); });
    ++round;
  }
  end_outage(drill);
}

void set_quorum_pinned(Drill& drill, bool is_pinned) {
  v1::SetQuorumPinnedRequest request;
  request.set_site("south");
  request.set_is_pinned(is_pinned);
  get_value_or_throw(
      drill.get_cluster().get_client().call_admin<v1::ChangeResponse>("SetQuorumPinned", request));
  wait_for_votes(drill, is_pinned ? 3 : 5);
}

// Afterwards the site that was pinned is destroyed, which shows that the votes have returned.
void run_pinned_quorum(Drill& drill) {
  drill.begin_phase("pin");
  set_quorum_pinned(drill, true);
  drill.inject("kill", "site:witness");
  fail_north(drill, "cut");
  wait_for_two_copies(drill);
  fail_south_storage(drill, "fail", "disk:south-01-d01", "heal");
  rebuild_north(drill, "heal");
  drill.inject("start", "site:witness");
  drill.begin_phase("unpin");
  set_quorum_pinned(drill, false);
  destroy_south(drill);
}

// As `twinstore controller add` and `move`.
void add_witness(Drill& drill, const std::string& name, const std::string& predecessor = "") {
  LabCluster& cluster = drill.get_cluster();
  const uint16_t port = get_value_or_throw(cluster.get_layout().reserve_further_ports(3));
  const auto format_address = [&](int offset) { return fmt::format("127.0.0.1:{}", port + offset); };
  get_value_or_throw(add_controller_directory(
      cluster.get_layout().directory,
      {.name = name,
       .site = std::string(kWitnessSiteName),
       .peer_address = format_address(0),
       .etcd_peer_address = format_address(1),
       .etcd_client_address = format_address(2),
       .predecessor = predecessor},
      /*is_dry_run=*/false, [&](const v1::AddControllerRequest& request) {
        return cluster.get_client().call_admin<v1::ChangeResponse>("AddController", request);
      }));
  get_value_or_throw(cluster.load_added_controllers());
  drill.inject("start", "controller:" + name);
}

// The quorum that survives has none of the first witness's votes.
void run_growth(Drill& drill) {
  drill.begin_phase("growth");
  const Status before = get_value_or_throw(drill.get_cluster().get_status());
  add_witness(drill, "witness-2", "witness");
  wait_for_votes(drill, 5);
  add_witness(drill, "witness-3");
  add_witness(drill, "witness-4");
  wait_for_votes(drill, 7);
  drill.report_unchanged_epochs("changes of the controllers move no volume", before);
  drill.inject("kill", "controller:witness");
  make_simultaneous_scenario("power-loss")(drill);
}

DrillDefinition::NamedScenario make_one_witness_scenario(std::string name, Drill::Scenario scenario) {
  return {.name = std::move(name), .prepare = [scenario = std::move(scenario)](DrillOptions& options) {
            options.lab.witness_count = 1;
            return scenario;
          }};
}

}  // namespace

DrillDefinition define_controller_loss_drill() {
  DrillOptions defaults{.max_service_gap = 5s};
  defaults.lab.witness_count = 3;
  return {.name = "controller-loss",
          .description = "Lose a site and a controller under load, and change the controllers",
          .scenarios = {{"witness-then-site", run_witness_then_site},
                        {"site-then-witness", run_site_then_witness},
                        {"together", make_simultaneous_scenario("power-loss")},
                        {"witness-and-link", make_simultaneous_scenario("cut")},
                        {"restarts", run_controller_restarts},
                        make_one_witness_scenario("pinned-quorum", run_pinned_quorum),
                        make_one_witness_scenario("growth", run_growth)},
          .defaults = defaults};
}

}  // namespace twinstore
