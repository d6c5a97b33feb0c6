#include "sim/exactly_once_workload.h"

#include "client/transaction.h"
#include "common/check.h"
#include "common/job_scope.h"
#include "common/keys.h"
#include "common/token.h"
#include "sim/requests.h"
#include "sim/seed.h"

namespace twinstore::sim {
namespace {

using Call = ExactlyOnceModel::Call;

constexpr int kRegionCount = 4;
constexpr uint32_t kAllRegions = (1 << kRegionCount) - 1;
constexpr int kVariantCount = 3;
constexpr int kPrefixTokenCount = 5;
constexpr int kRetentionHours = 24;
constexpr size_t kRecentTransactionCount = 4;
constexpr size_t kMaxFinalTransactionCount = 24;
// Keys of this size, kLongKeyCount times, exceed what an outcome lists.
constexpr size_t kLongKeyBytes = 900;
constexpr int kLongKeyCount = 5;
// This long after the faults, no request that they delayed is in transit or in progress.
constexpr Duration kMaxRequestLifetime = 7s;
constexpr std::string_view kFunctionError = "the function refuses";

bool is_subset(uint32_t mask, uint32_t other_mask) { return (mask & ~other_mask) == 0; }

std::string get_keyspace_prefix(const std::string& key) { return std::string(get_keyspace_name(key)) + '/'; }

// Every request of the workload is valid for its token.
void check_validity(World& world, const Result<v1::CommitResponse>& result) {
  if (result) return;
  if (result.error().code == ErrorCode::kInvalidArgument ||
      result.error().code == ErrorCode::kPermissionDenied)
    world.report_violation("api: a valid request was refused: {}", result.error().message);
}

}  // namespace

ExactlyOnceWorkload::ExactlyOnceWorkload(Scenario& scenario, ExactlyOnceOptions options)
    : scenario_(scenario),
      world_(scenario.get_world()),
      random_(world_.get_random()),
      options_(options),
      model_(kRetentionHours * scenario.get_cluster().get_options().timestamp_sample_interval) {
  const std::vector<KeyspaceSpec>& keyspaces = scenario.get_cluster().get_options().keyspaces;
  for (int region = 0; region < kRegionCount; ++region)
    regions_.push_back(
        fmt::format("{}{}/{}/", keyspaces[region % keyspaces.size()].name, kExactlyOnceKeyMarker, region));
  guard_key_ = fmt::format("{}{}-guard", random_.choose(keyspaces).name, kExactlyOnceKeyMarker);
  create_tokens();
  add_transaction();
  for (int index = 0; index < options.caller_count; ++index) schedule_call();
  schedule_guard_write();

  if (!options.restore_interval) return;
  std::vector<std::string> prefixes = regions_;
  for (const KeyspaceSpec& keyspace : keyspaces)
    prefixes.push_back(
        fmt::format("{}{}/", keyspace.name, options.restores_all_keys ? "" : kExactlyOnceKeyMarker));
  if (options.restores_all_keys) prefixes.emplace_back();
  operator_.emplace(scenario.get_cluster(), model_, std::move(prefixes), *options.restore_interval);
}

void ExactlyOnceWorkload::create_tokens() {
  add_caller(std::string(kAdminToken), kAllRegions, kAllRegions);
  for (int index = 0; index < kPrefixTokenCount; ++index) {
    v1::CreateTokenRequest request;
    v1::Token& token = *request.mutable_token();
    token.set_name(fmt::format("token{}", index));
    token.set_role("writer");
    token.set_highest_priority("counter");
    token.add_read_prefixes(guard_key_);
    request.set_hash(hash_token(token.name()));
    const std::string whole_keyspace = index == 0 ? get_keyspace_prefix(random_.choose(regions_)) : "none/";
    if (index == 0) token.add_prefixes(whole_keyspace);
    uint32_t region_mask = random_.draw_integer(1, kAllRegions - 1);
    uint32_t keyspace_region_mask = 0;
    for (int region = 0; region < kRegionCount; ++region) {
      if (regions_[region].starts_with(whole_keyspace)) {
        keyspace_region_mask |= 1 << region;
      } else if ((region_mask >> region & 1) != 0) {
        token.add_prefixes(regions_[region]);
      }
    }
    world_.trace("create token {}", token.ShortDebugString());
    Client& administrator = callers_.front().client->get_client();
    const auto created = scenario_.wait_for_call<v1::ChangeResponse>(
        [&](auto done) { administrator.call_admin<v1::ChangeResponse>("CreateToken", request, {}, done); });
    if (!created) world_.report_violation("liveness: CreateToken failed: {}", created.error().message);
    add_caller(token.name(), region_mask | keyspace_region_mask, keyspace_region_mask);
  }
}

void ExactlyOnceWorkload::add_caller(const std::string& token, uint32_t region_mask,
                                     uint32_t keyspace_region_mask) {
  Cluster& cluster = scenario_.get_cluster();
  const SiteId site = callers_.size() % 2;
  ClientConfig config = cluster.make_client_config(site);
  config.token = token;
  config.office = callers_.empty() ? "admin" : token;
  callers_.push_back(
      {region_mask, keyspace_region_mask,
       std::make_unique<ObservedClient>(cluster, model_, config, site, options_.duplicate_probability)});
}

void ExactlyOnceWorkload::add_transaction() {
  const size_t index = plans_.size();
  const auto make_key = [&](int region) { return fmt::format("{}{:03}", regions_[region], index); };
  const int home_region = static_cast<int>(random_.draw_index(kRegionCount));
  Plan plan{.naming = random_.choose(
                {Naming::kOutcomeKey, Naming::kOutcomeKey, Naming::kLibraryKey, Naming::kKeyspace}),
            .first_key = make_key(home_region),
            .home_mask = 1U << home_region};
  // The "-" keeps an id from being the prefix of another.
  ExactlyOnceModel::Transaction transaction{.id = fmt::format("once{}-", index),
                                            .outcome_key = plan.first_key,
                                            .has_other_names = plan.naming != Naming::kOutcomeKey};
  if (plan.naming == Naming::kKeyspace) {
    transaction.outcome_key = get_keyspace_prefix(plan.first_key);
  } else if (plan.naming == Naming::kOutcomeKey && random_.draw_chance(0.4)) {
    // Transactions that share only their outcome key, or only their id, are independent.
    transaction.outcome_key = regions_[home_region] + "office";
  } else if (plan.naming == Naming::kOutcomeKey && index > 0 && plans_.back().naming == Naming::kOutcomeKey) {
    transaction.id = model_.transactions.back().id;
  }

  for (int variant = 0; variant < kVariantCount; ++variant) {
    uint32_t mask = 1 << random_.draw_index(kRegionCount);
    if (random_.draw_chance(0.4)) mask |= 1 << random_.draw_index(kRegionCount);
    if (plan.naming == Naming::kKeyspace || random_.draw_chance(0.5)) mask |= 1 << home_region;
    std::vector<std::string>& keys = transaction.variants.emplace_back();
    for (int region = 0; region < kRegionCount; ++region) {
      if ((mask >> region & 1) != 0) keys.push_back(make_key(region));
    }
    if (random_.draw_chance(0.04)) {
      for (int count = 0; count < kLongKeyCount; ++count)
        keys.push_back(keys.front() + std::string(kLongKeyBytes + count, '+'));
    }
    v1::CommitRequest& request = plan.requests.emplace_back();
    for (const std::string& key : keys) {
      add_increment(request, key, variant + 1, random_.draw_chance(0.3));
      if (random_.draw_chance(0.3))
        request.mutable_mutations()->rbegin()->mutable_put()->set_integer(variant + 1);
    }
    plan.region_masks.push_back(mask);
  }
  if (world_.is_tracing()) {
    for (const v1::CommitRequest& request : plan.requests)
      world_.trace("{} has the variant {:.300}", transaction.get_name(), request.ShortDebugString());
  }
  plans_.push_back(std::move(plan));
  model_.transactions.push_back(std::move(transaction));
}

void ExactlyOnceWorkload::schedule_call() {
  world_.schedule(random_.draw_duration(0ns, options_.max_think_time), [this] {
    if (!is_stopped_) start_call([this] { schedule_call(); });
  });
}

void ExactlyOnceWorkload::start_call(Task done) {
  if (random_.draw_chance(0.12)) add_transaction();
  const size_t count =
      random_.draw_chance(0.5) ? plans_.size() : std::min(plans_.size(), kRecentTransactionCount);
  const size_t index = plans_.size() - 1 - random_.draw_index(count);
  const double choice = random_.draw_fraction();
  if (choice < 0.45) return send_commit(index, std::move(done));
  if (choice < 0.8) return run_helper(index, std::move(done));
  if (choice < 0.96) return send_lookup(index, choice >= 0.92, std::move(done));
  undo_write(index, std::move(done));
}

void ExactlyOnceWorkload::schedule_guard_write() {
  world_.schedule(random_.draw_duration(0ns, 2 * options_.max_think_time), [this] {
    if (is_stopped_) return;
    Client& client = callers_.front().client->get_client();
    v1::CommitRequest request;
    request.set_transaction_id(client.generate_transaction_id());
    const bool deletes = guard_version_ != 0;
    deletes ? add_delete(request, guard_key_) : add_put(request, guard_key_, "taken");
    client.commit(request, draw_call_options(), [this, deletes](const Result<v1::CommitResponse>& response) {
      if (response) guard_version_ = deletes ? 0 : response->version();
      schedule_guard_write();
    });
  });
}

int ExactlyOnceWorkload::draw_variant() {
  return random_.draw_chance(0.5) ? 0 : static_cast<int>(random_.draw_index(kVariantCount));
}

ExactlyOnceWorkload::Caller& ExactlyOnceWorkload::draw_caller(size_t index, int variant) {
  std::vector<Caller*> callers;
  for (Caller& caller : callers_) {
    const uint32_t mask =
        plans_[index].naming == Naming::kKeyspace ? caller.keyspace_region_mask : caller.region_mask;
    if (is_subset(plans_[index].region_masks[variant] | plans_[index].home_mask, mask))
      callers.push_back(&caller);
  }
  return *random_.choose(callers);
}

CallOptions ExactlyOnceWorkload::draw_call_options() {
  if (is_stopped_) return {};
  return {.timeout = random_.choose<Duration>({30ms, 100ms, 300ms, 1s, 3s})};
}

void ExactlyOnceWorkload::send_commit(size_t index, Task done) {
  Plan& plan = plans_[index];
  const int variant = draw_variant();
  v1::CommitRequest request = plan.requests[variant];
  request.set_transaction_id(model_.transactions[index].id);
  if (random_.draw_chance(0.3)) std::ranges::reverse(*request.mutable_mutations());
  if (random_.draw_chance(0.7))
    add_condition(request, guard_key_, random_.draw_chance(0.7) ? 0 : guard_version_);
  request.set_attempt(random_.draw_chance(0.6) ? plan.next_attempt
                                               : random_.draw_index(plan.next_attempt + 2));

  if (plan.naming == Naming::kOutcomeKey) {
    request.set_outcome_key(model_.transactions[index].outcome_key);
  } else if (plan.naming == Naming::kLibraryKey || random_.draw_chance(0.2)) {
    request.set_outcome_key(plan.first_key);
    request.set_uses_keyspace_names(true);
  }

  // A token may be allowed to write the mutated keys, but not the transaction's name.
  Caller* caller = &random_.choose(callers_);
  const uint32_t mask = plan.region_masks[variant];
  const bool is_forbidden = is_subset(mask, caller->region_mask) &&
                            (request.outcome_key().empty() ? !is_subset(mask, caller->keyspace_region_mask)
                                                           : !is_subset(plan.home_mask, caller->region_mask));
  if (!is_forbidden) caller = &draw_caller(index, variant);
  request.set_is_bulk_load(draw_bulk_load(scenario_.get_cluster().get_options().seed, random_));
  caller->client->get_client().commit(
      request, draw_call_options(), [=, this, &plan](const Result<v1::CommitResponse>& response) {
        if (response) plan.next_attempt = std::max(plan.next_attempt, response->next_attempt());
        if (!is_forbidden) check_validity(world_, response);
        if (is_forbidden && response)
          world_.report_violation("api: a token used a name that it may not write: {}",
                                  request.ShortDebugString());
        done();
      });
}

void ExactlyOnceWorkload::run_helper(size_t index, Task done) {
  const Plan& plan = plans_[index];
  const int variant = draw_variant();
  const bool fails = random_.draw_chance(0.15);
  Call& call = model_.calls.emplace_back(Call{.transaction = index,
                                              .kind = Call::Kind::kHelper,
                                              .variant = fails ? ExactlyOnceModel::kNoVariant : variant,
                                              .start = world_.now()});
  Transaction transaction{.id = model_.transactions[index].id, .keys = {plan.first_key, guard_key_}};
  // After its function has failed, the helper looks only under its outcome key.
  if (plan.naming == Naming::kOutcomeKey ||
      (plan.naming == Naming::kKeyspace && (fails || random_.draw_chance(0.3))))
    transaction.outcome_key = model_.transactions[index].outcome_key;
  call.outcome_key = transaction.outcome_key.empty() ? plan.first_key : transaction.outcome_key;
  transaction.build_mutations = [&plan, variant, fails](const v1::GetResponse&,
                                                        v1::CommitRequest& request) -> Result<> {
    if (fails) return make_error(ErrorCode::kNotFound, "{}", kFunctionError);
    *request.mutable_mutations() = plan.requests[variant].mutations();
    return {};
  };
  run_transaction(draw_caller(index, variant).client->get_client(), std::move(transaction),
                  draw_call_options(), [this, &call, done](const Result<v1::CommitResponse>& result) {
                    call.finish(result, world_.now());
                    if (call.error_message == kFunctionError)
                      call.reply = ExactlyOnceModel::Reply::kFunctionFailed;
                    if (world_.is_tracing())
                      world_.trace("{}: {}", model_.transactions[call.transaction].get_name(),
                                   call.describe());
                    check_validity(world_, result);
                    done();
                  });
}

void ExactlyOnceWorkload::send_lookup(size_t index, bool aborts, Task done) {
  v1::GetTransactionRequest request;
  request.set_transaction_id(model_.transactions[index].id);
  request.set_abort_if_absent(aborts);
  const int variant = draw_variant();
  // A lookup by a mutated key is ambiguous if another transaction has the same id.
  if (!aborts && plans_[index].naming != Naming::kOutcomeKey && random_.draw_chance(0.4)) {
    request.set_key(random_.choose(model_.transactions[index].variants[variant]));
  } else {
    request.set_outcome_key(model_.transactions[index].outcome_key);
  }
  draw_caller(index, variant)
      .client->get_client()
      .get_transaction(request, draw_call_options(),
                       [this, done](const Result<v1::CommitResponse>& response) {
                         check_validity(world_, response);
                         done();
                       });
}

// Sends what `backup undo` sends for one record.
void ExactlyOnceWorkload::undo_write(size_t index, Task done) {
  Client& client = callers_.front().client->get_client();
  v1::GetRequest read;
  read.add_keys(random_.choose(model_.transactions[index].variants[draw_variant()]));
  client.get(read, draw_call_options(), [=, this, &client](const Result<v1::GetResponse>& response) {
    if (!response || response->records(0).version() == 0) return done();
    const v1::Record& record = response->records(0);
    v1::CommitRequest request;
    const JobScope job{.id_prefix = model_.transactions[index].id, .last_version = record.version()};
    request.set_transaction_id(job.format_undo_id(random_.generate()));
    request.set_undo_version(std::max(record.version(), last_undo_version_));
    add_condition(request, record.key(), record.version());
    add_increment(request, record.key(), ExactlyOnceModel::kUndoDelta);
    client.commit(request, draw_call_options(), [=, this](const Result<v1::CommitResponse>& result) {
      if (result && result->outcome() == v1::OUTCOME_COMMITTED) {
        TWINSTORE_PROBE("sim.once_undone");
        last_undo_version_ = std::max(last_undo_version_, result->version());
      }
      done();
    });
  });
}

void ExactlyOnceWorkload::stop() {
  is_stopped_ = true;
  stop_time_ = world_.now();
  if (operator_) operator_->stop();
}

void ExactlyOnceWorkload::complete_failed_restores() {
  const auto wait_for_operator = [&] {
    return scenario_.require_by_polling(
        "a backup or restore did not end", [&] { return operator_->is_idle(); }, kRecoveryTimeout);
  };
  if (!operator_ || !wait_for_operator() || !operator_->has_failed_restore()) return;
  world_.run_for(std::max(stop_time_ + kMaxRequestLifetime - world_.now(), 0ns));
  while (operator_->has_failed_restore()) {
    const ExactlyOnceModel::Restore& restore = operator_->repeat_failed_restore();
    if (!wait_for_operator()) return;
    if (restore.end != Time::max()) continue;
    return world_.report_violation("liveness: a restore failed in a healthy cluster: {}",
                                   operator_->get_last_error());
  }
}

void ExactlyOnceWorkload::require_final_answers() {
  complete_failed_restores();
  const auto pending_count = std::make_shared<size_t>(std::min(plans_.size(), kMaxFinalTransactionCount));
  const size_t first_index = random_.draw_index(plans_.size());
  for (size_t count = 0; count < *pending_count; ++count) {
    const size_t index = (first_index + count) % plans_.size();
    send_lookup(index, false, [=, this] { run_helper(index, [=] { --*pending_count; }); });
  }
  scenario_.require(
      "a transaction helper did not end", [&] { return *pending_count == 0; }, kFailoverTimeout);

  // Comparing one read with the model's records shows that the commit logs hold exactly the writes that took
  // effect.
  v1::GetRequest request;
  for (const ExactlyOnceModel::Transaction& transaction : model_.transactions) {
    for (const std::vector<std::string>& keys : transaction.variants) request.add_keys(keys.front());
  }
  const auto read_records = [&] {
    const Time start = world_.now();
    const auto response = scenario_.wait_for_call<v1::GetResponse>(
        [&](auto done) { callers_.front().client->get_client().get(request, {}, done); });
    if (response) model_.final_read = {start, world_.now(), *response};
    return response.has_value();
  };
  scenario_.require_by_polling("the transactions' keys cannot be read", read_records, kFailoverTimeout);
}

void ExactlyOnceWorkload::check_model() {
  std::vector<LoggedCommit> commits = scenario_.get_cluster().get_checker().list_commits();
  std::ranges::stable_sort(commits, {}, &LoggedCommit::version);
  for (const LoggedCommit& commit : commits) {
    for (const v1::Mutation& mutation : commit.mutations) {
      if (!world_.is_tracing() || mutation.key().find("once") == std::string::npos) continue;
      world_.trace("write at {:.6f} s, version {}, by {:.20}: {:.100}", commit.time / 1.0s, commit.version,
                   commit.transaction_id, mutation.ShortDebugString());
    }
  }
  if (const auto violation = model_.find_violation(commits))
    world_.report_violation("exactly once: {}", *violation);
}

}  // namespace twinstore::sim
