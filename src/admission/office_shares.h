#pragma once

#include <absl/container/node_hash_map.h>

#include <array>
#include <optional>
#include <string_view>

#include "common/runtime.h"

namespace twinstore {

// Finds the named offices that flood this node with counter requests. Each keeps a few small requests at
// counter priority. The rest are its surplus, and run as batch work. So every resource orders them behind the
// other offices' counters, and their waits and refusals are no evidence of an overloaded cluster.
//
// An office floods while its requests in progress weigh more than those of all other offices together, and
// are more than its counters explain. journal/decisions/office-shares.md has the measurements.
class OfficeShares {
 public:
  // Of requests in progress.
  struct Usage {
    int weight = 0;
    int request_count = 0;
  };

  struct Office {
    Usage usage;
    // Without the surplus.
    Usage counter_usage;
    // Of the requests that have kept counter priority during a flood.
    int kept_weight = 0;
    // Of its recent reads, because a read's cost shows only in its reply.
    double mean_weight = 0;
    Time flood_start_time{};
    Time flood_end_time = Time::min();
    Time request_time{};
    // The Claims that point to it.
    int claim_count = 0;
  };

  // One request, from its headers until its reply.
  struct Claim {
    Office* office = nullptr;
    // The office floods. The request's wait then says nothing about other offices, even if it is no surplus.
    bool is_flooding = false;
    bool is_surplus = false;
    // With `is_flooding`: few other offices use this node, so the office may stand for many.
    bool is_alone = false;
    bool is_commit = false;
    // 0 until start_request().
    int weight = 0;
  };

  struct Request {
    std::string_view office;
    // Its token cannot write.
    bool is_lookup = false;
    // See AdmissionRequest.
    bool is_office_named = false;
    // What the size of a commit's body shows. Absent for a read.
    std::optional<double> commit_cost = std::nullopt;
  };

  struct Congestion {
    // On any node.
    bool are_counters_waiting = false;
    // By this node.
    bool are_counters_refused = false;
    // Batch work then gets no more than the repair.
    bool has_repair = false;
  };

  // End each with remove_claim().
  Claim add_claim(const Request& request, Time now);
  // Call once the body has arrived, with the cost that it shows.
  void start_request(Claim& claim, double cost);
  // `cost` is absent unless the request has succeeded.
  void remove_claim(Claim& claim, std::optional<double> cost);
  // A refused surplus is not in progress, and yet shows that the flood goes on.
  static void record_refusal(const Claim& claim, Time now);
  // Call once per kLoadSampleInterval.
  void adjust(const Congestion& congestion, Time now);

 private:
  struct Sighting {
    size_t office_hash = 0;
    Time time = Time::min();
  };

  void record_writer(size_t office_hash, Time now);
  // With fewer, one name may stand for the whole registry.
  [[nodiscard]] bool has_many_writers(Time now) const;
  [[nodiscard]] bool has_flood_evidence(const Office& office, const Request& request, Time now) const;
  // `count` is 1 or -1.
  void add_request(const Claim& claim, int count);

  Congestion congestion_;
  // By the hash of the name.
  absl::node_hash_map<size_t, Office> offices_;
  // No office counts with more than the minimum weight of a flood, so floods do not excuse each other.
  int capped_total_weight_ = 0;
  // The latest different offices that may write.
  std::array<Sighting, 9> writers_{};
};

}  // namespace twinstore
