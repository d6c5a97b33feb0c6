#include "lab/cluster/process_group.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <fstream>

#include "common/cpu_affinity.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

// Indexes into read_stat_fields(): fields 3 and 22 of proc_pid_stat(5).
constexpr size_t kStateField = 0;
constexpr size_t kStartTimeField = 19;

// The fields after the command name; empty if the process is gone.
std::vector<std::string> read_stat_fields(const fs::path& process_directory) {
  std::string line;
  std::getline(std::ifstream(process_directory / "stat"), line);
  const size_t name_end = line.rfind(") ");
  if (name_end == std::string::npos) return {};
  return absl::StrSplit(line.substr(name_end + 2), ' ');
}

// Distinguishes `pid` from every other process that had or will have the same pid. Empty if it is gone.
std::string get_process_identity(pid_t pid) {
  const std::vector<std::string> fields = read_stat_fields(fmt::format("/proc/{}", pid));
  if (fields.size() <= kStartTimeField) return {};
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  return fields[kStartTimeField] + "@" + boot_id;
}

// Tolerates a directory that disappears, as those under /proc do.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error), end; !error && entry != end; entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// Spawns a shell that executes `arguments` once it reads a line from `gate`, and exits if `gate` closes.
Result<pid_t> spawn_gated(const std::vector<std::string>& arguments, int gate, const fs::path& log_file) {
  std::vector<const char*> pointers = {"sh", "-c", R"(read -r line && exec "$@" </dev/null)", "sh"};
  for (const std::string& argument : arguments) pointers.push_back(argument.c_str());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, gate, STDIN_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND,
                                   0640);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);
  pid_t pid = 0;
  const int error_number =
      posix_spawn(&pid, "/bin/sh", &actions, &attributes, const_cast<char**>(pointers.data()), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error_number;
  if (error_number != 0)
    return make_errno_error(fmt::format("start {} with log {}", arguments[0], log_file.string()));
  return pid;
}

}  // namespace

Descriptor open_pidfd(pid_t pid) { return Descriptor(static_cast<int>(syscall(SYS_pidfd_open, pid, 0))); }

bool wait_for_pidfd(const Descriptor& pidfd, Duration timeout) {
  pollfd event{.fd = pidfd.get(), .events = POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&event, 1, static_cast<int>(timeout / 1ms))) <= 0) return false;
  // Reaps the process if it is a child of this one.
  siginfo_t exit_status{};
  waitid(P_PIDFD, pidfd.get(), &exit_status, WEXITED | WNOHANG);
  return true;
}

Result<> ProcessGroup::start(const std::vector<std::string>& arguments, const std::vector<int>& cpus,
                             const fs::path& log_file, const fs::path& pid_file) {
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_errno_error("create a pipe");
  const Descriptor gate_output(pipe_ends[0]);
  const Descriptor gate_input(pipe_ends[1]);
  const Result<pid_t> pid = spawn_gated(arguments, gate_output.get(), log_file);
  if (!pid) return tl::unexpected(pid.error());

  if (!cpus.empty()) {
    if (Result<> result = set_cpu_affinity(cpus, *pid); !result) return result;
  }
  if (!(std::ofstream(pid_file) << *pid << ' ' << get_process_identity(*pid) << '\n' << std::flush)) {
    return make_errno_error("write " + pid_file.string());
  }
  if (write(gate_input.get(), "\n", 1) != 1) return make_errno_error("start " + arguments[0]);
  return {};
}

std::optional<ProcessGroup::Member> ProcessGroup::find_leader(const fs::path& pid_file) {
  pid_t leader = 0;
  std::string identity;
  if (!(std::ifstream(pid_file) >> leader >> identity)) return std::nullopt;
  // Each pidfd is opened before its process is verified, so it refers to the verified process.
  Descriptor leader_pidfd = open_pidfd(leader);
  if (!leader_pidfd.is_open() || get_process_identity(leader) != identity ||
      wait_for_pidfd(leader_pidfd, 0s)) {
    return std::nullopt;
  }
  return Member{leader, std::move(leader_pidfd)};
}

std::optional<ProcessGroup> ProcessGroup::find(const fs::path& pid_file) {
  std::optional<Member> first_member = find_leader(pid_file);
  if (!first_member) return std::nullopt;
  const pid_t leader = first_member->pid;
  ProcessGroup group;
  group.members_.push_back(*std::move(first_member));
  for (const fs::path& path : list_entries("/proc")) {
    pid_t pid = 0;
    if (!absl::SimpleAtoi(path.filename().string(), &pid) || pid == leader || getsid(pid) != leader) continue;
    Descriptor pidfd = open_pidfd(pid);
    if (pidfd.is_open() && getsid(pid) == leader) group.members_.push_back({pid, std::move(pidfd)});
  }
  return group;
}

std::vector<pid_t> ProcessGroup::get_pids() const {
  std::vector<pid_t> pids;
  std::ranges::transform(members_, std::back_inserter(pids), &Member::pid);
  return pids;
}

void ProcessGroup::signal_leader(int signal_number) const {
  syscall(SYS_pidfd_send_signal, members_.front().pidfd.get(), signal_number, nullptr, 0);
}

void ProcessGroup::signal_all(int signal_number) const {
  for (const Member& member : members_) {
    syscall(SYS_pidfd_send_signal, member.pidfd.get(), signal_number, nullptr, 0);
  }
}

bool ProcessGroup::wait_for_exit(Duration timeout) const {
  return std::ranges::all_of(members_,
                             [&](const Member& member) { return wait_for_pidfd(member.pidfd, timeout); });
}

bool ProcessGroup::is_stopped() const {
  for (const Member& member : members_) {
    for (const fs::path& thread : list_entries(fmt::format("/proc/{}/task", member.pid))) {
      const std::vector<std::string> fields = read_stat_fields(thread);
      if (!fields.empty() && fields[kStateField] != "T" && fields[kStateField] != "Z") return false;
    }
  }
  return true;
}

bool ProcessGroup::is_signal_handled(int signal_number) const {
  std::ifstream status(fmt::format("/proc/{}/status", members_.front().pid));
  for (std::string word; status >> word;) {
    uint64_t mask = 0;
    if (word == "SigCgt:" && status >> std::hex >> mask) return (mask >> (signal_number - 1) & 1) != 0;
  }
  return false;
}

std::vector<std::string> ProcessGroup::list_open_files() const {
  std::vector<std::string> targets;
  for (const Member& member : members_) {
    for (const fs::path& link : list_entries(fmt::format("/proc/{}/fd", member.pid))) {
      std::error_code error;
      targets.push_back(fs::read_symlink(link, error));
    }
  }
  return targets;
}

}  // namespace twinstore
