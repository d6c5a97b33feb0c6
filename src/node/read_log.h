#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/request_trace.h"
#include "common/result.h"
#include "common/runtime.h"
#include "twinstore/v1/monitor.pb.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// What one call asked for, and the keys that its reply discloses. That a record is absent is an answer too.
struct LoggedRead {
  // The request's range or transaction, by field name.
  std::vector<std::pair<std::string_view, std::string>> request_fields;
  std::vector<std::string> keys;
  // If not 0, `keys` holds only the first and the last of this many.
  size_t range_count = 0;
  bool is_commit = false;
  // Those of the mutations, unless the reply says that the transaction has not committed.
  std::vector<std::string> changed_keys;
  // 0 if its outcome is unknown.
  uint64_t commit_version = 0;

  [[nodiscard]] bool is_blind_write() const { return is_commit && keys.empty(); }
};

LoggedRead describe_read(const google::protobuf::Message& request);
void add_disclosed_keys(const v1::GetResponse& response, LoggedRead& read);
void add_disclosed_keys(const v1::ScanResponse& response, LoggedRead& read);
void add_disclosed_keys(const v1::ReadChangesResponse& response, LoggedRead& read);
void add_disclosed_keys(const v1::CommitResponse& response, LoggedRead& read);

// Records who read and changed which keys, as JSON lines (docs/audit.md).
class ReadLog {
 public:
  // It may block, and runs on another thread, one call at a time.
  using Appender = std::function<Result<>(std::string_view lines)>;

  // The same holds for this. See read_log_search.h.
  using Searcher = std::function<Result<v1::SearchReadLogResponse>(const v1::SearchReadLogRequest&)>;

  // Without an appender the log is off.
  ReadLog(Runtime& runtime, Appender append_lines, Searcher search_lines)
      : runtime_(runtime), append_lines_(std::move(append_lines)), search_lines_(std::move(search_lines)) {}

  [[nodiscard]] bool is_enabled() const { return is_enabled_ && append_lines_ != nullptr; }
  void set_enabled(bool is_enabled) { is_enabled_ = is_enabled; }
  // `done` runs once the line is appended. It fails with kUnavailable after an error, at `deadline`, and
  // while an append hangs.
  void add_entry(const RequestTrace& request, LoggedRead read, Time deadline, Completion<> done);
  // For a commit whose reply discloses nothing, and so does not wait. The change itself stores its author.
  void add_change(const RequestTrace& request, LoggedRead read);
  void search(v1::SearchReadLogRequest request, Completion<v1::SearchReadLogResponse> done);

 private:
  struct Entry {
    uint64_t wall_micros = 0;
    RequestTrace request;
    LoggedRead read;
  };

  struct WaitingReply {
    Time deadline;
    // Null once it has failed.
    Completion<> done;
  };

  static std::string format_entry(const Entry& entry);
  void start_append();
  void finish_append(const Result<>& result);
  [[nodiscard]] bool is_hung() const;
  void schedule_timeout_check();
  void fail_late_replies();

  Runtime& runtime_;
  const Appender append_lines_;
  const Searcher search_lines_;
  int search_count_ = 0;
  bool is_enabled_ = true;
  // These wait for the next append.
  std::vector<Entry> entries_;
  std::vector<WaitingReply> next_replies_;
  // These wait for the append in progress.
  std::vector<WaitingReply> current_replies_;
  // Set while an append is in progress.
  std::optional<Time> append_start_time_;
  bool is_check_scheduled_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore
