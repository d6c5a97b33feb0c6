#pragma once

// A cluster in memory around the node's outcome code and the restore's. Each record knows from which commits
// it derives.

#include <gtest/gtest.h>
#include <xxhash.h>

#include <deque>
#include <map>
#include <random>
#include <set>

#include "backup/outcome_batcher.h"
#include "cluster/outcome_restorer.h"
#include "cluster/timestamp_samples.h"
#include "common/connect_protocol.h"
#include "common/keys.h"
#include "controller/restore_changes.h"
#include "node/outcome_writer.h"
#include "node/request_validation.h"
#include "node/rpc_call.h"
#include "node/transaction_service.h"
#include "transaction/record_cell.h"
#include "transaction/record_operation.h"

namespace twinstore {

using Reply = Result<v1::CommitResponse>;
// The write prefixes of a token.
using Token = std::vector<std::string>;

// A key that starts with '-' is deleted.
inline v1::CommitRequest make_request(const std::string& transaction_id, const std::vector<std::string>& keys,
                                      int value = 1) {
  v1::CommitRequest request;
  request.set_transaction_id(transaction_id);
  for (const std::string& key : keys) {
    v1::Mutation& mutation = *request.add_mutations();
    mutation.set_key(key.substr(key.starts_with('-') ? 1 : 0));
    mutation.mutable_put()->set_integer(value);
    if (key.starts_with('-')) mutation.mutable_delete_();
  }
  return request;
}

// What a library's transaction helper sends after it has read `read_keys`.
inline v1::CommitRequest make_helper_request(const std::string& transaction_id,
                                             const std::vector<std::string>& read_keys,
                                             const std::vector<std::string>& keys, int value = 1,
                                             uint32_t attempt = 1) {
  v1::CommitRequest request = make_request(transaction_id, keys, value);
  for (const std::string& key : read_keys) request.add_conditions()->set_key(key);
  request.set_outcome_key(read_keys.front());
  request.set_uses_keyspace_names(true);
  request.set_attempt(attempt);
  return request;
}

// The outcome or the error code, as text.
inline std::string describe_reply(const Reply& reply) {
  return reply ? v1::Outcome_Name(reply->outcome()) : std::string(get_error_code_name(reply.error().code));
}

class OutcomeModel {
 public:
  // A condition fails only if it has this version.
  static constexpr Timestamp kStaleVersion = 1;
  static constexpr uint32_t kVolumeCount = 4;
  static constexpr std::array kKeyspaces{"north", "south", "state"};

  struct Record {
    // The version of its last write, which is unique across clusters; 0 if the record is absent.
    Timestamp value = 0;
    // The versions of the commits that are in effect.
    std::set<Timestamp> ancestry;
  };
  struct State {
    std::map<std::string, Record> records;
    // By volume and cell id.
    std::map<std::pair<VolumeId, std::string>, OutcomeCell> cells;
  };
  struct Backup {
    v1::Restore description;
    State state;
    bool has_outcomes = true;
  };
  // Of all machines.
  struct Copy {
    State state;
    RestoreList restores;
  };
  // Each step is atomic. After one that fails, the others must not run.
  using RestoreSteps = std::deque<std::function<bool()>>;

  OutcomeModel(const ClusterIdentity& identity, Timestamp first_version) : version_(first_version) {
    update_.set_is_complete(true);
    get_settings().set_cluster_id(identity.id);
    get_settings().set_creation_micros(identity.creation_micros);
    get_settings().set_format5_sample_count(kDaySampleCount);
    for (const char* name : kKeyspaces) {
      wire::KeyspaceInfo& keyspace = *get_settings().add_keyspaces();
      keyspace.set_name(name);
      keyspace.set_first_volume(update_.volumes_size() + 1);
      keyspace.set_volume_count(kVolumeCount);
      for (uint32_t index = 0; index < kVolumeCount; ++index)
        update_.add_volumes()->set_id(keyspace.first_volume() + index);
    }
    publish_map();
  }

  Reply commit(const v1::CommitRequest& request, const Token& token = {}, const Result<>& permission = {}) {
    if (const Result<> valid = validate_request(request, map_); !valid) return tl::unexpected(valid.error());
    return run_call(token, [&](RequestContext context, auto done) {
      commit_transaction(backend_, context, request, permission, done);
    });
  }

  Reply look_up_key(const std::string& transaction_id, const std::string& key, const Token& token = {}) {
    v1::GetTransactionRequest request;
    request.set_key(key);
    return look_up(transaction_id, request, token);
  }

  Reply look_up_name(const std::string& transaction_id, const std::string& outcome_key, bool aborts = false,
                     const Token& token = {}) {
    v1::GetTransactionRequest request;
    request.set_outcome_key(outcome_key);
    request.set_abort_if_absent(aborts);
    return look_up(transaction_id, request, token);
  }

  Backup create_backup() {
    Backup backup{.state = state};
    backup.description.set_source_cluster_id(get_settings().cluster_id());
    backup.description.set_source_creation_micros(get_settings().creation_micros());
    backup.description.set_source_version(++version_);
    *backup.description.mutable_source_restores() = get_settings().restores();
    return backup;
  }

  // The steps of restore_backup() in src/client: begin, mark each keyspace, write each record, copy each
  // keyspace, and finish. The first adds the others.
  std::shared_ptr<RestoreSteps> plan_restore(const Backup& backup, const std::string& prefix,
                                             bool keeps_existing = false) {
    const auto steps = std::make_shared<RestoreSteps>();
    steps->emplace_back(
        [=, this, &steps = *steps] { return begin_restore(backup, prefix, keeps_existing, steps); });
    return steps;
  }

  // Returns false once the restore has ended.
  static bool run_restore_step(RestoreSteps& steps) {
    const std::function<bool()> step = std::move(steps.front());
    steps.pop_front();
    if (!step()) steps.clear();
    return !steps.empty();
  }

  // Omits the last `skipped_step_count` steps.
  void restore_backup(const Backup& backup, const std::string& prefix, bool keeps_existing = false,
                      size_t skipped_step_count = 0) {
    const auto steps = plan_restore(backup, prefix, keeps_existing);
    while (run_restore_step(*steps) && steps->size() > skipped_step_count) {
    }
  }

  bool put_outcomes(const v1::PutOutcomesRequest& request) {
    put_requests.push_back(request);
    EXPECT_TRUE(validate_request(request, map_));
    Result<v1::PutOutcomesResponse> result = tl::unexpected(make_cell_conflict_error());
    while (!result && result.error().code == ErrorCode::kResourceExhausted)
      write_restored_outcomes(backend_, {}, request,
                              [&](Result<v1::PutOutcomesResponse> reply) { result = std::move(reply); });
    return result.has_value();
  }

  Copy create_copy() { return {state, get_settings().restores()}; }

  // Versions follow the clock, and go on increasing.
  void roll_back(const Copy& copy) {
    state = copy.state;
    *get_settings().mutable_restores() = copy.restores;
    publish_map();
  }

  void advance_hours(int hour_count) {
    for (int hour = 0; hour < hour_count; ++hour) add_timestamp_sample(get_settings(), ++version_, 24h);
    publish_map();
  }

  // Drops the expired cells that `is_compacted` selects.
  void compact_cells(const std::function<bool()>& is_compacted) {
    std::erase_if(state.cells, [&](const auto& entry) {
      return entry.second.version < get_expiry_timestamp(get_settings()) && is_compacted();
    });
  }

  Timestamp generate_version() { return ++version_; }
  const ClusterMap& get_map() const { return map_; }
  wire::ClusterSettings& get_settings() { return *update_.mutable_settings(); }

  void publish_map() {
    update_.set_revision(update_.revision() + 1);
    update_.set_hash(update_.revision());
    EXPECT_TRUE(map_.apply(update_));
  }

  void apply_mutations(const v1::CommitRequest& request, Timestamp version) {
    for (const v1::Mutation& mutation : request.mutations()) {
      Record& record = state.records[mutation.key()];
      record.value = mutation.has_delete_() ? 0 : version;
      record.ancestry.insert(version);
    }
    ++commit_count;
  }

  State state;
  int commit_count = 0;
  // Runs once, after the next read of outcomes and before its reply.
  std::function<void()> interleave_read;
  int read_count = 0;
  // Each call of PutOutcomes is a step of its restore. Otherwise those of a keyspace and a phase are one.
  bool has_step_per_call = false;
  std::vector<v1::PutOutcomesRequest> put_requests;
  std::optional<Error> read_error;
  // A call that needs one of its volumes fails.
  std::string unavailable_keyspace;

 private:
  using CellRecords = std::map<std::string, v1::Record>;

  static Reply run_call(const Token& token, const auto& start_call) {
    const google::protobuf::RepeatedPtrField<std::string> prefixes(token.begin(), token.end());
    Reply result = make_error(ErrorCode::kInternal, "no reply");
    RequestTrace trace;
    start_call(RequestContext{.write_prefixes = &prefixes, .trace = &trace},
               [&](Reply reply) { result = std::move(reply); });
    return result.map_error([&](const Error& error) { return make_reply_error(trace, error); });
  }

  Reply look_up(const std::string& transaction_id, v1::GetTransactionRequest request, const Token& token) {
    request.set_transaction_id(transaction_id);
    if (const Result<> valid = validate_request(request, map_); !valid) return tl::unexpected(valid.error());
    return run_call(token, [&](RequestContext context, auto done) {
      look_up_transaction(backend_, context, request, true, done);
    });
  }

  bool change_map(const auto& request) {
    const Result<AdminChange> change = plan_change(map_, ClusterView(), request);
    if (change && change->update.has_settings()) get_settings() = change->update.settings();
    publish_map();
    return change.has_value();
  }

  CellRecords list_cells(const State& source, const std::string& keyspace) const {
    CellRecords records;
    for (const auto& [location, cell] : source.cells) {
      if (map_.find_volume_keyspace(location.first)->name() != keyspace) continue;
      v1::Record& record = records[make_outcome_key(location.second)];
      record.set_key(make_outcome_key(location.second));
      record.set_version(cell.version);
      record.mutable_value()->set_data(cell.outcome.value_or(wire::StoredOutcome()).SerializeAsString());
    }
    return records;
  }

  bool begin_restore(Backup backup, const std::string& prefix, bool keeps_existing, RestoreSteps& steps) {
    v1::BeginRestoreRequest begin;
    v1::Restore& restore = *begin.mutable_restore() = backup.description;
    restore.set_id(generate_restore_id());
    restore.set_prefix(prefix);
    restore.set_keeps_existing(keeps_existing);
    restore.set_begin_version(++version_);
    restore.set_updates_outcomes(true);
    restore.set_has_old_outcomes(std::ranges::any_of(
        backup.state.cells, [](const auto& cell) { return cell.second.outcome->names().empty(); }));
    if (!change_map(begin)) return false;
    const auto restorer = std::make_shared<OutcomeRestorer>(restore, get_cluster_identity(get_settings()),
                                                            get_settings().restores(), backup.has_outcomes);
    const auto add_phase = [&](RestorePhase phase) {
      for (const char* keyspace : kKeyspaces) {
        if (!KeyRange::from_prefix(prefix).overlaps_keyspace(keyspace)) continue;
        steps.emplace_back(
            [=, this, &steps,
             cells = backup.has_outcomes ? list_cells(backup.state, keyspace) : CellRecords()] {
              const RestoreSteps calls = plan_outcome_calls(*restorer, restore.id(), phase, keyspace, cells);
              if (has_step_per_call) steps.insert(steps.begin(), calls.begin(), calls.end());
              return has_step_per_call || std::ranges::all_of(calls, [](const auto& call) { return call(); });
            });
      }
    };
    add_phase(RestorePhase::kMark);
    for (const auto& [key, record] : state.records) backup.state.records.try_emplace(key);
    for (const auto& [key, source] : backup.state.records) {
      if (!key.starts_with(prefix)) continue;
      const Record& record = state.records[key];
      if (keeps_existing && record.value != source.value) restorer->record_difference(key, record.value != 0);
      steps.emplace_back(
          [=, this, key = key, source = source] { return restore_record(restore, key, source); });
    }
    add_phase(RestorePhase::kCopy);
    steps.emplace_back([=, this] {
      v1::FinishRestoreRequest finish;
      finish.set_id(restore.id());
      finish.set_end_version(++version_);
      return change_map(finish);
    });
    return true;
  }

  RestoreSteps plan_outcome_calls(const OutcomeRestorer& restorer, const std::string& restore_id,
                                  RestorePhase phase, const std::string& keyspace,
                                  const CellRecords& restored) {
    v1::PutOutcomesRequest header;
    header.set_keyspace(keyspace);
    header.set_restore_id(restore_id);
    header.set_precedes_records(phase == RestorePhase::kMark);
    VolumeCounts volume_counts;
    for (const char* name : kKeyspaces) volume_counts[name] = kVolumeCount;
    OutcomeBatcher batcher(header, volume_counts);
    const CellRecords stored = list_cells(state, keyspace);
    CellRecords all = stored;
    all.insert(restored.begin(), restored.end());
    for (const auto& [key, cell] : all) {
      const auto find_cell = [&](const CellRecords& cells) {
        return cells.contains(key) ? &cells.at(key) : nullptr;
      };
      if (auto outcome = restorer.plan_cell(phase, find_cell(stored), find_cell(restored)).value())
        batcher.add_outcome(std::move(*outcome));
    }
    RestoreSteps calls;
    for (OutcomeBatcher::Stage stage : batcher.get_stages()) {
      std::ranges::shuffle(stage, random_);
      for (const OutcomeBatcher::Batch& batch : stage)
        calls.emplace_back([this, request = batcher.make_request(batch)] { return put_outcomes(request); });
    }
    return calls;
  }

  bool restore_record(const v1::Restore& restore, const std::string& key, const Record& source) {
    if (!check_restore_allows_write(get_settings().restores(), make_restore_id_prefix(restore.id()), key))
      return false;
    Record& record = state.records[key];
    if (restore.keeps_existing() && record.value == source.value) {
      record.ancestry.insert(source.ancestry.begin(), source.ancestry.end());
    } else if (!restore.keeps_existing() || record.value == 0) {
      record = source;
    }
    return true;
  }

  OutcomeCell get_cell(VolumeId volume, std::string_view cell_id) const {
    const auto entry = state.cells.find({volume, std::string(cell_id)});
    return entry == state.cells.end() ? OutcomeCell() : entry->second;
  }

  bool is_unavailable(VolumeId volume) const {
    return map_.find_volume_keyspace(volume)->name() == unavailable_keyspace;
  }

  // The owners' checks. Empty if the request may run.
  std::optional<std::pair<Reply, bool>> find_refusal(const wire::TransactionPlan& plan) const {
    for (const wire::Lock& part : plan.parts()) {
      if (is_unavailable(part.volume()))
        return std::pair(make_error(ErrorCode::kUnavailable, "volume"), false);
      for (const RecordOperation& mutation : decode_operations(part.mutations())) {
        if (const Result<> allowed = check_restore_allows_write(map_.get_settings().restores(),
                                                                plan.transaction_id(), mutation.key);
            !allowed)
          return std::pair(tl::unexpected(allowed.error()), false);
      }
      for (const std::string& suffix : part.outcome_suffixes()) {
        const auto outcome = get_cell(part.volume(), plan.transaction_id() + suffix).outcome;
        if (outcome && !is_copy_cell(suffix) && !allows_request(*outcome, part))
          return std::pair(outcome->response(), true);
      }
    }
    return std::nullopt;
  }

  // For a request that puts outcome cells.
  v1::CommitResponse write_cells(const wire::TransactionPlan& plan) {
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
    for (const wire::Lock& part : plan.parts()) {
      for (const RecordOperation& condition : decode_operations(part.conditions())) {
        if (get_cell(part.volume(), condition.key.substr(1)).version != condition.version) return response;
      }
    }
    response.set_outcome(v1::OUTCOME_COMMITTED);
    response.set_version(++version_);
    for (const wire::Lock& part : plan.parts()) {
      for (const RecordOperation& put : decode_operations(part.mutations()))
        state.cells[{part.volume(), std::string(put.key.substr(1))}] = {
            version_, parse_outcome(std::string(put.value.substr(1)))};
    }
    return response;
  }

  void run_commit(RequestContext, const v1::CommitRequest& request, const CommitOptions& options,
                  const CommitCompletion& done) {
    const wire::TransactionPlan plan = make_transaction_plan(map_, request, options, 0);
    if (const auto refusal = find_refusal(plan)) return done(refusal->first, refusal->second);
    if (options.names.empty()) return done(write_cells(plan), false);
    wire::StoredOutcome outcome = plan.outcome();
    v1::CommitResponse& response = *outcome.mutable_response();
    const auto failed = std::ranges::find(request.conditions(), kStaleVersion, &v1::Condition::version);
    ++version_;
    if (failed != request.conditions().end()) {
      response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
      response.set_next_attempt(request.attempt() + 1);
      response.add_conflicts()->set_key(failed->key());
      outcome.clear_copies();
    } else {
      response.set_outcome(v1::OUTCOME_COMMITTED);
      response.set_version(version_);
      outcome.clear_request_hash();
      apply_mutations(request, version_);
    }
    for (const OutcomeCellId& cell : list_outcome_cells(request.transaction_id(), outcome))
      state.cells[{find_outcome_volume(map_, cell), cell.id}] = {version_, outcome};
    done(response, false);
  }

  void read_outcomes(RequestContext, const std::vector<OutcomeQuery>& queries,
                     const Completion<std::vector<OutcomeCell>>& done) {
    ++read_count;
    if (read_error) return done(tl::unexpected(*read_error));
    std::vector<OutcomeCell> cells;
    for (const OutcomeQuery& query : queries) {
      if (is_unavailable(query.volume)) return done(make_error(ErrorCode::kUnavailable, "volume"));
      cells.push_back(get_cell(query.volume, query.cell_id));
    }
    if (interleave_read) std::exchange(interleave_read, {})();
    done(cells);
  }

  // A page has one cell.
  void scan_cells(RequestContext, const v1::ScanRequest& request,
                  const Completion<v1::ScanResponse>& done) const {
    const CellRecords cells = list_cells(state, request.outcome_keyspace());
    v1::ScanResponse page;
    if (const auto cell = cells.lower_bound(request.start_key());
        cell != cells.end() && cell->first < request.end_key()) {
      *page.add_records() = cell->second;
      page.set_next_start_key(cell->first + '\0');
    }
    done(page);
  }

  Timestamp version_;
  std::mt19937 random_{static_cast<uint32_t>(version_)};
  wire::MapUpdate update_;
  ClusterMap map_;
  const OutcomeBackend backend_{map_, std::bind_front(&OutcomeModel::run_commit, this),
                                std::bind_front(&OutcomeModel::read_outcomes, this),
                                [](RequestContext, const wire::StoredOutcome& outcome,
                                   const Completion<v1::CommitResponse>& done) { done(outcome.response()); },
                                std::bind_front(&OutcomeModel::scan_cells, this)};
};

class OutcomeModelTest : public testing::Test {
 protected:
  static constexpr Timestamp kFirstVersion = 1'000'000;
  static constexpr const char* kCommitted = "OUTCOME_COMMITTED";
  static constexpr const char* kFailed = "OUTCOME_CONDITION_FAILED";
  static constexpr const char* kNotFound = "OUTCOME_NOT_FOUND";
  static constexpr const char* kAborted = "OUTCOME_ABORTED";
  static constexpr const char* kChanged = "already_exists";
  static constexpr const char* kRefused = "failed_precondition";

  static v1::CommitRequest make_stale(v1::CommitRequest request) {
    if (request.conditions().empty()) request.add_conditions()->set_key("state/rate");
    request.mutable_conditions(0)->set_version(OutcomeModel::kStaleVersion);
    return request;
  }

  std::string commit(const v1::CommitRequest& request, const Token& token = {}) {
    return describe_reply(cluster_.commit(request, token));
  }

  OutcomeModel cluster_{{"registry", 1}, kFirstVersion};
  OutcomeModel other_{{"other", 2}, 2 * kFirstVersion};
  const v1::CommitRequest payment_ = make_request("payment", {"north/a"});
};

}  // namespace twinstore
