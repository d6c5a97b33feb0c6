#include "backup/job_selection.h"

#include <xxhash.h>

#include <ranges>

#include "backup/timeline.h"

namespace twinstore {
namespace {

// In the id of a job whose command names no moment.
constexpr Timestamp kDefaultMoment = 0;

// Starts the ids of the command's jobs. The cluster's map stores the result, so it must not change between
// releases.
std::string make_command_id(const v1::Restore& description, Timestamp moment, const JobArguments& arguments) {
  std::string text = fmt::format("{:?} {} {:?} {:?} {:?}", description.source_cluster_id(), moment,
                                 description.prefix(), description.start_key(), description.end_key());
  if (!arguments.job_name.empty() || !arguments.target_keyspace.empty())
    text += fmt::format(" {:?} {:?}", arguments.job_name, arguments.target_keyspace);
  // One moment has the same records in every backup of a cluster, but each backup has its own newest moment.
  if (moment == kDefaultMoment) text += fmt::format(" {:?}", arguments.repository_id);
  return fmt::format("{:016x}", XXH64(text.data(), text.size(), 0));
}

// The command's latest job, or the successor of that if it is closed.
std::string find_open_job_id(const RestoreList& restores, const std::string& command_id) {
  for (const v1::Restore& restore : std::views::reverse(restores)) {
    if (!restore.job_id().starts_with(command_id)) continue;
    return restore.is_job_closed() ? fmt::format("{}.{:.16}", command_id, restore.id()) : restore.job_id();
  }
  return command_id;
}

}  // namespace

Result<std::optional<Timestamp>> find_job_moment(const RestoreList& restores, const v1::Restore& description,
                                                 const JobArguments& arguments) {
  const std::vector<const v1::Restore*> blocking = list_blocking_restores(restores);
  const auto own = std::ranges::find(
      blocking, find_open_job_id(restores, make_command_id(description, kDefaultMoment, arguments)),
      &v1::Restore::job_id);
  if (own != blocking.end()) return (*own)->source_version();
  for (const v1::Restore* restore : blocking) {
    if (!restore->job_id().starts_with(make_command_id(description, restore->source_version(), arguments)))
      continue;
    return make_error(
        ErrorCode::kFailedPrecondition,
        "a restore of these keys to {0} is unfinished. Continue it with --at {0}, or restore all of "
        "them to the newest moment with a new --job-name",
        format_moment(restore->source_version()));
  }
  return std::nullopt;
}

std::string select_job_id(const RestoreList& restores, const v1::Restore& description,
                          const JobArguments& arguments, bool has_default_moment) {
  std::string id =
      find_open_job_id(restores, make_command_id(description, description.source_version(), arguments));
  std::string other_id = find_open_job_id(restores, make_command_id(description, kDefaultMoment, arguments));
  if (has_default_moment) id.swap(other_id);
  // A moment is the same whether a command names it or gets it by default.
  const auto is_other_job = [&](const v1::Restore& restore) {
    return restore.job_id() == other_id && restore.source_version() == description.source_version();
  };
  const bool is_listed = std::ranges::count(restores, id, &v1::Restore::job_id) > 0;
  return !is_listed && std::ranges::any_of(restores, is_other_job) ? other_id : id;
}

}  // namespace twinstore
