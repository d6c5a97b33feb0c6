#pragma once

#include "client/transaction_context.h"

namespace twinstore {

class BlockingClient;

// A TransactionContext whose reads block. Use it only within the function that receives it.
class BlockingTransaction {
 public:
  BlockingTransaction(BlockingClient& client, TransactionContext& context)
      : client_(client), context_(context) {}

  Result<v1::Record> get(const std::string& key);
  Result<std::vector<v1::Record>> get_many(const std::vector<std::string>& keys);
  Result<std::vector<v1::Record>> scan(const v1::ScanRequest& range);
  Result<std::vector<v1::Record>> scan(const std::string& prefix, uint32_t limit = 0);
  void put(const std::string& key, v1::Value value) { context_.put(key, std::move(value)); }
  void remove(const std::string& key) { context_.remove(key); }
  void add(const std::string& key, int64_t delta, bool return_value = false) {
    context_.add(key, delta, return_value);
  }

 private:
  BlockingClient& client_;
  // The event loop uses it only during a read.
  TransactionContext& context_;
};

}  // namespace twinstore
