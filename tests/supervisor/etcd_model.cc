#include "tests/supervisor/etcd_model.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <boost/json.hpp>
#include <csignal>

#include "cluster/controller_votes.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;
namespace json = boost::json;
using Store = EtcdModel::Store;
using Reply = std::optional<json::object>;

constexpr Duration kTickInterval = 10ms;
constexpr int kSignalExitCode = 128 + SIGKILL;

std::string decode_bytes(const json::value& value) {
  std::string bytes;
  absl::Base64Unescape(std::string(value.as_string()), &bytes);
  return bytes;
}

uint64_t parse_id(const json::value& value) { return std::stoull(std::string(value.as_string())); }

HttpResponse make_response(const Reply& reply) {
  return reply ? HttpResponse{.body = json::serialize(*reply)} : HttpResponse{.status = 400};
}

std::pair<uint64_t, uint64_t> get_last_position(const EtcdModel::Wal& wal) {
  return {wal.entries.empty() ? 0 : wal.entries.back().term, wal.entries.size()};
}

Reply apply_transaction(const json::object& request, Store& store) {
  const json::value& comparison = request.at("compare").at(0);
  const auto subject = store.values.find(decode_bytes(comparison.at("key")));
  const bool is_present = subject != store.values.end();
  const bool holds = comparison.at("target") == "VALUE"
                         ? is_present && subject->second == decode_bytes(comparison.at("value"))
                         : is_present == (comparison.at("result") == "GREATER");
  for (const json::value& operation : request.at("success").as_array()) {
    // The only deletion that a supervisor requests here is of an empty range.
    const json::value* put = operation.as_object().if_contains("request_put");
    if (holds && put != nullptr) store.values[decode_bytes(put->at("key"))] = decode_bytes(put->at("value"));
  }
  return json::object{{"header", json::object()}, {"succeeded", holds}};
}

// `serial` is also the id of an added member.
Reply apply_request(const std::string& target, const json::object& request, uint64_t serial, Store& store) {
  if (target == "/v3/kv/txn") return apply_transaction(request, store);
  if (target == "/v3/kv/deleterange" || target == "/v3/kv/compaction") return json::object();
  if (target == "/v3/cluster/member/add") {
    const EtcdModel::Member added{.peer_url = std::string(request.at("peerURLs").at(0).as_string()),
                                  .is_learner = request.at("isLearner").as_bool()};
    for (const auto& [id, member] : store.members) {
      if (member.peer_url == added.peer_url || (member.is_learner && added.is_learner)) return std::nullopt;
    }
    store.members[serial] = added;
    return json::object{{"member", json::object{{"ID", std::to_string(serial)}}}};
  }
  const auto member = store.members.find(parse_id(request.at("ID")));
  if (member == store.members.end()) return std::nullopt;
  if (target == "/v3/cluster/member/promote") {
    member->second.is_learner = false;
  } else {
    store.removed_ids.insert(member->first);
    store.members.erase(member);
  }
  return json::object();
}

json::object read_range(const json::object& request, const Store& store) {
  json::array entries;
  const auto end = store.values.lower_bound(decode_bytes(request.at("range_end")));
  for (auto entry = store.values.lower_bound(decode_bytes(request.at("key"))); entry != end; ++entry) {
    entries.push_back(json::object{{"key", absl::Base64Escape(entry->first)},
                                   {"value", absl::Base64Escape(entry->second)}});
  }
  return {{"kvs", entries}};
}

json::object list_members(const Store& store) {
  json::array members;
  for (const auto& [id, member] : store.members) {
    json::object row{{"ID", std::to_string(id)}, {"name", member.name}, {"isLearner", member.is_learner}};
    row["peerURLs"].emplace_array().emplace_back(member.peer_url);
    members.push_back(row);
  }
  return {{"members", members}};
}

}  // namespace

class EtcdModel::Machine::Process final : public EtcdProcess {
 public:
  explicit Process(Machine& machine) : machine_(machine) {}
  ~Process() override { machine_.send_signal(SIGKILL); }

  [[nodiscard]] pid_t get_pid() const override { return machine_.pid_; }
  void send_signal(int signal_number) override { machine_.send_signal(signal_number); }
  std::optional<int> poll_exit_code() override { return machine_.exit_code_; }

 private:
  Machine& machine_;
};

EtcdModel::EtcdModel(Runtime& runtime, sim::Random& random, Reachability can_reach)
    : runtime_(runtime), random_(random), can_reach_(std::move(can_reach)) {
  run_tick();
}

void EtcdModel::run_tick() {
  for (Machine& machine : machines_) machine.run_tick();
  runtime_.schedule(kTickInterval, [this] { run_tick(); });
}

const Store& EtcdModel::get_committed_store() const {
  return std::ranges::max_element(histories_, {}, [](const auto& entry) { return entry.second.generation; })
      ->second.store;
}

void EtcdModel::record_commit(const Machine& machine, uint64_t index) {
  History& history = histories_[machine.wal.cluster_id];
  const Entry& entry = machine.wal.entries.at(index - 1);
  if (index > history.serials.size()) {
    history.serials.push_back(entry.serial);
    if (entry.apply) entry.apply(history.store);
  } else if (history.serials[index - 1] != entry.serial && violation_.empty()) {
    violation_ = fmt::format("{} has committed another entry at index {}", machine.spec_.name, index);
  }
}

// The supervisor moves `directory` aside to empty the member, so the log exists only while that does.
EtcdWalSummary EtcdModel::Machine::read_wal(const fs::path& directory) {
  if (!exists(directory)) wal = {};
  const auto [log_term, log_index] = get_last_position(wal);
  return {wal.member_id, wal.term, wal.vote, wal.commit_index, log_term, log_index};
}

Result<> EtcdModel::Machine::raise_term(const fs::path& directory, uint64_t term, uint64_t vote) {
  if (read_wal(directory).member_id == 0) return make_error(ErrorCode::kNotFound, "there is no log");
  if (wal.term <= term) std::tie(wal.term, wal.vote) = std::pair(term, vote);
  return {};
}

// Appends the entry that sets the members. A forced cluster keeps the committed entries before it.
void EtcdModel::Machine::create_cluster(const EtcdLaunch& launch) {
  const bool is_first = launch.generation == 1 && !launch.is_forced;
  wal.cluster_id = is_first ? 0 : ++model_.last_serial_;
  model_.histories_[wal.cluster_id].generation = launch.is_forced ? 0 : launch.generation;
  std::map<uint64_t, Member> members;
  for (const auto text : absl::StrSplit(launch.initial_cluster, ',')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(text, '=');
    const uint64_t id = is_first ? members.size() + 1 : ++model_.last_serial_;
    members.emplace(id, Member{fields.first, fields.second});
    if (fields.second == get_etcd_peer_url(spec_)) wal.member_id = id;
  }
  wal.term = std::max<uint64_t>(wal.term, 1);
  wal.entries.resize(wal.commit_index++);
  wal.entries.push_back({.term = wal.term, .serial = 1, .apply = [members](Store& store) -> Reply {
                           store.members = members;
                           return std::nullopt;
                         }});
}

void EtcdModel::Machine::join_cluster(const EtcdLaunch& launch) {
  for (const auto& [cluster_id, history] : model_.histories_) {
    // A joining etcd compares --initial-cluster with the membership.
    if (history.generation != launch.generation ||
        std::cmp_not_equal(history.store.members.size(), std::ranges::count(launch.initial_cluster, '='))) {
      continue;
    }
    for (const auto& [id, member] : history.store.members) {
      if (member.peer_url == get_etcd_peer_url(spec_)) wal = {.member_id = id, .cluster_id = cluster_id};
    }
  }
}

Result<std::unique_ptr<EtcdProcess>> EtcdModel::Machine::start_process(const fs::path& directory,
                                                                       EtcdLaunch launch) {
  if (launch.is_forced) original_wal_ = wal;
  if (launch.is_forced || read_wal(directory).member_id == 0)
    launch.is_new_cluster ? create_cluster(launch) : join_cluster(launch);
  create_directories(directory / "member/wal");
  ++pid_;
  exit_code_.reset();
  memory_.emplace();
  reset_election_timer();
  wal.member_id == 0 ? exit_process(1) : apply_entries(wal.commit_index);
  return std::make_unique<Process>(*this);
}

void EtcdModel::Machine::send_signal(int signal_number) {
  if (!memory_) return;
  memory_->is_paused = signal_number == SIGSTOP;
  if (signal_number == SIGKILL) exit_process(kSignalExitCode);
}

void EtcdModel::Machine::exit_process(int exit_code) {
  for (Request& request : memory_->requests)
    model_.runtime_.post([done = request.done] { done(make_error(ErrorCode::kUnknown, "etcd has exited")); });
  memory_.reset();
  if (original_wal_) wal = *std::exchange(original_wal_, std::nullopt);
  exit_code_ = exit_code;
}

bool EtcdModel::Machine::is_voter(uint64_t member_id) const {
  const auto member = memory_->store.members.find(member_id);
  return member != memory_->store.members.end() && !member->second.is_learner;
}

bool EtcdModel::Machine::is_quorum(const std::set<uint64_t>& member_ids) const {
  size_t voter_count = 0;
  size_t vote_count = 0;
  for (const auto& [id, member] : memory_->store.members) {
    voter_count += member.is_learner ? 0 : 1;
    vote_count += member.is_learner ? 0 : member_ids.count(id);
  }
  return vote_count >= get_quorum_size(voter_count);
}

std::vector<EtcdModel::Machine*> EtcdModel::Machine::list_peers() const {
  std::vector<Machine*> peers;
  for (Machine& other : model_.machines_) {
    if (&other != this && other.is_active() && memory_->store.members.contains(other.wal.member_id) &&
        model_.can_reach_(spec_.id, other.spec_.id))
      peers.push_back(&other);
  }
  return peers;
}

void EtcdModel::Machine::reset_election_timer() {
  memory_->election_time =
      model_.runtime_.now() + model_.random_.draw_duration(kEtcdElectionTimeout, 2 * kEtcdElectionTimeout);
}

void EtcdModel::Machine::run_tick() {
  if (is_active()) {
    const auto knows_removal = [&](const Machine* other) {
      return other->memory_->store.removed_ids.contains(wal.member_id);
    };
    // etcd runs for another second after it has applied its own removal, so a leader announces that commit.
    if (knows_removal(this) && is_leader()) replicate_log();
    if (knows_removal(this) || std::ranges::any_of(list_peers(), knows_removal)) return exit_process(0);
    if (is_leader()) {
      replicate_log();
    } else if (model_.runtime_.now() >= memory_->election_time) {
      campaign();
    }
  }
  if (memory_) serve_requests();
}

void EtcdModel::Machine::campaign() {
  memory_->leader = nullptr;
  reset_election_timer();
  if (!is_voter(wal.member_id)) return;
  const uint64_t term = wal.term + 1;
  std::vector<Machine*> voters;
  std::set<uint64_t> votes = {wal.member_id};
  for (Machine* peer : list_peers()) {
    if (!is_voter(peer->wal.member_id) ||
        peer->memory_->contact_time > model_.runtime_.now() - kEtcdElectionTimeout)
      continue;
    if (peer->wal.term >= term) {
      // The refusal carries the later term.
      if (peer->wal.term > wal.term) std::tie(wal.term, wal.vote) = std::pair(peer->wal.term, 0);
      return;
    }
    if (get_last_position(peer->wal) > get_last_position(wal)) continue;
    voters.push_back(peer);
    votes.insert(peer->wal.member_id);
  }
  if (!is_quorum(votes)) return;
  for (Machine* voter : voters) {
    std::tie(voter->wal.term, voter->wal.vote) = std::pair(term, wal.member_id);
    voter->memory_->leader = nullptr;
    voter->reset_election_timer();
  }
  become_leader(term);
}

void EtcdModel::Machine::become_leader(uint64_t term) {
  std::tie(wal.term, wal.vote) = std::pair(term, wal.member_id);
  memory_->leader = this;
  memory_->contact_time = model_.runtime_.now();
  memory_->match_indexes.clear();
  append_entry({.serial = ++model_.last_serial_});
}

void EtcdModel::Machine::append_entry(Entry entry) {
  entry.term = wal.term;
  wal.entries.push_back(std::move(entry));
  wal.commit_index = memory_->applied_index;
}

void EtcdModel::Machine::replicate_log() {
  const Time now = model_.runtime_.now();
  std::set<uint64_t> acknowledged = {wal.member_id};
  for (Machine* peer : list_peers()) {
    if (peer->wal.term > wal.term) {
      std::tie(wal.term, wal.vote) = std::pair(peer->wal.term, 0);
      memory_->leader = nullptr;
      return reset_election_timer();
    }
    uint64_t& match_index = memory_->match_indexes[peer->wal.member_id];
    // A heartbeat commits the matched entries without comparing them, and etcd panics if they are missing.
    const uint64_t commit_index = std::min(match_index, memory_->applied_index);
    if (commit_index > peer->wal.entries.size()) {
      peer->exit_process(2);
      continue;
    }
    peer->apply_entries(commit_index);
    // So that crashes find logs of different lengths.
    if (model_.random_.draw_chance(0.3)) continue;
    peer->copy_log(*this);
    match_index = wal.entries.size();
    acknowledged.insert(peer->wal.member_id);
  }
  memory_->match_indexes[wal.member_id] = wal.entries.size();
  if (is_quorum(acknowledged)) {
    memory_->contact_time = now;
    memory_->is_ready = true;
    apply_entries(wal.entries.size());
  } else if (memory_->contact_time < now - kEtcdElectionTimeout) {
    memory_->leader = nullptr;
    reset_election_timer();
  }
}

void EtcdModel::Machine::copy_log(Machine& leader) {
  if (leader.wal.term > wal.term) std::tie(wal.term, wal.vote) = std::pair(leader.wal.term, 0);
  memory_->leader = &leader;
  memory_->contact_time = model_.runtime_.now();
  reset_election_timer();
  const std::vector<Entry>& source = leader.wal.entries;
  size_t shared_count = std::min(wal.entries.size(), source.size());
  while (shared_count > 0 && wal.entries[shared_count - 1].serial != source[shared_count - 1].serial)
    --shared_count;
  if (shared_count < memory_->applied_index && model_.violation_.empty())
    model_.violation_ =
        fmt::format("the leader {} lacks committed entry {}", leader.spec_.name, shared_count + 1);
  if (shared_count < memory_->applied_index) return;
  if (shared_count < source.size()) {
    wal.entries.resize(shared_count);
    wal.entries.insert(wal.entries.end(), source.begin() + static_cast<ptrdiff_t>(shared_count),
                       source.end());
    wal.commit_index = std::max(memory_->applied_index, leader.memory_->applied_index);
  }
  apply_entries(leader.memory_->applied_index);
  memory_->is_ready |= leader.memory_->is_ready;
}

void EtcdModel::Machine::apply_entries(uint64_t commit_index) {
  while (memory_->applied_index < commit_index) {
    const Entry& entry = wal.entries[memory_->applied_index];
    model_.record_commit(*this, ++memory_->applied_index);
    if (!entry.apply) continue;
    const Reply reply = entry.apply(memory_->store);
    const auto request = std::ranges::find(memory_->requests, entry.serial, &Request::serial);
    if (request == memory_->requests.end()) continue;
    model_.runtime_.post([done = request->done, reply] { done(make_response(reply)); });
    memory_->requests.erase(request);
  }
}

void EtcdModel::Machine::send(const std::string& /*origin*/, HttpRequest request, Duration timeout,
                              Completion<HttpResponse> done) {
  if (!memory_) return model_.runtime_.post([done] { done(make_error(ErrorCode::kUnavailable, "refused")); });
  memory_->requests.push_back({std::move(request), model_.runtime_.now() + timeout, std::move(done)});
}

void EtcdModel::Machine::serve_requests() {
  std::erase_if(memory_->requests, [&](Request& request) {
    std::optional<Result<HttpResponse>> response;
    if (model_.runtime_.now() >= request.deadline) {
      response = make_error(ErrorCode::kDeadlineExceeded, "etcd did not answer");
    } else if (is_active() && memory_->is_ready && request.serial == 0) {
      if (std::optional<HttpResponse> served = serve_request(request)) response = *std::move(served);
    }
    if (response) model_.runtime_.post([done = request.done, response] { done(*response); });
    return response.has_value();
  });
}

std::optional<HttpResponse> EtcdModel::Machine::serve_request(Request& request) {
  const std::string& target = request.http.target;
  Machine* leader = memory_->leader;
  if (target == "/v3/maintenance/status") {
    return make_response(
        json::object{{"header", json::object{{"member_id", std::to_string(wal.member_id)}}},
                     {"leader", std::to_string(leader != nullptr ? leader->wal.member_id : 0)},
                     {"raftTerm", std::to_string(wal.term)},
                     {"raftAppliedIndex", std::to_string(memory_->applied_index)}});
  }
  if (target == "/metrics" || !is_voter(wal.member_id)) return make_response(std::nullopt);
  if (target == "/v3/cluster/member/list") return make_response(list_members(memory_->store));
  if (target == "/debug/vars" || target == "/v3/maintenance/transfer-leadership")
    return serve_leader_request(target, request.http.body);

  if (leader == nullptr || !leader->is_leader() || !leader->is_active() ||
      !model_.can_reach_(spec_.id, leader->spec_.id))
    return std::nullopt;
  if (target == "/v3/kv/range") {
    const bool is_confirmed = leader->memory_->contact_time >= model_.runtime_.now() - kTickInterval &&
                              memory_->applied_index == leader->memory_->applied_index;
    if (!is_confirmed) return std::nullopt;
    return make_response(read_range(json::parse(request.http.body).as_object(), memory_->store));
  }
  // Raft takes one change of the membership at a time.
  if (target.starts_with("/v3/cluster/") && leader->memory_->applied_index < leader->wal.entries.size())
    return std::nullopt;
  request.serial = ++model_.last_serial_;
  leader->append_entry(
      {.serial = request.serial,
       .apply = std::bind_front(apply_request, target, json::parse(request.http.body).as_object(),
                                request.serial)});
  return std::nullopt;
}

HttpResponse EtcdModel::Machine::serve_leader_request(const std::string& target, const std::string& body) {
  if (!is_leader()) return make_response(std::nullopt);
  if (target == "/debug/vars") {
    json::object progress;
    for (const auto& [id, member] : memory_->store.members)
      progress[fmt::format("{:x}", id)] = json::object{{"match", memory_->match_indexes[id]}};
    return make_response(json::object{{"raft.status", json::object{{"raftState", "StateLeader"},
                                                                   {"id", fmt::format("{:x}", wal.member_id)},
                                                                   {"term", wal.term},
                                                                   {"commit", memory_->applied_index},
                                                                   {"progress", progress}}}});
  }
  for (Machine* peer : list_peers()) {
    if (!can_transfer_leadership || peer->wal.member_id != parse_id(json::parse(body).at("targetID")))
      continue;
    peer->copy_log(*this);
    // A transfer overrides the voters' leases.
    for (Machine* voter : peer->list_peers()) voter->memory_->contact_time = Time::min();
    peer->campaign();
    return make_response(json::object());
  }
  return make_response(std::nullopt);
}

}  // namespace twinstore
