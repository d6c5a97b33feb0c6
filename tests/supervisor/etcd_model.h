#pragma once

#include <boost/json/object.hpp>
#include <list>
#include <map>
#include <set>

#include "common/http.h"
#include "controller/etcd/etcd_host.h"
#include "sim/random.h"

namespace twinstore {

// A model of etcd 3.4 in virtual time: Raft with pre-vote, learners and single changes of the membership,
// behind the gateway calls that a supervisor makes. A tick completes every exchange between members that
// reach each other. It reports two members of a cluster that commit different entries at one index.
class EtcdModel {
 public:
  struct Member {
    std::string name;
    std::string peer_url;
    bool is_learner = false;
  };

  // What a member has applied.
  struct Store {
    std::map<uint64_t, Member> members;
    std::set<uint64_t> removed_ids;
    std::map<std::string, std::string> values;
  };

  struct Entry {
    uint64_t term = 0;
    // Unique, except that every member has the same first entry.
    uint64_t serial = 0;
    // Returns the reply, or nothing for an error. May be empty.
    std::function<std::optional<boost::json::object>(Store&)> apply{};
  };

  // A member's write-ahead log. Its id is 0 if there is none.
  struct Wal {
    uint64_t member_id = 0;
    uint64_t term = 0;
    uint64_t vote = 0;
    // etcd syncs it only together with an entry.
    uint64_t commit_index = 0;
    std::vector<Entry> entries{};
    // A forced recovery creates a cluster, and another one for the copy that it reads.
    uint64_t cluster_id = 0;
  };

  // One controller's machine.
  class Machine final : public EtcdHost, public HttpClient {
   public:
    Machine(EtcdModel& model, const ControllerSpec& spec) : model_(model), spec_(spec) {}

    Result<std::unique_ptr<EtcdProcess>> start_process(const std::filesystem::path& directory,
                                                       EtcdLaunch launch) override;
    EtcdWalSummary read_wal(const std::filesystem::path& directory) override;
    Result<> raise_term(const std::filesystem::path& directory, uint64_t term, uint64_t vote) override;
    Result<> check_environment() override { return {}; }
    bool has_free_bytes(uintmax_t /*byte_count*/) override { return true; }
    Result<> install_credentials() override { return {}; }
    void rotate_log() override {}
    void set_peers(const std::vector<ControllerSpec>& /*controllers*/) override {}
    void send(const std::string& origin, HttpRequest request, Duration timeout,
              Completion<HttpResponse> done) override;

    // Supports SIGKILL, SIGSTOP and SIGCONT.
    void send_signal(int signal_number);

    Wal wal;
    bool can_transfer_leadership = true;

   private:
    friend class EtcdModel;
    class Process;

    struct Request {
      HttpRequest http;
      Time deadline;
      Completion<HttpResponse> done;
      // Of its entry, once a leader has appended one.
      uint64_t serial = 0;
    };

    // What a process loses when it exits.
    struct Memory {
      Store store;
      uint64_t applied_index = 0;
      Machine* leader = nullptr;
      // For a follower, when it last heard the leader; for the leader, a quorum.
      Time contact_time = Time::min();
      Time election_time{};
      std::map<uint64_t, uint64_t> match_indexes;
      // etcd answers no client before it has been in a quorum.
      bool is_ready = false;
      bool is_paused = false;
      std::list<Request> requests;
    };

    [[nodiscard]] bool is_active() const { return memory_ && !memory_->is_paused; }
    [[nodiscard]] bool is_leader() const { return memory_ && memory_->leader == this; }
    [[nodiscard]] bool is_voter(uint64_t member_id) const;
    [[nodiscard]] bool is_quorum(const std::set<uint64_t>& member_ids) const;
    // The running members of this one's configuration that it reaches, without itself.
    [[nodiscard]] std::vector<Machine*> list_peers() const;
    void create_cluster(const EtcdLaunch& launch);
    void join_cluster(const EtcdLaunch& launch);
    void exit_process(int exit_code);
    void reset_election_timer();
    void run_tick();
    void campaign();
    void become_leader(uint64_t term);
    void append_entry(Entry entry);
    void replicate_log();
    void copy_log(Machine& leader);
    void apply_entries(uint64_t commit_index);
    void serve_requests();
    // Returns nothing while the request has to wait.
    std::optional<HttpResponse> serve_request(Request& request);
    HttpResponse serve_leader_request(const std::string& target, const std::string& body);

    EtcdModel& model_;
    const ControllerSpec spec_;
    std::optional<Memory> memory_;
    // While a process runs on a copy of the data.
    std::optional<Wal> original_wal_;
    std::optional<int> exit_code_;
    pid_t pid_ = 0;
  };

  using Reachability = std::function<bool(PeerId, PeerId)>;

  EtcdModel(Runtime& runtime, sim::Random& random, Reachability can_reach);

  Machine& add_machine(const ControllerSpec& spec) { return machines_.emplace_back(*this, spec); }
  // After all entries that any member of the highest generation has committed.
  [[nodiscard]] const Store& get_committed_store() const;
  [[nodiscard]] const std::string& get_violation() const { return violation_; }

 private:
  // What the members of one cluster have committed.
  struct History {
    uint64_t generation = 0;
    std::vector<uint64_t> serials{};
    Store store{};
  };

  void run_tick();
  void record_commit(const Machine& machine, uint64_t index);

  Runtime& runtime_;
  sim::Random& random_;
  Reachability can_reach_;
  std::list<Machine> machines_;
  uint64_t last_serial_ = 100;
  // By cluster id.
  std::map<uint64_t, History> histories_ = {{0, {.generation = 1}}};
  std::string violation_;
};

}  // namespace twinstore
