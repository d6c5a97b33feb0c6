#pragma once

#include <string>

#include "twinstore/v1/record.pb.h"

namespace twinstore::sim {

inline void add_put(v1::CommitRequest& request, const std::string& key, const std::string& text) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(key);
  mutation.mutable_put()->set_text(text);
}

inline void add_delete(v1::CommitRequest& request, const std::string& key) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(key);
  mutation.mutable_delete_();
}

inline void add_increment(v1::CommitRequest& request, const std::string& key, int64_t delta,
                          bool return_value = false) {
  v1::Mutation& mutation = *request.add_mutations();
  mutation.set_key(key);
  mutation.mutable_add()->set_delta(delta);
  mutation.mutable_add()->set_return_value(return_value);
}

inline void add_condition(v1::CommitRequest& request, const std::string& key, uint64_t version) {
  v1::Condition& condition = *request.add_conditions();
  condition.set_key(key);
  condition.set_version(version);
}

}  // namespace twinstore::sim
