#include "lab/check/record_order.h"

#include <algorithm>

namespace twinstore {
namespace {

// Position p of a record is its state after the first p writes in version order. A cut at p is a position
// that every serial order passes through; between two cuts lie only adds that commute.
class OrderChecker {
 public:
  OrderChecker(const RecordHistory& record, const std::vector<VertexIndex>& transaction_vertices,
               DependencyGraph& graph, AnomalyLog& anomalies)
      : record_(record),
        writes_(record.committed_writes),
        transaction_vertices_(transaction_vertices),
        graph_(graph),
        anomalies_(anomalies),
        is_cut_(writes_.size() + 1) {}

  void check_order() {
    index_completions();
    index_deletes();
    for (size_t index = 0; index < writes_.size(); ++index) {
      const Access* access = writes_[index].access;
      if (access != nullptr && access->kind != Access::Kind::kAdd) mark_exclusive(index);
    }
    for (const Observation& observation : record_.observations) place_observation(observation);
    add_edges();
  }

 private:
  // By `end`, the record was known to have reached `version`.
  struct Completion {
    Time end;
    Timestamp version;
    OperationIndex operation;
    bool is_write;
  };
  struct Delete {
    size_t position;
    Timestamp version;
    // Of this and all later deletes.
    Time earliest_start;
  };
  // A read took effect at some position in [first_position, last_position].
  struct Placement {
    VertexIndex vertex;
    size_t first_position;
    size_t last_position;
  };

  void report(AnomalyKind kind, const char* summary, OperationIndex first, OperationIndex second) {
    anomalies_.add_anomaly(kind, summary, std::array{first, second}, std::array{record_.key});
  }

  [[nodiscard]] size_t find_position(Timestamp version) const {
    return std::ranges::upper_bound(writes_, version, {}, &RecordWrite::version) - writes_.begin();
  }

  // Keeps only the completions that raise the version, in time order.
  void index_completions() {
    for (const RecordWrite& write : writes_)
      completions_.push_back({write.end, write.version, write.operation, true});
    for (const Observation& observation : record_.observations) {
      completions_.push_back({observation.end, observation.get_version(), observation.operation, false});
      if (last_observation_ == nullptr || observation.start > last_observation_->start)
        last_observation_ = &observation;
    }
    std::ranges::sort(completions_, {},
                      [](const Completion& entry) { return std::pair(entry.end, entry.operation); });
    size_t kept_count = 0;
    for (const Completion& entry : completions_) {
      if (entry.version > (kept_count == 0 ? 0 : completions_[kept_count - 1].version))
        completions_[kept_count++] = entry;
    }
    completions_.resize(kept_count);
  }

  void index_deletes() {
    // The initial state acts as a delete before all time.
    deletes_.push_back({0, 0, Time::min()});
    for (size_t index = 0; index < writes_.size(); ++index) {
      if (is_delete(writes_[index]))
        deletes_.push_back({index + 1, writes_[index].version, writes_[index].start});
    }
    for (size_t index = deletes_.size() - 1; index-- > 0;) {
      deletes_[index].earliest_start =
          std::min(deletes_[index].earliest_start, deletes_[index + 1].earliest_start);
    }
    const auto open_delete = std::ranges::find_if(record_.open_writes, is_delete);
    if (open_delete != record_.open_writes.end()) open_delete_ = &*open_delete;
  }

  static bool is_delete(const RecordWrite& write) {
    return write.access != nullptr && write.access->kind == Access::Kind::kDelete;
  }

  [[nodiscard]] bool may_see_open_delete(const Observation& observation) const {
    return observation.get_version() == 0 && open_delete_ != nullptr &&
           open_delete_->start <= observation.end;
  }

  void mark_exclusive(size_t index) {
    const RecordWrite& write = writes_[index];
    if (write.version == 0)
      report(AnomalyKind::kWrongValue, "a write committed at version 0", write.operation, kNoOperation);
    for (const size_t cut : {index, index + 1}) {
      if (!is_cut_[cut] && cut > 0 && cut < writes_.size() &&
          writes_[cut - 1].version == writes_[cut].version) {
        report(AnomalyKind::kNotLinearizable, "two writes that do not commute have the same version",
               writes_[cut - 1].operation, writes_[cut].operation);
      }
      is_cut_[cut] = true;
    }
  }

  // Returns the index of the write by the observation's own transaction, if it has one.
  [[nodiscard]] std::optional<size_t> find_own_write(const Observation& observation) {
    if (own_writes_.empty()) {
      for (size_t index = 0; index < writes_.size(); ++index)
        own_writes_.emplace_back(writes_[index].operation, index);
      std::ranges::sort(own_writes_);
    }
    const auto found = std::ranges::lower_bound(own_writes_, std::pair(observation.operation, size_t{0}));
    if (found == own_writes_.end() || found->first != observation.operation) return std::nullopt;
    return found->second;
  }

  // A write under a condition on its own record must directly follow the state that was required.
  void check_conditional_write(const Observation& condition, size_t index) {
    mark_exclusive(index);
    const RecordWrite* predecessor = index == 0 ? nullptr : &writes_[index - 1];
    const Timestamp version = predecessor == nullptr || is_delete(*predecessor) ? 0 : predecessor->version;
    if (version == condition.get_version() || may_see_open_delete(condition)) return;
    report(AnomalyKind::kNotSerializable, "a write committed although its condition did not hold",
           predecessor == nullptr ? kNoOperation : predecessor->operation, condition.operation);
  }

  void report_stale(const Observation& observation, const Completion& completion) {
    if (completion.is_write && last_observation_->get_version() < completion.version) {
      report(AnomalyKind::kLostWrite, "an acknowledged write is missing", completion.operation,
             observation.operation);
    } else {
      report(AnomalyKind::kNotLinearizable, "a read is older than an operation that ended before it started",
             completion.operation, observation.operation);
    }
  }

  void place_observation(const Observation& observation) {
    // An add's result is ordered by the add itself.
    if (observation.access->kind == Access::Kind::kAddResult) return;
    const bool is_condition = observation.access->kind == Access::Kind::kCondition;
    if (const auto own_write = is_condition ? find_own_write(observation) : std::nullopt) {
      return check_conditional_write(observation, *own_write);
    }
    if (may_see_open_delete(observation)) return;

    const auto next_completion =
        std::ranges::lower_bound(completions_, observation.start, {}, &Completion::end);
    const Timestamp lowest_version =
        next_completion == completions_.begin() ? 0 : (next_completion - 1)->version;
    Placement placement{};
    if (observation.get_version() > 0) {
      if (observation.get_version() < lowest_version)
        return report_stale(observation, *(next_completion - 1));
      placement.first_position = placement.last_position = find_position(observation.get_version());
    } else {
      const auto first = std::ranges::lower_bound(deletes_, lowest_version, {}, &Delete::version);
      const auto end = std::ranges::upper_bound(deletes_, observation.end, {}, &Delete::earliest_start);
      if (first >= end) return report_stale(observation, *(next_completion - 1));
      placement.first_position = first->position;
      placement.last_position = (end - 1)->position;
    }
    if (observation.snapshot_version > 0 &&
        find_position(observation.snapshot_version) > placement.last_position) {
      return report(AnomalyKind::kNotAtomic,
                    "a snapshot lacks a write that is no newer than another of its records",
                    writes_[placement.last_position].operation, observation.operation);
    }
    placement.vertex = is_condition
                           ? transaction_vertices_[observation.operation]
                           : graph_.add_event(observation.operation, observation.start, observation.end);
    is_cut_[placement.first_position] = true;
    placements_.push_back(placement);
  }

  void add_edges() {
    is_cut_.back() = true;
    // At each cut: a vertex after all earlier writes, and a vertex before all later ones.
    std::vector<VertexIndex> exits(is_cut_.size(), kNoVertex);
    std::vector<VertexIndex> entries(is_cut_.size(), kNoVertex);
    const auto get_vertex = [&](const RecordWrite& write) {
      return write.access == nullptr ? graph_.add_junction() : transaction_vertices_[write.operation];
    };
    for (size_t begin = 0, end = 1; end < is_cut_.size(); ++end) {
      if (!is_cut_[end]) continue;
      if (end - begin == 1) {
        entries[begin] = exits[end] = get_vertex(writes_[begin]);
      } else {
        entries[begin] = graph_.add_junction();
        exits[end] = graph_.add_junction();
        for (size_t index = begin; index < end; ++index) {
          const VertexIndex vertex = get_vertex(writes_[index]);
          graph_.add_edge(entries[begin], vertex, record_.key);
          graph_.add_edge(vertex, exits[end], record_.key);
        }
      }
      graph_.add_edge(exits[begin], entries[begin], record_.key);
      begin = end;
    }
    for (const Placement& placement : placements_) {
      graph_.add_edge(exits[placement.first_position], placement.vertex, record_.key);
      graph_.add_edge(placement.vertex, entries[placement.last_position], record_.key);
    }
  }

  const RecordHistory& record_;
  const std::vector<RecordWrite>& writes_;
  const std::vector<VertexIndex>& transaction_vertices_;
  DependencyGraph& graph_;
  AnomalyLog& anomalies_;

  std::vector<bool> is_cut_;
  std::vector<Completion> completions_;
  std::vector<Delete> deletes_;
  std::vector<Placement> placements_;
  // (operation, index in `writes_`), sorted.
  std::vector<std::pair<OperationIndex, size_t>> own_writes_;
  // The one that started first.
  const RecordWrite* open_delete_ = nullptr;
  // The one that started last.
  const Observation* last_observation_ = nullptr;
};

}  // namespace

void check_record_order(const RecordHistory& record, const std::vector<VertexIndex>& transaction_vertices,
                        DependencyGraph& graph, AnomalyLog& anomalies) {
  OrderChecker(record, transaction_vertices, graph, anomalies).check_order();
}

}  // namespace twinstore
