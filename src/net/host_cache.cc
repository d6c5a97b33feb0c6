#include "net/host_cache.h"

#include <absl/strings/str_split.h>
#include <pthread.h>
#include <spdlog/spdlog.h>

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <thread>

#include "common/files.h"
#include "common/runtime.h"

namespace twinstore {
namespace {

namespace ip = boost::asio::ip;

constexpr Duration kRefreshInterval = 5s;
// For a host without addresses.
constexpr Duration kRetryInterval = 1s;
constexpr Duration kCachedLookupTimeout = 500ms;
// A lookup takes locks of the C library when it starts, which a fork would leave locked in the child. An
// older lookup is probably waiting for a name server.
constexpr Duration kForkLookupTimeout = 50ms;

}  // namespace

HostCache& HostCache::get_instance() {
  // Never destroyed: getaddrinfo() cannot be cancelled, so a lookup may outlive main().
  static auto* const cache = [] {
    pthread_atfork([] { get_instance().prepare_fork(); }, [] { get_instance().mutex_.unlock(); },
                   [] { get_instance().reset_after_fork(); });
    return new HostCache();
  }();
  return *cache;
}

void HostCache::prepare_fork() {
  std::unique_lock lock(mutex_);
  lookup_ended_.wait_until(lock, last_lookup_start_time_ + kForkLookupTimeout, [this] {
    return std::ranges::none_of(entries_, [](const auto& entry) { return entry.second.is_looking_up; });
  });
  std::ignore = lock.release();
}

void HostCache::reset_after_fork() {
  for (auto& [host, entry] : entries_) entry.is_looking_up = false;
  // Threads that the child lacks may hold or wait for these.
  std::construct_at(&lookup_ended_);
  std::construct_at(&file_mutex_);
  mutex_.unlock();
}

// The file has the format of /etc/hosts, with one name on each line.
void HostCache::use_file(const std::filesystem::path& path) {
  const std::string contents = read_file(path).value_or("");
  const std::scoped_lock lock(file_mutex_, mutex_);
  path_ = path;
  for (const absl::string_view line : absl::StrSplit(contents, '\n')) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(line, ' ');
    boost::system::error_code error;
    const ip::address address = ip::make_address(fields.first, error);
    if (!error) entries_[fields.second].addresses.push_back(address);
  }
}

void HostCache::store_file() {
  const std::scoped_lock file_lock(file_mutex_);
  if (path_.empty()) return;
  std::string contents;
  std::unique_lock lock(mutex_);
  for (const auto& [host, entry] : entries_) {
    for (const ip::address& address : entry.addresses)
      contents += fmt::format("{} {}\n", address.to_string(), host);
  }
  lock.unlock();
  if (const Result<> written = write_file_atomically(path_, contents); !written)
    spdlog::warn("a restart will need the name servers: {}", written.error().message);
}

Result<IpAddresses> HostCache::find_addresses(const std::string& host) {
  return get_addresses(host, Wait::kNever);
}

Result<IpAddresses> HostCache::wait_for_addresses(const std::string& host, bool accepts_cached) {
  return get_addresses(host, accepts_cached ? Wait::kBrieflyIfCached : Wait::kUntilResolved);
}

Result<IpAddresses> HostCache::get_addresses(const std::string& host, Wait wait) {
  boost::system::error_code parse_error;
  if (const ip::address address = ip::make_address(host, parse_error); !parse_error)
    return IpAddresses{address};
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[host];
  if (!entry.is_looking_up && std::chrono::steady_clock::now() >= entry.next_lookup_time) {
    try {
      std::thread([this, host] { run_lookup(host); }).detach();
      entry.is_looking_up = true;
      last_lookup_start_time_ = std::chrono::steady_clock::now();
    } catch (const std::system_error& error) {
      entry.error = fmt::format("cannot start a thread: {}", error.what());
    }
  }
  const auto has_ended = [&] { return !entry.is_looking_up; };
  if (wait == Wait::kBrieflyIfCached && !entry.addresses.empty()) {
    lookup_ended_.wait_for(lock, kCachedLookupTimeout, has_ended);
  } else if (wait != Wait::kNever) {
    lookup_ended_.wait(lock, has_ended);
  }
  if (!entry.addresses.empty() || entry.is_looking_up) return entry.addresses;
  return make_error(ErrorCode::kUnavailable, "cannot resolve the host: {}", entry.error);
}

void HostCache::run_lookup(const std::string& host) {
  boost::asio::io_context context;
  boost::system::error_code error;
  IpAddresses addresses;
  for (const auto& result :
       ip::tcp::resolver(context).resolve(host, "0", ip::tcp::resolver::numeric_service, error)) {
    if (std::ranges::count(addresses, result.endpoint().address()) == 0)
      addresses.push_back(result.endpoint().address());
  }
  std::unique_lock lock(mutex_);
  Entry& entry = entries_[host];
  // The same addresses keep the order that demote_address() gave them.
  const bool has_changed = !error && !std::ranges::is_permutation(addresses, entry.addresses);
  if (has_changed) entry.addresses = std::move(addresses);
  entry.error = error.message();
  entry.next_lookup_time =
      std::chrono::steady_clock::now() + (entry.addresses.empty() ? kRetryInterval : kRefreshInterval);
  entry.is_looking_up = false;
  lock.unlock();
  lookup_ended_.notify_all();
  if (has_changed) store_file();
}

void HostCache::demote_address(const std::string& host, const ip::address& address) {
  const std::scoped_lock lock(mutex_);
  if (const auto entry = entries_.find(host); entry != entries_.end())
    std::ranges::stable_partition(entry->second.addresses,
                                  [&](const ip::address& other) { return other != address; });
}

}  // namespace twinstore
