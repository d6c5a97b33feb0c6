#pragma once

#include <map>
#include <string>

#include "lab/drills/drill.h"

namespace twinstore {

// Prints one table row a second: traffic, latency, durability, ownership and redundancy. On a terminal the
// rows are coloured, and the latest one is redrawn in place until its second is over.
class DemoDisplay final : public DrillObserver {
 public:
  DemoDisplay();

  // Prints a paragraph of narration, followed by the table's heading if rows come next.
  void print_heading(const std::string& text);
  void report_step(const std::string& description) override;
  void report_progress(Drill& drill) override;

 private:
  struct Sample {
    Time time{};
    ClassResults counters;
    std::map<std::string, uint64_t> site_counts;
    uint64_t link_bytes = 0;
  };

  static Sample take_sample(Drill& drill);
  [[nodiscard]] std::string format_traffic(const Sample& sample) const;
  [[nodiscard]] std::string format_redundancy(const Result<v1::GetStatusResponse>& status) const;
  // `code` is an ANSI SGR parameter.
  [[nodiscard]] std::string apply_style(int code, const std::string& text) const;
  void clear_live_row() const;

  bool is_terminal_;
  bool needs_column_names_ = true;
  std::optional<Time> start_time_;
  // The start of the current row.
  Sample previous_;
};

}  // namespace twinstore
