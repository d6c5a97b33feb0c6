#include "lab/cluster/ports.h"

#include <fcntl.h>
#include <sys/file.h>

#include <fstream>
#include <random>

#include "lab/posix.h"

namespace twinstore {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kLowestPort = 10240;
constexpr uint32_t kBlockSize = 64;

// A block's reservation is a symbolic link, named by its first port, to the owner's file.
fs::path get_reservation_path(const fs::path& registry, uint32_t port) {
  return registry / std::to_string(port - port % kBlockSize);
}

bool are_ports_free(const fs::path& registry, uint32_t first_port, uint32_t port_count) {
  for (uint32_t port = first_port; port < first_port + port_count; ++port) {
    std::error_code error;
    if (fs::exists(get_reservation_path(registry, port), error) || !listen_on_loopback(port)) return false;
  }
  return true;
}

}  // namespace

Result<uint16_t> reserve_ports(uint32_t port_count, const fs::path& owner_file) {
  const fs::path registry = fmt::format("/tmp/twinstore-lab-ports-{}", getuid());
  std::error_code error;
  fs::create_directory(registry, error);
  const Descriptor lock(open(registry.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  if (flock(lock.get(), LOCK_EX) != 0) return make_errno_error("lock " + registry.string());

  uint32_t first_ephemeral_port = 0;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> first_ephemeral_port;
  const uint32_t candidate_count = first_ephemeral_port > kLowestPort + port_count
                                       ? (first_ephemeral_port - kLowestPort - port_count) / kBlockSize
                                       : 0;
  // A random start makes a collision with another user's stopped lab unlikely.
  const uint32_t first_candidate = std::random_device()() % (candidate_count + 1);
  for (uint32_t index = 0; index < candidate_count; ++index) {
    const uint32_t first_port = kLowestPort + (first_candidate + index) % candidate_count * kBlockSize;
    if (!are_ports_free(registry, first_port, port_count)) continue;
    for (uint32_t port = first_port; port < first_port + port_count; port += kBlockSize) {
      const fs::path reservation = get_reservation_path(registry, port);
      fs::remove(reservation, error);
      if (symlink(owner_file.c_str(), reservation.c_str()) != 0)
        return make_errno_error("create " + reservation.string());
    }
    return first_port;
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "no {} consecutive ports are free between {} and the ephemeral range at {}; {} lists the "
                    "labs that hold ports",
                    port_count, kLowestPort, first_ephemeral_port, registry.string());
}

}  // namespace twinstore
