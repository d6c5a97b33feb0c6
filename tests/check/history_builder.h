#pragma once

#include "lab/check/checker.h"

namespace twinstore {

// Writes histories by hand. Times are in milliseconds.
class HistoryBuilder {
 public:
  using Kind = Access::Kind;
  using Outcome = Operation::Outcome;

  Access make_put(const char* key, int64_t value) { return make_access(key, Kind::kPut, 0, value); }
  Access make_add(const char* key, int64_t delta) { return make_access(key, Kind::kAdd, 0, delta); }
  Access make_delete(const char* key) { return {history.intern_key(key), Kind::kDelete}; }
  Access make_condition(const char* key, uint64_t version) {
    return {history.intern_key(key), Kind::kCondition, version};
  }
  Access make_read(const char* key, uint64_t version, int64_t value) {
    return make_access(key, Kind::kRead, version, value);
  }
  Access make_absent_read(const char* key) { return {history.intern_key(key), Kind::kRead}; }
  Access make_access(const char* key, Kind kind, uint64_t version, int64_t value) {
    return {history.intern_key(key), kind, version, {ValueDigest::Kind::kInteger, value}};
  }

  void add_commit(int start, int end, Timestamp version, std::vector<Access> accesses, std::string id = "") {
    add_call(start, end, Outcome::kSucceeded, std::move(accesses), std::move(id), version);
  }
  void add_call(int start, int end, Outcome outcome, std::vector<Access> accesses, std::string id = "",
                Timestamp version = 0) {
    history.append_operation({Operation::Kind::kCommit, outcome, WorkClass::kCounter, start * 1ms, end * 1ms,
                              version, std::move(id), std::move(accesses)});
  }
  void add_get(int start, int end, std::vector<Access> accesses,
               Operation::Kind kind = Operation::Kind::kGet) {
    history.append_operation({.kind = kind,
                              .outcome = Outcome::kSucceeded,
                              .start = start * 1ms,
                              .end = end * 1ms,
                              .accesses = std::move(accesses)});
  }

  // The names of the kinds of anomaly found, in order, separated by spaces.
  [[nodiscard]] std::string list_anomalies() const {
    std::string names;
    for (const Anomaly& anomaly : check_history(history).anomalies) {
      names += fmt::format("{}{}", names.empty() ? "" : " ", get_anomaly_name(anomaly.kind));
    }
    return names;
  }

  History history;
};

}  // namespace twinstore
