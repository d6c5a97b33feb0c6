#pragma once

// Which job of the cluster a restore command continues. See cluster/restore_job.h.

#include <optional>

#include "cluster/restore_history.h"

namespace twinstore {

// With the backup's cluster, its moment and the selected keys, these arguments of a command identify its job.
struct JobArguments {
  std::string job_name;
  // Of rename_keyspace(), or empty.
  std::string target_keyspace;
  // Of the backup's catalog, or empty if it has none. It stands for the moment if the command names none.
  std::string repository_id;
};

// In these functions, `description` is that of a RestoreSource before rename_keyspace(), and `restores` are
// the cluster's.

// For a command that names no moment of its continuous backup, so `description` needs no source_version.
// Returns the moment of its unfinished job, if it has one. Fails if an unfinished job differs only in having
// named its moment.
Result<std::optional<Timestamp>> find_job_moment(const RestoreList& restores, const v1::Restore& description,
                                                 const JobArguments& arguments);

// The value for the description's job_id. `has_default_moment` is true for such a command.
std::string select_job_id(const RestoreList& restores, const v1::Restore& description,
                          const JobArguments& arguments, bool has_default_moment);

}  // namespace twinstore
