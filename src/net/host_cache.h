#pragma once

#include <boost/asio/ip/address.hpp>
#include <chrono>
#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <vector>

#include "common/result.h"

namespace twinstore {

using IpAddresses = std::vector<boost::asio::ip::address>;

// The last known addresses of every host name that this process has used. Lookups run on their own threads,
// and one that fails changes nothing, so a known host is dialled at once whatever the name servers do.
// Thread-safe. A forked child keeps the addresses.
class HostCache {
 public:
  static HostCache& get_instance();

  // Loads the addresses that an earlier process stored in `path`, and stores every change there.
  void use_file(const std::filesystem::path& path);

  // Does not block. Starts a lookup if the last one is old. Returns no address while the host's first lookup
  // runs, and an error if none has succeeded. `host` may be an IP address.
  Result<IpAddresses> find_addresses(const std::string& host);
  // The same, after the lookup has ended. With `accepts_cached`, a known host waits for it only briefly.
  Result<IpAddresses> wait_for_addresses(const std::string& host, bool accepts_cached);
  // Moves `address` behind the host's other addresses, because it did not answer.
  void demote_address(const std::string& host, const boost::asio::ip::address& address);

 private:
  enum class Wait : uint8_t { kNever, kBrieflyIfCached, kUntilResolved };

  struct Entry {
    IpAddresses addresses;
    // Of the last lookup.
    std::string error;
    std::chrono::steady_clock::time_point next_lookup_time;
    bool is_looking_up = false;
  };

  HostCache() = default;
  Result<IpAddresses> get_addresses(const std::string& host, Wait wait);
  void run_lookup(const std::string& host);
  void store_file();
  // Leaves `mutex_` locked.
  void prepare_fork();
  void reset_after_fork();

  std::mutex mutex_;
  std::condition_variable lookup_ended_;
  std::map<std::string, Entry> entries_;
  std::chrono::steady_clock::time_point last_lookup_start_time_;
  // Held while the file is written. Taken before `mutex_`.
  std::mutex file_mutex_;
  std::filesystem::path path_;
};

}  // namespace twinstore
