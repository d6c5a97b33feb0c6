#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "common/runtime.h"

namespace twinstore {

// Finds the names with the most weight in the last 5 to 10 seconds, in bounded memory and constant time. Each
// name hashes to a bucket that is a Misra-Gries summary. No sum is too high, and none lacks more than a fifth
// of the weight of the name's bucket.
class HeavyHitters {
 public:
  static constexpr size_t kBucketCount = 256;
  static constexpr size_t kSlotsPerBucket = 4;
  static constexpr Duration kPeriod = 5s;
  // The caller defines what each element counts.
  using Counts = std::array<uint64_t, 6>;

  struct Entry {
    std::string name;
    uint64_t weight = 0;
    Counts counts{};
  };

  // `weight` is positive.
  void add_weight(std::string_view name, uint64_t weight, const Counts& counts, Time now);

  // The heaviest first.
  [[nodiscard]] std::vector<Entry> list_heaviest(size_t max_count, Time now) const;
  // Exact, of all names.
  [[nodiscard]] Counts get_totals(Time now) const;
  // The length of the time that both cover.
  static double get_window_seconds(Time now);

 private:
  // One cache line. A slot without credit is free for another name.
  struct alignas(64) Bucket {
    std::array<uint64_t, kSlotsPerBucket> hashes{};
    std::array<uint64_t, kSlotsPerBucket> credits{};
  };

  struct Table {
    int64_t period = INT64_MIN;
    std::vector<Bucket> buckets;
    // By bucket and slot.
    std::vector<Entry> entries;
    Counts totals{};

    [[nodiscard]] bool is_current(Time now) const { return period >= now / kPeriod - 1; }
  };

  // By the parity of their period.
  std::array<Table, 2> tables_;
};

}  // namespace twinstore
