#include "common/settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>

namespace twinstore {
namespace {

constexpr int64_t kBytesPerMegabit = 1'000'000 / 8;
constexpr std::array kPacingChoices = {ResyncPacing::kOff, ResyncPacing::kDelay, ResyncPacing::kFixedRate};

template <Duration Timing::* kField>
SettingSpec make_timing_spec(std::string key) {
  return {.table = "timing",
          .key = std::move(key),
          .minimum = 1,
          .maximum = kMaxTimingValue / 1ms,
          .get_value = [](const Settings& settings) -> int64_t { return settings.timing.*kField / 1ms; },
          .set_value = [](Settings& settings, int64_t value) { settings.timing.*kField = value * 1ms; }};
}

std::vector<SettingSpec> make_specs() {
  return {
      make_timing_spec<&Timing::heartbeat_interval>("heartbeat_interval_ms"),
      make_timing_spec<&Timing::suspicion_timeout>("suspicion_timeout_ms"),
      make_timing_spec<&Timing::lease_duration>("lease_duration_ms"),
      {.table = "control",
       .key = "admission",
       .choices = {"off", "window"},
       .get_value = [](const Settings& settings) -> int64_t {
         return settings.control.admission == AdmissionLaw::kOff ? 0 : 1;
       },
       .set_value =
           [](Settings& settings, int64_t value) {
             settings.control.admission = value == 0 ? AdmissionLaw::kOff : AdmissionLaw::kWindow;
           }},
      {.table = "control",
       .key = "resync_pacing",
       .choices = {"off", "delay", "fixed-rate"},
       .get_value = [](const Settings& settings) -> int64_t {
         return std::ranges::find(kPacingChoices, settings.control.resync_pacing) - kPacingChoices.begin();
       },
       .set_value = [](Settings& settings,
                       int64_t value) { settings.control.resync_pacing = kPacingChoices.at(value); }},
      {.table = "control",
       .key = "resync_mbit_per_node",
       .maximum = 1'000'000,
       .get_value =
           [](const Settings& settings) {
             return static_cast<int64_t>(settings.control.resync_bytes_per_second) / kBytesPerMegabit;
           },
       .set_value =
           [](Settings& settings, int64_t value) {
             settings.control.resync_bytes_per_second = value * kBytesPerMegabit;
           }},
      {.table = "storage",
       .key = "scrub_interval_s",
       .minimum = 1,
       .maximum = std::chrono::days(365) / 1s,
       .is_lower_value_safer = true,
       .get_value = [](const Settings& settings) -> int64_t { return settings.scrub_interval / 1s; },
       .set_value = [](Settings& settings, int64_t value) { settings.scrub_interval = value * 1s; }},
      {.table = "storage",
       .key = "outcome_retention_h",
       .minimum = 24,
       .maximum = std::chrono::days(30) / 1h,
       .get_value = [](const Settings& settings) -> int64_t { return settings.outcome_retention / 1h; },
       .set_value = [](Settings& settings, int64_t value) { settings.outcome_retention = value * 1h; }},
      {.table = "storage",
       .key = "auto_split",
       .choices = {"off", "on"},
       .get_value = [](const Settings& settings) -> int64_t { return settings.splits_large_volumes ? 1 : 0; },
       .set_value = [](Settings& settings, int64_t value) { settings.splits_large_volumes = value != 0; }},
      {.table = "audit",
       .key = "read_log_policy",
       .choices = {"optional", "required"},
       .get_value = [](const Settings& settings) -> int64_t { return settings.is_read_log_required ? 1 : 0; },
       .set_value = [](Settings& settings, int64_t value) { settings.is_read_log_required = value != 0; }}};
}

}  // namespace

std::string SettingSpec::format_value(const Settings& settings) const {
  const int64_t value = get_value(settings);
  return choices.empty() ? std::to_string(value) : choices.at(value);
}

std::optional<int64_t> SettingSpec::parse_value(std::string_view text) const {
  if (!choices.empty()) {
    const auto choice = std::ranges::find(choices, text);
    return choice == choices.end() ? std::nullopt : std::optional<int64_t>(choice - choices.begin());
  }
  int64_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc() || end != text.end() || value < minimum || value > maximum) return std::nullopt;
  return value;
}

std::span<const SettingSpec> list_setting_specs() {
  static const std::vector<SettingSpec> kSpecs = make_specs();
  return kSpecs;
}

const SettingSpec* find_setting_spec(std::string_view name) {
  const std::span<const SettingSpec> specs = list_setting_specs();
  const auto spec = std::ranges::find(specs, name, &SettingSpec::get_name);
  return spec == specs.end() ? nullptr : &*spec;
}

std::optional<SettingConflict> find_setting_conflict(const Settings& settings) {
  const int64_t min_timeout_ms = 3 * settings.timing.heartbeat_interval / 1ms;
  for (const char* name : {"timing.suspicion_timeout_ms", "timing.lease_duration_ms"}) {
    const SettingSpec* spec = find_setting_spec(name);
    if (const int64_t value = spec->get_value(settings); value < min_timeout_ms) {
      return SettingConflict{
          spec, fmt::format("{} is less than three heartbeat intervals ({} ms)", value, min_timeout_ms)};
    }
  }
  if (settings.control.resync_pacing == ResyncPacing::kFixedRate &&
      settings.control.resync_bytes_per_second == 0) {
    return SettingConflict{find_setting_spec("control.resync_mbit_per_node"),
                           "resync_pacing \"fixed-rate\" needs a rate of at least 1"};
  }
  return std::nullopt;
}

}  // namespace twinstore
