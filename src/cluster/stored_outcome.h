#pragma once

// The cells that hold a transaction's outcome, and what a stored outcome means.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/key_range.h"
#include "twinstore/wire/outcome.pb.h"

namespace twinstore {

// `id` is the transaction id and a suffix. The suffix is empty for a keyspace name, U+0000 and the outcome
// key for any other name, and two U+0000 and the hashes for a copy.
struct OutcomeCellId {
  std::string keyspace;
  std::string id;

  auto operator<=>(const OutcomeCellId&) const = default;
};

// Whether the outcome key `name` has the form "KEYSPACE/".
bool is_keyspace_name(std::string_view name);
OutcomeCellId make_name_cell(std::string_view transaction_id, std::string_view name);
// An element of StoredOutcome.copies, whose cell is in the volume of `mutated_key`.
std::string make_outcome_copy(std::string_view mutated_key, std::string_view outcome_key);
// The cells of its names, and then those of its copies.
std::vector<OutcomeCellId> list_outcome_cells(std::string_view transaction_id,
                                              const wire::StoredOutcome& outcome);
std::string_view get_transaction_id(std::string_view cell_id);
// `cell_id` may also be only the suffix.
bool is_copy_cell(std::string_view cell_id);
// Selects the cell's volume as compute_placement_hash() does a record's. Stored data depends on this
// function.
uint64_t compute_cell_placement_hash(std::string_view cell_id);

// The cell of this reserved id has the version of its keyspace's latest commit with an undo_version. A
// condition on it holds for any version up to the condition's.
inline constexpr std::string_view kUndoFenceId{"\0undo", 5};

using WriteState = wire::KeySpan::State;
inline constexpr WriteState kInEffect = wire::KeySpan::STATE_IN_EFFECT;
inline constexpr WriteState kUncertain = wire::KeySpan::STATE_UNCERTAIN;
inline constexpr WriteState kReverted = wire::KeySpan::STATE_REVERTED;

struct WriteSpan {
  KeyRange keys;
  WriteState state = kInEffect;
};
// Disjoint, and in key order.
using WriteSpans = std::vector<WriteSpan>;

// These three convert to and from StoredOutcome.key_spans.
std::string encode_mutated_keys(const v1::CommitRequest& request);
std::string encode_spans(const WriteSpans& spans);
WriteSpans decode_spans(const wire::StoredOutcome& outcome);
// The state that all spans within `keys` have, or else kUncertain. Empty if there is no such span.
std::optional<WriteState> find_write_state(const WriteSpans& spans, const KeyRange& keys);

// Empty unless `value` is a well-formed outcome.
std::optional<wire::StoredOutcome> parse_outcome(const std::string& value);

inline bool is_committed(const wire::StoredOutcome& outcome) {
  return outcome.response().outcome() == v1::OUTCOME_COMMITTED;
}
// Whether it is from before disk format 5.
inline bool is_old_outcome(const wire::StoredOutcome& outcome) { return outcome.names().empty(); }
// Whether two outcomes that one cluster stores under one transaction id are of the same commit.
bool is_same_commit(const wire::StoredOutcome& left, const wire::StoredOutcome& right);

// The commits in a cell that has `outcome`, each without other_commits and is_aborted.
std::vector<wire::StoredOutcome> list_commits(wire::StoredOutcome outcome);
// Whether all writes of `commit` are reverted.
bool is_reverted(const wire::StoredOutcome& commit);

// In ascending order of precedence among the names of one request.
enum class NameState : uint8_t { kFree, kFailed, kAborted, kCommitted, kUncertain };

// These two do not apply to old outcomes.
NameState get_name_state(const wire::StoredOutcome& outcome);
bool allows_attempt(const wire::StoredOutcome& outcome, uint32_t attempt);

}  // namespace twinstore
