#pragma once

#include <map>

#include "transaction/hybrid_clock.h"
#include "transaction/owner_call.h"
#include "transaction/read_coordinator.h"
#include "transaction/volume_state.h"
#include "transaction/vote_tally.h"

namespace twinstore {

// Runs client commits: sends an attempt's prepares in parallel, and replies once all are committed. It
// keeps no durable state; participants resolve what it leaves unfinished.
class CommitCoordinator {
 public:
  CommitCoordinator(const NodeContext& context, HybridClock& clock, ReadCoordinator& reads)
      : context_(context), clock_(clock), reads_(reads), next_id_(context.runtime.generate_random()) {}

  // `done` runs by the deadline, possibly inline.
  void commit(RequestContext request, v1::CommitRequest body, Completion<v1::CommitResponse> done);

  void handle_vote(wire::Vote& vote);
  void handle_prepare_request(const wire::PrepareRequest& request);
  void handle_wound(const wire::Wound& wound);
  // Collects the prepares' timestamps before they are mirrored, and sends the participants their maximum.
  void handle_contention(const wire::Contention& contention);
  // Also call after a map change.
  void tick();

 private:
  struct Part {
    wire::Prepare prepare;
    OwnerCall call;
  };

  struct Transaction {
    RequestContext request;
    Completion<v1::CommitResponse> done;
    // The first is the first mutation's volume.
    std::vector<Part> parts;
    // The request hash of an outcome that disk format 2 stored.
    uint64_t format2_hash = 0;
    std::optional<VoteTally> tally;
    // While it exists no prepare goes to a new owner, which would choose another timestamp.
    std::unique_ptr<VoteTally> tentative_tally;
    // Two owners of one volume may have prepared the attempt.
    bool has_changed_owner = false;
    bool is_wounded = false;
    // An earlier attempt ended without a known decision, so "nothing applied" cannot be promised (C6).
    bool has_unknown_attempt = false;
    // The reply to send once the current attempt has stored it as the outcome.
    std::optional<Result<v1::CommitResponse>> failure;
  };
  using TransactionPointer = std::unique_ptr<Transaction>;

  static void list_participants(std::vector<Part>& parts);
  void start_attempt(TransactionPointer transaction);
  void send_prepare(Transaction& transaction, Part& part);
  // Sends the prepare to a new owner, and otherwise only a probe: a large prepare may still be crossing the
  // link, where a duplicate would lengthen the queue.
  void request_vote(Transaction& transaction, Part& part);
  void add_tentative_vote(Transaction& transaction, const wire::Vote& vote);
  // Calls `visit` with each part whose volume has not voted.
  template <typename Visitor>
  static void visit_unanswered_parts(Transaction& transaction, Visitor visit);
  void send_decision(const Transaction& transaction, const wire::Decision& decision);
  void abandon_attempt(Transaction& transaction);
  void handle_refusal(TransactionPointer transaction, wire::Vote& vote);
  void store_failure(TransactionPointer transaction, wire::Vote& vote);
  static void fail(const Transaction& transaction, Error error);

  const NodeContext& context_;
  HybridClock& clock_;
  ReadCoordinator& reads_;
  AttemptId next_id_;
  std::map<AttemptId, TransactionPointer> attempts_;
};

}  // namespace twinstore
