#pragma once

#include "common/result.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// Each checks a reply of the registry workload by itself, without the history. An error is a wrong answer.
Result<> check_answer(const v1::GetRequest& request, const v1::GetResponse& response);
Result<> check_answer(const v1::CommitRequest& request, const v1::CommitResponse& response);
Result<> check_answer(const v1::ScanRequest& request, const v1::ScanResponse& response);

}  // namespace twinstore
