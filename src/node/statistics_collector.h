#pragma once

#include <map>

#include "admission/admission_controller.h"
#include "admission/delay_pacer.h"
#include "node/statistics_source.h"
#include "replication/context.h"

namespace twinstore {

// Describes this node's load, and gathers the same from all nodes for MonitorService.
class StatisticsCollector final : public StatisticsSource {
 public:
  StatisticsCollector(const NodeContext& context, const LoadMonitor& load,
                      const AdmissionController& admission, const DelayPacer& pacer,
                      std::function<int64_t()> get_certificate_expiry)
      : context_(context),
        load_(load),
        admission_(admission),
        pacer_(pacer),
        get_certificate_expiry_(std::move(get_certificate_expiry)) {}

  [[nodiscard]] v1::NodeStatistics describe_node() const override;
  void collect(Completion<v1::GetStatisticsResponse> done) override;
  void handle_request(NodeId sender, const wire::StatisticsRequest& request) const;
  void handle_reply(NodeId sender, const wire::StatisticsReply& reply);

 private:
  struct Call {
    std::map<NodeId, v1::NodeStatistics> nodes;
    std::vector<Completion<v1::GetStatisticsResponse>> completions;
  };

  void finish_call();

  const NodeContext& context_;
  const LoadMonitor& load_;
  const AdmissionController& admission_;
  const DelayPacer& pacer_;
  std::function<int64_t()> get_certificate_expiry_;
  // Concurrent requests share one collection.
  uint64_t call_id_ = 0;
  Call call_;
  Lifetime lifetime_;
};

}  // namespace twinstore
