#pragma once

#include <cstdint>

#include "common/runtime.h"

namespace twinstore {

struct ReadCost {
  ReadCost& operator+=(const ReadCost& other) {
    read_count += other.read_count;
    byte_count += other.byte_count;
    service_time += other.service_time;
    return *this;
  }

  uint64_t read_count = 0;
  uint64_t byte_count = 0;
  // Excludes the wait in the IoScheduler's queue.
  Duration service_time{};
};

// IoScheduler adds each read of this thread, which attributes the reads inside RocksDB to their caller.
inline thread_local ReadCost thread_read_cost;

}  // namespace twinstore
