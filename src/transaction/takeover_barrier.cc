#include "transaction/takeover_barrier.h"

#include <algorithm>
#include <ranges>

#include "common/check.h"

namespace twinstore {

void TakeoverBarrier::add_volume(VolumeId volume, Callback done) {
  next_round_.volumes[volume] = {get_tenure(context_.map, volume), std::move(done), {}, {}};
}

void TakeoverBarrier::skip_logs(VolumeId volume, std::span<const VolumeId> logs) {
  const auto set_skipped_logs = [&](Round& round) {
    if (const auto takeover = round.volumes.find(volume); takeover != round.volumes.end())
      takeover->second.skipped_logs.assign(logs.begin(), logs.end());
  };
  set_skipped_logs(next_round_);
  for (auto& [call_id, round] : rounds_) set_skipped_logs(round);
}

void TakeoverBarrier::send_request(uint64_t call_id, const Round& round, VolumeId log,
                                   OwnerCall& call) const {
  wire::PeerMessage message;
  message.set_required_revision(context_.map.get_revision());
  wire::BarrierRequest& request = *message.mutable_barrier_request();
  request.set_log(log);
  request.set_call_id(call_id);
  request.set_accepts_omissions(true);
  for (const auto& [volume, takeover] : round.volumes) request.add_volumes(volume);
  call.send(context_, log, std::move(message));
}

void TakeoverBarrier::handle_reply(wire::BarrierReply& reply) {
  const auto entry = rounds_.find(reply.call_id());
  if (entry == rounds_.end() || entry->second.logs.erase(reply.log()) == 0) return;
  // A scan may have raised the previous owner's clock without logging it (L12).
  clock_.observe(reply.max_version());
  Round& round = entry->second;
  for (int index = 0; index < reply.commits_size(); ++index) {
    if (const auto takeover = round.volumes.find(reply.volumes(index)); takeover != round.volumes.end())
      takeover->second.commits.push_back(std::move(*reply.mutable_commits(index)));
  }
  for (const VolumeId volume : reply.omitted_volumes()) {
    auto takeover = round.volumes.extract(volume);
    if (!takeover) continue;
    TWINSTORE_PROBE("takeover.repeat_omitted_volume");
    takeover.mapped().commits.clear();
    // An entry that is there already is of a later tenure.
    next_round_.volumes.insert(std::move(takeover));
  }
  finish_takeovers(round);
}

void TakeoverBarrier::finish_takeovers(Round& round) const {
  for (auto next = round.volumes.begin(); next != round.volumes.end();) {
    const auto entry = next++;
    if (entry->second.tenure != get_tenure(context_.map, entry->first)) {
      round.volumes.erase(entry);
    } else if (std::ranges::includes(entry->second.skipped_logs, std::views::keys(round.logs))) {
      if (!round.logs.empty()) TWINSTORE_PROBE("takeover.skip_excluded_log");
      Takeover takeover = std::move(round.volumes.extract(entry).mapped());
      takeover.done(std::move(takeover.commits));
    }
  }
}

void TakeoverBarrier::tick() {
  const Time now = context_.runtime.now();
  for (auto& [call_id, round] : rounds_) finish_takeovers(round);
  std::erase_if(rounds_, [](const auto& entry) { return entry.second.volumes.empty(); });
  for (auto& [call_id, round] : rounds_) {
    for (auto& [log, call] : round.logs) {
      if (call.needs_resend(context_, log, now)) send_request(call_id, round, log, call);
    }
  }
  if (next_round_.volumes.empty()) return;
  // A log that is created later starts with a map that has these owners.
  Round round = std::exchange(next_round_, {});
  const uint64_t call_id = ++next_call_id_;
  for (const auto& [log, info] : context_.map.get_commit_logs())
    send_request(call_id, round, log, round.logs[log]);
  finish_takeovers(rounds_.emplace(call_id, std::move(round)).first->second);
}

}  // namespace twinstore
