#include "node/round_lookup.h"

#include <algorithm>
#include <set>

#include "cluster/timestamp_samples.h"
#include "common/keys.h"
#include "common/restore_history.h"
#include "transaction/outcome_location.h"
#include "transaction/transaction_plan.h"

namespace twinstore {
namespace {

using PrefixList = google::protobuf::RepeatedPtrField<std::string>;

// The key ranges of the restores that may have stored unexpired outcomes from another cluster's backup.
std::vector<KeyRange> list_imported_ranges(const wire::ClusterSettings& settings) {
  std::vector<KeyRange> ranges;
  const ClusterIdentity cluster = get_cluster_identity(settings);
  for (const v1::Restore& restore : settings.restores()) {
    // An unfinished restore has no end_version.
    const Timestamp version =
        std::max({restore.begin_version(), restore.outcomes_version(), restore.end_version()});
    if (version >= get_expiry_timestamp(settings) && get_source_cluster(restore, cluster) != cluster)
      ranges.push_back(KeyRange::from_bounds(restore));
  }
  return ranges;
}

bool may_write_keyspace(const RequestContext& caller, const std::string& keyspace) {
  return caller.write_prefixes == nullptr || caller.write_prefixes->empty() ||
         std::ranges::any_of(*caller.write_prefixes, [&](const std::string& prefix) {
           return KeyRange::from_prefix(prefix).overlaps_keyspace(keyspace);
         });
}

// Whether a token with `prefixes` may write every key that one with `other_prefixes` may. A token without
// prefixes may write all keys.
bool covers_prefixes(const PrefixList& prefixes, const PrefixList& other_prefixes) {
  const auto is_covered = [&](const std::string& other) {
    return std::ranges::any_of(prefixes,
                               [&](const std::string& prefix) { return other.starts_with(prefix); });
  };
  return prefixes.empty() || (!other_prefixes.empty() && std::ranges::all_of(other_prefixes, is_covered));
}

}  // namespace

bool is_run_of_nested_token(const RequestContext& caller, const wire::TransactionPlan& plan,
                            const wire::StoredOutcome& outcome) {
  const PrefixList no_prefixes;
  const PrefixList& prefixes = caller.write_prefixes != nullptr ? *caller.write_prefixes : no_prefixes;
  return has_same_read_keys(plan, outcome) && covers_prefixes(prefixes, outcome.write_prefixes()) !=
                                                  covers_prefixes(outcome.write_prefixes(), prefixes);
}

bool is_round_id(std::string_view transaction_id) {
  const size_t separator = transaction_id.find_last_not_of("0123456789");
  return separator != std::string_view::npos && separator + 1 < transaction_id.size() &&
         transaction_id[separator] == '.';
}

bool may_be_helper_round(const v1::CommitRequest& request) {
  return request.resend_may_change_conditions() && is_round_id(request.transaction_id());
}

std::vector<OutcomeQuery> list_lookup_only_queries(const ClusterMap& map, const RequestContext& caller,
                                                   const v1::CommitRequest& request) {
  const bool has_mutations = !request.mutations().empty();
  if (!may_be_helper_round(request) || request.omits_condition_keyspaces() ||
      (!has_mutations && request.round_number() == 0))
    return {};
  const std::vector<KeyRange> imported_ranges = list_imported_ranges(map.get_settings());
  const bool includes_all_writable = !has_mutations || may_have_format3_outcomes(map);
  if (!includes_all_writable && imported_ranges.empty()) return {};

  std::set<std::string_view> used_keyspaces;
  for (const std::string_view key : list_read_keys(request)) used_keyspaces.insert(get_keyspace_name(key));
  // Without read keys, nothing identifies the runs of one helper.
  if (used_keyspaces.empty()) return {};
  for (const v1::Mutation& mutation : request.mutations())
    used_keyspaces.insert(get_keyspace_name(mutation.key()));

  std::vector<OutcomeQuery> queries;
  for (const wire::KeyspaceInfo& keyspace : map.get_settings().keyspaces()) {
    const std::string& name = keyspace.name();
    if (used_keyspaces.contains(name) || map.find_volume(keyspace.first_volume()) == nullptr) continue;
    const bool is_imported = std::ranges::any_of(
        imported_ranges, [&](const KeyRange& range) { return range.overlaps_keyspace(name); });
    if (may_write_keyspace(caller, name) ? includes_all_writable || is_imported
                                         : is_imported && !has_mutations)
      queries.push_back(
          {.key = name + '/', .transaction_id = request.transaction_id(), .is_lookup_only = true});
  }
  return queries;
}

}  // namespace twinstore
