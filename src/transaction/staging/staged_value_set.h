#pragma once

#include <list>

#include "transaction/owner_context.h"
#include "transaction/staging/staged_value.h"

namespace twinstore {

// The values that an owner has staged in its volume's log. It deletes each once no record can refer to it.
class StagedValueSet {
 public:
  // Keep values from being deleted.
  using Pins = std::vector<std::shared_ptr<const void>>;

  StagedValueSet(OwnerContext& owner, Replica& replica);
  ~StagedValueSet();

  // Call once, with the records that the takeover will replay. `done` receives them without the puts whose
  // values are lost, and may run inline.
  void inherit_values(std::vector<wire::Commit> commits, std::function<void(std::vector<wire::Commit>)> done);
  void handle_request(NodeId sender, const wire::StageRequest& request);

  // Call before a vote, and keep the pins until the attempt is aborted or logged (V2). Fails unless each
  // value to which `mutations` refer has committed in the current epoch (V1).
  [[nodiscard]] bool try_pin(std::string_view mutations, Pins& pins) const;
  // Replaces the references in `commit`, and returns their values.
  ValueOffsets resolve_commit(wire::Commit& commit) {
    return values_.empty() ? ValueOffsets() : resolve_references(commit);
  }

  // Call only once the takeover has logged the inherited records (V3).
  void tick();

 private:
  struct Value {
    Payload bytes;
    MemoryBudget::Reservation memory;
    // In which its latest staging committed; 0 if it is inherited, or while `is_uncommitted`.
    Epoch epoch = 0;
    bool is_uncommitted = false;
    Time expiry{};
  };

  struct Request {
    NodeId sender = 0;
    uint64_t call_id = 0;
    std::vector<ValueId> ids;
    WorkClass priority{};
    // Until then it may wait for credit, and for its values to commit.
    Time refusal_time{};
    Time expiry{};
  };

  [[nodiscard]] bool is_staged(const ValueId& id) const;
  ValueOffsets resolve_references(wire::Commit& commit);
  void advance_requests();
  // Empty while the request must wait.
  std::optional<wire::StageReply::Status> advance_request(const Request& request);
  void log_value(const ValueId& id, Value& value);
  void handle_applied_command(std::string_view message);
  // Deletes the staged cells that earlier owners have left.
  void sweep_cells(std::string start_key);

  OwnerContext& owner_;
  Replica& replica_;
  // A value is pinned while its pointer has copies.
  std::map<ValueId, std::shared_ptr<Value>> values_;
  // In order of arrival.
  std::list<Request> requests_;
  size_t uncommitted_bytes_ = 0;
  // Until the takeover's values are read.
  std::optional<StagedValueLoader> loader_;
  Time sweep_time_;
  bool is_advance_posted_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
