#include "controller/etcd/voter_record.h"

#include <algorithm>

namespace twinstore {

PeerId get_changing_voter(const wire::SupervisorState& state) {
  return std::max(state.joining_voter(), state.leaving_voter());
}

std::vector<VoterSet> list_configurations(const wire::SupervisorState& state) {
  std::vector configurations = {VoterSet(state.voters().begin(), state.voters().end())};
  if (get_changing_voter(state) != 0) configurations.push_back(list_possible_voters(state));
  return configurations;
}

VoterSet list_possible_voters(const wire::SupervisorState& state) {
  VoterSet voters(state.voters().begin(), state.voters().end());
  if (const PeerId changing = get_changing_voter(state); changing != 0) voters.insert(changing);
  return voters;
}

bool merge_voter_record(const wire::SupervisorState& source, wire::SupervisorState& state) {
  if (source.voter_record_index() < state.voter_record_index()) return false;
  if (source.voter_record_index() > state.voter_record_index()) {
    state.set_voter_record_index(source.voter_record_index());
    *state.mutable_voters() = source.voters();
    state.set_joining_voter(source.joining_voter());
    state.set_leaving_voter(source.leaving_voter());
    return true;
  }
  // A state that has no record yet has index 0, like a generation's first record. In the states of release
  // 160e5a6, the voters also grow without a new index.
  const int voter_count = state.voters_size();
  for (const PeerId voter : source.voters()) {
    if (std::ranges::count(state.voters(), voter) == 0) state.add_voters(voter);
  }
  return state.voters_size() > voter_count;
}

}  // namespace twinstore
