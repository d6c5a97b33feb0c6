#include "lab/link/link_state.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <random>

#include "lab/posix.h"

namespace twinstore {
namespace {

// A field that is added in the padding before `directions_` needs no new version: an earlier file has 0
// there.
constexpr uint32_t kFormatVersion = 1;
// A TCP segment with timestamps in a 1,500-byte MTU, and its headers and framing.
constexpr size_t kSegmentPayloadBytes = 1448;
constexpr size_t kSegmentOverheadBytes = 90;
// A burst arrives as a whole, which delays its first byte by up to this much.
constexpr double kBurstMicros = 100;
constexpr Duration kMinRetransmissionTimeout = 200ms;

Duration convert_millis(double millis) { return Duration(static_cast<int64_t>(millis * 1e6)); }

// The jitter of a burst of `payload_bytes`, and its retransmission if a segment is lost.
Duration draw_extra_delay(const LinkShape& shape, size_t payload_bytes) {
  thread_local std::mt19937_64 random(std::random_device{}());
  Duration delay = convert_millis(shape.jitter_ms * std::exponential_distribution()(random));
  const size_t segment_count = payload_bytes / kSegmentPayloadBytes + 1;
  if (std::binomial_distribution(segment_count, shape.loss_percent / 100)(random) > 0) {
    // Later segments reveal a loss within a round trip. A short message waits for the timer.
    delay += convert_millis(shape.rtt_ms) + (segment_count > 1 ? 0ms : kMinRetransmissionTimeout);
  }
  return delay;
}

}  // namespace

Result<std::shared_ptr<LinkState>> LinkState::open(const std::filesystem::path& path) {
  const Descriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  if (!file.is_open() || ftruncate(file.get(), sizeof(LinkState)) != 0) {
    return make_errno_error("open " + path.string());
  }
  void* mapping = mmap(nullptr, sizeof(LinkState), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (mapping == MAP_FAILED) return make_errno_error("map " + path.string());
  std::shared_ptr<LinkState> state(static_cast<LinkState*>(mapping),
                                   [](LinkState* mapped) { munmap(mapped, sizeof(LinkState)); });
  uint32_t version = 0;
  if (!state->format_version_.compare_exchange_strong(version, kFormatVersion) && version != kFormatVersion) {
    return make_error(ErrorCode::kFailedPrecondition, "{} has format version {}; expected {}", path.string(),
                      version, kFormatVersion);
  }
  return state;
}

void LinkState::set_shape(const LinkShape& shape) {
  mbit_ = shape.mbit;
  rtt_ms_ = shape.rtt_ms;
  buffer_ms_ = shape.buffer_ms;
  jitter_ms_ = shape.jitter_ms;
  loss_percent_ = shape.loss_percent;
}

Duration LinkState::get_queue_delay(SiteId source) const {
  return std::max(directions_.at(source).idle_at.load() - get_time(), Duration::zero());
}

size_t LinkState::get_wire_bytes(size_t payload_bytes) {
  const size_t segment_count =
      std::max<size_t>(1, (payload_bytes + kSegmentPayloadBytes - 1) / kSegmentPayloadBytes);
  return payload_bytes + segment_count * kSegmentOverheadBytes;
}

size_t LinkState::get_burst_limit(SiteId source, size_t max_bytes) const {
  const double mbit = mbit_;
  if (mbit <= 0) return max_bytes;
  // Connections that compete for a full buffer take turns by segment, as TCP flows share a bottleneck.
  if (get_queue_delay(source) >= convert_millis(buffer_ms_)) return kSegmentPayloadBytes;
  const auto segment_count = static_cast<size_t>(mbit * kBurstMicros / 8) / kSegmentPayloadBytes + 1;
  return std::min(segment_count * kSegmentPayloadBytes, max_bytes);
}

LinkState::Transmission LinkState::transmit(SiteId source, size_t payload_bytes, Duration age) {
  Direction& direction = directions_.at(source);
  const size_t wire_bytes = get_wire_bytes(payload_bytes);
  direction.byte_count += wire_bytes;

  const LinkShape shape = get_shape();
  const Duration send_time =
      shape.mbit > 0 ? convert_millis(static_cast<double>(wire_bytes) * 8e-3 / shape.mbit) : Duration::zero();
  const Time sent_at = get_time() - age;
  Time idle_at = direction.idle_at;
  Time departure{};
  do {
    departure = std::max(idle_at, sent_at) + send_time;
  } while (!direction.idle_at.compare_exchange_weak(idle_at, departure));
  return {.arrival = departure + convert_millis(shape.rtt_ms / 2) + draw_extra_delay(shape, payload_bytes),
          .buffered_at = departure - convert_millis(shape.buffer_ms)};
}

}  // namespace twinstore
