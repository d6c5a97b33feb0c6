#include "backup/cluster_configuration.h"

#include "backup/restore_session.h"
#include "cluster/cluster_map.h"
#include "cluster/token_description.h"
#include "common/map_settings.h"
#include "twinstore/wire/backup_task.pb.h"

namespace twinstore {
namespace {

bool has_site(const wire::ClusterSettings& configuration, const std::string& name) {
  return std::ranges::count(configuration.site_names(), name) > 0;
}

bool can_read_any(const wire::TokenInfo& token, const std::vector<KeyRange>& ranges) {
  const auto overlaps_range = [&](const std::string& prefix) {
    const KeyRange keys = KeyRange::from_prefix(prefix);
    return std::ranges::any_of(ranges,
                               [&](const KeyRange& range) { return !range.intersect(keys).is_empty(); });
  };
  if (token.prefixes().empty() && token.read_prefixes().empty()) return !ranges.empty();
  return std::ranges::any_of(token.prefixes(), overlaps_range) ||
         std::ranges::any_of(token.read_prefixes(), overlaps_range);
}

// The keys of the saved keyspaces whose latest restore is unfinished, or that have had none and are outside
// `own_range`. A summary may stand for the finished restores of that range.
std::vector<KeyRange> list_unrestored_ranges(const wire::ClusterSettings& saved, const RestoreList& restores,
                                             const KeyRange& own_range, const std::string& finishing_id) {
  std::vector<KeyRange> ranges;
  for (const wire::KeyspaceInfo& keyspace : saved.keyspaces())
    ranges.push_back(make_text_range(KeyRange::from_prefix(keyspace.name() + '/')));
  subtract_range(ranges, make_text_range(own_range));
  for (const RestoreEntry& entry : decode_restores(restores, {})) {
    if (!entry.restore.updates_outcomes()) continue;
    const KeyRange keys = make_text_range(entry.range);
    subtract_range(ranges, keys);
    if (entry.restore.end_version() == 0 && entry.restore.id() != finishing_id) ranges.push_back(keys);
  }
  return ranges;
}

}  // namespace

Result<wire::ClusterSettings> read_configuration(BlockingClient& client, CallOptions options,
                                                 const Repository& repository) {
  auto configuration = client.call_backup_service<wire::ClusterSettings>(
      "GetConfiguration", wire::GetConfigurationRequest(), options);
  if (configuration && repository.get_cipher().is_keyless()) configuration->clear_tokens();
  return configuration;
}

std::set<std::string, std::less<>> list_saved_keyspaces(const Repository& repository) {
  std::set<std::string, std::less<>> names;
  for (const wire::KeyspaceInfo& keyspace : repository.get_catalog().configuration().keyspaces())
    names.insert(keyspace.name());
  return names;
}

Result<> ConfigurationRestorer::apply_change(std::string_view method,
                                             const google::protobuf::Message& request) {
  const auto change = client_.call_admin<v1::ChangeResponse>(method, request, options_);
  if (change) {
    report_notice_(change->description());
  } else if (change.error().code != ErrorCode::kAlreadyExists) {
    return tl::unexpected(change.error());
  }
  return {};
}

Result<> ConfigurationRestorer::restore_keyspaces_and_settings() {
  const Result<wire::ClusterSettings> current = read_configuration(client_, options_, repository_);
  if (!current) return tl::unexpected(current.error());
  if (repository_.get_cipher().is_keyless())
    report_notice_("no token is restored, because the backup was made without --key-file");
  for (const wire::KeyspaceInfo& keyspace : saved_.keyspaces()) {
    v1::AddKeyspaceRequest request;
    request.set_name(keyspace.name());
    request.set_volume_count(get_target_volume_count(keyspace));
    if (keyspace.has_home_site() && std::cmp_less(keyspace.home_site(), saved_.site_names_size())) {
      const std::string& site = saved_.site_names(static_cast<int>(keyspace.home_site()));
      if (has_site(*current, site)) request.set_home_site(site);
    }
    if (Result<> added = apply_change("AddKeyspace", request); !added) return added;
    if (keyspace.repair_priority() == 0) continue;
    v1::SetRepairPriorityRequest priority;
    priority.set_keyspace(keyspace.name());
    priority.set_priority(
        static_cast<v1::RepairPriority>(v1::REPAIR_PRIORITY_NORMAL + keyspace.repair_priority()));
    if (Result<> changed = apply_change("SetRepairPriority", priority); !changed) return changed;
  }
  return restore_settings(*current);
}

Result<> ConfigurationRestorer::restore_settings(const wire::ClusterSettings& current) {
  if (saved_.values().empty() || std::cmp_greater_equal(saved_.preferred_site(), saved_.site_names_size()))
    return {};
  const SettingList current_settings = list_map_settings(current);
  v1::SetSettingsRequest request;
  // A change is atomic, and this cluster may refuse the timing.
  v1::SetSettingsRequest timing_request;
  std::vector<std::string> timing_notices;
  for (const v1::Setting& setting : list_map_settings(saved_)) {
    const auto found = std::ranges::find(current_settings, setting.name(), &v1::Setting::name);
    if (found == current_settings.end() || found->value() == setting.value()) continue;
    std::string notice =
        fmt::format("{} stays {}; the backup has {}", setting.name(), found->value(), setting.value());
    if (setting.name() == kCopiesPerSiteName ||
        (setting.name() == kPreferredSiteName && !has_site(current, setting.value()))) {
      report_notice_(notice);
    } else if (setting.name().starts_with("timing.")) {
      *timing_request.add_settings() = setting;
      timing_notices.push_back(std::move(notice));
    } else {
      *request.add_settings() = setting;
    }
  }
  Result<> changed = request.settings().empty() ? Result<>() : apply_change("SetSettings", request);
  if (!changed || timing_request.settings().empty()) return changed;
  changed = apply_change("SetSettings", timing_request);
  if (changed || (changed.error().code != ErrorCode::kFailedPrecondition &&
                  changed.error().code != ErrorCode::kInvalidArgument))
    return changed;
  report_notice_("the timing is not restored: " + changed.error().message);
  std::ranges::for_each(timing_notices, report_notice_);
  return {};
}

void ConfigurationRestorer::report_omitted_tokens() const {
  for (const wire::TokenInfo& saved : saved_.tokens()) {
    if (repository_.get_cipher().is_keyless() || handled_tokens_.contains(saved.name())) continue;
    report_notice_(fmt::format(
        "token {} is not restored, because it can read keys that have not been restored", saved.name()));
  }
}

Result<> ConfigurationRestorer::restore_tokens(const KeyRange& range, const std::string& finishing_id) {
  if (repository_.get_cipher().is_keyless()) return {};
  const Result<wire::ClusterSettings> current = read_configuration(client_, options_, repository_);
  if (!current) return tl::unexpected(current.error());
  const auto list = fetch_restores(client_, options_);
  if (!list) return tl::unexpected(list.error());
  const std::vector<KeyRange> unrestored =
      list_unrestored_ranges(saved_, list->restores(), range, finishing_id);
  for (const wire::TokenInfo& saved : saved_.tokens()) {
    const auto found = std::ranges::find(current->tokens(), saved.name(), &wire::TokenInfo::name);
    if ((found == current->tokens().end() && can_read_any(saved, unrestored)) ||
        !handled_tokens_.insert(saved.name()).second)
      continue;
    if (found != current->tokens().end()) {
      if (found->hash() != saved.hash())
        report_notice_(fmt::format("token {} keeps the secret that it has in this cluster", saved.name()));
      continue;
    }
    v1::CreateTokenRequest request;
    *request.mutable_token() = describe_token(saved);
    request.set_hash(saved.hash());
    const auto created = client_.call_admin<v1::ChangeResponse>("CreateToken", request, options_);
    if (!created && created.error().code != ErrorCode::kAlreadyExists) return tl::unexpected(created.error());
    report_notice_(created
                       ? created->description()
                       : fmt::format("token {} is not restored: {}", saved.name(), created.error().message));
  }
  return {};
}

}  // namespace twinstore
