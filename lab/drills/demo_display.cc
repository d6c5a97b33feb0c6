#include "lab/drills/demo_display.h"

#include <unistd.h>

#include <cmath>
#include <cstdlib>

namespace twinstore {
namespace {

constexpr int kBold = 1;
constexpr int kDim = 2;
constexpr int kRed = 31;
constexpr int kGreen = 32;
constexpr int kYellow = 33;
constexpr uint32_t kBarWidth = 10;

}  // namespace

DemoDisplay::DemoDisplay() : is_terminal_(isatty(STDOUT_FILENO) != 0) {}

std::string DemoDisplay::apply_style(int code, const std::string& text) const {
  return is_terminal_ && std::getenv("NO_COLOR") == nullptr ? fmt::format("\033[{}m{}\033[0m", code, text)
                                                            : text;
}

void DemoDisplay::clear_live_row() const {
  if (is_terminal_) fmt::print("\r\033[K");
}

void DemoDisplay::print_heading(const std::string& text) {
  clear_live_row();
  fmt::print("\n{}\n", apply_style(kBold, text));
  std::fflush(stdout);
  needs_column_names_ = true;
}

void DemoDisplay::report_step(const std::string& description) {
  if (description == "phase healthy")
    print_heading("1. Both sites serve their offices. Each transaction is saved at both.");
  if (description.starts_with("phase ")) return;
  clear_live_row();
  fmt::print("{}\n", apply_style(kDim, "  > " + description));
  std::fflush(stdout);
}

DemoDisplay::Sample DemoDisplay::take_sample(Drill& drill) {
  const WorkloadResults results = drill.get_workload().get_results();
  const LinkState& link = drill.get_cluster().get_link();
  return {drill.get_workload().now(), results.get_total(TrafficClass::kCounter),
          results.site_transaction_counts, link.get_byte_count(0) + link.get_byte_count(1)};
}

std::string DemoDisplay::format_traffic(const Sample& sample) const {
  const double seconds = convert_to_seconds(sample.time - previous_.time);
  const auto get_site_rate = [&](const std::string& site) {
    const auto get_count = [&](const Sample& source) {
      return source.site_counts.contains(site) ? source.site_counts.at(site) : 0;
    };
    return static_cast<double>(get_count(sample) - get_count(previous_)) / seconds;
  };
  LatencyHistogram latency = sample.counters.latency;
  latency.subtract(previous_.counters.latency);
  const bool has_two_sites = sample.counters.two_sites_count > previous_.counters.two_sites_count;
  const bool has_two_groups =
      sample.counters.two_disk_groups_count > previous_.counters.two_disk_groups_count;
  const char* durability =
      has_two_sites ? (has_two_groups ? "mixed" : "2 sites") : (has_two_groups ? "2 groups" : "-");
  return fmt::format("{:>4.0f} {:>5.0f} {:>5.0f} {:>6.0f} {:>6} {:>5.0f}  {}",
                     convert_to_seconds(sample.time - *start_time_), get_site_rate("north"),
                     get_site_rate("south"), latency.get_percentile_ms(0.99),
                     sample.counters.get_failed_count() - previous_.counters.get_failed_count(),
                     static_cast<double>(sample.link_bytes - previous_.link_bytes) * 8e-6 / seconds,
                     apply_style(has_two_groups ? kYellow : kGreen, fmt::format("{:<8}", durability)));
}

std::string DemoDisplay::format_redundancy(const Result<v1::GetStatusResponse>& status) const {
  if (!status || status->volumes().empty()) return apply_style(kRed, "status unknown");
  uint32_t healthy_copies = 0;
  uint32_t target_copies = 0;
  std::map<std::string, uint32_t> owner_counts;
  for (const v1::VolumeStatus& volume : status->volumes()) {
    healthy_copies += std::min(volume.healthy_copies(), volume.target_copies());
    target_copies += volume.target_copies();
    ++owner_counts[volume.owner_site()];
  }
  const std::string bar(kBarWidth * healthy_copies / std::max(target_copies, 1U), '#');
  return fmt::format(
      "{:>5} {:>5} {}", owner_counts["north"], owner_counts["south"],
      apply_style(healthy_copies == target_copies ? kGreen : kYellow,
                  fmt::format("[{:.<{}}] {}/{}", bar, kBarWidth, healthy_copies, target_copies)));
}

void DemoDisplay::report_progress(Drill& drill) {
  const Sample sample = take_sample(drill);
  if (sample.counters.scheduled_count == 0) return;
  if (!start_time_) {
    start_time_ = sample.time;
    previous_ = sample;
    return;
  }
  const bool is_row_complete = sample.time - previous_.time >= 1s;
  if (!is_row_complete && !is_terminal_) return;
  const std::string row = format_traffic(sample) + "  " + format_redundancy(drill.get_cluster().get_status());
  clear_live_row();
  if (std::exchange(needs_column_names_, false)) {
    fmt::print("{}\n",
               apply_style(kDim,
                           "     office tx/s    p99         link  saved     vol. owned\n"
                           "   s north south     ms failed  Mb/s  on        north south healthy copies"));
  }
  fmt::print("{}{}", row, is_row_complete ? "\n" : "");
  std::fflush(stdout);
  if (is_row_complete) previous_ = sample;
}

}  // namespace twinstore
