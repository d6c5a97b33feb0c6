#pragma once

// A cluster in memory around a RestoreGuard. Each record knows which executions of transactions it derives
// from.

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "cluster/timestamp_samples.h"
#include "common/keys.h"
#include "common/outcome_merger.h"
#include "controller/restore_log.h"
#include "node/request_validation.h"
#include "node/restore_guard.h"
#include "transaction/outcome_location.h"
#include "transaction/transaction_plan.h"

namespace twinstore {

class RestoreModel {
 public:
  // A transaction's condition fails only if it has this version.
  static constexpr Timestamp kStaleVersion = 1;

  struct Record {
    // The version of its last write, which is unique across clusters; 0 if the record is absent.
    Timestamp value = 0;
    // The versions of the executions that are in effect, and whether each deleted the record.
    std::map<Timestamp, bool> ancestry;
  };
  using CellKey = std::pair<std::string, std::string>;
  struct State {
    std::map<std::string, Record> records;
    // By keyspace and slot id.
    std::map<CellKey, OutcomeCell> cells;
  };
  struct Backup {
    v1::Restore description;
    State state;
  };
  // Of all machines.
  struct Copy {
    State state;
    RestoreList restores;
  };
  enum class Progress : uint8_t { kBegun, kOutcomesStored, kRecordsWritten, kFinished };

  RestoreModel(const ClusterIdentity& identity, Timestamp first_version) : version_(first_version) {
    update_.set_is_complete(true);
    get_settings().set_cluster_id(identity.id);
    get_settings().set_creation_micros(identity.creation_micros);
    get_settings().set_format4_sample_count(kTimestampSampleCount);
    for (const char* name : {"north", "south"}) {
      wire::KeyspaceInfo& keyspace = *get_settings().add_keyspaces();
      keyspace.set_name(name);
      keyspace.set_first_volume(get_settings().keyspaces_size());
      keyspace.set_volume_count(1);
      update_.add_volumes()->set_id(keyspace.first_volume());
    }
    publish_map();
  }

  Result<v1::CommitResponse> commit(const v1::CommitRequest& request, RequestContext context = {}) {
    Result<v1::CommitResponse> result = make_error(ErrorCode::kInternal, "no reply");
    guard_.commit(context, request, [&](Result<v1::CommitResponse> reply) { result = std::move(reply); });
    return result;
  }

  Result<v1::CommitResponse> get_transaction(const std::string& transaction_id, const std::string& key,
                                             const RequestContext& context = {}) {
    v1::GetTransactionRequest request;
    request.set_transaction_id(transaction_id);
    request.set_key(key);
    Result<v1::CommitResponse> result = make_error(ErrorCode::kInternal, "no reply");
    guard_.get_transaction(context, request,
                           [&](Result<v1::CommitResponse> reply) { result = std::move(reply); });
    return result;
  }

  Result<v1::PutOutcomesResponse> put_outcomes(const v1::PutOutcomesRequest& request) {
    if (const Result<> valid = validate_request(request, map_); !valid) return tl::unexpected(valid.error());
    Result<v1::PutOutcomesResponse> result = make_error(ErrorCode::kResourceExhausted, "not sent");
    while (!result && result.error().code == ErrorCode::kResourceExhausted)
      guard_.put_outcomes({}, request,
                          [&](Result<v1::PutOutcomesResponse> reply) { result = std::move(reply); });
    return result;
  }

  Backup create_backup() {
    Backup backup{.state = state};
    backup.description.set_source_cluster_id(get_settings().cluster_id());
    backup.description.set_source_creation_micros(get_settings().creation_micros());
    backup.description.set_source_version(++version_);
    *backup.description.mutable_source_restores() = list_restores(map_.get_settings()).restores();
    return backup;
  }

  // Returns the restore's id.
  std::string restore_backup(Backup backup, const std::string& prefix, bool keeps_existing = false,
                             Progress progress = Progress::kFinished) {
    v1::Restore& description = backup.description;
    const ClusterIdentity cluster = get_cluster_identity(get_settings());
    description.set_prefix(prefix);
    description.set_keeps_existing(keeps_existing);
    description.set_begin_version(++version_);
    description.set_id(records_absences ? generate_restore_id() : fmt::format("{:032x}", version_));
    description.set_lacks_outcomes(get_source_cluster(description, cluster) != cluster);
    EXPECT_TRUE(record_restore(get_settings(), description));
    publish_map();
    v1::Restore& restore = *get_settings().mutable_restores()->rbegin();
    if (progress >= Progress::kOutcomesStored) {
      for (const char* keyspace : {"north", "south"}) {
        if (KeyRange::from_prefix(prefix).overlaps_keyspace(keyspace)) restore_outcomes(backup, keyspace);
      }
      restore.clear_lacks_outcomes();
    }
    v1::Restore finished = restore;
    if (progress >= Progress::kRecordsWritten) write_records(backup.state.records, finished);
    finished.set_end_version(++version_);
    if (progress == Progress::kFinished) restore = finished;
    publish_map();
    return restore.id();
  }

  Timestamp generate_version() { return ++version_; }

  Copy create_copy() { return {state, get_settings().restores()}; }

  // Versions follow the clock, and go on increasing.
  void roll_back(const Copy& copy) {
    state = copy.state;
    *get_settings().mutable_restores() = copy.restores;
    publish_map();
  }

  void advance_hours(int hour_count) {
    for (int hour = 0; hour < hour_count; ++hour) add_timestamp_sample(get_settings(), ++version_);
    publish_map();
  }

  // Drops the expired cells that `is_compacted` selects.
  void compact_cells(const std::function<bool()>& is_compacted) {
    std::erase_if(state.cells, [&](const auto& entry) {
      return entry.second.version < get_expiry_timestamp(get_settings()) && is_compacted();
    });
  }

  wire::ClusterSettings& get_settings() { return *update_.mutable_settings(); }

  void publish_map() {
    update_.set_revision(update_.revision() + 1);
    update_.set_hash(update_.revision());
    EXPECT_TRUE(map_.apply(update_));
  }

  State state;
  int execution_count = 0;
  // Whether a restore marks the outcomes that the cluster or the backup lacks, as RestoreSession does.
  bool records_absences = false;
  // Runs once, after the next read of outcomes and before its reply.
  std::function<void()> interleave_read;
  // Runs once, before the next commit.
  std::function<void()> interleave_commit;
  int read_count = 0;
  std::optional<Error> read_error;

  static OutcomeMerger::Outcomes list_outcomes(const State& source, const std::string& keyspace) {
    OutcomeMerger::Outcomes outcomes;
    for (const auto& [key, cell] : source.cells) {
      if (key.first == keyspace) outcomes[key.second] = cell.outcome.value_or(wire::StoredOutcome());
    }
    return outcomes;
  }

 private:
  void restore_outcomes(const Backup& backup, const std::string& keyspace) {
    const OutcomeMerger::Outcomes outcomes = list_outcomes(backup.state, keyspace);
    if (records_absences) {
      const OutcomeMerger merger(RestoreHistory(get_settings()), backup.description, keyspace);
      for (const auto& entry : merger.merge_outcomes(list_outcomes(state, keyspace), outcomes))
        put_outcome(backup.description, {keyspace, entry.transaction_id()}, entry.value());
    } else {
      for (const auto& [slot_id, outcome] : outcomes)
        put_outcome(backup.description, {keyspace, slot_id}, outcome.SerializeAsString());
    }
  }

  void put_outcome(const v1::Restore& description, const CellKey& key, const std::string& value) {
    v1::PutOutcomesRequest request;
    request.set_keyspace(key.first);
    request.set_source_cluster_id(description.source_cluster_id());
    request.set_source_creation_micros(description.source_creation_micros());
    request.add_outcomes()->set_transaction_id(key.second);
    request.mutable_outcomes(0)->set_value(value);
    EXPECT_TRUE(put_outcomes(request));
  }

  void write_records(std::map<std::string, Record>& source_records, v1::Restore& restore) {
    for (const auto& [key, record] : state.records) source_records.try_emplace(key);
    if (restore.keeps_existing()) {
      restore.mutable_written_keys();
      restore.mutable_kept_keys();
    }
    for (auto& [key, source] : source_records) {
      if (!key.starts_with(restore.prefix())) continue;
      Record& record = state.records[key];
      if (!restore.keeps_existing()) {
        record = source;
      } else if (record.value == source.value) {
        record.ancestry.merge(source.ancestry);
      } else if (record.value != 0) {
        restore.mutable_kept_keys()->add_hashes(hash_restored_key(key));
      } else {
        restore.mutable_written_keys()->add_hashes(hash_restored_key(key));
        record.value = source.value;
        std::erase_if(record.ancestry, [](const auto& execution) { return execution.second; });
        record.ancestry.merge(source.ancestry);
      }
    }
  }

  static CellKey make_cell_key(std::string_view key, std::string_view slot_id) {
    return {std::string(get_keyspace_name(key)), std::string(slot_id)};
  }

  OutcomeCell get_cell(const CellKey& key) const {
    const auto entry = state.cells.find(key);
    return entry == state.cells.end() ? OutcomeCell() : entry->second;
  }

  // `request` has a condition for each of its mutations, which put outcome cells.
  v1::CommitResponse write_cells(const v1::CommitRequest& request) {
    const auto parse_key = [](const std::string& key) {
      return make_cell_key(key, parse_outcome_mutation_key(key).value_or(""));
    };
    v1::CommitResponse response;
    response.set_outcome(v1::OUTCOME_CONDITION_FAILED);
    for (const v1::Condition& condition : request.conditions()) {
      if (get_cell(parse_key(condition.key())).version != condition.version()) return response;
    }
    for (const v1::Mutation& mutation : request.mutations()) {
      OutcomeCell& cell = state.cells[parse_key(mutation.key())] = {.version = ++version_};
      EXPECT_TRUE(cell.outcome.emplace().ParseFromString(mutation.put().data()));
    }
    response.set_outcome(v1::OUTCOME_COMMITTED);
    return response;
  }

  void run_commit(RequestContext context, const v1::CommitRequest& request, const CommitCompletion& done) {
    if (interleave_commit) std::exchange(interleave_commit, {})();
    if (request.transaction_id().empty()) return done(write_cells(request), false);
    const wire::TransactionPlan plan = make_transaction_plan(map_, request, 0);
    std::set<CellKey> cell_keys;
    for (const wire::Lock& part : plan.parts()) {
      if (part.stores_outcome())
        cell_keys.emplace(part.volume() == 1 ? "north" : "south", request.transaction_id());
    }
    for (const CellKey& key : cell_keys) {
      if (const auto outcome = get_cell(key).outcome) {
        if (is_outcome_of(plan, *outcome)) return done(outcome->response(), true);
        return done(tl::unexpected(make_used_id_error(request.transaction_id())), true);
      }
    }
    wire::StoredOutcome outcome;
    outcome.set_request_hash(plan.request_hash());
    outcome.set_condition_mode(plan.condition_mode());
    if (context.write_prefixes != nullptr) *outcome.mutable_write_prefixes() = *context.write_prefixes;
    if (!outcome.write_prefixes().empty()) outcome.set_mutated_keys(compute_mutated_keys_filter(request));
    if (plan.has_helper()) *outcome.mutable_helper() = plan.helper();
    if (std::ranges::count(request.conditions(), kStaleVersion, &v1::Condition::version) > 0) {
      outcome.mutable_response()->set_outcome(v1::OUTCOME_CONDITION_FAILED);
      for (const CellKey& key : cell_keys) state.cells[key] = {++version_, outcome};
      return done(outcome.response(), false);
    }
    *outcome.mutable_writes() = plan.writes();
    outcome.mutable_response()->set_outcome(v1::OUTCOME_COMMITTED);
    outcome.mutable_response()->set_version(++version_);
    for (const CellKey& key : cell_keys) state.cells[key] = {version_, outcome};
    for (const v1::Mutation& mutation : request.mutations()) {
      Record& record = state.records[mutation.key()];
      record.value = mutation.has_delete_() ? 0 : version_;
      record.ancestry[version_] = mutation.has_delete_();
    }
    ++execution_count;
    done(outcome.response(), false);
  }

  void read_outcomes(RequestContext, const std::vector<OutcomeQuery>& queries,
                     const Completion<std::vector<OutcomeCell>>& done) {
    ++read_count;
    if (read_error) return done(tl::unexpected(*read_error));
    std::vector<OutcomeCell> cells;
    cells.reserve(queries.size());
    for (const OutcomeQuery& query : queries)
      cells.push_back(get_cell(make_cell_key(query.key, query.transaction_id)));
    if (interleave_read) std::exchange(interleave_read, {})();
    done(cells);
  }

  Timestamp version_;
  wire::MapUpdate update_;
  ClusterMap map_;
  RestoreGuard guard_{
      map_,
      {std::bind_front(&RestoreModel::run_commit, this), std::bind_front(&RestoreModel::read_outcomes, this),
       [](RequestContext, const wire::StoredOutcome& outcome, const Completion<v1::CommitResponse>& done) {
         done(outcome.response());
       }}};
};

}  // namespace twinstore
