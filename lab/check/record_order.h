#pragma once

#include "lab/check/dependency_graph.h"
#include "lab/check/transaction_table.h"

namespace twinstore {

// Reports stale reads, lost writes and ignored conditions on `record`, which check_record_values() has
// prepared, and adds the order that its versions imply to `graph`. `transaction_vertices` maps an
// operation index to the vertex of its committed transaction.
void check_record_order(const RecordHistory& record, const std::vector<VertexIndex>& transaction_vertices,
                        DependencyGraph& graph, AnomalyLog& anomalies);

}  // namespace twinstore
