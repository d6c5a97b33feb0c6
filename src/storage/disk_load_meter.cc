#include "storage/disk_load_meter.h"

#include <algorithm>
#include <ranges>

#include "common/moving_average.h"
#include "disk/aligned_buffer.h"
#include "storage/disk_layout.h"

namespace twinstore {
namespace {

using ProbeResult = DiskLoadMeter::ProbeResult;

constexpr Duration kLoadTimeConstant = 5s;
// A volume with a lower average is no longer listed.
constexpr double kMinReadsPerSecond = 0.01;
constexpr Duration kProbeInterval = 2s;
// The speed is the median of this many probes, so that two delayed ones do not change it.
constexpr size_t kProbeCount = 5;
constexpr size_t kLargeReadBytes = size_t{128} << 10;
// What one operation may take on a healthy hard disk.
constexpr Duration kMaxOperationTime = 15ms;

std::optional<Duration> time_read(const DiskFile& file, size_t byte_count, uint64_t random) {
  const AlignedBuffer buffer(byte_count);
  // Otherwise the read's time would include the buffer's page faults.
  std::ranges::fill(buffer.get_span(), 0);
  const uint64_t offset = align_down(random % (file.get_size() - byte_count + 1));
  thread_read_cost = {};
  if (file.read(offset, buffer.get_span()).value_or(0) != byte_count) return std::nullopt;
  return thread_read_cost.service_time;
}

// The reserve holds no data and may be missing, so an error does not fail the disk.
std::optional<ProbeResult> probe_read_speed(Disk& disk, uint64_t random) {
  const auto file = disk.open_file(get_reserve_path(disk), FileAccess::kReadDirect);
  if (!file || (*file)->get_size() < kLargeReadBytes) return std::nullopt;
  const auto queue_length = static_cast<int64_t>(disk.get_queue_length());
  const std::optional<Duration> small_read_time = time_read(**file, kBlockBytes, random);
  const std::optional<Duration> large_read_time = time_read(**file, kLargeReadBytes, random >> 32);
  if (!small_read_time || !large_read_time) return std::nullopt;
  return ProbeResult{*small_read_time, *large_read_time, queue_length};
}

double compute_median_seconds(std::deque<ProbeResult> results, Duration ProbeResult::* field) {
  std::ranges::sort(results, {}, field);
  return divide_durations(results[results.size() / 2].*field, 1s);
}

Duration get_unexplained_latency(const ProbeResult& result) {
  return std::max(0ns, result.small_read_time - result.queue_length * kMaxOperationTime);
}

wire::DiskSpeed compute_speed(const std::deque<ProbeResult>& results) {
  const double large_seconds = compute_median_seconds(results, &ProbeResult::large_read_time);
  const double small_seconds =
      std::min(large_seconds, compute_median_seconds(results, &ProbeResult::small_read_time));
  wire::DiskSpeed speed;
  speed.set_seconds_per_byte((large_seconds - small_seconds) / (kLargeReadBytes - kBlockBytes));
  speed.set_seconds_per_read(std::max(0.0, small_seconds - speed.seconds_per_byte() * kBlockBytes));
  return speed;
}

}  // namespace

void DiskLoadMeter::update_load(const std::map<VolumeId, ReadCost>& read_costs) {
  const Time now = executor_.get_runtime().now();
  if (now >= next_probe_time_) start_probe();
  const Duration elapsed = now - std::exchange(update_time_, now);
  if (elapsed <= 0ns) return;
  const auto average_rate = [&](double rate, auto amount) {
    update_average(rate, static_cast<double>(amount) * divide_durations(1s, elapsed), elapsed,
                   kLoadTimeConstant);
    return rate;
  };

  std::map<VolumeId, std::pair<wire::VolumeReadLoad, ReadCost>> volumes;
  for (const wire::VolumeReadLoad& reads : load_->volumes()) volumes[reads.volume()].first = reads;
  for (const auto& [volume, cost] : read_costs) volumes[volume].second = cost;
  const auto load = std::make_shared<wire::DiskLoad>();
  for (auto& [volume, entry] : volumes) {
    auto& [reads, cost] = entry;
    reads.set_volume(volume);
    reads.set_reads_per_second(average_rate(reads.reads_per_second(), cost.read_count));
    reads.set_bytes_per_second(average_rate(reads.bytes_per_second(), cost.byte_count));
    reads.set_busy_fraction(average_rate(reads.busy_fraction(), divide_durations(cost.service_time, 1s)));
    if (reads.reads_per_second() >= kMinReadsPerSecond) *load->add_volumes() = reads;
  }
  load->set_log_bytes_per_second(average_rate(load_->log_bytes_per_second(), std::exchange(log_bytes_, 0)));
  if (probe_results_.size() == kProbeCount) *load->mutable_speed() = compute_speed(probe_results_);
  load_ = load;
}

void DiskLoadMeter::start_probe() {
  next_probe_time_ = Time::max();
  executor_.execute(
      queue_, WorkClass::kScrub,
      [&disk = disk_, random = executor_.get_runtime().generate_random()] {
        return Result<std::optional<ProbeResult>>(probe_read_speed(disk, random));
      },
      [this](std::optional<ProbeResult> result) {
        if (result) probe_results_.push_back(*result);
        if (probe_results_.size() > kProbeCount) probe_results_.pop_front();
        // Without a reserve, the earlier results would keep a recovered disk slow.
        read_latency_range_ = {};
        if (result && probe_results_.size() == kProbeCount) {
          read_latency_range_ = {
              std::ranges::min(std::views::transform(probe_results_, get_unexplained_latency)),
              std::ranges::max(std::views::transform(probe_results_, &ProbeResult::small_read_time))};
        }
        next_probe_time_ =
            executor_.get_runtime().now() + (probe_results_.size() == kProbeCount ? kProbeInterval : 0ns);
      });
}

Task DiskLoadMeter::create_close_task() const {
  return [queue = queue_] { queue.wait_until_idle(); };
}

}  // namespace twinstore
