#pragma once

#include <absl/numeric/int128.h>

#include "twinstore/wire/scan.pb.h"

namespace twinstore {

// The count and the sum of some records. No number of 64-bit integers that fits in the count overflows the
// sum.
struct RecordTotals {
  void add_record(std::optional<int64_t> integer) {
    ++record_count;
    integer_count += integer ? 1 : 0;
    sum += absl::int128(integer.value_or(0));
  }

  void add_totals(const wire::RecordTotals& other) {
    record_count += other.record_count();
    integer_count += other.integer_count();
    sum += absl::MakeInt128(other.sum_high(), other.sum_low());
  }

  [[nodiscard]] wire::RecordTotals encode() const {
    wire::RecordTotals totals;
    totals.set_record_count(record_count);
    totals.set_integer_count(integer_count);
    totals.set_sum_high(static_cast<int64_t>(absl::Uint128High64(sum)));
    totals.set_sum_low(absl::Uint128Low64(sum));
    return totals;
  }

  uint64_t record_count = 0;
  uint64_t integer_count = 0;
  // In two's complement. It is unsigned because a page token may hold any value.
  absl::uint128 sum = 0;
};

}  // namespace twinstore
