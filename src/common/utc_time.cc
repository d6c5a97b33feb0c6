#include "common/utc_time.h"

#include <absl/time/time.h>
#include <fmt/chrono.h>

#include "common/text.h"

namespace twinstore {

std::string format_utc_time(uint64_t seconds) {
  return fmt::format("{:%F %T}", fmt::gmtime(static_cast<std::time_t>(seconds)));
}

Result<int64_t> parse_utc_time(const std::string& text) {
  for (const char* format : {absl::RFC3339_sec, "%Y-%m-%d"}) {
    if (absl::Time time; absl::ParseTime(format, text, &time, nullptr)) return absl::ToUnixSeconds(time);
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is not a time such as 2027-06-30 or 2027-06-30T18:00:00Z", quote_text(text));
}

std::string format_period(uint64_t start_micros, uint64_t end_micros) {
  constexpr uint64_t kMicrosPerSecond = 1'000'000;
  const std::string end = format_utc_time(end_micros / kMicrosPerSecond + 1);
  if (start_micros == 0) return fmt::format("before {} UTC", end);
  return fmt::format("from {} to {} UTC", format_utc_time(start_micros / kMicrosPerSecond), end);
}

}  // namespace twinstore
