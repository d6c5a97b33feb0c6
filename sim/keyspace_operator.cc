#include "sim/keyspace_operator.h"

#include <algorithm>

#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr Duration kMaxThinkTime = 300ms;
constexpr size_t kMaxAdditionCount = 2;

}  // namespace

KeyspaceOperator::KeyspaceOperator(Scenario& scenario, bool writes_accounts)
    : scenario_(scenario),
      random_(scenario.get_world().get_random()),
      client_(scenario.add_client()),
      writes_accounts_(writes_accounts) {
  schedule_step();
}

void KeyspaceOperator::schedule_step() {
  scenario_.get_world().schedule(random_.draw_duration(0ns, kMaxThinkTime), [this] {
    if (is_stopped_) return;
    if (requests_.size() < kMaxAdditionCount && random_.draw_chance(0.06)) {
      v1::AddKeyspaceRequest& request = requests_.emplace_back();
      // The names sort before and after those of the initial keyspaces.
      request.set_name(fmt::format("{}{}", random_.choose({"added", "zone"}), requests_.size()));
      request.set_home_site(random_.choose({"", "north", "south"}));
      request.set_volume_count(random_.choose({1, 2}));
      send_addition(request);
    } else if (!requests_.empty() && !has_keyspace(requests_.back()) && random_.draw_chance(0.2)) {
      send_addition(requests_.back());
    }
    if (writes_accounts_ && !requests_.empty()) transfer_amount();
    schedule_step();
  });
}

void KeyspaceOperator::send_addition(const v1::AddKeyspaceRequest& request) {
  client_.get_client().call_admin<v1::ChangeResponse>(
      "AddKeyspace", request, {},
      [&world = scenario_.get_world()](const Result<v1::ChangeResponse>& response) {
        world.trace("AddKeyspace: {}", response ? response->description() : response.error().message);
      });
}

void KeyspaceOperator::transfer_amount() {
  const std::string key = fmt::format("{}/a{}", random_.choose(requests_).name(), random_.draw_index(2));
  if (random_.draw_chance(0.3)) return client_.get({key}, {.timeout = 1s}, [](const auto&) {});
  v1::CommitRequest request;
  request.set_transaction_id(fmt::format("added{}", ++transfer_count_));
  const int64_t amount = random_.draw_integer(1, 1'000'000);
  add_increment(request, key, amount);
  add_increment(request, random_.choose(scenario_.get_cluster().get_options().keyspaces).name + "/a0",
                -amount);
  client_.commit(request, {.timeout = 1s}, [](const auto&) {});
}

bool KeyspaceOperator::has_keyspace(const v1::AddKeyspaceRequest& request) const {
  const wire::ClusterSettings& settings = scenario_.get_cluster().get_map().get_settings();
  return std::ranges::count(settings.keyspaces(), request.name(), &wire::KeyspaceInfo::name) > 0;
}

void KeyspaceOperator::finish_changes() {
  for (const v1::AddKeyspaceRequest& request : requests_) {
    const auto try_to_add = [&] {
      if (!has_keyspace(request)) send_addition(request);
      return has_keyspace(request);
    };
    scenario_.require_by_polling("a keyspace was not added", try_to_add, kRecoveryTimeout);
  }
}

}  // namespace twinstore::sim
