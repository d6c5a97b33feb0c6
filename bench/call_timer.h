#pragma once

#include "client/client_config.h"
#include "lab/workload/results.h"

namespace twinstore {

enum class CallKind : uint8_t { kPut, kGet, kScan };

// A data set is `group_count` groups of `group_size` records. A put or a get covers one group. A scan covers
// one group if the keys are tagged, and otherwise the whole data set.
struct CallTimerOptions {
  CallKind kind = CallKind::kPut;
  std::string prefix = "north/calls/";
  size_t group_count = 100;
  size_t group_size = 1;
  size_t value_bytes = 300;
  bool is_tagged = false;
  bool uses_json = false;
  size_t concurrency = 1;
};

struct CallTimings {
  LatencyHistogram latency;
  size_t call_count = 0;
  Duration elapsed{};
};

// Covers the data set once in a closed loop, and fails on a wrong answer. A get or a scan needs an earlier
// put of the same data set.
Result<CallTimings> time_calls(const ClientConfig& config, const CallTimerOptions& options);

}  // namespace twinstore
