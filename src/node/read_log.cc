#include "node/read_log.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/json.hpp>

namespace twinstore {
namespace {

// A longer page, such as a backup's, is logged as a range.
constexpr int kMaxListedPageCount = 100;
constexpr size_t kMaxWaitingEntryCount = 4096;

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

void ReadLog::add_entry(std::string token_name, std::string method, DisclosedKeys keys, Completion<> done) {
  if (entries_.size() >= kMaxWaitingEntryCount) {
    return done(make_error(ErrorCode::kUnavailable, "{} replies already wait for this node's read log",
                           entries_.size()));
  }
  entries_.push_back({runtime_.get_wall_micros(), std::move(token_name), std::move(method), std::move(keys)});
  completions_.push_back(std::move(done));
  if (!is_appending_) start_append();
}

void ReadLog::start_append() {
  is_appending_ = true;
  const auto result = std::make_shared<Result<>>();
  runtime_.run_in_worker(
      WorkClass::kCounter,
      [result, append_lines = append_lines_, entries = std::exchange(entries_, {})] {
        std::string lines;
        for (const Entry& entry : entries) lines += format_entry(entry);
        *result = append_lines(lines);
      },
      lifetime_.bind([this, result, completions = std::exchange(completions_, {})] {
        if (!*result) {
          *result = make_error(ErrorCode::kUnavailable, "this node cannot write its read log: {}",
                               result->error().message);
        }
        for (const Completion<>& done : completions) done(*result);
        is_appending_ = false;
        if (!entries_.empty()) start_append();
      }));
}

}  // namespace twinstore
