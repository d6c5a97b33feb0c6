#include "lab/check/checker.h"

#include <algorithm>
#include <boost/json.hpp>

#include "lab/check/record_order.h"
#include "lab/check/record_values.h"

namespace twinstore {
namespace {

constexpr size_t kListedGapCount = 3;

bool has_unverified_write(const RecordHistory& record) {
  std::optional<Time> last_acknowledgement;
  for (const RecordWrite& write : record.committed_writes) {
    if (write.end != Time::max())
      last_acknowledgement = std::max(last_acknowledgement.value_or(write.end), write.end);
  }
  return last_acknowledgement &&
         std::ranges::none_of(record.observations, [&](const Observation& observation) {
           return observation.access->kind == Access::Kind::kRead &&
                  observation.start > *last_acknowledgement;
         });
}

double get_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace

std::string_view get_anomaly_name(AnomalyKind kind) {
  constexpr std::array<std::string_view, kAnomalyKindCount> kNames = {
      "not_linearizable", "not_serializable",      "not_atomic", "not_exactly_once",
      "lost_write",       "refused_write_visible", "wrong_value"};
  return kNames[static_cast<size_t>(kind)];
}

bool CheckReport::has_anomaly(AnomalyKind kind) const {
  return std::ranges::find(anomalies, kind, &Anomaly::kind) != anomalies.end();
}

CheckReport check_history(const History& history) {
  CheckReport report;
  report.service_gaps = measure_service_gaps(history);
  AnomalyLog anomalies(history, report);
  DependencyGraph graph;
  {
    const TransactionTable transactions(history, anomalies, report);
    std::vector<VertexIndex> transaction_vertices(history.get_operations().size(), kNoVertex);
    for (OperationIndex index = 0; index < transaction_vertices.size(); ++index) {
      const TransactionFacts& facts = transactions.get_facts(index);
      if (facts.state != TransactionFacts::State::kCommitted) continue;
      transaction_vertices[index] = graph.add_event(index, facts.start, facts.end);
    }
    RecordHistory record;
    for (KeyIndex key = 0; key < history.get_keys().size(); ++key) {
      transactions.collect_record_history(key, record);
      report.unverified_key_count += has_unverified_write(record);
      check_record_values(record, anomalies);
      check_record_order(record, transaction_vertices, graph, anomalies);
    }
  }
  graph.report_cycles(history, anomalies);
  return report;
}

std::string format_check_report(const CheckReport& report) {
  std::string text = fmt::format(
      "Transactions: {} committed, {} condition failed, {} refused, {} inferred as committed, {} unknown\n"
      "Reads: {}\nKeys not read after their last acknowledged write: {}\n",
      report.committed_count, report.condition_failed_count, report.refused_count, report.inferred_count,
      report.unknown_count, report.read_count, report.unverified_key_count);
  for (size_t index = 0; index < std::min(report.service_gaps.size(), kListedGapCount); ++index) {
    const ServiceGap& gap = report.service_gaps[index];
    text += fmt::format("Service gap of volume {}: {:.3f} s, from {:.3f}\n", gap.volume,
                        get_seconds(gap.length), get_seconds(gap.start));
  }
  for (const Anomaly& anomaly : report.anomalies) {
    text += fmt::format("{}: {}\n", get_anomaly_name(anomaly.kind), anomaly.description);
  }
  return text + (report.is_valid() ? "PASS: no anomalies\n"
                                   : fmt::format("FAIL: {} anomalies\n", report.anomaly_count));
}

std::string format_check_report_json(const CheckReport& report) {
  boost::json::array anomalies;
  for (const Anomaly& anomaly : report.anomalies) {
    anomalies.push_back({{"kind", get_anomaly_name(anomaly.kind)}, {"description", anomaly.description}});
  }
  boost::json::array gaps;
  for (const ServiceGap& gap : report.service_gaps) {
    gaps.push_back(
        {{"volume", gap.volume}, {"start_s", get_seconds(gap.start)}, {"length_s", get_seconds(gap.length)}});
  }
  return boost::json::serialize(boost::json::object{{"format_version", 1},
                                                    {"is_valid", report.is_valid()},
                                                    {"read_count", report.read_count},
                                                    {"committed_count", report.committed_count},
                                                    {"condition_failed_count", report.condition_failed_count},
                                                    {"refused_count", report.refused_count},
                                                    {"inferred_count", report.inferred_count},
                                                    {"unknown_count", report.unknown_count},
                                                    {"unverified_key_count", report.unverified_key_count},
                                                    {"anomaly_count", report.anomaly_count},
                                                    {"anomalies", std::move(anomalies)},
                                                    {"service_gaps", std::move(gaps)}});
}

}  // namespace twinstore
