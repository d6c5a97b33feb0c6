#include "transaction/transaction_plan.h"

#include <gtest/gtest.h>

#include "common/keys.h"

namespace twinstore {
namespace {

// A barrier's reply holds the outcome once for each part that stores it.
TEST(TransactionPlanTest, RecordEstimateCoversEveryCopyOfEveryVariableField) {
  const std::string key(kMaxKeyBytes, 'k');
  std::array<wire::StoredOutcome, 4> outcomes;
  outcomes[0].set_error(key);
  outcomes[1].mutable_response()->add_conflicts()->set_key(key);
  outcomes[2].mutable_response()->add_results()->set_key(key);
  outcomes[3].add_names(key);
  outcomes[3].add_copies(key);
  outcomes[3].set_key_spans(key);
  for (const int index : {2, 3}) outcomes.at(index).mutable_response()->set_outcome(v1::OUTCOME_COMMITTED);
  for (const wire::StoredOutcome& outcome : outcomes) {
    wire::CommitRecord record;
    *record.mutable_outcome() = outcome;
    record.add_parts();
    EXPECT_GE(estimate_record_bytes(record), record.ByteSizeLong());
    for (int count = 0; count < 10; ++count) record.add_parts()->set_stores_outcome(true);
    EXPECT_GE(estimate_record_bytes(record), 10 * outcome.ByteSizeLong());
  }
}

}  // namespace
}  // namespace twinstore
