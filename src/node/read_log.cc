#include "node/read_log.h"

#include <fmt/chrono.h>

#include <algorithm>
#include <boost/json.hpp>

#include "common/keys.h"

namespace twinstore {
namespace {

// A longer page, such as a backup's, is logged as a range.
constexpr int kMaxListedPageCount = 100;
constexpr size_t kMaxWaitingEntryCount = 4096;
// Appends wait for the searches before them.
constexpr int kMaxSearchCount = 4;
// Beyond this, replies fail without waiting for their deadlines, so that clients can use another node.
constexpr Duration kMaxAppendDuration = 1s;
constexpr Duration kTimeoutCheckInterval = 10ms;

tl::unexpected<Error> make_timeout_error() {
  return make_error(ErrorCode::kUnavailable, "this node cannot write its read log: the append has timed out");
}

template <typename Entries>
void add_keys(const Entries& entries, LoggedRead& read) {
  for (const auto& entry : entries) read.keys.push_back(entry.key());
}

template <typename Entries, typename GetKey>
void add_page(const Entries& entries, const GetKey& get_key, LoggedRead& read) {
  if (entries.size() <= kMaxListedPageCount) {
    std::ranges::transform(entries, std::back_inserter(read.keys), get_key);
    return;
  }
  const auto [first, last] = std::ranges::minmax_element(entries, {}, get_key);
  read.keys = {get_key(*first), get_key(*last)};
  read.range_count = entries.size();
}

}  // namespace

LoggedRead describe_read(const google::protobuf::Message& request) {
  LoggedRead read;
  for (const char* name :
       {"prefix", "start_key", "end_key", "outcome_keyspace", "transaction_id", "key", "outcome_key"}) {
    const google::protobuf::FieldDescriptor* field = request.GetDescriptor()->FindFieldByName(name);
    if (field == nullptr) continue;
    std::string value = request.GetReflection()->GetString(request, field);
    // An empty prefix asks for all keys.
    if (!value.empty() || field->name() == "prefix") read.request_fields.emplace_back(name, std::move(value));
  }
  // The sum over a narrow range is a record's value, and its reply has no key.
  if (const auto* scan = google::protobuf::DynamicCastToGenerated<v1::ScanRequest>(&request);
      scan != nullptr && scan->aggregate())
    read.request_fields.emplace_back("aggregate", "true");
  if (const auto* commit = google::protobuf::DynamicCastToGenerated<v1::CommitRequest>(&request)) {
    read.is_commit = true;
    for (const v1::Condition& condition : commit->conditions())
      read.keys.push_back(get_condition_key(condition));
    for (const v1::Mutation& mutation : commit->mutations()) read.changed_keys.push_back(mutation.key());
  }
  return read;
}

void add_disclosed_keys(const v1::GetResponse& response, LoggedRead& read) {
  add_keys(response.records(), read);
}

void add_disclosed_keys(const v1::ScanResponse& response, LoggedRead& read) {
  add_page(
      response.records(), [](const v1::Record& record) -> const std::string& { return record.key(); }, read);
}

void add_disclosed_keys(const v1::ReadChangesResponse& response, LoggedRead& read) {
  add_page(
      response.changes(),
      [](const v1::Change& change) -> const std::string& { return change.record().key(); }, read);
}

void add_disclosed_keys(const v1::CommitResponse& response, LoggedRead& read) {
  if (response.outcome() != v1::OUTCOME_COMMITTED) read.changed_keys.clear();
  read.commit_version = response.version();
  add_keys(response.conflicts(), read);
  add_keys(response.results(), read);
  std::ranges::sort(read.keys);
  read.keys.erase(std::ranges::unique(read.keys).begin(), read.keys.end());
}

std::string ReadLog::format_entry(const Entry& entry) {
  const std::tm time = fmt::gmtime(static_cast<std::time_t>(entry.wall_micros / 1'000'000));
  boost::json::object line{{"time", fmt::format("{:%FT%TZ}", time)},
                           {"token", entry.request.token_name},
                           {"method", entry.request.method},
                           {"request_id", entry.request.id.format()},
                           {"address", entry.request.address}};
  if (!entry.request.actor.empty()) line["actor"] = entry.request.actor;
  const auto& [request_fields, keys, range_count, is_commit, changed_keys, commit_version] = entry.read;
  for (const auto& [name, value] : request_fields) line[name] = value;
  if (range_count == 0) {
    line["keys"] = boost::json::array(keys.begin(), keys.end());
  } else {
    line.insert({{"first_key", keys.front()}, {"last_key", keys.back()}, {"count", range_count}});
  }
  if (!changed_keys.empty()) {
    line["changed_keys"] = boost::json::array(changed_keys.begin(), changed_keys.end());
    if (commit_version != 0) line["version"] = std::to_string(commit_version);
  }
  return boost::json::serialize(line) + '\n';
}

void ReadLog::add_entry(const RequestTrace& request, LoggedRead read, Time deadline, Completion<> done) {
  if (is_hung()) return done(make_timeout_error());
  if (entries_.size() >= kMaxWaitingEntryCount) {
    return done(make_error(ErrorCode::kUnavailable, "{} replies already wait for this node's read log",
                           entries_.size()));
  }
  entries_.push_back({runtime_.get_wall_micros(), request, std::move(read)});
  next_replies_.push_back({deadline, std::move(done)});
  if (!append_start_time_) start_append();
  schedule_timeout_check();
}

void ReadLog::add_change(const RequestTrace& request, LoggedRead read) {
  if (read.changed_keys.empty()) return;
  read.keys.clear();
  add_entry(request, std::move(read), Time::max(), [](const Result<>&) {});
}

void ReadLog::search(v1::SearchReadLogRequest request, Completion<v1::SearchReadLogResponse> done) {
  if (!search_lines_) return done(make_error(ErrorCode::kUnimplemented, "this node has no read log"));
  if (search_count_ == kMaxSearchCount) {
    return done(make_error(ErrorCode::kResourceExhausted, "{} searches of this node's read log are running",
                           search_count_));
  }
  ++search_count_;
  const auto result = std::make_shared<Result<v1::SearchReadLogResponse>>();
  const bool is_first_page = request.cursor().empty();
  runtime_.run_blocking_work(
      [result, search_lines = search_lines_, request = std::move(request)] {
        *result = search_lines(request);
      },
      lifetime_.bind([this, result, is_first_page, done = std::move(done)] {
        --search_count_;
        if (*result && is_first_page && !is_enabled())
          (*result)->add_warnings("its read log is off; set audit.read_log_policy=required");
        done(std::move(*result));
      }));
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
