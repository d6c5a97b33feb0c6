#include "node/transaction_service.h"

#include <map>
#include <span>

#include "common/keys.h"
#include "common/text.h"
#include "node/request_validation.h"
#include "transaction/record_cell.h"
#include "transaction/split_outcome.h"
#include "upgrade/node/old_outcomes.h"

namespace twinstore {
namespace {

// A call starts again if a cell changes between its read and its write.
constexpr int kMaxPassCount = 8;

// Reports the answer of `verdict`, with the results that other keyspaces store for it.
void report_verdict(const OutcomeBackend& backend, RequestContext context, Verdict verdict,
                    Completion<v1::CommitResponse> done) {
  if (verdict.state == NameState::kFree) {
    v1::CommitResponse not_found;
    not_found.set_outcome(v1::OUTCOME_NOT_FOUND);
    return done(std::move(not_found));
  }
  if (!verdict.answer) return done(tl::unexpected(verdict.answer.error()));
  wire::StoredOutcome& outcome = *verdict.answer;
  if (outcome.result_keyspaces().empty())
    return backend.report_outcome(context, std::move(outcome), std::move(done));
  const std::vector<OutcomeCellId> all_cells =
      list_outcome_cells(get_transaction_id(verdict.cell_id), outcome);
  std::vector<OutcomeCellId> cells;
  for (const std::string& keyspace : outcome.result_keyspaces()) {
    // A restore into another cluster may have left the keyspace out.
    if (backend.map.find_keyspace(keyspace) == nullptr) continue;
    const auto cell = std::ranges::find(all_cells, keyspace, &OutcomeCellId::keyspace);
    cells.push_back(cell != all_cells.end() ? *cell : OutcomeCellId{keyspace, verdict.cell_id});
  }
  outcome.mutable_response()->clear_results();
  backend.read_cells(context, cells,
                     [cells, whole = std::move(outcome),
                      done = std::move(done)](const Result<std::vector<OutcomeCell>>& parts) mutable {
                       if (!parts) return done(tl::unexpected(parts.error()));
                       for (size_t index = 0; index < cells.size(); ++index) {
                         if (const auto& part = (*parts)[index].outcome; part && is_same_commit(*part, whole))
                           add_keyspace_results(*part, cells[index].keyspace, whole);
                       }
                       done(std::move(*whole.mutable_response()));
                     });
}

// Whether a split since `split_revision` may have moved some keys of the refused request to another volume.
bool is_refused_after_split(const ClusterMap& map, Revision split_revision,
                            const Result<v1::CommitResponse>& result) {
  return !result && result.error().code == ErrorCode::kUnavailable &&
         split_revision != map.get_splits().get_revision();
}

// The cells of some names, and their verdict without the old outcomes.
struct NameReading {
  Verdict verdict;
  bool has_old_outcome = false;
  OutcomeCell first_cell;
  // Keyspace names that another caller's transaction has, and that the request can do without.
  std::vector<std::string> foreign_names;
};

// A transaction without an explicit outcome key has each of its names as one.
bool have_common_outcome_key(const wire::StoredOutcome& first, const wire::StoredOutcome& second) {
  const auto list_keys = [](const wire::StoredOutcome& outcome) {
    return std::span(outcome.names().data(), outcome.has_outcome_key() ? 1 : outcome.names().size());
  };
  const auto is_equal = [](const std::string* left, const std::string* right) { return *left == *right; };
  const auto keys = list_keys(first);
  return std::ranges::find_first_of(keys, list_keys(second), is_equal) != keys.end();
}

// Several transactions may use one keyspace name, so its cell is evidence about `request` only if both have
// the same outcome key, or the caller could have sent both.
void add_keyspace_verdict(const RequestContext& caller, const OutcomeCellId& cell,
                          const wire::StoredOutcome& outcome, const wire::StoredOutcome& request,
                          NameReading& reading) {
  const std::string name = cell.keyspace + '/';
  const bool has_own_name = request.has_outcome_key() && request.names(0) != name;
  if (has_own_name && reading.verdict.has_commit()) return;
  const bool is_foreign = outcome.has_outcome_key() && !may_write_prefix(caller, outcome.names(0));
  if (is_foreign && has_own_name && get_name_state(outcome) != NameState::kFree)
    return reading.foreign_names.push_back(name);
  Verdict verdict = judge_outcome(cell.id, outcome, &request);
  if (verdict.state == NameState::kCommitted &&
      (is_foreign || (!verdict.answer && !have_common_outcome_key(request, outcome))))
    verdict = make_uncertain_verdict(
        cell.id, outcome, "under another outcome key; if this is another transaction, pass its outcomeKey");
  reading.verdict = choose_verdict(std::move(reading.verdict), std::move(verdict));
}

void read_names(const OutcomeBackend& backend, RequestContext context, const std::string& transaction_id,
                const std::vector<std::string>& names, std::optional<wire::StoredOutcome> request,
                Completion<NameReading> done) {
  std::vector<OutcomeCellId> ids;
  ids.reserve(names.size());
  for (const std::string& name : names) ids.push_back(make_name_cell(transaction_id, name));
  backend.read_cells(context, ids,
                     [context, names, ids, request = std::move(request),
                      done = std::move(done)](const Result<std::vector<OutcomeCell>>& cells) {
                       if (!cells) return done(tl::unexpected(cells.error()));
                       NameReading reading{.first_cell = cells->empty() ? OutcomeCell() : cells->front()};
                       for (size_t index = 0; index < ids.size(); ++index) {
                         const std::optional<wire::StoredOutcome>& outcome = (*cells)[index].outcome;
                         if (!outcome) continue;
                         reading.has_old_outcome |= is_old_outcome(*outcome);
                         if (is_old_outcome(*outcome)) continue;
                         if (request && is_keyspace_name(names[index])) {
                           add_keyspace_verdict(context, ids[index], *outcome, *request, reading);
                         } else {
                           reading.verdict = choose_verdict(
                               std::move(reading.verdict),
                               judge_outcome(ids[index].id, *outcome, request ? &*request : nullptr));
                         }
                       }
                       done(std::move(reading));
                     });
}

class CommitCall : public std::enable_shared_from_this<CommitCall> {
 public:
  CommitCall(const OutcomeBackend& backend, RequestContext context, v1::CommitRequest request,
             Result<> permission, Completion<v1::CommitResponse> done)
      : backend_(backend),
        context_(context),
        request_(std::move(request)),
        permission_(std::move(permission)),
        done_(std::move(done)),
        options_{.names = list_transaction_names(context_, request_)} {}

  void start() {
    if (request_.mutations().empty()) return run_request();
    if (options_.names.empty()) {
      permission_ = make_error(
          ErrorCode::kInvalidArgument,
          "outcomeKey is required, because the token may not write the whole of each mutated "
          "keyspace; set it to a key that the token may write, and send the same one in every resend. A "
          "client library before 0.3.0 cannot send it, and must be upgraded");
    }
    permission_ && !needs_old_outcomes(backend_.map, request_) ? run_request() : read_outcomes();
  }

 private:
  void run_request() {
    split_revision_ = backend_.map.get_splits().get_revision();
    backend_.commit(context_, request_, options_,
                    [self = shared_from_this()](Result<v1::CommitResponse> result, bool is_stored) {
                      if (!is_stored) return self->handle_result(std::move(result));
                      // That commit may be of another send of this request.
                      if (result->outcome() == v1::OUTCOME_COMMITTED) record_possible_write(self->context_);
                      self->read_outcomes();
                    });
  }

  void handle_result(Result<v1::CommitResponse> result) {
    if (is_refused_after_split(backend_.map, split_revision_, result)) return run_request();
    if (result || result.error().code != ErrorCode::kFailedPrecondition) return done_(std::move(result));
    // A restore's refusal can arrive before the vote that has a stored outcome.
    permission_ = tl::unexpected(result.error());
    read_outcomes();
  }

  void read_outcomes() {
    if (++pass_count_ > kMaxPassCount) return report_error(make_cell_conflict_error());
    wire::StoredOutcome planned = make_transaction_plan(backend_.map, request_, options_, 0).outcome();
    read_names(backend_, context_, request_.transaction_id(), options_.names, std::move(planned),
               [self = shared_from_this()](Result<NameReading> reading) {
                 reading ? self->add_old_outcomes(std::move(*reading)) : self->report_error(reading.error());
               });
  }

  void add_old_outcomes(NameReading reading) {
    for (const std::string& name : reading.foreign_names) std::erase(options_.names, name);
    if (reading.verdict.has_commit() ||
        !(reading.has_old_outcome || needs_old_outcomes(backend_.map, request_) ||
          (options_.names.empty() && may_have_old_outcomes(backend_.map))))
      return apply_verdict(std::move(reading.verdict));
    options_.ignores_old_outcomes = true;
    judge_old_outcomes(
        backend_, context_, request_, options_.names,
        [self = shared_from_this(), verdict = std::move(reading.verdict)](Result<Verdict> old) {
          old ? self->apply_verdict(choose_verdict(verdict, std::move(*old)))
              : self->report_error(old.error());
        });
  }

  void apply_verdict(Verdict verdict) {
    if (verdict.state == NameState::kFree)
      return permission_ ? run_request() : report_error(permission_.error());
    // A failed attempt, or a commit that is not this request's, is the answer to every send of it.
    if (verdict.state == NameState::kFailed || !verdict.answer) record_possible_write(context_, false);
    report_verdict(backend_, context_, std::move(verdict), done_);
  }

  void report_error(Error error) const { done_(tl::unexpected(std::move(error))); }

  const OutcomeBackend& backend_;
  const RequestContext context_;
  const v1::CommitRequest request_;
  Result<> permission_;
  const Completion<v1::CommitResponse> done_;
  CommitOptions options_;
  int pass_count_ = 0;
  // When the request last ran.
  Revision split_revision_ = 0;
};

class LookupCall : public std::enable_shared_from_this<LookupCall> {
 public:
  LookupCall(const OutcomeBackend& backend, RequestContext context, v1::GetTransactionRequest request,
             bool may_read_keyspace, Completion<v1::CommitResponse> done)
      : backend_(backend),
        context_(context),
        request_(std::move(request)),
        may_read_keyspace_(may_read_keyspace),
        done_(std::move(done)) {}

  void start() {
    if (++pass_count_ > kMaxPassCount) return done_(tl::unexpected(make_cell_conflict_error()));
    read_names(backend_, context_, request_.transaction_id(),
               {is_by_mutated_key() ? get_keyspace_key() : get_key()}, std::nullopt,
               bind_step(&LookupCall::add_old_outcomes));
  }

 private:
  // Returns a completion that passes a value to `step`, and an error to the caller.
  template <typename Value>
  Completion<Value> bind_step(void (LookupCall::*step)(Value)) {
    return [self = shared_from_this(), step](Result<Value> value) {
      value ? std::invoke(step, self, std::move(*value)) : self->done_(tl::unexpected(value.error()));
    };
  }

  [[nodiscard]] bool is_by_mutated_key() const { return request_.outcome_key().empty(); }
  [[nodiscard]] const std::string& get_key() const {
    return is_by_mutated_key() ? request_.key() : request_.outcome_key();
  }

  [[nodiscard]] std::string get_keyspace_key() const {
    return std::string(get_keyspace_name(get_key())) + '/';
  }

  void add_old_outcomes(NameReading reading) {
    verdict_ = std::move(reading.verdict);
    cell_ = std::move(reading.first_cell);
    if (verdict_.has_commit() || !(reading.has_old_outcome || may_have_old_outcomes(backend_.map)))
      return add_verdict({});
    judge_old_outcomes(backend_, context_, request_, bind_step(&LookupCall::add_verdict));
  }

  void add_verdict(Verdict verdict) {
    const bool has_old_commit = verdict.has_commit();
    has_old_verdict_ = verdict.state > verdict_.state;
    verdict_ = choose_verdict(std::move(verdict_), std::move(verdict));
    if (request_.abort_if_absent() && verdict_.state < NameState::kAborted) return check_keyspace_name();
    if (!is_by_mutated_key() || has_old_commit) return report_answer();
    if (cell_.outcome) add_candidate(request_.transaction_id(), *cell_.outcome);
    // The caller could have sent that commit, so it needs no other volume.
    if (verdict_.has_commit() && !candidates_.empty() && may_write_prefix(context_, get_keyspace_key()))
      return report_answer();
    scan_cells(make_outcome_key(request_.transaction_id()) + '\0');
  }

  // A caller who has sent no outcome key may take a mutated key for it. An abort of that name would hide the
  // commit.
  void check_keyspace_name() {
    if (is_keyspace_name(get_key()) || !may_write_prefix(context_, get_keyspace_key())) return store_abort();
    read_names(backend_, context_, request_.transaction_id(), {get_keyspace_key()}, std::nullopt,
               bind_step(&LookupCall::abort_unless_written));
  }

  void abort_unless_written(
      NameReading reading) {  // NOLINT(performance-unnecessary-value-param): see bind_step()
    for (const wire::StoredOutcome& commit :
         list_commits(reading.first_cell.outcome.value_or(wire::StoredOutcome()))) {
      // If it has the aborted name too, it committed after that was read, and the abort's condition fails.
      if (is_old_outcome(commit) || commit.names(0) == get_key() ||
          !may_write_prefix(context_, commit.names(0)) ||
          find_write_state(decode_spans(commit), KeyRange::from_key(get_key())).value_or(kReverted) ==
              kReverted)
        continue;
      return done_(
          make_error(ErrorCode::kFailedPrecondition,
                     "nothing was aborted, because a transaction with transactionId {} and the key {} has "
                     "committed under the outcomeKey {}",
                     quote_text(request_.transaction_id()), quote_text(get_key()),
                     quote_text(commit.has_outcome_key() ? commit.names(0) : get_keyspace_key())));
    }
    store_abort();
  }

  void store_abort() {
    wire::StoredOutcome outcome;
    outcome.add_names(get_key());
    outcome.set_is_aborted(true);
    outcome.mutable_response()->set_outcome(v1::OUTCOME_ABORTED);
    v1::CommitRequest write;
    add_cell_write(make_name_cell(request_.transaction_id(), get_key()), cell_.version, outcome, write);
    backend_.commit(context_, write, {},
                    [self = shared_from_this(), aborted = outcome.response(),
                     split_revision = backend_.map.get_splits().get_revision()](
                        const Result<v1::CommitResponse>& result, bool) {
                      if (is_refused_after_split(self->backend_.map, split_revision, result))
                        return self->start();
                      if (!result) return self->done_(result);
                      result->outcome() == v1::OUTCOME_COMMITTED ? self->done_(aborted) : self->start();
                    });
  }

  // Reads the id's other cells in the keyspace of the mutated key. Each commit that mutated it has one.
  void scan_cells(std::string start_key) {
    v1::ScanRequest scan;
    scan.set_outcome_keyspace(std::string(get_keyspace_name(get_key())));
    scan.set_start_key(std::move(start_key));
    scan.set_end_key(make_outcome_key(request_.transaction_id()) + '\x01');
    scan.set_single_page(true);
    RequestContext context = context_;
    // A report's scan may be stale.
    if (context.priority == WorkClass::kReport) context.priority = WorkClass::kBatch;
    backend_.scan(context, scan, bind_step(&LookupCall::add_page));
  }

  void add_candidate(const std::string& cell_id, const wire::StoredOutcome& outcome) {
    const auto mutates_key = [&](const wire::StoredOutcome& part) {
      return find_write_state(decode_spans(part), KeyRange::from_key(get_key())).has_value();
    };
    if (is_old_outcome(outcome) || (outcome.names(0) != get_key() && !mutates_key(outcome) &&
                                    std::ranges::none_of(outcome.other_commits(), mutates_key)))
      return;
    Verdict verdict = judge_outcome(cell_id, outcome, nullptr);
    if (verdict.state == NameState::kFree) return;
    Verdict& candidate = candidates_[outcome.names(0)];
    candidate = choose_verdict(std::move(candidate), std::move(verdict));
  }

  void add_page(v1::ScanResponse page) {  // NOLINT(performance-unnecessary-value-param): see bind_step()
    for (const v1::Record& record : page.records()) {
      if (const auto outcome = decode_outcome(record))
        add_candidate(record.key().substr(kFirstOutcomeKey.size()), *outcome);
    }
    page.next_start_key().empty() ? choose_candidate() : scan_cells(page.next_start_key());
  }

  void choose_candidate() {
    // The keyspace's transaction has not mutated the key. A writer cannot have sent it under a name that it
    // may not write, and a reader must not learn of it.
    const bool may_use_name = may_read_keyspace_ && may_write_prefix(context_, get_keyspace_key());
    if (!candidates_.empty() || (!has_old_verdict_ && !may_use_name)) verdict_ = {};
    for (auto& [name, candidate] : candidates_)
      verdict_ = choose_verdict(std::move(verdict_), std::move(candidate));
    if (verdict_.has_commit() && !candidates_.empty() &&
        (candidates_.size() > 1 || !may_write_prefix(context_, candidates_.begin()->first))) {
      return done_(make_error(ErrorCode::kFailedPrecondition,
                              "a transaction with transactionId {} and the key {} has committed, but may not "
                              "be yours; pass outcomeKey",
                              quote_text(request_.transaction_id()), quote_text(get_key())));
    }
    if (verdict_.state != NameState::kFailed || !verdict_.answer->has_outcome_key()) return report_answer();
    // A later attempt may have mutated other keyspaces, and so have left this failure in place.
    v1::GetTransactionRequest by_name;
    by_name.set_transaction_id(request_.transaction_id());
    by_name.set_outcome_key(verdict_.answer->names(0));
    if (backend_.map.find_keyspace(get_keyspace_name(by_name.outcome_key())) == nullptr)
      return report_answer();
    look_up_transaction(backend_, context_, std::move(by_name), may_read_keyspace_, done_);
  }

  void report_answer() { report_verdict(backend_, context_, std::move(verdict_), done_); }

  const OutcomeBackend& backend_;
  const RequestContext context_;
  const v1::GetTransactionRequest request_;
  const bool may_read_keyspace_;
  const Completion<v1::CommitResponse> done_;
  // The cell of the outcome key, or of the mutated key's keyspace, and the verdict so far.
  OutcomeCell cell_;
  Verdict verdict_;
  // That verdict is of an outcome from before names.
  bool has_old_verdict_ = false;
  // By their first name, the transactions that have the mutated key as a mutation or as their outcome key.
  std::map<std::string, Verdict> candidates_;
  int pass_count_ = 0;
};

}  // namespace

void commit_transaction(const OutcomeBackend& backend, RequestContext context, v1::CommitRequest request,
                        Result<> permission, Completion<v1::CommitResponse> done) {
  merge_adds(request);
  std::make_shared<CommitCall>(backend, context, std::move(request), std::move(permission), std::move(done))
      ->start();
}

void look_up_transaction(const OutcomeBackend& backend, RequestContext context,
                         v1::GetTransactionRequest request, bool may_read_keyspace,
                         Completion<v1::CommitResponse> done) {
  std::make_shared<LookupCall>(backend, context, std::move(request), may_read_keyspace, std::move(done))
      ->start();
}

}  // namespace twinstore
