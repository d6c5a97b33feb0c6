#pragma once

#include <map>
#include <string>

#include "common/runtime.h"

namespace twinstore {

// Bounds the rate of one kind of log line, so that a flood from one source hides no other source.
class LogLimiter {
 public:
  static constexpr Duration kPeriod = 10s;
  static constexpr int kMaxLineCount = 100;
  static constexpr int kMaxLinesPerSource = 5;

  // Returns null if the line must be omitted, and otherwise the number omitted since the last one.
  std::optional<uint64_t> try_add_line(const std::string& source, Time now) {
    if (now >= period_end_time_) {
      period_end_time_ = now + kPeriod;
      line_count_ = 0;
      source_counts_.clear();
    }
    if (line_count_ == kMaxLineCount || source_counts_[source] == kMaxLinesPerSource) {
      ++omitted_count_;
      return std::nullopt;
    }
    ++line_count_;
    ++source_counts_[source];
    return std::exchange(omitted_count_, 0);
  }

 private:
  Time period_end_time_ = Time::min();
  int line_count_ = 0;
  std::map<std::string, int> source_counts_;
  uint64_t omitted_count_ = 0;
};

}  // namespace twinstore
