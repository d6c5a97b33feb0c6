#pragma once

#include <deque>
#include <list>
#include <set>
#include <span>

#include "admission/write_turn.h"

namespace twinstore {

// Limits the cost in progress of one node's reads, or writes, of one class.
//
// The window is the lower of two limits. One follows the pressure, and bounds the mean cost in progress: a
// larger request runs alone, and a pause follows it. The other is the cost that, judging
// by recent requests, would finish within a target latency. The offices that wait get equal shares of the
// cost.
class WorkWindow {
 public:
  // From this cost on a request is large: 512 operations, or 1 MiB.
  static constexpr double kLargeCost = 512;

  // The views stay valid as long as its StartTask.
  struct Request {
    std::string_view office;
    // See OfficeShares. Nothing yields to its wait.
    bool is_flooding = false;
    double cost = 0;
    Time deadline{};
    std::span<const VolumeId> volumes;
  };

  // What finish_request() needs to know about a request.
  struct Grant {
    Time start_time{};
    double cost = 0;
    // The cost in progress at its start, its own included.
    double concurrent_cost = 0;
    bool holds_turn = false;
  };
  // The grant is absent if the request is refused.
  using StartTask = std::function<void(std::optional<Grant>)>;

  // If `turn` is not null, a large request beyond the latency limit needs it.
  WorkWindow(const Runtime& runtime, WriteTurn* turn);

  // A full queue still has room for an office with fewer requests than another, which then loses one.
  [[nodiscard]] bool is_queue_full(std::string_view office) const;
  // The longest wait of a queued request, divided by the target latency.
  [[nodiscard]] double get_queue_pressure() const;
  [[nodiscard]] bool is_near_minimum() const;
  // Of recent requests.
  [[nodiscard]] double get_mean_cost() const { return mean_cost_; }
  // Returns how long the request may wait. Only start_requests() starts it, or refuses it after that time.
  Duration push_request(const Request& request, StartTask task);
  // Refuses the requests that have waited too long. Unless `is_paused`, starts those that fit.
  void start_requests(bool is_paused);
  void finish_request(const Grant& grant, double real_cost);
  // Like finish_request(), for a request whose latency says nothing about the capacity.
  void release_grant(const Grant& grant, Duration turn_delay = 0ns);
  // Refuses the waiting requests that need one of `volumes`.
  void refuse_requests(const std::set<VolumeId>& volumes);

  // The limit shrinks while `pressure` exceeds 1, down to the minimum share, and grows while it is lower.
  void adjust(double pressure, Duration elapsed);
  // While set, neither limit stops a request that runs alone, or within a few MiB.
  void set_minimum_enabled(bool is_enabled) { has_minimum_ = is_enabled; }
  // Whether it has run more than its minimum share since the previous call.
  bool take_excess_flag();

 private:
  struct Entry {
    Request request;
    Time arrival_time;
    Time expiry;
    StartTask task;
  };
  // Of one office.
  struct Queue {
    [[nodiscard]] std::string_view get_office() const { return entries.front().request.office; }
    [[nodiscard]] size_t get_length() const { return entries.size(); }

    // As in start-time fair queueing, in cost units. The lowest starts a request next.
    double start_tag = 0;
    // In order of arrival, and never empty.
    std::deque<Entry> entries;
  };

  [[nodiscard]] bool is_within_minimum(double cost) const;
  StartTask take_entry(std::list<Queue>::iterator queue, const std::deque<Entry>::iterator& entry);
  void refuse_expired_requests();
  std::optional<Grant> try_grant(double cost);
  void update_debt();

  const Runtime& runtime_;
  WriteTurn* const turn_;
  std::list<Queue> queues_;
  // Of the next new Queue.
  double start_tag_ = 0;
  size_t waiting_count_ = 0;
  size_t active_count_ = 0;
  double active_cost_ = 0;
  double mean_cost_ = 1;
  double pressure_limit_ = kLargeCost;
  // The integral of the cost in progress above `pressure_limit_`, in cost units times seconds.
  double debt_ = 0;
  Time debt_time_ = runtime_.now();
  // Their ratio gives the latency limit. The latency is in seconds.
  double mean_concurrent_cost_ = 0;
  double mean_latency_;
  bool has_minimum_ = false;
  bool has_reached_limit_ = false;
  bool has_finished_request_ = false;
};

}  // namespace twinstore
