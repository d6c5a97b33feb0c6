#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>

#include "common/ids.h"
#include "common/result.h"
#include "common/runtime.h"

namespace twinstore {

struct LinkShape {
  // Rate of each direction; 0 is unlimited.
  double mbit = 0;
  double rtt_ms = 0;
  // Size of each direction's buffer, as the time that a full buffer takes to drain.
  double buffer_ms = 100;
  // The mean of an exponential extra delay of each burst. A connection's bytes stay in order.
  double jitter_ms = 0;
  // The share of segments that arrive only after a retransmission, which holds up their connection.
  double loss_percent = 0;
};

// The settings, queue and counters of the emulated link. It lives in a shared file mapping, through which
// any process can cut, reshape or measure a running emulator. A direction is named by its source site, 0
// or 1. Thread-safe.
class LinkState {
 public:
  struct Transmission {
    // When the bytes reach the other site.
    Time arrival;
    // When the bytes fit in the buffer. The sender's connection must send nothing more until then.
    Time buffered_at;
  };

  // Maps the file at `path`. A missing file is created: unshaped and not cut.
  static Result<std::shared_ptr<LinkState>> open(const std::filesystem::path& path);
  // The clock of every Time in this class.
  static Time get_time() { return std::chrono::steady_clock::now().time_since_epoch(); }

  // Bytes that are already queued keep their arrival times.
  void set_shape(const LinkShape& shape);
  [[nodiscard]] LinkShape get_shape() const {
    return {mbit_, rtt_ms_, buffer_ms_, jitter_ms_, loss_percent_};
  }
  void set_cut(SiteId source, bool is_cut) { directions_.at(source).is_cut = is_cut; }
  [[nodiscard]] bool is_cut(SiteId source) const { return directions_.at(source).is_cut; }
  // Bytes sent so far, TCP/IP and Ethernet headers included.
  [[nodiscard]] uint64_t get_byte_count(SiteId source) const { return directions_.at(source).byte_count; }
  [[nodiscard]] Duration get_queue_delay(SiteId source) const;

  // What `payload_bytes` take in full segments, headers included.
  static size_t get_wire_bytes(size_t payload_bytes);
  // The most bytes, up to `max_bytes`, that one connection may pass to transmit() at once.
  [[nodiscard]] size_t get_burst_limit(SiteId source, size_t max_bytes) const;
  // Appends `payload_bytes`, which their sender wrote `age` ago, to the direction's FIFO queue.
  Transmission transmit(SiteId source, size_t payload_bytes, Duration age);

 private:
  struct alignas(64) Direction {
    std::atomic<bool> is_cut;
    std::atomic<uint64_t> byte_count;
    // When the last queued byte leaves the bottleneck.
    std::atomic<Time> idle_at;
  };

  std::atomic<uint32_t> format_version_;
  std::atomic<double> mbit_;
  std::atomic<double> rtt_ms_;
  std::atomic<double> buffer_ms_;
  std::atomic<double> jitter_ms_;
  std::atomic<double> loss_percent_;
  std::array<Direction, 2> directions_;
};

}  // namespace twinstore
