#pragma once

#include "client/client.h"
#include "lab/check/history.h"
#include "lab/workload/misbehaving_client.h"

namespace twinstore {

// Makes calls under one deadline, records them in the history, and checks each answer. A wrong answer is
// reported to `handle_wrong_answer`, and fails the call with kDataLoss. Cheap to copy; it owns nothing.
struct Session {
  Client* client = nullptr;
  // If set, it makes the calls in place of `client`.
  MisbehavingClient* misbehaving_client = nullptr;
  // Null if no history is recorded.
  History* history = nullptr;
  const std::function<void(const Error&)>* handle_wrong_answer = nullptr;
  std::optional<WorkClass> priority;
  Time deadline{};

  void get_records(const std::vector<std::string>& keys, Completion<v1::GetResponse> done) const;
  void commit_transaction(v1::CommitRequest request, Completion<v1::CommitResponse> done) const;
  void scan_page(v1::ScanRequest request, Completion<v1::ScanResponse> done) const;
};

}  // namespace twinstore
