#pragma once

#include <absl/container/inlined_vector.h>

#include <map>

#include "transaction/copy_reader.h"
#include "transaction/owner_call.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

struct OutcomeQuery {
  VolumeId volume = 0;
  std::string cell_id;
};

struct OutcomeCell {
  // 0 if the cell is absent.
  Timestamp version = 0;
  std::optional<wire::StoredOutcome> outcome;
};

// Collects the records of client reads from their volumes' owners. Completions run by the deadline, and
// possibly inline.
class ReadCoordinator {
 public:
  explicit ReadCoordinator(const NodeContext& context)
      : context_(context), next_id_(context.runtime.generate_random()) {}

  void get(RequestContext request, v1::GetRequest keys, Completion<v1::GetResponse> done);
  // Returns one cell for each query.
  void read_outcomes(RequestContext request, const std::vector<OutcomeQuery>& queries,
                     Completion<std::vector<OutcomeCell>> done);
  // Turns a stored outcome into its reply, reading the current records of its conflicts.
  void report_outcome(RequestContext request, wire::StoredOutcome outcome,
                      Completion<v1::CommitResponse> done);

  void handle_reply(wire::ReadReply& reply);
  // Also call after a map change.
  void tick();

  [[nodiscard]] CopyReader& get_copy_reader() { return copies_; }

 private:
  struct Part {
    // Indexes into the response's records.
    absl::InlinedVector<int, 4> indexes;
    // Until a copy has been asked, or has been found not worth asking.
    bool may_use_copy = false;
    bool is_at_copy = false;
    // As in wire::Read.
    uint32_t split_count = 0;
    bool is_sent = false;
    OwnerCall call;
  };

  struct PendingRead {
    RequestContext request;
    // As in wire::Read.
    uint32_t office_hash = 0;
    v1::GetResponse response;
    std::map<VolumeId, Part> parts;
    size_t bytes = 0;
    // A part was not sent, and the next tick fails the read.
    bool is_link_busy = false;
    MemoryBudget::Reservation memory;
    Completion<v1::GetResponse> done;
  };

  // For cells that exceed the size of one reply.
  void read_outcomes_in_halves(RequestContext request, const std::vector<OutcomeQuery>& queries,
                               Completion<std::vector<OutcomeCell>> done);
  // Adds the response's record at `index` to the part of `volume`.
  Part& add_to_part(PendingRead& read, VolumeId volume, int index) const;
  // Divides the unanswered parts again, if one of their volumes has been split. Returns whether it did.
  bool follow_splits(PendingRead& read) const;
  void start(PendingRead read);
  void send_parts(uint64_t id, PendingRead& read, Time now);
  bool try_ask_copy(uint64_t id, const PendingRead& read, VolumeId volume, const Part& part);
  void handle_copy_reply(uint64_t id, VolumeId volume, std::optional<wire::CopyReadReply> copy_reply);
  void send_part(uint64_t id, PendingRead& read, VolumeId volume, Part& part);
  // Tells the owners across the link not to send the unanswered parts. Each would otherwise keep another read
  // from its link's queue, and thereby waste that read's other parts too.
  void cancel_parts(uint64_t id, const PendingRead& read) const;
  [[nodiscard]] Result<> check_progress(const PendingRead& read, Time now) const;

  const NodeContext& context_;
  CopyReader copies_{context_};
  uint64_t next_id_;
  std::map<uint64_t, PendingRead> reads_;
};

}  // namespace twinstore
