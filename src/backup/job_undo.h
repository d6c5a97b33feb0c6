#pragma once

#include "backup/record_history.h"
#include "backup/undo_plan.h"
#include "client/blocking_client.h"

namespace twinstore {

struct UndoOptions {
  // The job is the transactions whose ids start with this.
  std::string id_prefix;
  // The job began after this version, so older bases need not be read.
  Timestamp after_version = 0;
  bool is_dry_run = false;
  bool omits_marker = false;
  std::filesystem::path work_directory;
  CallOptions call_options;
  std::function<void(const std::string&)> report_notice;
};

// Called once per key that the job wrote.
using UndoHandler = std::function<void(const std::string& key, UndoResult)>;

// Reverts the job's writes record by record, in new transactions. Its adds are subtracted, which keeps later
// adds. Repeating the call continues it.
Result<> undo_job(BlockingClient& client, Repository& repository, const UndoOptions& options,
                  const UndoHandler& handle_key);

}  // namespace twinstore
