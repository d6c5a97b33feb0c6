#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>

#include "cluster/cluster_map.h"
#include "common/recent_window.h"
#include "controller/backoff.h"
#include "controller/cluster_view.h"
#include "controller/evidence_timer.h"
#include "controller/report_table.h"

namespace twinstore {

// Judges each site's storage and nodes, and the link, as a whole. It suspends mirroring to a site that harms
// counters, puts the site on trial after a backoff, and resumes mirroring once the site has kept up.
//
// The state is the map's `mirroring_suspension`, so it survives this process and an operator can change it.
class SiteMonitor {
 public:
  // Sets `view.suspension` and `view.is_trial_paused`. `view.disks` has the verdicts on single disks.
  // Call at least once per heartbeat interval.
  void update_suspension(const ClusterMap& map, const ReportTable& reports, Time now, ClusterView& view);
  // The evidence against each site that delays commits and is still mirrored to.
  [[nodiscard]] std::map<SiteId, std::string> describe_slow_sites(Time now) const;

 private:
  enum class Stage : uint8_t { kMirroring, kSuspended, kTrial };

  // Why mirroring to a site is far slower than the other site would be alone.
  struct Blame {
    wire::MirroringSuspension::Cause cause{};
    Duration delay{};
    std::string evidence;
    bool are_disks_evicted = false;
  };

  [[nodiscard]] Duration get_delay_limit(Duration peer_delay, Duration excused_delay) const;
  std::array<std::optional<Blame>, 2> blame_storage(const ClusterMap& map, const ReportTable& reports,
                                                    const ClusterView& view, Time now);
  [[nodiscard]] std::optional<Blame> blame_nodes(const ClusterMap& map, const ReportTable& reports,
                                                 SiteId site, Time now) const;
  std::optional<Blame> blame_link(const ClusterMap& map, const ReportTable& reports, Time now);
  [[nodiscard]] const Blame* find_lasting_blame(SiteId site, Time now) const;
  void follow_map(const ClusterMap& map, Time now);
  // Returns whether `site` is harmful now, and has been for long enough.
  bool add_harm_sample(SiteId site, bool is_harmful, Time now);
  // Has no effect unless the other site can serve alone.
  static void suspend_site(const ClusterMap& map, SiteId site, const Blame& blame, ClusterView& view);

  Stage stage_ = Stage::kMirroring;
  SiteId suspended_site_ = 0;
  bool are_counters_refused_ = false;
  // When counters were last harmed.
  Time harm_time_ = Time::min();
  std::map<DiskId, RecentWindow<Duration>> disk_delays_;
  RecentWindow<Duration> site_backlog_{kDelayWindow};
  RecentWindow<Duration> link_backlog_{kDelayWindow};
  std::array<Backoff, 2> backoffs_{Backoff(kFirstSiteBackoff), Backoff(kFirstSiteBackoff)};
  // The rest starts again with each stage.
  std::array<EvidenceTimer, 2> harm_timers_;
  std::array<EvidenceTimer, 2> blame_timers_;
  // The latest blame that had lasted for kSuspensionPeriod, whether or not counters were harmed, and its
  // time.
  std::array<std::optional<std::pair<Time, Blame>>, 2> lasting_blames_;
  EvidenceTimer recovery_timer_;
};

}  // namespace twinstore
