#include "lab/drills/commit_probe.h"

#include <algorithm>

namespace twinstore {

CommitProbe::CommitProbe(std::unique_ptr<BlockingClient> client, std::string key)
    : client_(std::move(client)), thread_([this, key = std::move(key)] { commit_until_stopped(key); }) {}

CommitProbe::~CommitProbe() {
  is_stopped_ = true;
  thread_.join();
}

void CommitProbe::commit_until_stopped(const std::string& key) {
  v1::CommitRequest request;
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(key);
  mutation.mutable_put()->set_text("probe");
  while (!is_stopped_) {
    request.set_transaction_id(client_->generate_transaction_id());
    if (!client_->commit(request)) continue;
    const std::scoped_lock lock(mutex_);
    commit_times_.push_back(Clock::now());
  }
}

Duration CommitProbe::measure_longest_gap(Clock::time_point start) {
  const std::scoped_lock lock(mutex_);
  Duration longest{};
  for (auto time = std::ranges::lower_bound(commit_times_, start); time != commit_times_.end(); ++time)
    longest = std::max<Duration>(longest, *time - std::exchange(start, *time));
  return std::max<Duration>(longest, Clock::now() - start);
}

}  // namespace twinstore
