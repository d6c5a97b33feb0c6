#pragma once

#include <fmt/format.h>

#include <chrono>

#include "common/runtime.h"

namespace twinstore {

// Prints a line to stderr at most once a second.
class ProgressPrinter {
 public:
  template <typename... Args>
  void print_progress(fmt::format_string<Args...> format, Args&&... args) {
    const auto now = std::chrono::steady_clock::now();
    if (now - last_print_time_ < 1s) return;
    last_print_time_ = now;
    fmt::print(stderr, "{}\n", fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  std::chrono::steady_clock::time_point last_print_time_ = std::chrono::steady_clock::now();
};

}  // namespace twinstore
