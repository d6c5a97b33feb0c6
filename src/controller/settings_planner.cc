#include "controller/settings_planner.h"

#include <algorithm>
#include <set>

#include "cluster/settings_adoption.h"
#include "common/check.h"
#include "common/map_settings.h"
#include "common/text.h"
#include "controller/admin_checks.h"
#include "controller/revision_planner.h"

namespace twinstore {
namespace {

constexpr std::string_view kChangeEventCode = "SETTINGS_CHANGED";
// A running cluster accepts a narrower range than a file. Lower values evict nodes that pause briefly, and
// with higher ones a failover would miss its 30 s.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kMinTimeout = 200ms;
constexpr Duration kMaxTimeout = 10s;

// Such as "a = 1, b = 2".
std::string describe_settings(const SettingList& settings) {
  std::vector<std::string> texts;
  for (const v1::Setting& setting : settings) texts.push_back(setting.name() + " = " + setting.value());
  return fmt::to_string(fmt::join(texts, ", "));
}

Result<> apply_setting(const ClusterMap& map, const v1::Setting& setting, Settings& settings,
                       wire::ClusterSettings& row) {
  if (setting.name() == kPreferredSiteName)
    return find_site(map, setting.value()).map([&](SiteId site) { row.set_preferred_site(site); });
  if (setting.name() == kCopiesPerSiteName) {
    return make_error(ErrorCode::kFailedPrecondition, "refused: {} is fixed when a cluster is created",
                      kCopiesPerSiteName);
  }
  const SettingSpec* found = find_setting_spec(setting.name());
  if (found == nullptr) {
    return make_error(ErrorCode::kNotFound,
                      "there is no setting named {}; `twinstore settings show` lists them",
                      quote_text(setting.name()));
  }
  SettingSpec spec = *found;
  if (spec.table == "timing") {
    spec.minimum = (spec.key == "heartbeat_interval_ms" ? kMinHeartbeatInterval : kMinTimeout) / 1ms;
    spec.maximum = kMaxTimeout / 1ms;
  }
  const std::optional<int64_t> value = spec.parse_value(setting.value());
  if (!value) {
    return make_error(
        ErrorCode::kInvalidArgument, "{} is {}; expected {}", setting.name(), quote_text(setting.value()),
        spec.choices.empty() ? fmt::format("an integer from {} to {}", spec.minimum, spec.maximum)
                             : fmt::format("one of: {}", fmt::join(spec.choices, ", ")));
  }
  spec.set_value(settings, *value);
  return {};
}

// The longest round trip at which peers stay reachable and leases never lapse. A grant waits for up to one
// heartbeat interval at the peer, and must last until the next one.
Duration get_max_round_trip(const Timing& timing) {
  return std::min(timing.get_max_round_trip(),
                  timing.lease_duration * 9 / 10 - 2 * timing.heartbeat_interval);
}

// A cluster that is already too slow for `former_timing` may take a step towards one that fits.
Result<> check_round_trips(const ClusterMap& map, const ReportTable& reports, const Timing& former_timing,
                           const Timing& timing, Time now) {
  const Duration limit = get_max_round_trip(timing);
  if (limit >= get_max_round_trip(former_timing)) return {};
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    if (record == nullptr) continue;
    const Duration round_trip =
        std::max(record->report.site_round_trip_us(), record->report.link_round_trip_us()) * 1us;
    if (round_trip <= limit) continue;
    return make_error(ErrorCode::kFailedPrecondition,
                      "refused: this timing allows round trips of {} ms, and those of node {} take {} ms",
                      limit / 1ms, node.name(), round_trip / 1ms);
  }
  return {};
}

// Returns whether any of `file_values` was safer than the value in `settings`.
bool merge_safer_values(const SettingList& file_values, Settings& settings) {
  bool has_changed = false;
  for (const v1::Setting& setting : file_values) {
    const SettingSpec* spec = find_setting_spec(setting.name());
    const std::optional<int64_t> value = spec != nullptr ? spec->parse_value(setting.value()) : std::nullopt;
    if (!value || !is_safer_value(*spec, *value, settings)) continue;
    spec->set_value(settings, *value);
    has_changed = true;
  }
  return has_changed;
}

// Empty unless a node that was late for the adoption has a safer value.
std::optional<Settings> merge_late_files(const ClusterMap& map, const ReportTable& reports) {
  if (!is_adoption_open(map)) return std::nullopt;
  Settings settings = parse_settings(map.get_settings().values());
  bool has_changed = false;
  for (const auto& [id, record] : reports.get_records()) {
    if (map.find_node(id) != nullptr)
      has_changed |= merge_safer_values(record.report.file_settings(), settings);
  }
  // A node of release 0.3.0 reports only the values that its file states.
  return has_changed && !find_setting_conflict(settings) ? std::optional(settings) : std::nullopt;
}

}  // namespace

void SettingsPlanner::add_changes(const ClusterMap& map, const ReportTable& reports, bool is_calm, Time now,
                                  wire::MapUpdate& update) {
  const auto get_row = [&]() -> wire::ClusterSettings& {
    if (!update.has_settings()) *update.mutable_settings() = map.get_settings();
    return *update.mutable_settings();
  };
  if (const std::optional<Settings> settings = map.get_settings().values().empty()
                                                   ? merge_file_settings(map, reports, is_calm)
                                                   : merge_late_files(map, reports)) {
    wire::ClusterSettings& row = get_row();
    store_settings(*settings, map.get_revision() + 1, row);
    // A node that has not reported may have granted longer leases, by its own file.
    record_former_lease(settings->timing.lease_duration, map.get_revision() + 1, row);
    row.mutable_former_lease()->set_includes_files(true);
    add_event(update, kAdoptionEventCode,
              "Took the settings from the topology files: " + describe_settings(row.values()));
  } else if (has_former_lease_expired(map, reports, now)) {
    get_row().clear_former_lease();
  }
}

// The result satisfies find_setting_conflict(), because each file does.
std::optional<Settings> SettingsPlanner::merge_file_settings(const ClusterMap& map,
                                                             const ReportTable& reports, bool is_calm) const {
  Settings settings = file_values_;
  size_t file_count = 0;
  for (const auto& [id, record] : reports.get_records()) {
    // After a forced recovery, a node may still have a map with settings, and then reports only differences.
    if (map.find_node(id) == nullptr ||
        record.report.file_settings_size() != std::ssize(list_setting_specs()))
      continue;
    ++file_count;
    merge_safer_values(record.report.file_settings(), settings);
  }
  const size_t node_count = map.get_nodes().size();
  if (file_count == node_count || (is_calm && 2 * file_count >= node_count)) return settings;
  return std::nullopt;
}

// A node that is down or cut off may still grant the former duration, so this waits for every node.
bool SettingsPlanner::has_former_lease_expired(const ClusterMap& map, const ReportTable& reports, Time now) {
  const Revision revision = map.get_settings().former_lease().end_revision();
  if (revision == 0) return false;
  if (applied_revision_ == revision) return now - applied_time_ >= kMaxTimingValue;
  const auto has_applied = [&](const auto& entry) {
    const auto record = reports.get_records().find(entry.first);
    return record != reports.get_records().end() && record->second.report.map_revision() >= revision;
  };
  if (std::ranges::all_of(map.get_nodes(), has_applied)) {
    applied_revision_ = revision;
    applied_time_ = now;
  }
  return false;
}

Result<AdminChange> plan_settings_change(const ClusterMap& map, const ReportTable& reports,
                                         const wire::AdminCall& call, Time now) {
  const auto request = parse_admin_request<v1::SetSettingsRequest>(call);
  if (!request) return tl::unexpected(request.error());
  if (request->settings().empty()) return make_error(ErrorCode::kInvalidArgument, "settings is empty");
  if (map.get_settings().values().empty()) {
    return make_error(
        ErrorCode::kFailedPrecondition,
        "refused: the cluster has yet to adopt the settings of the topology files; start at least "
        "half of the nodes");
  }
  AdminChange change{.event_code = std::string(kChangeEventCode), .is_dry_run = request->is_dry_run()};
  wire::ClusterSettings& row = *change.update.mutable_settings() = map.get_settings();
  const Settings former_settings = parse_settings(row.values());
  Settings settings = former_settings;
  std::set<std::string_view> names;
  for (const v1::Setting& setting : request->settings()) {
    if (auto applied = apply_setting(map, setting, settings, row); !applied)
      return tl::unexpected(applied.error());
    if (!names.insert(setting.name()).second)
      return make_error(ErrorCode::kInvalidArgument, "{} is given twice", setting.name());
  }
  if (const std::optional<SettingConflict> conflict = find_setting_conflict(settings))
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", conflict->spec->get_name(), conflict->reason);
  if (auto checked = check_round_trips(map, reports, former_settings.timing, settings.timing, now); !checked)
    return tl::unexpected(checked.error());
  store_settings(settings, map.get_revision() + 1, row);

  const SettingList former_values = list_map_settings(map.get_settings());
  std::vector<std::string> descriptions;
  for (const v1::Setting& setting : list_map_settings(row)) {
    if (!names.contains(setting.name())) continue;
    const auto former = std::ranges::find(former_values, setting.name(), &v1::Setting::name);
    descriptions.push_back(fmt::format("{} from {} to {}", setting.name(),
                                       former == former_values.end() ? "its default" : former->value(),
                                       setting.value()));
  }
  change.description = fmt::format("Set {}", fmt::join(descriptions, ", "));
  return change;
}

void merge_lost_settings(const ClusterMap& map, const wire::ClusterSettings& lost_row,
                         Revision recovery_revision, wire::ClusterSettings& row) {
  if (lost_row.values().empty()) return;
  const Revision revision = map.get_revision() + 1;
  const Settings lost_settings = parse_settings(lost_row.values());
  record_former_lease(
      std::max<Duration>(lost_settings.timing.lease_duration, lost_row.former_lease().duration_ms() * 1ms),
      revision, row);
  const bool is_changed_since_recovery = std::ranges::any_of(map.get_events(), [&](const wire::Event& event) {
    return event.revision() > recovery_revision && event.code() == kChangeEventCode;
  });
  if (is_changed_since_recovery) return;
  store_settings(lost_settings, revision, row);
  row.set_preferred_site(lost_row.preferred_site());
}

}  // namespace twinstore
