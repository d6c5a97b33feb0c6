#include "admission/counter_window.h"

#include <algorithm>
#include <vector>

namespace twinstore {
namespace {

// A commit goes before the reads of other offices, since refusing it wastes its own reads, unless its office
// has this many times their requests in progress.
constexpr size_t kCommitWeight = 8;

}  // namespace

bool CounterWindow::try_start_request(const std::string& office) {
  if (has_waiting_request() || static_cast<double>(running_count_) >= size_) return false;
  ++running_count_;
  ++running_by_office_[office];
  return true;
}

void CounterWindow::push_request(const std::string& office, bool is_commit, Time expiry, StartTask task) {
  queues_[{office, is_commit}].push_back({next_sequence_++, expiry, std::move(task)});
}

void CounterWindow::finish_request(const std::string& office) {
  --running_count_;
  const auto entry = running_by_office_.find(office);
  if (--entry->second == 0) running_by_office_.erase(entry);
}

void CounterWindow::start_requests() {
  const auto get_rank = [&](const auto& queue) {
    const auto running = running_by_office_.find(queue.first.office);
    const size_t count = 1 + (running == running_by_office_.end() ? 0 : running->second);
    return std::pair(queue.first.is_commit ? count : kCommitWeight * count, queue.second.front().sequence);
  };
  while (has_waiting_request() && static_cast<double>(running_count_) < size_) {
    const auto queue = std::ranges::min_element(queues_, {}, get_rank);
    const Entry entry = std::move(queue->second.front());
    const bool is_started = runtime_.now() < entry.expiry;
    if (is_started) {
      ++running_count_;
      ++running_by_office_[queue->first.office];
    }
    queue->second.pop_front();
    if (queue->second.empty()) queues_.erase(queue);
    entry.task(is_started);
  }
}

void CounterWindow::refuse_expired_requests() {
  const Time now = runtime_.now();
  std::vector<StartTask> tasks;
  for (auto& [key, queue] : queues_) {
    for (Entry& entry : queue) {
      if (now >= entry.expiry) tasks.push_back(std::exchange(entry.task, nullptr));
    }
    std::erase_if(queue, [](const Entry& entry) { return !entry.task; });
  }
  std::erase_if(queues_, [](const auto& queue) { return queue.second.empty(); });
  for (const StartTask& task : tasks) task(false);
}

}  // namespace twinstore
