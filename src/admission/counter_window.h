#pragma once

#include <deque>
#include <map>
#include <string>

#include "common/runtime.h"

namespace twinstore {

// Limits one node's counter requests in progress, and queues the others before they have used any resource.
//
// A backlog inside the cluster delays every step of every transaction, which sets off hedges and repeated
// messages, and ends in unknown outcomes. A backlog here costs nothing, and ends in a start or a refusal.
class CounterWindow {
 public:
  // The argument is false if the request is refused.
  using StartTask = std::function<void(bool is_started)>;

  explicit CounterWindow(const Runtime& runtime) : runtime_(runtime) {}

  // Only start_requests() runs `task`. It refuses the request from `expiry` on.
  void push_request(const std::string& office, bool is_commit, Time expiry, StartTask task);
  // Counts a request as started if the window has room and none waits.
  bool try_start_request(const std::string& office);
  void start_requests();
  void refuse_expired_requests();
  void finish_request(const std::string& office);

  void set_size(double size) { size_ = size; }
  [[nodiscard]] double get_size() const { return size_; }
  [[nodiscard]] bool has_waiting_request() const { return !queues_.empty(); }

 private:
  struct Entry {
    uint64_t sequence;
    Time expiry;
    StartTask task;
  };
  struct QueueKey {
    std::string office;
    bool is_commit;

    auto operator<=>(const QueueKey&) const = default;
  };

  const Runtime& runtime_;
  double size_ = 0;
  // None is empty.
  std::map<QueueKey, std::deque<Entry>> queues_;
  uint64_t next_sequence_ = 0;
  size_t running_count_ = 0;
  std::map<std::string, size_t, std::less<>> running_by_office_;
};

}  // namespace twinstore
