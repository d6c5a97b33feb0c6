#include "cluster/stored_outcome.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <tuple>

#include "common/keys.h"
#include "common/stored_message.h"

namespace twinstore {
namespace {

constexpr size_t kHashDigitCount = 16;
// Above this size, an outcome stores one range for each keyspace instead of its keys.
constexpr size_t kMaxListedKeyBytes = size_t{4} << 10;
// Of a range's bound, after its keyspace.
constexpr size_t kMaxBoundBytes = 32;

std::string_view get_suffix(std::string_view cell_id) {
  return cell_id.substr(get_transaction_id(cell_id).size());
}

std::string truncate_bound(std::string_view key) {
  return std::string(key.substr(0, get_keyspace_name(key).size() + 1 + kMaxBoundBytes));
}

WriteSpans convert_spans(const wire::KeySpanList& list) {
  WriteSpans spans;
  for (const wire::KeySpan& span : list.spans()) {
    spans.push_back({span.end_key().empty() ? KeyRange::from_key(span.start_key())
                                            : KeyRange{span.start_key(), span.end_key()},
                     span.state()});
  }
  return spans;
}

bool has_valid_spans(const wire::StoredOutcome& outcome) {
  wire::KeySpanList list;
  if (!list.ParseFromString(outcome.key_spans())) return false;
  std::string end_key;
  for (const auto& [keys, state] : convert_spans(list)) {
    if (keys.is_empty() || keys.start < end_key || !wire::KeySpan::State_IsValid(state)) return false;
    end_key = keys.end;
  }
  return true;
}

WriteState get_commit_state(const wire::StoredOutcome& commit) {
  return find_write_state(decode_spans(commit), KeyRange::from_prefix("")).value_or(kUncertain);
}

}  // namespace

bool is_keyspace_name(std::string_view name) { return name.size() > 1 && name.find('/') == name.size() - 1; }

OutcomeCellId make_name_cell(std::string_view transaction_id, std::string_view name) {
  OutcomeCellId cell{std::string(get_keyspace_name(name)), std::string(transaction_id)};
  if (!is_keyspace_name(name)) cell.id.append(1, '\0').append(name);
  return cell;
}

std::string make_outcome_copy(std::string_view mutated_key, std::string_view outcome_key) {
  return fmt::format("{}/{:016x}{:016x}", get_keyspace_name(mutated_key), compute_placement_hash(mutated_key),
                     XXH3_64bits(outcome_key.data(), outcome_key.size()));
}

std::vector<OutcomeCellId> list_outcome_cells(std::string_view transaction_id,
                                              const wire::StoredOutcome& outcome) {
  std::vector<OutcomeCellId> cells;
  cells.reserve(outcome.names_size() + outcome.copies_size());
  for (const std::string& name : outcome.names()) cells.push_back(make_name_cell(transaction_id, name));
  for (const std::string& copy : outcome.copies()) {
    cells.push_back({std::string(get_keyspace_name(copy)),
                     std::string(transaction_id).append(2, '\0').append(copy, copy.find('/') + 1)});
  }
  return cells;
}

std::string_view get_transaction_id(std::string_view cell_id) {
  return cell_id.substr(0, cell_id.find('\0'));
}

bool is_copy_cell(std::string_view cell_id) {
  const std::string_view suffix = get_suffix(cell_id);
  return suffix.size() > 1 && suffix[1] == '\0';
}

uint64_t compute_cell_placement_hash(std::string_view cell_id) {
  const std::string_view suffix = get_suffix(cell_id);
  if (is_copy_cell(suffix)) {
    const std::string_view digits = suffix.substr(2, kHashDigitCount);
    uint64_t hash = 0;
    std::from_chars(digits.begin(), digits.end(), hash, 16);
    return hash;
  }
  if (suffix.find('/') != std::string_view::npos) return compute_placement_hash(suffix.substr(1));
  return XXH64(cell_id.data(), cell_id.size(), 0);
}

std::string encode_mutated_keys(const v1::CommitRequest& request) {
  absl::InlinedVector<std::string_view, 8> keys;
  size_t key_bytes = 0;
  for (const v1::Mutation& mutation : request.mutations())
    key_bytes += keys.emplace_back(mutation.key()).size();
  std::ranges::sort(keys);
  // Every commit calls this, so its buffers are reused.
  thread_local wire::KeySpanList list;
  list.Clear();
  for (size_t index = 0; index < keys.size(); ++index) {
    const std::string_view key = keys[index];
    if (key_bytes <= kMaxListedKeyBytes) {
      list.add_spans()->set_start_key(key.data(), key.size());
      continue;
    }
    if (index == 0 || get_keyspace_name(keys[index - 1]) != get_keyspace_name(key))
      list.add_spans()->set_start_key(truncate_bound(key));
    if (index + 1 == keys.size() || get_keyspace_name(keys[index + 1]) != get_keyspace_name(key)) {
      const std::string bound = truncate_bound(key);
      list.mutable_spans()->rbegin()->set_end_key(
          (bound == key ? KeyRange::from_key(bound) : KeyRange::from_prefix(bound)).end);
    }
  }
  return list.SerializeAsString();
}

std::string encode_spans(const WriteSpans& spans) {
  wire::KeySpanList list;
  for (const auto& [keys, state] : spans) {
    wire::KeySpan& span = *list.add_spans();
    span.set_start_key(keys.start);
    if (!keys.is_single_key()) span.set_end_key(keys.end);
    span.set_state(state);
  }
  return list.SerializeAsString();
}

WriteSpans decode_spans(const wire::StoredOutcome& outcome) {
  return convert_spans(parse_stored<wire::KeySpanList>(outcome.key_spans()));
}

std::optional<WriteState> find_write_state(const WriteSpans& spans, const KeyRange& keys) {
  std::optional<WriteState> state;
  for (auto span = std::ranges::partition_point(
           spans, [&](const WriteSpan& other) { return other.keys.end <= keys.start; });
       span != spans.end() && span->keys.start < keys.end; ++span) {
    state = state.value_or(span->state) == span->state ? span->state : kUncertain;
  }
  return state;
}

std::optional<wire::StoredOutcome> parse_outcome(const std::string& value) {
  wire::StoredOutcome outcome;
  if (!outcome.ParseFromString(value) || !has_valid_spans(outcome) ||
      !std::ranges::all_of(outcome.other_commits(), has_valid_spans))
    return std::nullopt;
  if (outcome.has_outcome_key() && outcome.names().empty()) return std::nullopt;
  return outcome;
}

bool is_same_commit(const wire::StoredOutcome& left, const wire::StoredOutcome& right) {
  const auto get_identity = [](const wire::StoredOutcome& outcome) {
    return std::tuple(outcome.response().version(), outcome.mutations_hash(), outcome.request_hash(),
                      std::string_view(outcome.response().origin_cluster_id()),
                      outcome.origin_creation_micros());
  };
  return is_committed(left) && is_committed(right) && get_identity(left) == get_identity(right);
}

std::vector<wire::StoredOutcome> list_commits(wire::StoredOutcome outcome) {
  if (!is_committed(outcome)) return {};
  std::vector<wire::StoredOutcome> commits(outcome.other_commits().begin(), outcome.other_commits().end());
  outcome.clear_other_commits();
  outcome.clear_is_aborted();
  commits.insert(commits.begin(), std::move(outcome));
  return commits;
}

bool is_reverted(const wire::StoredOutcome& commit) { return get_commit_state(commit) == kReverted; }

NameState get_name_state(const wire::StoredOutcome& outcome) {
  if (!is_committed(outcome)) return outcome.is_aborted() ? NameState::kAborted : NameState::kFailed;
  const WriteState state = get_commit_state(outcome);
  if (state == kReverted) return outcome.is_aborted() ? NameState::kAborted : NameState::kFree;
  const bool is_only_result =
      !outcome.is_aborted() && std::ranges::all_of(outcome.other_commits(), is_reverted);
  return state == kInEffect && is_only_result ? NameState::kCommitted : NameState::kUncertain;
}

bool allows_attempt(const wire::StoredOutcome& outcome, uint32_t attempt) {
  const NameState state = get_name_state(outcome);
  // A commit has replaced the failures of the attempts before its own.
  return (state == NameState::kFree && attempt >= outcome.attempt()) ||
         (state == NameState::kFailed && attempt > outcome.attempt());
}

}  // namespace twinstore
