#pragma once

#include "common/ids.h"
#include "common/settings.h"
#include "twinstore/wire/cluster.pb.h"

// How the cluster map stores Settings.
namespace twinstore {

inline constexpr std::string_view kCopiesPerSiteName = "copies_per_site";
inline constexpr std::string_view kPreferredSiteName = "preferred_site";

using SettingList = google::protobuf::RepeatedPtrField<v1::Setting>;

SettingList format_settings(const Settings& settings);
// A setting that `list` lacks has its default.
Settings parse_settings(const SettingList& list);

// Every setting of the map's row, including the two that have fields of their own.
SettingList list_map_settings(const wire::ClusterSettings& row);

// Puts `settings` into the row of the map's `revision`, and records a lease duration that they shorten.
void store_settings(const Settings& settings, Revision revision, wire::ClusterSettings& row);
// Records that leases of `duration` may have been granted before `revision`.
void record_former_lease(Duration duration, Revision revision, wire::ClusterSettings& row);

}  // namespace twinstore
