#include "sim/transaction_workload.h"

#include "common/check.h"
#include "sim/requests.h"

namespace twinstore::sim {
namespace {

constexpr std::string_view kFunctionError = "the function refuses";
// The Workload's scans also require that these total zero.
constexpr std::string_view kAccountPrefix = "/a-";
// A key with it is inserted once and deleted once, so the history checker can order each read of its absence.
constexpr char kInsertMarker = '+';
constexpr Duration kRoundInterval = 100ms;

v1::CommitResponse make_response(v1::Outcome outcome) {
  v1::CommitResponse response;
  response.set_outcome(outcome);
  return response;
}

}  // namespace

struct TransactionWorkload::FunctionCall {
  // Returns false if the run has seen the key in another state.
  bool add_record(const v1::Record& record) {
    const auto has_key = [&](const v1::Condition& condition) { return condition.key() == record.key(); };
    if (const auto known = std::ranges::find_if(seen.conditions(), has_key); known != seen.conditions().end())
      return known->version() == record.version();
    if (std::ranges::any_of(seen.conditions(), [&](const v1::Condition& condition) {
          return !condition.prefix().empty() && KeyRange::from_bounds(condition).contains(record.key());
        }))
      return record.version() == 0;
    add_condition(seen, record.key(), record.version());
    *records.add_records() = record;
    return true;
  }

  bool add_scan(const v1::ScanRequest& scan, const TransactionContext::Records& found) {
    v1::Condition range;
    range.set_prefix(scan.prefix());
    range.set_start_key(scan.start_key());
    range.set_end_key(!found.empty() && found.size() == scan.limit() ? found.back().key() + '\0'
                                                                     : scan.end_key());
    const auto is_omitted = [&](const v1::Condition& condition) {
      return condition.version() != 0 && KeyRange::from_bounds(range).contains(condition.key()) &&
             std::ranges::count(found, condition.key(), &v1::Record::key) == 0;
    };
    const bool is_repeatable = std::ranges::none_of(seen.conditions(), is_omitted) &&
                               std::ranges::all_of(found, std::bind_front(&FunctionCall::add_record, this));
    *seen.add_conditions() = range;
    return is_repeatable;
  }

  std::string prefix;
  Time start{};
  // If set, the function only scans `prefix`, and inserts a key with this one.
  std::string insert_prefix;
  // Of the latest run: its reads as conditions, and its mutations.
  v1::CommitRequest seen;
  v1::ScanResponse records;
  // Set once that run has finished with mutations.
  std::optional<OperationIndex> operation;
};

struct TransactionWorkload::Report {
  RecordingClient& client;
  CallOptions options;
  Time start{};
  std::string token;
  // Each is first aggregated, and then scanned.
  std::vector<std::string> prefixes;
  size_t prefix_index = 0;
  v1::Totals totals;
  v1::ScanResponse records;
  int64_t account_total = 0;
};

TransactionWorkload::TransactionWorkload(Scenario& scenario, TransactionWorkloadOptions options)
    : cluster_(scenario.get_cluster()),
      world_(scenario.get_world()),
      history_(scenario.get_history()),
      random_(world_.get_random()),
      options_(options) {
  for (int index = 0; index < options.client_count; ++index)
    schedule_call(clients_.emplace_back(cluster_, history_, cluster_.add_client(index % 2)));
}

void TransactionWorkload::schedule_call(RecordingClient& client) {
  client.get_client().get_runtime().schedule(
      random_.draw_duration(0ns, options_.max_think_time), [this, &client] {
        if (is_stopped_) return;
        if (random_.draw_chance(options_.report_probability)) return start_report(client);
        if (random_.draw_chance(options_.blind_write_probability)) return write_blindly(client);
        random_.draw_chance(0.3) ? join_insert_round(client)
                                 : start_transaction(client, {.prefix = draw_prefix()});
      });
}

std::string TransactionWorkload::draw_prefix() {
  const std::string& keyspace = random_.choose(cluster_.get_options().keyspaces).name;
  return fmt::format("{}/{{g{}}}/", keyspace, random_.draw_index(options_.tag_count));
}

std::string TransactionWorkload::draw_key(const std::string& prefix) {
  const char kind = random_.choose({'r', 'r', 'c'});
  return fmt::format("{}{}{}", prefix, kind, random_.draw_index(options_.key_count));
}

v1::CommitRequest TransactionWorkload::draw_mutations(const std::string& prefix) {
  v1::CommitRequest request;
  for (int64_t count = random_.draw_integer(1, 2); count > 0; --count) {
    const std::string key = draw_key(random_.draw_chance(0.4) ? prefix : draw_prefix());
    if (random_.draw_chance(0.4)) {
      ++id_count_;
      add_put(request, fmt::format("{}{}{}", key, kInsertMarker, id_count_), fmt::format("f{}", id_count_));
      continue;
    }
    if (std::ranges::count(request.mutations(), key, &v1::Mutation::key) > 0) continue;
    const bool is_counter = key[key.rfind('/') + 1] == 'c';
    if (random_.draw_chance(is_counter ? 0.1 : 0.45)) {
      add_delete(request, key);
    } else if (is_counter) {
      add_increment(request, key, random_.draw_integer(1, 1'000'000));
    } else {
      add_put(request, key, fmt::format("f{}", ++id_count_));
    }
  }
  if (random_.draw_chance(0.3)) {
    const int64_t amount = random_.draw_integer(1, 1'000'000);
    // Two adds may have the same key.
    for (const int64_t delta : {amount, amount + 1, (-2 * amount) - 1}) {
      const std::string& keyspace = random_.choose(cluster_.get_options().keyspaces).name;
      add_increment(request, fmt::format("{}{}{}", keyspace, kAccountPrefix, random_.draw_index(4)), delta);
    }
  }
  return request;
}

CallOptions TransactionWorkload::draw_call_options() {
  return {.priority = random_.draw_chance(0.15) ? WorkClass::kBatch : WorkClass::kCounter,
          .timeout = random_.choose<Duration>({300ms, 1s, 3s, 3s})};
}

void TransactionWorkload::write_blindly(RecordingClient& client) {
  v1::CommitRequest request = draw_mutations(draw_prefix());
  request.set_transaction_id(fmt::format("blind{}", ++id_count_));
  client.commit(request, draw_call_options(), [this, &client](const auto&) { schedule_call(client); });
}

// The clients that choose one round start together, so that two volumes get their locks in opposite orders.
void TransactionWorkload::join_insert_round(RecordingClient& client) {
  const int64_t round = (world_.now() / kRoundInterval) + 1;
  world_.schedule((round * kRoundInterval) - world_.now(), [this, &client, round] {
    const auto draw_round_prefix = [&] {
      return fmt::format("{}/{{round{}}}/", random_.choose(cluster_.get_options().keyspaces).name, round);
    };
    start_transaction(client, {.prefix = draw_round_prefix(), .insert_prefix = draw_round_prefix()});
  });
}

void TransactionWorkload::start_transaction(RecordingClient& client, FunctionCall plan) {
  const auto call = std::make_shared<FunctionCall>(std::move(plan));
  call->start = world_.now();
  TransactionName name;
  if (random_.draw_chance(0.5)) name = {fmt::format("function{}", ++id_count_), draw_key(call->prefix)};
  const auto run_function = [this, call](TransactionContext& context, Completion<> done) {
    if (call->operation)
      history_.finish_commit(*call->operation, make_response(v1::OUTCOME_CONDITION_FAILED), world_.now());
    *call = {.prefix = call->prefix, .start = call->start, .insert_prefix = call->insert_prefix};
    if (!call->insert_prefix.empty()) return scan_and_insert(call, context, std::move(done));
    read_next(call, context, static_cast<int>(random_.draw_integer(1, 3)), std::move(done));
  };
  run_transaction(client.get_client(), run_function, name, draw_call_options(),
                  [this, &client, call](const Result<v1::CommitResponse>& result) {
                    record_result(*call, result);
                    schedule_call(client);
                  });
}

void TransactionWorkload::scan_and_insert(const std::shared_ptr<FunctionCall>& call,
                                          TransactionContext& context, Completion<> done) {
  v1::ScanRequest scan;
  scan.set_prefix(call->prefix);
  context.scan(scan, [=, this, &context](const Result<TransactionContext::Records>& records) {
    if (!records) return done(tl::unexpected(records.error()));
    call->add_scan(scan, *records);
    ++id_count_;
    add_put(call->seen, call->insert_prefix + std::to_string(id_count_), fmt::format("f{}", id_count_));
    write_mutations(*call, context, done);
  });
}

void TransactionWorkload::read_next(const std::shared_ptr<FunctionCall>& call, TransactionContext& context,
                                    int remaining_count, Completion<> done) {
  if (remaining_count == 0) return finish_function(*call, context, done);
  const std::string prefix = random_.draw_chance(0.8) ? call->prefix : draw_prefix();
  v1::ScanRequest scan;
  if (random_.draw_chance(0.6)) {
    scan.set_prefix(prefix + random_.choose({"", "r", "r", "c"}));
    if (random_.draw_chance(0.2)) scan.set_start_key(draw_key(prefix));
    if (random_.draw_chance(0.2)) scan.set_end_key(draw_key(prefix));
    scan.set_limit(random_.choose({0, 0, 1, 2}));
  }
  const auto add_records = [=, this, &context](const Result<TransactionContext::Records>& records) {
    if (!records) return done(tl::unexpected(records.error()));
    if (!(scan.prefix().empty() ? call->add_record(records->front()) : call->add_scan(scan, *records)))
      world_.report_violation("transaction: one run saw two states of a key in {}", prefix);
    read_next(call, context, remaining_count - 1, done);
  };
  scan.prefix().empty() ? context.get({draw_key(prefix)}, add_records) : context.scan(scan, add_records);
}

void TransactionWorkload::finish_function(FunctionCall& call, TransactionContext& context,
                                          const Completion<>& done) {
  if (random_.draw_chance(0.15)) return done(make_error(ErrorCode::kNotFound, "{}", kFunctionError));
  if (random_.draw_chance(0.15)) return done({});
  *call.seen.mutable_mutations() = draw_mutations(call.prefix).mutations();
  for (const v1::Record& record : call.records.records()) {
    if (record.key().find(kInsertMarker) != std::string::npos && random_.draw_chance(0.5))
      add_delete(call.seen, record.key());
  }
  write_mutations(call, context, done);
}

void TransactionWorkload::write_mutations(FunctionCall& call, TransactionContext& context,
                                          const Completion<>& done) {
  for (const v1::Mutation& mutation : call.seen.mutations()) {
    if (mutation.has_put()) context.put(mutation.key(), mutation.put());
    if (mutation.has_delete_()) context.remove(mutation.key());
    if (mutation.has_add()) context.add(mutation.key(), mutation.add().delta());
  }
  call.seen.set_transaction_id(fmt::format("run{}", ++id_count_));
  call.operation = history_.begin_commit(call.seen, world_.now());
  done({});
}

void TransactionWorkload::record_result(FunctionCall& call, const Result<v1::CommitResponse>& result) {
  if (world_.is_tracing()) {
    world_.trace("function {}: {}", call.seen.ShortDebugString(),
                 result ? result->ShortDebugString() : result.error().message);
  }
  world_.add_to_digest(result ? result->version() : static_cast<uint64_t>(result.error().code));
  if (!result && (result.error().code == ErrorCode::kInvalidArgument ||
                  result.error().code == ErrorCode::kAlreadyExists))
    world_.report_violation("api: a valid transaction was refused: {}", result.error().message);
  const bool is_validated = result || result.error().message == kFunctionError;
  if (call.operation) {
    const bool has_conflict = !result && result.error().code == ErrorCode::kAborted;
    history_.finish_commit(*call.operation,
                           has_conflict ? make_response(v1::OUTCOME_CONDITION_FAILED) : result, world_.now());
  } else if (is_validated) {
    history_.finish_commit(history_.begin_commit(call.seen, call.start), make_response(v1::OUTCOME_COMMITTED),
                           world_.now());
  }
  // The conditions cover the versions, and this the values.
  if (is_validated) history_.record_snapshot(call.records, call.start, world_.now());
}

void TransactionWorkload::start_report(RecordingClient& client) {
  const auto report = std::make_shared<Report>(client, draw_call_options(), world_.now());
  if (random_.draw_chance(0.5)) report->options.priority = WorkClass::kReport;
  report->prefixes = {draw_prefix()};
  for (const KeyspaceSpec& keyspace : cluster_.get_options().keyspaces)
    report->prefixes.push_back(keyspace.name + std::string(kAccountPrefix));
  v1::ScanRequest request;
  request.mutable_snapshot_prefixes()->Assign(report->prefixes.begin(), report->prefixes.end());
  client.get_client().scan(request, report->options, [this, report](const Result<v1::ScanResponse>& opened) {
    if (!opened) return schedule_call(report->client);
    report->token = opened->snapshot_token();
    continue_report(report, {});
  });
}

void TransactionWorkload::continue_report(const std::shared_ptr<Report>& report, v1::ScanRequest request) {
  if (report->prefix_index == report->prefixes.size()) return finish_report(*report, true);
  if (request.prefix().empty()) {
    request.set_prefix(report->prefixes[report->prefix_index]);
    request.set_aggregate(true);
  }
  if (request.page_token().empty()) request.set_page_token(report->token);
  request.set_limit(random_.choose({0, 1, 2}));
  report->client.get_client().scan(
      request, report->options, [=, this](const Result<v1::ScanResponse>& page) mutable {
        if (!page) return finish_report(*report, false);
        report->records.mutable_records()->MergeFrom(page->records());
        request.set_page_token(page->next_page_token());
        if (!request.page_token().empty()) return continue_report(report, request);
        if (request.aggregate()) {
          report->totals = page->totals();
          request.clear_aggregate();
          return continue_report(report, request);
        }
        v1::Totals expected;
        int64_t sum = 0;
        for (const v1::Record& record : report->records.records()) {
          if (!record.key().starts_with(request.prefix())) continue;
          expected.set_record_count(expected.record_count() + 1);
          expected.set_integer_count(expected.integer_count() + (record.value().has_integer() ? 1 : 0));
          sum += record.value().integer();
        }
        expected.set_sum(std::to_string(sum));
        if (expected.SerializeAsString() != report->totals.SerializeAsString()) {
          world_.report_violation("scan: the totals of {} are {{{}}}, and its records give {{{}}}",
                                  request.prefix(), report->totals.ShortDebugString(),
                                  expected.ShortDebugString());
        }
        if (request.prefix().ends_with(kAccountPrefix)) report->account_total += sum;
        ++report->prefix_index;
        continue_report(report, {});
      });
}

void TransactionWorkload::finish_report(Report& report, bool is_complete) {
  if (is_complete && report.account_total != 0)
    world_.report_violation("scan: the accounts of a shared snapshot total {} instead of 0",
                            report.account_total);
  if (is_complete) TWINSTORE_PROBE("sim.finish_shared_snapshot");
  history_.record_snapshot(report.records, report.start, world_.now());
  v1::ScanRequest request;
  request.set_page_token(report.token);
  request.set_release_snapshot(true);
  report.client.get_client().scan(request, report.options,
                                  [this, &client = report.client](const auto&) { schedule_call(client); });
}

}  // namespace twinstore::sim
