#include "sim/recording_client.h"

#include "sim/exactly_once_model.h"
#include "sim/seed.h"

namespace twinstore::sim {
namespace {

// Status may rest on reports of this age. It covers the detection of a hung disk.
constexpr Duration kMaxEvidenceAge = 3s;

}  // namespace

template <typename Response>
void RecordingClient::trace_result(std::string_view call, Time start, const Result<Response>& result) const {
  world_.add_to_digest(result ? result->ByteSizeLong() : static_cast<uint64_t>(result.error().code));
  if (!world_.is_tracing()) return;
  world_.trace(
      "{} from {:.6f}: {}", call, std::chrono::duration<double>(start).count(),
      result ? result->ShortDebugString().substr(0, 400)
             : fmt::format("error {}: {}", static_cast<int>(result.error().code), result.error().message));
}

void RecordingClient::get(const std::vector<std::string>& keys, CallOptions options,
                          Completion<v1::GetResponse> done) {
  v1::GetRequest request;
  request.mutable_keys()->Add(keys.begin(), keys.end());
  client_.get(request, options,
              [this, start = world_.now(), done = std::move(done)](Result<v1::GetResponse> response) {
                trace_result("get", start, response);
                if (response) history_.record_get(*response, start, world_.now());
                done(std::move(response));
              });
}

void RecordingClient::commit(const v1::CommitRequest& request, CallOptions options,
                             Completion<v1::CommitResponse> done) {
  if (world_.is_tracing()) world_.trace("commit {}", request.ShortDebugString().substr(0, 600));
  const OperationIndex index =
      history_.begin_commit(request, world_.now(), options.priority.value_or(WorkClass::kCounter));
  v1::CommitRequest sent = request;
  if (draw_bulk_load(cluster_.get_options().seed, world_.get_random())) sent.set_is_bulk_load(true);
  client_.commit(sent, options,
                 [this, index, id = request.transaction_id(), start = world_.now(),
                  done = std::move(done)](Result<v1::CommitResponse> response) {
                   trace_result("commit " + id, start, response);
                   finish_commit(index, id, response);
                   done(std::move(response));
                 });
}

void RecordingClient::finish_commit(OperationIndex index, const std::string& transaction_id,
                                    const Result<v1::CommitResponse>& response) {
  history_.finish_commit(index, response, world_.now());
  if (response && response->outcome() == v1::OUTCOME_COMMITTED && !transaction_id.empty()) {
    cluster_.get_checker().check_acknowledgement(transaction_id, *response);
  }
}

void RecordingClient::get_transaction(const v1::CommitRequest& request, CallOptions options,
                                      Completion<v1::CommitResponse> done) {
  v1::GetTransactionRequest query;
  query.set_transaction_id(request.transaction_id());
  if (request.outcome_key().empty()) {
    query.set_key(request.mutations(0).key());
  } else {
    query.set_outcome_key(request.outcome_key());
  }
  client_.get_transaction(
      query, options,
      [this, request, start = world_.now(), done = std::move(done)](Result<v1::CommitResponse> response) {
        trace_result("get_transaction " + request.transaction_id(), start, response);
        // To the history checker, a stored outcome is the same as the reply to a resend.
        if (response && response->outcome() != v1::OUTCOME_NOT_FOUND) {
          finish_commit(history_.begin_commit(request, start), request.transaction_id(), response);
        }
        done(std::move(response));
      });
}

void RecordingClient::scan(v1::ScanRequest request, CallOptions options, Completion<v1::ScanResponse> done) {
  scan_pages(std::move(request), options, {},
             [this, start = world_.now(), done = std::move(done)](Result<v1::ScanResponse> response) {
               trace_result("scan", start, response);
               if (response) history_.record_snapshot(*response, start, world_.now());
               done(std::move(response));
             });
}

void RecordingClient::scan_pages(v1::ScanRequest request, CallOptions options, v1::ScanResponse pages,
                                 Completion<v1::ScanResponse> done) {
  client_.scan(request, options, [=, this](Result<v1::ScanResponse> page) mutable {
    if (!page) return done(std::move(page));
    for (const v1::Record& record : page->records()) {
      // The history lacks the writes of that workload.
      if (record.key().find(kExactlyOnceKeyMarker) == std::string::npos) *pages.add_records() = record;
    }
    if (page->next_page_token().empty()) return done(std::move(pages));
    request.set_page_token(page->next_page_token());
    scan_pages(std::move(request), options, std::move(pages), std::move(done));
  });
}

void RecordingClient::get_status(CallOptions options, Completion<v1::GetStatusResponse> done) {
  client_.call_admin<v1::GetStatusResponse>(
      "GetStatus", v1::GetStatusRequest(), options,
      [this, start = world_.now(), done = std::move(done)](Result<v1::GetStatusResponse> status) {
        if (status)
          world_.trace("status at map {}: {}", status->map_revision(), v1::Health_Name(status->health()));
        // A report that the network has delayed is still the latest evidence when it arrives.
        const Time evidence_time = cluster_.get_network().find_earliest_send_time(start - kMaxEvidenceAge);
        if (status) cluster_.get_checker().check_status(*status, evidence_time);
        done(std::move(status));
      });
}

}  // namespace twinstore::sim
