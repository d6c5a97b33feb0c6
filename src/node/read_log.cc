#include "node/read_log.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/json.hpp>

namespace twinstore {
namespace {

// A longer page, such as a backup's, is logged as a range.
constexpr int kMaxListedPageCount = 100;
constexpr size_t kMaxWaitingEntryCount = 4096;
// Beyond this, replies fail without waiting for their deadlines, so that clients can use another node.
constexpr Duration kMaxAppendDuration = 1s;
constexpr Duration kTimeoutCheckInterval = 10ms;

tl::unexpected<Error> make_timeout_error() {
  return make_error(ErrorCode::kUnavailable, "this node cannot write its read log: the append has timed out");
}

template <typename Entries>
void add_keys(DisclosedKeys& disclosed, const Entries& entries) {
  for (const auto& entry : entries) disclosed.keys.push_back(entry.key());
}

}  // namespace

DisclosedKeys list_disclosed_keys(const v1::GetResponse& response) {
  DisclosedKeys disclosed;
  add_keys(disclosed, response.records());
  return disclosed;
}

DisclosedKeys list_disclosed_keys(const v1::ScanResponse& response) {
  const auto& records = response.records();
  if (records.size() > kMaxListedPageCount)
    return {{records.begin()->key(), records.rbegin()->key()}, static_cast<size_t>(records.size())};
  DisclosedKeys disclosed;
  add_keys(disclosed, records);
  return disclosed;
}

DisclosedKeys list_disclosed_keys(const v1::ReadChangesResponse& response) {
  DisclosedKeys disclosed;
  const auto get_key = [](const v1::Change& change) -> const std::string& { return change.record().key(); };
  if (response.changes_size() <= kMaxListedPageCount) {
    std::ranges::transform(response.changes(), std::back_inserter(disclosed.keys), get_key);
    return disclosed;
  }
  const auto [first, last] = std::ranges::minmax_element(response.changes(), {}, get_key);
  return {{get_key(*first), get_key(*last)}, static_cast<size_t>(response.changes_size())};
}

DisclosedKeys list_disclosed_keys(const v1::CommitResponse& response) {
  DisclosedKeys disclosed;
  add_keys(disclosed, response.conflicts());
  add_keys(disclosed, response.results());
  return disclosed;
}

std::string ReadLog::format_entry(const Entry& entry) {
  const std::tm time = fmt::gmtime(static_cast<std::time_t>(entry.wall_micros / 1'000'000));
  boost::json::object line{
      {"time", fmt::format("{:%FT%TZ}", time)}, {"token", entry.token_name}, {"method", entry.method}};
  const auto& [keys, range_count] = entry.keys;
  if (range_count == 0) {
    line["keys"] = boost::json::array(keys.begin(), keys.end());
  } else {
    line.insert({{"first_key", keys.front()}, {"last_key", keys.back()}, {"count", range_count}});
  }
  return boost::json::serialize(line) + '\n';
}

void ReadLog::add_entry(std::string token_name, std::string method, DisclosedKeys keys, Time deadline,
                        Completion<> done) {
  if (is_hung()) return done(make_timeout_error());
  if (entries_.size() >= kMaxWaitingEntryCount) {
    return done(make_error(ErrorCode::kUnavailable, "{} replies already wait for this node's read log",
                           entries_.size()));
  }
  entries_.push_back({runtime_.get_wall_micros(), std::move(token_name), std::move(method), std::move(keys)});
  next_replies_.push_back({deadline, std::move(done)});
  if (!append_start_time_) start_append();
  schedule_timeout_check();
}

void ReadLog::start_append() {
  append_start_time_ = runtime_.now();
  current_replies_ = std::exchange(next_replies_, {});
  const auto result = std::make_shared<Result<>>();
  runtime_.run_blocking_work(
      [result, append_lines = append_lines_, entries = std::exchange(entries_, {})] {
        std::string lines;
        for (const Entry& entry : entries) lines += format_entry(entry);
        *result = append_lines(lines);
      },
      lifetime_.bind([this, result] { finish_append(*result); }));
}

void ReadLog::finish_append(const Result<>& result) {
  const std::vector<WaitingReply> replies = std::exchange(current_replies_, {});
  append_start_time_.reset();
  if (!entries_.empty()) start_append();
  const Result<> status = result
                              ? result
                              : make_error(ErrorCode::kUnavailable, "this node cannot write its read log: {}",
                                           result.error().message);
  for (const WaitingReply& reply : replies) {
    if (reply.done) reply.done(status);
  }
}

bool ReadLog::is_hung() const {
  return append_start_time_ && runtime_.now() >= *append_start_time_ + kMaxAppendDuration;
}

void ReadLog::schedule_timeout_check() {
  if (std::exchange(is_check_scheduled_, true)) return;
  runtime_.schedule(kTimeoutCheckInterval, lifetime_.bind([this] { fail_late_replies(); }));
}

void ReadLog::fail_late_replies() {
  is_check_scheduled_ = false;
  const Time next_check_time = is_hung() ? Time::max() : runtime_.now() + kTimeoutCheckInterval;
  std::vector<Completion<>> late_completions;
  for (std::vector<WaitingReply>* replies : {&current_replies_, &next_replies_}) {
    for (WaitingReply& reply : *replies) {
      if (!reply.done) continue;
      if (reply.deadline <= next_check_time) {
        late_completions.push_back(std::exchange(reply.done, nullptr));
      } else {
        schedule_timeout_check();
      }
    }
  }
  for (const Completion<>& done : late_completions) done(make_timeout_error());
}

}  // namespace twinstore
