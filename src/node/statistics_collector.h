#pragma once

#include <map>

#include "admission/admission_controller.h"
#include "cluster/status.h"
#include "node/disk_set.h"
#include "node/request_monitor.h"
#include "node/service_monitor.h"
#include "node/statistics_source.h"
#include "replication/context.h"
#include "replication/pacing/repair_pacer.h"

namespace twinstore {

// Describes this node's load, and gathers the same from all nodes for MonitorService, and their reports for
// a status without a controller.
class StatisticsCollector final : public StatisticsSource {
 public:
  StatisticsCollector(const NodeContext& context, const LoadMonitor& load,
                      const AdmissionController& admission, const RepairPacer& pacer,
                      const ServiceMonitor& service, const DiskSet& disks, const RequestMonitor& requests,
                      std::function<wire::NodeReport()> make_report,
                      std::function<int64_t()> get_certificate_expiry)
      : context_(context),
        load_(load),
        admission_(admission),
        pacer_(pacer),
        service_(service),
        disks_(disks),
        requests_(requests),
        make_report_(std::move(make_report)),
        get_certificate_expiry_(std::move(get_certificate_expiry)) {}

  [[nodiscard]] v1::NodeStatistics describe_node() const override;
  void collect(Completion<v1::GetStatisticsResponse> done) override;
  void collect_reports(std::function<void(const NodeReports&)> done);
  void handle_request(NodeId sender, const wire::StatisticsRequest& request) const;
  void handle_reply(NodeId sender, const wire::StatisticsReply& reply);

 private:
  struct Call {
    std::map<NodeId, v1::NodeStatistics> nodes;
    NodeReports reports;
    std::map<DiskId, wire::DiskLoad> disk_loads;
    std::vector<std::function<void(const Call&)>> completions;
  };

  void join_call(std::function<void(const Call&)> done);
  void finish_call();

  const NodeContext& context_;
  const LoadMonitor& load_;
  const AdmissionController& admission_;
  const RepairPacer& pacer_;
  const ServiceMonitor& service_;
  const DiskSet& disks_;
  const RequestMonitor& requests_;
  std::function<wire::NodeReport()> make_report_;
  std::function<int64_t()> get_certificate_expiry_;
  // Concurrent requests share one collection.
  uint64_t call_id_ = 0;
  Call call_;
  Lifetime lifetime_;
};

}  // namespace twinstore
